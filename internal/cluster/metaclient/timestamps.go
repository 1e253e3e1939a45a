package metaclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// timestampTimeout applies to a member that answers pings.
	timestampTimeout = time.Second
	// maxTimestampRetryDelay limits the delay after consecutive failures, which starts at 0.
	maxTimestampRetryDelay = 20 * time.Millisecond
)

var errMemberSuspected = errors.New("no answer to a ping")

// timestampBatcher keeps one request in flight. Callers that arrive meanwhile form the next batch,
// so no timestamp is requested before its caller asked for it. It has no goroutine: a caller sends
// the first request, and the reader of a response sends the next.
type timestampBatcher struct {
	client *Client

	mutex         sync.Mutex
	current, next *timestampBatch
	connections   map[string]*rpc.FrameClient
	// requestID names the latest attempt, and address is its member until it ends. Only the response
	// with that id counts, because an earlier attempt may predate the callers of current.
	requestID uint64
	address   string
	// timer starts the next attempt at dueTime. It is not reset for a new dueTime, which makes
	// an attempt cost no timer operation.
	timer          *time.Timer
	isTimerRunning bool
	dueTime        time.Time
	// timeout grows while requests time out, so that a very slow network still makes progress.
	timeout    time.Duration
	retryDelay time.Duration
	lastError  error
	probe      followerProbe
	sendTime   time.Time
	roundTrips roundTripFilter
}

type timestampBatch struct {
	count          uint32
	firstTimestamp uint64
	done           chan struct{}
}

func newTimestampBatcher(client *Client) *timestampBatcher {
	batcher := &timestampBatcher{client: client, connections: map[string]*rpc.FrameClient{}, timeout: timestampTimeout}
	batcher.probe.connections = map[string]*rpc.FrameClient{}
	batcher.timer = time.AfterFunc(timestampTimeout, batcher.handleTimer)
	return batcher
}

func (transport networkTransport) GetTimestamp(ctx context.Context) (uint64, error) {
	return transport.client.RequestTimestamp()(ctx)
}

// RequestTimestamp starts GetTimestamp for a client from Connect, and returns the function that waits for it.
func (client *Client) RequestTimestamp() func(context.Context) (uint64, error) {
	client.startDiscovery()
	batcher := client.timestamps
	batcher.mutex.Lock()
	if batcher.next == nil {
		batcher.next = &timestampBatch{done: make(chan struct{})}
	}
	batch := batcher.next
	offset := batch.count
	batch.count++
	if batcher.current == nil {
		batcher.current, batcher.next = batch, nil
		batcher.sendAndUnlock()
	} else {
		batcher.mutex.Unlock()
	}
	return func(ctx context.Context) (uint64, error) { return batcher.waitForTimestamp(ctx, batch, offset) }
}

func (batcher *timestampBatcher) waitForTimestamp(ctx context.Context, batch *timestampBatch, offset uint32) (uint64, error) {
	client := batcher.client
	if concurrency.WaitBriefly(batch.done) {
		return batch.firstTimestamp + uint64(offset), nil
	}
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

// sendAndUnlock starts an attempt for the current batch, if there is one, and releases mutex.
func (batcher *timestampBatcher) sendAndUnlock() {
	if batcher.current == nil || batcher.client.ctx.Err() != nil {
		batcher.mutex.Unlock()
		return
	}
	batcher.requestID++
	batcher.sendTime = time.Now()
	batcher.address, batcher.dueTime = batcher.client.members.GetCurrentAddress(), batcher.sendTime.Add(batcher.timeout)
	if !batcher.isTimerRunning {
		batcher.isTimerRunning = true
		batcher.timer.Reset(probeTimeout)
	}
	connection := batcher.getConnection(batcher.address)
	request := &pb.TimestampRequest{RequestId: batcher.requestID, Count: batcher.current.count}
	follower := batcher.queueProbe(request)
	// A failure is reported by OnFailure or by the timer.
	_ = connection.Queue(request)
	batcher.mutex.Unlock()
	if connection.Flush(); follower != nil {
		follower.Flush()
	}
}

// getConnection requires mutex.
func (batcher *timestampBatcher) getConnection(address string) *rpc.FrameClient {
	connection := batcher.connections[address]
	if connection == nil {
		connection = batcher.client.Pool.NewFrameClient(rpc.FrameClientConfig{
			Protocol:       rpc.TimestampProtocol,
			ResolveAddress: func(ctx context.Context) (string, error) { return address, batcher.client.checkHistory(ctx, address) },
			OnFrame:        batcher.handleResponse,
			OnFailure: func(err error, _ bool) {
				batcher.mutex.Lock()
				defer batcher.mutex.Unlock()
				if batcher.address == address {
					batcher.failAttempt(err.Error())
				}
			},
		})
		batcher.connections[address] = connection
	}
	return connection
}

func (batcher *timestampBatcher) handleResponse(frame []byte) error {
	var response pb.TimestampResponse
	if err := response.UnmarshalVT(frame); err != nil {
		return err
	}
	batcher.mutex.Lock()
	if response.RequestId != batcher.requestID || batcher.address == "" {
		batcher.mutex.Unlock()
		return nil
	}
	if response.Error != "" {
		batcher.failAttempt(response.Error)
		batcher.mutex.Unlock()
		return nil
	}
	batcher.current.firstTimestamp = response.FirstTimestamp
	batcher.roundTrips.recordRoundTrip(batcher.sendTime, time.Since(batcher.sendTime))
	batcher.recordGrant(&response)
	batcher.advanceAndUnlock()
	return nil
}

// finishAndUnlock hands the current batch to its callers, starts the next one and releases mutex.
func (batcher *timestampBatcher) finishAndUnlock() {
	batch := batcher.current
	batcher.current, batcher.next = batcher.next, nil
	batcher.address, batcher.timeout, batcher.retryDelay, batcher.lastError = "", timestampTimeout, 0, nil
	batcher.sendAndUnlock()
	close(batch.done)
}

// failAttempt ends the attempt in flight and schedules the next one. It requires mutex.
func (batcher *timestampBatcher) failAttempt(message string) {
	batcher.client.members.ReportFailure(batcher.address, status.Error(codes.Unavailable, message))
	batcher.lastError = fmt.Errorf("meta node %s: %s", batcher.address, message)
	batcher.address, batcher.dueTime, batcher.isTimerRunning = "", time.Now().Add(batcher.retryDelay), true
	batcher.timer.Reset(batcher.retryDelay)
	batcher.retryDelay = min(2*batcher.retryDelay+time.Millisecond, maxTimestampRetryDelay)
}

func (batcher *timestampBatcher) handleTimer() {
	batcher.mutex.Lock()
	batcher.isTimerRunning = false
	switch delay := time.Until(batcher.dueTime); {
	case batcher.current == nil:
	case batcher.address != "" && batcher.client.members.IsAvoided(batcher.address):
		batcher.getConnection(batcher.address).ResetConnection(errMemberSuspected)
		batcher.failAttempt(errMemberSuspected.Error())
	case delay > 0:
		if batcher.address != "" && !batcher.probe.hasGrant && batcher.timeout-delay >= probeTimeout {
			batcher.client.members.ProbeMember(batcher.address)
		}
		batcher.isTimerRunning = true
		batcher.timer.Reset(min(delay, probeTimeout))
	case batcher.address != "" && batcher.probe.hasGrant:
		batcher.probe.state = probeFailed
		batcher.advanceAndUnlock()
		return
	case batcher.address != "":
		batcher.timeout = min(batcher.timeout*5/4, 10*timestampTimeout)
		batcher.failAttempt("no answer in time")
	default:
		batcher.sendAndUnlock()
		return
	}
	batcher.mutex.Unlock()
}
