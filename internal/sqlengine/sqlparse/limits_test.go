package sqlparse

import (
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestParseRejectsUnboundedRecursion(t *testing.T) {
	for prefix, repeated := range map[string]string{
		"SELECT 1": "+1", "SELECT 2,": "(", "SELECT 3,": "NOT ", "SELECT 4,": "'a' ", "SELECT 5": "/*! */", "SELECT 6,": "CASE WHEN 1 THEN ",
		"SELECT 7,7": " UNION SELECT 1,1", "SELECT 8": "+f(1,1)", "SELECT 9 ": "FOR ", "SELECT * FROM t": ",t", "SELECT * FROM (t": ",t",
		"SELECT * FROM u": " JOIN t USING (a,b)", "WITH c AS (SELECT 1)": ",c AS (SELECT 1)", "CREATE INDEX i ON t ((1": "+1",
	} {
		_, _, err := Parse(t.Context(), prefix+strings.Repeat(repeated, maxTokenizerDepth+10), ast.ParserOptions{})
		require.ErrorContains(t, err, "errno 1436", prefix)
	}
}

func TestComplexityLimitAllowsLongLists(t *testing.T) {
	for prefix, repeated := range map[string]string{
		"INSERT INTO t VALUES (0)": `,(-1,NULL,'','not for sale','it\'s')`, "SELECT * FROM t WHERE id IN (0": ",-1", "UPDATE t SET v = CASE id": " WHEN 1 THEN -1",
	} {
		require.NoError(t, checkComplexity(t.Context(), prefix+strings.Repeat(repeated, maxTokenizerDepth+10), ast.ParserOptions{}), prefix)
	}
}

func TestCountParameters(t *testing.T) {
	for text, expectedCount := range map[string]int{
		"SELECT ':value', '?', ? /* ? */": 1, "WITH c AS (SELECT ? x) SELECT x FROM c UNION SELECT ? LIMIT ? OFFSET ?": 4,
	} {
		actualCount, err := (&Statement{Text: text}).CountParameters()
		require.NoError(t, err)
		require.Equal(t, expectedCount, actualCount, text)
	}
	for _, text := range []string{"SELECT ?, :v1", "SELECT ? /*! , ? */", "SELECT ?" + strings.Repeat(",?", 1<<16)} {
		_, err := (&Statement{Text: text}).CountParameters()
		require.Error(t, err, "%.30s", text)
	}
}
