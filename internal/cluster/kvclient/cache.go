package kvclient

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// cacheCapacityBytes holds about 3.5 million routes with integer keys.
	cacheCapacityBytes     = 512 << 20
	decodedDescriptorCount = 8192
)

// route is the newest known descriptor for the keys [startKey, endKey). These are only a part of
// the descriptor's span if a newer descriptor covers the rest; such a route is stale, but its
// replicas can name the successor before the directory does.
type route struct {
	startKey, endKey []byte
	descriptor       *pb.RangeDescriptor
	leaderStoreID    uint64
	// rowCount is the directory's estimate; 0 if unknown.
	rowCount    uint64
	refreshTime time.Time
}

func (route route) clipSpan(span *pb.Span) *pb.Span {
	return span.Intersect(&pb.Span{StartKey: route.startKey, EndKey: route.endKey})
}

// routingKey selects the range that holds key, or with isEndKey the range that holds the keys
// immediately before it.
type routingKey struct {
	key      []byte
	isEndKey bool
	// prefetchEndKey, if set, ends the following routes that a lookup also fetches.
	prefetchEndKey []byte
}

func (target routingKey) makeLookupRequest(limit uint32) *pb.LookupRangesRequest {
	keyspaceID := keys.GetKeyspaceID(target.key)
	if target.isEndKey && len(target.key) == keys.PrefixLength {
		keyspaceID--
	}
	span := keys.MakeKeyspaceSpan(keyspaceID)
	if target.isEndKey {
		span.EndKey = target.key
	} else {
		span.StartKey = target.key
	}
	if target.prefetchEndKey != nil {
		span.EndKey = target.prefetchEndKey
	}
	return &pb.LookupRangesRequest{Span: span, Limit: limit, IsReverse: target.isEndKey}
}

// rangeCache holds disjoint routes. For each key, the descriptor with the highest epoch wins.
type rangeCache struct {
	capacityBytes int
	mutex         sync.RWMutex
	routes        routeTable
	// decodedDescriptors is a direct-mapped cache by range id.
	decodedDescriptors [decodedDescriptorCount]atomic.Pointer[pb.RangeDescriptor]
}

func newRangeCache() *rangeCache {
	return &rangeCache{capacityBytes: cacheCapacityBytes}
}

func (cache *rangeCache) findRoute(target routingKey) (route, bool) {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	packed, isFound := cache.routes.findRoute(target)
	if !isFound {
		return route{}, false
	}
	decoded := &cache.decodedDescriptors[packed.rangeID%decodedDescriptorCount]
	descriptor := decoded.Load()
	if descriptor == nil || !packed.hasDescriptor(descriptor) {
		descriptor = &pb.RangeDescriptor{}
		_ = descriptor.UnmarshalVT(packed.encodedDescriptor) // insertRoute has encoded it.
		decoded.Store(descriptor)
	}
	return route{
		startKey: packed.startKey, endKey: packed.endKey, descriptor: descriptor,
		leaderStoreID: packed.leaderStoreID, rowCount: packed.rowCount, refreshTime: time.Unix(0, packed.refreshUnixNanoseconds),
	}, true
}

func (state *routeState) hasDescriptor(descriptor *pb.RangeDescriptor) bool {
	return state.rangeID == descriptor.RangeId && state.epoch == descriptor.Epoch
}

// insertRoute records hint for the keys that have no newer descriptor. Zero values of rowCount and
// refreshTime keep the previous ones of the same descriptor.
func (cache *rangeCache) insertRoute(hint *pb.RangeRoute, rowCount uint64, refreshTime time.Time) {
	span := hint.GetRange().GetSpan()
	encodedDescriptor, err := hint.GetRange().MarshalVT()
	if err != nil || span.IsEmpty() || len(hint.Range.Replicas) == 0 {
		return
	}
	inserted := packedRoute{
		routeState:        &routeState{rangeID: hint.Range.RangeId, epoch: hint.Range.Epoch, leaderStoreID: hint.LeaderStoreId, rowCount: rowCount},
		encodedDescriptor: encodedDescriptor,
	}
	if !refreshTime.IsZero() {
		inserted.refreshUnixNanoseconds = refreshTime.UnixNano()
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.routes.evictPages(cache.capacityBytes)
	var additions []packedRoute
	addRoute := func(source packedRoute, startKey, endKey []byte) {
		if bytes.Compare(startKey, endKey) < 0 {
			additions = append(additions, packedRoute{new(*source.routeState), startKey, endKey, source.encodedDescriptor})
		}
	}
	var obsoleteKeys [][]byte
	nextKey := span.StartKey
	for existing := range cache.routes.iterateRoutes(span.StartKey, span.EndKey) {
		if existing.epoch > inserted.epoch {
			addRoute(inserted, nextKey, existing.startKey)
			nextKey = existing.endKey
			continue
		}
		if existing.rangeID == inserted.rangeID && rowCount == 0 {
			inserted.rowCount = existing.rowCount
		}
		if existing.epoch == inserted.epoch && refreshTime.IsZero() {
			inserted.refreshUnixNanoseconds = existing.refreshUnixNanoseconds
		}
		obsoleteKeys = append(obsoleteKeys, existing.startKey)
		addRoute(existing, existing.startKey, span.StartKey)
		addRoute(existing, span.EndKey, existing.endKey)
	}
	addRoute(inserted, nextKey, span.EndKey)
	for _, startKey := range obsoleteKeys {
		cache.routes.deleteRoute(startKey)
	}
	for _, addition := range additions {
		cache.routes.insertRoute(addition)
	}
	cache.decodedDescriptors[inserted.rangeID%decodedDescriptorCount].Store(hint.Range)
}

// updateRoute applies update to the cached copy of previous, if it still has the same descriptor.
func (cache *rangeCache) updateRoute(previous route, update func(*routeState)) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if current, isFound := cache.routes.findRoute(routingKey{key: previous.startKey}); isFound && current.hasDescriptor(previous.descriptor) {
		update(current.routeState)
	}
}

func isSameDescriptor(left, right route) bool {
	return left.descriptor.RangeId == right.descriptor.RangeId && left.descriptor.Epoch == right.descriptor.Epoch
}

// UpdateRoutes adds routes from another source, such as a RangeAdmin response, to the cache.
func (client *Client) UpdateRoutes(routes []*pb.RangeRoute) {
	for _, hint := range routes {
		client.cache.insertRoute(hint, 0, time.Time{})
	}
}
