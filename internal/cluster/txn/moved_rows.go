package txn

// snapshot_rows.go identifies a row by its key, which another transaction may change. The commit therefore traces each written row
// to its key in the snapshot. reinserted_rows.go examines the moves that no trace shows. See journal/row-origins.md.

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
)

var errRowMoved = &ConflictError{Reason: "another transaction has changed the primary key of a row that this one has read and writes"}

// rowWrite has the numbers of the statements that have written one stored row.
type rowWrite struct {
	// rereadStatement is that of the last locking read that returned the row before its first write, or 0.
	rereadStatement, lastStatement uint32
	isChecked                      bool
	// isUntraced marks a row with too many moves to trace. It counts as inserted, and each later check examines it again.
	isUntraced bool
}

// precedesRead reports whether the row was not reread between the last statement of read and its write.
func (written rowWrite) precedesRead(read snapshotRead) bool {
	return read.lastStatement > written.rereadStatement && (written.rereadStatement == 0 || !faults.IsDisabled(faults.MovedRowLaterRead))
}

// movedRow is a written row that a snapshot has under formerKey.
type movedRow struct{ key, formerKey string }

// recordRowWrite follows a write of a row, even one that changes nothing. added replaces previous, and will have readTimestamp. state may be nil.
func (state *interactiveState) recordRowWrite(added, previous write, readTimestamp uint64) {
	if state == nil || !added.isRow || added.readTimestamp != 0 {
		return
	}
	rows, storedKey := &state.snapshotRows, added.key
	if formerKey := previous.origin.GetFormerKey(); formerKey != nil {
		storedKey = formerKey
	}
	written, isRepeated := rows.writes[string(storedKey)]
	if isRepeated && faults.IsDisabled(faults.MovedRowRepeatedWrite) {
		return
	}
	if !isRepeated {
		// Any other row has the same key in every snapshot, or fails the prewrite.
		if timestamps := rows.listTimestamps(state.snapshotTimestamp); len(timestamps) == 0 || readTimestamp <= timestamps[0] ||
			added.isNewRow || added.isExpectedAbsent || previous.origin != nil {
			return
		}
		written.rereadStatement = rows.byKey[string(storedKey)].rereadStatement
		rows.sizeBytes += 2 * (len(storedKey) + snapshotRowBytes)
	}
	if rows.writes == nil {
		rows.writes, rows.uncheckedKeys = map[string]rowWrite{}, map[uint32][][]byte{}
	}
	if keyspaceID := keys.GetKeyspaceID(storedKey); !isRepeated || written.isChecked {
		rows.uncheckedKeys[keyspaceID] = append(rows.uncheckedKeys[keyspaceID], bytes.Clone(storedKey))
	}
	written.lastStatement, written.isChecked = rows.getStatementNumber(), false
	rows.writes[string(storedKey)] = written
}

// checkMovedRows returns a *ConflictError if the transaction has written a row that a plain read has shown under another key.
func (transaction *Transaction) checkMovedRows(ctx context.Context) error {
	state := transaction.interactive
	if state == nil || len(state.snapshotRows.writes) == 0 || faults.IsDisabled(faults.MovedRowCheck) {
		return nil
	}
	rows := &state.snapshotRows
	for _, keyspaceID := range slices.Sorted(maps.Keys(rows.hashers)) {
		rows.uncheckedKeys[keyspaceID] = sortDistinctKeys(rows.uncheckedKeys[keyspaceID])
		for _, timestamp := range rows.listTimestamps(state.snapshotTimestamp) {
			if isUnchanged, err := transaction.hasNoCommitSince(ctx, timestamp, rows.uncheckedKeys[keyspaceID], false); err != nil {
				return err
			} else if isUnchanged {
				break
			}
			if err := transaction.traceWrittenRows(ctx, keyspaceID, timestamp); err != nil {
				return err
			}
		}
		rows.uncheckedKeys[keyspaceID] = slices.DeleteFunc(rows.uncheckedKeys[keyspaceID], func(key []byte) bool {
			written := rows.writes[string(key)]
			written.isChecked = !written.isUntraced
			rows.writes[string(key)] = written
			return written.isChecked
		})
	}
	for moved := range rows.movedRows {
		written := rows.writes[moved.key]
		if written.precedesRead(rows.byKey[moved.formerKey]) || written.precedesRead(rows.byKeyspaceID[keys.GetKeyspaceID([]byte(moved.key))]) {
			return errRowMoved
		}
	}
	return nil
}

// traceWrittenRows adds to movedRows the unchecked rows of a keyspace that had other keys at snapshotTimestamp, and calls checkSuccessors.
func (transaction *Transaction) traceWrittenRows(ctx context.Context, keyspaceID uint32, snapshotTimestamp uint64) error {
	rows := &transaction.interactive.snapshotRows
	hashers, candidates := rows.hashers[keyspaceID], makeSuccessors()
	for page := range slices.Chunk(rows.uncheckedKeys[keyspaceID], tracedKeyCount) {
		traces, err := transaction.traceRows(ctx, snapshotTimestamp, page)
		if err != nil {
			return err
		}
		earlierKeys := slices.Clone(page)
		for index, trace := range traces {
			if trace.pendingTimestamp != 0 {
				written := rows.writes[string(page[index])]
				written.isUntraced, traces[index].key = true, nil
				rows.writes[string(page[index])] = written
			} else if trace.key != nil {
				earlierKeys[index] = trace.key
			}
		}
		changes, err := transaction.readKeyChanges(ctx, hashers, snapshotTimestamp, earlierKeys, page)
		if err != nil {
			return err
		}
		for index, change := range changes {
			isInserted := traces[index].key == nil || change.before == nil
			if !isInserted && !bytes.Equal(traces[index].key, page[index]) {
				if rows.movedRows == nil {
					rows.movedRows = map[movedRow]struct{}{}
				}
				rows.movedRows[movedRow{string(page[index]), string(traces[index].key)}] = struct{}{}
			}
			if change.after != nil {
				candidates.addRow(rows.writes[string(page[index])], change, isInserted)
			}
		}
	}
	return transaction.checkSuccessors(ctx, keyspaceID, snapshotTimestamp, candidates)
}
