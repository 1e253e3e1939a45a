package kvclient

import (
	"context"
	"fmt"
	"sync"

	"rangefill/internal/rpc/pb"
)

const maxBatchBytes = 2 << 20

// kvCall is a request whose caller is waiting.
type kvCall struct {
	request *pb.KVRequest
	// result receives the response, or nil if the stream failed.
	result chan *pb.KVResponse
}

// kvStream carries all KV requests to one store. Requests that arrive while a batch is being sent
// form the next batch. A failed stream fails its calls and is replaced.
type kvStream struct {
	// hasQueued is signalled when queuedIDs becomes non-empty.
	hasQueued chan struct{}

	mutex     sync.Mutex
	lastID    uint64
	calls     map[uint64]kvCall
	queuedIDs []uint64
	err       error
}

func (transport *grpcTransport) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	stream := transport.getStream(storeID)
	call := kvCall{request: request, result: make(chan *pb.KVResponse, 1)}
	requestID, err := stream.enqueueCall(call)
	if err != nil {
		return nil, err
	}
	select {
	case response := <-call.result:
		if response == nil {
			return nil, stream.err
		}
		return response, nil
	case <-ctx.Done():
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		delete(stream.calls, requestID)
		return nil, ctx.Err()
	}
}

func (transport *grpcTransport) getStream(storeID uint64) *kvStream {
	transport.mutex.RLock()
	stream := transport.streams[storeID]
	transport.mutex.RUnlock()
	if stream != nil {
		return stream
	}
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if stream = transport.streams[storeID]; stream == nil {
		stream = &kvStream{hasQueued: make(chan struct{}, 1), calls: map[uint64]kvCall{}}
		transport.streams[storeID] = stream
		go func() {
			err := transport.runStream(storeID, stream)
			transport.mutex.Lock()
			delete(transport.streams, storeID)
			transport.mutex.Unlock()
			stream.failCalls(fmt.Errorf("KV stream to store_id=%d: %s", storeID, err.Error()))
		}()
	}
	return stream
}

// runStream returns the error that ended the stream.
func (transport *grpcTransport) runStream(storeID uint64, stream *kvStream) error {
	ctx, timer, cancel := withIdleTimer(context.Background(), fileIdleTimeout)
	defer cancel()
	service, err := transport.GetKVClient(ctx, storeID)
	if err != nil {
		return err
	}
	connection, err := service.Batch(ctx)
	if err != nil {
		return err
	}
	timer.Stop()
	go stream.sendBatches(ctx, connection)
	for {
		batch, err := connection.Recv()
		if err != nil {
			return err
		}
		stream.completeCalls(batch.Responses)
	}
}

func (stream *kvStream) enqueueCall(call kvCall) (requestID uint64, err error) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.err != nil {
		return 0, stream.err
	}
	stream.lastID++
	call.request.RequestId = stream.lastID
	stream.calls[stream.lastID] = call
	stream.queuedIDs = append(stream.queuedIDs, stream.lastID)
	select {
	case stream.hasQueued <- struct{}{}:
	default:
	}
	return stream.lastID, nil
}

// sendBatches ends when the stream fails, which Recv then reports.
func (stream *kvStream) sendBatches(ctx context.Context, connection pb.KV_BatchClient) {
	for {
		select {
		case <-stream.hasQueued:
		case <-ctx.Done():
			return
		}
		for batch := stream.takeBatch(); len(batch) > 0; batch = stream.takeBatch() {
			if connection.Send(&pb.KVRequestBatch{Requests: batch}) != nil {
				return
			}
		}
	}
}

// takeBatch dequeues the next requests, skipping those whose callers have given up.
func (stream *kvStream) takeBatch() []*pb.KVRequest {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	var batch []*pb.KVRequest
	takenCount := 0
	for sizeBytes := 0; takenCount < len(stream.queuedIDs) && sizeBytes < maxBatchBytes; takenCount++ {
		if call, isWaiting := stream.calls[stream.queuedIDs[takenCount]]; isWaiting {
			batch = append(batch, call.request)
			sizeBytes += call.request.SizeVT()
		}
	}
	stream.queuedIDs = stream.queuedIDs[:copy(stream.queuedIDs, stream.queuedIDs[takenCount:])]
	return batch
}

func (stream *kvStream) completeCalls(responses []*pb.KVResponse) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for _, response := range responses {
		if call, isWaiting := stream.calls[response.RequestId]; isWaiting {
			delete(stream.calls, response.RequestId)
			call.result <- response
		}
	}
}

func (stream *kvStream) failCalls(err error) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.err = err
	for _, call := range stream.calls {
		close(call.result)
	}
	clear(stream.calls)
}
