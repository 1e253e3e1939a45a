package kvclient

import (
	"context"

	"rangefill/internal/rpc/pb"
)

const listedRouteCount = 4096

// VisitRoutes calls visit for the routes of span that the directory knows, in key order. It does not cache them. They may be
// stale, and need not tile span.
func (client *Client) VisitRoutes(ctx context.Context, span *pb.Span, visit func(*pb.RangeRoute)) error {
	for !span.IsEmpty() {
		response, err := client.transport.LookupRanges(ctx, &pb.LookupRangesRequest{Span: span, Limit: listedRouteCount, IsFollowerAllowed: true})
		if err != nil || len(response.Ranges) == 0 {
			return err
		}
		for _, report := range response.Ranges {
			visit(report.Route)
		}
		span = &pb.Span{StartKey: response.Ranges[len(response.Ranges)-1].Route.Range.Span.EndKey, EndKey: span.EndKey}
	}
	return nil
}

// prefetchStartRoutes makes at most one lookup, for the uncached routes of the start keys of the first spans.
func (client *Client) prefetchStartRoutes(ctx context.Context, spans []*pb.Span) {
	var startKeys [][]byte
	for _, span := range spans[:min(len(spans), maxWindowRangeCount)] {
		if _, isCached := client.cache.findRoute(routingKey{key: span.StartKey}); !isCached {
			startKeys = append(startKeys, span.StartKey)
		}
	}
	if len(startKeys) > 1 {
		request := routingKey{key: startKeys[0]}.makeLookupRequest(1)
		request.FurtherKeys, request.IsFollowerAllowed = startKeys[1:], true
		// The lookup of each range reports an error.
		_, _ = client.fetchRoutes(ctx, lookupTimeout, request)
	}
}

// SetLocalStores makes scans prefer the replicas on the stores for which isLocal is true. isLocal must not block.
func (client *Client) SetLocalStores(isLocal func(storeID uint64) bool) {
	client.health.mutex.Lock()
	defer client.health.mutex.Unlock()
	client.health.isStoreLocal = isLocal
}
