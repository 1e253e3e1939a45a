package placement

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
)

func makeStores(storeCount, zoneCount int) (stores []*pb.StoreAddress) {
	for index := range storeCount {
		stores = append(stores, &pb.StoreAddress{StoreId: uint64(index), Zone: strconv.Itoa(index % zoneCount)})
	}
	return stores
}

func TestCopysetsHaveEqualSharesOfEveryZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stores := makeStores(rapid.IntRange(0, 300).Draw(t, "store_count"), rapid.IntRange(1, 30).Draw(t, "zone_count"))
		for _, store := range stores {
			store.IsLost = rapid.IntRange(0, 5).Draw(t, "state") == 5
		}
		copysets, counts := ComputeCopysets(stores), map[string][]int{}
		for _, store := range slices.DeleteFunc(stores, isLeaving) {
			if counts[store.Zone] == nil {
				counts[store.Zone] = make([]int, copysets.GetCount())
			}
			counts[store.Zone][copysets.GetIndex(store.StoreId)]++
		}
		for _, zoneCounts := range counts {
			require.GreaterOrEqual(t, slices.Min(zoneCounts), max(slices.Max(zoneCounts)-1, 1))
		}
	})
}

func TestReplacementReassignsFewStores(t *testing.T) {
	const replacementCount = 200
	stores, reassignedCount := makeStores(1000, 3), 0
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(len(stores))[:replacementCount] {
		previous := ComputeCopysets(stores)
		stores[index].IsLost = true
		stores = append(stores, &pb.StoreAddress{StoreId: uint64(len(stores)), Zone: stores[index].Zone})
		current := ComputeCopysets(stores)
		for _, store := range stores[:len(stores)-1] {
			if !store.IsLost && previous.GetIndex(store.StoreId) != current.GetIndex(store.StoreId) {
				reassignedCount++
			}
		}
	}
	t.Logf("reassigned_count=%d", reassignedCount)
	require.Less(t, reassignedCount, 5*replacementCount)
}

func TestRangesStayInCopysetsThatHaveEveryZone(t *testing.T) {
	for _, incompleteCount := range []int{0, 1, 2} {
		copysets, candidates := ComputeCopysets(makeStores(51, 3)), makeCandidates(51, 3)
		for index := range candidates {
			copysetIndex := copysets.GetIndex(uint64(index))
			candidates[index].CopysetIndex, candidates[index].IsAvailable = copysetIndex, copysetIndex >= incompleteCount || index%3 != copysetIndex
		}
		assigner, replicaCounts := NewAssigner(candidates, 3, rand.NewPCG(1, 2)), make([]int, len(candidates))
		for range 1700 {
			storeIDs, _ := assigner.AssignRange()
			zones, copysetIndexes := map[string]bool{}, map[int]bool{}
			for _, storeID := range storeIDs {
				require.True(t, candidates[storeID].IsAvailable)
				zones[candidates[storeID].Zone], copysetIndexes[copysets.GetIndex(storeID)] = true, true
				replicaCounts[storeID]++
			}
			require.Len(t, zones, 3)
			if incompleteCount < copysets.GetCount() {
				require.Len(t, copysetIndexes, 1)
			}
		}
		if incompleteCount == 0 {
			require.Equal(t, slices.Repeat([]int{100}, len(candidates)), replicaCounts)
		}
	}
}
