package csvinput

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// The trailer of a row's sort record is its location. The record of an index entry is the entry and, in a unique index, its location.
const (
	wordBytes     = rowcodec.FixedFieldBytes
	locationBytes = 8
)

// Schema encodes and decodes the sort records of a table and its indexes. It is safe for concurrent use.
type Schema struct {
	rowcodec.RecordLayout
	codec   *rowcodec.Table
	checks  []*rowcodec.Check
	indexes []*rowcodec.IndexEncoder
	// isKeyColumn marks the columns from which row keys and entries are computed.
	isKeyColumn []bool
	// autoIncrementColumn is -1 if there is none.
	autoIncrementColumn int
}

// NewSchema takes the table with the keyspaces and key encodings that the import gives it.
func NewSchema(table *pb.Table) (schema *Schema, err error) {
	schema = &Schema{autoIncrementColumn: slices.IndexFunc(table.Columns, (*pb.Column).GetIsAutoIncrement)}
	if schema.codec, err = rowcodec.NewTable(table); err != nil {
		return nil, err
	}
	if schema.checks, err = schema.codec.CompileChecks(); err != nil {
		return nil, fmt.Errorf("import cannot evaluate a constraint; use INSERT: %w", err)
	}
	schema.RecordLayout = schema.codec.MakeRecordLayout(locationBytes)
	schema.isKeyColumn = make([]bool, len(schema.codec.Columns))
	for _, part := range schema.codec.PrimaryKey {
		schema.isKeyColumn[part.Descriptor.ColumnIndex] = true
	}
	for _, index := range table.Indexes {
		encoder, err := schema.codec.NewIndexEncoder(index)
		if err != nil {
			return nil, err
		}
		schema.indexes = append(schema.indexes, encoder)
		for _, column := range encoder.GetColumnIndexes() {
			schema.isKeyColumn[column] = true
		}
	}
	return schema, nil
}

// IsRow distinguishes the record of a row from that of an index entry.
func (schema *Schema) IsRow(record []byte) bool {
	return keys.GetKeyspaceID(record) == schema.codec.Descriptor.KeyspaceId
}

// RemoveLocations returns the entries of the records, at least one, of one index. It may overwrite buffer.
func (schema *Schema) RemoveLocations(records, buffer *block.Vector) *block.Vector {
	if !schema.findIndex(records.At(0)).Descriptor.IsUnique {
		return records
	}
	buffer.Reset()
	for position := range records.Len() {
		record := records.At(position)
		buffer.Append(record[:len(record)-locationBytes])
	}
	return buffer
}

// findIndex returns nil for a row.
func (schema *Schema) findIndex(record []byte) *rowcodec.IndexEncoder {
	keyspaceID := keys.GetKeyspaceID(record)
	for _, index := range schema.indexes {
		if index.Descriptor.KeyspaceId == keyspaceID {
			return index
		}
	}
	return nil
}

// GetKey returns the prefix of record with which no other record may start.
func (schema *Schema) GetKey(record []byte) []byte {
	return getUniquePrefix(schema.findIndex(record), record)
}

// getStoredKey returns the row key if index is nil, and otherwise the entry.
func getStoredKey(index *rowcodec.IndexEncoder, record []byte) []byte {
	if index == nil {
		record = rowcodec.GetRecordKey(record)
	} else if index.Descriptor.IsUnique {
		record = record[:len(record)-locationBytes]
	}
	return record
}

// getLocation takes the record of a row, for which index is nil, or of a unique index.
func getLocation(index *rowcodec.IndexEncoder, record []byte) uint64 {
	if index == nil {
		record = record[:len(record)-rowcodec.KeyLengthBytes]
	}
	return binary.BigEndian.Uint64(record[len(record)-locationBytes:])
}

func getUniquePrefix(index *rowcodec.IndexEncoder, record []byte) []byte {
	key := getStoredKey(index, record)
	if index != nil && index.Descriptor.IsUnique {
		if prefix, hasNull := index.GetUniquePrefix(key); !hasNull {
			return prefix
		}
	}
	return key
}
