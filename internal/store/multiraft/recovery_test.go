package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/raftlog"
)

// The steps of a move from stores 1, 2, 3 to stores 1, 2, 4.
const (
	learnerStep = iota
	jointStep
	demotedStep
)

// writeMove gives each store the first entryCounts[store] entries of a log that enters the joint
// configuration, leaves it and ends with an empty entry. The store has applied appliedSteps[store].
func writeMove(t *testing.T, entryCounts, appliedSteps [4]int) *testCluster {
	descriptors := []*pb.RangeDescriptor{membership.PlanStep(makeDescriptor(3), []uint64{1, 2, 4})}
	var entries []*raftpb.Entry
	for step := range demotedStep {
		current, request := descriptors[step], &Request{}
		next := membership.PlanStep(current, []uint64{1, 2, 4})
		require.Nil(t, request.SetCommand(&pb.RaftCommand{Epoch: current.Epoch, Command: &pb.RaftCommand_ChangeReplicas{ChangeReplicas: next}}))
		descriptors, entries = append(descriptors, next), append(entries, makeMembershipEntry(current, next, request.data))
	}
	entries = append(entries, &raftpb.Entry{})
	cluster := newCluster(t, 4)
	for position, store := range cluster.stores {
		store.writeReplica(descriptors[appliedSteps[position]], entries[:entryCounts[position]], appliedSteps[position])
		store.startStore(RestartProof{})
	}
	return cluster
}

// The incoming voter alone has the last entry, and does not know that its promotion has committed.
func TestIncomingVoterWithLongestLogLearnsOfItsPromotion(t *testing.T) {
	require.True(t, writeMove(t, [4]int{1, 1, 1, 2}, [4]int{jointStep, learnerStep, learnerStep, learnerStep}).tryWrite())
}

// The outgoing voter alone has the last entry, and applies its demotion after the others have recovered.
func TestVotersStopRequiringLogOfDemotedVoter(t *testing.T) {
	cluster := writeMove(t, [4]int{2, 2, 3, 2}, [4]int{jointStep, jointStep, jointStep, jointStep})
	outgoing := cluster.getStore(3)
	outgoing.core.isStopping = true // It does not campaign.
	require.False(t, cluster.tryWrite())
	outgoing.addEvent(func() { outgoing.getReplica().forceCommitIndex(initialIndex + demotedStep) })
	require.True(t, cluster.tryWrite())
}

// A leader sends an entry before it has synced it, so a power loss can leave the entry on a learner alone.
func TestRestartedVotersElectLeaderDespiteLongerLogOfLearner(t *testing.T) {
	cluster, descriptor := newCluster(t, 4), membership.PlanStep(makeDescriptor(3), []uint64{1, 2, 4})
	for _, store := range cluster.stores[:3] {
		store.writeReplica(descriptor, nil, 0)
	}
	cluster.getStore(4).writeReplica(descriptor, []*raftpb.Entry{{}}, 0)
	for _, storeID := range []uint64{1, 2, 4} {
		cluster.getStore(storeID).startStore(RestartProof{})
	}
	require.False(t, cluster.tryWrite())
	cluster.getStore(3).startStore(RestartProof{})
	require.True(t, cluster.tryWrite())
}

func TestHeartbeatDoesNotCommitEntryOfAnotherTerm(t *testing.T) {
	store := newCluster(t, 3).getStore(2)
	store.writeReplica(makeDescriptor(3), []*raftpb.Entry{{}}, 0)
	store.startStore(RestartProof{IsStateComplete: true})
	require.NoError(t, store.core.RunIteration([]func(){func() {
		store.core.HandleBatch(&pb.RaftBatch{FromStoreId: 1, SessionId: 1, Messages: []*pb.RaftMessage{{
			RangeId: 1, FromReplicaId: 1, ToReplicaId: 2, RaftType: int32(raftpb.MsgHeartbeat),
			Term: initialTerm + 1, LogTerm: initialTerm + 1, CommitIndex: initialIndex + 1,
		}}})
	}}))
	record := store.getReplica().log.Record
	require.EqualValues(t, initialIndex, record.CommitIndex)
	require.EqualValues(t, initialTerm+2, record.Term, "the leader's match index is wrong, so its term must end")
}

// Store 2 fails, store 1 fences it and fails too, and store 2 restarts on a disk that has forgotten everything.
func TestRelayedStatusStandsForVoterOnlyIfItKeptItsFence(t *testing.T) {
	const diskSequence = 7
	for name, test := range map[string]struct {
		fencedStoreID                              uint64
		minVersion                                 *pb.FenceVersion
		isThirdBehind, isThirdRestarted, isElected bool
	}{
		"fence kept":                {fencedStoreID: 2, minVersion: &pb.FenceVersion{StoreId: 1, DiskSequence: diskSequence}, isElected: true},
		"third voter has restarted": {fencedStoreID: 2, minVersion: &pb.FenceVersion{StoreId: 1}, isThirdRestarted: true, isElected: true},
		"fence withdrawn":           {fencedStoreID: 2, minVersion: &pb.FenceVersion{StoreId: 1, DiskSequence: diskSequence + 1}},
		"later process":             {fencedStoreID: 2, minVersion: &pb.FenceVersion{StoreId: 1, ProcessId: 1}},
		"another store is fenced":   {fencedStoreID: 4, minVersion: &pb.FenceVersion{StoreId: 1}},
		"third voter lacks a write": {fencedStoreID: 2, minVersion: &pb.FenceVersion{StoreId: 1}, isThirdBehind: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startNewRange(t)
			cluster.filterBatch = func(batch *pb.RaftBatch) bool {
				batch.Messages = slices.DeleteFunc(batch.Messages, func(message *pb.RaftMessage) bool {
					return test.isThirdBehind && batch.ToStoreId == 3 && len(message.Entries) > 0
				})
				return true
			}
			require.True(t, cluster.tryWrite())
			first, second := cluster.getStore(1), cluster.getStore(2)
			second.core = nil
			first.addEvent(func() { first.core.AnnounceFences([]uint64{test.fencedStoreID}, diskSequence) })
			// Store 3 audits its replica while its store list names no dead store, as just after store 2 has registered.
			cluster.runTicks(2 * auditIntervalTicks)
			lastTerm := first.getReplica().log.Record.Term
			first.core, test.isThirdBehind = nil, false
			second.startStore(RestartProof{MinFenceVersions: []*pb.FenceVersion{test.minVersion}})
			third := cluster.getStore(3)
			if test.isThirdRestarted {
				third.record = &pb.LogRecord{}
				require.NoError(t, raftlog.ReadMessage(third.db, raftlog.MakeRecordKey(1, raftlog.LogRecordKind), third.record))
				third.applied = third.getReplica().applied
				third.startStore(RestartProof{IsStateComplete: true})
			}
			third.addEvent(third.getReplica().election.forgetLeader)
			cluster.runTicks(200)
			require.Equal(t, test.isElected, third.getReplica().GetTerm() > lastTerm, "an election has passed its pre-vote")
		})
	}
}

func TestFencedStatusIsFreedOnceBothStoresStayAlive(t *testing.T) {
	cluster := startNewRange(t)
	first, third := cluster.getStore(1), cluster.getStore(3)
	first.addEvent(func() { first.core.AnnounceFences([]uint64{2}, 1) })
	cluster.runTicks(fencedStatusRetentionTicks - 1)
	require.NotNil(t, third.getReplica().log.Record.RelayedStatuses)
	cluster.runTicks(2 * auditIntervalTicks)
	require.Nil(t, third.getReplica().log.Record.RelayedStatuses)
}

// Raft elects a candidate on the votes of two followers, even if its own term is not durable.
func TestCandidateThatLosesItsUnsyncedTermDoesNotLeadItTwice(t *testing.T) {
	cluster := startNewRange(t)
	first, second := cluster.getStore(1), cluster.getStore(2)
	cluster.filterBatch = func(batch *pb.RaftBatch) bool {
		batch.Messages = slices.DeleteFunc(batch.Messages, func(message *pb.RaftMessage) bool {
			return batch.ToStoreId == 3 && raftpb.MessageType(message.RaftType) == raftpb.MsgApp
		})
		return true
	}
	first.isDiskHung = true
	first.submitWrite()
	cluster.runTicks(1)

	first.isDiskHung = false
	first.startStore(RestartProof{IsStateComplete: true})
	cluster.filterBatch = func(batch *pb.RaftBatch) bool { return batch.ToStoreId != 2 && batch.FromStoreId != 2 }
	client := first.submitWrite()
	cluster.runTicks(1)
	require.Nil(t, client.result.Rejection)

	cluster.filterBatch = func(*pb.RaftBatch) bool { return true }
	cluster.runTicks(2 * leaderTimeoutTicks)
	require.Equal(t, first.appliedData, second.appliedData)
}

// Store 3 is dead, and store 2 restarts twice before store 1 answers.
func TestUnfinishedRecoveryKeepsFenceThatCoversEveryRestart(t *testing.T) {
	fenced, complete := RestartProof{FencedStoreIDs: []uint64{3}}, RestartProof{IsStateComplete: true, FencedStoreIDs: []uint64{3}}
	for name, test := range map[string]struct {
		first, second RestartProof
		isWritable    bool
	}{
		"power loss, then a kill":        {fenced, complete, true},
		"two power losses":               {fenced, fenced, true},
		"no fence at the first restart":  {RestartProof{}, complete, false},
		"no fence at the second restart": {fenced, RestartProof{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startNewRange(t)
			store := cluster.getStore(2)
			cluster.getStore(3).core = nil
			store.startStore(test.first)
			store.record = &pb.LogRecord{}
			require.NoError(t, raftlog.ReadMessage(store.db, raftlog.MakeRecordKey(1, raftlog.LogRecordKind), store.record))
			store.startStore(test.second)
			require.Equal(t, test.isWritable, cluster.tryWrite())
		})
	}
}
