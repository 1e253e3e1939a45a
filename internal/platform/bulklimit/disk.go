package bulklimit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	// MaxDiskRequestBytes applies without traffic.
	MaxDiskRequestBytes = 1 << 20
	// Under traffic, a request is smaller if the device is slow, but has at least minDeviceRequestBytes.
	minDeviceRequestBytes = 128 << 10
	// Under a rate limit, a request is smaller too, but has at least minRequestBytes.
	// A smaller request counts as that size in a learned limit, which so covers a limit of operations too.
	minRequestBytes = 32 << 10
	// operationBytes is the size above which cloud disks count a request as several operations.
	operationBytes = 256 << 10
	// maxStolenDuration is for how long a contended machine commonly loses a core.
	maxStolenDuration = 40 * time.Millisecond
	// A store that holds the disk's lock may be paused. After diskLockTimeout, the others ignore the lock for diskLockRetryInterval.
	diskLockTimeout       = 30 * time.Millisecond
	diskLockRetryInterval = 500 * time.Millisecond
)

// DiskAccess is the kind of a request.
type DiskAccess int

// The kinds of requests. Reads and writes have separate learned limits, since many devices cap them separately.
const (
	Read DiskAccess = iota
	Write
	diskAccessCount
)

// DiskLock excludes the other stores on the same disk. *disklock.Lock implements it.
type DiskLock interface {
	Acquire(timeout time.Duration) bool
	Release()
}

// DiskLimit keeps one bulk request in flight on a device, so that a write of the log waits for at most that one.
// It also keeps the requests below the rates that an operator has stated, or at which the device has stalled.
type DiskLimit struct {
	limits          *Limits
	slot            *SlotLimit
	lockRetryUptime atomic.Int64
	// bufferedBytes have not been charged yet.
	bufferedBytes atomic.Int64

	mutex    sync.Mutex
	learners [diskAccessCount]diskLearner
	// syncs gives the learners the delays that the device has without bulk requests.
	syncs           idleSyncs
	lastRequestTime time.Duration
}

func newDiskLimit(limits *Limits) *DiskLimit {
	disk := &DiskLimit{limits: limits, slot: NewSlotLimit(limits.machine.runtime)}
	disk.slot.MaxWait, disk.slot.meter = MaxStoreWait, &limits.meters[Disk]
	disk.lockRetryUptime.Store(int64(limits.machine.runtime.GetUptime()))
	disk.learners[Read].label, disk.learners[Write].label = "disk reads", "disk writes"
	return disk
}

func (disk *DiskLimit) update(hasTraffic bool) {
	if hasTraffic {
		disk.slot.SetSlotCount(1)
	} else {
		disk.slot.SetSlotCount(Unlimited)
	}
}

// IsLimited reports whether the machine has traffic.
func (disk *DiskLimit) IsLimited() bool { return disk.slot.IsLimited() }

// getRate returns the stated or learned bytes per second, or 0. It requires the mutex.
func (disk *DiskLimit) getRate(access DiskAccess) (bytesPerSecond float64, isStated bool) {
	if stated := disk.limits.getSetting(DiskBytesPerSecond); stated > 0 {
		return float64(stated), true
	}
	return disk.learners[access].bytesPerSecond, false
}

// GetRequestBytes returns the size limit of the next request.
func (disk *DiskLimit) GetRequestBytes(access DiskAccess) int {
	if !disk.IsLimited() {
		return MaxDiskRequestBytes
	}
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	// A statement takes several syncs and round trips, so a request may take about as long as those.
	duration := max(time.Duration(disk.limits.getSetting(DiskDelayMicroseconds))*time.Microsecond,
		2*disk.syncs.typicalDuration, time.Duration(disk.limits.machine.link.roundTrip.Load()))
	sizeBytes := min(max(int(disk.learners[access].medianBytesPerSecond*duration.Seconds()), minDeviceRequestBytes), MaxDiskRequestBytes)
	if rate, _ := disk.getRate(access); rate > 0 && disk.limits.getSetting(DiskOperationsPerSecond) == 0 {
		return min(sizeBytes, max(int(rate*max(duration, maxTimerDelay).Seconds()), minRequestBytes))
	}
	return sizeBytes
}

// waitForRate charges a request, and waits until the rate limits admit it.
func (disk *DiskLimit) waitForRate(access DiskAccess, sizeBytes int) {
	machine := disk.limits.machine
	now := machine.getTime()
	var statedCost, delay time.Duration
	if rate := disk.limits.getSetting(DiskOperationsPerSecond); rate > 0 {
		statedCost = computeCost(max((sizeBytes+operationBytes-1)/operationBytes, 1), float64(rate))
	}
	disk.mutex.Lock()
	if rate, isStated := disk.getRate(access); isStated {
		statedCost = max(statedCost, computeCost(sizeBytes, rate))
	} else {
		delay = disk.learners[access].reserve(now, max(sizeBytes, minRequestBytes))
	}
	disk.mutex.Unlock()
	if statedCost > 0 {
		delay = max(delay, machine.statedDiskBucket.reserve(now, statedCost))
	}
	if delay > 0 {
		disk.slot.meter.addWaiters(1)
		defer disk.slot.meter.addWaiters(-1)
		_ = concurrency.Sleep(context.Background(), machine.runtime, delay)
	}
}

// WaitForBufferedWrite admits sizeBytes that the kernel writes later.
func (disk *DiskLimit) WaitForBufferedWrite(sizeBytes int) {
	// Small buffered writes merge into requests of at least minDeviceRequestBytes.
	if disk.IsLimited() && disk.bufferedBytes.Add(int64(sizeBytes)) >= minDeviceRequestBytes {
		disk.waitForRate(Write, int(disk.bufferedBytes.Swap(0)))
	}
}

// RunRequest returns the result of request, which transfers sizeBytes and must not call RunRequest. A request below
// minRequestBytes is hardly larger than a statement's, and does not wait for the one in flight.
// The caller usually holds a slot of Limits.Cores, which another unit may use meanwhile.
func (disk *DiskLimit) RunRequest(access DiskAccess, sizeBytes int, request func() error) error {
	if !disk.IsLimited() {
		return request()
	}
	disk.limits.Cores.addHolders(-1)
	defer disk.limits.Cores.addHolders(1)
	if disk.waitForRate(access, sizeBytes); sizeBytes >= minRequestBytes {
		defer disk.acquireDevice()()
	}
	machine := disk.limits.machine
	startTime := machine.getTime()
	err := request()
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.lastRequestTime = machine.getTime()
	idleDuration := disk.syncs.getMaxDuration()
	if machine.stolenTime.isContended(disk.lastRequestTime) {
		idleDuration = max(idleDuration, maxStolenDuration)
	}
	disk.learners[access].recordRequest(diskRequest{startTime, disk.lastRequestTime, max(sizeBytes, minRequestBytes)}, idleDuration)
	return err
}

func (disk *DiskLimit) acquireDevice() (release func()) {
	_ = disk.slot.acquireSlot(context.Background())
	machine := disk.limits.machine
	uptime := machine.runtime.GetUptime()
	if machine.diskLock == nil || int64(uptime) < disk.lockRetryUptime.Load() {
		return disk.slot.releaseSlot
	}
	if !machine.diskLock.Acquire(diskLockTimeout) {
		disk.lockRetryUptime.Store(int64(uptime + diskLockRetryInterval))
		return disk.slot.releaseSlot
	}
	return func() {
		machine.diskLock.Release()
		disk.slot.releaseSlot()
	}
}

// RecordSync takes the duration of a sync of the log that has just ended.
func (disk *DiskLimit) RecordSync(duration time.Duration) {
	now := disk.limits.machine.getTime()
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	// A throttle may delay a sync for the bulk requests before it, or for one that has not returned yet.
	if now-duration-disk.lastRequestTime > maxStallWindow && !disk.slot.isHeld() {
		disk.syncs.addSync(now, duration)
	}
}
