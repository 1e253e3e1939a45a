package txn

// A statement merges buffered rows with stored ones. If another transaction has changed a buffered row since it was read,
// that mixture is no state of the table: a row whose primary key has changed is in it twice. See journal/latest-reads.md.

import (
	"context"
	"maps"
	"slices"

	"rangefill/internal/platform/faults"
)

// passedRows are the buffered rows on which the current statement's reads depend. Transaction.mutex guards them.
type passedRows struct {
	byKey         map[string]write
	hasStoredRead bool
	// hasLatestRead is set if a write or a locking read has used one of the rows.
	hasLatestRead bool
}

var errRowChanged = &ConflictError{Reason: "another transaction has changed a row that this one has written or locked"}

// recordPassedRow follows a read that has used the buffered row with rowKey in place of the stored one.
func (view View) recordPassedRow(rowKey []byte) {
	transaction, state := view.transaction, view.transaction.interactive
	if state == nil {
		return
	}
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if transaction.writes == nil {
		return
	}
	buffered, _ := transaction.writes.Get(write{key: rowKey})
	if !buffered.isRow || view.isSnapshot && state.snapshotTimestamp <= buffered.readTimestamp {
		return
	}
	if state.passedRows.byKey == nil {
		state.passedRows.byKey = map[string]write{}
	}
	state.passedRows.hasLatestRead = state.passedRows.hasLatestRead || !view.isSnapshot
	state.passedRows.byKey[string(rowKey)] = write{key: buffered.key, readTimestamp: buffered.readTimestamp}
}

func (transaction *Transaction) recordStoredRead() {
	if state := transaction.interactive; state != nil {
		transaction.mutex.Lock()
		defer transaction.mutex.Unlock()
		state.passedRows.hasStoredRead = true
	}
}

// CheckPassedRows follows a statement's reads, and precedes its result or error. It returns a *ConflictError if a buffered row has a newer commit,
// and a write or a locking read has used it, or a plain read has combined it with other rows. The transaction could not commit then.
func (transaction *Transaction) CheckPassedRows(ctx context.Context) error {
	state := transaction.interactive
	if state == nil || faults.IsDisabled(faults.PassedRowCheck) {
		return nil
	}
	transaction.mutex.Lock()
	passed := state.passedRows
	state.passedRows = passedRows{}
	transaction.mutex.Unlock()
	if len(passed.byKey) == 0 || len(passed.byKey) == 1 && !passed.hasStoredRead && !passed.hasLatestRead {
		return nil
	}
	if passed.hasLatestRead {
		// A statement that has read only buffered rows has no timestamp yet.
		if _, err := transaction.GetTimestamp(ctx); err != nil {
			return err
		}
	}
	return transaction.checkUnchanged(ctx, slices.Collect(maps.Values(passed.byKey)), errRowChanged)
}
