package kvclient

import (
	"context"
	"sync/atomic"

	"rangefill/internal/rpc/pb"
)

// ReadCurrent is a linearizable read of one key without a timestamp. It has failed if the response has
// locks or NeedsTimestamp.
func (client *Client) ReadCurrent(ctx context.Context, key []byte) (*pb.KVResponse, error) {
	return client.sendRead(ctx, routingKey{key: key}, func(route) *pb.KVRequest {
		return &pb.KVRequest{Request: &pb.KVRequest_GetCurrent{GetCurrent: key}}
	})
}

// storeReport holds values from a recent response of a store.
type storeReport struct {
	readSequence atomic.Uint64
	isBusy       atomic.Bool
	// nextConfirmationUptime is the time before which the store is not asked to confirm a leader.
	nextConfirmationUptime atomic.Int64
}

func (client *Client) getStoreReport(storeID uint64) *storeReport {
	report, isKnown := client.storeReports.Load(storeID)
	if !isKnown {
		report, _ = client.storeReports.LoadOrStore(storeID, new(storeReport))
	}
	return report.(*storeReport)
}

func (client *Client) getLeaderReport(key []byte) *storeReport {
	current, _ := client.cache.findRoute(routingKey{key: key})
	return client.getStoreReport(current.leaderStoreID)
}

// GetReadSequence returns a read sequence that the presumed leader of key has sent, or 0.
func (client *Client) GetReadSequence(key []byte) uint64 {
	return client.getLeaderReport(key).readSequence.Load()
}

// IsLeaderBusy reports whether the presumed leader of key has last sent pb.KVResponse.IsStoreBusy.
func (client *Client) IsLeaderBusy(key []byte) bool {
	return client.getLeaderReport(key).isBusy.Load()
}

func (client *Client) recordStoreReport(storeID uint64, response *pb.KVResponse) {
	report := client.getStoreReport(storeID)
	report.readSequence.Store(response.ReadSequence)
	report.isBusy.Store(response.IsStoreBusy)
}

// TimestampWaiter returns a timestamp that was requested earlier.
type TimestampWaiter = func(context.Context) (uint64, error)

// RequestTimestamp starts GetTimestamp, and needs no goroutine for that on a real network. The request
// may outlast ctx.
func (client *Client) RequestTimestamp(ctx context.Context) TimestampWaiter {
	if network, isNetwork := client.transport.(*networkTransport); isNetwork && network.Pool != nil {
		return network.RequestTimestamp()
	}
	var timestamp uint64
	var err error
	finished := client.runtime.NewEvent()
	client.runtime.Go(func() {
		ctx, cancel := client.runtime.WithTimeout(context.WithoutCancel(ctx), kvAttemptTimeout)
		defer cancel()
		timestamp, err = client.GetTimestamp(ctx)
		finished.Set()
	})
	return func(ctx context.Context) (uint64, error) {
		if err := finished.Wait(ctx); err != nil {
			return 0, err
		}
		if err != nil {
			timestamp, err = client.GetTimestamp(ctx)
		}
		return timestamp, err
	}
}
