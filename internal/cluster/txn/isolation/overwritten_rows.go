package isolation

// snapshot_rows.go identifies a row by its key, but another transaction may store the row under another key. No version tells which
// row it continues, so every changed row of a table may be every other changed one. See journal/lost-updates.md.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
)

var errOverwrittenRowChanged = &operation.ConflictError{
	Reason: "other transactions have changed both a row that this one has read and a row of the same table that it overwrites; read the second one FOR UPDATE first",
}

// tableRows is what CheckOverwrittenRows needs to know about one table.
type tableRows struct {
	// lastReadStatement is the last plain read that has shown a stored row, or 0.
	lastReadStatement uint32
	// overwrittenKeys has the arguments of RecordOverwrite and RecordRemoval. Each counts if a plain read follows the statement with its number.
	overwrittenKeys map[string]uint32
}

func (rows *SnapshotRows) getTable(keyspaceID uint32) *tableRows {
	if rows.tables == nil {
		rows.tables = map[uint32]*tableRows{}
	}
	if rows.tables[keyspaceID] == nil {
		rows.tables[keyspaceID] = &tableRows{overwrittenKeys: map[string]uint32{}}
	}
	return rows.tables[keyspaceID]
}

func (rows *SnapshotRows) addOverwrittenKey(rowKey []byte, statementNumber uint32) {
	overwrittenKeys := rows.getTable(keys.GetKeyspaceID(rowKey)).overwrittenKeys
	previousNumber, isPresent := overwrittenKeys[string(rowKey)]
	if !isPresent {
		rows.sizeBytes += len(rowKey) + snapshotRowBytes
	}
	if !isPresent || statementNumber < previousNumber {
		overwrittenKeys[string(rowKey)] = statementNumber
	}
}

// RecordOverwrite precedes a write of an existing row that may discard a value of a column that a plain read has used, even if it stores an equal one.
func (rows *SnapshotRows) RecordOverwrite(rowKey []byte) {
	table, rereadStatement := rows.tables[keys.GetKeyspaceID(rowKey)], rows.byKey[string(rowKey)].rereadStatement
	if table != nil && table.lastReadStatement > rereadStatement && (rereadStatement == 0 || !faults.IsDisabled(faults.MovedRowLaterRead)) {
		rows.addOverwrittenKey(rowKey, rereadStatement)
	}
}

// RecordRemoval precedes the deletion of a row, or a change of its key. It also counts after later plain reads,
// because the transaction may store the row under a key without a commit, and overwrite it there.
func (rows *SnapshotRows) RecordRemoval(rowKey []byte) {
	// A later snapshot includes the version that the transaction removes.
	if rows.Timestamp == 0 && rows.firstTimestamp == 0 {
		return
	}
	rows.RecordOverwrite(rowKey)
	if !faults.IsDisabled(faults.VacatedKeyCheck) {
		rows.addOverwrittenKey(rowKey, rows.getStatementNumber())
	}
}

// CheckOverwrittenRows returns a *operation.ConflictError if a table has commits since the first snapshot both in a row that a
// plain read has shown and in one that the transaction overwrites. It ignores the keys of undone statements, which writes lacks.
func (rows *SnapshotRows) CheckOverwrittenRows(ctx context.Context, reader Reader, writes buffer.Writes) error {
	if faults.IsDisabled(faults.MovedRowCheck) {
		return nil
	}
	for _, keyspaceID := range slices.Sorted(maps.Keys(rows.tables)) {
		table := rows.tables[keyspaceID]
		// The plain reads up to exemptStatement concern no written key.
		exemptStatement := table.lastReadStatement
		writtenKeys := selectKeys(table.overwrittenKeys, func(rowKey []byte, statementNumber uint32) bool {
			isChecked := statementNumber < table.lastReadStatement && writes.Has(rowKey)
			if isChecked {
				exemptStatement = min(exemptStatement, statementNumber)
			}
			return isChecked
		})
		if len(writtenKeys) == 0 {
			continue
		}
		isUnchanged, err := reader.HasNoCommitSince(ctx, rows.firstTimestamp, writtenKeys, false)
		// A read of the whole table records no keys.
		if err == nil && !isUnchanged && rows.byKeyspaceID[keyspaceID].lastStatement <= exemptStatement {
			shownKeys := selectKeys(rows.byKey, func(rowKey []byte, read snapshotRead) bool {
				return read.lastStatement > exemptStatement && keys.GetKeyspaceID(rowKey) == keyspaceID
			})
			isUnchanged, err = reader.HasNoCommitSince(ctx, rows.firstTimestamp, shownKeys, false)
		}
		if !isUnchanged {
			return cmp.Or[error](err, errOverwrittenRowChanged)
		}
	}
	return nil
}

// selectKeys returns ascending keys.
func selectKeys[Value any](valueByKey map[string]Value, isSelected func(rowKey []byte, value Value) bool) (selected [][]byte) {
	for key, value := range valueByKey {
		if rowKey := []byte(key); isSelected(rowKey, value) {
			selected = append(selected, rowKey)
		}
	}
	return buffer.SortDistinctKeys(selected)
}
