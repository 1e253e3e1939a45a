package sqltable

// The transaction needs the origin of each row that changes its key, and a comparison of rows. See txn.RowHasher.

import (
	"bytes"
	"encoding/binary"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
)

// findOrigins returns those of the changes that move or replace a row. It precedes their writes, one of which may overwrite the source of another.
func (editor *editor) findOrigins() (origins map[*rowChange]*pb.RowOrigin) {
	for _, change := range editor.changes {
		isInsert := change.before == nil && change.sourceKey == nil
		if change.after != nil && !isInsert && !bytes.Equal(change.sourceKey, change.rowKey) {
			setEntry(&origins, change, editor.statement.transaction.started.GetRowOrigin(change.sourceKey))
		}
	}
	return origins
}

func (schema *Schema) hashColumns(rowKey, tuple []byte) ([]uint64, error) {
	fields, err := schema.Codec.SplitTuple(nil, rowKey, tuple)
	if err != nil {
		return nil, err
	}
	hashes := make([]uint64, len(fields))
	for index, field := range fields {
		if field != nil {
			hashes[index] = hashField(schema.Codec.Columns[index], field)
		}
	}
	return hashes, nil
}

// maxCollatedBytes is the size up to which a text is hashed by its weights. No client identifies a row by a longer one in another spelling.
const maxCollatedBytes = 4096

func hashField(column *rowcodec.Column, field []byte) uint64 {
	collated, hasCollation := column.Type.(sql.TypeWithCollation)
	if !hasCollation || column.Descriptor.Kind != pb.ColumnKind_COLUMN_KIND_TEXT || len(field) > maxCollatedBytes {
		return xxh3.Hash(field)
	}
	rules := collation.GetCollation(collation.ID(collated.Collation()))
	var encoded []byte
	for _, weight := range rules.TrimPadding(rules.AppendWeights(nil, string(field))) {
		encoded = binary.BigEndian.AppendUint32(encoded, weight)
	}
	return xxh3.Hash(encoded)
}
