package csvinput

import (
	"bytes"
	"context"
	"errors"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// ErrRepeatedEntry is a duplicate primary key in an index that is not unique. Only the records of the rows have its lines.
var ErrRepeatedEntry = errors.New("an index entry is repeated")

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
		// Of entries that ascend strictly, only the first and the last can equal another record.
		areDistinct := index != nil && !index.Descriptor.IsUnique && sorted.FindDisorder() == 0
		for ; position < end && checker.failure == nil; position++ {
			record := sorted.At(position)
			key := getUniquePrefix(index, record)
			if bytes.Equal(key, previousKey) {
				checker.failure = checker.describeDuplicate(index, previous, record)
			}
			if previous, previousKey = record, key; areDistinct {
				position = max(position, end-2)
			}
		}
	}
	checker.previous, checker.previousKeyLength = append(checker.previous[:0], previous...), len(previousKey)
}

// CheckRecords returns nil, ErrRepeatedEntry, or a *pb.JobFailure that names both lines of the first duplicate.
func (checker *DuplicateChecker) CheckRecords(context.Context) error { return checker.failure }

func (checker *DuplicateChecker) describeDuplicate(index *rowcodec.IndexEncoder, left, right []byte) error {
	if index != nil && !index.Descriptor.IsUnique {
		return ErrRepeatedEntry
	}
	leftKey, rightKey := getStoredKey(index, left), getStoredKey(index, right)
	leftLocation, rightLocation := getLocation(index, left), getLocation(index, right)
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
