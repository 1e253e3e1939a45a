package txn

// A transaction that is about to write a row first waits for its row lock at the row's leader, so that it reads
// the row after the previous writer's commit. No guarantee depends on that: the commit checks for conflicts.

import (
	"bytes"
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/cluster/txn/locks"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/rpc/pb"
)

// LockOptions describes the row locks of LockRows. The zero value waits for exclusive ones.
type LockOptions struct {
	IsShared bool
	// IsNonblocking returns ErrRowLocked instead of waiting for another holder.
	IsNonblocking bool
}

func (options LockOptions) getMode() pb.LockMode {
	if options.IsShared {
		return pb.LockMode_LOCK_MODE_SHARED
	}
	return pb.LockMode_LOCK_MODE_EXCLUSIVE
}

// LockRows waits for the row locks of rows or unique guards that the transaction will write or lock, best before it reads them. It is not
// called concurrently with another method. If one of them has changed, a statement that has not read gets a new timestamp, and
// any other ErrStatementOutdated. A serializable transaction first advances its snapshot if its reads stay valid, subject to checkSnapshot.
func (transaction *Transaction) LockRows(ctx context.Context, rowKeys [][]byte, options LockOptions, checkSnapshot func(timestamp uint64) error) error {
	if transaction.rowLocks.IsRetryable && !options.IsNonblocking {
		return transaction.lockSpeculativeRow(ctx, rowKeys, options)
	}
	request := kvclient.LockRequest{Mode: options.getMode(), IsNonblocking: options.IsNonblocking}
	if len(rowKeys) == 1 && transaction.mayReadWithLock(rowKeys[0], request.Mode) {
		request.ReadsRows, request.ConfirmedTimestamp = true, transaction.GetStartTimestamp()
	}
	for _, key := range rowKeys {
		if request.ReadsRows || !transaction.rowLocks.HoldsRow(key, request.Mode) {
			request.Keys = append(request.Keys, bytes.Clone(key))
		}
	}
	if request.Keys = buffer.SortDistinctKeys(request.Keys); request.IsEmpty() {
		return transaction.passLockedTimestamp(ctx)
	}
	if transaction.interactive != nil {
		if err := transaction.lockStatementRows(ctx, request); err != nil {
			return err
		}
		return transaction.passLockedTimestamp(ctx)
	}
	if err := transaction.confirmSnapshot(ctx); err != nil {
		return err
	}
	switch result, err := transaction.acquireLocks(ctx, request); {
	case err != nil || result.ConflictTimestamp <= transaction.GetStartTimestamp():
		return err
	case transaction.readSet == nil:
		return ErrStatementOutdated
	default:
		return transaction.AdvanceSnapshot(ctx, checkSnapshot)
	}
}

// ListUnlockedRows returns those of rowKeys whose row lock the transaction does not hold.
func (transaction *Transaction) ListUnlockedRows(rowKeys [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(rowKeys), func(key []byte) bool { return transaction.rowLocks.HoldsRow(key, pb.LockMode_LOCK_MODE_SHARED) })
}

// WaitForWriters is LockRows in shared mode for rows or guards that the statement has already read. It also waits in the
// first attempt of a retryable transaction, whose retry then takes those locks before its snapshot.
func (transaction *Transaction) WaitForWriters(ctx context.Context, rowKeys [][]byte, checkSnapshot func(timestamp uint64) error) error {
	if !transaction.rowLocks.IsRetryable {
		return transaction.LockRows(ctx, rowKeys, LockOptions{IsShared: true}, checkSnapshot)
	}
	// The holder of a hot row's queue has its turn.
	if len(rowKeys) == 0 || transaction.rowLocks.Plan.IsGroupable && transaction.hasReadNoOtherKey(transaction.rowLocks.Plan.RowKeys[0]) {
		return nil
	}
	if err := transaction.confirmSnapshot(ctx); err != nil {
		return err
	}
	rowKeys = buffer.SortDistinctKeys(rowKeys)
	result, err := transaction.acquireLocks(ctx, kvclient.LockRequest{Keys: rowKeys, Mode: pb.LockMode_LOCK_MODE_SHARED})
	if err != nil || result.ConflictTimestamp <= transaction.GetStartTimestamp() {
		return err
	}
	transaction.rowLocks.NextPlan = transaction.rowLocks.Plan.MakeSharingPlan(rowKeys)
	return ErrStatementOutdated
}

// lockSpeculativeRow locks and reads the only row of an autocommit write. Locks for several rows would cost
// further round trips, so only a retry takes them (locks.RetryPlan).
func (transaction *Transaction) lockSpeculativeRow(ctx context.Context, rowKeys [][]byte, options LockOptions) error {
	state := transaction.speculation
	if state == nil || state.key != nil || state.err != nil || len(rowKeys) != 1 || transaction.group != nil || options.IsShared {
		return nil
	}
	hasNoOtherRead := transaction.hasReadNoOtherKey(rowKeys[0])
	if err := transaction.rowLocks.CheckHotRow(rowKeys[0], hasNoOtherRead); err != nil {
		return err
	}
	requested := transaction.client.committer.RequestTimestamp(ctx, rowKeys[0])
	result, err := transaction.rowLocks.LockAndRead(ctx, rowKeys, hasNoOtherRead)
	if err := state.recordRead(rowKeys[0], result.LastResponse, err); err != nil {
		return err
	}
	if !transaction.rowLocks.Plan.IsRetry() {
		state.earlyTimestamp = requested
		return nil
	}
	var issued operation.TransactionID
	if issued, state.err = transaction.scope.WaitForID(ctx, requested.Wait); state.err == nil && issued.GetTimestamp() >= state.conflictTimestamp {
		state.earlyID = issued
	}
	return state.err
}

// lockStatementRows requests the statement's timestamp, if it has none, together with the row locks.
func (transaction *Transaction) lockStatementRows(ctx context.Context, request kvclient.LockRequest) error {
	state := transaction.interactive
	var waitForTimestamp kvclient.TimestampWaiter
	if state.isTimestampExpired {
		waitForTimestamp = transaction.client.kv.RequestTimestamp(ctx)
	}
	result, err := transaction.acquireLocks(ctx, request)
	if err != nil {
		return err
	}
	isCurrent := transaction.recordCurrentRow(request, result)
	if state.lockedTimestamp = max(state.lockedTimestamp, result.ConflictTimestamp); state.isTimestampExpired {
		ctx, cancel := transaction.scope.MakeContext(ctx)
		defer cancel()
		issued, err := transaction.client.environment.Oracle.ReceiveID(ctx, waitForTimestamp)
		switch state.nextID = (operation.TransactionID{}); {
		case err != nil || result.ConflictTimestamp > issued.GetTimestamp():
			return err
		case isCurrent:
			// The schema leases must still be valid.
			state.nextID, state.checkedTimestamp = issued, issued.GetTimestamp()
			return state.checkTimestamp(issued.GetTimestamp())
		default:
			return transaction.setStatementTimestamp(ctx, issued)
		}
	}
	if state.isTimestampExpired = result.ConflictTimestamp > transaction.GetStartTimestamp(); !state.isTimestampExpired || !state.hasStatementRead {
		return nil
	}
	transaction.latestReads.DiscardStatement()
	return ErrStatementOutdated
}

// passLockedTimestamp advances the id past the share markers of the locked rows. The statement's reads may need no timestamp.
func (transaction *Transaction) passLockedTimestamp(ctx context.Context) error {
	if state := transaction.interactive; state == nil || state.hasStatementRead || state.lockedTimestamp <= transaction.GetStartTimestamp() {
		return nil
	}
	return transaction.takeStatementTimestamp(ctx)
}

func (transaction *Transaction) acquireLocks(ctx context.Context, request kvclient.LockRequest) (locks.Result, error) {
	// A statement with other current rows would have to confirm those.
	if transaction.recordFirstTimestamp(); request.ConfirmedTimestamp != 0 && len(transaction.interactive.current.rows) == 0 {
		return transaction.rowLocks.AcquireCurrentRow(ctx, request, func(ctx context.Context) (uint64, error) {
			err := transaction.takeStatementTimestamp(ctx)
			return transaction.GetStartTimestamp(), err
		})
	}
	return transaction.rowLocks.Acquire(ctx, request)
}

// LockIfStarved precedes the reads of record, which start with firstSpan. If such reads are starved, it locks their
// table, which keeps them valid. It returns ErrStatementOutdated if the statement has read before that.
func (transaction *Transaction) LockIfStarved(ctx context.Context, record *isolation.ReadRecord, firstSpan *pb.Span, isShared bool) error {
	client, mode := transaction.client, LockOptions{IsShared: isShared}.getMode()
	if transaction.interactive == nil || !client.starved.NeedsTableLock(record, firstSpan, mode, client.runtime.GetUptime()) || transaction.rowLocks.HasLockedTable(record.TableKeyspaceID) {
		return nil
	}
	transaction.recordFirstTimestamp()
	if err := transaction.rowLocks.LockTable(ctx, record.TableKeyspaceID, mode); err != nil {
		return err
	}
	return transaction.expireStatementTimestamp()
}

// SetLockTimeout limits each later wait for a row lock. 0 means locks.DefaultTimeout.
func (transaction *Transaction) SetLockTimeout(timeout time.Duration) {
	transaction.rowLocks.Plan.LockTimeout = timeout
}

// UnlockUnusedRows releases the row locks of those rowKeys that the transaction has neither written nor locked in its buffer.
// It is not called concurrently with another method.
func (transaction *Transaction) UnlockUnusedRows(rowKeys [][]byte) {
	transaction.rowLocks.UnlockRows(rowKeys, transaction.buffered.Writes)
}

// DowngradeUnusedRows is UnlockUnusedRows for exclusive locks only, which the caller then requests in shared mode.
func (transaction *Transaction) DowngradeUnusedRows(rowKeys [][]byte) {
	transaction.UnlockUnusedRows(slices.DeleteFunc(slices.Clone(rowKeys), func(key []byte) bool { return !transaction.rowLocks.HoldsRow(key, pb.LockMode_LOCK_MODE_EXCLUSIVE) }))
}
