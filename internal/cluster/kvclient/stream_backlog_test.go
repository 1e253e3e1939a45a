package kvclient

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

func newBlockedStream(t *testing.T) *kvStream {
	// A channel in resultChannels must not enter or leave the synctest bubble. Two collections empty a sync.Pool.
	for range 2 {
		runtime.GC()
		t.Cleanup(runtime.GC)
	}
	pool := rpc.NewPool(nil)
	t.Cleanup(func() { pool.Close() })
	stream := &kvStream{calls: map[uint64]chan kvResult{}, largePrewriteLock: make(chan struct{}, 1)}
	stream.frames = pool.NewFrameClient(rpc.FrameClientConfig{OnFailure: stream.failCalls, ResolveAddress: func(ctx context.Context) (string, error) {
		<-ctx.Done()
		return "", ctx.Err()
	}})
	stream.monitor = &rpc.PeerMonitor{Client: stream.frames} // Without HasPendingRequests it suspects nothing.
	return stream
}

func TestLargePrewriteWaitsForBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := newBlockedStream(t)
		sendPrewrite := func(valueBytes int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			prewrite := &pb.PrewriteRequest{Mutations: []*pb.Mutation{{Value: make([]byte, valueBytes)}}}
			_, err := stream.startCall(ctx, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: prewrite}}).waitForResponse(ctx)
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		for range 8 {
			sendPrewrite(maxRequestBytes)
		}
		backlogBytes := stream.frames.GetBacklogBytes()
		require.Less(t, backlogBytes, maxPrewriteBacklogBytes+maxRequestBytes)
		sendPrewrite(100)
		require.Greater(t, stream.frames.GetBacklogBytes(), backlogBytes, "a small prewrite must not wait")
	})
}

func TestLargePrewritesWaitForBacklogConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := new(networkTransport)
		transport.streams.Store(uint64(1), newBlockedStream(t))
		client := New(concurrency.System, transport)
		client.UpdateRoutes([]*pb.RangeRoute{{LeaderStoreId: 1, Range: &pb.RangeDescriptor{
			RangeId: 1, Epoch: 1, Span: keys.MakeKeyspaceSpan(1), Replicas: []*pb.Replica{{StoreId: 1}},
		}}})
		var requestCount atomic.Int64
		operation := KeyOperation{GetValueBytes: func(int) int { return maxRequestBytes }, BuildRequest: func(int, int) *pb.KVRequest {
			requestCount.Add(1)
			return &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{Mutations: []*pb.Mutation{{Value: make([]byte, maxRequestBytes)}}}}}
		}}
		for index := range byte(8) {
			operation.Keys = append(operation.Keys, append(keys.AppendPrefix(nil, 1), index))
		}
		ctx, cancel := context.WithTimeout(t.Context(), kvAttemptTimeout/2)
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- client.SendForKeys(ctx, operation) }()
		synctest.Wait()
		assert.EqualValues(t, len(operation.Keys), requestCount.Load())
		require.ErrorIs(t, <-result, context.DeadlineExceeded)
	})
}
