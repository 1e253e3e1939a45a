package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/meta/placement"
	"rangefill/internal/meta/registry"
)

const testReplicasPerStore = 150

func (model *model) computeCopysets() placement.Copysets {
	return placement.ComputeCopysets(registry.ListAddresses(model.stores))
}

func (model *model) addKeyspace(keyspaceID uint32, rangeCount int, copysets placement.Copysets) {
	var candidates []placement.Candidate
	for _, store := range model.stores {
		candidates = append(candidates, placement.Candidate{StoreID: store.StoreId, Zone: store.Zone, CopysetIndex: copysets.GetIndex(store.StoreId), IsAvailable: true})
	}
	assigner := placement.NewAssigner(candidates, 3, rand.NewPCG(1, 2))
	for range rangeCount {
		storeIDs, leaderStoreID := assigner.AssignRange()
		leaderIndex := slices.Index(storeIDs, leaderStoreID)
		storeIDs[0], storeIDs[leaderIndex] = leaderStoreID, storeIDs[0]
		model.addRange(keyspaceID, storeIDs...)
	}
}

func (model *model) getMaxPeerCount() (maxPeerCount int) {
	members := map[uint64]map[uint64]bool{}
	for _, store := range model.stores {
		members[store.StoreId] = map[uint64]bool{}
	}
	for entry := range model.directory.TakeSnapshot().IterateEntries() {
		for _, replica := range entry.GetRange().Replicas {
			for _, other := range entry.GetRange().Replicas {
				members[replica.StoreId][other.StoreId] = true
			}
			maxPeerCount = max(maxPeerCount, len(members[replica.StoreId])-1)
		}
	}
	return maxPeerCount
}

func TestGrowthMovesOnlyTheShareOfTheNewStores(t *testing.T) {
	for _, growth := range []struct{ oldCount, newCount, zoneCount, maxPeerCount int }{
		{96, 96, 3, 16}, {96, 97, 3, 17}, {96, 99, 3, 18}, {96, 120, 3, 16}, {24, 96, 3, 16}, {48, 96, 1, 23},
		// The fifth copyset takes stores from three others, whose ranges stay where they are.
		{105, 108, 3, 4 * 16},
	} {
		model := newModel(growth.oldCount, growth.zoneCount)
		model.addKeyspace(1, growth.oldCount*testReplicasPerStore/3, model.computeCopysets())
		model.stores = newModel(growth.newCount, growth.zoneCount).stores
		model.applyUntilConverged(t)
		meanCount := growth.oldCount * testReplicasPerStore / growth.newCount
		t.Logf("%+v: snapshot_count=%d (minimum %d) max_peer_count=%d", growth, model.snapshotCount, (growth.newCount-growth.oldCount)*meanCount, model.getMaxPeerCount())
		require.LessOrEqual(t, model.snapshotCount, (growth.newCount-growth.oldCount)*meanCount*3/2, "%+v", growth)
		require.LessOrEqual(t, model.getMaxPeerCount(), growth.maxPeerCount, "%+v", growth)
		loads := model.directory.GetLoads()
		for _, store := range model.stores {
			require.InEpsilon(t, meanCount, loads[store.StoreId].ReplicaCount, 0.2, "%+v store_id=%d", growth, store.StoreId)
		}
	}
}

func TestRangesAcrossCopysetsMoveOnlyToFillNewStore(t *testing.T) {
	model := newModel(96, 3)
	model.addKeyspace(1, 96*testReplicasPerStore/3, placement.Copysets{})
	require.Zero(t, model.applyUntilConverged(t))
	model.stores = newModel(97, 3).stores
	require.LessOrEqual(t, model.applyUntilConverged(t), testReplicasPerStore)
	require.InEpsilon(t, testReplicasPerStore, model.directory.GetLoads()[97].ReplicaCount, 0.15)
}

func TestRepairUsesTheAdjacentCopysets(t *testing.T) {
	model := newModel(144, 3)
	model.addKeyspace(1, 144*testReplicasPerStore/3, model.computeCopysets())
	model.stores[0].IsAlive, model.stores[0].IsLost = false, true
	receivers := map[uint64]bool{}
	for _, operation := range model.planOperations() {
		receivers[operation.storeID] = true
	}
	require.Len(t, receivers, 23)
	model.applyUntilConverged(t)
	require.Equal(t, testReplicasPerStore, model.snapshotCount)
	require.LessOrEqual(t, model.getMaxPeerCount(), 32)
}

func TestRepairPrefersZoneToCopyset(t *testing.T) {
	model := newModel(144, 3)
	model.addRange(1, 1, 2, 3)
	const distantStoreID = 73
	for _, store := range model.stores {
		store.IsAlive = store.Zone != model.stores[0].Zone || store.StoreId == distantStoreID
	}
	model.stores[0].IsLost = true
	require.ElementsMatch(t, []uint64{2, 3, distantStoreID}, model.planOperations()[0].voters)
}
