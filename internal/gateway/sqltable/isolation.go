package sqltable

import (
	"context"
	"slices"

	"rangefill/internal/encoding/keys"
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

// checkWrittenRows precedes a read of one of the table's indexes.
func (statement *Statement) checkWrittenRows(ctx context.Context, schema *Schema) error {
	if statement.transaction.isAutocommit || slices.Contains(statement.checkedSchemas, schema) {
		return nil
	}
	statement.checkedSchemas = append(statement.checkedSchemas, schema)
	return statement.recordError(statement.transaction.started.CheckWrittenRows(ctx, keys.MakeKeyspaceSpan(schema.Descriptor.KeyspaceId)))
}
