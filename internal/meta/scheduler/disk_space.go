package scheduler

import (
	"slices"

	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/rpc/pb"
)

// maxDiskMovesPerStore keeps a store from giving up far more replicas than it must.
const maxDiskMovesPerStore = 16

// getSpaceMargin exceeds the size of a segment file, which a store with less usable space may refuse.
func (store *plannedStore) getSpaceMargin() uint64 {
	return pb.ComputeReserveBytes(store.Statistics.GetCapacityBytes()) / 4
}

func (store *plannedStore) hasUsableBytes(sizeBytes uint64) bool {
	return store.Statistics.GetCapacityBytes() == 0 || store.Statistics.GetUsableBytes() >= sizeBytes
}

// hasAmpleSpace reports whether a store can take a replica without having to give up others soon.
func (store *plannedStore) hasAmpleSpace(replicaBytes uint64) bool {
	return store.hasUsableBytes(2*store.getSpaceMargin() + uint64(store.pendingCount+1)*replicaBytes)
}

// planDiskMove moves a replica from a store that is short of space, unless that costs the range a zone.
func (planner *planner) planDiskMove(entry *directory.Entry) *operation {
	descriptor := entry.GetRange()
	for _, replica := range descriptor.Replicas {
		source := planner.stores[replica.StoreId]
		if source.hasUsableBytes(source.getSpaceMargin()) || !planner.isRangeHealthy(descriptor) || planner.countDiskMoves(source) >= maxDiskMovesPerStore {
			continue
		}
		keptVoters := slices.DeleteFunc(rangeadmin.ListVoters(descriptor), func(storeID uint64) bool { return storeID == source.StoreId })
		target := planner.chooseTarget(descriptor, keptVoters, compareReplicaCounts, func(store *plannedStore) bool {
			return store.hasAmpleSpace(entry.Report.SizeBytes) && planner.countInZone(store, keptVoters) <= planner.countInZone(source, keptVoters)
		})
		if target != nil {
			return &operation{reason: reasonDiskSpace, voters: append(keptVoters, target.StoreId), storeID: target.StoreId, sourceStoreID: source.StoreId}
		}
	}
	return nil
}

func (planner *planner) countDiskMoves(source *plannedStore) (count int) {
	for _, operation := range planner.pending {
		count += countTrue(operation.sourceStoreID == source.StoreId)
	}
	return count
}

// planDiskMoves starts with the newest keyspace, because a paused build or import waits for its ranges.
func (planner *planner) planDiskMoves(keyspaces [][]*directory.Entry) {
	if !slices.ContainsFunc(planner.stores[1:], func(store *plannedStore) bool { return store.IsAlive && !store.hasUsableBytes(store.getSpaceMargin()) }) ||
		!slices.ContainsFunc(planner.availableStores, func(store *plannedStore) bool { return store.hasAmpleSpace(0) }) {
		return
	}
	for _, entries := range slices.Backward(keyspaces) {
		planner.planKeyspace(entries, planner.planDiskMove)
	}
}
