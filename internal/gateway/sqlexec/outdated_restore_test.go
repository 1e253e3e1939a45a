package sqlexec

import (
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

func TestKnownBugRejectedValueOfOldExpressionFailsRestore(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	const insertion = "INSERT INTO t VALUES (1, 5, '0000-00-00')"
	require.Empty(t, harness.run(ctx, "SET @old_time_zone = @@time_zone, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'"))
	var failures []string
	for clause, expected := range map[string]string{
		"KEY ((YEAR(d)))":                 "",
		"KEY ((DATEDIFF(d, d)))":          "error 1235",
		"KEY ((IF(id, u, u) - 10))":       "error 1690",
		"CHECK (u + 10 > 0) NOT ENFORCED": "",
		"CHECK (u - 10 < 0) NOT ENFORCED": "error 1690",
	} {
		require.Empty(t, harness.run(ctx, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT PRIMARY KEY, u INT UNSIGNED, d DATE, "+clause+")"), clause)
		harness.setKeyEncoding(t, pb.KeyEncoding_KEY_ENCODING_V1)
		require.Empty(t, harness.run(ctx, insertion), clause)
		_, iterator, _, err := harness.Query(ctx, "SHOW CREATE TABLE t")
		require.NoError(t, err)
		rows, err := sql.RowIterToRows(ctx, iterator)
		require.NoError(t, err)
		// Release 22dcf4d stored the row under an enforced CHECK.
		definition := strings.ReplaceAll(rows[0][1].(string), "NOT ENFORCED", "")
		require.Empty(t, harness.run(ctx, "DROP TABLE t", definition), clause)
		require.Equal(t, expected, harness.run(ctx, insertion), clause)
		if expected != "" {
			failures = append(failures, clause+": "+expected)
		}
	}
	t.Skipf("expected failure: a stored row does not restore under %q", failures)
}
