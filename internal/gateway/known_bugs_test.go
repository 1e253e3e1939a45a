package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

func TestKnownBugForwardedWriteFailsWithHomeGateway(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2})
	fixture := newFixture(t, cluster, "hot")
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n BIGINT)", "INSERT INTO t VALUES (1, 0)")
	var isStopped atomic.Bool
	var clientsByGateway [2]errgroup.Group
	for client := range 16 {
		pool := fixture.openPool(client)
		clientsByGateway[client%2].Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				_, err = pool.ExecContext(t.Context(), "UPDATE t SET n = n + 1 WHERE id = 1")
			}
			return err
		})
	}
	var originIndex int
	waitUntil(t, func() bool {
		originIndex = 1 - originIndex
		return fixture.countForwards(originIndex) > 100
	})
	homeName := cluster.GetNodes(node.RoleGateway)[1-originIndex].Name
	// The pause leaves the origin's statements unanswered at the time of the kill.
	require.NoError(t, cluster.PauseNode(homeName))
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, cluster.KillNode(homeName))
	isStopped.Store(true)
	_ = clientsByGateway[1-originIndex].Wait()
	err := clientsByGateway[originIndex].Wait()
	require.ErrorIs(t, err, mysql.ErrInvalidConn)
	t.Skipf("expected failure on the surviving gateway: %v", err)
}
