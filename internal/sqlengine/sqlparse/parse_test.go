package sqlparse

import (
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestParseSplitsStatements(t *testing.T) {
	for text, expected := range map[string][2]string{
		"SELECT ';'; SELECT 2":                               {"SELECT ';'", "SELECT 2"},
		"SELECT 1;":                                          {"SELECT 1", ""},
		"BEGIN /* ; */ -- ;\n; COMMIT":                       {"BEGIN /* ; */ -- ;", "COMMIT"},
		`SET @a = 'it\'s;', @b = "x;"; SELECT 1`:             {`SET @a = 'it\'s;', @b = "x;"`, "SELECT 1"},
		"/*!40101 SET @a = 1 */; SELECT 1":                   {"SET @a = 1", "SELECT 1"},
		"UPDATE t SET n = n--1 WHERE id = 1---1; BEGIN":      {"UPDATE t SET n = n- -1 WHERE id = 1- - -1", "BEGIN"},
		"SELECT 1 /*!90000 + 1 */ /*M! + 2 */":               {"SELECT 1", ""},
		"SELECT ROW(1, 2) <> ALL (SELECT 3, 4)":              {"SELECT  (1, 2) <>  `all subquery`((SELECT 3, 4))", ""},
		"CREATE INDEX `lock none` ON t (a) LOCK=NONE; BEGIN": {"CREATE INDEX `lock none` ON t (a)", "BEGIN"},
		"SELECT 1 FROM t FORCE KEY (a, PRIMARY); BEGIN":      {"SELECT 1 FROM t FORCE INDEX (a, `PRIMARY`)", "BEGIN"},
	} {
		statement, remainder, err := Parse(t.Context(), text, ast.ParserOptions{})
		require.NoError(t, err, text)
		require.Equal(t, expected, [2]string{statement.Text, remainder})
	}
}

func TestParseRecoversVisibilityChanges(t *testing.T) {
	statement, _, err := Parse(t.Context(), "ALTER TABLE t ALTER INDEX `a``, b` INVISIBLE, alter index c visible, LOCK = NONE", ast.ParserOptions{})
	require.NoError(t, err)
	require.Equal(t, []VisibilityChange{{"a`, b", true}, {"c", false}}, statement.VisibilityChanges)
	require.Empty(t, statement.Tree.(*ast.AlterTable).Statements)
}

func TestParseMarksCacheableStatements(t *testing.T) {
	for text, expected := range map[string]bool{
		"SELECT a, t.b AS c FROM d.t FORCE INDEX (i) WHERE a = ? ORDER BY b DESC LIMIT ? FOR UPDATE": true,
		"SELECT DISTINCT SUM(a), COUNT(*) FROM t WHERE a BETWEEN ? AND ? OR b IS NULL":               true,
		"INSERT INTO t (a, b) VALUES (?, NULL) ON DUPLICATE KEY UPDATE b = VALUES(b) + 1":            true,
		"UPDATE t SET a = -a WHERE b IN (?, ?)":                                                      true,
		"DELETE FROM t WHERE a = ?":                                                                  true,
		"SELECT a FROM t WHERE b < NOW()":                                                            false,
		"SELECT a FROM t WHERE b = @value":                                                           false,
		"SELECT a FROM t WHERE b = @@session.sql_mode":                                               false,
		"SELECT a FROM t WHERE b LIKE ?":                                                             false,
		"SELECT a FROM t WHERE b = (SELECT ?)":                                                       false,
		"SELECT a FROM t, u":                                                                         false,
		"INSERT INTO t SELECT ?":                                                                     false,
		"EXPLAIN SELECT a FROM t":                                                                    false,
	} {
		statement, _, err := Parse(t.Context(), text, ast.ParserOptions{})
		require.NoError(t, err, text)
		require.Equal(t, expected, statement.IsCacheable, text)
	}
}
