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
	// The session still owns a lock that its running statement has released.
	if _, mayOwnKey := holder.counts[key]; limiter == nil || mayOwnKey {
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
		var hasSlot bool
		if hasSlot, err = holder.waitInMemory(ctx, waitContext, key, reader); hasSlot {
			return slot, nil
		} else if err == nil {
			entries, _, err = limiter.readQueue(ctx, holder.Store, key)
		}
	}
	if releaseReader(); err != nil || findQueuePosition(entries, key, "", arrival{}).owner.Exists() {
		return nil, err
	}
	return &queueSlot{release: func() {}}, nil
}

// waitInMemory reports whether it has acquired one of reader.queueSlots before waitContext ended. A session that holds
// locks has an edge to key in the wait-for graph meanwhile.
func (holder *Holder) waitInMemory(ctx, waitContext context.Context, key string, reader *queueReader) (hasSlot bool, _ error) {
	if holder.lease != nil || holder.TableLockHolderID != 0 {
		if err := holder.ensureLease(ctx); err != nil {
			return false, err
		}
		defer holder.removeEdges()
		if err := holder.checkDeadlock(ctx, key); err != nil {
			return false, err
		}
	}
	return reader.queueSlots.Acquire(waitContext, 1) == nil, nil
}

// removeEdges returns once the session has no edge in the wait-for graph, or its lease has expired.
func (holder *Holder) removeEdges() {
	for isRemoved := false; !isRemoved && holder.CheckLease() == nil; {
		isRemoved = holder.tryCommit(holder.lease.ctx, "", nil)
	}
}
