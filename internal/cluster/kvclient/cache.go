package kvclient

import (
	"bytes"
	"sync"
	"time"

	"github.com/google/btree"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// maxCachedRouteCount bounds the routes that dropped keyspaces leave behind.
	maxCachedRouteCount = 1 << 20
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

// cacheItem is small because the tree copies two items for each comparison.
type cacheItem struct {
	startKey []byte
	route    *route
}

// rangeCache holds disjoint routes. For each key, the descriptor with the highest epoch wins.
type rangeCache struct {
	mutex  sync.RWMutex
	routes *btree.BTreeG[cacheItem]
}

func newRangeCache() *rangeCache {
	return &rangeCache{routes: btree.NewG(16, func(left, right cacheItem) bool {
		return bytes.Compare(left.startKey, right.startKey) < 0
	})}
}

func (cache *rangeCache) findRoute(target routingKey) (result route, isFound bool) {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	cache.routes.DescendLessOrEqual(cacheItem{startKey: target.key}, func(candidate cacheItem) bool {
		if target.isEndKey && bytes.Equal(candidate.startKey, target.key) {
			return true
		}
		order := bytes.Compare(target.key, candidate.route.endKey)
		result, isFound = *candidate.route, order < 0 || (target.isEndKey && order == 0)
		return false
	})
	return result, isFound
}

// insertRoute records hint for the keys that have no newer descriptor. Zero values of rowCount and
// refreshTime keep the previous ones of the same descriptor.
func (cache *rangeCache) insertRoute(hint *pb.RangeRoute, rowCount uint64, refreshTime time.Time) {
	span := hint.GetRange().GetSpan()
	if span.IsEmpty() || len(hint.Range.Replicas) == 0 {
		return
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.routes.Len() > maxCachedRouteCount {
		cache.routes.Clear(false)
	}
	inserted := route{descriptor: hint.Range, leaderStoreID: hint.LeaderStoreId, rowCount: rowCount, refreshTime: refreshTime}
	var additions []route
	addRoute := func(addition route, startKey, endKey []byte) {
		if bytes.Compare(startKey, endKey) < 0 {
			addition.startKey, addition.endKey = startKey, endKey
			additions = append(additions, addition)
		}
	}
	nextKey := span.StartKey
	for _, existing := range cache.listOverlappingRoutes(span) {
		if existing.descriptor.Epoch > hint.Range.Epoch {
			addRoute(inserted, nextKey, existing.startKey)
			nextKey = existing.endKey
			continue
		}
		if existing.descriptor.RangeId == hint.Range.RangeId && rowCount == 0 {
			inserted.rowCount = existing.rowCount
		}
		if existing.descriptor.Epoch == hint.Range.Epoch && refreshTime.IsZero() {
			inserted.refreshTime = existing.refreshTime
		}
		cache.routes.Delete(cacheItem{startKey: existing.startKey})
		addRoute(existing, existing.startKey, span.StartKey)
		addRoute(existing, span.EndKey, existing.endKey)
	}
	addRoute(inserted, nextKey, span.EndKey)
	for _, addition := range additions {
		cache.routes.ReplaceOrInsert(cacheItem{startKey: addition.startKey, route: &addition})
	}
}

func (cache *rangeCache) listOverlappingRoutes(span *pb.Span) []route {
	var overlapping []route
	cache.routes.DescendLessOrEqual(cacheItem{startKey: span.StartKey}, func(candidate cacheItem) bool {
		if bytes.Compare(candidate.startKey, span.StartKey) < 0 && bytes.Compare(span.StartKey, candidate.route.endKey) < 0 {
			overlapping = append(overlapping, *candidate.route)
		}
		return false
	})
	cache.routes.AscendRange(cacheItem{startKey: span.StartKey}, cacheItem{startKey: span.EndKey}, func(candidate cacheItem) bool {
		overlapping = append(overlapping, *candidate.route)
		return true
	})
	return overlapping
}

// updateRoute applies update to the cached copy of previous, if it still has the same descriptor.
func (cache *rangeCache) updateRoute(previous route, update func(*route)) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if current, isFound := cache.routes.Get(cacheItem{startKey: previous.startKey}); isFound && isSameDescriptor(*current.route, previous) {
		update(current.route)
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
