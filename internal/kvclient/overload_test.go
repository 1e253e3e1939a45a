package kvclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/concurrency"
	"rangefill/internal/rpc/pb"
)

// saturatedRange serves backlogLimit requests at a time, in 10 ms each, and refuses the others.
type saturatedRange struct {
	*fakeCluster
	runningCount, servedCount, refusedCount atomic.Int64
}

const backlogLimit = 100

func (saturated *saturatedRange) SendKV(context.Context, uint64, *pb.KVRequest) (*pb.KVResponse, error) {
	defer saturated.runningCount.Add(-1)
	if saturated.runningCount.Add(1) > backlogLimit {
		saturated.refusedCount.Add(1)
		return &pb.KVResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the backlog is full")}, nil
	}
	time.Sleep(10 * time.Millisecond)
	saturated.servedCount.Add(1)
	return &pb.KVResponse{}, nil
}

func TestCommitWindowKeepsAnOverloadedRangeBusyWithFewRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		saturated := &saturatedRange{fakeCluster: newFakeCluster(1, 1)}
		client, rowKeys := New(concurrency.System, saturated), [][]byte{makeRowKey(0)}
		ctx, cancel := context.WithCancel(t.Context())
		var sessions sync.WaitGroup
		for range 30 * backlogLimit {
			sessions.Go(func() {
				for ctx.Err() == nil {
					if finish, err := client.AdmitCommit(ctx, rowKeys, time.Minute); err == nil {
						_, _ = client.SendForKey(ctx, rowKeys[0], &pb.KVRequest{})
						finish()
					}
				}
			})
		}
		time.Sleep(4 * time.Second)
		saturated.servedCount.Store(0)
		saturated.refusedCount.Store(0)
		time.Sleep(time.Second)
		servedCount, refusedCount := saturated.servedCount.Load(), saturated.refusedCount.Load()
		cancel()
		sessions.Wait()
		require.Greater(t, servedCount, int64(90*backlogLimit))
		require.Less(t, refusedCount, servedCount/4)
	})
}

func TestCommitWindowEndsDespiteStuckCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := New(concurrency.System, newFakeCluster(1, 1))
		client.commitWindows.recordRefusal(&pb.RangeDescriptor{Span: &pb.Span{StartKey: []byte("b"), EndKey: []byte("d")}})
		measureWait := func(timeout time.Duration, sortedKeys ...[]byte) (time.Duration, error) {
			startTime := time.Now()
			_, err := client.AdmitCommit(t.Context(), sortedKeys, timeout)
			return time.Since(startTime), err
		}
		for range initialWindowSize - 1 {
			_, err := measureWait(0, []byte("c"))
			require.NoError(t, err)
		}
		_, err := measureWait(time.Millisecond, []byte("a"), []byte("d"))
		require.NoError(t, err, "the keys are outside the range")
		_, err = measureWait(time.Millisecond, []byte("a"), []byte("b"))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		duration, err := measureWait(time.Minute, []byte("c"))
		require.NoError(t, err)
		require.Equal(t, windowLifetime, duration)
	})
}
