package sqlparse

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// quotedQualifier marks an unqualified name that is no variable. The parser returns the same node for @a and `@a`.
var quotedQualifier = ast.TableName{SchemaQualifier: ast.NewTableIdent("quoted")}

// NewColumnName returns an unqualified column for which IsVariable is false.
func NewColumnName(name ast.ColIdent) *ast.ColName {
	return &ast.ColName{Name: name, Qualifier: quotedQualifier}
}

// IsVariable reports whether a name in a result of Parse is a user variable or a system variable.
func IsVariable(name *ast.ColName) bool {
	return name.Qualifier == ast.TableName{} && strings.HasPrefix(name.Name.String(), "@")
}

// getVariablePrefix returns the at signs and the word that start text, in lowercase.
func getVariablePrefix(text string) string {
	word := strings.TrimPrefix(strings.TrimPrefix(text, "@"), "@")
	return strings.ToLower(text[:len(text)-len(word)+measureWord(word)])
}

// markQuotedColumns makes IsVariable false for the quoted identifiers that start with an at sign.
func markQuotedColumns(tree ast.Statement, source *source) error {
	if !strings.Contains(source.text, "`@") && !strings.Contains(source.text, `"@`) {
		return nil
	}
	isQuoted, isVariable := map[string]bool{}, map[string]bool{}
	for index, current := range source.tokens {
		if source.getToken(index) == "@" {
			isVariable[getVariablePrefix(source.text[current.start:])] = true
		} else if name := source.getName(index); !source.isString(index) && strings.HasPrefix(name, "@") && source.getToken(index-1) != "." {
			isQuoted[strings.ToLower(name)] = true
		}
	}
	for _, name := range ListColumnNames(tree) {
		if !IsVariable(name) || !isQuoted[name.Name.Lowered()] {
			continue
		}
		if isVariable[getVariablePrefix(name.Name.String())] {
			return sqlerror.NewNotSupported("the unqualified column %s beside a variable of a like name; qualify the column with its table", name.Name)
		}
		name.Qualifier = quotedQualifier
	}
	return nil
}

// ListColumnNames returns the columns and the variables in a tree.
func ListColumnNames(tree ast.SQLNode) (names []*ast.ColName) {
	_ = Walk(func(node ast.SQLNode) (bool, error) {
		name, isName := node.(*ast.ColName)
		if isName {
			names = append(names, name)
		}
		return !isName, nil
	}, tree)
	return names
}
