package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestLogIsKeptWhileFollowerCatchesUpAfterSnapshot(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	store := cluster.getStore(1)
	leader := store.getReplica()
	store.core.config.MaxLogBytes = 1000
	cluster.filterBatch = func(batch *pb.RaftBatch) bool {
		if batch.ToStoreId == 3 {
			batch.Messages = nil
		}
		return true
	}
	snapshotIndex := leader.applied.Index
	store.addEvent(func() { leader.FinishSnapshot(leader.getDescriptor().FindReplica(3), snapshotIndex, nil) })
	var maxSizeBytes uint64
	for leader.log.Record.TruncatedIndex <= snapshotIndex {
		require.Zero(t, cluster.runPrewrite())
		maxSizeBytes = max(maxSizeBytes, leader.log.Record.SizeBytes)
	}
	require.Greater(t, maxSizeBytes, 7*store.core.config.MaxLogBytes)
}
