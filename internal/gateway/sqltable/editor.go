package sqltable

import (
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/txn"
)

// rowOverheadBytes approximates the memory of a rowChange beyond its fields.
const rowOverheadBytes = 128

// rowChange is the net effect of a statement on one row key. A nil row is absent.
type rowChange struct {
	rowKey        []byte
	before, after [][]byte
	// isChecked is set if after is known to violate neither the primary key nor a public index.
	isChecked bool
}

// editor collects one statement's changes to one table. Duplicates are normally detected when the
// changes are applied: in batches, and after a statement has finished swapping values.
type editor struct {
	statement *Statement
	schema    *Schema
	changes   []*rowChange
	byRowKey  map[string]*rowChange
	// byUniquePrefix holds the unique values of the checked changes.
	byUniquePrefix map[string]*rowChange
	// prefetched maps a row key or a unique value to the row that the transaction held for it before
	// the statement, which is nil if there was none.
	prefetched map[string][][]byte
}

var (
	_ sql.InsertableTable    = (*Table)(nil)
	_ sql.UpdatableTable     = (*Table)(nil)
	_ sql.DeletableTable     = (*Table)(nil)
	_ sql.ReplaceableTable   = (*Table)(nil)
	_ sql.AutoIncrementTable = (*Table)(nil)
)

// Inserter implements sql.InsertableTable.
func (table *Table) Inserter(*sql.Context) sql.RowInserter {
	return table.session.GetStatement().getEditor(table.schema)
}

// Updater implements sql.UpdatableTable.
func (table *Table) Updater(*sql.Context) sql.RowUpdater {
	return table.session.GetStatement().getEditor(table.schema)
}

// Deleter implements sql.DeletableTable.
func (table *Table) Deleter(*sql.Context) sql.RowDeleter {
	return table.session.GetStatement().getEditor(table.schema)
}

// Replacer implements sql.ReplaceableTable.
func (table *Table) Replacer(*sql.Context) sql.RowReplacer {
	return table.session.GetStatement().getEditor(table.schema)
}

// The engine calls these methods inconsistently, so Statement.Apply decides what is kept. A failed
// edit changes nothing, which is all that IGNORE requires.
func (editor *editor) StatementBegin(*sql.Context)              {}
func (editor *editor) DiscardChanges(*sql.Context, error) error { return nil }
func (editor *editor) StatementComplete(*sql.Context) error     { return nil }
func (editor *editor) Close(*sql.Context) error                 { return nil }

func (editor *editor) Insert(ctx *sql.Context, row sql.Row) error {
	if last := len(row) - 1; editor.schema.hasRowID && row[last] == nil {
		rowID, err := editor.statement.transaction.cluster.generateValue(ctx, editor.schema.Descriptor, last)
		if err != nil {
			return editor.statement.recordError(err)
		}
		row[last] = rowID
	}
	return editor.Update(ctx, nil, row)
}

func (editor *editor) Delete(ctx *sql.Context, row sql.Row) error {
	// An outer join supplies a row of NULLs where the table has no match.
	if row[editor.schema.Descriptor.PrimaryKey[0].ColumnIndex] == nil {
		return nil
	}
	return editor.Update(ctx, row, nil)
}

func (editor *editor) Update(ctx *sql.Context, oldRow, newRow sql.Row) error {
	if len(editor.changes) == 0 {
		if err := editor.statement.requireLease(ctx, editor.schema, true); err != nil {
			return err
		}
	}
	oldKey, oldFields, err := editor.encodeRow(ctx, oldRow, editor.schema.Codec.RestoreFields)
	if err != nil {
		return err
	}
	newKey, newFields, err := editor.encodeRow(ctx, newRow, editor.schema.Codec.EncodeFields)
	if err != nil {
		return err
	}
	if newRow != nil && editor.statement.HandlesDuplicates {
		if err := editor.findDuplicate(ctx, oldKey, newKey, newFields); err != nil {
			return err
		}
	}
	if oldRow != nil {
		change := editor.getChange(oldKey)
		switch {
		case change.isChecked:
			// oldRow is a row that this statement wrote.
			editor.setUniquePrefixes(change, nil)
			change.after, change.isChecked = nil, false
		case change.before != nil && newRow != nil:
			return sqlerror.NewNotSupported("updating one row through two references to table %s", editor.schema.Descriptor.Name)
		default:
			change.before = oldFields
		}
	}
	if newRow != nil {
		change := editor.getChange(newKey)
		if change.after != nil {
			return editor.makePrimaryKeyError(newFields)
		}
		if change.after, change.isChecked = newFields, editor.statement.HandlesDuplicates; change.isChecked {
			editor.setUniquePrefixes(change, change)
		}
	}
	return nil
}

func (editor *editor) encodeRow(ctx context.Context, row sql.Row, encodeFields func(context.Context, []any) ([][]byte, error)) (rowKey []byte, fields [][]byte, err error) {
	if row == nil {
		return nil, nil, nil
	}
	if fields, err = encodeFields(ctx, row); err != nil {
		return nil, nil, err
	}
	editor.statement.sizeBytes += rowOverheadBytes
	for columnIndex, field := range fields {
		// The engine omits this check for ON DUPLICATE KEY UPDATE.
		if column := editor.schema.Descriptor.Columns[columnIndex]; field == nil && !column.IsNullable {
			return nil, nil, sql.ErrInsertIntoNonNullableProvidedNull.New(column.Name)
		}
		editor.statement.sizeBytes += len(field)
	}
	// An update holds two copies of each row.
	if editor.statement.sizeBytes > 2*txn.MaxTransactionBytes {
		return nil, nil, fmt.Errorf("%w: the statement writes more than %d bytes; split it into smaller statements", txn.ErrTooLarge, txn.MaxTransactionBytes)
	}
	rowKey, err = editor.schema.Codec.AppendRowKey(make([]byte, 0, 16), fields)
	return rowKey, fields, err
}

func (editor *editor) getChange(rowKey []byte) *rowChange {
	change := editor.byRowKey[string(rowKey)]
	if change == nil {
		change = &rowChange{rowKey: rowKey}
		editor.changes, editor.byRowKey[string(rowKey)] = append(editor.changes, change), change
	}
	return change
}

func (editor *editor) makePrimaryKeyError(fields [][]byte) error {
	value := editor.schema.Codec.FormatPrimaryKey(fields)
	return sqlerror.DuplicateEntry.New("%s", rowcodec.FormatDuplicate(value, editor.schema.Descriptor.Name, accesspath.PrimaryKeyName))
}

// getUniquePrefix returns the unique value of a row in an index, or nil if it has none. An entry
// that cannot be computed is reported when the change is applied.
func getUniquePrefix(key *accesspath.Key, rowKey []byte, fields [][]byte) []byte {
	if !key.Descriptor.IsUnique {
		return nil
	}
	entry, err := key.Encoder.AppendEntry(nil, rowKey, fields)
	if prefix, hasNull := key.Encoder.GetUniquePrefix(entry); err == nil && !hasNull {
		return prefix
	}
	return nil
}

// setUniquePrefixes maps the unique values of change.after to owner, which may be nil.
func (editor *editor) setUniquePrefixes(change, owner *rowChange) {
	if editor.byUniquePrefix == nil {
		editor.byUniquePrefix = map[string]*rowChange{}
	}
	for _, key := range editor.schema.publicKeys[1:] {
		if prefix := getUniquePrefix(key, change.rowKey, change.after); prefix != nil {
			editor.byUniquePrefix[string(prefix)] = owner
		}
	}
}

// findDuplicate returns the error from which the engine takes the existing row for IGNORE, REPLACE
// and ON DUPLICATE KEY UPDATE, or nil. The row at oldKey is being replaced. An index that is not
// public may still be rolled back, so it never decides which row a statement changes.
func (editor *editor) findDuplicate(ctx context.Context, oldKey, newKey []byte, fields [][]byte) error {
	for _, key := range editor.schema.publicKeys {
		existing, err := editor.findConflictingRow(ctx, key, oldKey, newKey, fields)
		if err != nil {
			return editor.statement.recordError(err)
		}
		if existing == nil {
			continue
		}
		row, err := editor.schema.decodeRow(existing, editor.schema.columnIndexes)
		if err != nil {
			return err
		}
		return sql.NewUniqueKeyErr(fmt.Sprintf("for key '%s.%s'", editor.schema.Descriptor.Name, key.Descriptor.Name), key.Encoder == nil, row)
	}
	return nil
}

func (editor *editor) findConflictingRow(ctx context.Context, key *accesspath.Key, oldKey, newKey []byte, fields [][]byte) ([][]byte, error) {
	if key.Encoder == nil {
		if string(oldKey) == string(newKey) || editor.schema.hasRowID {
			return nil, nil
		}
		if change := editor.byRowKey[string(newKey)]; change != nil {
			return change.after, nil
		}
		if stored, isPrefetched := editor.prefetched[string(newKey)]; isPrefetched {
			return stored, nil
		}
		return editor.readRow(ctx, newKey)
	}
	prefix := getUniquePrefix(key, newKey, fields)
	if prefix == nil {
		return nil, nil
	}
	if owner := editor.byUniquePrefix[string(prefix)]; owner != nil && string(owner.rowKey) != string(oldKey) {
		return owner.after, nil
	}
	isExcluded := func(rowKey []byte) bool {
		return string(rowKey) == string(oldKey) || editor.byRowKey[string(rowKey)] != nil
	}
	stored, isPrefetched := editor.prefetched[string(prefix)]
	if !isPrefetched {
		return editor.findStoredRow(ctx, key, prefix, isExcluded)
	}
	if stored == nil {
		return nil, nil
	}
	rowKey, err := editor.schema.Codec.AppendRowKey(nil, stored)
	if err != nil || isExcluded(rowKey) {
		return nil, err
	}
	return stored, nil
}

// readRow returns the fields of a row in the transaction, or nil.
func (editor *editor) readRow(ctx context.Context, rowKey []byte) ([][]byte, error) {
	tuple, isFound, err := editor.statement.transaction.started.Get(ctx, rowKey)
	if err != nil || !isFound {
		return nil, err
	}
	return editor.schema.Codec.SplitTuple(nil, tuple)
}

func isPublic(key *accesspath.Key) bool {
	return key.Descriptor.State == pb.IndexState_INDEX_STATE_PUBLIC
}
