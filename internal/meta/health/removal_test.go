package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

func TestRemovalIgnoresSnapshotWhoseSenderWaitsForIt(t *testing.T) {
	checkRemoval := func(awaitedStoreID uint64, damagedRangeIDs ...uint64) error {
		return makeView(func(stores []registry.Store) {
			stores[0].Statistics.LaggingVoters = []*pb.LaggingVoter{{RangeId: 7, StoreId: 3}}
			stores[0].Statistics.AwaitedStoreIds = []uint64{awaitedStoreID}
			stores[1].IsAlive, stores[2].Statistics.DamagedRangeIds = false, damagedRangeIDs
		}).CheckSnapshots(2)
	}
	require.NoError(t, checkRemoval(2))
	require.Error(t, checkRemoval(4))
	require.Error(t, checkRemoval(2, 7))
}

func TestRemovalDoesNotCountDamagedReplicaOfWaitingStore(t *testing.T) {
	require.Error(t, makeView(func(stores []registry.Store) {
		stores[1].IsAlive = false
		stores[2].Statistics.AwaitedStoreIds, stores[2].Statistics.DamagedRangeIds = []uint64{2}, []uint64{7}
	}).CheckSnapshots(2))
}

// Store 3 has missed the split of range 7 from range 8, whose replica on store 4 waits for the removal of store 2.
func TestRemovalIgnoresSnapshotWhoseParentRangeWaitsForIt(t *testing.T) {
	var stores []registry.Store
	makeView(func(created []registry.Store) { stores = created })
	stores[0].Statistics.LaggingVoters, stores[1].IsAlive = []*pb.LaggingVoter{{RangeId: 7, StoreId: 3}}, false
	ranges := directory.New()
	for rangeID, storeID := range map[uint64]uint64{7: 1, 8: 4} {
		ranges.Update([]*pb.RangeReport{{Route: &pb.RangeRoute{Range: &pb.RangeDescriptor{
			RangeId: rangeID, Epoch: 1, Span: keys.MakeKeyspaceSpan(uint32(rangeID)), Replicas: []*pb.Replica{{StoreId: storeID}, {StoreId: 2}, {StoreId: 3}},
		}}}}, time.Time{})
	}
	require.Error(t, NewView(ranges.TakeSnapshot(), stores).CheckSnapshots(2))
	stores[3].Statistics.AwaitedStoreIds, stores[3].Statistics.RecoveringRangeIds = []uint64{2}, []uint64{8}
	require.NoError(t, NewView(ranges.TakeSnapshot(), stores).CheckSnapshots(2))
}

func TestUnreportedStoreMayHoldAnyRangeWithoutQuorum(t *testing.T) {
	checkRemoval := func(statistics *pb.StoreStatistics, hasQuorum bool) error {
		return makeView(func(stores []registry.Store) {
			stores[1].IsAlive, stores[2].IsAlive, stores[3].IsAlive, stores[3].Statistics = hasQuorum, false, false, statistics
		}).CheckLiveQuorums(4)
	}
	require.Error(t, checkRemoval(nil, false))
	require.NoError(t, checkRemoval(nil, true))
	require.NoError(t, checkRemoval(&pb.StoreStatistics{}, false))
}

func TestReplacedDisksReturnOneAtATime(t *testing.T) {
	view := makeView(func(stores []registry.Store) {
		for _, store := range stores[:2] {
			store.IsAlive, store.IsLost, store.IsReplaced = false, true, true
		}
	})
	require.Contains(t, view.AssessRanges(3, 0).Problems[0].Remedy, "one disk at a time")
}
