package replica

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
)

// electSingleVoter runs in the event loop. It returns before the first entry of the new term is synced.
func electSingleVoter(voter *replica) {
	manager := voter.manager
	requireSuccess(voter.loadNode().Campaign())
	for voter.processRaftOutput(); !voter.isLeader.Load() && len(manager.databaseSyncer.callbacks) > 0; voter.processRaftOutput() {
		callbacks := manager.databaseSyncer.callbacks
		manager.databaseSyncer.callbacks = nil
		manager.commitBatch()
		requireSuccess(manager.config.DB.LogData(nil, pebble.Sync))
		for _, callback := range callbacks {
			callback()
		}
	}
}

// Raft answers a single voter's MsgReadIndex before the leader has committed an entry in its term.
func TestLearnerReadIndexCoversEarlierTermsOfSingleVoter(t *testing.T) {
	const acknowledgedIndex = initialIndex + 1
	cluster := startCluster(t, 2, nil)
	descriptor := &pb.RangeDescriptor{
		RangeId: 1, Span: keys.MakeKeyspaceSpan(testKeyspaceID), Epoch: 1, NextReplicaId: 3,
		Replicas: []*pb.Replica{{StoreId: 1, ReplicaId: 1}, {StoreId: 2, ReplicaId: 2, Role: roleLearner}},
	}
	var readIndexes []uint64
	cluster.inspectStore(1, func(manager *Manager) {
		manager.createRange(&pb.RangeRoute{Range: descriptor, LeaderStoreId: 1}, &pb.CreateRangesRequest{})
		voter, learnerStore := manager.replicas[descriptor.RangeId], manager.getPeer(2)
		// The state after a power loss: the entry is durable, but the commit and applied indexes precede it.
		voter.appendEntries([]*raftpb.Entry{{Index: new(uint64(acknowledgedIndex)), Term: new(uint64(initialTerm))}})
		electSingleVoter(voter)
		manager.handleMessage(receivedMessage{sender: learnerStore, RaftMessage: &pb.RaftMessage{
			RangeId: descriptor.RangeId, FromReplicaId: 2, ToReplicaId: 1, RaftType: int32(raftpb.MsgReadIndex),
			Entries: []*pb.RaftEntry{{Data: binary.BigEndian.AppendUint64(nil, 1)}},
		}})
		voter.processRaftOutput()
		for _, message := range manager.getOutgoingBatch(learnerStore).Messages {
			if raftpb.MessageType(message.RaftType) == raftpb.MsgReadIndexResp {
				readIndexes = append(readIndexes, message.Index)
			}
		}
	})
	require.Len(t, readIndexes, 1)
	require.GreaterOrEqual(t, readIndexes[0], uint64(acknowledgedIndex))
}
