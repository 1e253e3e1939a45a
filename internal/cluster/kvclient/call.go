package kvclient

import (
	"context"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// rangeCall is one request to the leader of a range, through all its attempts.
type rangeCall struct {
	target       routingKey
	buildRequest func(route) *pb.KVRequest
	state        retryState
	// asksFollower marks a linearizable read whose leader the client confirms itself.
	asksFollower bool

	// The remaining fields describe the current attempt. request is nil between attempts.
	request *pb.KVRequest
	route   route
	storeID uint64
	ctx     context.Context //nolint:containedctx // Ends with the attempt.
	cancel  context.CancelFunc
	// started is set if request has been sent.
	started startedRequest
}

// startedRequest is a call of Transport.SendKV in progress. Exactly one method must be called, once.
type startedRequest interface {
	// waitForResponse takes the context of the call.
	waitForResponse(ctx context.Context) (*pb.KVResponse, error)
	// pollResponse returns nil unless the response arrives within timeout.
	pollResponse(timeout time.Duration) *pb.KVResponse
}

// backgroundRequest implements startedRequest for any Transport.
type backgroundRequest struct {
	kvResult
	runtime  concurrency.Runtime
	finished concurrency.Event
}

func (request *backgroundRequest) waitForResponse(ctx context.Context) (*pb.KVResponse, error) {
	if err := request.finished.Wait(context.WithoutCancel(ctx)); err != nil {
		return nil, err
	}
	return request.response, request.err
}

func (request *backgroundRequest) pollResponse(timeout time.Duration) *pb.KVResponse {
	ctx, cancel := request.runtime.WithTimeout(context.Background(), timeout)
	defer cancel()
	if request.finished.Wait(ctx) != nil {
		return nil
	}
	return request.response
}

func (client *Client) startRequest(ctx context.Context, storeID uint64, request *pb.KVRequest) startedRequest {
	if network, isNetwork := client.transport.(*networkTransport); isNetwork && ctx.Err() == nil {
		return network.getStream(storeID).startCall(ctx, request)
	}
	started := &backgroundRequest{runtime: client.runtime, finished: client.runtime.NewEvent()}
	client.runtime.Go(func() {
		started.response, started.err = client.transport.SendKV(ctx, storeID, request)
		started.finished.Set()
	})
	return started
}

// sendRequest sends the request that buildRequest makes for the current route of target to the
// range's leader, and returns the first response that is not a rejection.
func (client *Client) sendRequest(ctx context.Context, target routingKey, buildRequest func(route) *pb.KVRequest) (*pb.KVResponse, error) {
	return client.finishCall(ctx, &rangeCall{target: target, buildRequest: buildRequest})
}

// startAttempt builds the next request. Unless isSentNow is set, finishAttempt sends it.
func (client *Client) startAttempt(ctx context.Context, call *rangeCall, isSentNow bool) (err error) {
	if call.route, err = client.locateRange(ctx, call.target, pointLookupLimit); err != nil {
		return err
	}
	call.storeID = client.health.selectLeader(call.route, &call.state)
	call.request = call.buildRequest(call.route)
	call.request.Header = call.route.descriptor.MakeHeader()
	client.reportOutage(ctx, call)
	if call.ctx, call.cancel = client.runtime.WithTimeout(ctx, call.state.getTimeout(kvAttemptTimeout)); isSentNow {
		call.started = client.startRequest(call.ctx, call.storeID, call.request)
	}
	return nil
}

func (client *Client) finishAttempt(call *rangeCall) (*pb.KVResponse, error) {
	defer call.cancel()
	request, started := call.request, call.started
	if call.request, call.started = nil, nil; started != nil {
		return started.waitForResponse(call.ctx)
	}
	if call.asksFollower {
		if response, isConfirmed, err := client.tryConfirmedRead(call, request); isConfirmed || err != nil {
			return response, err
		}
	}
	return client.transport.SendKV(call.ctx, call.storeID, request)
}

// abandonAttempt discards the response to a request that has been sent.
func (call *rangeCall) abandonAttempt() {
	call.cancel()
	call.started.pollResponse(0)
}

// finishCall returns the first response that is not a rejection. The call may then be used again.
func (client *Client) finishCall(ctx context.Context, call *rangeCall) (*pb.KVResponse, error) {
	for state := &call.state; ; {
		if call.request == nil {
			if err := client.startAttempt(ctx, call, false); err != nil {
				return nil, err
			}
		}
		response, err := client.finishAttempt(call)
		client.recordAttempt(ctx, call.storeID, err)
		if err == nil {
			if response.Error == nil {
				client.health.recordRangeResult(call.route.descriptor.RangeId, nil)
				client.recordLeader(call.route, call.storeID)
				client.recordStoreReport(call.storeID, response)
				*state = retryState{}
				return response, nil
			}
			err = response.Error
		}
		if ctx.Err() == nil {
			client.health.recordRangeResult(call.route.descriptor.RangeId, err)
		}
		needsBackoff, err := client.prepareRetry(ctx, state, failedAttempt{target: call.target, route: call.route, storeID: call.storeID, err: err})
		if err != nil {
			return nil, err
		}
		if needsBackoff {
			state.backoff.Limit = min(time.Duration(state.failureCount)*kvBackoffStep, kvBackoffLimit)
			if pb.GetErrorCode(state.cause) == pb.ErrorCode_ERROR_CODE_OVERLOADED {
				state.backoff.Limit = overloadBackoffLimit
			}
			// If ctx ends, the next attempt fails and reports it together with the range.
			_ = client.waitForBackoff(ctx, &state.backoff, state.cause)
		}
	}
}
