package metaclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"rangefill/internal/concurrency"
	"rangefill/internal/rpc/pb"
)

// timestampTimeout exceeds the time in which a healthy leader answers, and is below the time in
// which a paused one is replaced.
const timestampTimeout = time.Second

// timestampBatcher keeps one request in flight. Callers that arrive meanwhile form the next batch,
// so no timestamp is requested before its caller asked for it.
type timestampBatcher struct {
	mutex     sync.Mutex
	next      *timestampBatch
	wakeUp    chan struct{}
	lastError error
}

type timestampBatch struct {
	count          uint32
	firstTimestamp uint64
	done           chan struct{}
}

// GetTimestamp returns a new timestamp from the oracle.
func (client *Client) GetTimestamp(ctx context.Context) (uint64, error) {
	batcher := &client.timestamps
	batcher.mutex.Lock()
	if batcher.wakeUp == nil {
		batcher.wakeUp = make(chan struct{}, 1)
		go client.fetchTimestamps()
	}
	if batcher.next == nil {
		batcher.next = &timestampBatch{done: make(chan struct{})}
		batcher.wakeUp <- struct{}{}
	}
	batch := batcher.next
	offset := batch.count
	batch.count++
	batcher.mutex.Unlock()

	var err error
	select {
	case <-batch.done:
		return batch.firstTimestamp + uint64(offset), nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-client.ctx.Done():
		err = client.ctx.Err()
	}
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	if batcher.lastError != nil {
		return 0, fmt.Errorf("get timestamp: %w; last error: %w", err, batcher.lastError)
	}
	return 0, fmt.Errorf("get timestamp: %w", err)
}

func (client *Client) fetchTimestamps() {
	client.startDiscovery()
	batcher := &client.timestamps
	stream := timestampStream{client: client, timeout: timestampTimeout}
	for {
		select {
		case <-batcher.wakeUp:
		case <-client.ctx.Done():
			return
		}
		batcher.mutex.Lock()
		batch := batcher.next
		batcher.next, batcher.lastError = nil, nil
		batcher.mutex.Unlock()

		for backoff := (concurrency.Backoff{Limit: 50 * time.Millisecond}); ; {
			var err error
			if batch.firstTimestamp, err = stream.requestTimestamps(batch.count); err == nil {
				break
			}
			batcher.mutex.Lock()
			batcher.lastError = err
			batcher.mutex.Unlock()
			if backoff.Wait(client.ctx, concurrency.System) != nil {
				return
			}
		}
		close(batch.done)
	}
}

// timestampStream is a stream to the current member, opened on demand.
type timestampStream struct {
	client *Client
	// timeout grows while requests time out, so that a very slow network still makes progress.
	timeout time.Duration
	address string
	stream  grpc.BidiStreamingClient[pb.TimestampRequest, pb.TimestampResponse]
	ctx     context.Context
	cancel  context.CancelFunc
}

func (stream *timestampStream) requestTimestamps(count uint32) (uint64, error) {
	if stream.stream == nil {
		stream.ctx, stream.cancel = context.WithCancel(stream.client.ctx)
	}
	timer := time.AfterFunc(stream.timeout, stream.cancel)
	response, err := stream.exchangeMessages(count)
	hasTimedOut := !timer.Stop()
	if err != nil || hasTimedOut {
		stream.cancel()
		stream.stream = nil
	}
	if err == nil {
		stream.timeout = timestampTimeout
		return response.FirstTimestamp, nil
	}
	stream.client.members.ReportFailure(stream.address, err)
	if hasTimedOut {
		stream.timeout = min(stream.timeout*5/4, 10*timestampTimeout)
		return 0, fmt.Errorf("meta node %s did not answer in time", stream.address)
	}
	return 0, fmt.Errorf("meta node %s: %s", stream.address, status.Convert(err).Message())
}

func (stream *timestampStream) exchangeMessages(count uint32) (*pb.TimestampResponse, error) {
	if stream.stream == nil {
		address, connection, err := stream.client.members.GetConnection()
		if stream.address = address; err != nil {
			return nil, err
		}
		if stream.stream, err = pb.NewMetaClient(connection).GetTimestamps(stream.ctx); err != nil {
			return nil, err
		}
	}
	// If Send fails, Recv returns the cause.
	_ = stream.stream.Send(&pb.TimestampRequest{Count: count})
	return stream.stream.Recv()
}
