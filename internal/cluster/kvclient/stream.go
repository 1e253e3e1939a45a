package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

var errStoreSuspected = errors.New("the store answers no ping")

// kvResult is the outcome of one request.
type kvResult struct {
	response *pb.KVResponse
	err      error
}

// resultChannels holds empty channels with a capacity of 1.
var resultChannels = sync.Pool{New: func() any { return make(chan kvResult, 1) }}

// kvStream carries all KV requests to one store. A failed connection or a suspected store fails the waiting calls.
type kvStream struct {
	storeID uint64
	frames  *rpc.FrameClient
	monitor *rpc.PeerMonitor
	// prewriteCount calls of flushPrewrite await their response, and unflushedCount have followed the last flushRequests.
	prewriteCount, unflushedCount atomic.Int64
	// largePrewriteLock is a mutex with a cancellable wait, which admits large prewrites in order.
	largePrewriteLock chan struct{}

	mutex  sync.Mutex
	lastID uint64
	// calls holds the waiting callers by request id. Whoever removes one sends its only result.
	calls            map[uint64]chan kvResult
	stalledBulkCalls map[*bulkCall]bool
}

func (transport *networkTransport) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	stream := transport.getStream(storeID)
	if request.IsLazy {
		// A lazy request may be lost.
		_ = stream.frames.Queue(request)
		if request.GetReleaseRows() != nil {
			stream.frames.Flush()
		} else {
			stream.frames.FlushLazily()
		}
		return new(pb.KVResponse), nil
	}
	return stream.startCall(ctx, request).waitForResponse(ctx)
}

// streamCall implements startedRequest.
type streamCall struct {
	stream      *kvStream
	requestID   uint64
	results     chan kvResult
	isBatchable bool
}

func (stream *kvStream) startCall(ctx context.Context, request *pb.KVRequest) streamCall {
	results := resultChannels.Get().(chan kvResult)
	stream.mutex.Lock()
	stream.lastID++
	request.RequestId, stream.calls[stream.lastID] = stream.lastID, results
	stream.mutex.Unlock()
	if stream.monitor.ExpectResponse(); stream.monitor.IsSuspected() {
		stream.finishCall(request.RequestId, kvResult{err: stream.describeFailure(errStoreSuspected)})
	} else if err := stream.queueRequest(ctx, request); err != nil {
		stream.finishCall(request.RequestId, kvResult{err: cmp.Or(ctx.Err(), stream.describeFailure(err))})
	}
	// Other transactions may be queued behind the owner of a row lock.
	isBatchable := request.GetPrewrite() != nil && request.RowLockOwner == 0
	switch {
	case isBatchable:
		stream.flushPrewrite()
	case request.IsDeferred:
		stream.frames.FlushLazily()
	default:
		stream.flushRequests()
	}
	return streamCall{stream, request.RequestId, results, isBatchable}
}

func (call streamCall) waitForResponse(ctx context.Context) (*pb.KVResponse, error) {
	var result kvResult
	err := ctx.Err()
	if err == nil {
		result, err = concurrency.Receive(ctx, call.results)
	}
	return call.endWait(result, err)
}

func (call streamCall) pollResponse(timeout time.Duration) *pb.KVResponse {
	result, err := kvResult{}, context.DeadlineExceeded
	if len(call.results) == 0 && timeout > 0 {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		select {
		case result = <-call.results:
			err = nil
		case <-timer.C:
		}
	}
	response, _ := call.endWait(result, err)
	return response
}

// endWait returns result. After a wait that has failed with waitErr, it returns that error or a result that has arrived anyway.
func (call streamCall) endWait(result kvResult, waitErr error) (*pb.KVResponse, error) {
	if waitErr != nil {
		call.stream.finishCall(call.requestID, kvResult{err: waitErr})
		result = <-call.results
	}
	if resultChannels.Put(call.results); call.isBatchable {
		call.stream.prewriteCount.Add(-1)
	}
	return result.response, result.err
}

func (stream *kvStream) flushRequests() {
	stream.unflushedCount.Store(0)
	stream.frames.Flush()
}

// flushPrewrite lets the prewrites for a busy store share a packet, which costs that store more than a request does.
func (stream *kvStream) flushPrewrite() {
	const packetsPerRoundTrip = 6
	if stream.unflushedCount.Add(1) < stream.prewriteCount.Add(1)/packetsPerRoundTrip {
		stream.frames.FlushLazily()
	} else {
		stream.flushRequests()
	}
}

func (transport *networkTransport) getStream(storeID uint64) *kvStream {
	if stream, isPresent := transport.streams.Load(storeID); isPresent {
		return stream.(*kvStream)
	}
	stream := &kvStream{storeID: storeID, calls: map[uint64]chan kvResult{}, stalledBulkCalls: map[*bulkCall]bool{}, largePrewriteLock: make(chan struct{}, 1)}
	stream.frames = transport.Pool.NewFrameClient(rpc.FrameClientConfig{
		Protocol:       rpc.KVProtocol,
		ResolveAddress: func(ctx context.Context) (string, error) { return transport.GetStoreAddress(ctx, storeID) },
		OnFrame:        stream.handleResponse,
		OnFailure:      stream.failCalls,
	})
	stream.monitor = &rpc.PeerMonitor{Client: stream.frames, HasPendingRequests: stream.hasCalls, OnSuspicion: stream.handleSuspicion}
	actual, _ := transport.streams.LoadOrStore(storeID, stream)
	return actual.(*kvStream)
}

func (stream *kvStream) handleResponse(frame []byte) error {
	response, err := decodeResponse(frame)
	if err != nil {
		return err
	}
	stream.finishCall(response.RequestId, kvResult{response: response})
	return nil
}

func (stream *kvStream) hasCalls() bool {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	return len(stream.calls) > 0 || len(stream.stalledBulkCalls) > 0
}

// finishCall does nothing if the call has finished.
func (stream *kvStream) finishCall(requestID uint64, result kvResult) {
	stream.mutex.Lock()
	results := stream.calls[requestID]
	delete(stream.calls, requestID)
	stream.mutex.Unlock()
	if results != nil {
		results <- result
	}
}

// describeFailure drops the type of err, which would otherwise pass for the store's rejection.
func (stream *kvStream) describeFailure(err error) error {
	return fmt.Errorf("KV connection to store_id=%d: %s", stream.storeID, err.Error())
}

func (stream *kvStream) failCalls(err error, _ bool) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for _, results := range stream.calls {
		results <- kvResult{err: stream.describeFailure(err)}
	}
	clear(stream.calls)
}
