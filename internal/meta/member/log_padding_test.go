package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

func TestRetainedLogIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	const valueBytes, maxRetainedBytes = 2 << 20, 256 << 20
	cluster := startLeaseCluster(t)
	leader := cluster.waitForLeader(t)
	server, store := leader.running.Load().server, metakv.NewEtcd(rpc.NewFailover(cluster.pool, []string{leader.config.AdvertiseAddress}))
	writer, err := metakv.AcquireExclusiveWriter(t.Context(), concurrency.System, store, "writer")
	require.NoError(t, err)
	firstIndex := server.CommittedIndex()
	require.NoError(t, writer.Commit(t.Context(), metakv.Put("table", make([]byte, valueBytes))))
	require.Less(t, valueBytes/(server.CommittedIndex()-firstIndex)*server.Cfg.SnapshotCatchUpEntries, uint64(maxRetainedBytes))
}
