package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

func TestSessionsDoNotHarmEachOther(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{
		MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2, Environment: []string{"RANGEFILL_MAX_HEAP_BYTES=192MiB", "RANGEFILL_MAX_CONNECTIONS=2000"},
	})
	silent, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.GetAddresses(node.RoleGateway)[0])
	require.NoError(t, err)
	defer silent.Close()
	t.Run("connection_ids", func(t *testing.T) { testConnectionIDsAreUnique(newFixture(t, cluster, "connection_ids")) })
	t.Run("lock_waiters", func(t *testing.T) { testWaitersHoldNoAdmissionSlot(newFixture(t, cluster, "lock_waiters")) })
	t.Run("cached_trees", func(t *testing.T) { testCachedTreesStayWithinHeapLimit(newFixture(t, cluster, "cached_trees")) })
	t.Run("login_timeout", func(t *testing.T) {
		received, err := io.ReadAll(silent)
		require.NoError(t, err)
		require.Contains(t, string(received), "Bad handshake")
	})
}

func testConnectionIDsAreUnique(fixture *fixture) {
	var connectionIDs []string
	for gatewayIndex := range 20 {
		connectionID, err := queryText(fixture.Context(), fixture.openPool(gatewayIndex), "SELECT CONNECTION_ID()")
		require.NoError(fixture, err)
		require.NotContains(fixture, connectionIDs, connectionID)
		connectionIDs = append(connectionIDs, connectionID)
	}
	_, err := queryText(fixture.Context(), fixture.getSession("b"), "KILL QUERY "+connectionIDs[0])
	require.EqualValues(fixture, 1094, sqlclient.GetErrorNumber(err))
}

// If waiters kept their slots, 20 a second would be admitted, and the last query would wait for 20 s.
func testWaitersHoldNoAdmissionSlot(fixture *fixture) {
	const waiterCount = 450
	fixture.execute("SELECT GET_LOCK('job', 0)")
	for _, statement := range []string{"SELECT GET_LOCK('job', 600)", "SELECT SLEEP(600)"} {
		pool := fixture.openPool(0)
		pool.SetMaxOpenConns(waiterCount)
		ctx, disconnect := context.WithCancel(fixture.Context())
		var waiters sync.WaitGroup
		for range waiterCount {
			waiters.Go(func() {
				_, err := pool.ExecContext(ctx, statement)
				assert.ErrorIs(fixture, err, context.Canceled, statement)
			})
		}
		countWaiters := func() int { return strings.Count(fixture.query("SHOW PROCESSLIST"), statement) }
		waitUntil(fixture, func() bool { return countWaiters() == waiterCount })
		fixture.execute("SELECT /*+ MAX_EXECUTION_TIME(12000) */ 1")
		disconnect()
		waiters.Wait()
		waitUntil(fixture, func() bool { return countWaiters() == 0 })
	}
}

func testCachedTreesStayWithinHeapLimit(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT, e INT)")
	for range 7 {
		pool := fixture.openPool(1)
		for index := range 80 {
			statement, err := pool.PrepareContext(fixture.Context(), fmt.Sprintf("INSERT INTO t VALUES %s(%d,0,0,0,0)", strings.Repeat("(?,?,?,?,?),", 1000), index))
			require.NoError(fixture, err)
			require.NoError(fixture, statement.Close())
		}
	}
	_, err := queryText(fixture.Context(), fixture.getSession("b"), "SELECT SLEEP(1)")
	require.NoError(fixture, err)
}
