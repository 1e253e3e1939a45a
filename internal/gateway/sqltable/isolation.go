package sqltable

import (
	"bytes"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
)

// Isolation is the isolation level of a transaction.
type Isolation int

// The isolation levels.
const (
	RepeatableRead Isolation = iota
	ReadCommitted
	Serializable
)

// BeginStatement precedes each statement of an open transaction.
func (transaction *Transaction) BeginStatement(ctx context.Context) error {
	for position := range transaction.tables {
		transaction.tables[position].needsLeasedPlan = false
	}
	switch {
	case transaction.started == nil:
	case transaction.Isolation != ReadCommitted:
		transaction.started.BeginStatement()
	case transaction.HasWrites():
		if err := transaction.recordUniqueValues(ctx); err != nil {
			return err
		}
		transaction.started.BeginStatement()
		return transaction.started.RefreshSnapshot(ctx)
	default:
		// Nothing depends on the earlier reads, and every savepoint is empty.
		transaction.Rollback()
		transaction.started = nil
	}
	return nil
}

// RepeatStatement precedes another attempt of the current statement, which keeps its row locks.
func (transaction *Transaction) RepeatStatement(ctx context.Context) error {
	if transaction.started == nil {
		return nil
	}
	if transaction.started.BeginStatement(); transaction.needsNewerSnapshot.Swap(false) {
		return transaction.started.AdvanceSnapshot(ctx, transaction.checkLeases)
	}
	return nil
}

// CheckPassedRows is txn.Transaction.CheckPassedRows.
func (transaction *Transaction) CheckPassedRows(ctx context.Context) error {
	if transaction.started == nil {
		return nil
	}
	return transaction.started.CheckPassedRows(ctx)
}

// checkWrittenValues precedes a read of one of the table's indexes under READ COMMITTED, which must
// not show a unique value in both a row of the transaction and a row of a conflicting commit.
func (statement *Statement) checkWrittenValues(ctx context.Context, schema *Schema) (err error) {
	if statement.transaction.Isolation != ReadCommitted || statement.transaction.isAutocommit || slices.Contains(statement.checkedSchemas, schema) {
		return nil
	}
	statement.checkedSchemas = append(statement.checkedSchemas, schema)
	for _, key := range schema.publicKeys[1:] {
		if err == nil && key.Descriptor.IsUnique {
			err = statement.transaction.started.CheckLockedEntries(ctx, keys.MakeKeyspaceSpan(key.Descriptor.KeyspaceId))
		}
	}
	return statement.recordError(err)
}

// recordUniqueValues adds the rows that the last statement has written to rowKeysByUniqueHash.
func (transaction *Transaction) recordUniqueValues(ctx context.Context) error {
	if !transaction.statement.isApplied {
		return nil
	}
	if transaction.rowKeysByUniqueHash == nil {
		transaction.rowKeysByUniqueHash = map[uint64][][]byte{}
	}
	for _, editor := range transaction.statement.editors {
		for _, change := range editor.changes {
			err := editor.schema.visitUniquePrefixes(ctx, change.rowKey, change.after, func(_ *accesspath.Key, prefix []byte) error {
				hash := xxh3.Hash(prefix)
				if rowKeys := transaction.rowKeysByUniqueHash[hash]; len(rowKeys) == 0 || !bytes.Equal(rowKeys[len(rowKeys)-1], change.rowKey) {
					transaction.rowKeysByUniqueHash[hash] = append(rowKeys, change.rowKey)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// visitUniquePrefixes calls visit with each unique value of a row, which may be nil.
func (schema *Schema) visitUniquePrefixes(ctx context.Context, rowKey []byte, fields [][]byte, visit func(key *accesspath.Key, prefix []byte) error) error {
	if fields == nil {
		return nil
	}
	for _, key := range schema.publicKeys[1:] {
		prefix, err := getUniquePrefix(ctx, key, rowKey, fields)
		if prefix != nil {
			err = visit(key, prefix)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkReadRow fails if a newer commit has given a row a unique value that the transaction has written to another row.
// One row cannot show a duplicate, so a statement's first row is checked only together with its second.
func (statement *Statement) checkReadRow(ctx context.Context, schema *Schema, stored StoredRow) error {
	transaction := statement.transaction
	if len(transaction.rowKeysByUniqueHash) == 0 || len(stored.tuple) == 0 || schema.pastTimestamp != 0 {
		return nil
	}
	if statement.checkedRowCount++; statement.checkedRowCount == 1 {
		statement.firstSchema, statement.firstRow = schema, stored
		return nil
	}
	if statement.checkedRowCount == 2 {
		if err := statement.checkUniqueValues(ctx, statement.firstSchema, statement.firstRow); err != nil {
			return err
		}
	}
	return statement.checkUniqueValues(ctx, schema, stored)
}

func (statement *Statement) checkUniqueValues(ctx context.Context, schema *Schema, stored StoredRow) error {
	transaction := statement.transaction
	fields, err := schema.Codec.SplitTuple(nil, stored.key, stored.tuple)
	if err != nil {
		return err
	}
	return schema.visitUniquePrefixes(ctx, stored.key, fields, func(key *accesspath.Key, prefix []byte) error {
		for _, rowKey := range transaction.rowKeysByUniqueHash[xxh3.Hash(prefix)] {
			if bytes.Equal(rowKey, stored.key) {
				continue
			}
			var writtenPrefix []byte
			written, err := (&editor{statement: statement, schema: schema}).readRow(ctx, rowKey)
			if written != nil {
				writtenPrefix, err = getUniquePrefix(ctx, key, rowKey, written)
			}
			if err != nil {
				return err
			}
			if bytes.Equal(writtenPrefix, prefix) {
				return &txn.ConflictError{Reason: "another transaction has stored a value of key " + key.Descriptor.Name + " that this one has written"}
			}
		}
		return nil
	})
}
