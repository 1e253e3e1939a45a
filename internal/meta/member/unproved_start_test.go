package member

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restartMembers stops all members, calls onStopped, and returns once their successors are ready.
func restartMembers(t *testing.T, members []stoppableMember, onStopped func()) {
	for _, member := range members {
		member.stopMember()
	}
	onStopped()
	for index, member := range members {
		members[index] = startStoppableMember(t, member.config)
	}
	for _, member := range members {
		<-member.ready
	}
}

func listResumptionFlags(members []stoppableMember) (flags []bool) {
	for _, member := range members {
		flags = append(flags, member.HasResumedWithoutProof())
	}
	return flags
}

func waitForProgressRecords(t *testing.T, members []stoppableMember) {
	for _, member := range members {
		sequence := member.identity.getIdentity().Sequence
		require.Eventually(t, func() bool { return member.identity.getIdentity().Sequence > sequence+1 }, time.Minute, 10*time.Millisecond)
	}
}

// Any member can become the leader that marks the stores, also after another restart.
func TestEveryMemberKnowsOfUnprovedStartUntilHistoryIsConfirmed(t *testing.T) {
	t.Parallel()
	members, _ := startStoppableCluster(t, 1<<30)
	var isConfirmed atomic.Bool
	waitForProgressRecords(t, members)
	restartMembers(t, members, func() {
		for index := range members {
			members[index].config.IsHistoryConfirmed = isConfirmed.Load
		}
	})
	require.Equal(t, []bool{false, false, false}, listResumptionFlags(members), "all have a proof")

	restartMembers(t, members, func() {
		for _, member := range members[1:] {
			record, unmap := member.mapProgressRecord()
			record.revokeProof()
			unmap()
		}
	})
	require.Equal(t, []bool{true, true, true}, listResumptionFlags(members), "only one has a proof")

	waitForProgressRecords(t, members)
	restartMembers(t, members, func() {})
	require.True(t, members[1].start.Load().IsProvedCurrent)
	require.Equal(t, []bool{true, true, true}, listResumptionFlags(members), "no leader has written the marks")

	isConfirmed.Store(true)
	waitForProgressRecords(t, members)
	restartMembers(t, members, func() { isConfirmed.Store(false) })
	require.Equal(t, []bool{false, false, false}, listResumptionFlags(members), "etcd has the marks")
}

// A survivor's own proof does not cover the writes that only the lost members had.
func TestSurvivorWithProofCountsAsUnproved(t *testing.T) {
	t.Parallel()
	members, _ := startStoppableCluster(t, 1<<30)
	waitForProgressRecords(t, members)
	for _, member := range members {
		member.stopMember()
	}
	require.NoError(t, MarkAsSoleSurvivor(members[0].config.Directory))
	survivor := startStoppableMember(t, members[0].config)
	<-survivor.ready
	require.True(t, survivor.start.Load().IsProvedCurrent)
	require.True(t, survivor.HasResumedWithoutProof())
}
