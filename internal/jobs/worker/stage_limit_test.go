package worker

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

func TestBlockedTransferHoldsItsPermitOnlyUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newStageLimit(concurrency.System, 2)
		ctx, cancel := context.WithCancel(t.Context())
		var startedCount atomic.Int32
		for range 5 {
			go func() {
				_ = limit.RunTransfer(ctx, concurrency.System, func() error {
					startedCount.Add(1)
					<-ctx.Done()
					return ctx.Err()
				})
			}()
		}
		for _, expectedCount := range []int32{2, 4, 5} {
			time.Sleep(maxTransferPermitDuration / 2)
			require.Equal(t, expectedCount, startedCount.Load())
			time.Sleep(maxTransferPermitDuration / 2)
		}
		cancel()
		synctest.Wait()
		// Exactly two permits are free again.
		acquireContext, cancelAcquire := context.WithTimeout(t.Context(), time.Nanosecond)
		defer cancelAcquire()
		require.NoError(t, limit.Acquire(acquireContext))
		require.NoError(t, limit.Acquire(acquireContext))
		require.ErrorIs(t, limit.Acquire(acquireContext), context.DeadlineExceeded)
	})
}

func TestFinishedTransferReleasesItsPermitAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, startTime := newStageLimit(concurrency.System, 1), time.Now()
		for range 3 {
			require.NoError(t, limit.RunTransfer(t.Context(), concurrency.System, func() error { return nil }))
		}
		require.Zero(t, time.Since(startTime))
	})
}

func TestTransferLimitGrowsWithStoreHostsPerWorker(t *testing.T) {
	require.Equal(t, 24, countTransfers(96, 0, 4), "one host with 32 cores")
	require.Equal(t, 4, countTransfers(12, 3, 6))
	require.Equal(t, 20, countTransfers(12, 300, 60))
}
