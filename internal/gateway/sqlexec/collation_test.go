package sqlexec

import (
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/internal/rpc/pb"
)

// setKeyEncoding changes the encoding of all keys of table t, which must be empty.
func (harness *harness) setKeyEncoding(t *testing.T, encoding pb.KeyEncoding) {
	tables := harness.executor.cluster.Catalog
	table, err := tables.GetTable(t.Context(), "mydb", "t")
	require.NoError(t, err)
	_, err = tables.UpdateTable(t.Context(), table.TableId, func(next *pb.Table) error {
		next.PrimaryKeyEncoding = encoding
		for _, index := range next.Indexes {
			index.Encoding = encoding
		}
		return nil
	})
	require.NoError(t, err)
}

// runOnMySQL formats a result with one integer column as harness.run does.
func runOnMySQL(t *testing.T, connection *sql.Conn, statement string) string {
	rows, err := connection.QueryContext(t.Context(), statement)
	if failure, isFailure := errors.AsType[*mysql.MySQLError](err); isFailure {
		return fmt.Sprint("error ", failure.Number)
	}
	require.NoError(t, err)
	defer rows.Close()
	var values [][1]int
	for rows.Next() {
		values = append(values, [1]int{})
		require.NoError(t, rows.Scan(&values[len(values)-1][0]))
	}
	if require.NoError(t, rows.Err()); !strings.HasPrefix(statement, "SELECT") {
		return ""
	}
	return fmt.Sprint(values)
}

func TestIrregularTextMatchesMySQL(t *testing.T) {
	t.Parallel()
	database, err := sql.Open("mysql", mysqltest.StartServer(t).FormatDSN())
	require.NoError(t, err)
	defer database.Close()
	reference, err := database.Conn(t.Context())
	require.NoError(t, err)
	defer reference.Close()
	require.Empty(t, runOnMySQL(t, reference, "CREATE DATABASE mydb")+runOnMySQL(t, reference, "USE mydb"))
	harness, seed := newHarness(t), rand.Uint64()
	harness.resetData(t, setup.MydbData)
	ctx, random := harness.NewContext(), rand.New(rand.NewPCG(seed, 0))
	fragments := []string{"", "", "kg", "㎏", "KG", "k", "kz", `\t`, "\x01", " ", "각", "가", "\u1100\u1161", "\u11a8", "10", "⑩", "ß", "ss"}
	drawText := func() string { return fragments[random.IntN(len(fragments))] + fragments[random.IntN(len(fragments))] }
	for _, encoding := range []pb.KeyEncoding{pb.CurrentKeyEncoding, pb.KeyEncoding_KEY_ENCODING_V1} {
		for _, collation := range []string{"0900_ai_ci", "unicode_ci", "unicode_520_ci", "general_ci", "bin"} {
			for _, key := range []string{"PRIMARY KEY (v, n)", "PRIMARY KEY (id), UNIQUE i (v DESC)", "PRIMARY KEY (id), KEY i (n, v)", "PRIMARY KEY (id), KEY i (v(2))"} {
				definition := fmt.Sprintf("CREATE TABLE t (id INT, n INT, v VARCHAR(36) COLLATE utf8mb4_%s, %s)", collation, key)
				hint := map[bool]string{true: "FORCE INDEX (i)"}[strings.Contains(key, " i ")]
				checkStatement := func(statement string) {
					expected := runOnMySQL(t, reference, strings.ReplaceAll(statement, "HINT", "USE INDEX ()"))
					require.Equal(t, expected, harness.run(ctx, strings.ReplaceAll(statement, "HINT", hint)), "seed=%d, %s, %s: %+q", seed, encoding, definition, statement)
				}
				checkStatement(definition)
				harness.setKeyEncoding(t, encoding)
				for id := range 30 {
					text := drawText()
					if encoding == pb.KeyEncoding_KEY_ENCODING_V1 && strings.HasPrefix(collation, "unicode") {
						// Such a key stores U+0001 like a space, and would reject more duplicates than MySQL.
						text = strings.ReplaceAll(text, " ", "")
					}
					checkStatement(fmt.Sprintf("INSERT INTO t VALUES (%d, %d, '%s')", id, min(id%4, 1), text))
				}
				checkStatement("SELECT id FROM t HINT ORDER BY v, n, id")
				checkStatement("SELECT COUNT(DISTINCT v) FROM t HINT")
				checkStatement("SELECT MIN(id) FROM t HINT GROUP BY CONCAT(v, '.') ORDER BY 1")
				for range 4 {
					for _, condition := range []string{"v = '%s'", "v IN ('%s', 'kg') AND n = 1", "v < '%s' AND n = 1", "v >= '%s'", "v LIKE '%s%%' AND n = 1"} {
						checkStatement(fmt.Sprintf("SELECT id FROM t HINT WHERE "+condition+" ORDER BY id", drawText()))
					}
					checkStatement(fmt.Sprintf("SELECT id FROM t HINT WHERE n = 1 AND v > '%s' ORDER BY v, n, id LIMIT 3", drawText()))
					checkStatement(fmt.Sprintf("SELECT id FROM t HINT WHERE n = 1 AND v <= '%s' ORDER BY v DESC, id LIMIT 3", drawText()))
				}
				checkStatement("DROP TABLE t")
			}
		}
	}
}

func TestOutdatedCaseIndexChangesNoAnswer(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	// Some of these letters have a case in package unicode, but none in a collation.
	letters := []string{"a", "B", "s", "ss", "ẞ", "ß", "Ⱥ", "ⱥ", "Ა", "ა", "Ⴀ", "ⴀ", "ϲ", "Ϲ", "σ", "ϴ", "θ", "ϵ", "ε"}
	for _, collation := range []string{"0900_ai_ci", "0900_bin", "unicode_ci", "general_ci"} {
		for _, expression := range []string{"LOWER(v)", "UPPER(v)", "LENGTH(LOWER(v))"} {
			require.Empty(t, harness.run(ctx, "DROP TABLE IF EXISTS t",
				fmt.Sprintf("CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(9) COLLATE utf8mb4_%s, KEY i ((%s)))", collation, expression)))
			harness.setKeyEncoding(t, pb.KeyEncoding_KEY_ENCODING_V1)
			clauses := []string{"ORDER BY " + expression + ", id LIMIT 12"}
			for id, letter := range letters {
				require.Empty(t, harness.run(ctx, fmt.Sprintf("INSERT INTO t VALUES (%d, '%s')", id, letter)))
				for _, condition := range []string{"= '%s'", "> '%s'", "LIKE '%s%%'"} {
					clauses = append(clauses, fmt.Sprintf("WHERE %s "+condition+" ORDER BY id", expression, letter))
				}
			}
			if strings.HasPrefix(expression, "LENGTH") {
				clauses = []string{"WHERE " + expression + " = 2 ORDER BY id"}
			}
			for _, clause := range clauses {
				expected := harness.run(ctx, "SELECT id FROM t USE INDEX () "+clause)
				require.NotContains(t, expected, "error", clause)
				assert.Equal(t, expected, harness.run(ctx, "SELECT id FROM t FORCE INDEX (i) "+clause), "%s: %s", collation, clause)
			}
		}
	}
}

func (harness *harness) testOutdatedKeys(t *testing.T) {
	ctx, other := harness.NewContext(), harness.NewSession()
	for _, key := range []string{"PRIMARY KEY (v)", "PRIMARY KEY (id), UNIQUE (v)"} {
		require.Empty(t, harness.run(ctx, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT, v VARCHAR(9) COLLATE utf8mb4_unicode_ci, "+key+")"))
		harness.setKeyEncoding(t, pb.KeyEncoding_KEY_ENCODING_V1)
		require.Empty(t, harness.run(ctx, "INSERT INTO t VALUES (1, '㎏'), (2, 'a b')",
			"INSERT INTO t WITH RECURSIVE ids (id) AS (SELECT 100 UNION ALL SELECT id + 1 FROM ids WHERE id < 600) SELECT id, CONCAT('kz', id) FROM ids"))
		for statement, expected := range map[string]string{
			"UPDATE t SET v = 'KG' WHERE id = 2":    "error 1062",
			"INSERT IGNORE INTO t VALUES (3, 'kg')": "error 1235",
			"REPLACE INTO t VALUES (3, 'a\x01b')":   "error 1235",
			"REPLACE INTO t VALUES (2, 'A B')":      "",
			"SELECT COUNT(*) FROM t WHERE id < 9":   "[[2]]",
		} {
			require.Equal(t, expected, harness.run(ctx, statement), "%s: %s", key, statement)
		}
		before := getReadCounts(t)
		require.Equal(t, "[[1] [100]]", harness.run(ctx, "SELECT id FROM t WHERE v > 'b' ORDER BY v LIMIT 2"))
		for kind, readCount := range getReadCounts(t) {
			require.Less(t, readCount-before[kind], 10.0, "%s: %s", key, kind)
		}
		require.Empty(t, harness.run(ctx, "BEGIN", "INSERT INTO t VALUES (4, '㎝')")+harness.run(other, "INSERT INTO mydb.t VALUES (5, 'cm')"))
		require.Equal(t, "error 1213", harness.run(ctx, "COMMIT"), key)
	}
}
