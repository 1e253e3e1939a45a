package packedrow

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rangefill/internal/encoding/keys"
)

// GroupSource supplies the groups of the version that is being merged.
type GroupSource interface {
	// ReadGroup returns bytes that stay valid until the merge returns.
	ReadGroup(group int) ([]byte, error)
}

// Row assembles a row from its versions, newest first. The zero value is an
// empty patch that accepts all fields.
type Row struct {
	// Kind is Patch until a whole row or a deletion is merged, after which nothing more may be.
	Kind Kind
	// Fields is nil for a field that is NULL or unset. One outside the projection may be unset. It is valid until Reset.
	Fields [][]byte
	isSet  []bool
	// isProjected is nil without a projection.
	isProjected []bool
	// data backs Fields, unless all of them alias a tuple of aliasedBytes.
	data         []byte
	aliasedBytes int
}

// SetProjection makes the row ignore all other fields.
func (row *Row) SetProjection(fieldIndexes []uint32) {
	fieldCount := 0
	if len(fieldIndexes) > 0 {
		fieldCount = min(int(slices.Max(fieldIndexes))+1, MaxFieldCount)
	}
	row.isProjected = make([]bool, fieldCount)
	for _, index := range fieldIndexes {
		if index < MaxFieldCount {
			row.isProjected[index] = true
		}
	}
}

// HasProjection reports whether SetProjection was called.
func (row *Row) HasProjection() bool { return row.isProjected != nil }

// IsKeyOnly reports whether the projection has no fields.
func (row *Row) IsKeyOnly() bool { return row.HasProjection() && len(row.isProjected) == 0 }

// Reset makes the row an empty patch, and keeps its projection.
func (row *Row) Reset() {
	row.Kind, row.Fields, row.isSet, row.data = Patch, row.Fields[:0], row.isSet[:0], row.data[:0]
	row.aliasedBytes = 0
}

// IsSet reports whether a version has supplied a field.
func (row *Row) IsSet(index int) bool {
	return index < len(row.Fields) && (row.aliasedBytes > 0 || row.isSet[index])
}

// IsMissing reports whether a field is projected and not yet set.
func (row *Row) IsMissing(index int) bool {
	return (row.isProjected == nil || index < len(row.isProjected) && row.isProjected[index]) && !row.IsSet(index)
}

// GetSizeBytes returns about the summed length of the fields.
func (row *Row) GetSizeBytes() int { return len(row.data) + row.aliasedBytes }

// SetField copies the value of a field.
func (row *Row) SetField(index int, value []byte) {
	for len(row.Fields) <= index {
		row.Fields, row.isSet = append(row.Fields, nil), append(row.isSet, false)
	}
	row.isSet[index] = true
	if len(value) > 0 {
		start := len(row.data)
		row.data = append(row.data, value...)
		row.Fields[index] = row.data[start:len(row.data):len(row.data)]
	} else if value != nil {
		row.Fields[index] = []byte{}
	}
}

// MergeTuple merges a whole row that is encoded as a tuple. Fields may then alias tuple.
func (row *Row) MergeTuple(tuple []byte) (err error) {
	if row.Kind = Whole; len(row.Fields) == 0 {
		row.Fields, err = keys.SplitTuple(row.Fields, tuple)
		row.aliasedBytes = len(tuple)
		return err
	}
	var buffer [16][]byte
	fields, err := keys.SplitTuple(buffer[:0], tuple)
	for index, field := range fields {
		if row.IsMissing(index) {
			row.SetField(index, field)
		}
	}
	return err
}

// groupCursor is the progress of a merge in one group.
type groupCursor struct {
	// remaining is nil until the group is read.
	remaining []byte
	// pendingCount is the number of the group's fields that the head has named and remaining still holds.
	pendingCount int
}

// MergePacked merges a packed version. It reads only the groups that hold a missing field. groups may
// be nil for a version that has none.
func (row *Row) MergePacked(head []byte, groups GroupSource) (err error) {
	if len(head) == 0 || Kind(head[0]) > Deletion {
		return fmt.Errorf("%w: the head %.8x has no valid kind", ErrCorrupt, head)
	}
	row.Kind, head = Kind(head[0]), head[1:]
	var cursors [GroupCount]groupCursor
	var parsed entry
	for index := 0; len(head) > 0 && (row.isProjected == nil || index < len(row.isProjected)); index++ {
		var isValid bool
		head, isValid = parsed.parse(head)
		switch {
		case !isValid || index >= MaxFieldCount:
			isValid = false
		case parsed.code == codeOmitted:
			isValid = parsed.number > 0 && parsed.number < MaxFieldCount
			index += int(parsed.number) - 1
		case !parsed.isValue():
			group := int(parsed.code - codeFirstGroup)
			cursor := &cursors[group]
			if cursor.pendingCount++; !row.IsMissing(index) {
				continue
			}
			if cursor.remaining == nil && groups != nil {
				if cursor.remaining, err = groups.ReadGroup(group); err != nil {
					return err
				}
			}
			for ; cursor.pendingCount > 0 && isValid; cursor.pendingCount-- {
				cursor.remaining, isValid = parsed.parse(cursor.remaining)
			}
			isValid = isValid && parsed.isValue()
		}
		if !isValid {
			return fmt.Errorf("%w: field_index=%d has an invalid entry", ErrCorrupt, index)
		}
		if parsed.isValue() && row.IsMissing(index) {
			row.setEntry(index, &parsed)
		}
	}
	return nil
}

func (row *Row) setEntry(index int, parsed *entry) {
	switch parsed.code {
	case codeNull:
		row.SetField(index, nil)
	case codeUnsigned:
		var field [integerBytes]byte
		row.SetField(index, binary.BigEndian.AppendUint64(field[:0], parsed.number))
	default:
		row.SetField(index, parsed.bytes)
	}
}

// AppendTuple appends the fields of a row without a projection to destination as a tuple.
func (row *Row) AppendTuple(destination []byte) []byte {
	destination = slices.Grow(destination, row.GetSizeBytes()+2*len(row.Fields))
	for _, field := range row.Fields {
		destination = keys.AppendField(destination, field)
	}
	return destination
}

// SelectFields appends the given fields of a whole row to selected. Those after its end are NULL.
func (row *Row) SelectFields(selected [][]byte, fieldIndexes []uint32) [][]byte {
	for _, index := range fieldIndexes {
		selected = append(selected, keys.GetField(row.Fields, int(index)))
	}
	return selected
}

// ValidatePatch checks that head is a patch without groups.
func ValidatePatch(head []byte) error {
	var row Row
	if err := row.MergePacked(head, nil); err != nil || row.Kind == Patch {
		return err
	}
	return fmt.Errorf("%w: kind=%d (expected a patch)", ErrCorrupt, row.Kind)
}
