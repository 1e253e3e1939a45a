package metaclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// memberCheckInterval separates the searches for new and for unresponsive meta nodes.
	memberCheckInterval = 20 * time.Millisecond
	// probeSilence is the silence after which a meta node is pinged.
	probeSilence = 100 * time.Millisecond
	// resetStall is the stall after which the connection to a suspected meta node is replaced. A new one costs that node a handshake.
	resetStall = 300 * time.Millisecond
)

var errMemberSuspected = errors.New("no answer to a ping")

// timestampBatcher connects TimestampRounds to the network. It has no goroutine: the callers, the readers of responses and a timer send the requests.
type timestampBatcher struct {
	client *Client

	mutex       sync.Mutex
	rounds      TimestampRounds
	connections map[string]*rpc.FrameClient
	// nextDone is closed with the result of the newest batch.
	nextDone chan struct{}
	// timer fires at timerUptime, unless that is 0. It is not reset for a later time, so most rounds cost no timer operation.
	timer                        *time.Timer
	timerUptime, lastCheckUptime time.Duration
	roundTrips                   roundTripFilter
}

func newTimestampBatcher(client *Client) *timestampBatcher {
	batcher := &timestampBatcher{client: client, connections: map[string]*rpc.FrameClient{}, lastCheckUptime: -memberCheckInterval}
	batcher.timer = time.AfterFunc(time.Hour, func() {
		batcher.mutex.Lock()
		batcher.timerUptime = 0
		batcher.pollAndUnlock()
	})
	batcher.timer.Stop()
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
	batch, callerIndex := batcher.rounds.AddCaller()
	if callerIndex == 0 {
		done := make(chan struct{})
		batcher.nextDone, batch.OnResult = done, func() { close(done) }
	}
	done := batcher.nextDone
	batcher.pollAndUnlock()
	return func(ctx context.Context) (uint64, error) {
		if err := batcher.waitForResult(ctx, done); err != nil {
			return 0, err
		}
		return batch.GetTimestamp(callerIndex), nil
	}
}

func (batcher *timestampBatcher) waitForResult(ctx context.Context, done chan struct{}) (err error) {
	if concurrency.WaitBriefly(done) {
		return nil
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-batcher.client.ctx.Done():
		err = batcher.client.ctx.Err()
	}
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	if lastError := batcher.rounds.GetLastError(); lastError != nil {
		return fmt.Errorf("get timestamp: %w; last error: %s", err, lastError.Error())
	}
	return fmt.Errorf("get timestamp: %w", err)
}

// pollAndUnlock starts a round if one is due, and releases mutex.
func (batcher *timestampBatcher) pollAndUnlock() {
	if batcher.client.ctx.Err() != nil {
		batcher.mutex.Unlock()
		return
	}
	now := concurrency.System.GetUptime()
	if now-batcher.lastCheckUptime >= memberCheckInterval {
		batcher.lastCheckUptime = now
		batcher.checkMembers(now)
	}
	unflushed := make([]*rpc.FrameClient, 0, 4)
	dueUptime := batcher.rounds.Poll(now, func(address string, request *pb.TimestampRequest) {
		// A failure is reported by OnFailure.
		_ = batcher.connections[address].Queue(request)
		unflushed = append(unflushed, batcher.connections[address])
	})
	if dueUptime != 0 && (batcher.timerUptime == 0 || dueUptime < batcher.timerUptime) {
		batcher.timerUptime = dueUptime
		batcher.timer.Reset(dueUptime - now)
	}
	batcher.mutex.Unlock()
	for _, connection := range unflushed {
		connection.Flush()
	}
}

// checkMembers also moves the other calls away from an unresponsive leader, and lets a relay replace a broken path. It requires mutex.
func (batcher *timestampBatcher) checkMembers(now time.Duration) {
	members := batcher.client.members
	for _, address := range members.ListAddresses() {
		switch connection := batcher.connections[address]; {
		case connection == nil:
			batcher.connections[address] = batcher.newConnection(address)
			batcher.rounds.AddAddress(address)
		case batcher.rounds.GetSilence(now, address) < probeSilence:
		case batcher.rounds.GetStall(now) >= resetStall && members.IsAvoided(address):
			connection.ResetConnection(errMemberSuspected)
			fallthrough
		default:
			members.ProbeMember(address)
		}
	}
}

func (batcher *timestampBatcher) newConnection(address string) *rpc.FrameClient {
	return batcher.client.Pool.NewFrameClient(rpc.FrameClientConfig{
		Protocol:       rpc.TimestampProtocol,
		ResolveAddress: func(ctx context.Context) (string, error) { return address, batcher.client.checkHistory(ctx, address) },
		OnFrame: func(frame []byte) error {
			var response pb.TimestampResponse
			if err := response.UnmarshalVT(frame); err != nil {
				return err
			}
			batcher.mutex.Lock()
			if roundTrip := batcher.rounds.RecordResponse(concurrency.System.GetUptime(), address, &response); roundTrip > 0 {
				batcher.roundTrips.recordRoundTrip(time.Now(), roundTrip)
			}
			batcher.pollAndUnlock()
			return nil
		},
		OnFailure: func(err error, _ bool) {
			batcher.mutex.Lock()
			batcher.rounds.RecordFailure(concurrency.System.GetUptime(), address, err)
			batcher.pollAndUnlock()
		},
	})
}

// SyncIssuer sends one request to the issuer of timestamps at address.
func (client *Client) SyncIssuer(ctx context.Context, address string, request *pb.SyncIssuerRequest) (*pb.SyncIssuerResponse, error) {
	connection, err := client.transport.GetConnection(address, rpc.Foreground)
	if err != nil {
		return nil, err
	}
	return pb.NewTimestampIssuerClient(connection).SyncIssuer(ctx, request)
}
