package bulklimit

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
func runDiskRequests(lock DiskLock, hasTraffic bool) time.Duration {
	startTime := time.Now()
	var requests sync.WaitGroup
	for range 2 {
		limits := NewPrivate(concurrency.System)
		limits.machine.diskLock = lock
		limits.UpdateTraffic(hasTraffic)
		for range 10 {
			requests.Go(func() {
				_ = limits.Disk.RunRequest(Write, 1<<20, func() error { time.Sleep(time.Millisecond); return nil })
			})
		}
	}
	requests.Wait()
	return time.Since(startTime)
}

func TestDiskHasOneBulkRequestInFlightUnderTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock := make(channelLock, 1)
		require.Equal(t, time.Millisecond, runDiskRequests(lock, false), "no traffic")
		require.Equal(t, 10*time.Millisecond, runDiskRequests(nil, true), "separate disks")
		require.Equal(t, 20*time.Millisecond, runDiskRequests(lock, true), "one disk")
		require.True(t, lock.Acquire(time.Second))
		require.Equal(t, diskLockTimeout+10*time.Millisecond, runDiskRequests(lock, true), "a paused holder")
	})
}
