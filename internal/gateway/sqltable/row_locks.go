package sqltable

// A statement locks a row before it reads it by primary key. It locks all other rows, and unique values, before it is applied.

import (
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/isolation"
)

// ErrStatementOutdated means that a statement of an open transaction has waited for another writer of its
// rows. It has changed nothing, and may be repeated. It keeps its row locks, so the repetitions converge.
var ErrStatementOutdated error = txn.ErrStatementOutdated

// maxAwaitedQueryRowCount limits the scanned rows for which an autocommit query waits. A large result cannot be repeated.
const maxAwaitedQueryRowCount = 16

// lockedRows are the rows that a statement locks without changing them.
type lockedRows struct {
	options txn.LockOptions
	rowKeys [][]byte
}

func (statement *Statement) addLockedRow(rowKey []byte, options txn.LockOptions) {
	index := slices.IndexFunc(statement.lockedRows, func(rows lockedRows) bool { return rows.options == options })
	if index < 0 {
		index, statement.lockedRows = len(statement.lockedRows), append(statement.lockedRows, lockedRows{options: options})
	}
	statement.lockedRows[index].rowKeys = append(statement.lockedRows[index].rowKeys, rowKey)
}

// lockRows is txn.Transaction.LockRows.
func (statement *Statement) lockRows(ctx context.Context, rowKeys [][]byte, options txn.LockOptions) error {
	transaction := statement.transaction
	if transaction.Isolation == ReadCommitted {
		transaction.addReleasableKeys(rowKeys...)
	}
	return transaction.started.LockRows(ctx, rowKeys, options, transaction.checkLeases)
}

// lockNewRows locks the keys of rows that the statement inserts. If another transaction holds
// one, it omits those that exist: both may then share that duplicate, as in InnoDB.
func (statement *Statement) lockNewRows(ctx context.Context, rowKeys [][]byte) error {
	transaction := statement.transaction
	if !transaction.sharesViolations() || statement.HandlesDuplicates && !statement.IsIgnoring {
		return statement.lockRows(ctx, rowKeys, txn.LockOptions{})
	}
	if err := statement.lockRows(ctx, rowKeys, txn.LockOptions{IsNonblocking: true}); !errors.Is(err, txn.ErrRowLocked) {
		return err
	}
	var absentKeys [][]byte
	for len(rowKeys) > 0 {
		tuples, err := readLeadingTuples(ctx, transaction.started.View, rowKeys)
		if err != nil {
			return err
		}
		for index, tuple := range tuples {
			if tuple == nil {
				absentKeys = append(absentKeys, rowKeys[index])
			}
		}
		rowKeys = rowKeys[len(tuples):]
	}
	return statement.lockRows(ctx, absentKeys, txn.LockOptions{})
}

// addReleasableKeys lists keys that stay locked only while the transaction's buffer has them. As in InnoDB,
// those are the keys of inserts, and under READ COMMITTED all keys.
func (transaction *Transaction) addReleasableKeys(lockedKeys ...[]byte) {
	if !transaction.isAutocommit {
		transaction.releasableKeys = append(transaction.releasableKeys, lockedKeys...)
	}
}

// FinishStatement follows the last attempt of a statement of an open transaction.
func (transaction *Transaction) FinishStatement() {
	if transaction.started != nil {
		transaction.started.UnlockUnusedRows(transaction.releasableKeys[transaction.checkedKeyCount:])
	}
	if len(transaction.savepoints) == 0 {
		transaction.releasableKeys = nil
	}
	transaction.checkedKeyCount = len(transaction.releasableKeys)
}

// lockMatchedRows locks the rows that the statement has found through a scan or an index, and those that it inserts.
func (statement *Statement) lockMatchedRows(ctx context.Context) error {
	isAutocommit := statement.transaction.isAutocommit
	var exclusiveKeys [][]byte
	hasExistingRow := slices.ContainsFunc(statement.lockedRows, func(rows lockedRows) bool { return !rows.options.IsShared })
	for _, rows := range statement.lockedRows {
		switch {
		case isAutocommit && !rows.options.IsNonblocking && (statement.IsWrite || len(rows.rowKeys) > maxAwaitedQueryRowCount):
		case rows.options == txn.LockOptions{}:
			exclusiveKeys = slices.Clip(rows.rowKeys)
		default:
			if err := statement.lockRows(ctx, rows.rowKeys, rows.options); err != nil {
				return err
			}
		}
	}
	for index := 0; index < len(statement.editors) && !isAutocommit; index++ {
		editor := statement.editors[index]
		for _, change := range editor.changes {
			if change.before != nil || change.after != nil && !editor.schema.hasRowID {
				exclusiveKeys = append(exclusiveKeys, change.rowKey)
			}
			if hasExistingRow = hasExistingRow || change.before != nil; change.before == nil {
				statement.transaction.addReleasableKeys(change.rowKey)
			}
		}
	}
	if !hasExistingRow {
		return statement.lockNewRows(ctx, exclusiveKeys)
	}
	return statement.lockRows(ctx, exclusiveKeys, txn.LockOptions{})
}

// bufferLocks makes the commit conflict with every concurrent transaction that the row locks of rows exclude.
func (statement *Statement) bufferLocks(ctx *sql.Context, rows lockedRows) error {
	started := statement.transaction.started
	for rowKeys := range slices.Chunk(rows.rowKeys, maxBatchSize) {
		var err error
		previousBytes := started.GetMemoryBytes()
		if rows.options.IsShared {
			err = started.ShareRows(ctx, rowKeys)
		} else {
			for index := 0; index < len(rowKeys) && err == nil; index++ {
				err = selectValue(statement.IsWrite, started.Lock, started.LockReadRow)(rowKeys[index])
			}
		}
		if err == nil {
			err = statement.lockMemory.AddBytes(ctx, int64(started.GetMemoryBytes()-previousBytes))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sharesReadRows reports whether the statement reads table as FOR SHARE without that clause. InnoDB does so for SET at every isolation level.
func (statement *Statement) sharesReadRows(table *Table) bool {
	return statement.IsAssignment && !statement.transaction.isAutocommit && !table.IsPast()
}

// startLockingRead is called for a new reader with FOR UPDATE or FOR SHARE.
func (reader *Reader) startLockingRead() {
	statement, table := reader.statement, reader.table
	reader.lockOptions = selectValue(table.isLocking, table.lockOptions, txn.LockOptions{IsShared: true})
	// The retry of an autocommit query has waited once, and its locks would be released at once.
	reader.isLocking = statement.IsWrite || statement.transaction.retry == nil || table.lockOptions.IsNonblocking
	if reader.options.Condition != nil && (table.skipsLockedRows || statement.transaction.Isolation == ReadCommitted) {
		reader.mayMatch = reader.options.Condition.CopyFilter()
	}
}

// tryLockRow implements SKIP LOCKED. It spends no request on a row that the statement's conditions reject.
func (reader *Reader) tryLockRow(ctx context.Context, rowKey []byte, values sql.Row) (isLocked bool, _ error) {
	if reader.mayMatch != nil && !reader.mayMatch(values) {
		return false, nil
	}
	err := reader.statement.lockRows(ctx, [][]byte{rowKey}, reader.lockOptions)
	if errors.Is(err, txn.ErrRowLocked) {
		return false, nil
	}
	if errors.Is(err, ErrStatementOutdated) {
		// Another worker has probably claimed the row, and will write it again.
		reader.statement.transaction.started.UnlockUnusedRows([][]byte{rowKey})
	}
	if err == nil && reader.record != nil {
		// Otherwise a worker that also adds jobs would fail beside any producer.
		reader.record.Gaps = isolation.GapsIgnored
	}
	return err == nil, reader.statement.recordError(err)
}
