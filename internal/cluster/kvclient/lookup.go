package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	pointLookupLimit = 32
	spanLookupLimit  = 1024
	lookupTimeout    = 500 * time.Millisecond
	// refreshInterval limits the lookups that failures of one range cause.
	refreshInterval  = 20 * time.Millisecond
	holeBackoffLimit = 400 * time.Millisecond
	// maxFurtherKeyCount bounds the keys of one shared lookup.
	maxFurtherKeyCount = 1024
	// After prefetchMissCount misses in a keyspace, all its routes are fetched, at up to 20,000 per second.
	prefetchMissCount = 64
	prefetchInterval  = 50 * time.Millisecond
	prefetchTimeout   = 10 * time.Second
)

// sharedLookups keeps at most one point lookup in flight per keyspace. Those that arrive meanwhile
// share the next request, so the load on the directory does not grow with a backlog of statements.
type sharedLookups struct {
	isPrefetchEnabled bool
	mutex             sync.Mutex
	keyspaces         map[uint32]*keyspaceLookups
}

type keyspaceLookups struct {
	// batches holds the batch in flight, and then the waiting ones.
	batches   []*lookupBatch
	missCount int
}

type lookupBatch struct {
	keys [][]byte
	// limit is the number of routes to fetch from the least key on.
	limit uint32
	// isRepeated is true if a key's route has failed, or an earlier lookup has not found it.
	isRepeated bool
	isDone     concurrency.Event
	err        error
}

// EnablePrefetch makes the client fetch all routes of a keyspace in which it often misses. That suits
// a process that lives long and reads everywhere. It must be called before the first request.
func (client *Client) EnablePrefetch() *Client {
	client.lookups.isPrefetchEnabled = true
	return client
}

// lookupRoutes copies the route of target, and up to limit routes from there on, from the directory to
// the cache. It fails only if the keyspace is dropped: an unreachable directory is the same as a hole.
// A follower's copy may lag, so the meta leader is asked first if isRepeated.
func (client *Client) lookupRoutes(ctx context.Context, target routingKey, limit uint32, isRepeated bool) error {
	if limit > pointLookupLimit || target.isEndKey {
		request := target.makeLookupRequest(limit)
		request.IsFollowerPreferred = !isRepeated
		_, err := client.fetchRoutes(ctx, lookupTimeout, request)
		return err
	}
	if batch := client.joinLookupBatch(target.key, limit, isRepeated); batch.isDone.Wait(ctx) == nil {
		return batch.err
	}
	return nil
}

func (client *Client) joinLookupBatch(key []byte, limit uint32, isRepeated bool) *lookupBatch {
	lookups, keyspaceID := &client.lookups, keys.GetKeyspaceID(key)
	lookups.mutex.Lock()
	defer lookups.mutex.Unlock()
	state := cmp.Or(lookups.keyspaces[keyspaceID], &keyspaceLookups{})
	lookups.keyspaces[keyspaceID] = state
	if state.missCount++; state.missCount == prefetchMissCount && lookups.isPrefetchEnabled {
		client.runtime.Go(func() { client.prefetchKeyspace(keyspaceID, state) })
	}
	if count := len(state.batches); count <= 1 || len(state.batches[count-1].keys) > maxFurtherKeyCount {
		if state.batches = append(state.batches, &lookupBatch{isDone: client.runtime.NewEvent()}); count == 0 {
			client.runtime.Go(func() { client.sendLookupBatches(state) })
		}
	}
	batch := state.batches[len(state.batches)-1]
	if lookups.isPrefetchEnabled && state.missCount >= prefetchMissCount {
		limit = 1
	}
	batch.keys, batch.limit, batch.isRepeated = append(batch.keys, bytes.Clone(key)), max(batch.limit, limit), batch.isRepeated || isRepeated
	return batch
}

// sendLookupBatches runs until no batch waits.
func (client *Client) sendLookupBatches(state *keyspaceLookups) {
	client.lookups.mutex.Lock()
	defer client.lookups.mutex.Unlock()
	for ; len(state.batches) > 0; state.batches = slices.Delete(state.batches, 0, 1) {
		batch := state.batches[0]
		client.lookups.mutex.Unlock()
		slices.SortFunc(batch.keys, bytes.Compare)
		request := routingKey{key: batch.keys[0]}.makeLookupRequest(batch.limit)
		request.FurtherKeys, request.IsFollowerPreferred = slices.CompactFunc(batch.keys, bytes.Equal)[1:], !batch.isRepeated
		_, batch.err = client.fetchRoutes(context.Background(), lookupTimeout, request)
		batch.isDone.Set()
		client.lookups.mutex.Lock()
	}
}

// prefetchKeyspace reads from the meta followers, so that the leader's timestamps do not wait for it.
func (client *Client) prefetchKeyspace(keyspaceID uint32, state *keyspaceLookups) {
	for span := keys.MakeKeyspaceSpan(keyspaceID); !span.IsEmpty(); {
		reports, _ := client.fetchRoutes(context.Background(), prefetchTimeout, &pb.LookupRangesRequest{Span: span, Limit: spanLookupLimit, IsPrefetch: true})
		if len(reports) == 0 {
			client.lookups.mutex.Lock()
			state.missCount = 0
			client.lookups.mutex.Unlock()
			return
		}
		span = &pb.Span{StartKey: reports[len(reports)-1].Route.Range.Span.EndKey, EndKey: span.EndKey}
		_ = concurrency.Sleep(context.Background(), client.runtime, prefetchInterval)
	}
}

// fetchRoutes makes one lookup and caches its result. It fails only if the keyspace is dropped.
func (client *Client) fetchRoutes(ctx context.Context, timeout time.Duration, request *pb.LookupRangesRequest) ([]*pb.RangeReport, error) {
	lookupContext, cancel := client.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	request.IsFollowerAllowed = true
	response, err := client.transport.LookupRanges(lookupContext, request)
	now := client.runtime.Now()
	if err != nil && ctx.Err() == nil {
		client.lookupFailureTime.Store(&now)
	}
	if response.GetIsKeyspaceDropped() {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED, "keyspace_id=%d", keys.GetKeyspaceID(request.Span.StartKey))
	}
	for _, report := range response.GetRanges() {
		client.cache.insertRoute(report.Route, report.RowCount, now)
	}
	return response.GetRanges(), nil
}

// locateRange returns the route of target, waiting while the directory has a hole there.
func (client *Client) locateRange(ctx context.Context, target routingKey, lookupLimit uint32) (route, error) {
	backoff := concurrency.Backoff{Limit: holeBackoffLimit}
	for lookupCount := 0; ; lookupCount++ {
		if result, isFound := client.cache.findRoute(target); isFound {
			return result, nil
		}
		if lookupCount > 0 {
			// The routes beyond the hole are known, and retries must share their lookups.
			lookupLimit = 1
			cause := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the range directory has no range for key %x", target.key)
			if err := client.waitForBackoff(ctx, &backoff, cause); err != nil {
				return route{}, makeInterruptedError(ctx, cause)
			}
		}
		if err := client.lookupRoutes(ctx, target, lookupLimit, lookupCount > 0); err != nil {
			return route{}, err
		}
	}
}

// refreshRoute asks the directory about a route that failed, unless that was done very recently.
func (client *Client) refreshRoute(ctx context.Context, target routingKey) error {
	now := client.runtime.Now()
	if failureTime := client.lookupFailureTime.Load(); failureTime != nil && isRecent(now, *failureTime, 2*lookupTimeout) {
		return nil
	}
	current, isFound := client.cache.findRoute(target)
	if !isFound || isRecent(now, current.refreshTime, refreshInterval) {
		return nil
	}
	client.cache.updateRoute(current, func(cached *routeState) { cached.refreshUnixNanoseconds = now.UnixNano() })
	return client.lookupRoutes(ctx, target, pointLookupLimit, true)
}
