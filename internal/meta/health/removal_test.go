package health

import (
	"testing"

	"github.com/stretchr/testify/require"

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
