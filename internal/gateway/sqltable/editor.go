package sqltable

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// rowOverheadBytes approximates the memory of a rowChange beyond its fields.
const rowOverheadBytes = 128

// maxStatementBytes limits the rows of a statement. An update holds two copies of each.
const maxStatementBytes = 2 * txn.MaxTransactionBytes

// rowChange is the net effect of a statement on one row key. A nil row is absent.
type rowChange struct {
	rowKey        []byte
	before, after [][]byte
	// isVacated is set once the statement has deleted the row of rowKey, or changed its key.
	isVacated bool
	// isChecked is set if after is known to violate neither a declared primary key nor a public index.
	isChecked bool
	// isGenerated is set if the statement generated the AUTO_INCREMENT value of after.
	isGenerated bool
	// isKeyAbsent is set by checkOutdatedPrimaryKey.
	isKeyAbsent bool
	// isCascaded is set if the action of a foreign key has written after.
	isCascaded bool
}

// editor collects one statement's changes to one table. Duplicates are normally detected when the
// changes are applied: in batches, and after a statement has finished swapping values.
type editor struct {
	statement *Statement
	schema    *Schema
	changes   []*rowChange
	// memory is that of changes. The session releases it after the statement.
	memory   sqlmemory.Reservation
	byRowKey map[string]*rowChange
	// byUniquePrefix holds the unique values of the checked changes.
	byUniquePrefix map[string]*rowChange
	// prefetched maps a row key or a unique value to the row that the transaction held for it before
	// the statement, which is nil if there was none.
	prefetched map[string][][]byte
	// duplicate is the existing row with which the last changeRow failed, or nil. It was found in duplicateKey.
	duplicate    [][]byte
	duplicateKey *accesspath.Key
	spellings    spellingLog
	// guardKeys are the unique values that an open transaction locks before it checks them.
	guardKeys [][]byte
	// writtenRows is empty unless the statement enforces foreign keys.
	writtenRows writtenRows
}

// recordChange is changeRow without foreign keys.
func (editor *editor) recordChange(ctx *sql.Context, oldKey []byte, before, after [][]byte) (change *rowChange, err error) {
	statement := editor.statement
	editor.duplicate = nil
	if len(editor.changes) == 0 {
		if err := statement.requireLease(ctx, editor.schema, true); err != nil {
			return nil, err
		}
	}
	if err := editor.chargeRow(ctx, before, after); err != nil {
		return nil, err
	}
	var newKey []byte
	if after != nil {
		if newKey, err = editor.schema.Codec.AppendRowKey(make([]byte, 0, 16), after); err == nil && statement.HandlesDuplicates {
			if before == nil {
				err = editor.checkSearchedEntries(ctx, newKey, after)
			}
			if err == nil {
				err = editor.findDuplicate(ctx, oldKey, newKey, after)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if before != nil {
		change = editor.getChange(oldKey)
		switch {
		case change.isChecked && statement.IsInsert, change.isCascaded && (statement.IsInsert || after == nil):
			// before is a row that this statement wrote.
			if err := editor.setUniquePrefixes(ctx, change, nil); err != nil {
				return nil, err
			}
			change.after, change.isChecked, change.isGenerated, change.isCascaded = nil, false, false, false
		case change.before != nil && after != nil:
			return nil, sqlerror.NewNotSupported("updating one row through two references to table %s, or through one and a foreign key", editor.schema.Descriptor.Name)
		default:
			change.before = before
		}
		if !bytes.Equal(oldKey, newKey) {
			editor.recordRemoval(change)
		}
	}
	if after != nil {
		if change = editor.getChange(newKey); change.after != nil {
			return nil, cmp.Or(editor.rejectFalseDuplicate(editor.schema.publicKeys[0], after, change.after), editor.makePrimaryKeyError(&rowChange{after: after}))
		}
		if change.after, change.isChecked = after, statement.HandlesDuplicates; change.isChecked {
			if err := editor.setUniquePrefixes(ctx, change, change); err != nil {
				return nil, err
			}
		}
	}
	return change, nil
}

func (editor *editor) chargeRow(ctx *sql.Context, before, after [][]byte) error {
	sizeBytes := getRowSize(before) + getRowSize(after)
	if editor.statement.sizeBytes += sizeBytes; editor.statement.sizeBytes > maxStatementBytes {
		return fmt.Errorf("%w: the statement writes more than %d bytes; split it into smaller statements", txn.ErrTooLarge, txn.MaxTransactionBytes)
	}
	return editor.memory.AddBytes(ctx, int64(sizeBytes))
}

func getRowSize(fields [][]byte) (sizeBytes int) {
	if fields == nil {
		return 0
	}
	for _, field := range fields {
		sizeBytes += len(field)
	}
	return sizeBytes + rowOverheadBytes
}

func (editor *editor) getChange(rowKey []byte) *rowChange {
	change, exists := editor.byRowKey[string(rowKey)]
	if !exists {
		change = &rowChange{rowKey: rowKey}
		editor.changes, editor.byRowKey[string(rowKey)] = append(editor.changes, change), change
	}
	editor.statement.enforcer.saveChange(editor, change, !exists)
	return change
}

func (editor *editor) makePrimaryKeyError(change *rowChange) error {
	if editor.schema.hasRowID || change.isGenerated && editor.schema.hasGeneratedKeyPart() {
		return ErrGeneratedValueTaken
	}
	value := editor.schema.Codec.FormatPrimaryKey(change.after)
	return sqlerror.DuplicateEntry.New("%s", rowcodec.FormatDuplicate(value, editor.schema.Descriptor.Name, accesspath.PrimaryKeyName))
}

// getUniquePrefix returns the unique value of a row in an index, or nil if it has none. An entry
// that cannot be computed is reported when the change is applied.
// The only error is that of ctx.
func getUniquePrefix(ctx context.Context, key *accesspath.Key, rowKey []byte, fields [][]byte) ([]byte, error) {
	if !key.Descriptor.IsUnique {
		return nil, nil
	}
	entry, err := key.Encoder.WithContext(ctx).AppendEntry(nil, rowKey, fields)
	if err != nil {
		return nil, ctx.Err()
	}
	if prefix, hasNull := key.Encoder.GetUniquePrefix(entry); !hasNull {
		return prefix, nil
	}
	return nil, nil
}

// setUniquePrefixes maps the unique values of change.after to owner, which may be nil.
func (editor *editor) setUniquePrefixes(ctx context.Context, change, owner *rowChange) error {
	if change.after == nil || !editor.statement.HandlesDuplicates {
		return nil
	}
	if editor.byUniquePrefix == nil {
		editor.byUniquePrefix = map[string]*rowChange{}
	}
	for _, key := range editor.schema.duplicateSearchKeys[1:] {
		if prefix, err := getUniquePrefix(ctx, key, change.rowKey, change.after); err != nil {
			return err
		} else if prefix != nil {
			editor.byUniquePrefix[string(prefix)] = owner
		}
	}
	return nil
}

// findDuplicate sets editor.duplicate for IGNORE, REPLACE and ON DUPLICATE KEY UPDATE and returns
// error 1062, if there is such a row. The row at oldKey is being replaced. An index that is being
// built may still be rolled back, so it never decides which row a statement changes.
func (editor *editor) findDuplicate(ctx context.Context, oldKey, newKey []byte, fields [][]byte) error {
	for index, key := range editor.schema.duplicateSearchKeys {
		existing, err := editor.findConflictingRow(ctx, key, oldKey, newKey, fields)
		if err != nil {
			return editor.statement.recordError(err)
		}
		if existing == nil {
			if err := editor.confirmMissingDuplicate(ctx, key, oldKey, newKey, fields); err != nil {
				return editor.statement.recordError(err)
			}
			continue
		}
		if err := editor.rejectFalseDuplicate(key, fields, existing); err != nil {
			return editor.statement.recordError(err)
		}
		if err := editor.recordSpellings(editor.schema.duplicateSearchKeys[:index], fields); err != nil {
			return err
		}
		existingKey, err := editor.schema.Codec.AppendRowKey(nil, existing)
		if err != nil {
			return err
		}
		editor.recordDuplicate(existingKey)
		editor.duplicate, editor.duplicateKey = existing, key
		return editor.makeDuplicateError(key, newKey, fields)
	}
	return editor.recordSpellings(editor.schema.duplicateSearchKeys, fields)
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
		if err := editor.statement.lockNewRows(ctx, [][]byte{newKey}); err != nil {
			return nil, err
		}
		return editor.readRow(ctx, newKey)
	}
	prefix, err := getUniquePrefix(ctx, key, newKey, fields)
	if prefix == nil {
		return nil, err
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
	return editor.schema.Codec.SplitTuple(nil, rowKey, tuple)
}

func isPublic(key *accesspath.Key) bool {
	return key.Descriptor.State == pb.IndexState_INDEX_STATE_PUBLIC
}

// isEnforced also holds in the first version of a drop, because older transactions may still rely on the uniqueness.
func isEnforced(key *accesspath.Key) bool {
	return isPublic(key) || key.Descriptor.State == pb.IndexState_INDEX_STATE_WRITE_ONLY && key.Descriptor.PublicTimestamp != 0
}
