package indexverify

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// slotIdleTimeout is far above the duration of one request.
const slotIdleTimeout = 10 * time.Second

// slotTimeSlice is how long a verification keeps its slot while others wait, so that large indexes delay no small one for long.
const slotTimeSlice = 5 * time.Second

// verificationSlot is one verification's share of a semaphore. It is released after slotIdleTimeout
// without a renewal, so that a blocked verification keeps its results, but delays no other.
// A job never renews it, because the workers divide their slots among jobs. It is not safe for concurrent use.
type verificationSlot struct {
	slots *semaphore.Weighted
	// expiry is active exactly while the slot is held.
	expiry       *time.Timer
	sliceEndTime time.Time
}

// acquireOrRenew waits while all slots are taken. A nil slot is unlimited.
func (slot *verificationSlot) acquireOrRenew(ctx context.Context) {
	if slot == nil {
		return
	}
	if time.Now().After(slot.sliceEndTime) {
		slot.releaseIfHeld()
	}
	if slot.expiry == nil || !slot.expiry.Stop() {
		if slot.slots.Acquire(ctx, 1) != nil {
			return
		}
		slot.sliceEndTime = time.Now().Add(slotTimeSlice)
	}
	slot.expiry = time.AfterFunc(slotIdleTimeout, func() { slot.slots.Release(1) })
}

// makeResponseHandler returns a function that renews the slot after each of requestCount responses but the last, which no work follows.
func (slot *verificationSlot) makeResponseHandler(ctx context.Context, requestCount int) func() {
	return func() {
		if requestCount--; requestCount > 0 {
			slot.acquireOrRenew(ctx)
		}
	}
}

func (slot *verificationSlot) releaseIfHeld() {
	if slot.expiry != nil && slot.expiry.Stop() {
		slot.slots.Release(1)
	}
}
