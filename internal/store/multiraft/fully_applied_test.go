package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The lock sweep relies on IsFullyApplied, at different times on each replica, to exclude an earlier entry that commits.
func TestKnownBugLockProbesMissEntryOfRestartedLeader(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	cluster.runTicks(2 * applyDeferralTicks)
	leader, follower := cluster.getStore(1), cluster.getStore(2)
	require.True(t, leader.getReplica().IsLeader())
	require.True(t, follower.getReplica().IsFullyApplied(1) && cluster.getStore(3).getReplica().IsFullyApplied(1))

	leader.record, leader.applied, leader.isDiskHung = leader.getReplica().log.Record.CloneVT(), leader.getReplica().applied, true
	entryPosition := len(follower.appliedData)
	leader.submitWrite()
	cluster.runTicks(1)
	leader.events, leader.isDiskHung = nil, false
	leader.startStore(RestartProof{IsHistoryComplete: true, IsStateComplete: true})
	isLeaderFullyApplied := leader.getReplica().IsFullyApplied(1)

	require.True(t, cluster.tryWrite())
	cluster.runTicks(2 * applyDeferralTicks)
	require.NotEmpty(t, follower.appliedData[entryPosition], "the entry that the leader has lost commits")
	require.True(t, isLeaderFullyApplied, "the bug is fixed: invert this assertion")
	t.Skip("expected failure: all replicas were fully applied without an entry that was appended before the last probe")
}
