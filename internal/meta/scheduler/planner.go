package scheduler

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/placement"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

const (
	// abandonedMoveAge is the time after which an unchanged learner or joint configuration is finished.
	abandonedMoveAge = 15 * time.Second
	// balanceCooldown keeps balancing away from a range that has just changed.
	balanceCooldown = 5 * time.Second
	// maxPendingPerStore bounds the planned operations that one store executes or receives. Each level
	// of urgency above urgencyRoutine adds as many, so that no repair is kept out by less urgent work.
	maxPendingPerStore = 64
	maxSplitPartCount  = 64
)

// reason says why an operation was planned. It is a metric label.
type reason string

const (
	reasonFinishMove     reason = "finish_move"
	reasonRepair         reason = "repair"
	reasonZone           reason = "zone"
	reasonDiskSpace      reason = "disk_space"
	reasonSplit          reason = "split"
	reasonMerge          reason = "merge"
	reasonSplitLoad      reason = "split_load"
	reasonSplitShard     reason = "split_shard"
	reasonSpreadLoad     reason = "spread_load"
	reasonBalanceReplica reason = "balance_replicas"
	reasonBalanceLeader  reason = "balance_leaders"
)

// operation is a split (partCount or splitKey), a merge with rightRoute, a leader transfer or a move to voters.
type operation struct {
	reason     reason
	route      *pb.RangeRoute
	rightRoute *pb.RangeRoute
	partCount  int
	splitKey   []byte
	voters     []uint64
	// storeID bears the work: the receiver of the replica or leadership, or the leader that splits.
	storeID uint64
	// sourceStoreID is the store that a move for reasonDiskSpace relieves.
	sourceStoreID uint64
	// senderStoreID, unless 0, receives the leadership before a move, so that no damaged store sends the snapshot.
	senderStoreID uint64
	repairUrgency urgency
}

func (operation *operation) getUrgency() urgency {
	if operation.reason == reasonBalanceReplica || operation.reason == reasonBalanceLeader {
		return urgencyBalancing
	}
	return max(operation.repairUrgency, urgencyRoutine)
}

func (operation *operation) isLeaderTransfer() bool {
	return operation.reason == reasonBalanceLeader || operation.reason == reasonSpreadLoad
}

func (operation *operation) listRangeIDs() []uint64 {
	if operation.rightRoute != nil {
		return []uint64{operation.route.Range.RangeId, operation.rightRoute.Range.RangeId}
	}
	return []uint64{operation.route.Range.RangeId}
}

type storeLoad struct {
	directory.StoreLoad
	// RequestRate is that of the busy ranges that the store leads.
	RequestRate int
}

type plannedStore struct {
	registry.Store
	zone         unique.Handle[string]
	copysetIndex int
	isAvailable  bool
	pendingCount int
	total        storeLoad
	// inKeyspace is the load from the keyspace being planned.
	inKeyspace storeLoad
}

// planner makes one pass over the ranges that its selector chooses. It performs no I/O and reads no clock.
//
// A balancing step either lowers the variance within a keyspace, or leaves it and lowers the
// variance of the totals. So balancing ends, and never undoes itself.
type planner struct {
	options Options
	now     time.Time
	// pending holds the operations by range id that the directory may not show yet. They count as done.
	pending       map[uint64]*operation
	shouldBalance bool
	// rangeLoads holds the busy ranges by id.
	rangeLoads map[uint64]*pb.RangeLoad
	// selector outlives the pass.
	selector *rangeSelector
	// busyTimes outlives the pass. It holds, by range id, when a range was last busy.
	busyTimes     map[uint64]time.Time
	getMergeLimit func(keyspaceID uint32) uint64
	// shardCounts holds the sharded keyspaces by id.
	shardCounts map[uint32]uint32

	// unselectedLoads are those of the ranges that this pass does not examine.
	unselectedLoads directory.KeyspaceLoads
	// stores is indexed by store id. Ids are dense and start at 1.
	stores          []*plannedStore
	availableStores []*plannedStore
	// slowStores would be available if they were faster.
	slowStores         []*plannedStore
	copysets           placement.Copysets
	availableByCopyset [][]*plannedStore
	hasSeveralZones    bool
	operations         []*operation
	// isPlanningLastRanges is true while the stores' inKeyspace counts only the last range of each shard.
	isPlanningLastRanges bool
	// hasDeferredWork is true if a later pass may find work even though nothing changes.
	hasDeferredWork bool
	// The lowest replica counts among availableStores let most ranges skip the search for a target.
	minReplicaCount, minKeyspaceReplicaCount int
}

func (planner *planner) planOperations(ranges *directory.Directory, stores []registry.Store) {
	planner.rangeLoads = collectRangeLoads(stores)
	planner.updateBusyTimes()
	planner.copysets = placement.ComputeCopysets(registry.ListAddresses(stores))
	planner.availableByCopyset = make([][]*plannedStore, planner.copysets.GetCount())
	planner.stores = make([]*plannedStore, len(stores)+1)
	for _, store := range stores {
		planned := &plannedStore{
			Store: store, zone: unique.Make(store.Zone), copysetIndex: planner.copysets.GetIndex(store.StoreId),
			isAvailable: store.Statistics != nil && placement.CanReceiveReplicas(store.StoreAddress, store.Statistics),
		}
		planner.stores[store.StoreId] = planned
		if planned.isAvailable {
			planner.availableStores = append(planner.availableStores, planned)
			planner.availableByCopyset[planned.copysetIndex] = append(planner.availableByCopyset[planned.copysetIndex], planned)
			planner.hasSeveralZones = planner.hasSeveralZones || planned.Zone != planner.availableStores[0].Zone
		} else if store.Statistics != nil && placement.CanHoldReplicas(store.StoreAddress, store.Statistics) && !store.Statistics.IsDatabaseDamaged {
			planner.slowStores = append(planner.slowStores, planned)
		}
	}
	for _, operation := range planner.pending {
		planner.stores[operation.storeID].pendingCount++
	}
	var selected []*directory.Entry
	selected, planner.unselectedLoads = planner.selector.selectRanges(ranges, planner)
	totals := planner.unselectedLoads.SumByStore()
	for _, store := range planner.stores[1:] {
		store.total.StoreLoad = totals[store.StoreId]
	}
	var keyspaces [][]*directory.Entry
	for _, entry := range selected {
		if slices.ContainsFunc(entry.GetRange().Replicas, func(replica *pb.Replica) bool { return planner.findStore(replica.StoreId) == nil }) {
			continue // The store registered after the list was taken.
		}
		if len(keyspaces) == 0 || keyspaces[len(keyspaces)-1][0].GetKeyspaceID() != entry.GetKeyspaceID() {
			keyspaces = append(keyspaces, nil)
		}
		keyspaces[len(keyspaces)-1] = append(keyspaces[len(keyspaces)-1], entry)
		planner.addLoad(entry, 1, func(store *plannedStore) *storeLoad { return &store.total })
	}
	planner.planRequiredChanges(keyspaces)
	if !planner.shouldBalance {
		planner.hasDeferredWork = true
		return
	}
	planner.planDiskMoves(keyspaces)
	for _, entries := range keyspaces {
		planner.planMerges(entries)
		planner.planKeyspaceBalancing(entries)
	}
}

// findStore returns nil for id 0 and for a store that is not listed.
func (planner *planner) findStore(storeID uint64) *plannedStore {
	if storeID >= uint64(len(planner.stores)) {
		return nil
	}
	return planner.stores[storeID]
}

// addLoad adds sign times the range, as it will be after its pending operation, to the selected loads.
func (planner *planner) addLoad(entry *directory.Entry, sign int, selectLoad func(*plannedStore) *storeLoad) {
	leaderStoreID := entry.Report.Route.LeaderStoreId
	operation := planner.pending[entry.GetRange().RangeId]
	if operation != nil && operation.isLeaderTransfer() {
		leaderStoreID = operation.storeID
	}
	if leader := planner.findStore(leaderStoreID); leader != nil {
		selectLoad(leader).LeaderCount += sign
		selectLoad(leader).RequestRate += sign * int(planner.rangeLoads[entry.GetRange().RangeId].GetRequestsPerSecond())
	}
	if operation != nil && operation.voters != nil {
		for _, storeID := range operation.voters {
			selectLoad(planner.stores[storeID]).ReplicaCount += sign
		}
		return
	}
	for _, replica := range entry.GetRange().Replicas {
		selectLoad(planner.stores[replica.StoreId]).ReplicaCount += sign
	}
}

func (planner *planner) planKeyspace(entries []*directory.Entry, planRange func(*directory.Entry) *operation) {
	selectTotal := func(store *plannedStore) *storeLoad { return &store.total }
	selectKeyspace := func(store *plannedStore) *storeLoad { return &store.inKeyspace }
	var unselectedLoads map[uint64]directory.StoreLoad
	if len(entries) > 0 && !planner.isPlanningLastRanges {
		unselectedLoads = planner.unselectedLoads[entries[0].GetKeyspaceID()]
	}
	for _, store := range planner.stores[1:] {
		store.inKeyspace = storeLoad{StoreLoad: unselectedLoads[store.StoreId]}
	}
	for _, entry := range entries {
		planner.addLoad(entry, 1, selectKeyspace)
	}
	planner.updateMinimums()
	for _, entry := range entries {
		if planner.pending[entry.GetRange().RangeId] != nil {
			continue
		}
		operation := planRange(entry)
		if operation == nil || !planner.hasLiveQuorum(entry.GetRange()) {
			continue
		}
		store := planner.stores[operation.storeID]
		if store.pendingCount >= maxPendingPerStore*int(max(operation.getUrgency(), urgencyRoutine)) {
			continue
		}
		store.pendingCount++
		if operation.route = entry.Report.Route; operation.voters != nil {
			operation.senderStoreID = planner.chooseSnapshotSender(operation.route)
		}
		planner.addLoad(entry, -1, selectTotal)
		planner.addLoad(entry, -1, selectKeyspace)
		planner.pending[entry.GetRange().RangeId] = operation
		planner.addLoad(entry, 1, selectTotal)
		planner.addLoad(entry, 1, selectKeyspace)
		planner.operations = append(planner.operations, operation)
		planner.updateMinimums()
	}
}

func (planner *planner) updateMinimums() {
	for index, store := range planner.availableStores {
		if index == 0 || store.total.ReplicaCount < planner.minReplicaCount {
			planner.minReplicaCount = store.total.ReplicaCount
		}
		if index == 0 || store.inKeyspace.ReplicaCount < planner.minKeyspaceReplicaCount {
			planner.minKeyspaceReplicaCount = store.inKeyspace.ReplicaCount
		}
	}
}

func (planner *planner) hasLiveQuorum(descriptor *pb.RangeDescriptor) bool {
	return descriptor.HasQuorum(func(member *pb.Replica) bool { return planner.stores[member.StoreId].IsAlive })
}

// isLeaving reports whether a store's replicas must be replaced.
func (planner *planner) isLeaving(storeID uint64) bool {
	return planner.stores[storeID].IsLost || planner.stores[storeID].IsDraining
}

// planRequiredChange finishes a move, restores the replica count, or splits.
func (planner *planner) planRequiredChange(entry *directory.Entry) *operation {
	descriptor := entry.GetRange()
	if rangeadmin.IsMoving(descriptor) {
		if planner.now.Sub(entry.ChangeTime) < abandonedMoveAge {
			planner.hasDeferredWork = true
			return nil
		}
		voters := rangeadmin.ListVoters(descriptor)
		return &operation{reason: reasonFinishMove, voters: voters, storeID: voters[0]}
	}
	if len(descriptor.Replicas) != planner.options.ReplicaCount ||
		slices.ContainsFunc(descriptor.Replicas, func(replica *pb.Replica) bool { return planner.isLeaving(replica.StoreId) }) {
		if operation := planner.planRepair(descriptor); operation != nil {
			return operation
		}
	}
	if planner.findStore(entry.Report.Route.LeaderStoreId) != nil {
		return cmp.Or(planner.planShardSplit(entry), planner.options.planSizeSplit(entry.Report))
	}
	return nil
}

func countTrue(value bool) int {
	if value {
		return 1
	}
	return 0
}

// countInZone returns the number of storeIDs in the zone of store.
func (planner *planner) countInZone(store *plannedStore, storeIDs []uint64) (count int) {
	for _, storeID := range storeIDs {
		count += countTrue(planner.stores[storeID].zone == store.zone)
	}
	return count
}

func compareReplicaCounts(left, right *plannedStore) int {
	return cmp.Or(left.inKeyspace.ReplicaCount-right.inKeyspace.ReplicaCount, left.total.ReplicaCount-right.total.ReplicaCount)
}

// chooseTarget returns the acceptable store that shares a zone with the fewest of keptVoters, or nil. Among
// those, it prefers one that is not distant, and then the least by compareStores.
func (planner *planner) chooseTarget(descriptor *pb.RangeDescriptor, keptVoters []uint64, compareStores func(left, right *plannedStore) int, isAcceptable func(*plannedStore) bool) *plannedStore {
	return planner.chooseTargetAmong(planner.availableStores, descriptor, keptVoters, compareStores, isAcceptable)
}

func (planner *planner) chooseTargetAmong(candidates []*plannedStore, descriptor *pb.RangeDescriptor, keptVoters []uint64,
	compareStores func(left, right *plannedStore) int, isAcceptable func(*plannedStore) bool,
) (best *plannedStore) {
	var bestZoneCount, bestDistantCount int
	for _, store := range candidates {
		if descriptor.FindReplica(store.StoreId) != nil || !isAcceptable(store) {
			continue
		}
		zoneCount, distantCount := planner.countInZone(store, keptVoters), countTrue(planner.isDistant(store, keptVoters))
		if best == nil || cmp.Or(zoneCount-bestZoneCount, distantCount-bestDistantCount, compareStores(store, best)) < 0 {
			best, bestZoneCount, bestDistantCount = store, zoneCount, distantCount
		}
	}
	return best
}
