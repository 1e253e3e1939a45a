package kvclient

import (
	"context"

	"rangefill/internal/rpc/pb"
)

// StartDeferredResolve is ResolveKeysLazily for keys of one range whose commit must not be lost. It does not block if that
// range's route is cached. The caller must call waitUntilDurable, which repeats the request as ResolveKeys does.
func (client *Client) StartDeferredResolve(ctx context.Context, request *pb.ResolveRequest) (waitUntilDurable func() error) {
	isFirstAttempt := true
	operation := &KeyOperation{Keys: request.Keys, BuildRequest: func(first, end int) *pb.KVRequest {
		resolve := makeResolveRequest(request, request.Keys[first:end])
		resolve.IsDeferred, isFirstAttempt = isFirstAttempt, false
		return resolve
	}}
	batch := operation.newBatch(0, len(request.Keys))
	if _, isCached := client.cache.findRoute(batch.target); isCached {
		// finishKeyBatch repeats a failed start.
		_ = client.startAttempt(ctx, &batch.rangeCall, true)
	}
	return func() error { return client.finishKeyBatch(ctx, operation, batch) }
}
