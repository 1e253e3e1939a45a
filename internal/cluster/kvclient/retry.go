package kvclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// immediateRetryLimit allows one attempt per replica before the first backoff.
	immediateRetryLimit = 3
	// maxTimeoutDoublingCount lets a slow request complete on a later attempt.
	maxTimeoutDoublingCount = 4
)

// retryState is the history of one request since it last made progress.
type retryState struct {
	backoff      concurrency.Backoff
	failureCount int
	// cause is the last failure that brought no newer descriptor.
	cause          error
	timeoutCount   int
	avoidedStoreID uint64
	// isIngest and staleEpochCount serve the comparison that faults.ImmediateRetry selects.
	isIngest        bool
	staleEpochCount int
}

func (state *retryState) getTimeout(initialTimeout time.Duration) time.Duration {
	return initialTimeout << min(state.timeoutCount, maxTimeoutDoublingCount)
}

// failedAttempt describes an attempt that a store rejected or did not answer.
type failedAttempt struct {
	target  routingKey
	route   route
	storeID uint64
	err     error
}

// prepareRetry learns from a failed attempt. It returns whether to back off before the next one, or
// an error if there must be none.
func (client *Client) prepareRetry(ctx context.Context, state *retryState, attempt failedAttempt) (needsBackoff bool, err error) {
	rejection, isRejection := errors.AsType[*pb.Error](attempt.err)
	code := rejection.GetCode()
	failedAttemptCounter.WithLabelValues(code.String()).Inc()
	if isRejection && !isRetryable(code) {
		if code == pb.ErrorCode_ERROR_CODE_STALE_TOKEN {
			getCounters(ctx).StaleTokenCount.Add(1)
		}
		return false, attempt.err
	}
	if ctx.Err() != nil {
		return false, makeInterruptedError(ctx, fmt.Errorf("range_id=%d store_id=%d: %w",
			attempt.route.descriptor.RangeId, attempt.storeID, attempt.err))
	}
	client.UpdateRoutes(rejection.GetRoutes())
	isRoutingError := code == pb.ErrorCode_ERROR_CODE_STALE_EPOCH || code == pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND
	if !client.hasNewDescriptor(attempt) && (isRoutingError || state.failureCount >= immediateRetryLimit-1) {
		if err := client.refreshRoute(ctx, attempt.target); err != nil {
			return false, err
		}
	}
	if faults.IsDisabled(faults.ImmediateRetry) && code == pb.ErrorCode_ERROR_CODE_STALE_EPOCH && state.isIngest {
		backoffCounter.WithLabelValues(code.String()).Inc()
		_ = concurrency.Sleep(ctx, client.runtime, 2*time.Second<<min(state.staleEpochCount, 3))
		state.staleEpochCount++
	}
	if client.hasNewDescriptor(attempt) {
		if code == pb.ErrorCode_ERROR_CODE_STALE_EPOCH {
			getCounters(ctx).StaleEpochCount.Add(1)
		}
		state.failureCount, state.avoidedStoreID = 0, 0
		return false, nil
	}
	// The descriptor is still the newest known, so this replica lags, is not the leader or is down.
	if code == pb.ErrorCode_ERROR_CODE_STALE_EPOCH {
		state.cause = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the replica on store_id=%d lags: %v", attempt.storeID, attempt.err)
	} else {
		state.cause = attempt.err
	}
	state.failureCount++
	state.avoidedStoreID = attempt.storeID
	if errors.Is(attempt.err, context.DeadlineExceeded) {
		state.timeoutCount++
	}
	if code == pb.ErrorCode_ERROR_CODE_OVERLOADED {
		state.avoidedStoreID = 0
		return true, nil
	}
	return state.failureCount > immediateRetryLimit, nil
}

func isRetryable(code pb.ErrorCode) bool {
	switch code {
	case pb.ErrorCode_ERROR_CODE_STALE_EPOCH, pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND,
		pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		pb.ErrorCode_ERROR_CODE_STALE_SEQUENCE:
		return true
	default:
		return false
	}
}

func (client *Client) hasNewDescriptor(attempt failedAttempt) bool {
	current, isFound := client.cache.findRoute(attempt.target)
	return isFound && !isSameDescriptor(current, attempt.route)
}

// recordAttempt updates the store's health from the result of a Transport call under ctx.
func (client *Client) recordAttempt(ctx context.Context, storeID uint64, err error) {
	if _, isRejection := errors.AsType[*pb.Error](err); err == nil || isRejection {
		client.health.recordResponse(storeID)
	} else if ctx.Err() == nil {
		client.health.recordFailure(storeID)
		client.recordStall()
	}
}

func (client *Client) recordStall() { client.stallUptime.Store(int64(client.runtime.GetUptime())) }

// HasStalledWithin reports whether a request has found a store unreachable, or a range unavailable or overloaded, in the last duration.
func (client *Client) HasStalledWithin(duration time.Duration) bool {
	stallUptime := time.Duration(client.stallUptime.Load())
	return stallUptime != 0 && client.runtime.GetUptime()-stallUptime < duration
}

func (client *Client) recordLeader(used route, storeID uint64) {
	if used.leaderStoreID != storeID {
		client.cache.updateRoute(used, func(cached *routeState) { cached.leaderStoreID = storeID })
	}
}

func (client *Client) waitForBackoff(ctx context.Context, backoff *concurrency.Backoff, cause error) error {
	backoffCounter.WithLabelValues(pb.GetErrorCode(cause).String()).Inc()
	getCounters(ctx).BackoffCount.Add(1)
	client.recordStall()
	if handleStall, isSet := ctx.Value(stallHandlerKey{}).(func()); isSet && pb.GetErrorCode(cause) != pb.ErrorCode_ERROR_CODE_OVERLOADED {
		handleStall()
	}
	return backoff.Wait(ctx, client.runtime)
}

// makeInterruptedError wraps ctx.Err(). The last failure is only text, because its code does not
// describe the outcome of earlier attempts.
func makeInterruptedError(ctx context.Context, lastFailure error) error {
	return fmt.Errorf("%w (last failure: %s)", ctx.Err(), lastFailure.Error())
}
