package sqlparse

import (
	"reflect"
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

// ListColumnNames returns the columns and the variables in a tree. The parser's walker omits some clauses.
func ListColumnNames(tree ast.SQLNode) []*ast.ColName {
	return appendColumnNames(nil, reflect.ValueOf(tree))
}

func appendColumnNames(names []*ast.ColName, node reflect.Value) []*ast.ColName {
	if !node.IsValid() || !node.CanInterface() || node.Type() == reflect.TypeFor[[]byte]() {
		return names
	}
	switch node.Kind() {
	case reflect.Interface, reflect.Pointer:
		if name, _ := node.Interface().(*ast.ColName); name != nil {
			return append(names, name)
		}
		return appendColumnNames(names, node.Elem())
	case reflect.Slice:
		for index := range node.Len() {
			names = appendColumnNames(names, node.Index(index))
		}
	case reflect.Struct:
		for index := range node.NumField() {
			names = appendColumnNames(names, node.Field(index))
		}
	}
	return names
}
