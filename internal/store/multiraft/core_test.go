package multiraft

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
)

func TestSameEventsAndSeedGiveSameBatches(t *testing.T) {
	recordBatches := func() (encodings [][]byte) {
		cluster := startNewRange(t)
		cluster.filterBatch = func(batch *pb.RaftBatch) bool {
			encoding, err := batch.MarshalVT()
			require.NoError(t, err)
			encodings = append(encodings, encoding)
			return cluster.random.IntN(10) > 0
		}
		for keyspaceID := range uint32(20) {
			descriptor := makeDescriptor(3)
			descriptor.RangeId, descriptor.Span = uint64(100+keyspaceID), keys.MakeKeyspaceSpan(100+keyspaceID)
			for _, store := range cluster.stores {
				store.addEvent(func() {
					store.core.CreateRange(&pb.RangeRoute{Range: descriptor}, &pb.CreateRangesRequest{})
					store.core.FindReplica(descriptor.RangeId).unquiesceLater()
				})
			}
		}
		cluster.runTicks(100)
		cluster.getStore(1).core = nil
		require.True(t, cluster.tryWrite())
		cluster.runTicks(100)
		return encodings
	}
	require.True(t, slices.EqualFunc(recordBatches(), recordBatches(), bytes.Equal))
}

func TestViolatedInvariantPanicsWithValues(t *testing.T) {
	replica := startNewRange(t).getStore(1).getReplica()
	replica.applied.Index++
	defer func() { require.Contains(t, recover(), "applied_index=11") }()
	replica.assertInvariants()
}

// Raft answers a single voter's MsgReadIndex before the leader has committed an entry in its term.
func TestLearnerReadIndexCoversEarlierTermsOfSingleVoter(t *testing.T) {
	const acknowledgedIndex = initialIndex + 1
	cluster, descriptor := newCluster(t, 2), makeDescriptor(2)
	descriptor.Replicas[1].Role = membership.Learner
	store := cluster.getStore(1)
	// The state after a power loss: the entry is durable, but the commit and applied indexes precede it.
	store.writeReplica(descriptor, []*raftpb.Entry{{}}, 0)
	store.startStore(RestartProof{IsStateComplete: true})
	voter := store.getReplica()
	for store.addEvent(voter.election.campaignIfDue); !voter.IsLeader(); {
		events := store.events
		store.events = nil
		require.NotEmpty(t, events)
		require.NoError(t, store.core.RunIteration(events))
	}
	var readIndexes []uint64
	cluster.filterBatch = func(batch *pb.RaftBatch) bool {
		for _, message := range batch.Messages {
			if raftpb.MessageType(message.RaftType) == raftpb.MsgReadIndexResp {
				readIndexes = append(readIndexes, message.Index)
			}
		}
		return false
	}
	require.NoError(t, store.core.RunIteration([]func(){func() {
		store.core.HandleBatch(&pb.RaftBatch{FromStoreId: 2, SessionId: 1, Messages: []*pb.RaftMessage{{
			RangeId: 1, FromReplicaId: 2, ToReplicaId: 1, RaftType: int32(raftpb.MsgReadIndex),
			Entries: []*pb.RaftEntry{{Data: binary.BigEndian.AppendUint64(nil, 1)}},
		}}})
	}}))
	require.EqualValues(t, initialIndex, voter.log.Record.CommitIndex)
	require.Len(t, readIndexes, 1)
	require.GreaterOrEqual(t, readIndexes[0], uint64(acknowledgedIndex))
}

func TestLeaderHandsOverOnlyIfItsDiskIsMuchSlowerThanItsPeers(t *testing.T) {
	for name, test := range map[string]struct {
		ownMicroseconds, peerMicroseconds uint64
		isHandedOver                      bool
	}{
		"one slow disk":    {400_000, 1000, true},
		"all disks slow":   {400_000, 300_000, false},
		"slower, but fast": {5000, 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startNewRange(t)
			require.True(t, cluster.tryWrite())
			leader := cluster.getStore(1)
			require.True(t, leader.getReplica().IsLeader())
			for range syncSampleCount {
				leader.core.RecordSyncDuration(test.ownMicroseconds)
				cluster.getStore(2).core.RecordSyncDuration(test.peerMicroseconds)
				cluster.getStore(3).core.RecordSyncDuration(test.peerMicroseconds)
			}
			require.True(t, cluster.tryWrite())
			cluster.runTicks(2 * slowStoreTicks)
			require.Equal(t, test.isHandedOver, !leader.getReplica().IsLeader())
			require.True(t, cluster.tryWrite())
		})
	}
}

func TestProposalsOfBusyRangeWaitForTheirBatchAndFinish(t *testing.T) {
	const inFlightCount = 80
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	leader := cluster.getStore(1)
	var clients []*testClient
	submitWrites := func(count int) (appendedCount uint64) {
		for range count {
			clients = append(clients, leader.submitWrite())
		}
		// The other events, which include the end of the sync, stay queued.
		keptCount, lastIndex := len(leader.events)-count, leader.getReplica().log.Record.LastIndex
		events := slices.Clone(leader.events[keptCount:])
		leader.events = leader.events[:keptCount]
		require.NoError(t, leader.core.RunIteration(events))
		return leader.getReplica().log.Record.LastIndex - lastIndex
	}
	require.EqualValues(t, inFlightCount, submitWrites(inFlightCount))
	require.Zero(t, submitWrites(inFlightCount/8-1))
	require.EqualValues(t, inFlightCount/8, submitWrites(1))
	require.Zero(t, submitWrites(1))
	cluster.runTicks(1)
	for _, client := range clients {
		require.Nil(t, client.result.Rejection)
	}
}

func TestIdleStoreStopsCountingAsSlow(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	for range syncSampleCount {
		for storeID, microseconds := range []uint64{400_000, 1000, 1000} {
			cluster.getStore(uint64(storeID + 1)).core.RecordSyncDuration(microseconds)
		}
	}
	require.True(t, cluster.tryWrite())
	cluster.runTicks(2 * slowStoreTicks)
	require.True(t, cluster.getStore(1).core.Status.IsSlow.Load())
	cluster.runTicks(syncExpiryTicks)
	require.False(t, cluster.getStore(1).core.Status.IsSlow.Load())
}
