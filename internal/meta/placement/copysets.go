package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"rangefill/internal/rpc/pb"
)

// copysetSize is the intended number of stores in a copyset. With three zones, it gives a store 16 peers, which
// share its batches of messages and send the snapshots of its repair. See journal/copysets.md.
const copysetSize = 24

// Copysets partitions the stores into sets that each have an equal share of every zone. A new range stays within one.
// The zero value has all stores in one copyset.
//
// It is a function of the store list, and a change of that list reassigns few stores. A reassignment moves no replica.
type Copysets struct {
	count   int
	indexes map[uint64]int
}

// ComputeCopysets requires all stores in the order of their ids, including the lost ones.
func ComputeCopysets(stores []*pb.StoreAddress) Copysets {
	zones, stayingCounts := map[string][]*pb.StoreAddress{}, map[string]int{}
	for _, store := range stores {
		if zones[store.Zone] = append(zones[store.Zone], store); !isLeaving(store) {
			stayingCounts[store.Zone]++
		}
	}
	minStayingCount := len(stores)
	for _, stayingCount := range stayingCounts {
		minStayingCount = min(minStayingCount, stayingCount)
	}
	storesPerZone := max(copysetSize/max(len(stayingCounts), 1), 1)
	copysets := Copysets{count: int(math.Round(float64(minStayingCount) / float64(storesPerZone))), indexes: map[uint64]int{}}
	if copysets.count <= 1 {
		return Copysets{}
	}
	for _, zoneStores := range zones {
		for index, storeIDs := range partitionZone(zoneStores, copysets.count, storesPerZone) {
			for _, storeID := range storeIDs {
				copysets.indexes[storeID] = index
			}
		}
	}
	return copysets
}

func isLeaving(store *pb.StoreAddress) bool { return store.IsLost || store.IsDraining }

// partitionZone returns partCount lists of the ids of the staying stores, whose lengths differ by at most one.
func partitionZone(stores []*pb.StoreAddress, partCount, storesPerPart int) [][]uint64 {
	parts := make([][]uint64, partCount)
	// Ties are broken by a hash. In a fixed order, one more vacancy would shift every later store.
	addToSmallestPart := func(storeID uint64) {
		getHash := func(index int) uint64 { return rand.NewPCG(storeID, uint64(index)).Uint64() }
		bestIndex := 0
		for index, part := range parts {
			if cmp.Or(len(part)-len(parts[bestIndex]), cmp.Compare(getHash(index), getHash(bestIndex))) < 0 {
				bestIndex = index
			}
		}
		parts[bestIndex] = append(parts[bestIndex], storeID)
	}
	for rank, store := range stores {
		switch index := rank / storesPerPart; {
		case isLeaving(store):
		case index < partCount:
			parts[index] = append(parts[index], store.StoreId)
		default:
			addToSmallestPart(store.StoreId)
		}
	}
	compareLengths := func(left, right []uint64) int { return len(left) - len(right) }
	for {
		maxLength := len(slices.MaxFunc(parts, compareLengths))
		if maxLength-len(slices.MinFunc(parts, compareLengths)) <= 1 {
			return parts
		}
		index := slices.IndexFunc(parts, func(part []uint64) bool { return len(part) == maxLength })
		addToSmallestPart(parts[index][maxLength-1])
		parts[index] = parts[index][:maxLength-1]
	}
}

// GetCount returns the number of copysets.
func (copysets Copysets) GetCount() int { return max(copysets.count, 1) }

// GetIndex returns the copyset of a store, which is below GetCount. It is 0 for a lost or draining store.
func (copysets Copysets) GetIndex(storeID uint64) int { return copysets.indexes[storeID] }

// GetDistance returns the distance of two copysets on the ring of their indexes.
func (copysets Copysets) GetDistance(leftIndex, rightIndex int) int {
	difference := max(leftIndex-rightIndex, rightIndex-leftIndex)
	return min(difference, copysets.GetCount()-difference)
}
