package sqlexec

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/rpc/pb"
)

// viewQueries read the tables a (id, x, y), b (id, x, z) and c (k, w), of which c has no primary key.
var viewQueries = []string{
	"SELECT id FROM a WHERE x IN (SELECT x FROM b WHERE z > 5)",
	"SELECT id FROM a WHERE EXISTS (SELECT * FROM b WHERE b.id = a.id AND y = 20)",
	"SELECT t.id FROM a t WHERE EXISTS (SELECT 1 FROM b t WHERE t.x = 3)",
	"SELECT id FROM a WHERE x = (SELECT MAX(x) FROM a)",
	"SELECT id, y, z FROM a NATURAL JOIN b",
	"SELECT id, x, z FROM a NATURAL RIGHT JOIN b",
	"SELECT y, k FROM a NATURAL LEFT JOIN c",
	"SELECT y, w, z FROM a JOIN c JOIN b USING (id)",
	"SELECT id, COUNT(*) AS n FROM a LEFT JOIN b USING (id) GROUP BY id HAVING id > 1",
	"SELECT y + 1 AS z, COUNT(*) AS n FROM a GROUP BY z HAVING z > 11",
	"SELECT MAX(y) AS x FROM a GROUP BY x HAVING x > 1",
	"SELECT id, y * 2 AS z FROM a ORDER BY z + 0 DESC, z LIMIT 1",
	"SELECT id, y * 2 AS z FROM a GROUP BY id HAVING MAX(z) > 30 AND z > 0",
	"SELECT d.k, d.successor FROM (SELECT y AS k, (SELECT k + 1) AS successor FROM a) d",
	"WITH m AS (SELECT x * 10 AS y FROM a HAVING EXISTS (SELECT 1 FROM b WHERE y = 10)) SELECT y FROM m",
	"SELECT x AS z, (SELECT z + 1) AS next FROM a UNION SELECT 9, 9 ORDER BY z LIMIT 2",
	"SELECT y AS x FROM a ORDER BY x DESC LIMIT 1",
	"SELECT x, SUM(y) AS s, GROUPING(x) AS g FROM a GROUP BY x WITH ROLLUP HAVING GROUPING(x) = 1 OR SUM(y) > 10",
	"SELECT `x + 1` FROM (SELECT x + 1 FROM a) AS d",
	"SELECT w, RANK() OVER v AS r FROM c WINDOW v AS (ORDER BY k DESC)",
	"WITH a AS (SELECT id, y FROM d.a WHERE x > 1), unused AS (SELECT missing) SELECT y FROM a",
	"WITH RECURSIVE r (n) AS (SELECT MIN(x) FROM a UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT n FROM r",
	"SELECT d.a.id, l.z FROM d.a, LATERAL (SELECT z FROM d.b WHERE x >= y / 10) l",
	"SELECT id FROM a WHERE x > ALL (SELECT k FROM c) UNION (SELECT z FROM b ORDER BY x LIMIT 1) ORDER BY id",
	"SELECT v FROM a, JSON_TABLE(JSON_OBJECT('o''k', y), '$' COLUMNS (v INT PATH '$.\"o''k\"')) j",
	"SELECT HEX(GROUP_CONCAT(y, 'a\r\n\x00' ORDER BY x SEPARATOR '''\n')) AS h,\n\nDATE '2024-01-31' > '2024-1-4' AS later FROM a",
}

func createViewTables(t *testing.T, harness *harness, ctx *sql.Context) {
	require.Empty(t, harness.run(ctx, "DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d",
		"CREATE TABLE a (id INT PRIMARY KEY, x INT, y INT)", "INSERT INTO a VALUES (1, 1, 10), (2, 2, 20), (3, 5, 30)",
		"CREATE TABLE b (id INT PRIMARY KEY, x INT, z INT)", "INSERT INTO b VALUES (1, 1, 5), (2, 3, 6), (4, 2, 7)",
		"CREATE TABLE c (k INT, w INT)", "INSERT INTO c VALUES (1, 8), (2, 9)"))
}

func (harness *harness) showView(t *testing.T, ctx *sql.Context, name string) string {
	_, iterator, _, err := harness.Query(ctx, "SHOW CREATE VIEW "+name)
	require.NoError(t, err)
	row, err := iterator.Next(ctx)
	require.NoError(t, err)
	return row[1].(string)
}

// Each query becomes a new view, and one with the written text, as in format 6. After each change of a column, both and
// their restored dumps have the original rows or fail.
func TestViewsSurviveColumnChanges(t *testing.T) {
	harness := newHarness(t)
	ctx, views := harness.NewSession(), harness.executor.cluster.Catalog
	for _, change := range []string{
		"a ADD unread INT", "a ADD z INT DEFAULT 6, ADD k INT DEFAULT 2 FIRST", "b ADD y INT DEFAULT 20", "c ADD id INT DEFAULT 1, ADD x INT DEFAULT 1",
		"b RENAME COLUMN x TO renamed", "a DROP x", "b DROP z, ADD other INT", "c RENAME COLUMN k TO x",
	} {
		createViewTables(t, harness, ctx)
		var expected []string
		for index, query := range viewQueries {
			expected = append(expected, harness.run(ctx, "SELECT * FROM ("+query+") v ORDER BY 1"))
			require.Empty(t, harness.run(ctx, fmt.Sprintf("CREATE VIEW new_%d AS %s", index, query)), query)
			stored, err := views.FindView(ctx, "d", fmt.Sprint("new_", index))
			require.NoError(t, err)
			stored.Name, stored.Query = fmt.Sprint("old_", index), query
			require.NoError(t, views.WriteView(ctx, catalog.View{}, stored.View))
		}
		require.Empty(t, harness.run(ctx, "ALTER TABLE "+change))
		for index, query := range viewQueries {
			result := harness.run(ctx, fmt.Sprintf("SELECT * FROM new_%d ORDER BY 1", index))
			isValid := result == expected[index]
			assert.True(t, isValid || result == "error 1356" && strings.ContainsAny(change, "RP"), "%s; %s: %s, expected %s", change, query, result, expected[index])
			assert.Equal(t, result, harness.run(ctx, fmt.Sprintf("SELECT * FROM old_%d ORDER BY 1", index)), "%s; %s", change, query)
			dumped := harness.showView(t, ctx, fmt.Sprint("old_", index))
			assert.Equal(t, strings.Replace(dumped, "`old_", "`new_", 1), harness.showView(t, ctx, fmt.Sprint("new_", index)))
			assert.NotRegexp(t, "[\r\n\x00]|`d`\\.`[abc]`", dumped)
			if !isValid {
				result = "error 1054"
			}
			assert.Equal(t, result, harness.run(ctx, strings.Replace(dumped, "`old_", "`restored_", 1), fmt.Sprintf("SELECT * FROM restored_%d ORDER BY 1", index)), "%s; %s", change, dumped)
		}
	}
}

// storeViewChain stores the views v0 to v(viewCount-1) without a check. Each reads the next where format has %[1]s.
func storeViewChain(t *testing.T, harness *harness, viewCount int, format string) {
	for index := range viewCount {
		next := fmt.Sprint("v", index+1)
		if index == viewCount-1 {
			next = "a"
		}
		require.NoError(t, harness.executor.cluster.Catalog.WriteView(t.Context(), catalog.View{}, &pb.View{
			Database: "d", Name: fmt.Sprint("v", index), Query: fmt.Sprintf(format, next), Security: "INVOKER", Collation: "utf8mb4_bin",
			Sources: []*pb.ViewSource{{Database: "d", Name: next, ColumnNames: []string{"x"}}},
		}))
	}
}

func TestViewLimitsCoverWholeStatement(t *testing.T) {
	harness := newHarness(t)
	ctx := harness.NewSession()
	for _, testCase := range []struct {
		viewCount        int
		format, expected string
	}{
		{2, "SELECT " + strings.Repeat("~", 19_000) + "(SELECT MIN(x) FROM %s) AS x", "[[1]]"},
		{60, "SELECT " + strings.Repeat("~", 19_000) + "(SELECT MIN(x) FROM %s) AS x", "error 1436"},
		{61, "SELECT x FROM %s", "[[3]]"},
		{62, "SELECT x FROM %s", "error 1116"},
		{9, "SELECT x FROM %s UNION SELECT x FROM %[1]s", "[[3]]"},
		{30, "SELECT x FROM %s UNION SELECT x FROM %[1]s", "error 1116"},
		{5, "SELECT x FROM %s UNION SELECT x FROM %[1]s WHERE '" + strings.Repeat("1", 1_000_000) + "' = ''", "error 1116"},
	} {
		createViewTables(t, harness, ctx)
		storeViewChain(t, harness, testCase.viewCount, testCase.format)
		assert.Equal(t, testCase.expected, harness.run(ctx, "SELECT COUNT(x) FROM v0"), "%d views of %.60s", testCase.viewCount, testCase.format)
		assert.Equal(t, "[[2]]", harness.run(ctx, "SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name IN ('c', 'e')"))
		assert.Equal(t, fmt.Sprintf("[[%d]]", testCase.viewCount), harness.run(ctx, "SELECT COUNT(*) FROM information_schema.tables WHERE table_type = 'VIEW'"))
		assert.Empty(t, harness.run(ctx, "DROP VIEW v0"))
	}
}

func TestUnprintableViewIsShownOnOneLine(t *testing.T) {
	harness := newHarness(t)
	ctx := harness.NewSession()
	createViewTables(t, harness, ctx)
	// The printer turns the keyword DATE into a string.
	storeViewChain(t, harness, 1, "SELECT GET_FORMAT(DATE, 'a\r\n\\\n\\\\\n') AS x\n\nFROM %s")
	assert.Contains(t, harness.showView(t, ctx, "v0"), `AS SELECT GET_FORMAT(DATE, 'a\r\n\n\\\n') AS x FROM a`)
	assert.EqualValues(t, 1, ctx.WarningCount())
}
