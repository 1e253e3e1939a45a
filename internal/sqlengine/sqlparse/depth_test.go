package sqlparse

import (
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNamesDoNotResetTheDepth(t *testing.T) {
	chain := strings.Repeat("+1", maxTreeDepth*3/4)
	for _, template := range []string{
		"SELECT CASE WHEN 1 THEN 1$+t.when$ END", "SELECT CASE WHEN 1 THEN 1$+t./**/when$ END", "SELECT f(1$, case.a)$", "SELECT t.1st$$",
		"SELECT * FROM a" + strings.Repeat(", d.select", maxTreeDepth+1), "WITH a AS (SELECT 1)" + strings.Repeat(", b AS (SELECT (SELECT * FROM a)$)", 8) + " SELECT 1",
	} {
		_, _, err := Parse(t.Context(), strings.ReplaceAll(template, "$", chain), ast.ParserOptions{})
		assert.ErrorContains(t, err, "errno 1436", "%.50s", template)
	}
	_, _, err := Parse(t.Context(), "SELECT t .1st"+chain+chain, ast.ParserOptions{})
	assert.ErrorContains(t, err, "errno 1064")
	statement, _, err := Parse(t.Context(), "SELECT t.1st"+chain+"+?", ast.ParserOptions{})
	require.NoError(t, err)
	parameterCount, err := statement.CountParameters()
	require.NoError(t, err)
	require.Equal(t, 1, parameterCount)
}
