package sqltable

// The transaction identifies a row by its origin and by its unique values. See journal/row-origins.md.

import (
	"bytes"
	"context"

	"github.com/zeebo/xxh3"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// findOrigins returns the origin of each change that moves a row to its key, and an empty one for any other whose row has moved away.
// It precedes their writes, one of which may overwrite the source of another.
func (editor *editor) findOrigins(ctx context.Context) (origins map[*rowChange]*pb.RowOrigin, _ error) {
	markReplaced := func(change *rowChange) {
		if change.after == nil || change.sourceKey == nil {
			setEntry(&origins, change, &pb.RowOrigin{})
		}
	}
	for _, change := range editor.changes {
		if change.after != nil && change.sourceKey != nil && !bytes.Equal(change.sourceKey, change.rowKey) {
			setEntry(&origins, change, editor.statement.transaction.started.GetRowOrigin(change.sourceKey))
			markReplaced(editor.byRowKey[string(change.sourceKey)])
		}
		if len(editor.byUniquePrefix) == 0 || len(editor.changes) == 1 || change.after != nil && change.sourceKey != nil {
			continue
		}
		// A REPLACE under an existing key counts as an update, unless it takes a unique value from a row under another key.
		err := editor.schema.visitUniquePrefixes(ctx, change.rowKey, change.before, func(_ *accesspath.Key, prefix []byte) error {
			if owner := editor.byUniquePrefix[string(prefix)]; owner != nil && owner != change {
				markReplaced(change)
				markReplaced(owner)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return origins, nil
}

// updateRowHasher makes the transaction identify the rows that it has read by the unique indexes of current. It ignores a version with another keyspace.
func (transaction *Transaction) updateRowHasher(current *Schema) {
	table := current.Descriptor
	if reads := transaction.snapshotReads[table.TableId]; reads.schema != nil && reads.schema != current && reads.schema.Descriptor.KeyspaceId == table.KeyspaceId {
		reads.schema = current
		transaction.snapshotReads[table.TableId] = reads
		transaction.started.SetRowHasher(table.KeyspaceId, current.hashUniqueValues)
	}
}

// hashUniqueValues is a txn.RowHasher.
func (schema *Schema) hashUniqueValues(ctx context.Context, rowKey, tuple []byte) (hashes []uint64, _ error) {
	fields, err := schema.Codec.SplitTuple(nil, rowKey, tuple)
	if err != nil {
		return nil, err
	}
	err = schema.visitUniquePrefixes(ctx, rowKey, fields, func(_ *accesspath.Key, prefix []byte) error {
		hashes = append(hashes, xxh3.Hash(prefix))
		return nil
	})
	return hashes, err
}
