package sqlparse

import (
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestParseDoesNotExamineLaterStatements(t *testing.T) {
	tooDeep := "SELECT" + strings.Repeat(" 'a'", maxTokenizerDepth+1)
	_, remainder, err := Parse(t.Context(), "SELECT ';' /* ; */; "+tooDeep, ast.ParserOptions{})
	require.NoError(t, err)
	_, _, err = Parse(t.Context(), remainder, ast.ParserOptions{})
	require.ErrorContains(t, err, "adjacent strings")
}
