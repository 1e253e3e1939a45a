package bulklimit

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/threads"
)

const (
	// Unlimited is a number of slots that admits every unit at once.
	Unlimited = math.MaxInt32
	// maxIdleDuration bounds the pause after one unit, which may have been slow for other reasons.
	maxIdleDuration = 250 * time.Millisecond
	// Timers fire up to 2 ms late, which is longer than most pauses.
	maxTimerDelay = 2 * time.Millisecond
	// MaxStoreWait is below the clients' timeouts. Otherwise a long queue would look like a hung
	// store, and they would discard and repeat work.
	MaxStoreWait = 500 * time.Millisecond
)

// SlotLimit keeps the mean number of running units within a number of slots, which may be fractional. It is safe for concurrent use.
type SlotLimit struct {
	// MaxWait, unless 0, is the wait after which a unit runs without a free slot. Set it before the first unit.
	MaxWait time.Duration

	runtime concurrency.Runtime
	meter   *waitMeter

	mutex     sync.Mutex
	slotCount float64
	// waiters is a FIFO queue. Setting an event passes a slot to its waiter.
	waiters []concurrency.Event
	// heldCount includes the slots that are idle after a unit.
	heldCount int
	// oversleptDuration is by how much timers fired late, which shortens the next pauses.
	oversleptDuration time.Duration
}

// NewSlotLimit returns a limit with Unlimited slots.
func NewSlotLimit(runtime concurrency.Runtime) *SlotLimit {
	return &SlotLimit{runtime: runtime, slotCount: Unlimited}
}

// SetSlotCount requires slotCount > 0.
func (limit *SlotLimit) SetSlotCount(slotCount float64) {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	limit.slotCount = slotCount
	limit.grantSlots()
}

func (limit *SlotLimit) getSlotCount() float64 {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	return limit.slotCount
}

// IsLimited reports whether a unit may have to wait.
func (limit *SlotLimit) IsLimited() bool { return limit.getSlotCount() < Unlimited }

func (limit *SlotLimit) isHeld() bool {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	return limit.heldCount > 0
}

// RunUnit waits for a slot and runs unit, which must not wait for the network or call RunUnit.
// On a store, it should take a few milliseconds. RunUnit returns unit's error or ctx.Err().
func (limit *SlotLimit) RunUnit(ctx context.Context, unit func() error) error {
	if err := limit.acquireSlot(ctx); err != nil {
		return err
	}
	defer threads.YieldCore()
	startUptime := limit.runtime.GetUptime()
	defer func() {
		busyDuration := limit.runtime.GetUptime() - startUptime
		limit.releaseSlotAfter(scaleToSlots(busyDuration, limit.getSlotCount()) - busyDuration)
	}()
	return unit()
}

// WaitForAdmission admits work that mostly waits, such as a proposal or a group commit, and charges it
// as a unit of the given cost. The work itself holds no slot. It returns nil or ctx.Err().
func (limit *SlotLimit) WaitForAdmission(ctx context.Context, cost time.Duration) error {
	if err := limit.acquireSlot(ctx); err != nil {
		return err
	}
	slotCount := limit.getSlotCount()
	if slotCount == Unlimited {
		cost = 0
	}
	limit.releaseSlotAfter(scaleToSlots(cost, slotCount))
	return nil
}

// scaleToSlots returns how long a unit holds its slot, so that the mean number of running units equals slotCount.
func scaleToSlots(busyDuration time.Duration, slotCount float64) time.Duration {
	return time.Duration(float64(busyDuration) * (math.Ceil(slotCount) / slotCount))
}

func (limit *SlotLimit) acquireSlot(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	limit.mutex.Lock()
	if float64(limit.heldCount) < limit.slotCount {
		limit.heldCount++
		limit.mutex.Unlock()
		return nil
	}
	granted := limit.runtime.NewEvent()
	limit.waiters = append(limit.waiters, granted)
	limit.mutex.Unlock()
	limit.meter.addWaiters(1)
	defer limit.meter.addWaiters(-1)
	waitContext := ctx
	if limit.MaxWait > 0 {
		var cancel context.CancelFunc
		waitContext, cancel = limit.runtime.WithTimeout(ctx, limit.MaxWait)
		defer cancel()
	}
	if granted.Wait(waitContext) == nil {
		return nil
	}
	limit.forceGrant(granted)
	err := ctx.Err()
	if err != nil {
		limit.releaseSlot()
	}
	return err
}

// forceGrant gives a waiter a slot beyond the limit, unless it already has one.
func (limit *SlotLimit) forceGrant(granted concurrency.Event) {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	if index := slices.Index(limit.waiters, granted); index >= 0 {
		limit.waiters = slices.Delete(limit.waiters, index, index+1)
		limit.heldCount++
	}
}

func (limit *SlotLimit) releaseSlotAfter(idleDuration time.Duration) {
	limit.mutex.Lock()
	credit := min(limit.oversleptDuration, max(idleDuration, 0))
	limit.oversleptDuration -= credit
	limit.mutex.Unlock()
	if idleDuration = min(idleDuration-credit, maxIdleDuration); idleDuration <= 0 {
		limit.releaseSlot()
		return
	}
	deadline := concurrency.GetMonotonicTime(limit.runtime).Add(idleDuration)
	limit.runtime.AfterFunc(idleDuration, func() {
		limit.mutex.Lock()
		limit.oversleptDuration = min(limit.oversleptDuration+concurrency.GetElapsedTime(limit.runtime, deadline), maxTimerDelay)
		limit.mutex.Unlock()
		limit.releaseSlot()
	})
}

func (limit *SlotLimit) releaseSlot() { limit.addHolders(-1) }

func (limit *SlotLimit) addHolders(count int) {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	limit.heldCount += count
	limit.grantSlots()
}

func (limit *SlotLimit) grantSlots() {
	for len(limit.waiters) > 0 && float64(limit.heldCount) < limit.slotCount {
		limit.waiters[0].Set()
		limit.waiters = limit.waiters[1:]
		limit.heldCount++
	}
}
