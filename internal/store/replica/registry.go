package replica

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// maxRouteCount limits the routes in a rejection.
const maxRouteCount = 64

// findReplica may be called from any goroutine.
func (manager *Manager) findReplica(rangeID uint64) *replica {
	manager.registryMutex.RLock()
	defer manager.registryMutex.RUnlock()
	return manager.replicas[rangeID]
}

// listReplicas may be called from any goroutine.
func (manager *Manager) listReplicas() []*replica {
	manager.registryMutex.RLock()
	defer manager.registryMutex.RUnlock()
	return slices.AppendSeq(make([]*replica, 0, len(manager.replicas)), maps.Values(manager.replicas))
}

// ListKeyspaceIDs returns the keyspaces in which the store has replicas.
func (manager *Manager) ListKeyspaceIDs() []uint32 {
	manager.registryMutex.RLock()
	defer manager.registryMutex.RUnlock()
	return slices.Sorted(maps.Keys(manager.keyspaceReplicaCounts))
}

// VisitStates implements Ranges.
func (manager *Manager) VisitStates(visit func(state *pb.RangeState, isLeader bool)) {
	for _, replica := range manager.listReplicas() {
		visit(replica.getPublishedState().state, replica.isLeader.Load())
	}
}

func (manager *Manager) registerReplica(added *replica) {
	manager.registryMutex.Lock()
	manager.replicas[added.rangeID] = added
	manager.replicasByKey.ReplaceOrInsert(added)
	manager.keyspaceReplicaCounts[keys.GetKeyspaceID(added.startKey)]++
	manager.registryMutex.Unlock()
	if added.hasUnfinishedChange() {
		added.wakeUp()
	}
}

func (manager *Manager) unregisterReplica(removed *replica) {
	manager.registryMutex.Lock()
	defer manager.registryMutex.Unlock()
	delete(manager.replicas, removed.rangeID)
	manager.replicasByKey.Delete(removed)
	keyspaceID := keys.GetKeyspaceID(removed.startKey)
	if manager.keyspaceReplicaCounts[keyspaceID]--; manager.keyspaceReplicaCounts[keyspaceID] == 0 {
		delete(manager.keyspaceReplicaCounts, keyspaceID)
	}
}

// listOverlappingReplicas returns at most limit replicas in key order. It may be called from any goroutine.
func (manager *Manager) listOverlappingReplicas(span *pb.Span, limit int) []*replica {
	manager.registryMutex.RLock()
	defer manager.registryMutex.RUnlock()
	first := &replica{startKey: span.StartKey}
	manager.replicasByKey.DescendLessOrEqual(first, func(candidate *replica) bool {
		if candidate.getPublishedState().state.Range.Span.ContainsKey(span.StartKey) {
			first = candidate
		}
		return false
	})
	var found []*replica
	manager.replicasByKey.AscendRange(first, &replica{startKey: span.EndKey}, func(candidate *replica) bool {
		found = append(found, candidate)
		return len(found) < limit
	})
	return found
}

func (manager *Manager) findReplicaByKey(key []byte) *replica {
	if found := manager.listOverlappingReplicas(&pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}, 1); len(found) > 0 {
		return found[0]
	}
	return nil
}

// findLeftNeighbour returns the replica whose span ends at key, or nil.
func (manager *Manager) findLeftNeighbour(key []byte) (left *replica) {
	manager.replicasByKey.DescendLessOrEqual(&replica{startKey: key}, func(candidate *replica) bool {
		if bytes.Equal(candidate.getDescriptor().Span.EndKey, key) {
			left = candidate
		}
		return bytes.Equal(candidate.startKey, key)
	})
	return left
}

// makeRoute may be called from any goroutine.
func (replica *replica) makeRoute() *pb.RangeRoute {
	return &pb.RangeRoute{Range: replica.getPublishedState().state.Range, LeaderStoreId: replica.leaderStoreHint.Load()}
}

// listRoutes returns the routes of the range and of the ranges last split from it. It may be
// called from any goroutine that does not hold viewMutex.
func (replica *replica) listRoutes() []*pb.RangeRoute {
	replica.viewMutex.Lock()
	span := &pb.Span{StartKey: replica.published.state.Range.Span.EndKey, EndKey: replica.formerEndKey}
	replica.viewMutex.Unlock()
	routes := []*pb.RangeRoute{replica.makeRoute()}
	if !span.IsEmpty() {
		for _, sibling := range replica.manager.listOverlappingReplicas(span, maxRouteCount-1) {
			routes = append(routes, sibling.makeRoute())
		}
	}
	return routes
}

// addRoutes completes a stale-epoch rejection. It may be called from any goroutine.
func (replica *replica) addRoutes(rejection *pb.Error) *pb.Error {
	if rejection.GetCode() == pb.ErrorCode_ERROR_CODE_STALE_EPOCH && len(rejection.Routes) == 0 {
		rejection.Routes = replica.listRoutes()
	}
	return rejection
}

// makeNotLeaderError names the leader only if the replica believes in one.
func (replica *replica) makeNotLeaderError() *pb.Error {
	rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "store_id=%d does not lead range_id=%d", replica.manager.config.StoreID, replica.rangeID)
	rejection.Routes = []*pb.RangeRoute{{Range: replica.getDescriptor()}}
	if replica.leaderID != 0 && replica.leaderID != replica.replicaID {
		rejection.Routes[0].LeaderStoreId = replica.findStoreID(replica.leaderID)
	}
	return rejection
}

// makeMissingRangeError explains why the store has no replica. It may be called from any goroutine.
func (manager *Manager) makeMissingRangeError(rangeID uint64) *pb.Error {
	rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND, "store_id=%d has no replica of range_id=%d", manager.config.StoreID, rangeID)
	tombstone, err := loadTombstone(manager.config.DB, rangeID)
	if tombstone == nil || err != nil {
		return rejection
	}
	if tombstone.Successor == nil {
		return makeDroppedError(tombstone.StartKey)
	}
	route := &pb.RangeRoute{Range: tombstone.Successor}
	if holder := manager.findReplicaByKey(tombstone.StartKey); holder != nil {
		if holderRoute := holder.makeRoute(); holderRoute.Range.Epoch >= route.Range.Epoch {
			route = holderRoute
		}
	}
	rejection.Routes = []*pb.RangeRoute{route}
	return rejection
}

func makeDroppedError(key []byte) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED, "keyspace_id=%d has been dropped", keys.GetKeyspaceID(key))
}

// loadTombstone returns nil if the range has none.
func loadTombstone(reader pebble.Reader, rangeID uint64) (*pb.RangeTombstone, error) {
	value, closer, err := reader.Get(raftlog.MakeTombstoneKey(rangeID))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil //nolint:nilnil // The getters of a nil tombstone permit every replica.
	}
	if err != nil {
		return nil, err
	}
	tombstone := &pb.RangeTombstone{}
	return tombstone, errors.Join(tombstone.UnmarshalVT(value), closer.Close())
}

// readTombstone is loadTombstone for the event loop.
func (manager *Manager) readTombstone(rangeID uint64) *pb.RangeTombstone {
	tombstone, err := loadTombstone(manager.config.DB, rangeID)
	requireSuccess(err)
	return tombstone
}
