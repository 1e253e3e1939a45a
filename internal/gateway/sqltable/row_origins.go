package sqltable

// The transaction identifies a row by its origin and by its unique values. See journal/row-origins.md.

import (
	"bytes"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// findOrigins returns the origin of each change that moves a row to its key, and an empty one for each that inserts a row under a key
// which another has left. It precedes their writes, one of which may overwrite the source of another.
func (editor *editor) findOrigins(ctx context.Context) (origins map[*rowChange]*pb.RowOrigin, _ error) {
	hasNewKey := false
	for _, change := range editor.changes {
		hasNewKey = hasNewKey || change.before == nil
		if change.after != nil && change.sourceKey != nil && !bytes.Equal(change.sourceKey, change.rowKey) {
			setEntry(&origins, change, editor.statement.transaction.started.GetRowOrigin(change.sourceKey))
			if source := editor.byRowKey[string(change.sourceKey)]; source.isReinsertion() {
				setEntry(&origins, source, &pb.RowOrigin{})
			}
		}
	}
	if !hasNewKey || len(editor.byUniquePrefix) == 0 {
		return origins, nil
	}
	refilled, err := editor.findRefilledKeys(ctx)
	for _, change := range refilled {
		setEntry(&origins, change, &pb.RowOrigin{})
	}
	return origins, err
}

// findRefilledKeys returns the reinsertions whose former row has passed a unique value to a new key, or to the key of another result.
// Any other REPLACE under an existing key counts as an update.
func (editor *editor) findRefilledKeys(ctx context.Context) (refilled []*rowChange, _ error) {
	var formerOwners map[string]*rowChange
	var receivers []*rowChange
	for _, change := range editor.changes {
		if change.before == nil {
			receivers = append(receivers, change)
		} else if change.isReinsertion() {
			err := editor.schema.visitUniquePrefixes(ctx, change.rowKey, change.before, func(_ *accesspath.Key, prefix []byte) error {
				setEntry(&formerOwners, string(prefix), change)
				return nil
			})
			if err != nil {
				return nil, err
			}
		}
	}
	isRefilled := map[*rowChange]bool{}
	for index := 0; index < len(receivers) && len(formerOwners) > 0; index++ {
		receiver := receivers[index]
		for _, fields := range append(slices.Clip(receiver.overwrittenRows), receiver.after) {
			err := editor.schema.visitUniquePrefixes(ctx, receiver.rowKey, fields, func(_ *accesspath.Key, prefix []byte) error {
				if owner := formerOwners[string(prefix)]; owner != nil && !isRefilled[owner] {
					isRefilled[owner], refilled, receivers = true, append(refilled, owner), append(receivers, owner)
				}
				return nil
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return refilled, nil
}

// isReinsertion reports whether the statement has inserted a row under a key that had one before.
func (change *rowChange) isReinsertion() bool {
	return change.before != nil && change.after != nil && change.sourceKey == nil
}

// addRowHasher makes the unique indexes of schema identify the rows that the transaction has read. Those of earlier versions still do.
func (transaction *Transaction) addRowHasher(reads *snapshotReads, schema *Schema) {
	if !slices.ContainsFunc(reads.schemas, func(used *Schema) bool { return used.hasVersionOf(schema.Descriptor) }) {
		reads.schemas = append(reads.schemas, schema)
		transaction.started.AddRowHasher(schema.Descriptor.KeyspaceId, schema.hashUniqueValues)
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
