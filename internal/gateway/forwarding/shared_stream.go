package forwarding

// A gRPC stream for each statement costs more than the statement. Small ones therefore share a stream, which
// carries the same messages in the same order. See journal/hot-row-throughput.md.

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"rangefill/internal/rpc/pb"
)

const (
	// A shared stream accepts statements for sharingDuration, so that it does not delay the home's shutdown.
	sharingDuration = 100 * time.Millisecond
	// A statement with more unread responses is abandoned.
	maxUnreadResponseCount = 8
)

// sharedStream is the sender's side of pb.ForwardingClient.ExecuteMany. It is safe for concurrent use.
type sharedStream struct {
	outbox *outbox
	cancel context.CancelFunc

	mutex      sync.Mutex
	lastCallID uint64
	calls      map[uint64]*sharedCall
	// isExpired ends the stream with its last call.
	isExpired bool
}

// sharedCall implements callStream.
type sharedCall struct {
	stream    *sharedStream
	callID    uint64
	responses chan *pb.ForwardResponse
}

// openSharedStream does not block. If it cannot open the stream, the calls end without a response.
func openSharedStream(connection grpc.ClientConnInterface) *sharedStream {
	ctx, cancel := context.WithCancel(context.Background())
	shared := &sharedStream{outbox: newOutbox(), cancel: cancel, calls: map[uint64]*sharedCall{}}
	time.AfterFunc(sharingDuration, func() { shared.expireStream(false) })
	go func() {
		defer shared.expireStream(true)
		stream, err := pb.NewForwardingClient(connection).ExecuteMany(ctx)
		if err != nil {
			return
		}
		go shared.outbox.sendBatches(ctx, stream.Send)
		for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
			shared.deliverResponses(batch)
		}
	}()
	return shared
}

func (shared *sharedStream) expireStream(endsCalls bool) {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.isExpired = true; len(shared.calls) == 0 {
		shared.cancel()
	} else if endsCalls {
		for _, call := range shared.calls {
			shared.removeCall(call)
		}
	}
}

// removeCall requires mutex.
func (shared *sharedStream) removeCall(call *sharedCall) {
	close(call.responses)
	if delete(shared.calls, call.callID); shared.isExpired && len(shared.calls) == 0 {
		shared.cancel()
	}
}

func (shared *sharedStream) deliverResponses(batch *pb.ForwardBatch) {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	for _, message := range batch.Messages {
		switch call := shared.calls[message.CallId]; {
		case call == nil:
		case message.Response == nil || len(call.responses) == maxUnreadResponseCount:
			call.abandonLocked()
		default:
			if call.responses <- message.Response; message.Response.Commit == nil {
				shared.removeCall(call)
			}
		}
	}
}

// addCall returns nil if shared is nil or has expired.
func (shared *sharedStream) addCall() *sharedCall {
	if shared == nil {
		return nil
	}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.isExpired {
		return nil
	}
	shared.lastCallID++
	call := &sharedCall{stream: shared, callID: shared.lastCallID, responses: make(chan *pb.ForwardResponse, maxUnreadResponseCount)}
	shared.calls[call.callID] = call
	return call
}

func (call *sharedCall) Send(request *pb.ForwardRequest) error {
	shared := call.stream
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.calls[call.callID] == nil {
		return io.EOF
	}
	shared.outbox.addMessage(&pb.ForwardMessage{CallId: call.callID, Request: request})
	return nil
}

func (call *sharedCall) Recv() (*pb.ForwardResponse, error) {
	if response := <-call.responses; response != nil {
		return response, nil
	}
	return nil, io.EOF
}

// abandonCall has the effect of cancelling a stream of its own. It does nothing after the final response.
func (call *sharedCall) abandonCall() {
	call.stream.mutex.Lock()
	defer call.stream.mutex.Unlock()
	call.abandonLocked()
}

func (call *sharedCall) abandonLocked() {
	if shared := call.stream; shared.calls[call.callID] != nil {
		shared.outbox.addMessage(&pb.ForwardMessage{CallId: call.callID})
		shared.removeCall(call)
	}
}
