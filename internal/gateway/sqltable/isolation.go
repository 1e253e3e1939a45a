package sqltable

import (
	"context"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
)

// RefreshSnapshot makes the next statement read the latest commits, as READ COMMITTED requires.
func (transaction *Transaction) RefreshSnapshot(ctx context.Context) error {
	if transaction.started != nil && transaction.started.HasWrites() {
		return transaction.started.RefreshReads(ctx, transaction.checkLeases)
	}
	// Nothing depends on the earlier reads, and every savepoint is empty.
	transaction.Rollback()
	transaction.started = nil
	return nil
}

// checkWrittenRows fails a read that would combine the transaction's writes with a conflicting commit:
// in two entries of one row, or in two rows with one unique value.
func (statement *Statement) checkWrittenRows(ctx context.Context, schema *Schema, path *accesspath.Path) error {
	if statement.transaction.isAutocommit || slices.Contains(statement.checkedSchemas, schema) {
		return nil
	}
	indexes, started := schema.maintainedIndexes, statement.transaction.started
	isUnique := func(key *accesspath.Key) bool { return key.Descriptor.IsUnique && isPublic(key) }
	isOnlyRow := !statement.hasReader && path.IsRowKeyList && len(path.Spans) <= 1
	if statement.hasReader = true; path.Key.Encoder == nil && (isOnlyRow || !slices.ContainsFunc(indexes, isUnique)) {
		return nil
	}
	statement.checkedSchemas = append(statement.checkedSchemas, schema)
	err := started.CheckWrittenRows(ctx, keys.MakeKeyspaceSpan(schema.Descriptor.KeyspaceId))
	for _, key := range indexes {
		if err == nil && isUnique(key) {
			err = started.CheckLockedEntries(ctx, keys.MakeKeyspaceSpan(key.Descriptor.KeyspaceId))
		}
	}
	return statement.recordError(err)
}
