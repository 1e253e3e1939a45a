package sqltable

// A write may derive from what a plain read has shown its client, and then conflicts with every change since the snapshot.

import (
	"bytes"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// snapshotReads is what the plain reads of an open transaction have used of one table.
type snapshotReads struct {
	columnIndexes []int
	// searchedColumnIndexes are those of the indexes that they have searched.
	searchedColumnIndexes []int
	// hasScan is set by any read other than by primary key. It may have shown the absence of any row.
	hasScan bool
}

// startSnapshotRead is called for a new reader of the snapshot.
func (reader *Reader) startSnapshotRead(ctx context.Context) error {
	transaction, tableID := reader.statement.transaction, reader.table.schema.Descriptor.TableId
	if transaction.snapshotReads == nil {
		transaction.snapshotReads = map[uint64]snapshotReads{}
	}
	reads := transaction.snapshotReads[tableID]
	reads.columnIndexes = addColumns(reads.columnIndexes, reader.options.ColumnIndexes)
	if encoder := reader.path.Key.Encoder; encoder != nil {
		reads.searchedColumnIndexes = addColumns(reads.searchedColumnIndexes, encoder.GetColumnIndexes())
	}
	reads.hasScan = reads.hasScan || !reader.path.IsRowKeyList
	transaction.snapshotReads[tableID], reader.recordsSnapshotRows = reads, true
	if reader.isSingleLookup() && reader.path.IsRowKeyList {
		return nil
	}
	return transaction.checkMovedValues(ctx, reader.table.schema)
}

func addColumns[Index int | uint32](columnIndexes []int, added []Index) []int {
	for _, index := range added {
		if !slices.Contains(columnIndexes, int(index)) {
			columnIndexes = append(columnIndexes, int(index))
		}
	}
	return columnIndexes
}

// isSingleLookup reports whether the statement reads at most one row, by constant values of a unique key.
func (reader *Reader) isSingleLookup() bool {
	return reader.options.IsOnlyRead && len(reader.path.Spans) <= 1 && (reader.path.IsRowKeyList || reader.path.IsUniqueLookup)
}

// checkMovedValues precedes a plain read. It fails if the snapshot has a unique value of a written row under another
// primary key, because that read would show the row twice.
func (transaction *Transaction) checkMovedValues(ctx context.Context, schema *Schema) error {
	started := transaction.started
	if !slices.ContainsFunc(schema.publicKeys[1:], func(key *accesspath.Key) bool { return key.Descriptor.IsUnique }) {
		return nil
	}
	return started.VisitRowsAheadOfSnapshot(ctx, schema.Descriptor.KeyspaceId, func(rowKey, tuple []byte) error {
		fields, err := schema.Codec.SplitTuple(nil, rowKey, tuple)
		if err != nil {
			return err
		}
		return schema.visitUniquePrefixes(ctx, rowKey, fields, func(key *accesspath.Key, prefix []byte) error {
			return transaction.checkMovedValue(ctx, key, prefix)
		})
	})
}

// checkMovedValue fails if a row that the transaction has not written has the unique value prefix in the snapshot.
func (transaction *Transaction) checkMovedValue(ctx context.Context, key *accesspath.Key, prefix []byte) error {
	snapshot := transaction.started.GetSnapshot()
	if timestamp, err := snapshot.GetTimestamp(ctx); err != nil || !catalog.IsIndexReadable(key.Descriptor, timestamp) {
		return err
	}
	for entries := snapshot.Scan(&pb.Span{StartKey: prefix, EndKey: keys.MakeSpanEnd(prefix)}, txn.ScanOptions{IsKeysOnly: true}); ; {
		entry, _, err := entries.Next(ctx)
		if err != nil || entry == nil {
			return err
		}
		rowKey, err := key.Encoder.AppendRowKey(nil, entry)
		if err != nil {
			return err
		}
		if !transaction.started.HasWritten(rowKey) {
			return &txn.ConflictError{Reason: "this transaction has written a row whose value of key " + key.Descriptor.Name + " its snapshot has under another primary key"}
		}
	}
}

func (reader *Reader) recordSnapshotRow(rowKey []byte) {
	reader.recordsSnapshotRows = reader.recordsSnapshotRows && reader.statement.transaction.started.RecordSnapshotRow(rowKey)
}

// lookedUpRows are the rows that a query has locked through one reference, except some that its conditions reject.
type lookedUpRows struct {
	rowKeys [][]byte
	// hasScan is set once it has used another path than a unique key.
	hasScan  bool
	mayMatch func(values sql.Row) bool
}

// recordLookedUpRow follows the read of a row by a locking reader.
func (reader *Reader) recordLookedUpRow(rowKey []byte, values sql.Row) {
	statement := reader.statement
	if _, isTableRead := statement.transaction.snapshotReads[reader.table.schema.Descriptor.TableId]; statement.IsWrite || !isTableRead {
		return
	}
	rows := statement.lookedUpRows[reader.table]
	if !rows.hasScan && !reader.path.IsUniqueLookup && !reader.path.IsRowKeyList {
		if rows.hasScan = true; reader.options.IsOnlyRead {
			rows.mayMatch = reader.options.Condition.CopyFilter()
		}
	}
	if (rows.mayMatch == nil || rows.mayMatch(values)) && (len(rows.rowKeys) == 0 || !bytes.Equal(rows.rowKeys[len(rows.rowKeys)-1], rowKey)) {
		rows.rowKeys = append(rows.rowKeys, rowKey)
	}
	setEntry(&statement.lookedUpRows, reader.table, rows)
}

// GetLookedUpRowCount returns the number of rows that the statement has locked through this reference and may have returned.
func (table *Table) GetLookedUpRowCount() int {
	return len(table.session.GetStatement().lookedUpRows[table].rowKeys)
}

// RecordReturnedColumns declares that the client has received columnIndexes of each row of GetLookedUpRowCount. If
// those include all that plain reads have used, a write of such a row no longer conflicts with the commits since the snapshot.
func (table *Table) RecordReturnedColumns(columnIndexes []int) {
	statement := table.session.GetStatement()
	for _, part := range table.schema.primaryKey.Parts {
		if part.IsWholeColumn() {
			columnIndexes = append(columnIndexes, int(part.Descriptor.ColumnIndex))
		}
	}
	isOmitted := func(index int) bool { return !slices.Contains(columnIndexes, index) }
	reads, isTableRead := statement.transaction.snapshotReads[table.schema.Descriptor.TableId]
	if !isTableRead || slices.ContainsFunc(reads.columnIndexes, isOmitted) {
		return
	}
	statement.rereadRows = append(statement.rereadRows, statement.lookedUpRows[table])
}

// recordUpsertedRow precedes the change of an existing row by REPLACE or an upsert, whose client may believe that it is absent.
func (editor *editor) recordUpsertedRow(rowKey []byte) {
	if transaction := editor.statement.transaction; transaction.Isolation == RepeatableRead && transaction.snapshotReads[editor.schema.Descriptor.TableId].hasScan {
		transaction.started.RecordSnapshotRow(rowKey)
	}
}

// recordOverwrite precedes an update of an existing row that discards the values of columnIndexes, whether or not it changes them.
func (statement *Statement) recordOverwrite(schema *Schema, rowKey []byte, columnIndexes []int) {
	reads, isTableRead := statement.transaction.snapshotReads[schema.Descriptor.TableId]
	// A generated column may show any other one.
	isAffected := func(index int) bool {
		return slices.Contains(columnIndexes, index) || schema.Codec.Columns[index].Descriptor.IsGenerated()
	}
	if isTableRead && len(columnIndexes) > 0 && (slices.ContainsFunc(reads.columnIndexes, isAffected) || slices.ContainsFunc(reads.searchedColumnIndexes, isAffected)) {
		statement.transaction.started.GetSnapshotRows().RecordOverwrite(rowKey)
	}
}

// recordRemoval precedes the deletion of the row of change, or a change of its key.
func (editor *editor) recordRemoval(change *rowChange) {
	transaction := editor.statement.transaction
	if change.isVacated = true; transaction.Isolation == RepeatableRead && !transaction.isAutocommit {
		transaction.started.GetSnapshotRows().RecordRemoval(change.rowKey)
	}
}
