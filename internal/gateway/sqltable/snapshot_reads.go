package sqltable

// A write may derive from what a plain read has shown its client, and then conflicts with every change since the snapshot.

import "slices"

// snapshotReads is what the plain reads of an open transaction have used of one table.
type snapshotReads struct {
	columnIndexes []int
	// hasScan is set by any read other than by primary key. It may have shown the absence of any row.
	hasScan bool
}

// startSnapshotRead is called for a new reader of the snapshot.
func (reader *Reader) startSnapshotRead() {
	transaction, tableID := reader.statement.transaction, reader.table.schema.Descriptor.TableId
	if transaction.snapshotReads == nil {
		transaction.snapshotReads = map[uint64]snapshotReads{}
	}
	reads := transaction.snapshotReads[tableID]
	for _, index := range reader.options.ColumnIndexes {
		if !slices.Contains(reads.columnIndexes, index) {
			reads.columnIndexes = append(reads.columnIndexes, index)
		}
	}
	reads.hasScan = reads.hasScan || !reader.path.IsRowKeyList
	transaction.snapshotReads[tableID], reader.recordsSnapshotRows = reads, true
}

func (reader *Reader) recordSnapshotRow(rowKey []byte) {
	reader.recordsSnapshotRows = reader.recordsSnapshotRows && reader.statement.transaction.started.RecordSnapshotRow(rowKey)
}

// replacesSnapshotRows reports whether the reader shows the client the latest version of all that it has seen of a row.
func (reader *Reader) replacesSnapshotRows() bool {
	if !reader.isLocking || reader.statement.IsWrite || !reader.path.IsUniqueLookup && !reader.path.IsRowKeyList {
		return false
	}
	reads := reader.statement.transaction.snapshotReads[reader.table.schema.Descriptor.TableId]
	return !slices.ContainsFunc(reads.columnIndexes, func(index int) bool { return !slices.Contains(reader.options.ColumnIndexes, index) })
}

// recordOverwrittenRow precedes the change of an existing row by REPLACE or an upsert, whose client may believe that it is absent.
func (editor *editor) recordOverwrittenRow(rowKey []byte) {
	if transaction := editor.statement.transaction; transaction.Isolation == RepeatableRead && transaction.snapshotReads[editor.schema.Descriptor.TableId].hasScan {
		transaction.started.RecordSnapshotRow(rowKey)
	}
}
