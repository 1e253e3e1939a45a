package placement

import (
	"cmp"
	"container/heap"
	"maps"
	"math/rand/v2"
	"slices"
)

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

func (candidate *candidateState) IsBetterThan(other *candidateState) bool {
	return cmp.Or(cmp.Compare(candidate.getScore(0), other.getScore(0)), cmp.Compare(candidate.tieBreaker, other.tieBreaker)) < 0
}

// minHeap implements heap.Interface, with the best element first.
type minHeap[Element interface{ IsBetterThan(other Element) bool }] []Element

func (elements *minHeap[Element]) Len() int { return len(*elements) }

func (elements *minHeap[Element]) Less(left, right int) bool {
	return (*elements)[left].IsBetterThan((*elements)[right])
}

func (elements *minHeap[Element]) Swap(left, right int) {
	(*elements)[left], (*elements)[right] = (*elements)[right], (*elements)[left]
}

func (elements *minHeap[Element]) Push(element any) { *elements = append(*elements, element.(Element)) }

func (elements *minHeap[Element]) Pop() (last any) {
	*elements, last = (*elements)[:len(*elements)-1], (*elements)[len(*elements)-1]
	return last
}

// Assigner spreads the ranges of one keyspace evenly. It is not safe for concurrent use.
type Assigner struct {
	copysets minHeap[*copysetAssigner]
}

// NewAssigner returns an Assigner that gives each range min(replicaCount, len(candidates)) replicas.
func NewAssigner(candidates []Candidate, replicaCount int, source rand.Source) *Assigner {
	assigner, random, byCopyset := &Assigner{}, rand.New(source), map[int][]Candidate{}
	for _, candidate := range candidates {
		byCopyset[candidate.CopysetIndex] = append(byCopyset[candidate.CopysetIndex], candidate)
	}
	unrestricted := newCopysetAssigner(candidates, replicaCount, random)
	for _, index := range slices.Sorted(maps.Keys(byCopyset)) {
		if members := byCopyset[index]; len(members) >= replicaCount && len(members) < len(candidates) {
			// A penalty depends only on the stores' zones and availability, so that of the first range applies to all.
			if copyset := newCopysetAssigner(members, replicaCount, random); copyset.next.penalty <= unrestricted.next.penalty {
				heap.Push(&assigner.copysets, copyset)
			}
		}
	}
	if len(assigner.copysets) == 0 {
		heap.Push(&assigner.copysets, unrestricted)
	}
	return assigner
}

// AssignRange returns the stores of the next range, and the one that should lead it.
func (assigner *Assigner) AssignRange() (storeIDs []uint64, leaderStoreID uint64) {
	copyset := assigner.copysets[0]
	chosen := copyset.next
	copyset.next = copyset.makeAssignment()
	heap.Fix(&assigner.copysets, 0)
	return chosen.storeIDs, chosen.leaderStoreID
}

type assignment struct {
	storeIDs      []uint64
	leaderStoreID uint64
	// penalty and otherReplicaCount are sums over the stores.
	penalty           int64
	otherReplicaCount int
	maxAssignedCount  int
}

// copysetAssigner spreads ranges evenly over the stores of one copyset.
type copysetAssigner struct {
	zones        []minHeap[*candidateState]
	replicaCount int
	random       *rand.Rand
	next         assignment
}

func newCopysetAssigner(candidates []Candidate, replicaCount int, random *rand.Rand) *copysetAssigner {
	assigner := &copysetAssigner{replicaCount: min(replicaCount, len(candidates)), random: random}
	zoneIndexes := map[string]int{}
	for _, index := range assigner.random.Perm(len(candidates)) {
		candidate := candidates[index]
		if _, isKnown := zoneIndexes[candidate.Zone]; !isKnown {
			zoneIndexes[candidate.Zone], assigner.zones = len(assigner.zones), append(assigner.zones, nil)
		}
		zoneIndex := zoneIndexes[candidate.Zone]
		heap.Push(&assigner.zones[zoneIndex], &candidateState{Candidate: candidate, tieBreaker: candidate.ReplicaCount, zoneIndex: zoneIndex})
	}
	assigner.next = assigner.makeAssignment()
	return assigner
}

func (assigner *copysetAssigner) IsBetterThan(other *copysetAssigner) bool {
	return cmp.Or(assigner.next.maxAssignedCount-other.next.maxAssignedCount, assigner.next.otherReplicaCount-other.next.otherReplicaCount) < 0
}

func (assigner *copysetAssigner) makeAssignment() (result assignment) {
	chosen := make([]*candidateState, 0, assigner.replicaCount)
	var leader *candidateState
	for range assigner.replicaCount {
		best, score := assigner.takeCandidate(chosen)
		result.penalty += score - int64(best.assignedReplicaCount)
		best.assignedReplicaCount++
		// The first round fills the emptiest stores. Later rounds are in random order, so that a
		// store shares its ranges with many others, which then all help to repair it.
		best.tieBreaker = assigner.random.Int()
		chosen, result.storeIDs = append(chosen, best), append(result.storeIDs, best.StoreID)
		result.otherReplicaCount += best.ReplicaCount
		result.maxAssignedCount = max(result.maxAssignedCount, best.assignedReplicaCount)
		if leader == nil || best.IsAvailable && best.isBetterLeaderThan(leader) {
			leader = best
		}
	}
	for _, candidate := range chosen {
		heap.Push(&assigner.zones[candidate.zoneIndex], candidate)
	}
	leader.assignedLeaderCount++
	result.leaderStoreID = leader.StoreID
	return result
}

func (candidate *candidateState) isBetterLeaderThan(other *candidateState) bool {
	if candidate.assignedLeaderCount != other.assignedLeaderCount {
		return candidate.assignedLeaderCount < other.assignedLeaderCount
	}
	return candidate.LeaderCount < other.LeaderCount
}

// takeCandidate removes the best candidate from its heap. It orders by score, and then by tieBreaker.
func (assigner *copysetAssigner) takeCandidate(chosen []*candidateState) (best *candidateState, bestScore int64) {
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
	return best, bestScore
}
