package sqlparse

import (
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStatementsOfOneShapeShareTheirDigest(t *testing.T) {
	shapesByDigest := map[uint64]string{}
	for expectedShape, texts := range map[string][]string{
		"SELECT a FROM t WHERE b = ?": {
			"SELECT a FROM t WHERE b = 7", "select A\n from t where b=?", "SELECT /* 7 */ a FROM t WHERE b = -7.5 -- 7", `SELECT a FROM t WHERE b = 'it''s \' 7'`,
			`SELECT a FROM t WHERE b = "7"`, "SELECT a FROM t WHERE b = 0x37", "SELECT a FROM t WHERE b = X'37'", "SELECT a FROM t WHERE b = _utf8mb4'7'",
			"SELECT a FROM t WHERE b = .7e3", "SELECT a FROM t WHERE b = TRUE # 7", "SELECT a FROM t /*!50000 WHERE b = 7 */;",
		},
		"SELECT a b FROM t":                       {"SELECT a b FROM t"},
		"SELECT ab FROM t":                        {"SELECT ab FROM t"},
		"SELECT a - ? FROM t1":                    {"SELECT a - 7 FROM t1", "SELECT a-7 FROM t1"},
		"SELECT a - ? FROM t2":                    {"SELECT a - 7 FROM t2"},
		"SELECT `7` IS NOT NULL LIMIT ?, ?":       {"SELECT `7` IS NOT NULL LIMIT 7,7"},
		"DELETE FROM t WHERE a IN (...)":          {"DELETE FROM t WHERE a IN (7)", "DELETE FROM t WHERE a IN( -7 , '7', NULL, ?)"},
		"DELETE FROM t WHERE (a, b) IN (...)":     {"DELETE FROM t WHERE (a, b) IN ((7, 7), (7, 7))", "DELETE FROM t WHERE (a, b) IN ((7, 7))"},
		"DELETE FROM t WHERE a IN (SELECT ?)":     {"DELETE FROM t WHERE a IN (SELECT 7)"},
		"INSERT INTO t (a, b) VALUES (...)":       {"INSERT INTO t (a, b) VALUES (7, NULL), (7, x'37')", "INSERT INTO t (a,b) VALUES (?,?)"},
		"INSERT INTO t VALUES (?, NOW(), ABS(?))": {"INSERT INTO t VALUES (7, NOW(), ABS(7)), (8, NOW(), ABS(8))"},
		"(SELECT ?) UNION (SELECT DATE ?)":        {"(SELECT 7) UNION (SELECT DATE '2007-07-07')"},
		"COMMIT":                                  {"COMMIT"},
	} {
		for index, text := range texts {
			statement, _, err := Parse(t.Context(), text, ast.ParserOptions{})
			require.NoError(t, err, text)
			if index == 0 {
				assert.Equal(t, expectedShape, statement.FormatShape())
				assert.NotContains(t, shapesByDigest, statement.Digest, text)
				shapesByDigest[statement.Digest] = expectedShape
			}
			assert.Equal(t, expectedShape, shapesByDigest[statement.Digest], text)
		}
	}
}
