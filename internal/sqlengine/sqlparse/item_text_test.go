package sqlparse

import (
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestItemTextIsAsWritten(t *testing.T) {
	items := []string{"COUNT(*)", "NOT a", "-a", "'a' = ',-'", "a /* c */ + 1", "SUBSTR(s FROM 1 FOR 2)", "TRIM(BOTH FROM s)", "CAST(s AS SIGNED INT)"}
	for _, separator := range []string{",", " , ", "\n  ,", "\r\n,\r\n", " /* c */, /* c */ ", ", -- c\n", " # c\n,"} {
		for _, first := range items {
			for _, second := range items {
				text := "SELECT " + first + separator + second + "\r\nFROM t"
				statement, _, err := Parse(t.Context(), text, ast.ParserOptions{})
				require.NoError(t, err, text)
				var actual []string
				for _, item := range statement.Tree.(*ast.Select).SelectExprs {
					actual = append(actual, item.(*ast.AliasedExpr).InputExpression)
				}
				require.Equal(t, []string{first, second}, actual, text)
			}
		}
	}
}

// The parser removes the quotes from the text of a string item, so trimItemText scans arbitrary text.
func TestStringItemMayHoldAnySyntax(t *testing.T) {
	for _, content := range []string{",", "-- ", "#", "/*", "/*!", "/*!8", "-\"", "-`", "-;-", ",\"\\\\", "\r", "*/"} {
		_, _, err := Parse(t.Context(), "SELECT '"+content+"', SUBSTR(s FROM 1)", ast.ParserOptions{})
		require.NoError(t, err, content)
	}
}
