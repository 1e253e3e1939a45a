package namedlock

// A waiter in meta costs a lease and several writes, so a gateway keeps only the first maxQueuedWaiterCount of a lock there.
// The others wait in memory, and later enter the queue at the position of their arrival.

import (
	"context"

	"rangefill/internal/platform/concurrency"
)

const maxQueuedWaiterCount = 256

// queueSlot is the right to wait in meta.
type queueSlot struct {
	// arrival is zero unless the call has waited in memory.
	arrival arrival
	release func()
}

// acquireQueueSlot returns nil if waitContext has ended and the lock with key has an owner.
func (holder *Holder) acquireQueueSlot(ctx, waitContext context.Context, key string) (*queueSlot, error) {
	limiter := holder.ReadLimiter
	// The search for deadlocks needs the waits of the sessions that hold locks.
	if limiter == nil || holder.lease != nil || holder.TableLockHolderID != 0 {
		return &queueSlot{release: func() {}}, nil
	}
	reader, releaseReader := limiter.acquireReader(key)
	slot := &queueSlot{release: func() {
		reader.queueSlots.Release(1)
		releaseReader()
	}}
	if reader.queueSlots.TryAcquire(1) {
		return slot, nil
	}
	defer concurrency.BeginWait(ctx)()
	slot.arrival.sequenceNumber = reader.overflowCount.Add(1)
	entries, revision, err := limiter.readQueue(ctx, holder.Store, key)
	if slot.arrival.revision = revision; err == nil && waitContext.Err() == nil {
		if reader.queueSlots.Acquire(waitContext, 1) == nil {
			return slot, nil
		}
		entries, _, err = limiter.readQueue(ctx, holder.Store, key)
	}
	if releaseReader(); err != nil || findQueuePosition(entries, key, "", arrival{}).owner.Exists() {
		return nil, err
	}
	return &queueSlot{release: func() {}}, nil
}
