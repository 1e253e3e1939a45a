package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

func TestKillEndsASlowIndexExpression(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	fixture := newFixture(t, cluster, "slow_expression")
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, UNIQUE KEY slow ((LOCATE(CONCAT(REPEAT('a', n), 'b'), REPEAT('a', 3 * n)))))")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pool := fixture.openPool(0)
	for _, statement := range []string{"INSERT INTO t VALUES (1, 1000000)", "INSERT IGNORE INTO t VALUES (1, 1000000)"} {
		var writer errgroup.Group
		writer.Go(func() error {
			_, err := pool.ExecContext(ctx, statement)
			return err
		})
		waitUntil(t, func() bool { return fixture.findConnection(statement) != "" })
		connectionID := fixture.findConnection(statement)
		// An earlier KILL would end the statement before it evaluates the expression.
		time.Sleep(500 * time.Millisecond)
		fixture.execute("KILL QUERY " + connectionID)
		require.ErrorContains(t, writer.Wait(), "1317", statement)
	}
	require.Equal(t, "0", fixture.query("SELECT COUNT(*) FROM t"))
}
