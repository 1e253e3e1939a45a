package admission

import (
	"context"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/pacing"
)

const (
	// The mean number of bulk bytes in flight is at most the budget times bytesPerBudget. Below
	// minRequestBytes, the disk is left idle between requests.
	bytesPerBudget                   = 512 << 10
	minRequestBytes, maxRequestBytes = 128 << 10, 1 << 20
	// A store that holds the disk's lock may be paused. After diskLockTimeout, the others ignore the lock for diskLockRetryInterval.
	diskLockTimeout       = 30 * time.Millisecond
	diskLockRetryInterval = 500 * time.Millisecond
)

// DiskLock excludes the other stores on the same disk. *disklock.Lock implements it.
type DiskLock interface {
	Acquire(timeout time.Duration) bool
	Release()
}

// DiskScheduler keeps one bulk request in flight on a disk, so that a write of the log waits for at most
// that one. The budget sets the request's size. Without traffic it limits nothing. See journal/bulk-isolation.md.
type DiskScheduler struct {
	limiter *Limiter
	// lock may be nil.
	lock            DiskLock
	lockRetryUptime atomic.Int64
	requestBytes    atomic.Int64
}

func (scheduler *DiskScheduler) setBudget(budget pacing.Budget) {
	scheduler.requestBytes.Store(int64(min(max(budget*bytesPerBudget, minRequestBytes), maxRequestBytes)))
	if budget < pacing.Unlimited {
		budget = min(budget*bytesPerBudget/minRequestBytes, 1)
	}
	scheduler.limiter.setBudget(budget)
}

// GetRequestBytes returns the size limit of the next request.
func (scheduler *DiskScheduler) GetRequestBytes() int { return int(scheduler.requestBytes.Load()) }

// RunRequest waits for at most about maxWaitDuration, and returns the result of request, which must not call RunRequest.
func (scheduler *DiskScheduler) RunRequest(request func() error) error {
	limiter := scheduler.limiter
	if limiter.getBudget() == pacing.Unlimited {
		return request()
	}
	_ = limiter.acquireSlot(context.Background())
	if uptime := limiter.runtime.GetUptime(); scheduler.lock != nil && int64(uptime) >= scheduler.lockRetryUptime.Load() {
		if scheduler.lock.Acquire(diskLockTimeout) {
			defer scheduler.lock.Release()
		} else {
			scheduler.lockRetryUptime.Store(int64(uptime + diskLockRetryInterval))
		}
	}
	return limiter.runInSlot(request)
}
