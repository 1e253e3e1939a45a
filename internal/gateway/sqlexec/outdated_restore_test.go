package sqlexec

import (
	"cmp"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestSignedEntriesOfUnsignedExpressionAreOutdated(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	require.Empty(t, harness.run(ctx, "CREATE TABLE t (id INT PRIMARY KEY, u INT UNSIGNED, b BIGINT UNSIGNED, "+
		"KEY difference ((u - 10)), KEY nested ((u - 10 + b)), KEY ((id - 10)), KEY ((b - 10)))"))
	const selectOutdated = "SELECT index_name FROM information_schema.statistics WHERE table_name = 't' AND comment = 'outdated' ORDER BY 1"
	require.Equal(t, "[]", harness.run(ctx, selectOutdated))
	harness.setKeyEncoding(t, pb.KeyEncoding_KEY_ENCODING_V1)
	require.Equal(t, "[[difference] [nested]]", harness.run(ctx, selectOutdated))
}

func TestDumpFailsExactlyIfOldExpressionRejectsRestoredRow(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	const insertion = "INSERT INTO t VALUES (1, 5, '0000-00-00')"
	require.Empty(t, harness.run(ctx, "SET @old_time_zone = @@time_zone, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'"))
	for clause, expected := range map[string]string{
		"KEY ((YEAR(d)))":                 "",
		"KEY ((DATEDIFF(d, d)))":          "error 1235",
		"KEY ((IF(id, u, u) - 10))":       "error 1690",
		"CHECK (u + 10 > 0) NOT ENFORCED": "",
		"CHECK (u - 10 < 0) NOT ENFORCED": "error 1690",
		"CHECK (u < 0) NOT ENFORCED":      "error 3819",
	} {
		for _, key := range []string{"PRIMARY KEY", ""} {
			require.Empty(t, harness.run(ctx, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT "+key+", u INT UNSIGNED, d DATE, "+clause+")"), clause)
			harness.setKeyEncoding(t, pb.KeyEncoding_KEY_ENCODING_V1)
			require.Empty(t, harness.run(ctx, insertion), clause)
			// Release 22dcf4d stored the row under an enforced CHECK.
			tables := harness.executor.cluster.Catalog
			table, err := tables.GetTable(t.Context(), "mydb", "t")
			require.NoError(t, err)
			_, err = tables.UpdateTable(t.Context(), table.TableId, func(next *pb.Table) error {
				for _, check := range next.Checks {
					check.IsEnforced = true
				}
				return nil
			})
			require.NoError(t, err)
			dump := harness.run(ctx, "SELECT /*!40001 SQL_NO_CACHE */ * FROM `t`")
			require.True(t, strings.HasPrefix(dump, cmp.Or(expected, "[[1 5 ")), "%s: %s", clause, dump)
			require.Equal(t, "[[1]]", harness.run(ctx, "SELECT /*!40001 SQL_NO_CACHE */ id FROM t"), clause)

			_, iterator, _, err := harness.Query(ctx, "SHOW CREATE TABLE t")
			require.NoError(t, err)
			rows, err := sql.RowIterToRows(ctx, iterator)
			require.NoError(t, err)
			require.Empty(t, harness.run(ctx, "DROP TABLE t", rows[0][1].(string)), clause)
			require.Equal(t, expected, harness.run(ctx, insertion), clause)
		}
	}
}
