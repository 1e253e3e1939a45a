package namedlock

import (
	"context"
	"fmt"

	"rangefill/internal/cluster/metakv"
)

// makeTableLockKey returns the key that stands for a session's table locks in the wait-for graph.
func makeTableLockKey(holderID int64) string { return fmt.Sprint(keyPrefix, "table-locks/", holderID) }

// CheckTableLockWait records a wait for other sessions' table locks, and fails if that completes a
// cycle. EndTableLockWait must follow.
func (holder *Holder) CheckTableLockWait(ctx context.Context, awaitedHolderIDs []int64) error {
	if holder.lease == nil && holder.TableLockHolderID == 0 {
		return nil
	}
	if err := holder.ensureLease(ctx); err != nil {
		return err
	}
	holder.awaitsTableLock = true
	awaitedKeys := make([]string, len(awaitedHolderIDs))
	for index, holderID := range awaitedHolderIDs {
		awaitedKeys[index] = makeTableLockKey(holderID)
	}
	return holder.checkDeadlock(ctx, awaitedKeys...)
}

// UnregisterTableLocks removes the session's table locks from the wait-for graph, where the edges of their
// waiters outlast the release.
func (holder *Holder) UnregisterTableLocks() {
	for holder.hasTableLockKey {
		holder.hasTableLockKey = holder.lease != nil && holder.CheckLease() == nil &&
			!holder.tryCommit(holder.lease.ctx, "", nil, metakv.Delete(makeTableLockKey(holder.TableLockHolderID)))
	}
	holder.TableLockHolderID = 0
}

// EndTableLockWait removes the edge of CheckTableLockWait, if any.
func (holder *Holder) EndTableLockWait() {
	for holder.awaitsTableLock {
		holder.awaitsTableLock = holder.CheckLease() == nil && !holder.tryCommit(holder.lease.ctx, "", nil)
	}
}
