package scheduler

import (
	"cmp"
	"slices"

	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/rpc/pb"
)

// urgency orders operations, both in planning and in a store's queue.
type urgency int

const (
	urgencyBalancing urgency = iota
	// urgencyRoutine is that of a split, and of any other change that restores no redundancy.
	urgencyRoutine
	// urgencyDraining means that a range has all its voters, but one must be replaced.
	urgencyDraining
	urgencyUnderReplicated
	// urgencyLastCopy means that a range lacks a voter, and at most one of the others is intact and stays.
	urgencyLastCopy
)

// assessRepair returns urgencyRoutine unless a range needs another voter and has the quorum to add it.
func (planner *planner) assessRepair(descriptor *pb.RangeDescriptor) urgency {
	var keptCount, stayingCount, intactCount int
	for _, replica := range descriptor.Replicas {
		store := planner.findStore(replica.StoreId)
		if store == nil {
			return urgencyRoutine
		}
		if replica.Role != pb.ReplicaRole_REPLICA_ROLE_LEARNER && !store.IsLost {
			keptCount++
			stayingCount += countTrue(!store.IsDraining)
			intactCount += countTrue(store.getCondition() == storeCondition{})
		}
	}
	switch {
	case stayingCount >= planner.options.ReplicaCount || !planner.hasLiveQuorum(descriptor):
		return urgencyRoutine
	case keptCount >= planner.options.ReplicaCount:
		return urgencyDraining
	case intactCount > 1:
		return urgencyUnderReplicated
	default:
		return urgencyLastCopy
	}
}

// storeCondition holds what assessRepair depends on.
type storeCondition struct{ isDead, isLost, isDraining, isDamaged bool }

func (store *plannedStore) getCondition() storeCondition {
	return storeCondition{!store.IsAlive, store.IsLost, store.IsDraining, store.Statistics.GetIsDatabaseDamaged()}
}

// repairQueue holds the ranges that need another voter, the most urgent first. It is only a hint: the window finds those that it lacks.
type repairQueue struct {
	rangeIDs []uint64
	// storeConditions are those of the last refill.
	storeConditions []storeCondition
}

func (queue *repairQueue) refillIfStoresChanged(ranges *directory.Directory, planner *planner) {
	var conditions []storeCondition
	for _, store := range planner.stores[1:] {
		conditions = append(conditions, store.getCondition())
	}
	if slices.Equal(conditions, queue.storeConditions) {
		return
	}
	queue.storeConditions, queue.rangeIDs = conditions, nil
	loads := ranges.GetLoads()
	if !slices.ContainsFunc(planner.stores[1:], func(store *plannedStore) bool {
		return planner.isLeaving(store.StoreId) && loads[store.StoreId].ReplicaCount > 0
	}) {
		return
	}
	var byUrgency [urgencyLastCopy + 1][]uint64
	for entry := range ranges.TakeSnapshot().IterateEntries() {
		if level := planner.assessRepair(entry.GetRange()); level > urgencyRoutine {
			byUrgency[level] = append(byUrgency[level], entry.GetRange().RangeId)
		}
	}
	slices.Reverse(byUrgency[:])
	queue.rangeIDs = slices.Concat(byUrgency[:]...)
}

func (queue *repairQueue) getFirstRangeIDs(limit int) []uint64 {
	return queue.rangeIDs[:min(limit, len(queue.rangeIDs))]
}

// removeRepairedRanges examines the first examinedCount ranges. entries must include those that still exist.
func (queue *repairQueue) removeRepairedRanges(examinedCount int, entries []*directory.Entry, planner *planner) {
	needsRepair := map[uint64]bool{}
	for _, entry := range entries {
		needsRepair[entry.GetRange().RangeId] = planner.assessRepair(entry.GetRange()) > urgencyRoutine
	}
	keptCount := len(slices.DeleteFunc(queue.rangeIDs[:examinedCount], func(rangeID uint64) bool { return !needsRepair[rangeID] }))
	queue.rangeIDs = slices.Delete(queue.rangeIDs, keptCount, examinedCount)
}

// planRequiredChanges plans the most urgent ranges of all keyspaces first.
func (planner *planner) planRequiredChanges(keyspaces [][]*directory.Entry) {
	levels := make([][urgencyLastCopy + 1]bool, len(keyspaces))
	for index, entries := range keyspaces {
		for _, entry := range entries {
			levels[index][planner.assessRepair(entry.GetRange())] = true
		}
	}
	for level := urgencyLastCopy; level >= urgencyRoutine; level-- {
		for index, entries := range keyspaces {
			if !levels[index][level] {
				continue
			}
			planner.planKeyspace(entries, func(entry *directory.Entry) *operation {
				if planner.assessRepair(entry.GetRange()) != level {
					return nil
				}
				return planner.planRequiredChange(entry)
			})
		}
	}
}

// planRepair replaces, adds or removes one voter. A leaving voter stays until it has a replacement.
func (planner *planner) planRepair(descriptor *pb.RangeDescriptor) *operation {
	voters := rangeadmin.ListVoters(descriptor)
	// The voter to give up first is last: a lost one, then a draining one, a dead one, the fullest one.
	rankVoter := func(storeID uint64) []int {
		store := planner.stores[storeID]
		return []int{countTrue(store.IsLost), countTrue(store.IsDraining), countTrue(!store.IsAlive), store.total.ReplicaCount}
	}
	slices.SortFunc(voters, func(left, right uint64) int { return slices.Compare(rankVoter(left), rankVoter(right)) })
	lastIndex := len(voters) - 1
	if len(voters) > planner.options.ReplicaCount {
		return &operation{reason: reasonRepair, voters: voters[:lastIndex], storeID: voters[0]}
	}
	if planner.isLeaving(voters[lastIndex]) {
		voters = voters[:lastIndex]
	}
	level, compareStores := planner.assessRepair(descriptor), compareReplicaCounts
	if level >= urgencyUnderReplicated {
		compareStores = compareQueueLengths
	}
	acceptAny := func(*plannedStore) bool { return true }
	target := planner.chooseTarget(descriptor, voters, compareStores, acceptAny)
	if target == nil {
		target = planner.chooseTargetAmong(planner.slowStores, descriptor, voters, compareStores, acceptAny)
	}
	if target == nil {
		return nil
	}
	return &operation{reason: reasonRepair, repairUrgency: level, voters: append(voters, target.StoreId), storeID: target.StoreId}
}

// compareQueueLengths prefers the store that can start a move sooner. By replica counts alone, an empty store would receive
// every replica of a lost one, at the speed of one disk. Balancing fills it once redundancy has returned.
func compareQueueLengths(left, right *plannedStore) int {
	return cmp.Or(left.pendingCount/maxRunningPerIdleStore-right.pendingCount/maxRunningPerIdleStore, compareReplicaCounts(left, right))
}
