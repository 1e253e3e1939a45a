package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
)

func TestNewUniqueValuesWaitForVerification(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	fixture, meta := newFixture(t, cluster, "shop"), clustertest.ConnectMeta(t, cluster)
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE, amount INT, KEY (amount))", "INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)")
	require.NoError(t, cluster.StopNode(t.Context(), "worker-1"))
	require.NoError(t, catalog.New(concurrency.System, meta.KV, meta).MarkAllIndexesUnverified(t.Context()))

	fixture.execute("UPDATE t SET amount = 1", "DELETE FROM t WHERE id = 2", "INSERT IGNORE INTO t VALUES (3, NULL, 0)",
		"INSERT INTO t VALUES (1, 1, 0) ON DUPLICATE KEY UPDATE amount = 2")
	var waiters []func() int
	for _, statement := range []string{"INSERT INTO t VALUES (4, 4, 0)", "REPLACE INTO t VALUES (5, 5, 0)", "UPDATE t SET code = 3 WHERE id = 3"} {
		_, waitForResult := fixture.startStatement(statement)
		waiters = append(waiters, waitForResult)
	}
	time.Sleep(500 * time.Millisecond)
	require.Equal(t, "1,1,2 | 3,NULL,0", fixture.query("SELECT * FROM t ORDER BY id"))

	require.NoError(t, cluster.LaunchNode(t.Context(), "worker-1"))
	for _, waitForResult := range waiters {
		require.Zero(t, waitForResult())
	}
	require.Equal(t, "1 | 3 | 4 | 5", fixture.query("SELECT code FROM t ORDER BY id"))
}
