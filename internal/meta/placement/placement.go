// Package placement chooses stores for new and scattered ranges. It performs no I/O.
//
// Invariants:
//   - The replicas of a range are on distinct stores.
//   - Two replicas share a zone only if no available or degraded store is in an unused zone.
package placement

import (
	"cmp"
	"container/heap"
	"math/rand/v2"

	"rangefill/internal/rpc/pb"
)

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
	// IsAvailable is false for a store that is used only if too few others exist.
	IsAvailable bool
	// IsDegraded means that a store that is not available is still better than a second replica in one zone.
	IsDegraded bool
	// ReplicaCount and LeaderCount are the store's load from other keyspaces.
	ReplicaCount int
	LeaderCount  int
}

type candidateState struct {
	Candidate
	zoneIndex            int
	assignedReplicaCount int
	assignedLeaderCount  int
	tieBreaker           int
}

// getScore is lower for a better candidate.
func (candidate *candidateState) getScore(sameZoneCount int) int64 {
	const unavailablePenalty, sameZonePenalty, degradedPenalty = 1 << 60, 1 << 40, 1 << 30
	score := int64(candidate.assignedReplicaCount) + int64(sameZoneCount)*sameZonePenalty
	switch {
	case candidate.IsAvailable:
		return score
	case candidate.IsDegraded:
		return score + degradedPenalty
	default:
		return score + unavailablePenalty
	}
}

// candidateHeap implements heap.Interface for the candidates of one zone.
type candidateHeap []*candidateState

func (zone *candidateHeap) Len() int { return len(*zone) }

func (zone *candidateHeap) Less(leftIndex, rightIndex int) bool {
	left, right := (*zone)[leftIndex], (*zone)[rightIndex]
	return cmp.Or(cmp.Compare(left.getScore(0), right.getScore(0)), cmp.Compare(left.tieBreaker, right.tieBreaker)) < 0
}

func (zone *candidateHeap) Swap(left, right int) {
	(*zone)[left], (*zone)[right] = (*zone)[right], (*zone)[left]
}

func (zone *candidateHeap) Push(candidate any) { *zone = append(*zone, candidate.(*candidateState)) }

func (zone *candidateHeap) Pop() (last any) {
	*zone, last = (*zone)[:len(*zone)-1], (*zone)[len(*zone)-1]
	return last
}

// Assigner spreads the ranges of one keyspace evenly. It is not safe for concurrent use.
type Assigner struct {
	zones        []candidateHeap
	replicaCount int
	random       *rand.Rand
}

// NewAssigner returns an Assigner that gives each range min(replicaCount, len(candidates)) replicas.
func NewAssigner(candidates []Candidate, replicaCount int, source rand.Source) *Assigner {
	assigner := &Assigner{replicaCount: min(replicaCount, len(candidates)), random: rand.New(source)}
	zoneIndexes := map[string]int{}
	for _, index := range assigner.random.Perm(len(candidates)) {
		candidate := candidates[index]
		if _, isKnown := zoneIndexes[candidate.Zone]; !isKnown {
			zoneIndexes[candidate.Zone], assigner.zones = len(assigner.zones), append(assigner.zones, nil)
		}
		zoneIndex := zoneIndexes[candidate.Zone]
		heap.Push(&assigner.zones[zoneIndex], &candidateState{Candidate: candidate, tieBreaker: candidate.ReplicaCount, zoneIndex: zoneIndex})
	}
	return assigner
}

// AssignRange returns the stores of the next range, and the one that should lead it.
func (assigner *Assigner) AssignRange() (storeIDs []uint64, leaderStoreID uint64) {
	chosen := make([]*candidateState, 0, assigner.replicaCount)
	var leader *candidateState
	for range assigner.replicaCount {
		best := assigner.takeCandidate(chosen)
		best.assignedReplicaCount++
		// The first round fills the emptiest stores. Later rounds are in random order, so that a
		// store shares its ranges with many others, which then all help to repair it.
		best.tieBreaker = assigner.random.Int()
		chosen, storeIDs = append(chosen, best), append(storeIDs, best.StoreID)
		if leader == nil || best.IsAvailable && best.isBetterLeaderThan(leader) {
			leader = best
		}
	}
	for _, candidate := range chosen {
		heap.Push(&assigner.zones[candidate.zoneIndex], candidate)
	}
	leader.assignedLeaderCount++
	return storeIDs, leader.StoreID
}

func (candidate *candidateState) isBetterLeaderThan(other *candidateState) bool {
	if candidate.assignedLeaderCount != other.assignedLeaderCount {
		return candidate.assignedLeaderCount < other.assignedLeaderCount
	}
	return candidate.LeaderCount < other.LeaderCount
}

// takeCandidate removes the best candidate from its heap. It orders by score, and then by tieBreaker.
func (assigner *Assigner) takeCandidate(chosen []*candidateState) (best *candidateState) {
	var bestScore int64
	for zoneIndex, zone := range assigner.zones {
		if len(zone) == 0 {
			continue
		}
		sameZoneCount := 0
		for _, other := range chosen {
			if other.zoneIndex == zoneIndex {
				sameZoneCount++
			}
		}
		if score := zone[0].getScore(sameZoneCount); best == nil || score < bestScore || score == bestScore && zone[0].tieBreaker < best.tieBreaker {
			best, bestScore = zone[0], score
		}
	}
	heap.Pop(&assigner.zones[best.zoneIndex])
	return best
}
