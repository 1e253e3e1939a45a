package gateway_test

import (
	"context"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

// findConnection returns the id of the connection to the first gateway that runs statement, or "".
func (fixture *fixture) findConnection(statement string) string {
	return fixture.query("SELECT id FROM information_schema.processlist WHERE info = ?", statement)
}

func testDisconnectCancelsQuery(fixture *fixture) {
	const statement = "SELECT SLEEP(3600)"
	ctx, disconnect := context.WithCancel(fixture.Context())
	pool := fixture.openPool(0)
	var client errgroup.Group
	client.Go(func() error {
		_, err := pool.ExecContext(ctx, statement)
		return err
	})
	waitUntil(fixture, func() bool { return fixture.findConnection(statement) != "" })
	disconnect()
	require.ErrorIs(fixture, client.Wait(), context.Canceled)
	waitUntil(fixture, func() bool { return fixture.findConnection(statement) == "" })
}

func testIdleTransactionIsRolledBack(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY)", "SET idle_transaction_timeout = 1", "SELECT SLEEP(1.5)")
	idle, err := fixture.openPool(0).Conn(fixture.Context())
	require.NoError(fixture, err)
	defer idle.Close()
	connectionID, err := queryText(fixture.Context(), idle, "SELECT CONNECTION_ID()")
	require.NoError(fixture, err)
	for _, statement := range []string{"BEGIN", "INSERT INTO t VALUES (1)", "SET idle_transaction_timeout = 1"} {
		_, err := idle.ExecContext(fixture.Context(), statement)
		require.NoError(fixture, err)
	}
	waitUntil(fixture, func() bool {
		return fixture.query("SELECT id FROM information_schema.processlist WHERE id = "+connectionID) == ""
	})
	_, err = idle.ExecContext(fixture.Context(), "COMMIT")
	require.Error(fixture, err)
	require.Equal(fixture, "0", fixture.query("SELECT COUNT(*) FROM t"))
}

// testUnknownOutcomeClosesConnection kills a schema change that has taken effect, so that no SQL error would be true.
func testUnknownOutcomeClosesConnection(fixture *fixture) {
	const statement = "DROP INDEX by_v ON t"
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT, UNIQUE KEY by_v (v))", "BEGIN", "INSERT INTO t VALUES (1, 1)")
	pool := fixture.openPool(0)
	var client errgroup.Group
	client.Go(func() error {
		_, err := pool.ExecContext(fixture.Context(), statement)
		return err
	})
	// The statement has published its change, and waits for the open transaction.
	waitUntil(fixture, func() bool { return !strings.Contains(fixture.query("SHOW INDEX FROM t"), "by_v") })
	fixture.execute("KILL QUERY " + fixture.findConnection(statement))
	require.ErrorIs(fixture, client.Wait(), mysql.ErrInvalidConn)
	fixture.execute("ROLLBACK")
}

func TestLargeSortFailsWithoutHarmToTheGateway(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{
		MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1, Environment: []string{"RANGEFILL_MAX_HEAP_BYTES=256MiB"},
	})
	fixture := newFixture(t, cluster, "large_sort")
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY)",
		"INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT i FROM n")
	// 810,000 rows of 4 kB.
	_, err := fixture.getSession("a").ExecContext(t.Context(),
		"SELECT * FROM (SELECT a.id, CONCAT(b.id, REPEAT('x', 4000)) AS padding FROM t a, t b LIMIT 1000000) AS pairs ORDER BY id DESC")
	require.EqualValues(t, 1038, sqlclient.GetErrorNumber(err), "err=%v", err)
	require.Equal(t, "900", fixture.query("SELECT COUNT(*) FROM t"))
}
