package txn

// A statement that locks one row reads it with the same request. If the leader confirms that the row has no commit since the transaction's
// last timestamp, that read is both current and valid at that timestamp, which the statement therefore keeps. See journal/explicit-transactions.md.

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/locks"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// maxCurrentRowCount bounds the rows that one statement keeps.
const maxCurrentRowCount = 8

// currentRow is the response to a lock request with a ConfirmedTimestamp.
type currentRow struct {
	key               []byte
	pairs             []*pb.KeyValue
	conflictTimestamp uint64
	// isValid is set while the row has no commit from conflictTimestamp on, which is at most the transaction's timestamp.
	isValid, isUsed bool
}

// currentRows belongs to one statement. Transaction.mutex guards it.
type currentRows struct {
	rows []currentRow
	// hasWrite is set once the statement has buffered a write.
	hasWrite bool
	// isDisabled makes the repetition of a statement read at a new timestamp.
	isDisabled bool
	// err is the failure of confirmCurrentRows, after which the statement can only fail.
	err error
}

func (current *currentRows) findRow(key []byte) *currentRow {
	if index := slices.IndexFunc(current.rows, func(row currentRow) bool { return bytes.Equal(row.key, key) }); index >= 0 {
		return &current.rows[index]
	}
	return nil
}

// mayReadWithLock reports whether the statement's request for the row lock of key should return the row.
func (transaction *Transaction) mayReadWithLock(key []byte, mode pb.LockMode) bool {
	state := transaction.interactive
	if state == nil || state.hasStatementRead || state.current.isDisabled || len(state.current.rows) == maxCurrentRowCount || state.current.findRow(key) != nil {
		return false
	}
	// A later lock of a held row follows the statement's use of it.
	if transaction.rowLocks.HoldsRow(key, mode) && (len(state.current.rows) > 0 || len(state.passedRows.byKey) > 0) {
		return false
	}
	return max(state.lockedTimestamp, transaction.latestReads.MinSerialTimestamp) <= transaction.GetStartTimestamp()
}

// recordCurrentRow reports whether the request has returned a valid row.
func (transaction *Transaction) recordCurrentRow(request kvclient.LockRequest, result locks.Result) (isValid bool) {
	if request.ConfirmedTimestamp == 0 {
		return false
	}
	current, response := &transaction.interactive.current, result.LastResponse
	current.rows = append(current.rows, currentRow{key: request.Keys[0], pairs: response.Pairs, conflictTimestamp: result.ConflictTimestamp, isValid: response.IsCurrent})
	return response.IsCurrent
}

// useCurrentRow returns the row with key at timestamp, if the statement has read it with its lock.
func (transaction *Transaction) useCurrentRow(key []byte) (pairs []*pb.KeyValue, timestamp uint64, isFound bool) {
	if transaction.interactive == nil {
		return nil, 0, false
	}
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	row := transaction.interactive.current.findRow(key)
	if row == nil || !row.isValid {
		return nil, 0, false
	}
	row.isUsed = true
	return row.pairs, transaction.GetStartTimestamp(), true
}

// useProof reports whether the statement knows that a buffered row has no commit since its read.
func (current *currentRows) useProof(buffered buffer.Write) bool {
	row := current.findRow(buffered.Key)
	if row == nil || !row.isValid || row.conflictTimestamp > buffered.ReadTimestamp {
		return false
	}
	row.isUsed = true
	return true
}

// invalidateRows returns the ascending keys of the rows on which the statement has relied.
func (current *currentRows) invalidateRows() (usedKeys [][]byte) {
	for index, row := range current.rows {
		if current.rows[index].isValid = false; row.isValid && row.isUsed {
			usedKeys = append(usedKeys, row.key)
		}
	}
	return buffer.SortDistinctKeys(usedKeys)
}

// confirmCurrentRows precedes the statement's move to the timestamp of issued. It returns ErrStatementOutdated unless what
// the statement has read holds there too. A write has the previous timestamp, and so must not depend on a later read.
func (transaction *Transaction) confirmCurrentRows(ctx context.Context, issued operation.TransactionID) error {
	state := transaction.interactive
	transaction.mutex.Lock()
	usedKeys, hasWrite := state.current.invalidateRows(), state.current.hasWrite
	transaction.mutex.Unlock()
	if len(usedKeys) == 0 {
		return state.current.err
	}
	reader, isUnchanged := transaction.makeReader(), false
	if reader.Timestamp = issued.GetTimestamp(); !hasWrite || faults.IsDisabled(faults.CurrentRowWrite) {
		isUnchanged, state.current.err = reader.HasNoCommitSince(ctx, transaction.GetStartTimestamp(), usedKeys, false)
		isUnchanged = isUnchanged || faults.IsDisabled(faults.CurrentRowConfirmation)
	}
	if state.hasStatementRead = true; !isUnchanged && state.current.err == nil {
		state.current.err = ErrStatementOutdated
	}
	return state.current.err
}
