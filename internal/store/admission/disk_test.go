package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/pacing"
	"rangefill/internal/platform/concurrency"
)

type channelLock chan struct{}

func (lock channelLock) Acquire(timeout time.Duration) bool {
	select {
	case lock <- struct{}{}:
		return true
	case <-time.After(timeout):
		return false
	}
}

func (lock channelLock) Release() { <-lock }

// runDiskRequests returns the time that two stores take for 10 concurrent requests of 1 ms each.
func runDiskRequests(lock DiskLock, clusterBudget pacing.Budget) time.Duration {
	startTime := time.Now()
	var requests sync.WaitGroup
	for range 2 {
		controller := NewController(concurrency.System, lock)
		controller.setClusterBudget(clusterBudget)
		for range 10 {
			requests.Go(func() { _ = controller.Disk.RunRequest(func() error { time.Sleep(time.Millisecond); return nil }) })
		}
	}
	requests.Wait()
	return time.Since(startTime)
}

func TestDiskHasOneBulkRequestInFlightUnderTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock := make(channelLock, 1)
		require.Equal(t, time.Millisecond, runDiskRequests(lock, pacing.Unlimited), "no traffic")
		require.Equal(t, 10*time.Millisecond, runDiskRequests(nil, pacing.InitialBudget), "separate disks")
		require.Equal(t, 20*time.Millisecond, runDiskRequests(lock, pacing.InitialBudget), "one disk")
		require.Greater(t, runDiskRequests(nil, pacing.MinBudget), 20*time.Millisecond, "pauses between requests")
		require.True(t, lock.Acquire(time.Second))
		require.Equal(t, diskLockTimeout+10*time.Millisecond, runDiskRequests(lock, pacing.InitialBudget), "a paused holder")
	})
}
