package sqltable

// The transaction identifies a row by its origin and by its unique values. See journal/row-origins.md.

import (
	"bytes"
	"context"

	"github.com/zeebo/xxh3"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// findOrigins returns those of the changes that move a row. It precedes their writes, one of which may overwrite the source of another.
// A REPLACE under an existing key has no origin, so it counts as an update of that key's row.
func (editor *editor) findOrigins() (origins map[*rowChange]*pb.RowOrigin) {
	for _, change := range editor.changes {
		if change.after != nil && change.sourceKey != nil && !bytes.Equal(change.sourceKey, change.rowKey) {
			setEntry(&origins, change, editor.statement.transaction.started.GetRowOrigin(change.sourceKey))
		}
	}
	return origins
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
