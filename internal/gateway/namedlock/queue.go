package namedlock

// Waiters are ordered by the create revisions of their keys. Each watches only its predecessor, so a release wakes one.

import (
	"fmt"
	"math"

	"rangefill/internal/cluster/metakv"
)

// makeWaiterKey has a fixed width, so that no waiter's key is a prefix of another's.
func makeWaiterKey(lockKey string, lease metakv.LeaseID) string {
	return fmt.Sprintf("%s/%016x", lockKey, uint64(lease))
}

// queuePosition holds the entries of a lock's owner, of a waiter and of the waiter before it. Each may be absent.
type queuePosition struct {
	owner, waiter, predecessor metakv.Entry
}

// findQueuePosition takes the entries under lockKey. An absent waiterKey follows all waiters.
func findQueuePosition(entries []metakv.Entry, lockKey, waiterKey string) (position queuePosition) {
	waiterRevision := int64(math.MaxInt64)
	for _, entry := range entries {
		if entry.Key == waiterKey {
			position.waiter, waiterRevision = entry, entry.CreateRevision
		}
	}
	for _, entry := range entries {
		if entry.Key == lockKey {
			position.owner = entry
		} else if position.predecessor.CreateRevision < entry.CreateRevision && entry.CreateRevision < waiterRevision {
			position.predecessor = entry
		}
	}
	return position
}

// removeWaiter returns once waiterKey is deleted or the lease has expired.
func (holder *Holder) removeWaiter(waiterKey string) {
	for isRemoved := false; !isRemoved && holder.CheckLease() == nil; {
		isRemoved = holder.tryCommit(holder.lease.ctx, "", nil, metakv.Delete(waiterKey))
	}
}
