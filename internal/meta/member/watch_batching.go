package member

import (
	"net"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
)

const (
	// The busy watches of a member share this rate, so each waits at most their count divided by it.
	watchMessagesPerSecond = 2000
	watchMessageBurst      = 4000
	// A watch is busy if it has sent a message within busyWatchInterval. No other watch waits.
	busyWatchInterval  = 20 * time.Millisecond
	maxWatchBatchBytes = 1 << 20
)

// newWatchBatcher returns an interceptor that merges consecutive responses of a busy watch while
// limiter is exhausted. etcd sends one response per revision and watch, and every worker watches
// every checkpoint. See journal/build-queue.md.
func newWatchBatcher(limiter *rate.Limiter) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if info.FullMethod != etcdserverpb.Watch_Watch_FullMethodName {
			return handle(service, stream)
		}
		batching := &batchingStream{ServerStream: stream, limiter: limiter}
		defer batching.stopSending()
		return handle(service, batching)
	}
}

// batchingStream keeps the order of all responses. A batch that is pending when the stream ends is
// dropped, and the client resumes from its last revision.
type batchingStream struct {
	grpc.ServerStream
	limiter *rate.Limiter

	mutex        sync.Mutex
	pending      *etcdserverpb.WatchResponse
	pendingBytes int
	lastSendTime time.Time
	// err is the first failure, after which nothing is sent, so that the client misses no revision.
	err error
}

func (stream *batchingStream) SendMsg(message any) error {
	response := message.(*etcdserverpb.WatchResponse)
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	hasOnlyEvents := len(response.Events) > 0 && !response.Canceled && !response.Fragment
	if stream.pending != nil && (!hasOnlyEvents || response.WatchId != stream.pending.WatchId || stream.pendingBytes >= maxWatchBatchBytes) {
		stream.sendPending()
	}
	if stream.pending == nil {
		var delay time.Duration
		if hasOnlyEvents && time.Since(stream.lastSendTime) < busyWatchInterval {
			delay = stream.limiter.Reserve().Delay()
		}
		if delay == 0 {
			stream.pending = response
			stream.sendPending()
			return stream.err
		}
		stream.pending = &etcdserverpb.WatchResponse{WatchId: response.WatchId}
		time.AfterFunc(delay, func() {
			stream.mutex.Lock()
			defer stream.mutex.Unlock()
			stream.sendPending()
		})
	}
	stream.pending.Header, stream.pending.Events = response.Header, append(stream.pending.Events, response.Events...)
	for _, event := range response.Events {
		stream.pendingBytes += len(event.Kv.Key) + len(event.Kv.Value)
	}
	return stream.err
}

func (stream *batchingStream) stopSending() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.err = net.ErrClosed
}

// sendPending requires mutex.
func (stream *batchingStream) sendPending() {
	if stream.pending != nil && stream.err == nil {
		stream.err, stream.lastSendTime = stream.ServerStream.SendMsg(stream.pending), time.Now()
	}
	stream.pending, stream.pendingBytes = nil, 0
}
