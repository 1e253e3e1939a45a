package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// Store 1 still runs after a copy of its disk has started. A write that only it and store 2 hold
// would be lost once the copy and store 3 elect a leader.
func TestSupersededProcessFormsNoQuorum(t *testing.T) {
	const copySequence = 20
	for name, announceCopy := range map[string]func(peer *testStore){
		"batch of the copy": func(peer *testStore) {
			peer.addEvent(func() {
				peer.core.HandleBatch(&pb.RaftBatch{FromStoreId: 1, ToStoreId: 2, SessionId: 1, StartSequence: copySequence})
			})
		},
		"store list": func(peer *testStore) {
			peer.addEvent(func() {
				peer.core.UpdateStores([]*pb.StoreAddress{{StoreId: 1, IsAlive: true, StartSequence: copySequence}})
			})
		},
		"registration": func(peer *testStore) {
			peer.startSequences = map[uint64]uint64{1: copySequence}
			peer.startStore(RestartProof{IsHistoryComplete: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, startSequence := range []uint64{copySequence - 1, copySequence, copySequence + 1} {
				cluster := newCluster(t, 3)
				cluster.getStore(1).startSequences = map[uint64]uint64{1: startSequence}
				for _, store := range cluster.stores[:2] {
					store.writeReplica(makeDescriptor(3), nil, 0)
					store.startStore(RestartProof{IsHistoryComplete: true})
				}
				announceCopy(cluster.getStore(2))
				require.Equal(t, startSequence >= copySequence, cluster.tryWrite(), "start_sequence=%d", startSequence)
			}
		})
	}
}

func TestSupersededProcessDropsBatchesToItsSuccessor(t *testing.T) {
	store := newCluster(t, 3).getStore(1)
	store.startSequences = map[uint64]uint64{1: 20}
	store.writeReplica(makeDescriptor(3), nil, 0)
	store.startStore(RestartProof{IsHistoryComplete: true})
	peers := &store.core.peers
	for _, startSequence := range []uint64{19, 20, 21} {
		batch := &pb.RaftBatch{FromStoreId: 2, ToStoreId: 1, SessionId: 1, AddresseeStartSequence: startSequence}
		require.Equal(t, startSequence <= 20, peers.acceptBatch(peers.getPeer(2), batch), "addressee_start_sequence=%d", startSequence)
	}
}
