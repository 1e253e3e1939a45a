package kvclient

import (
	"context"
	"sync/atomic"

	"rangefill/internal/rpc/pb"
)

// ReadCurrent is a linearizable read of one key without a timestamp. It has failed if the response has
// locks or NeedsTimestamp.
func (client *Client) ReadCurrent(ctx context.Context, key []byte) (*pb.KVResponse, error) {
	return client.sendRequest(ctx, routingKey{key: key}, func(route) *pb.KVRequest {
		return &pb.KVRequest{Request: &pb.KVRequest_GetCurrent{GetCurrent: key}}
	})
}

// GetReadSequence returns a read sequence that the presumed leader of key has sent, or 0.
func (client *Client) GetReadSequence(key []byte) uint64 {
	current, _ := client.cache.findRoute(routingKey{key: key})
	if sequence, isKnown := client.readSequences.Load(current.leaderStoreID); isKnown {
		return sequence.(*atomic.Uint64).Load()
	}
	return 0
}

func (client *Client) recordReadSequence(storeID uint64, response *pb.KVResponse) {
	sequence, isKnown := client.readSequences.Load(storeID)
	if !isKnown {
		sequence, _ = client.readSequences.LoadOrStore(storeID, new(atomic.Uint64))
	}
	sequence.(*atomic.Uint64).Store(response.ReadSequence)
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
