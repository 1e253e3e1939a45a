package bulklimit

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	limitedRequestBytes, maxRequestBytes = 512 << 10, 1 << 20
	// A store that holds the disk's lock may be paused. After diskLockTimeout, the others ignore the lock for diskLockRetryInterval.
	diskLockTimeout       = 30 * time.Millisecond
	diskLockRetryInterval = 500 * time.Millisecond
)

// DiskLock excludes the other stores on the same disk. *disklock.Lock implements it.
type DiskLock interface {
	Acquire(timeout time.Duration) bool
	Release()
}

// DiskLimit keeps one bulk request in flight on a disk, so that a write of the log waits for at most that one.
type DiskLimit struct {
	limits          *Limits
	slot            *SlotLimit
	lockRetryUptime atomic.Int64
}

func newDiskLimit(limits *Limits) *DiskLimit {
	disk := &DiskLimit{limits: limits, slot: NewSlotLimit(limits.machine.runtime)}
	disk.slot.MaxWait, disk.slot.meter = MaxStoreWait, &limits.meters[Disk]
	disk.lockRetryUptime.Store(int64(limits.machine.runtime.GetUptime()))
	return disk
}

func (disk *DiskLimit) update(hasTraffic bool) {
	if hasTraffic {
		disk.slot.SetSlotCount(1)
	} else {
		disk.slot.SetSlotCount(Unlimited)
	}
}

// GetRequestBytes returns the size limit of the next request.
func (disk *DiskLimit) GetRequestBytes() int {
	if disk.slot.IsLimited() {
		return limitedRequestBytes
	}
	return maxRequestBytes
}

// RunRequest waits for at most about MaxStoreWait, and returns the result of request, which must not call RunRequest.
// The caller usually holds a slot of Limits.Cores, which another unit may use meanwhile.
func (disk *DiskLimit) RunRequest(request func() error) error {
	if !disk.slot.IsLimited() {
		return request()
	}
	disk.limits.Cores.addHolders(-1)
	defer disk.limits.Cores.addHolders(1)
	_ = disk.slot.acquireSlot(context.Background())
	defer disk.slot.releaseSlot()
	machine := disk.limits.machine
	if uptime := machine.runtime.GetUptime(); machine.diskLock != nil && int64(uptime) >= disk.lockRetryUptime.Load() {
		if machine.diskLock.Acquire(diskLockTimeout) {
			defer machine.diskLock.Release()
		} else {
			disk.lockRetryUptime.Store(int64(uptime + diskLockRetryInterval))
		}
	}
	return request()
}
