package sqltable

// As in InnoDB, a write and a locking read see the latest commits, and any other query sees the snapshot.

import (
	"bytes"
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
)

// Condition is the part of a statement's conditions that depends only on the rows of one table. Its value must be comparable.
type Condition interface {
	// CopyCondition returns a test of a row, indexed by column, that stays valid after the statement. It may return nil.
	CopyCondition() func(values sql.Row) (mayMatch bool)
	// CopyFilter is CopyCondition for a test that is already complete while the statement reads.
	CopyFilter() func(values sql.Row) (mayMatch bool)
	// CopyDescription returns a function whose results are equal only for conditions that select the same rows, or are empty.
	CopyDescription() func() string
}

func (statement *Statement) readsSnapshot(isLocking bool) bool {
	return !statement.IsWrite && !statement.IsAssignment && !isLocking
}

// getView returns what the statement reads of table.
func (statement *Statement) getView(table *Table) txn.View {
	if table.schema != nil && table.IsPast() {
		return statement.transaction.openPastSnapshot(table.schema.pastTimestamp, table.schema.issuedTimestamp).view
	}
	transaction := statement.transaction
	if statement.readsSnapshot(table.isLocking) {
		return transaction.started.GetSnapshot()
	}
	if transaction.Isolation == Serializable && !transaction.isAutocommit {
		transaction.started.RequireLatestReads()
	}
	return cmp.Or(statement.reusedView, transaction.started.View)
}

// getKeyView is getView for a read of one of the table's keys.
func (statement *Statement) getKeyView(ctx context.Context, table *Table, key *accesspath.Key) (txn.View, error) {
	if key.Encoder == nil {
		return statement.getView(table), nil
	}
	view, err := statement.getView(table).PrepareIndexReads(ctx, table.schema.Descriptor.KeyspaceId)
	return view, statement.recordError(err)
}

// completeRead is a statement's read of all rows of one table that satisfy a condition.
type completeRead struct {
	schema *Schema
	record *isolation.ReadRecord
	// describeCondition is a result of Condition.CopyDescription.
	describeCondition func() string
}

// ReuseEarlierRead precedes the reads of a statement whose only condition is condition. If the last such statement
// on the table had the same one, this one sees the same rows, as it would under InnoDB's locks.
func (table *Table) ReuseEarlierRead(condition Condition) {
	statement := table.session.GetStatement()
	earlier, isPresent := statement.transaction.completeReads[table.schema]
	if !isPresent || table.skipsLockedRows || statement.readsSnapshot(table.isLocking) {
		return
	}
	if description := earlier.describeCondition(); description != "" && description == condition.CopyDescription()() {
		if view, isReused := statement.transaction.started.ReuseTimestamp(earlier.record); isReused {
			statement.reusedView = view
		}
	}
}

// recordCompleteRead follows the reader's last row.
func (reader *Reader) recordCompleteRead() {
	if reader.record != nil && !reader.table.skipsLockedRows && !reader.statement.transaction.isAutocommit && reader.options.IsOnlyRead && !reader.path.IsRowKeyList {
		reader.statement.completeRead = completeRead{reader.table.schema, reader.record, reader.options.Condition.CopyDescription()}
	}
}

// keepCompleteRead follows a statement that has changed or locked a row.
func (statement *Statement) keepCompleteRead() {
	read, transaction := statement.completeRead, statement.transaction
	if read.record == nil {
		return
	}
	if transaction.completeReads == nil {
		transaction.completeReads = map[*Schema]completeRead{}
	}
	transaction.completeReads[read.schema] = read
}

// makeScanOptions returns the options that every scan of key needs.
func (statement *Statement) makeScanOptions(ctx context.Context, schema *Schema, key *accesspath.Key, columnIndexes []int) txn.ScanOptions {
	options := txn.ScanOptions{IsKeysOnly: key.Encoder != nil || len(columnIndexes) == 0}
	if key.Encoder == nil || !statement.transaction.HasWrites() {
		return options
	}
	options.Index = &buffer.Index{
		TableKeyspaceID: schema.Descriptor.KeyspaceId, AppendRowKey: key.Encoder.AppendRowKey,
		MakeEntry: func(rowKey, tuple []byte) ([]byte, error) {
			fields, err := schema.Codec.SplitTuple(nil, rowKey, tuple)
			if err != nil {
				return nil, err
			}
			return key.Encoder.WithContext(ctx).AppendEntry(nil, rowKey, fields)
		},
	}
	return options
}

// getReadRecord returns nil unless the commit validates what a reader with options reads of path.
func (statement *Statement) getReadRecord(table *Table, path *accesspath.Path, options ReadOptions) *isolation.ReadRecord {
	transaction := statement.transaction
	if transaction.Isolation != RepeatableRead || table.IsPast() || statement.readsSnapshot(table.isLocking) {
		return nil
	}
	// An autocommit query has no effect. Neither has a write of one row, unless it locks that row.
	if transaction.isAutocommit && (!statement.IsWrite || options.IsWriteTarget && options.IsOnlyRead && path.IsRowKeyList && len(path.Spans) == 1) {
		return nil
	}
	minTimestamp := max(path.Key.Descriptor.PublicTimestamp, path.Key.Descriptor.VerifiedTimestamp)
	for _, existing := range statement.readRecords {
		if existing.condition == options.Condition {
			existing.MinTimestamp = max(existing.MinTimestamp, minTimestamp)
			return existing.ReadRecord
		}
	}
	record := &isolation.ReadRecord{
		Gaps: isolation.GapsOfOwnInserts, TableKeyspaceID: table.schema.Descriptor.KeyspaceId, IsOfReusedView: statement.reusedView != txn.View{},
		MinTimestamp: minTimestamp, FieldIndexes: rowcodec.ListFieldIndexes(table.schema.Codec, options.ColumnIndexes),
	}
	switch {
	case table.skipsLockedRows:
		record.Validation = isolation.ValidateGapsOnly
	case transaction.isAutocommit && (options.IsWriteTarget || path.IsUniqueLookup || path.IsRowKeyList):
		record.Gaps = isolation.GapsIgnored
	}
	if options.Condition != nil && !path.IsRowKeyList {
		record.MayMatch = transaction.makeTupleTest(table.schema, options.ColumnIndexes, options.Condition.CopyCondition())
	}
	// The target of a join has gaps only if a condition of its own limits them.
	if options.IgnoresGaps && !table.isLocking && (!options.IsWriteTarget || !path.IsRestricted() && record.MayMatch == nil) {
		record.Gaps = isolation.GapsIgnored
	}
	statement.readRecords = append(statement.readRecords, readRecord{record, options.Condition, selectValue(options.IsWriteTarget, table.schema, nil)})
	transaction.started.AddReadRecord(record)
	return record
}

// recordUniqueEntry spares the commit the validation of a unique value whose row the statement locks.
func (reader *Reader) recordUniqueEntry(scan *spanScan) {
	if scan.read == nil || !reader.path.IsUniqueLookup {
		return
	}
	encoder := reader.path.Key.Encoder
	prefix, hasNull := encoder.GetUniquePrefix(scan.key)
	if !hasNull && bytes.HasPrefix(scan.span.StartKey, prefix) && bytes.Compare(scan.span.EndKey, keys.MakeSpanEnd(prefix)) <= 0 {
		// The reader reports a malformed entry.
		rowKey, _ := encoder.AppendRowKey(nil, scan.key)
		scan.read.SetUniqueRow(rowKey)
	}
}

type readRecord struct {
	*isolation.ReadRecord
	condition Condition
	// target is nil unless the statement changes the rows that match.
	target *Schema
}

// ignoreTargetGaps follows a write that has matched a row of target, on which it conflicts with any other write of that condition.
func (statement *Statement) ignoreTargetGaps(target *Schema) {
	for _, record := range statement.readRecords {
		if record.target == target {
			record.Gaps = isolation.GapsIgnored
		}
	}
}

// makeTupleTest returns isolation.ReadRecord.MayMatch for a test, which may be nil, of the columns columnIndexes.
func (transaction *Transaction) makeTupleTest(schema *Schema, columnIndexes []int, mayMatch func(sql.Row) bool) func(tuple []byte) bool {
	if mayMatch == nil {
		return nil
	}
	return func(tuple []byte) bool {
		fields, err := schema.Codec.SplitTuple(nil, nil, tuple)
		values := make(sql.Row, len(schema.columnIndexes))
		for position := 0; position < len(columnIndexes) && err == nil; position++ {
			index := columnIndexes[position]
			values[index], err = schema.Codec.Columns[index].DecodeField(fields[index])
		}
		transaction.conditionMutex.Lock()
		defer transaction.conditionMutex.Unlock()
		return err != nil || mayMatch(values)
	}
}

// checkDuplicate precedes error 1062 for the row existing. It returns a conflict if MySQL's locks would have prevented that row.
func (editor *editor) checkDuplicate(ctx context.Context, existing [][]byte) error {
	transaction := editor.statement.transaction
	rowKey, err := editor.schema.Codec.AppendRowKey(nil, existing)
	if err != nil {
		return err
	}
	if editor.recordDuplicate(rowKey); transaction.isAutocommit {
		return nil
	}
	// The unique checks of a statement run concurrently.
	editor.statement.checks.mutex.Lock()
	defer editor.statement.checks.mutex.Unlock()
	var entries [][]byte
	for _, key := range editor.schema.publicKeys[1:] {
		if entry, err := key.Encoder.WithContext(ctx).AppendEntry(nil, rowKey, existing); err == nil {
			entries = append(entries, entry)
		}
	}
	return transaction.started.CheckDuplicate(ctx, rowKey, entries)
}

// listUniqueFields returns the fields of the unique secondary indexes, and never nil.
func (schema *Schema) listUniqueFields() []int {
	return rowcodec.ListFieldIndexes(schema.Codec, schema.listUniqueColumns())
}

func (schema *Schema) listUniqueColumns() (columnIndexes []int) {
	for _, key := range schema.maintainedIndexes {
		for _, index := range key.Encoder.GetColumnIndexes() {
			if key.Descriptor.IsUnique {
				columnIndexes = append(columnIndexes, int(index))
			}
		}
	}
	return columnIndexes
}
