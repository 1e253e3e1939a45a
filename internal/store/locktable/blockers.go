package locktable

import (
	"bytes"
	"slices"

	"rangefill/internal/rpc/pb"
)

func acceptAnyOwner(uint64) bool { return true }

func (table *Table) isBlocked(waiting *wait) bool {
	return waiting.lock != nil && waiting.lock.hasConflictingWrite(waiting.Mode) || table.hasBlocker(waiting, acceptAnyOwner)
}

func (lock *keyLock) hasConflictingWrite(mode pb.LockMode) bool {
	return lock.writeCounts[pb.LockMode_LOCK_MODE_EXCLUSIVE] > 0 || mode == pb.LockMode_LOCK_MODE_EXCLUSIVE && lock.writeCounts[pb.LockMode_LOCK_MODE_SHARED] > 0
}

func (waiting *wait) conflictsWith(other holder) bool {
	return other.ownerID != waiting.OwnerID && waiting.Mode.ConflictsWith(other.mode)
}

func (waiting *wait) conflictsWithSpan(other spanLock) bool {
	if !waiting.conflictsWith(other.holder) {
		return false
	}
	if waiting.Span == nil {
		return other.span.ContainsKey(waiting.Keys[0])
	}
	return bytes.Compare(waiting.Span.StartKey, other.span.EndKey) < 0 && bytes.Compare(other.span.StartKey, waiting.Span.EndKey) < 0
}

// hasBlocker reports whether isAccepted is true for an owner that blocks waiting, which need not be queued. Earlier
// waits count only if no holder does, which keeps the wait-for graph linear in the length of a queue.
func (table *Table) hasBlocker(waiting *wait, isAccepted func(ownerID uint64) bool) bool {
	if table.hasConflictingHolder(waiting, acceptAnyOwner) {
		return table.hasConflictingHolder(waiting, isAccepted)
	}
	earlier := table.findEarlierWait(waiting)
	return earlier != nil && isAccepted(earlier.OwnerID)
}

// hasConflictingHolder calls isAccepted in no fixed order.
func (table *Table) hasConflictingHolder(waiting *wait, isAccepted func(ownerID uint64) bool) bool {
	isConflict := func(held holder) bool { return waiting.conflictsWith(held) && isAccepted(held.ownerID) }
	if slices.ContainsFunc(table.spans, func(held spanLock) bool { return waiting.conflictsWithSpan(held) && isAccepted(held.ownerID) }) {
		return true
	}
	if waiting.Span == nil {
		return slices.ContainsFunc(waiting.lock.holders, isConflict)
	}
	for ownerID, locks := range table.locksByOwner {
		if ownerID != waiting.OwnerID && isAccepted(ownerID) && slices.ContainsFunc(locks, func(lock *keyLock) bool {
			return string(waiting.Span.StartKey) <= lock.key && lock.key < string(waiting.Span.EndKey) && slices.ContainsFunc(lock.holders, isConflict)
		}) {
			return true
		}
	}
	return false
}

// findEarlierWait returns the first conflicting wait that precedes waiting and is not blocked by its owner, or nil.
// A span passes the waits for keys, which GrantWaits serves in their turn.
func (table *Table) findEarlierWait(waiting *wait) *wait {
	candidates := table.waits
	if table.spanWaitCount == 0 && waiting.lock != nil {
		candidates = waiting.lock.queue
	}
	isOwner := func(ownerID uint64) bool { return ownerID == waiting.OwnerID }
	if len(candidates) == 0 || waiting.lock != nil && waiting.lock.findHolder(waiting.OwnerID) >= 0 {
		return nil
	}
	for _, earlier := range candidates {
		if earlier == waiting {
			break
		}
		requested := holder{earlier.OwnerID, earlier.Mode}
		isConflict := earlier.Span == nil && earlier.lock == waiting.lock && waiting.conflictsWith(requested) ||
			earlier.Span != nil && waiting.conflictsWithSpan(spanLock{requested, earlier.Span})
		if isConflict && !table.hasConflictingHolder(earlier, isOwner) {
			return earlier
		}
	}
	return nil
}

// ListWaiters returns the owners that wait directly for blockerID, in order of arrival.
func (table *Table) ListWaiters(blockerID uint64) (ownerIDs []uint64) {
	isBlocker := func(ownerID uint64) bool { return ownerID == blockerID }
	for _, waiting := range table.waits {
		if table.hasBlocker(waiting, isBlocker) {
			ownerIDs = append(ownerIDs, waiting.OwnerID)
		}
	}
	return ownerIDs
}
