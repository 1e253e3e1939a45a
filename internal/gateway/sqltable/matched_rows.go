package sqltable

import (
	"context"
	"errors"
	"slices"
)

// ErrSnapshotAdvanced means that a statement of an open transaction has waited for another writer of its
// rows. It has changed nothing, and is to be repeated.
var ErrSnapshotAdvanced = errors.New("the statement's rows have changed while it waited for them")

// lockMatchedRows waits for the earlier writers of the rows that a write has found through a scan or an index.
// Each ErrSnapshotAdvanced follows a new row lock, of which a transaction has a bounded number.
func (statement *Statement) lockMatchedRows(ctx context.Context) error {
	if !statement.isRepeatable {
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
	hasAdvanced, err := statement.transaction.started.LockMatchedRows(ctx, rowKeys, statement.transaction.checkLeases)
	if hasAdvanced {
		return ErrSnapshotAdvanced
	}
	return err
}
