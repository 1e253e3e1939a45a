package txn

// An interactive transaction has several statements, between which its client acts. Each statement reads the latest
// commits at a timestamp of its own, unless its rows are unchanged since the previous one (current_rows.go),
// and the last of those is the start timestamp of the commit. A written or locked
// key conflicts with every version since the timestamp of the statement that first buffered it. See journal/latest-reads.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/faults"
)

// ErrStatementOutdated means that a statement has waited for a row that has changed since its earlier reads. The caller
// may discard those reads and repeat the statement, after BeginStatement, instead of the whole transaction.
var ErrStatementOutdated = &ConflictError{Reason: "the statement's rows have changed while it waited for them"}

// interactiveState is guarded by Transaction.snapshotMutex while a statement reads.
type interactiveState struct {
	// checkTimestamp approves each new timestamp.
	checkTimestamp func(timestamp uint64) error
	// minTimestamp is at or below that of every future read.
	minTimestamp uint64
	// isTimestampExpired is set while the transaction's id is older than the current statement.
	isTimestampExpired bool
	// hasStatementRead is set once the current statement has read at the id.
	hasStatementRead bool
	// lockedTimestamp is the greatest locks.Result.ConflictTimestamp.
	lockedTimestamp uint64
	// reusedTimestamp is set by ReuseTimestamp for the current statement.
	reusedTimestamp uint64
	// nextID, unless zero, was issued and checked during the current statement, which has not needed it yet.
	nextID operation.TransactionID
	// checkedTimestamp is the greatest timestamp of a nextID.
	checkedTimestamp uint64
	current          currentRows
	beginUptime      time.Duration
	snapshotRows     isolation.SnapshotRows
	passedRows       passedRows
}

// BeginInteractive starts an interactive transaction and its first statement. checkTimestamp, whose error
// fails the read, is called with each later timestamp before its use.
func (client *Client) BeginInteractive(ctx context.Context, checkTimestamp func(timestamp uint64) error) (*Transaction, error) {
	transaction, err := client.Begin(ctx)
	if err == nil {
		transaction.buffered.IsInteractive = true
		transaction.interactive = &interactiveState{checkTimestamp: checkTimestamp, minTimestamp: transaction.GetStartTimestamp(), beginUptime: client.runtime.GetUptime()}
	}
	return transaction, err
}

// BeginStatement makes the following reads of an interactive transaction see every commit that has been
// acknowledged. It is not called concurrently with another method or while an Iterator is in use.
func (transaction *Transaction) BeginStatement() {
	if state := transaction.interactive; state != nil {
		isRepeated := errors.Is(state.current.err, ErrStatementOutdated)
		if isRepeated {
			transaction.latestReads.DiscardStatement()
		}
		state.nextID, state.current = operation.TransactionID{}, currentRows{isDisabled: isRepeated}
		transaction.latestReads.FinishStatement(transaction.GetStartTimestamp(), transaction.buffered.Writes)
		state.reusedTimestamp, state.passedRows = 0, passedRows{}
		state.snapshotRows.FinishStatement()
		state.isTimestampExpired, state.hasStatementRead = state.isTimestampExpired || !faults.IsDisabled(faults.StatementTimestamp), false
	}
}

// ReuseTimestamp returns the view in which an earlier statement has read record, for a statement that repeats exactly that read.
// InnoDB would have blocked the commits that this view lacks, so they count as later than the transaction.
func (transaction *Transaction) ReuseTimestamp(record *isolation.ReadRecord) (_ View, isReused bool) {
	if transaction.interactive.snapshotRows.Timestamp > record.GetTimestamp() {
		// The client may have seen them.
		return View{}, false
	}
	transaction.interactive.reusedTimestamp = record.GetTimestamp()
	return View{transaction: transaction, fixedTimestamp: record.GetTimestamp()}, record.GetTimestamp() != 0
}

// RequireMinTimestamp makes the statement's writes and locking reads, and the transaction's position in the serial order, follow
// minTimestamp, which the oracle has issued. It returns ErrStatementOutdated if the statement has already read at an earlier one.
func (transaction *Transaction) RequireMinTimestamp(minTimestamp uint64) error {
	if transaction.interactive == nil || faults.IsDisabled(faults.SwitchedWriteTimestamp) {
		return nil
	}
	transaction.snapshotMutex.Lock()
	defer transaction.snapshotMutex.Unlock()
	reads := &transaction.latestReads
	if reads.MinSerialTimestamp = max(reads.MinSerialTimestamp, minTimestamp); transaction.GetStartTimestamp() >= minTimestamp {
		return nil
	}
	return transaction.expireStatementTimestamp()
}

// expireStatementTimestamp gives the statement a new timestamp, or returns ErrStatementOutdated if it has read.
func (transaction *Transaction) expireStatementTimestamp() error {
	state := transaction.interactive
	state.isTimestampExpired, state.nextID, state.current.isDisabled = true, operation.TransactionID{}, true
	if len(state.current.invalidateRows()) == 0 && !state.hasStatementRead {
		return nil
	}
	transaction.latestReads.DiscardStatement()
	return ErrStatementOutdated
}

// DiscardSnapshot makes the next read of the snapshot of an interactive transaction take a new one.
func (transaction *Transaction) DiscardSnapshot() {
	if state := transaction.interactive; state != nil {
		state.snapshotRows.Timestamp = 0
	}
}

// RefreshSnapshot moves the snapshot of an interactive transaction to the timestamp of the current statement.
func (transaction *Transaction) RefreshSnapshot(ctx context.Context) error {
	state := transaction.interactive
	if state == nil {
		return nil
	}
	state.snapshotRows.Timestamp = 0
	timestamp, err := transaction.GetSnapshot().GetTimestamp(ctx)
	if err == nil {
		state.minTimestamp = timestamp
	}
	return err
}

// GetTimestamp returns the timestamp at which the view reads. A speculation must have ended.
func (view View) GetTimestamp(ctx context.Context) (uint64, error) {
	transaction, state := view.transaction, view.transaction.interactive
	if state == nil || view.fixedTimestamp != 0 {
		return cmp.Or(view.fixedTimestamp, transaction.GetStartTimestamp()), nil
	}
	transaction.snapshotMutex.Lock()
	defer transaction.snapshotMutex.Unlock()
	if view.isSnapshot && state.snapshotRows.Timestamp != 0 {
		return state.snapshotRows.Timestamp, nil
	}
	if state.isTimestampExpired {
		if err := transaction.takeStatementTimestamp(ctx); err != nil {
			return 0, err
		}
	}
	if view.isSnapshot {
		state.snapshotRows.Timestamp = transaction.GetStartTimestamp()
	} else {
		state.hasStatementRead = true
	}
	return transaction.GetStartTimestamp(), nil
}

func (transaction *Transaction) takeStatementTimestamp(ctx context.Context) error {
	ctx, cancel := transaction.scope.MakeContext(ctx)
	defer cancel()
	issued, err := transaction.interactive.nextID, error(nil)
	if issued.IsZero() {
		issued, err = transaction.client.environment.Oracle.IssueID(ctx)
	}
	if err != nil {
		return fmt.Errorf("get a read timestamp: %w", err)
	}
	return transaction.setStatementTimestamp(ctx, issued)
}

func (transaction *Transaction) setStatementTimestamp(ctx context.Context, issued operation.TransactionID) error {
	transaction.interactive.nextID = operation.TransactionID{}
	if err := transaction.interactive.checkTimestamp(issued.GetTimestamp()); err != nil {
		return err
	}
	if err := transaction.confirmCurrentRows(ctx, issued); err != nil {
		return err
	}
	transaction.interactive.isTimestampExpired = false
	transaction.advanceID(issued)
	return nil
}

// getStatementTimestamp returns the timestamp of the current statement's writes and locking reads.
func (transaction *Transaction) getStatementTimestamp() uint64 {
	if state := transaction.interactive; state != nil && state.reusedTimestamp != 0 {
		return state.reusedTimestamp
	}
	return transaction.GetStartTimestamp()
}
