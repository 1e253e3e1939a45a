package kvclient

import (
	"context"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Overload also fails attempts, but it does not fail all those to a store, or to a range, for this long.
const (
	minStoreOutageDuration = 2 * time.Second
	minRangeOutageDuration = 5 * time.Second
)

type outageHandlerKey struct{}

// WithOutageHandler returns a context under which the client calls handleOutage, on any goroutine, before it sends
// a request to a range that has been unavailable for seconds.
func WithOutageHandler(ctx context.Context, handleOutage func()) context.Context {
	return context.WithValue(ctx, outageHandlerKey{}, handleOutage)
}

// reportOutage lets a statement give up its admission slot and its locks before an attempt that is expected to fail.
func (client *Client) reportOutage(ctx context.Context, call *rangeCall) {
	if client.health.isInOutage(call) {
		concurrency.BeginWait(ctx)()
		if handleOutage, isSet := ctx.Value(outageHandlerKey{}).(func()); isSet {
			handleOutage()
		}
	}
}

func (health *storeHealth) isInOutage(call *rangeCall) bool {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	descriptor := call.route.descriptor
	if startUptime, isFailing := health.rangeFailureUptimes[descriptor.RangeId]; isFailing && health.runtime.GetUptime()-startUptime >= minRangeOutageDuration {
		return true
	}
	isUnresponsive := func(storeID uint64) bool {
		suspect, isPresent := health.suspects[storeID]
		return isPresent && health.runtime.GetUptime()-suspect.firstFailureUptime >= minStoreOutageDuration
	}
	// A store that gets no requests stays in suspects, so the followers alone prove nothing.
	if call.state.failureCount == 0 && !isUnresponsive(call.storeID) {
		return false
	}
	voterCount, responsiveCount := 0, 0
	for _, replica := range descriptor.Replicas {
		if replica.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER {
			continue
		}
		if voterCount++; !isUnresponsive(replica.StoreId) {
			responsiveCount++
		}
	}
	return 2*responsiveCount <= voterCount
}

// recordRangeResult takes the error of an attempt, or nil.
func (health *storeHealth) recordRangeResult(rangeID uint64, err error) {
	code := pb.GetErrorCode(err)
	isFailure := err != nil && (code == pb.ErrorCode_ERROR_CODE_UNSPECIFIED || isRetryable(code) && code != pb.ErrorCode_ERROR_CODE_OVERLOADED)
	health.mutex.Lock()
	defer health.mutex.Unlock()
	switch _, isFailing := health.rangeFailureUptimes[rangeID]; {
	case !isFailure:
		delete(health.rangeFailureUptimes, rangeID)
	case len(health.rangeFailureUptimes) > maxFailedRangeCount:
		// Merged and dropped ranges leave entries behind.
		clear(health.rangeFailureUptimes)
	case !isFailing:
		health.rangeFailureUptimes[rangeID] = health.runtime.GetUptime()
	}
}
