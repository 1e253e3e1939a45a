package txn

// An interactive transaction has several statements, between which its client acts. Each statement reads the latest
// commits at a timestamp of its own, and the last of those is the start timestamp of the commit. A written or locked
// key conflicts with every version since the timestamp of the statement that first buffered it. See journal/latest-reads.md.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// ErrStatementOutdated means that a statement has waited for a row that has changed since its earlier reads. The caller
// may discard those reads and repeat the statement, after BeginStatement, instead of the whole transaction.
var ErrStatementOutdated = &ConflictError{Reason: "the statement's rows have changed while it waited for them"}

// interactiveState is guarded by Transaction.snapshotMutex while a statement reads.
type interactiveState struct {
	// checkTimestamp approves each new timestamp.
	checkTimestamp func(timestamp uint64) error
	// minTimestamp is at or below that of every future read. snapshotTimestamp is 0 until the snapshot is read.
	minTimestamp, snapshotTimestamp uint64
	// isTimestampExpired is set while the transaction's identity is older than the current statement.
	isTimestampExpired bool
	// hasStatementRead is set once the current statement has read at the identity.
	hasStatementRead bool
	// lockedTimestamp is the greatest lockResult.conflictTimestamp.
	lockedTimestamp uint64
	// minSerialTimestamp is the greatest argument of RequireMinTimestamp.
	minSerialTimestamp uint64
	// reusedTimestamp is set by ReuseTimestamp for the current statement.
	reusedTimestamp uint64
	beginUptime     time.Duration
	snapshotRows    snapshotRows
	passedRows      passedRows
}

// BeginInteractive starts an interactive transaction and its first statement. checkTimestamp, whose error
// fails the read, is called with each later timestamp before its use.
func (client *Client) BeginInteractive(ctx context.Context, checkTimestamp func(timestamp uint64) error) (*Transaction, error) {
	transaction, err := client.Begin(ctx)
	if err == nil {
		transaction.interactive = &interactiveState{checkTimestamp: checkTimestamp, minTimestamp: transaction.identity.timestamp, beginUptime: client.runtime.GetUptime()}
	}
	return transaction, err
}

// BeginStatement makes the following reads of an interactive transaction see every commit that has been
// acknowledged. It is not called concurrently with another method or while an Iterator is in use.
func (transaction *Transaction) BeginStatement() {
	if state := transaction.interactive; state != nil {
		transaction.latestReads.finishStatement(transaction.identity.timestamp, transaction.writes)
		state.reusedTimestamp, state.passedRows = 0, passedRows{}
		state.snapshotRows.finishedStatementCount++
		state.isTimestampExpired, state.hasStatementRead = state.isTimestampExpired || !faults.IsDisabled(faults.StatementTimestamp), false
	}
}

// ReuseTimestamp returns the view in which an earlier statement has read record, for a statement that repeats exactly that read.
// InnoDB would have blocked the commits that this view lacks, so they count as later than the transaction.
func (transaction *Transaction) ReuseTimestamp(record *ReadRecord) (_ View, isReused bool) {
	if transaction.interactive.snapshotTimestamp > record.timestamp {
		// The client may have seen them.
		return View{}, false
	}
	transaction.interactive.reusedTimestamp = record.timestamp
	return View{transaction: transaction, fixedTimestamp: record.timestamp}, record.timestamp != 0
}

// RequireMinTimestamp makes the statement's writes and locking reads, and the transaction's position in the serial order, follow
// minTimestamp, which the oracle has issued. It returns ErrStatementOutdated if the statement has already read at an earlier one.
func (transaction *Transaction) RequireMinTimestamp(minTimestamp uint64) error {
	state := transaction.interactive
	if state == nil || faults.IsDisabled(faults.SwitchedWriteTimestamp) {
		return nil
	}
	transaction.snapshotMutex.Lock()
	defer transaction.snapshotMutex.Unlock()
	if state.minSerialTimestamp = max(state.minSerialTimestamp, minTimestamp); transaction.identity.timestamp >= minTimestamp {
		return nil
	}
	return transaction.expireStatementTimestamp()
}

// expireStatementTimestamp gives the statement a new timestamp, or returns ErrStatementOutdated if it has read.
func (transaction *Transaction) expireStatementTimestamp() error {
	state := transaction.interactive
	if state.isTimestampExpired = true; !state.hasStatementRead {
		return nil
	}
	transaction.latestReads.discardStatement()
	return ErrStatementOutdated
}

// DiscardSnapshot makes the next read of the snapshot of an interactive transaction take a new one.
func (transaction *Transaction) DiscardSnapshot() {
	if state := transaction.interactive; state != nil {
		state.snapshotTimestamp = 0
	}
}

// RefreshSnapshot moves the snapshot of an interactive transaction to the timestamp of the current statement.
func (transaction *Transaction) RefreshSnapshot(ctx context.Context) error {
	state := transaction.interactive
	if state == nil {
		return nil
	}
	state.snapshotTimestamp = 0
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
		return cmp.Or(view.fixedTimestamp, transaction.identity.timestamp), nil
	}
	transaction.snapshotMutex.Lock()
	defer transaction.snapshotMutex.Unlock()
	if view.isSnapshot && state.snapshotTimestamp != 0 {
		return state.snapshotTimestamp, nil
	}
	if state.isTimestampExpired {
		if err := transaction.takeStatementTimestamp(ctx); err != nil {
			return 0, err
		}
	}
	if view.isSnapshot {
		state.snapshotTimestamp = transaction.identity.timestamp
	} else {
		state.hasStatementRead = true
	}
	return transaction.identity.timestamp, nil
}

func (transaction *Transaction) takeStatementTimestamp(ctx context.Context) error {
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	issued, err := transaction.client.issueIdentity(ctx)
	if err != nil {
		return fmt.Errorf("get a read timestamp: %w", err)
	}
	return transaction.setStatementTimestamp(issued)
}

func (transaction *Transaction) setStatementTimestamp(issued identity) error {
	if err := transaction.interactive.checkTimestamp(issued.timestamp); err != nil {
		return err
	}
	transaction.interactive.isTimestampExpired = false
	transaction.advanceIdentity(issued)
	return nil
}

// advanceIdentity requires that the transaction has sent no write. The reader hold stays at its first timestamp.
func (transaction *Transaction) advanceIdentity(issued identity) {
	client := transaction.client
	transaction.retry.firstTimestamp, transaction.beginTime = transaction.getFirstTimestamp(), client.runtime.Now()
	client.mutex.Lock()
	defer client.mutex.Unlock()
	transaction.identity = issued
}

// CheckLockedEntries returns a *ConflictError if a commit that the transaction can read conflicts with a LockEntry in span.
func (transaction *Transaction) CheckLockedEntries(ctx context.Context, span *pb.Span) error {
	var guards []write
	if writes := transaction.CreateSavepoint().writes; writes != nil {
		writes.AscendRange(write{key: span.StartKey}, write{key: span.EndKey}, func(buffered write) bool {
			if buffered.operation == pb.Operation_OPERATION_LOCK {
				guards = append(guards, buffered)
			}
			return true
		})
	}
	return transaction.checkUnchanged(ctx, guards, &ConflictError{Reason: "another transaction has stored a unique value that this one has written"})
}

// checkUnchanged returns conflict if one of buffered, which it reorders, has a commit between its read and the identity.
func (transaction *Transaction) checkUnchanged(ctx context.Context, buffered []write, conflict *ConflictError) error {
	buffered = slices.DeleteFunc(buffered, func(checked write) bool { return checked.readTimestamp >= transaction.identity.timestamp })
	if len(buffered) == 0 {
		return nil
	}
	slices.SortFunc(buffered, func(left, right write) int { return bytes.Compare(left.key, right.key) })
	var sortedKeys [][]byte
	var timestamps []uint64
	keysByTimestamp := map[uint64][][]byte{}
	for _, checked := range buffered {
		if keysByTimestamp[checked.readTimestamp] == nil {
			timestamps = append(timestamps, checked.readTimestamp)
		}
		sortedKeys, keysByTimestamp[checked.readTimestamp] = append(sortedKeys, checked.key), append(keysByTimestamp[checked.readTimestamp], checked.key)
	}
	// One batch from the oldest timestamp usually decides.
	if isUnchanged, err := transaction.hasNoCommitSince(ctx, slices.Min(timestamps), sortedKeys, false); isUnchanged || err != nil {
		return err
	}
	group, ctx := concurrency.NewGroup(ctx, transaction.client.runtime, validationParallelism)
	for _, timestamp := range timestamps {
		group.Go(func() error {
			if isUnchanged, err := transaction.hasNoCommitSince(ctx, timestamp, keysByTimestamp[timestamp], false); isUnchanged || err != nil {
				return err
			}
			return conflict
		})
	}
	return group.Wait()
}

// hasNoCommitSince reports whether none of sortedKeys was written or locked between timestamp and the identity.
func (transaction *Transaction) hasNoCommitSince(ctx context.Context, timestamp uint64, sortedKeys [][]byte, includesShares bool) (bool, error) {
	for page := range slices.Chunk(sortedKeys, pageKeyCount) {
		pageContext, cancel := transaction.makeOperationContext(ctx)
		isUnchanged, err := transaction.client.kv.HasNoCommitBetween(pageContext, timestamp, transaction.identity.timestamp, page, includesShares)
		if cancel(); !isUnchanged {
			return false, convertError(err)
		}
	}
	return true, nil
}
