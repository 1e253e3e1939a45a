package sqlparse

import (
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestOnlyExtendedNamesAreQuoted(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT a$, 'ä\\'$', \"ö\", `ü`, n /* ä */ # ö": "SELECT `a$`, 'ä\\'$', \"ö\", `ü`, n /* ä */ # ö",
		"SELECT `a`ä, ö`b`, 1ü, t1.e3ä":                 "SELECT `a` `ä`, `ö` `b`, `1ü`, t1.`e3ä`",
		"SELECT 1.5ä, 1.e3ä, 1e+5ä, 1.e-5ä":             "SELECT 1.5ä, 1.e3ä, 1e+5ä, 1.e-5ä",
		"SELECT @ä, @a.ä, $a$, a😀, a\xe4":               "SELECT @ä, @a.ä, $a$, a😀, a\xe4",
	} {
		require.Equal(t, expected, formatWithQuotedNames(text, ast.ParserOptions{}))
	}
}

func TestComplexityLimitCoversExtendedNames(t *testing.T) {
	_, _, err := Parse(t.Context(), "INSERT INTO größe VALUES (0)"+strings.Repeat(",(1)", maxTreeDepth), ast.ParserOptions{})
	require.NoError(t, err)
	_, _, err = Parse(t.Context(), "SELECT größe"+strings.Repeat("+1", maxTreeDepth+1), ast.ParserOptions{})
	require.ErrorContains(t, err, "errno 1436")
	require.Less(t, MeasureDepth("SELECT größe IN (0"+strings.Repeat(",1", maxTreeDepth)+")"), 10)
}
