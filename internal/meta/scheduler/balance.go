package scheduler

import (
	"cmp"
	"slices"

	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/health"
	"rangefill/internal/meta/placement"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/rpc/pb"
)

// isImbalanced reports whether moving one unit from source to target is worthwhile. The thresholds
// are above the noise that random moves cause.
func (planner *planner) isImbalanced(sourceInKeyspace, targetInKeyspace, sourceTotal, targetTotal int) bool {
	if planner.isPlanningLastRanges {
		// The fullest store limits the inserts of all shards.
		return sourceInKeyspace-targetInKeyspace >= 2
	}
	return sourceInKeyspace-targetInKeyspace >= max(4, sourceInKeyspace/5) ||
		sourceInKeyspace > targetInKeyspace && sourceTotal-targetTotal >= max(3, sourceTotal/10)
}

func (planner *planner) hasSurplusOver(source, target *plannedStore) bool {
	return planner.isImbalanced(source.inKeyspace.ReplicaCount, target.inKeyspace.ReplicaCount, source.total.ReplicaCount, target.total.ReplicaCount)
}

// mayHaveSurplus is false only if hasSurplusOver is false for every available target.
func (planner *planner) mayHaveSurplus(source *plannedStore) bool {
	return planner.isImbalanced(source.inKeyspace.ReplicaCount, planner.minKeyspaceReplicaCount, source.total.ReplicaCount, planner.minReplicaCount)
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
	if operation == nil && (load == nil || planner.isPlanningLastRanges) {
		operation = planner.planLeaderTransfer(entry.Report.Route)
	}
	if operation != nil && planner.now.Sub(entry.ChangeTime) < balanceCooldown {
		planner.hasDeferredWork = true
		return nil
	}
	return operation
}

// moveSource is a store from which a replica could move.
type moveSource struct {
	store *plannedStore
	// zoneCount is the number of the range's other replicas in the store's zone.
	zoneCount int
}

// planReplicaMove tries every replica, since the zone of the fullest store may have no emptier one.
func (planner *planner) planReplicaMove(descriptor *pb.RangeDescriptor, sizeBytes uint64) *operation {
	sources := make([]moveSource, 0, placement.ReplicaCount)
	for _, replica := range descriptor.Replicas {
		source := moveSource{store: planner.stores[replica.StoreId]}
		for _, other := range descriptor.Replicas {
			source.zoneCount += countTrue(other != replica && planner.stores[other.StoreId].zone == source.store.zone)
		}
		sources = append(sources, source)
	}
	slices.SortStableFunc(sources, func(left, right moveSource) int {
		return cmp.Or(right.zoneCount-left.zoneCount, right.store.inKeyspace.ReplicaCount-left.store.inKeyspace.ReplicaCount,
			right.store.total.ReplicaCount-left.store.total.ReplicaCount)
	})
	for _, source := range sources {
		if operation := planner.planMoveFromSource(descriptor, sizeBytes, source.store, source.zoneCount); operation != nil {
			return operation
		}
	}
	return planner.planCopysetMove(descriptor, sizeBytes)
}

func (planner *planner) planMoveFromSource(descriptor *pb.RangeDescriptor, sizeBytes uint64, source *plannedStore, sourceZoneCount int) *operation {
	mayImproveZones := sourceZoneCount > 0 && planner.hasSeveralZones
	if !mayImproveZones && !planner.mayHaveSurplus(source) {
		return nil
	}
	keptVoters := slices.DeleteFunc(rangeadmin.ListVoters(descriptor), func(storeID uint64) bool { return storeID == source.StoreId })
	target := planner.chooseTarget(descriptor, keptVoters, compareReplicaCounts, func(store *plannedStore) bool {
		isBalancingStep := planner.hasSurplusOver(source, store) && planner.canBalanceTo(store, keptVoters)
		if !isBalancingStep && !mayImproveZones || !store.hasAmpleSpace(sizeBytes) {
			return false
		}
		zoneCount := planner.countInZone(store, keptVoters)
		return zoneCount < sourceZoneCount || zoneCount == sourceZoneCount && isBalancingStep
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
		if load := planner.rangeLoads[route.Range.RangeId]; load != nil && store.total.RequestRate+int(load.RequestsPerSecond) >= source.total.RequestRate {
			continue // planBusyRange could undo this transfer.
		}
		if store.canLeadRange(route.Range) && planner.isImbalanced(source.inKeyspace.LeaderCount, store.inKeyspace.LeaderCount, source.total.LeaderCount, store.total.LeaderCount) &&
			(target == nil || store.inKeyspace.LeaderCount < target.inKeyspace.LeaderCount) {
			target = store
		}
	}
	if target == nil {
		return nil
	}
	return &operation{reason: reasonBalanceLeader, storeID: target.StoreId}
}
