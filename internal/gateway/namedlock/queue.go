package namedlock

// Waiters are ordered by their arrival, usually the create revision of their key. Each watches only its predecessor, so a release wakes one.

import (
	"cmp"
	"encoding/binary"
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

// arrival orders the waiters. Only one that has waited in memory has a sequenceNumber, and stores its arrival.
type arrival struct {
	revision       int64
	sequenceNumber uint64
}

func (own arrival) encodeValue() []byte {
	if own.sequenceNumber == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(own.revision)), own.sequenceNumber)
}

func decodeArrival(waiter metakv.Entry) arrival {
	if len(waiter.Value) != 16 {
		return arrival{revision: waiter.CreateRevision}
	}
	return arrival{int64(binary.BigEndian.Uint64(waiter.Value)), binary.BigEndian.Uint64(waiter.Value[8:])}
}

func isWaiterBefore(left, right metakv.Entry) bool {
	first, second := decodeArrival(left), decodeArrival(right)
	return cmp.Or(cmp.Compare(first.revision, second.revision), cmp.Compare(first.sequenceNumber, second.sequenceNumber), cmp.Compare(left.CreateRevision, right.CreateRevision)) < 0
}

// findQueuePosition takes the entries under lockKey. An absent waiterKey counts as created now, with the value of own.
func findQueuePosition(entries []metakv.Entry, lockKey, waiterKey string, own arrival) (position queuePosition) {
	waiter := metakv.Entry{CreateRevision: math.MaxInt64, Value: own.encodeValue()}
	for _, entry := range entries {
		if entry.Key == waiterKey {
			position.waiter, waiter = entry, entry
		}
	}
	for _, entry := range entries {
		if entry.Key == lockKey {
			position.owner = entry
		} else if isWaiterBefore(position.predecessor, entry) && isWaiterBefore(entry, waiter) {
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
