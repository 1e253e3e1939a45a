package csvinput

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// The sort record of an index entry is the entry and its location. That of a row is its key, its location, its tuple
// and the key's length. Keys are prefix-free, so records are ordered by key, and then by location.
const (
	locationBytes  = 8
	keyLengthBytes = 2
)

// Schema encodes and decodes the sort records of a table and its indexes. It is safe for concurrent use.
type Schema struct {
	codec   *rowcodec.Table
	checks  []*rowcodec.Check
	indexes []*rowcodec.IndexEncoder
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
	for _, index := range table.Indexes {
		encoder, err := schema.codec.NewIndexEncoder(index)
		if err != nil {
			return nil, err
		}
		schema.indexes = append(schema.indexes, encoder)
	}
	return schema, nil
}

// IsRow distinguishes the record of a row from that of an index entry.
func (schema *Schema) IsRow(record []byte) bool {
	return keys.GetKeyspaceID(record) == schema.codec.Descriptor.KeyspaceId
}

// SplitRecord returns the row key and the tuple, or the index entry and nil.
func (schema *Schema) SplitRecord(record []byte) (key, tuple []byte) {
	if !schema.IsRow(record) {
		return record[:len(record)-locationBytes], nil
	}
	tupleEnd := len(record) - keyLengthBytes
	keyLength := int(binary.BigEndian.Uint16(record[tupleEnd:]))
	return record[:keyLength], record[keyLength+locationBytes : tupleEnd]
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
	return schema.getUniquePrefix(schema.findIndex(record), record)
}

func (schema *Schema) getUniquePrefix(index *rowcodec.IndexEncoder, record []byte) []byte {
	key, _ := schema.SplitRecord(record)
	if index != nil && index.Descriptor.IsUnique {
		if prefix, hasNull := index.GetUniquePrefix(key); !hasNull {
			return prefix
		}
	}
	return key
}

// DuplicateChecker finds two records with one primary or unique key.
type DuplicateChecker struct {
	input  *Input
	schema *Schema
	// previous is the last record, and previousKeyLength the length of its GetKey.
	previous          []byte
	previousKeyLength int
	failure           error
}

// NewDuplicateChecker returns a checker of the records that schema encodes for the input.
func (input *Input) NewDuplicateChecker(schema *Schema) *DuplicateChecker {
	return &DuplicateChecker{input: input, schema: schema}
}

// AddRecords inspects the next records in ascending order.
func (checker *DuplicateChecker) AddRecords(sorted *block.Vector) {
	previous, previousKey := checker.previous, checker.previous[:checker.previousKeyLength]
	for position := 0; position < sorted.Len() && checker.failure == nil; {
		index := checker.schema.findIndex(sorted.At(position))
		end, _ := sorted.Search(keys.MakeKeyspaceSpan(keys.GetKeyspaceID(sorted.At(position))).EndKey)
		for ; position < end && checker.failure == nil; position++ {
			record := sorted.At(position)
			key := checker.schema.getUniquePrefix(index, record)
			if bytes.Equal(key, previousKey) {
				checker.failure = checker.describeDuplicate(index, previous, record)
			}
			previous, previousKey = record, key
		}
	}
	checker.previous, checker.previousKeyLength = append(checker.previous[:0], previous...), len(previousKey)
}

// CheckRecords returns nil, or a *pb.JobFailure that names both lines of the first duplicate.
func (checker *DuplicateChecker) CheckRecords(context.Context) error { return checker.failure }

func (checker *DuplicateChecker) describeDuplicate(index *rowcodec.IndexEncoder, left, right []byte) error {
	leftKey, _ := checker.schema.SplitRecord(left)
	rightKey, _ := checker.schema.SplitRecord(right)
	leftLocation, rightLocation := binary.BigEndian.Uint64(left[len(leftKey):]), binary.BigEndian.Uint64(right[len(rightKey):])
	var description string
	switch {
	case index == nil:
		description = "duplicate primary key " + checker.schema.codec.FormatRowKey(rightKey)
	case bytes.Equal(leftKey, rightKey):
		rowKey, err := index.AppendRowKey(nil, rightKey)
		if err != nil {
			return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "index %s: %v", index.Descriptor.Name, err)
		}
		description = "duplicate primary key " + checker.schema.codec.FormatRowKey(rowKey)
	default:
		description = index.FormatDuplicate(rightKey)
	}
	firstPath, firstLine := checker.input.splitLocation(min(leftLocation, rightLocation))
	path, line := checker.input.splitLocation(max(leftLocation, rightLocation))
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY, "%s, line %d: %s, also in %s, line %d", path, line, description, firstPath, firstLine)
}
