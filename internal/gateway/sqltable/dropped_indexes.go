package sqltable

// A transaction that began before DROP INDEX may be backdated to before it. Its writes then test the prefix markers of the dropped index too.

import (
	"context"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/platform/faults"
)

// droppedKeys are all indexes that a version of a table has lost after completeTimestamp.
type droppedKeys struct {
	keys              []*accesspath.Key
	completeTimestamp uint64
}

// findDroppedKeys reads the catalog only for a transaction that is older than the last drop, and that may be backdated.
func (transaction *Transaction) findDroppedKeys(ctx context.Context, schema *Schema) (droppedKeys, error) {
	table, minTimestamp := schema.Descriptor, transaction.started.GetMinTimestamp()
	if transaction.isAutocommit || table.IndexDropTimestamp <= minTimestamp || transaction.started.GetReadRecords().IsEmpty() {
		return droppedKeys{completeTimestamp: table.IndexDropTimestamp}, nil
	}
	if dropped, isCached := transaction.droppedKeys[schema]; isCached {
		return dropped, nil
	}
	indexes, completeTimestamp, err := transaction.cluster.Catalog.ListDroppedIndexes(ctx, table, minTimestamp)
	if err != nil {
		return droppedKeys{}, err
	}
	dropped := droppedKeys{completeTimestamp: completeTimestamp}
	for _, index := range indexes {
		if key, err := accesspath.NewIndexKey(schema.Codec, index); err == nil {
			dropped.keys = append(dropped.keys, key)
		} else {
			dropped.completeTimestamp = table.IndexDropTimestamp
		}
	}
	setEntry(&transaction.droppedKeys, schema, dropped)
	return dropped, nil
}

// recordDroppedEntries precedes applyChanges. It returns ErrStatementOutdated if the statement has read before a drop whose index is unknown.
func (editor *editor) recordDroppedEntries(ctx context.Context) error {
	if len(editor.changes) == 0 {
		return nil
	}
	transaction := editor.statement.transaction
	dropped, err := transaction.findDroppedKeys(ctx, editor.schema)
	if err != nil {
		return err
	}
	for _, key := range dropped.keys {
		encoder := key.Encoder.WithContext(ctx)
		for _, change := range editor.changes {
			if change.before != nil && change.after != nil && hasEqualFields(change.before, change.after, encoder.GetColumnIndexes()) {
				continue
			}
			for _, fields := range [][][]byte{change.before, change.after} {
				if fields == nil || faults.IsDisabled(faults.DroppedIndexMarker) {
					continue
				}
				if entry, err := encoder.AppendEntry(nil, change.rowKey, fields); err == nil {
					transaction.started.GetReadRecords().RecordOmittedEntry(entry)
				} else {
					// Any reader of the index may have missed this row.
					dropped.completeTimestamp = editor.schema.Descriptor.IndexDropTimestamp
				}
			}
		}
	}
	return transaction.started.RequireMinTimestamp(dropped.completeTimestamp)
}
