package txn

// A statement merges buffered rows with stored ones. If another transaction has changed a buffered row since it was read,
// that mixture is no state of the table: a row whose primary key has changed is in it twice. See journal/latest-reads.md.

import (
	"context"
	"maps"
	"slices"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/platform/faults"
)

// passedRows are the buffered rows on which the current statement's reads depend. Transaction.mutex guards them.
type passedRows struct {
	byKey         map[string]buffer.Write
	hasStoredRead bool
	// hasLatestRead is set if a write or a locking read has used one of the rows.
	hasLatestRead bool
}

// recordPassedRow follows a read that has used the buffered row with rowKey in place of the stored one.
func (view View) recordPassedRow(rowKey []byte) {
	transaction, state := view.transaction, view.transaction.interactive
	if state == nil {
		return
	}
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	buffered, _ := transaction.buffered.Get(rowKey)
	if !buffered.IsRow || view.isSnapshot && state.snapshotRows.Timestamp <= buffered.ReadTimestamp || view == transaction.View && state.current.useProof(buffered) {
		return
	}
	if state.passedRows.byKey == nil {
		state.passedRows.byKey = map[string]buffer.Write{}
	}
	state.passedRows.hasLatestRead = state.passedRows.hasLatestRead || !view.isSnapshot
	state.passedRows.byKey[string(rowKey)] = buffer.Write{Key: buffered.Key, ReadTimestamp: buffered.ReadTimestamp}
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
	return transaction.makeReader().CheckUnchanged(ctx, slices.Collect(maps.Values(passed.byKey)), isolation.ErrRowChanged)
}
