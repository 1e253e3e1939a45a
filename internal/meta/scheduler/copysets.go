package scheduler

import (
	"cmp"
	"slices"

	"rangefill/internal/rpc/pb"
)

// maxRepairDistance lets the two adjacent copysets receive repairs too. The zone of a lost store has fewer disks in
// its own copyset than there are senders.
const maxRepairDistance = 1

// isDistant reports whether a replica on store would pair it with a voter beyond maxRepairDistance.
func (planner *planner) isDistant(store *plannedStore, voters []uint64) bool {
	return slices.ContainsFunc(voters, func(storeID uint64) bool {
		return !planner.isLeaving(storeID) && planner.copysets.GetDistance(store.copysetIndex, planner.stores[storeID].copysetIndex) > maxRepairDistance
	})
}

// canBalanceTo reports whether balancing may move one replica to store. The shards' last ranges are few, and their balance limits the inserts.
func (planner *planner) canBalanceTo(store *plannedStore, keptVoters []uint64) bool {
	return planner.isPlanningLastRanges ||
		slices.ContainsFunc(keptVoters, func(storeID uint64) bool { return planner.stores[storeID].copysetIndex == store.copysetIndex })
}

// planCopysetMove moves all replicas of a range into one copyset, if each of those moves is a balancing step within its zone.
func (planner *planner) planCopysetMove(descriptor *pb.RangeDescriptor, sizeBytes uint64) *operation {
	if len(planner.availableByCopyset) == 1 ||
		slices.ContainsFunc(descriptor.Replicas, func(replica *pb.Replica) bool { return !planner.mayHaveSurplus(planner.stores[replica.StoreId]) }) {
		return nil
	}
	var best *operation
	for _, stores := range planner.availableByCopyset {
		voters := planner.chooseCopysetTargets(descriptor, sizeBytes, stores)
		if voters != nil && (best == nil || compareReplicaCounts(planner.stores[voters[0]], planner.stores[best.voters[0]]) < 0) {
			// The slots of one zone's stores limit all such moves, so that a store receives as many snapshots at once as from single moves.
			storeID := slices.MinFunc(voters, func(left, right uint64) int {
				return cmp.Compare(planner.stores[left].Zone, planner.stores[right].Zone)
			})
			best = &operation{reason: reasonBalanceReplica, voters: voters, storeID: storeID}
		}
	}
	return best
}

// chooseCopysetTargets returns one of stores for each replica, or nil.
func (planner *planner) chooseCopysetTargets(descriptor *pb.RangeDescriptor, sizeBytes uint64, stores []*plannedStore) (storeIDs []uint64) {
	for _, replica := range descriptor.Replicas {
		source := planner.stores[replica.StoreId]
		var target *plannedStore
		for _, store := range stores {
			if store.zone == source.zone && planner.hasSurplusOver(source, store) && (target == nil || compareReplicaCounts(store, target) < 0) &&
				descriptor.FindReplica(store.StoreId) == nil && !slices.Contains(storeIDs, store.StoreId) && store.hasAmpleSpace(sizeBytes) {
				target = store
			}
		}
		if target == nil {
			return nil
		}
		storeIDs = append(storeIDs, target.StoreId)
	}
	return storeIDs
}
