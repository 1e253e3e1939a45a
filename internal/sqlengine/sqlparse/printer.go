package sqlparse

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// stringEscapes covers the bytes that the parser or a command-line client would drop, change or reject.
var stringEscapes = strings.NewReplacer(`\`, `\\`, "\x00", `\0`, "\n", `\n`, "\r", `\r`, "\x1a", `\Z`)

// EscapeCharacters escapes the content of string literals, except for its quotes.
func EscapeCharacters(text string) string { return stringEscapes.Replace(text) }

// QuoteString returns the string literal whose value is text.
func QuoteString(text string) string {
	return "'" + strings.ReplaceAll(EscapeCharacters(text), "'", "''") + "'"
}

// QuoteIdentifier returns name in backticks.
func QuoteIdentifier(name string) string {
	return sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(name)
}

// ParseStoredExpression parses a default, a CHECK constraint or a key expression of a table descriptor.
// It rewrites only a text with RETURNING that the parser rejects, so a new rewrite of Parse cannot change the meaning of another.
func ParseStoredExpression(text string) (ast.Expr, error) {
	query := "SELECT 1 FROM dual WHERE " + text
	statement, err := ast.Parse(query)
	if err != nil && strings.Contains(text, " returning ") {
		source, _ := scanFirstStatement(query, ast.ParserOptions{})
		rewriteFunctionSpellings(source)
		statement, err = ast.Parse(source.applyEdits())
	}
	selection, isSelect := statement.(*ast.Select)
	if !isSelect {
		return nil, errors.Join(fmt.Errorf("invalid expression %.200s", text), err)
	}
	return selection.Where.Expr, nil
}

// Printer prints the expressions of a table definition, as text that means the same under every
// sql_mode. It omits the qualifiers of columns, which a rename of the table would invalidate.
type Printer struct {
	// KeepsSpelling keeps the letter case of functions, and quotes only the column names that need it.
	KeepsSpelling bool
	// IsRealFloat is set if the type REAL in the tree stands for FLOAT.
	IsRealFloat bool
}

// FormatExpression returns tree without enclosing parentheses.
func (printer Printer) FormatExpression(tree ast.Expr) string {
	return ast.NewTrackedBuffer(printer.writeNode).WriteNode(RemoveParentheses(tree)).String()
}

// RemoveParentheses returns the expression inside any number of parentheses.
func RemoveParentheses(tree ast.Expr) ast.Expr {
	for {
		enclosing, isEnclosed := tree.(*ast.ParenExpr)
		if !isEnclosed {
			return tree
		}
		tree = enclosing.Expr
	}
}

var unquotedNamePattern = regexp.MustCompile(`^[A-Za-z]\w*$`)

func (printer Printer) writeNode(buffer *ast.TrackedBuffer, node ast.SQLNode) {
	switch typed := node.(type) {
	case *ast.ColName:
		// The parser quotes its keywords.
		name := typed.Name.String()
		if !printer.KeepsSpelling || !unquotedNamePattern.MatchString(ast.String(typed.Name)) {
			name = QuoteIdentifier(name)
		}
		buffer.WriteString(name)
		return
	case *ast.SQLVal:
		if typed.Type == ast.StrVal {
			buffer.WriteString(QuoteString(string(typed.Val)))
			return
		}
		// Descriptors hold 0x for an empty binary string, which Parse reads as an identifier.
		if typed.Type == ast.HexNum && string(typed.Val) == "0x" {
			node = ast.NewHexVal(nil)
		}
	case *ast.ParenExpr:
		node = &ast.ParenExpr{Expr: RemoveParentheses(typed)}
		if row, isRow := RemoveParentheses(typed).(ast.ValTuple); isRow {
			node = row
		}
	case *ast.AliasedExpr:
		node = &ast.AliasedExpr{Expr: typed.Expr}
	case *ast.FuncExpr:
		if cast := FindReturningCast(typed); cast != nil {
			writeReturningCall(buffer, typed, cast)
			return
		}
		call, name := *typed, typed.Name.Lowered()
		if printer.KeepsSpelling {
			name = typed.Name.String()
		}
		// A valid literal such as DATE '2024-01-31' equals the call DATE('2024-01-31').
		call.Name, node = ast.NewColIdent(strings.TrimSuffix(name, " literal")), &call
	case *ast.ConvertType:
		if strings.EqualFold(typed.Type, "real") && printer.IsRealFloat {
			node = &ast.ConvertType{Type: "float"}
		} else if strings.EqualFold(typed.Type, "real") {
			node = &ast.ConvertType{Type: "double"}
		}
	}
	node.Format(buffer)
}
