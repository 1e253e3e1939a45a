// Package placement chooses stores for new and scattered ranges. It performs no I/O.
//
// Invariants:
//   - The replicas of a range are on distinct stores.
//   - Two replicas share a zone only if no available or degraded store is in an unused zone.
//   - The replicas of a new range are in one copyset, unless no copyset has enough available stores and zones.
package placement

import "rangefill/internal/rpc/pb"

// ReplicaCount is the number of voters that every range should have.
const ReplicaCount = 3

// minAvailableDivisor keeps a twentieth of a disk free of new replicas, up to maxReserveBytes.
const (
	minAvailableDivisor = 20
	maxReserveBytes     = 2 << 30
)

// CanReceiveReplicas reports whether a store is a good target for a new replica. statistics may be nil.
func CanReceiveReplicas(store *pb.StoreAddress, statistics *pb.StoreStatistics) bool {
	return CanHoldReplicas(store, statistics) && !statistics.GetIsDiskSlow() && !statistics.GetIsDatabaseDamaged()
}

// CanHoldReplicas is CanReceiveReplicas, but accepts a slow disk and a damaged database.
func CanHoldReplicas(store *pb.StoreAddress, statistics *pb.StoreStatistics) bool {
	return store.IsAlive && !store.IsDraining && !store.IsLost && !statistics.GetIsDiskFull() && !statistics.GetIsDiskStalled() &&
		statistics.GetAvailableBytes() >= min(statistics.GetCapacityBytes()/minAvailableDivisor, maxReserveBytes)
}

// Candidate is a store that may hold replicas.
type Candidate struct {
	StoreID uint64
	Zone    string
	// CopysetIndex is from Copysets.GetIndex.
	CopysetIndex int
	// IsAvailable is false for a store that is used only if too few others exist.
	IsAvailable bool
	// IsDegraded means that a store that is not available is still better than a second replica in one zone.
	IsDegraded bool
	// ReplicaCount and LeaderCount are the store's load from other keyspaces.
	ReplicaCount int
	LeaderCount  int
}
