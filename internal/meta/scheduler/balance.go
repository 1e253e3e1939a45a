package scheduler

import (
	"cmp"
	"slices"

	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/health"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/rpc/pb"
)

// isImbalanced reports whether moving one unit from source to target is worthwhile. The thresholds
// are above the noise that random moves cause.
func isImbalanced(sourceInKeyspace, targetInKeyspace, sourceTotal, targetTotal int) bool {
	return sourceInKeyspace-targetInKeyspace >= max(4, sourceInKeyspace/5) ||
		sourceInKeyspace > targetInKeyspace && sourceTotal-targetTotal >= max(3, sourceTotal/10)
}

func (planner *planner) isRangeHealthy(descriptor *pb.RangeDescriptor) bool {
	return !rangeadmin.IsMoving(descriptor) && !slices.ContainsFunc(descriptor.Replicas, func(replica *pb.Replica) bool {
		return !planner.stores[replica.StoreId].IsAlive || planner.isLeaving(replica.StoreId)
	})
}

// planBalancing relieves a healthy range that is busy, spreads it over zones, or moves a replica or
// its leadership to a store with fewer.
func (planner *planner) planBalancing(entry *directory.Entry) *operation {
	descriptor := entry.GetRange()
	if !planner.isRangeHealthy(descriptor) {
		return nil
	}
	load := planner.rangeLoads[descriptor.RangeId]
	if load != nil {
		if operation := planner.planBusyRange(entry, load); operation != nil {
			return operation
		}
	}
	operation := planner.planReplicaMove(descriptor, entry.Report.SizeBytes)
	if operation == nil && load == nil {
		operation = planner.planLeaderTransfer(entry.Report.Route)
	}
	if operation != nil && planner.now.Sub(entry.ChangeTime) < balanceCooldown {
		planner.hasDeferredWork = true
		return nil
	}
	return operation
}

func (planner *planner) planReplicaMove(descriptor *pb.RangeDescriptor, sizeBytes uint64) *operation {
	var source *plannedStore
	var sourceZoneCount int
	for _, replica := range descriptor.Replicas {
		store, zoneCount := planner.stores[replica.StoreId], 0
		for _, other := range descriptor.Replicas {
			zoneCount += countTrue(other != replica && planner.stores[other.StoreId].zone == store.zone)
		}
		if source == nil || cmp.Or(zoneCount-sourceZoneCount, store.inKeyspace.ReplicaCount-source.inKeyspace.ReplicaCount, store.total.ReplicaCount-source.total.ReplicaCount) > 0 {
			source, sourceZoneCount = store, zoneCount
		}
	}
	mayImproveZones := sourceZoneCount > 0 && planner.hasSeveralZones
	if !mayImproveZones && !isImbalanced(source.inKeyspace.ReplicaCount, planner.minKeyspaceReplicaCount, source.total.ReplicaCount, planner.minReplicaCount) {
		return nil
	}
	keptVoters := slices.DeleteFunc(rangeadmin.ListVoters(descriptor), func(storeID uint64) bool { return storeID == source.StoreId })
	target := planner.chooseTarget(descriptor, keptVoters, func(store *plannedStore) bool {
		if !store.hasAmpleSpace(sizeBytes) {
			return false
		}
		zoneCount := planner.countInZone(store, keptVoters)
		return zoneCount < sourceZoneCount || zoneCount == sourceZoneCount &&
			isImbalanced(source.inKeyspace.ReplicaCount, store.inKeyspace.ReplicaCount, source.total.ReplicaCount, store.total.ReplicaCount)
	})
	if target == nil {
		return nil
	}
	operation := &operation{reason: reasonBalanceReplica, voters: append(keptVoters, target.StoreId), storeID: target.StoreId}
	if planner.countInZone(target, keptVoters) < sourceZoneCount {
		operation.reason = reasonZone
	}
	return operation
}

// canLeadRange excludes a replica with an apply lag, which would ignore a transfer that blocks the range's writes.
func (store *plannedStore) canLeadRange(descriptor *pb.RangeDescriptor) bool {
	return store.isAvailable && !health.HasApplyLag(store.Statistics, descriptor)
}

func (planner *planner) planLeaderTransfer(route *pb.RangeRoute) *operation {
	source := planner.findStore(route.LeaderStoreId)
	if source == nil {
		return nil
	}
	var target *plannedStore
	for _, replica := range route.Range.Replicas {
		store := planner.stores[replica.StoreId]
		if store.canLeadRange(route.Range) && isImbalanced(source.inKeyspace.LeaderCount, store.inKeyspace.LeaderCount, source.total.LeaderCount, store.total.LeaderCount) &&
			(target == nil || store.inKeyspace.LeaderCount < target.inKeyspace.LeaderCount) {
			target = store
		}
	}
	if target == nil {
		return nil
	}
	return &operation{reason: reasonBalanceLeader, storeID: target.StoreId}
}
