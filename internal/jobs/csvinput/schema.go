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

// The sort record of a row is its key, the tuple of its tuple columns, the fields of its word columns, its location and
// the key's length. That of an index entry is the entry and, in a unique index, its location. Keys are prefix-free, so
// records are ordered by key.
const (
	wordBytes      = 8
	locationBytes  = 8
	keyLengthBytes = 2
)

// isWordColumn reports whether every field of the column has wordBytes and comes from the input.
func isWordColumn(column *rowcodec.Column) bool {
	return column.GetWidth() == wordBytes && !column.Descriptor.IsNullable && !column.Descriptor.IsGenerated()
}

// Schema encodes and decodes the sort records of a table and its indexes. It is safe for concurrent use.
type Schema struct {
	codec   *rowcodec.Table
	checks  []*rowcodec.Check
	indexes []*rowcodec.IndexEncoder
	// Each column is in one of wordColumns and tupleColumns.
	wordColumns, tupleColumns []int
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
	for index, column := range schema.codec.Columns {
		if isWordColumn(column) {
			schema.wordColumns = append(schema.wordColumns, index)
		} else {
			schema.tupleColumns = append(schema.tupleColumns, index)
		}
	}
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

// getRowKey takes the record of a row.
func getRowKey(record []byte) []byte {
	return record[:binary.BigEndian.Uint16(record[len(record)-keyLengthBytes:])]
}

// getSuffixBytes returns the length of what follows the tuple in the record of a row.
func (schema *Schema) getSuffixBytes() int {
	return wordBytes*len(schema.wordColumns) + locationBytes + keyLengthBytes
}

// DecodeRows replaces the contents of rows with the rows of records.
func (schema *Schema) DecodeRows(rows *block.Rows, records *block.Vector) (err error) {
	rows.Keys.Reset()
	rows.Fields = slices.Grow(rows.Fields[:0], len(schema.codec.Columns))[:len(schema.codec.Columns)]
	for column := range rows.Fields {
		rows.Fields[column].Reset()
	}
	var outputs, fields [][]byte
	for _, column := range schema.wordColumns {
		outputs = append(outputs, rows.Fields[column].ExtendUniform(records.Len(), wordBytes))
	}
	for row := range records.Len() {
		record := records.At(row)
		key, tupleEnd := getRowKey(record), len(record)-schema.getSuffixBytes()
		rows.Keys.Append(key)
		for position, output := range outputs {
			binary.LittleEndian.PutUint64(output[wordBytes*row:], binary.LittleEndian.Uint64(record[tupleEnd+wordBytes*position:]))
		}
		if len(schema.tupleColumns) == 0 {
			continue
		}
		if fields, err = keys.SplitTuple(fields[:0], record[len(key):tupleEnd]); err != nil {
			return err
		}
		for position, column := range schema.tupleColumns {
			rows.Fields[column].Append(fields[position])
		}
	}
	return nil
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
		record = getRowKey(record)
	} else if index.Descriptor.IsUnique {
		record = record[:len(record)-locationBytes]
	}
	return record
}

// getLocation takes the record of a row, for which index is nil, or of a unique index.
func getLocation(index *rowcodec.IndexEncoder, record []byte) uint64 {
	if index == nil {
		record = record[:len(record)-keyLengthBytes]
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
