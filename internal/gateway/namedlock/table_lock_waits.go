package namedlock

import (
	"context"
	"fmt"
)

// makeTableLockKey returns the key that stands for a session's table locks in the wait-for graph.
func makeTableLockKey(holderID int64) string { return fmt.Sprint(keyPrefix, "table-locks/", holderID) }

// CheckTableLockWait records a wait for another session's table locks, and fails if that completes a
// cycle. EndTableLockWait must follow.
func (holder *Holder) CheckTableLockWait(ctx context.Context, awaitedHolderID int64) error {
	if holder.lease == nil && holder.TableLockHolderID == 0 {
		return nil
	}
	if err := holder.ensureLease(ctx); err != nil {
		return err
	}
	holder.awaitsTableLock = true
	return holder.checkDeadlock(ctx, makeTableLockKey(awaitedHolderID))
}

// EndTableLockWait removes the edge of CheckTableLockWait, if any.
func (holder *Holder) EndTableLockWait() {
	for holder.awaitsTableLock {
		holder.awaitsTableLock = holder.CheckLease() == nil && !holder.tryCommit(holder.lease.ctx, "", nil)
	}
}
