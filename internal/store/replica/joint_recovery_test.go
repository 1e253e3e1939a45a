package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
)

// moveHistory holds the descriptors of a move from stores 1, 2, 3 to stores 1, 2, 4, and a log that
// enters the joint configuration, leaves it and ends with an empty entry.
type moveHistory struct {
	descriptors []*pb.RangeDescriptor
	entries     []*raftpb.Entry
}

const (
	learnerStep = iota
	jointStep
	demotedStep
)

func makeMoveHistory(t *testing.T) (history moveHistory) {
	descriptor := &pb.RangeDescriptor{
		RangeId: 1, Span: keys.MakeKeyspaceSpan(testKeyspaceID), Epoch: 1, NextReplicaId: 4,
		Replicas: []*pb.Replica{{StoreId: 1, ReplicaId: 1}, {StoreId: 2, ReplicaId: 2}, {StoreId: 3, ReplicaId: 3}},
	}
	for step := range demotedStep + 1 {
		next := planMembershipStep(descriptor, []uint64{1, 2, 4})
		if step > learnerStep {
			pending, rejection := makeProposal(&pb.RaftCommand{Epoch: descriptor.Epoch, Command: &pb.RaftCommand_ChangeReplicas{ChangeReplicas: next}})
			require.Nil(t, rejection)
			history.entries = append(history.entries, makeMembershipEntry(descriptor, next, pending.data))
		}
		descriptor, history.descriptors = next, append(history.descriptors, next)
	}
	history.entries = append(history.entries, &raftpb.Entry{})
	for position, entry := range history.entries {
		entry.Index, entry.Term = new(uint64(initialIndex+1+position)), new(uint64(initialTerm))
	}
	return history
}

// restartWithLogs gives each store the first entryCounts[store] entries, of which it has applied
// appliedSteps[store], and then restarts all stores but the last.
func (history moveHistory) restartWithLogs(cluster *testCluster, entryCounts, appliedSteps [4]int) {
	for position, storeID := range cluster.listStoreIDs() {
		step := appliedSteps[position]
		cluster.inspectStore(storeID, func(manager *Manager) {
			member := manager.writeNewReplica(&pb.RangeState{Range: history.descriptors[step]}, 0)
			member.applied.index += uint64(step)
			member.appendEntries(history.entries[:entryCounts[position]])
			requireSuccess(member.applied.writeAll(manager.batch))
		})
		require.NoError(cluster.t, cluster.getProcess(storeID).manager.Sync(cluster.t.Context()))
		cluster.crashStore(storeID)
	}
	for _, storeID := range cluster.listStoreIDs()[:3] {
		cluster.startStore(storeID)
	}
}

// The incoming voter alone has the last entry, and does not know that its promotion has committed.
func TestIncomingVoterWithLongestLogLearnsOfItsPromotion(t *testing.T) {
	cluster := startCluster(t, 4, nil)
	makeMoveHistory(t).restartWithLogs(cluster, [4]int{1, 1, 1, 2}, [4]int{jointStep, learnerStep, learnerStep, learnerStep})
	cluster.startStore(4)
	require.Equal(t, uint64(1), cluster.incrementCounter(makeKey(0)))
	cluster.requireConsistency()
}

// The outgoing voter alone has the last entry, and applies its demotion after the others have recovered.
func TestVotersStopRequiringLogOfDemotedVoter(t *testing.T) {
	cluster := startCluster(t, 4, nil)
	history := makeMoveHistory(t)
	history.restartWithLogs(cluster, [4]int{2, 2, 3, 2}, [4]int{jointStep, jointStep, jointStep, jointStep})
	cluster.inspectStore(3, func(manager *Manager) { manager.isStopping = true }) // It does not campaign.
	cluster.startStore(4)
	cluster.waitUntil("all stores have recovered", func() error {
		for _, storeID := range cluster.listStoreIDs() {
			if cluster.getProcess(storeID).manager.GetRecoveringCount() > 0 {
				return errors.New("a replica abstains")
			}
		}
		return nil
	})
	cluster.inspectStore(3, func(manager *Manager) {
		outgoing := manager.replicas[1]
		outgoing.unloadNode()
		outgoing.log.SetHardState(outgoing.log.Record.Term, 0, initialIndex+demotedStep)
		outgoing.loadNode()
	})
	cluster.waitUntil("a read succeeds", func() error {
		_, err := cluster.getProcess(1).readCounter(t.Context(), history.descriptors[demotedStep], makeKey(0), ReadFromAnyReplica)
		return err
	})
}
