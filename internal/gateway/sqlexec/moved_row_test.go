package sqlexec

import (
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/stretchr/testify/require"
)

// This test is an expected failure: it asserts that the bug is present. The locking read should return one row or error 1213.
func TestKnownBugConflictingTransactionSeesMovedRowTwice(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	writer, other := harness.NewSession(), harness.NewSession()
	require.Empty(t, harness.run(other, "USE mydb", "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)"))
	require.Empty(t, harness.run(writer, "USE mydb", "BEGIN", "UPDATE t SET v = 7 WHERE id IN (1, 2)"))
	require.Empty(t, harness.run(other, "UPDATE t SET id = 3 - id WHERE id IN (1, 2)"))
	require.Equal(t, "[[1] [2]]", harness.run(writer, "SELECT id FROM t FOR UPDATE"))
	require.Equal(t, "error 1213", harness.run(writer, "COMMIT"))
}
