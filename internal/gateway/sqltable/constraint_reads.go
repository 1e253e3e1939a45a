package sqltable

// The outcome of a statement depends on the duplicates, missing parents and child rows that its constraint checks find. It waits for their
// current writers before it reports that outcome, and the commit validates them. READ COMMITTED validates nothing, and shares the rows instead.

import (
	"context"
	"slices"
	"sync"

	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// constraintReads are those of one statement. mutex guards the other fields.
type constraintReads struct {
	mutex sync.Mutex
	// The writers of rowKeys, and those of the absent rows or unique guards in absentKeys, could lift a violation.
	rowKeys, absentKeys [][]byte
	records             map[constraintSource]*isolation.ReadRecord
}

// constraintSource identifies the reads of one table by one kind of check. lookup is nil for the unique keys.
type constraintSource struct {
	table      *rowcodec.Table
	lookup     *rowcodec.Lookup
	validation isolation.Validation
}

func (transaction *Transaction) sharesViolations() bool {
	return transaction.Isolation == ReadCommitted && !transaction.isAutocommit
}

// getConstraintRecord requires checks.mutex. It returns nil under SERIALIZABLE, which records all reads, and if sharesViolations.
func (statement *Statement) getConstraintRecord(source constraintSource, listFields func() []int) *isolation.ReadRecord {
	transaction := statement.transaction
	if transaction.Isolation == Serializable {
		if !transaction.isAutocommit {
			transaction.started.RequireLatestReads()
		}
		return nil
	}
	if transaction.sharesViolations() {
		return nil
	}
	record := statement.checks.records[source]
	if record == nil {
		record = &isolation.ReadRecord{Validation: source.validation, TableKeyspaceID: source.table.Descriptor.KeyspaceId, FieldIndexes: listFields()}
		if source.lookup != nil {
			record.MinTimestamp = max(source.lookup.Index.GetPublicTimestamp(), source.lookup.Index.GetVerifiedTimestamp())
		}
		transaction.started.AddReadRecord(record)
		setEntry(&statement.checks.records, source, record)
	}
	return record
}

// recordDuplicate follows the discovery of an existing row with a unique value of a new one.
func (editor *editor) recordDuplicate(rowKey []byte) {
	statement := editor.statement
	statement.checks.mutex.Lock()
	defer statement.checks.mutex.Unlock()
	statement.checks.rowKeys = append(statement.checks.rowKeys, rowKey)
	statement.getConstraintRecord(constraintSource{table: editor.schema.Codec}, editor.schema.listUniqueFields).AddRowKeys(rowKey)
}

// recordPassedKeys precedes an upsert's update of the duplicate. A row with the value of fields in an earlier key would have
// been updated instead, and no write locks that value. No other transaction stores a generated id.
func (editor *editor) recordPassedKeys(ctx context.Context, fields [][]byte, isGenerated bool) error {
	statement, schema := editor.statement, editor.schema
	passedKeys := schema.duplicateSearchKeys[:max(slices.Index(schema.duplicateSearchKeys, editor.duplicateKey), 0)]
	if len(passedKeys) == 0 || statement.transaction.Isolation == ReadCommitted {
		return nil
	}
	statement.checks.mutex.Lock()
	defer statement.checks.mutex.Unlock()
	record := statement.getConstraintRecord(constraintSource{table: schema.Codec}, schema.listUniqueFields)
	rowKey, err := schema.Codec.AppendRowKey(nil, fields)
	if err == nil && !schema.hasRowID && (!isGenerated || !schema.hasGeneratedKeyPart()) {
		record.AddRowKeys(rowKey)
	}
	for index := 1; index < len(passedKeys) && err == nil && record != nil; index++ {
		var prefix []byte
		if prefix, err = getUniquePrefix(ctx, passedKeys[index], rowKey, fields); prefix != nil {
			record.MinTimestamp = max(record.MinTimestamp, passedKeys[index].Descriptor.PublicTimestamp, passedKeys[index].Descriptor.VerifiedTimestamp)
			addLookupSpans(record, []*pb.Span{{StartKey: prefix, EndKey: keys.MakeSpanEnd(prefix)}})
		}
	}
	return err
}

func (statement *Statement) getLookupRecord(lookup *rowcodec.Lookup, validation isolation.Validation) *isolation.ReadRecord {
	listFields := func() []int { return rowcodec.ListFieldIndexes(lookup.Table, lookup.ColumnIndexes) }
	return statement.getConstraintRecord(constraintSource{lookup.Table, lookup, validation}, listFields)
}

func addLookupSpans(record *isolation.ReadRecord, spans []*pb.Span) {
	for _, span := range spans {
		record.AddSpan(span, false, true).AdvanceTo(nil)
	}
}

// recordMissingParent precedes error 1452 for the values of prefix. An insert of that parent locks the start of their span, which is its row key or its guard.
func (statement *Statement) recordMissingParent(lookup *rowcodec.Lookup, prefix string) {
	statement.checks.mutex.Lock()
	defer statement.checks.mutex.Unlock()
	spans := lookup.ListSpans(prefix)
	for _, span := range spans {
		statement.checks.absentKeys = append(statement.checks.absentKeys, span.StartKey)
	}
	addLookupSpans(statement.getLookupRecord(lookup, isolation.ValidateAtSerialTimestamp), spans)
}

// recordRestrictingChild follows the discovery of a row that prevents the removal of its parent's values.
func (statement *Statement) recordRestrictingChild(lookup *rowcodec.Lookup, rowKey []byte) {
	statement.checks.mutex.Lock()
	defer statement.checks.mutex.Unlock()
	statement.checks.rowKeys = append(statement.checks.rowKeys, rowKey)
	statement.getLookupRecord(lookup, isolation.ValidateAtSerialTimestamp).AddRowKeys(rowKey)
}

// recordChildSearch follows a search for all rows with the values of prefix. The parent's lock excludes new
// ones, so it matters only if an earlier read makes the commit backdate the transaction.
func (statement *Statement) recordChildSearch(lookup *rowcodec.Lookup, prefix string) {
	statement.checks.mutex.Lock()
	defer statement.checks.mutex.Unlock()
	if transaction := statement.transaction; !transaction.isAutocommit && transaction.Isolation == RepeatableRead && !transaction.started.GetReadRecords().IsEmpty() {
		addLookupSpans(statement.getLookupRecord(lookup, isolation.ValidateIfEarlier), lookup.ListSpans(prefix))
	}
}

// WaitForViolationWriters precedes the report or the omission of a row that violates a constraint. It
// returns ErrStatementOutdated if a transaction that could have lifted the violation has committed.
func (statement *Statement) WaitForViolationWriters(ctx context.Context) error {
	transaction, checks := statement.transaction, &statement.checks
	rowKeys, awaitedKeys := checks.rowKeys, slices.Concat(checks.rowKeys, checks.absentKeys)
	if checks.rowKeys, checks.absentKeys = nil, nil; len(awaitedKeys) == 0 {
		return nil
	}
	started := transaction.started
	if transaction.sharesViolations() {
		// An insert has locked the key of its duplicate exclusively, which would delay others that only find it too.
		started.DowngradeUnusedRows(rowKeys)
	}
	awaitedKeys = started.ListUnlockedRows(awaitedKeys)
	transaction.addReleasableKeys(awaitedKeys...)
	if err := started.WaitForWriters(ctx, awaitedKeys, transaction.checkLeases); err != nil || !transaction.sharesViolations() {
		return err
	}
	return started.ShareRows(ctx, rowKeys)
}

// dropChangedViolations precedes the application of the statement's changes, whose rows have a stronger lock.
func (statement *Statement) dropChangedViolations() {
	statement.checks.rowKeys = slices.DeleteFunc(statement.checks.rowKeys, func(key []byte) bool {
		return slices.ContainsFunc(statement.editors, func(editor *editor) bool { return editor.byRowKey[string(key)] != nil })
	})
}
