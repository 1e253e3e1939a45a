package sqltable

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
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
	for _, change := range editor.changes {
		previousBytes := editor.statement.transaction.started.GetMemoryBytes()
		if err := editor.writeRow(change); err != nil {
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
	if err := editor.runUniqueChecks(ctx, checks); err != nil || editor.schema.pending == nil {
		return err
	}
	return editor.writeTarget(ctx)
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
	return runConcurrently(ctx, editor.statement, checks, editor.checkUnique)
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
			existing, err := editor.schema.Codec.SplitTuple(nil, tuple)
			if err == nil {
				err = editor.checkDuplicate(ctx, existing)
			}
			return cmp.Or(err, editor.makePrimaryKeyError(editor.byRowKey[string(rowKeys[position])]))
		}
		rowKeys = rowKeys[len(tuples):]
	}
	return nil
}

func (editor *editor) writeRow(change *rowChange) error {
	transaction := editor.statement.transaction
	err := editor.schema.WriteRow(transaction.started, change.rowKey, change.before, change.after, editor.needsAbsenceCheck(change) && transaction.isAutocommit)
	if _, isDuplicate := errors.AsType[*txn.KeyExistsError](err); isDuplicate {
		return editor.makePrimaryKeyError(change)
	}
	return err
}

// writeEntries maintains one index for one change, and appends the unique check that it needs.
func (editor *editor) writeEntries(ctx context.Context, checks []uniqueCheck, key *accesspath.Key, change *rowChange) ([]uniqueCheck, error) {
	transaction := editor.statement.transaction
	entry, prefix, err := WriteEntries(ctx, transaction.started, key, change.rowKey, change.before, change.after)
	if err != nil || prefix == nil {
		return checks, err
	}
	if err := editor.requireCompleteIndex(ctx, key); err != nil {
		return nil, err
	}
	if !change.isChecked || !isEnforced(key) {
		checks = append(checks, uniqueCheck{key: key, entry: entry, prefix: prefix, change: change})
	}
	if !transaction.isAutocommit {
		editor.guardKeys = append(editor.guardKeys, prefix)
	}
	return checks, nil
}

func hasEqualFields[Index int | uint32](left, right [][]byte, columnIndexes []Index) bool {
	for _, index := range columnIndexes {
		if !isEqualField(left[index], right[index]) {
			return false
		}
	}
	return true
}

func isEqualField(left, right []byte) bool {
	return bytes.Equal(left, right) && (left == nil) == (right == nil)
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
		// Delete with clusterversion.Previous.
		return editor.statement.transaction.cluster.Catalog.WaitForGateways(ctx, table.TableId, table.Version)
	}
	if err := concurrency.Sleep(ctx, concurrency.System, lockPollInterval); err != nil {
		return err
	}
	return fmt.Errorf("%w: index %s is being validated, and holds a value that the statement adds", catalog.ErrSchemaChanged, key.Descriptor.Name)
}

func (editor *editor) findStoredRow(ctx context.Context, key *accesspath.Key, prefix []byte, isExcluded func(rowKey []byte) bool) ([][]byte, error) {
	return editor.schema.FindStoredRow(ctx, editor.statement.transaction.started, key, prefix, isExcluded)
}
