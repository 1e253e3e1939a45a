package sqltable

import (
	"context"
	"slices"

	"rangefill/internal/cluster/txn"
)

// ErrStatementOutdated means that a statement of an open transaction has waited for another writer of its
// rows. It has changed nothing, and may be repeated.
var ErrStatementOutdated error = txn.ErrStatementOutdated

// lockMatchedRows waits for the earlier writers of the rows that a statement has found through a scan or an index.
// Each ErrStatementOutdated follows a new row lock, of which a transaction has a bounded number.
func (statement *Statement) lockMatchedRows(ctx context.Context) error {
	if statement.transaction.isAutocommit || statement.transaction.Isolation == Serializable {
		return nil
	}
	rowKeys := slices.Clip(statement.lockedRowKeys)
	for _, editor := range statement.editors {
		for _, change := range editor.changes {
			if change.before != nil {
				rowKeys = append(rowKeys, change.rowKey)
			}
		}
	}
	return statement.lockRows(ctx, rowKeys)
}
