package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// startWithLaggingFollower returns a range that store 1 leads, and whose replica on laggingStoreID applies nothing.
func startWithLaggingFollower(t *testing.T, laggingStoreID uint64) *testCluster {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	cluster.getStore(laggingStoreID).isApplyPaused = true
	require.True(t, cluster.tryWrite())
	cluster.runTicks(2 * maxApplyLagTicks)
	require.True(t, cluster.getStore(1).getReplica().IsLeader())
	return cluster
}

func TestFailoverAvoidsFollowerWithApplyLag(t *testing.T) {
	for name, hasLongestLog := range map[string]bool{"equal logs": false, "longest log": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithLaggingFollower(t, 2)
			healthy := cluster.getStore(3)
			expectedTerm := healthy.getReplica().log.Record.Term + 1
			if hasLongestLog {
				cluster.filterBatch = func(batch *pb.RaftBatch) bool { return batch.FromStoreId != 1 || batch.ToStoreId != 3 }
				require.True(t, cluster.tryWrite())
				expectedTerm++
			}
			cluster.getStore(1).core = nil
			startTick := healthy.core.tick
			require.True(t, cluster.tryWrite())
			require.LessOrEqual(t, healthy.core.tick-startTick, uint64(RequestTimeoutTicks))
			require.Equal(t, expectedTerm, healthy.getReplica().log.Record.Term)
		})
	}
}

func TestFollowerWithApplyLagIgnoresTransfer(t *testing.T) {
	cluster := startWithLaggingFollower(t, 3)
	leader := cluster.getStore(1).getReplica()
	cluster.getStore(1).addEvent(func() { leader.election.startTransfer(leader.getDescriptor().FindReplica(3)) })
	cluster.runTicks(transferTimeoutTicks)
	require.True(t, leader.IsLeader())
	require.True(t, cluster.tryWrite())
}

func TestApplyLagIsReportedUntilBacklogIsApplied(t *testing.T) {
	cluster := startWithLaggingFollower(t, 3)
	follower := cluster.getStore(3)
	require.Empty(t, cluster.getStore(2).core.Status.RecoveryReport.Load().ApplyLagRangeIDs)
	require.True(t, cluster.tryWrite())
	cluster.runTicks(2)
	follower.resumeApply()
	follower.isApplyPaused = true // Only the sampled index is applied.
	cluster.runTicks(2)
	require.Equal(t, []uint64{1}, follower.core.Status.RecoveryReport.Load().ApplyLagRangeIDs)
	follower.resumeApply()
	cluster.runTicks(2 * applyDeferralTicks)
	require.Empty(t, follower.core.Status.RecoveryReport.Load().ApplyLagRangeIDs)
	require.Empty(t, follower.core.applyingReplicas)
}

func TestUnappliedEntriesOfFollowerAreBounded(t *testing.T) {
	const maxLogBytes = 40
	cluster := startWithLaggingFollower(t, 3)
	leader, follower := cluster.getStore(1), cluster.getStore(3)
	follower.core.config.MaxLogBytes = maxLogBytes
	for range 200 {
		client := leader.submitWrite()
		cluster.runTicks(1)
		require.NotNil(t, client.result)
		require.Nil(t, client.result.Rejection)
	}
	require.Less(t, follower.getReplica().log.GetCachedBytes(), uint64(2*laggingCacheFactor*maxLogBytes))
	follower.resumeApply()
	cluster.runTicks(maxApplyLagTicks)
	require.Equal(t, leader.appliedData, follower.appliedData)
}

func TestHandOverAvoidsFollowerWithApplyLag(t *testing.T) {
	for name, expectedStoreID := range map[string]uint64{"lagging": 3, "lag has ended": 2} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithLaggingFollower(t, 2)
			require.True(t, cluster.tryWrite())
			if expectedStoreID == 2 {
				cluster.getStore(2).resumeApply()
				cluster.runTicks(2 * applyDeferralTicks)
			}
			// Store 2 gets the longest log.
			cluster.filterBatch = func(batch *pb.RaftBatch) bool { return batch.FromStoreId != 1 || batch.ToStoreId != 3 }
			require.True(t, cluster.tryWrite())
			cluster.filterBatch = func(*pb.RaftBatch) bool { return true }
			leader := cluster.getStore(1)
			leader.addEvent(func() { leader.core.HandOverLeadership() })
			cluster.runTicks(transferTimeoutTicks)
			require.True(t, cluster.getStore(expectedStoreID).getReplica().IsLeader())
		})
	}
}
