package sqltable

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// maxConcurrentChecks limits the unique checks of one statement that are in flight.
const maxConcurrentChecks = 64

// uniqueCheck is an added entry whose unique value no other row may have.
type uniqueCheck struct {
	key           *accesspath.Key
	entry, prefix []byte
	change        *rowChange
}

// applyChanges writes the rows and their index entries to the transaction, and checks uniqueness.
func (editor *editor) applyChanges(ctx *sql.Context) error {
	schema, transaction := editor.schema, editor.statement.transaction
	if schema.IndexError != nil {
		return sqlerror.NewNotSupported("changing rows of table %s until DROP INDEX removes the invalid %v", schema.Descriptor.Name, schema.IndexError)
	}
	greatestAssigned, err := editor.checkSequence(ctx)
	if err == nil {
		err = editor.checkOutdatedPrimaryKey(ctx)
	}
	// Committing checks that an inserted key is absent. That saves a read, but it is too late for a
	// statement that does not commit, or that would advance the sequence past a value which it never stores.
	if err == nil && (!transaction.isAutocommit || greatestAssigned != 0 && (len(editor.changes) > 1 || !schema.hasGeneratedKeyPart())) {
		err = editor.checkPrimaryKeys(ctx)
	}
	if err == nil {
		err = editor.writeChanges(ctx)
	}
	if err != nil || greatestAssigned == 0 {
		return err
	}
	return transaction.cluster.advanceSequence(ctx, schema, schema.generatedColumn, greatestAssigned)
}

func (editor *editor) writeChanges(ctx *sql.Context) error {
	var checks []uniqueCheck
	started, rollbacks := editor.statement.transaction.started, editor.statement.getRollbacks()
	// The search for a duplicate needs a new timestamp, and taking it after a write would repeat the statement.
	if !editor.statement.transaction.isAutocommit && editor.mayAddUniqueValue() {
		if _, err := started.GetTimestamp(ctx); err != nil {
			return err
		}
	}
	rollbacks.refreshForGuards(ctx, editor.schema)
	for _, change := range editor.changes {
		previousBytes := started.GetMemoryBytes()
		if err := editor.writeRow(ctx, change); err != nil {
			return err
		}
		for _, key := range editor.schema.maintainedIndexes {
			var err error
			if checks, err = editor.writeEntries(ctx, checks, key, change); err != nil {
				return err
			}
		}
		if err := editor.chargeWrites(ctx, previousBytes); err != nil {
			return err
		}
	}
	if err := editor.lockGuards(ctx); err != nil {
		return err
	}
	for _, key := range editor.schema.publicKeys {
		if !hasInexactUniqueness(key) {
			continue
		}
		if err := editor.checkOtherSpellings(ctx, key); err != nil {
			return err
		}
	}
	if err := editor.runUniqueChecks(ctx, checks); err != nil || editor.schema.pending == nil || rollbacks.containsJob(editor.schema.isChangedBy) {
		return err
	}
	return rollbacks.filterRejection(ctx, editor.writeTarget(ctx), editor.schema.isChangedBy)
}

func (editor *editor) mayAddUniqueValue() bool {
	columnIndexes := editor.schema.listUniqueColumns()
	return len(columnIndexes) > 0 && slices.ContainsFunc(editor.changes, func(change *rowChange) bool {
		return change.after != nil && (change.before == nil || !hasEqualFields(change.before, change.after, columnIndexes))
	})
}

func (editor *editor) lockGuards(ctx context.Context) error {
	editor.statement.transaction.addReleasableKeys(editor.guardKeys...)
	return editor.statement.lockRows(ctx, editor.guardKeys, txn.LockOptions{})
}

// chargeWrites charges the growth of the transaction from previousBytes. changeRow has charged only the row's fields.
func (editor *editor) chargeWrites(ctx *sql.Context, previousBytes int) error {
	addedBytes := max(editor.statement.transaction.started.GetMemoryBytes()-previousBytes, 0)
	return cmp.Or(ctx.Err(), editor.memory.AddBytes(ctx, int64(addedBytes)))
}

func (editor *editor) runUniqueChecks(ctx context.Context, checks []uniqueCheck) error {
	return runConcurrently(ctx, editor.statement, checks, func(ctx context.Context, check uniqueCheck) error {
		return editor.statement.getRollbacks().filterIndexRejection(ctx, editor.checkUnique(ctx, check), check.key)
	})
}

// needsAbsenceCheck is also true for a new row id, because the loss of its counter can repeat one.
func (editor *editor) needsAbsenceCheck(change *rowChange) bool {
	return change.before == nil && change.after != nil && !change.isKeyAbsent && (!change.isChecked || editor.schema.hasRowID)
}

func (editor *editor) checkPrimaryKeys(ctx context.Context) error {
	var rowKeys [][]byte
	for _, change := range editor.changes {
		if editor.needsAbsenceCheck(change) {
			rowKeys = append(rowKeys, change.rowKey)
		}
	}
	for len(rowKeys) > 0 {
		tuples, err := readLeadingTuples(ctx, editor.statement.transaction.started.View, rowKeys)
		if err != nil {
			return err
		}
		for position, tuple := range tuples {
			if tuple == nil {
				continue
			}
			existing, err := editor.schema.Codec.SplitTuple(nil, rowKeys[position], tuple)
			if err == nil {
				err = editor.checkDuplicate(ctx, existing)
			}
			return cmp.Or(err, editor.makePrimaryKeyError(editor.byRowKey[string(rowKeys[position])]))
		}
		rowKeys = rowKeys[len(tuples):]
	}
	return nil
}

func (editor *editor) writeRow(ctx *sql.Context, change *rowChange) error {
	transaction := editor.statement.transaction
	if change.after == nil {
		if change.before == nil {
			return nil
		}
		return transaction.started.Delete(change.rowKey)
	}
	tuple, err := editor.schema.Codec.MakeTuple(change.after)
	if err != nil && !editor.acceptsLargeTuple(ctx, change, tuple) {
		return err
	}
	if editor.needsAbsenceCheck(change) && transaction.isAutocommit {
		err := transaction.started.Insert(change.rowKey, tuple)
		if _, isDuplicate := errors.AsType[*txn.KeyExistsError](err); isDuplicate {
			return editor.makePrimaryKeyError(change)
		}
		return err
	}
	if change.before == nil {
		return transaction.started.PutNewRow(change.rowKey, tuple)
	}
	// The gateways of an earlier release must be able to tell this from an update.
	if change.isVacated && !transaction.cluster.Gate.IsEnabled(clusterversion.NoRowOrigins) {
		if err := transaction.started.Delete(change.rowKey); err != nil {
			return err
		}
	}
	codec := editor.schema.Codec
	return transaction.started.Update(change.rowKey, tuple, codec.ListStoredFields(change.before), codec.ListStoredFields(change.after))
}

// writeEntries maintains one index for one change, and appends the unique check that it needs.
func (editor *editor) writeEntries(ctx *sql.Context, checks []uniqueCheck, key *accesspath.Key, change *rowChange) ([]uniqueCheck, error) {
	if change.before != nil && change.after != nil && hasEqualFields(change.before, change.after, key.Encoder.GetColumnIndexes()) {
		return checks, nil
	}
	transaction := editor.statement.transaction.started
	var oldEntry, newEntry []byte
	var oldErr, newErr error
	if change.before != nil {
		// A row whose entry cannot be computed has none, and will roll the build back if it stays.
		oldEntry, oldErr = key.Encoder.WithContext(ctx).AppendEntry(make([]byte, 0, 32), change.rowKey, change.before)
	}
	isWritable := key.Descriptor.State != pb.IndexState_INDEX_STATE_DELETE_ONLY
	if change.after != nil {
		newEntry, newErr = makeNewEntry(ctx, key, change.rowKey, change.after)
	}
	if (oldErr != nil || newErr != nil) && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if newErr != nil && isWritable {
		if err := editor.statement.getRollbacks().filterIndexRejection(ctx, newErr, key); err != nil {
			return nil, err
		}
	}
	if bytes.Equal(oldEntry, newEntry) {
		return checks, nil
	}
	// The tombstone is unconditional: the backfill may ingest the entry later.
	if oldEntry != nil {
		if err := transaction.DeleteEntry(oldEntry); err != nil {
			return nil, err
		}
	}
	if newEntry == nil || !isWritable {
		return checks, nil
	}
	if err := transaction.PutEntry(newEntry); err != nil || !key.Descriptor.IsUnique {
		return checks, err
	}
	prefix, hasNull := key.Encoder.GetUniquePrefix(newEntry)
	// An entry that keeps its unique value still moves, which could hide a duplicate from validation.
	if hasNull || isPublic(key) && bytes.HasPrefix(oldEntry, prefix) || editor.statement.getRollbacks().isIndexAbandoned(key) {
		return checks, nil
	}
	if err := editor.requireCompleteIndex(ctx, key); err != nil {
		return nil, err
	}
	if !change.isChecked || !isEnforced(key) {
		checks = append(checks, uniqueCheck{key: key, entry: newEntry, prefix: prefix, change: change})
	}
	// The guard makes two transactions that add one value conflict; neither sees the other's entry.
	if !editor.statement.transaction.isAutocommit {
		editor.guardKeys = append(editor.guardKeys, prefix)
	}
	return checks, transaction.LockEntry(prefix)
}

func hasEqualFields[Index int | uint32](left, right [][]byte, columnIndexes []Index) bool {
	for _, index := range columnIndexes {
		if !keys.IsEqualField(left[index], right[index]) {
			return false
		}
	}
	return true
}

func (editor *editor) checkUnique(ctx context.Context, check uniqueCheck) error {
	schema, change := editor.schema, check.change
	other, err := editor.findStoredRow(ctx, check.key, check.prefix, func(rowKey []byte) bool { return bytes.Equal(rowKey, change.rowKey) })
	switch {
	case other == nil:
		return err
	case editor.statement.HandlesDuplicates && !isEnforced(check.key):
		return editor.admitDuplicate(ctx, check.key)
	case change.isGenerated && schema.getInsertID(other) == schema.getInsertID(change.after):
		return ErrGeneratedValueTaken
	default:
		return cmp.Or(editor.checkDuplicate(ctx, other), sqlerror.DuplicateEntry.New("%s", check.key.Encoder.FormatDuplicate(check.entry)))
	}
}

// admitDuplicate decides on a duplicate that IGNORE, REPLACE or ON DUPLICATE KEY UPDATE adds to an index
// that is not public. Such a statement succeeds with and without the index, so it must not fail in between.
//
// In write_only it runs as it would without the index, and a build's validation then finds the duplicate.
// A validation that has begun could miss it, so the statement is then repeated until the state changes.
func (editor *editor) admitDuplicate(ctx context.Context, key *accesspath.Key) error {
	table := editor.schema.Descriptor
	if key.Descriptor.State == pb.IndexState_INDEX_STATE_WRITE_ONLY {
		// An earlier owner drops an index of an old format without a PublicTimestamp, and the previous version has it as public.
		// Delete with clusterversion.Oldest.
		return editor.statement.transaction.cluster.Catalog.WaitForGateways(ctx, table.TableId, table.Version)
	}
	if err := concurrency.Sleep(ctx, concurrency.System, lockPollInterval); err != nil {
		return err
	}
	return fmt.Errorf("%w: index %s is being validated, and holds a value that the statement adds", catalog.ErrSchemaChanged, key.Descriptor.Name)
}

// findStoredRow returns a row of the transaction that has a unique value and is not excluded, or nil.
func (editor *editor) findStoredRow(ctx context.Context, key *accesspath.Key, prefix []byte, isExcluded func(rowKey []byte) bool) ([][]byte, error) {
	span := &pb.Span{StartKey: prefix, EndKey: keys.MakeSpanEnd(prefix)}
	minTimestamp := catalog.GetMinSearchTimestamp(editor.schema.Descriptor, key.Descriptor)
	entries := editor.statement.transaction.started.Scan(span, txn.ScanOptions{IsKeysOnly: true, MinTimestamp: minTimestamp})
	for {
		entry, _, err := entries.Next(ctx)
		if err != nil || entry == nil {
			return nil, err
		}
		rowKey, err := key.Encoder.AppendRowKey(nil, entry)
		if err != nil {
			return nil, fmt.Errorf("index %s: %w", key.Descriptor.Name, err)
		}
		if isExcluded(rowKey) {
			continue
		}
		// Until the index is public, its base may hold entries that a scan read at a later
		// timestamp or that an expired worker wrote. Only the row is authoritative.
		fields, err := editor.readRow(ctx, rowKey)
		var storedPrefix []byte
		if err == nil && fields != nil {
			storedPrefix, err = getUniquePrefix(ctx, key, rowKey, fields)
		}
		if err != nil || bytes.Equal(storedPrefix, prefix) {
			return fields, err
		}
		if entries.IsAheadOfView() {
			return nil, &txn.ConflictError{Reason: "another transaction has stored a value of key " + key.Descriptor.Name + " that this one writes"}
		}
	}
}
