package gateway_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

func TestGatewayLimits(t *testing.T) {
	const maxConnectionCount, maxHeapBytes = 40, 256 << 20
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1, Environment: []string{
		fmt.Sprint("RANGEFILL_MAX_CONNECTIONS=", maxConnectionCount), fmt.Sprint("RANGEFILL_MAX_HEAP_BYTES=", maxHeapBytes), "RANGEFILL_REQUIRE_TLS=true",
	}})
	gatewayPID := cluster.GetPID("gateway-1")

	t.Run("required TLS", func(t *testing.T) {
		require.Equal(t, 3159, newFixture(t, cluster, "required_tls").dialGateway().logInAsRoot())
	})

	t.Run("concurrent sorts", func(t *testing.T) {
		fixture := newFixture(t, cluster, "concurrent_sorts")
		fixture.execute("CREATE TABLE t (id INT PRIMARY KEY)",
			"INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 150) SELECT i FROM n")
		// One sort holds 90 MB, and all together would hold 2.7 GB.
		const statement = `SELECT MAX(LENGTH(padding)) FROM (SELECT * FROM
			(SELECT a.id, CONCAT(b.id, REPEAT('x', 4000)) AS padding FROM t a, t b LIMIT 100000) AS pairs ORDER BY id DESC LIMIT 100000) AS sorted`
		var clients errgroup.Group
		pool := fixture.openPool(0)
		for range 30 {
			clients.Go(func() error {
				if _, err := pool.ExecContext(t.Context(), statement); sqlclient.GetErrorNumber(err) != 1038 {
					return err
				}
				return nil
			})
		}
		require.NoError(t, clients.Wait())
		require.Equal(t, "4003", fixture.query(statement))
		process, err := procfs.NewProc(gatewayPID)
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		require.Less(t, status.VmHWM, uint64(3*maxHeapBytes))
	})

	t.Run("exhausted file descriptors", func(t *testing.T) {
		fixture := newFixture(t, cluster, "descriptors")
		var original unix.Rlimit
		require.NoError(t, unix.Prlimit(gatewayPID, unix.RLIMIT_NOFILE, nil, &original))
		require.NoError(t, unix.Prlimit(gatewayPID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: original.Max}, nil))
		client := fixture.dialGateway()
		require.NoError(t, client.socket.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
		_, err := client.socket.Read(make([]byte, 1))
		require.NoError(t, unix.Prlimit(gatewayPID, unix.RLIMIT_NOFILE, &original, nil))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Zero(t, getPacketError(fixture.dialGateway().readPacket()))
	})

	t.Run("connection count", func(t *testing.T) {
		fixture := newFixture(t, cluster, "connection_count")
		var clients []*rawClient
		for errorNumber := 0; errorNumber != 1040; {
			require.LessOrEqual(t, len(clients), maxConnectionCount)
			clients = append(clients, fixture.dialGateway())
			errorNumber = getPacketError(clients[len(clients)-1].readPacket())
		}
		require.NoError(t, clients[0].socket.Close())
		pool := fixture.openPool(0)
		waitUntil(t, func() bool { return pool.PingContext(t.Context()) == nil })
	})
}
