package runcopies

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/rpc/pb"
)

// Placement chooses the stores for the copies of a run file.
type Placement struct {
	// Seed orders equally good stores. The parts of a run share it, because the loss of any part loses the run.
	Seed string
	// FailureCounts maps a store id to its failed attempts for this file.
	FailureCounts map[uint64]int
	IsSuspect     func(storeID uint64) bool
}

// ChooseStores returns at most count stores that are not among holders. It prefers healthy stores, and then different zones.
func (placement Placement) ChooseStores(stores []*pb.StoreStatus, holders []uint64, count int) []uint64 {
	getRank := func(status *pb.StoreStatus) uint64 { return xxh3.HashStringSeed(placement.Seed, status.Store.StoreId) }
	chosen := slices.Clone(holders)
	for range count {
		var zones []string
		var candidates []*pb.StoreStatus
		for _, store := range stores {
			if slices.Contains(chosen, store.Store.StoreId) {
				zones = append(zones, store.Store.Zone)
			} else {
				candidates = append(candidates, store)
			}
		}
		if len(candidates) == 0 {
			break
		}
		getPenalty := func(status *pb.StoreStatus) int {
			store, penalty := status.Store, 4*placement.FailureCounts[status.Store.StoreId]
			if !store.IsAlive || store.IsDraining || status.Statistics.GetIsDiskFull() || status.Statistics.GetIsDiskStalled() || status.Statistics.GetIsDiskSlow() ||
				placement.IsSuspect(store.StoreId) {
				penalty += 2
			}
			if slices.Contains(zones, store.Zone) {
				penalty++
			}
			return penalty
		}
		best := slices.MinFunc(candidates, func(left, right *pb.StoreStatus) int {
			return cmp.Or(cmp.Compare(getPenalty(left), getPenalty(right)), cmp.Compare(getRank(left), getRank(right)))
		})
		chosen = append(chosen, best.Store.StoreId)
	}
	return chosen[len(holders):]
}
