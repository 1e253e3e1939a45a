package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// restoreOldDisk restarts store 2 of writeMove on a disk from before the move.
func (cluster *testCluster) restoreOldDisk(proof RestartProof) {
	store := cluster.getStore(2)
	store.events = nil
	store.writeReplica(makeDescriptor(3), nil, 0)
	store.startStore(proof)
}

// hasFirstStoreWonElection makes store 1 of writeMove campaign. Of the other stores, only store 2 votes.
func (cluster *testCluster) hasFirstStoreWonElection() bool {
	cluster.filterBatch = func(batch *pb.RaftBatch) bool {
		batch.Messages = slices.DeleteFunc(batch.Messages, func(message *pb.RaftMessage) bool {
			return batch.FromStoreId > 2 && message.Kind != kindStatusResponse
		})
		return true
	}
	first := cluster.getStore(1)
	first.addEvent(first.getReplica().election.forgetLeader)
	cluster.runTicks(200)
	return first.getReplica().log.Record.LastTerm > initialTerm
}

// Store 1 has missed the whole move. Stores 2 and 4 have acknowledged the last entry to store 3.
func TestFenceDoesNotHideLogOfDemotedLeader(t *testing.T) {
	for name, test := range map[string]struct {
		firstEntryCount int
		isRelayed       bool
	}{"own fence": {}, "relayed fence": {isRelayed: true}, "a voter has the log": {firstEntryCount: 3}} {
		t.Run(name, func(t *testing.T) {
			cluster := writeMove(t, [4]int{test.firstEntryCount, 3, 3, 3}, [4]int{learnerStep, demotedStep, demotedStep, demotedStep})
			cluster.getStore(1).startStore(RestartProof{IsStateComplete: true})
			cluster.getStore(4).core = nil
			proof := RestartProof{FencedStoreIDs: []uint64{4}}
			if version := (&pb.FenceVersion{StoreId: 4}); test.isRelayed {
				proof = RestartProof{MinFenceVersions: []*pb.FenceVersion{version}}
				cluster.getStore(3).getReplica().recovery.keepFencedStatuses([]*pb.FencedStatus{{
					Version: version, FencedStoreId: 2, ReplicaId: 4, Term: initialTerm, LastTerm: initialTerm, LastIndex: initialIndex,
				}})
			}
			cluster.restoreOldDisk(proof)
			require.Equal(t, test.firstEntryCount > 0, cluster.hasFirstStoreWonElection())
		})
	}
}

// The log of store 1 has covered that of the demoted leader, until a power loss shortened it.
func TestRecoveryIsRepeatedIfReportedLogShrinks(t *testing.T) {
	cluster := writeMove(t, [4]int{3, 3, 3, 3}, [4]int{learnerStep, demotedStep, demotedStep, demotedStep})
	first := cluster.getStore(1)
	cluster.getStore(4).core = nil
	cluster.restoreOldDisk(RestartProof{FencedStoreIDs: []uint64{4}})
	cluster.runTicks(20)
	require.False(t, cluster.getStore(2).getReplica().recovery.isRecovering)
	first.writeReplica(first.applied.State.Range, nil, 0)
	first.startStore(RestartProof{IsStateComplete: true})
	require.False(t, cluster.hasFirstStoreWonElection())
}

// Store 1 knows store 4 only as a learner. Store 4 has since led, with the acknowledgements of store 2.
func TestFenceDoesNotHidePromotedLearner(t *testing.T) {
	cluster := writeMove(t, [4]int{1, 3, 2, 3}, [4]int{learnerStep, demotedStep, demotedStep, demotedStep})
	cluster.getStore(1).startStore(RestartProof{IsStateComplete: true})
	cluster.getStore(3).core, cluster.getStore(4).core = nil, nil
	cluster.restoreOldDisk(RestartProof{FencedStoreIDs: []uint64{3}})
	require.False(t, cluster.hasFirstStoreWonElection())
}

// As above without a fence: store 3 knows that the promotion is committed, but has yet to apply it.
func TestUnappliedPromotionDoesNotHideVoter(t *testing.T) {
	cluster := writeMove(t, [4]int{2, 3, 2, 3}, [4]int{learnerStep, demotedStep, learnerStep, demotedStep})
	for _, store := range []*testStore{cluster.getStore(1), cluster.getStore(3)} {
		store.record.CommitIndex = initialIndex + jointStep
		store.startStore(RestartProof{IsStateComplete: true})
		store.getReplica().applier.isBusy = true
	}
	cluster.getStore(4).core = nil
	cluster.restoreOldDisk(RestartProof{})
	cluster.runTicks(100)
	require.True(t, cluster.getStore(2).getReplica().recovery.isRecovering, "store 2 may have voted for store 4")
}

// The demoted voter has the longest log and cannot campaign. The others need its vote until they leave the joint configuration.
func TestVotersLearnOfDemotionWithoutLeader(t *testing.T) {
	cluster := writeMove(t, [4]int{1, 3, 3, 2}, [4]int{jointStep, demotedStep, demotedStep, jointStep})
	for _, store := range cluster.stores {
		store.startStore(RestartProof{IsStateComplete: true})
	}
	cluster.getStore(2).core = nil
	require.True(t, cluster.tryWrite())
}
