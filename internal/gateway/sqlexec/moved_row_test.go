package sqlexec

import (
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/stretchr/testify/require"
)

// The other session's update passes the writer's row lock, as it does after a failover.
func TestTransactionNeverSeesMovedRowTwice(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	writer, other := harness.NewSession(), harness.NewSession()
	require.Empty(t, harness.run(other, "USE mydb", "CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY by_v (v))"))
	for _, isolation := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		for _, statement := range []string{
			"SELECT id FROM t IGNORE INDEX (by_v) FOR UPDATE",
			"SELECT id FROM t FORCE INDEX (by_v) WHERE v >= 0 FOR UPDATE",
			"SELECT id FROM t WHERE id IN (1, 2) FOR UPDATE",
			"SELECT id FROM t",
			"SELECT (SELECT id FROM t)",
			"UPDATE t SET v = v + 1",
			"DELETE FROM t WHERE id IN (1, 2)",
		} {
			require.Empty(t, harness.run(other, "DELETE FROM t", "INSERT INTO t VALUES (1, 0)"))
			require.Empty(t, harness.run(writer, "USE mydb", "SET TRANSACTION ISOLATION LEVEL "+isolation, "BEGIN", "UPDATE t SET v = 7 WHERE id = 1"))
			require.Empty(t, harness.run(other, "UPDATE t SET id = 3 - id WHERE id IN (1, 2)"))
			require.Equal(t, "error 1213", harness.run(writer, statement), "%s under %s", statement, isolation)
			require.Equal(t, "[[2 0]]", harness.run(writer, "SELECT id, v FROM t"))
		}
	}
}
