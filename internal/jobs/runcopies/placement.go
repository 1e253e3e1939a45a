package runcopies

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/rpc/pb"
)

// Each penalty exceeds the sum of the lower ones.
const (
	unpreferredPenalty = 1 << iota
	sameZonePenalty
	sameHostPenalty
	unhealthyPenalty
	failurePenalty
)

// StoreGroup is one of Count disjoint sets of stores, each with an equal share of every zone. The zero value is no group.
type StoreGroup struct{ Index, Count int }

func (group StoreGroup) listMembers(stores []*pb.StoreStatus) (isMember map[uint64]bool) {
	if group.Count == 0 {
		return nil
	}
	stores, isMember = slices.Clone(stores), map[uint64]bool{}
	slices.SortFunc(stores, func(left, right *pb.StoreStatus) int {
		return cmp.Or(cmp.Compare(left.Store.Zone, right.Store.Zone), cmp.Compare(left.Store.StoreId, right.Store.StoreId))
	})
	for position := group.Index; position < len(stores); position += group.Count {
		isMember[stores[position].Store.StoreId] = true
	}
	return isMember
}

// Placement chooses the stores for the copies of a run file.
type Placement struct {
	// Seed orders equally good stores.
	Seed string
	// FailureCounts maps a store id to its failed attempts for this file.
	FailureCounts map[uint64]int
	IsSuspect     func(storeID uint64) bool
	// ReadGroup is preferred for the first copy, which merges read.
	ReadGroup StoreGroup
	// Consecutive values of Rotation select the equally good stores of ReadGroup in turn, which is more even than Seed.
	Rotation uint64
	// IsHostSlow, if set, removes stores from ReadGroup.
	IsHostSlow func(host string) bool
	// LocalHost, if set, is preferred for one copy, which then crosses no network.
	LocalHost string
}

// ChooseStores returns at most count stores that are not among holders. It prefers healthy stores, different
// hosts, different zones, and then the ReadGroup and the LocalHost.
func (placement Placement) ChooseStores(stores []*pb.StoreStatus, holders []uint64, count int) (chosen []uint64) {
	isGroupMember := placement.ReadGroup.listMembers(stores)
	var zones, hosts []string
	var candidates []*pb.StoreStatus
	for _, status := range stores {
		if store := status.Store; slices.Contains(holders, store.StoreId) {
			zones, hosts = append(zones, store.Zone), append(hosts, store.GetHost())
		} else {
			candidates = append(candidates, status)
		}
	}
	// The first copy is chosen last, because its group has stores in every zone and the local host has not.
	for len(chosen) < count && len(candidates) > 0 {
		isReadCopy := isGroupMember != nil && len(holders) == 0 && len(chosen) == count-1
		prefersGroup := isReadCopy || isGroupMember != nil && placement.LocalHost == ""
		var ties []*pb.StoreStatus
		var bestPenalty int
		for _, status := range candidates {
			store, host, penalty := status.Store, status.Store.GetHost(), placement.computeHealthPenalty(status)
			if slices.Contains(hosts, host) {
				penalty += sameHostPenalty
			}
			if slices.Contains(zones, store.Zone) {
				penalty += sameZonePenalty
			}
			if isInGroup := isGroupMember[store.StoreId] && (placement.IsHostSlow == nil || !placement.IsHostSlow(host)); prefersGroup && !isInGroup || !prefersGroup && host != placement.LocalHost {
				penalty += unpreferredPenalty
			}
			if len(ties) == 0 || penalty < bestPenalty {
				ties, bestPenalty = append(ties[:0], status), penalty
			} else if penalty == bestPenalty {
				ties = append(ties, status)
			}
		}
		best := placement.breakTie(ties, isReadCopy)
		chosen, zones, hosts = append(chosen, best.StoreId), append(zones, best.Zone), append(hosts, best.GetHost())
		candidates = slices.DeleteFunc(candidates, func(status *pb.StoreStatus) bool { return status.Store == best })
	}
	if isGroupMember != nil {
		slices.Reverse(chosen)
	}
	return chosen
}

func (placement Placement) breakTie(ties []*pb.StoreStatus, isRotating bool) *pb.StoreAddress {
	if isRotating {
		return ties[placement.Rotation%uint64(len(ties))].Store
	}
	getRank := func(status *pb.StoreStatus) uint64 { return xxh3.HashStringSeed(placement.Seed, status.Store.StoreId) }
	return slices.MinFunc(ties, func(left, right *pb.StoreStatus) int { return cmp.Compare(getRank(left), getRank(right)) }).Store
}

func (placement Placement) computeHealthPenalty(status *pb.StoreStatus) int {
	store, statistics := status.Store, status.Statistics
	penalty := failurePenalty * placement.FailureCounts[store.StoreId]
	if !store.IsAlive || store.IsDraining || statistics.GetIsDiskFull() || statistics.GetIsDiskStalled() || statistics.GetIsDiskSlow() || placement.IsSuspect(store.StoreId) {
		penalty += unhealthyPenalty
	}
	return penalty
}
