// Package packedrow encodes one version of one row: all its fields, only the changed ones, or its
// deletion. It is the format of patches, of wide rows in delta, and of the rows of a wide segment file.
//
// A packed row is a head and up to GroupCount groups, which are stored apart so that a reader of some
// fields skips the others. The head is a Kind and one entry per field. A group is the entries of the
// fields that the head assigns to it. An entry starts with a uvarint tag.
//
// Invariants:
//   - Merging arbitrary bytes succeeds or returns ErrCorrupt; it never panics.
//   - Merging the versions of a row, newest first, gives each field its newest value.
package packedrow

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Kind tells how a version relates to the older ones.
type Kind byte

const (
	// Patch replaces some fields of the previous version. It has no effect on a missing row.
	Patch Kind = iota
	// Whole has every field.
	Whole
	// Deletion has no field.
	Deletion
)

const (
	// GroupCount is the number of groups beside the head.
	GroupCount = 4
	// MaxFieldCount limits the fields of a row. It exceeds the columns that one statement can write.
	MaxFieldCount = 1 << 16
)

// Location is a group's index or one of the constants below.
type Location int8

const (
	// InHead stores a field in the head.
	InHead Location = -1
	// Omitted leaves a field out of a patch.
	Omitted Location = -2
)

// An odd tag holds an 8-byte field as a zigzag integer. An even tag is twice one of these codes.
const (
	codeNull = iota
	// codeOmitted is followed by uvarint(number of omitted fields).
	codeOmitted
	// codeUnsigned is followed by an 8-byte field as a uvarint.
	codeUnsigned
	codeFirstGroup
	// codeFirstLength plus a length is followed by that many bytes.
	codeFirstLength = codeFirstGroup + GroupCount
)

const (
	integerBytes = 8
	// signBit is inverted in the fields of signed types, so that they sort bytewise.
	signBit = 1 << 63
	// An integer below maxShortInteger takes at most as many bytes as its field with a length.
	maxShortInteger = 1 << 56
)

// ErrCorrupt is wrapped by every decoding error.
var ErrCorrupt = errors.New("corrupt packed row")

// Packer encodes rows into buffers that it reuses. The zero value is ready to use.
type Packer struct {
	Head   []byte
	Groups [GroupCount][]byte
}

// PackRow replaces Head and Groups. A NULL field that is not omitted is always in the head.
func (packer *Packer) PackRow(kind Kind, fields [][]byte, locateField func(index int) Location) {
	head := append(packer.Head[:0], byte(kind))
	for group := range packer.Groups {
		packer.Groups[group] = packer.Groups[group][:0]
	}
	omittedCount := uint64(0)
	for index, field := range fields {
		location := locateField(index)
		if location == Omitted {
			omittedCount++
			continue
		}
		if omittedCount > 0 {
			head, omittedCount = binary.AppendUvarint(append(head, 2*codeOmitted), omittedCount), 0
		}
		if location == InHead || field == nil {
			head = appendEntry(head, field)
			continue
		}
		head = append(head, 2*(codeFirstGroup+byte(location)))
		packer.Groups[location] = appendEntry(packer.Groups[location], field)
	}
	packer.Head = head
}

func appendEntry(destination, field []byte) []byte {
	if field == nil {
		return append(destination, 2*codeNull)
	}
	if len(field) == integerBytes {
		unsigned := binary.BigEndian.Uint64(field)
		signed := int64(unsigned ^ signBit)
		if zigzag := uint64(signed<<1 ^ signed>>63); zigzag < maxShortInteger {
			return binary.AppendUvarint(destination, 2*zigzag+1)
		}
		if unsigned < maxShortInteger {
			return binary.AppendUvarint(append(destination, 2*codeUnsigned), unsigned)
		}
	}
	return append(binary.AppendUvarint(destination, 2*uint64(codeFirstLength+len(field))), field...)
}

// entry is a parsed entry. code is codeUnsigned for every integer, and codeFirstLength for all bytes.
type entry struct {
	code   uint64
	number uint64
	bytes  []byte
}

// parse returns the data after the first entry.
func (parsed *entry) parse(data []byte) (remaining []byte, isValid bool) {
	tag, length := binary.Uvarint(data)
	if length <= 0 {
		return nil, false
	}
	data, parsed.code = data[length:], tag/2
	switch {
	case tag%2 == 1:
		parsed.code, parsed.number = codeUnsigned, (tag>>2^-(tag>>1&1))^signBit
	case parsed.code >= codeFirstLength:
		fieldLength := parsed.code - codeFirstLength
		if fieldLength > uint64(len(data)) {
			return nil, false
		}
		parsed.code, parsed.bytes, data = codeFirstLength, data[:fieldLength], data[fieldLength:]
	case parsed.code == codeOmitted || parsed.code == codeUnsigned:
		if parsed.number, length = binary.Uvarint(data); length <= 0 {
			return nil, false
		}
		data = data[length:]
	}
	return data, true
}

func (parsed *entry) isValue() bool {
	return parsed.code == codeNull || parsed.code == codeUnsigned || parsed.code == codeFirstLength
}

// UnpackOnlyField returns the field of a group that holds at most one. It aliases group, unless it is a number.
func UnpackOnlyField(group []byte) ([]byte, error) {
	if len(group) == 0 {
		return nil, nil
	}
	var parsed entry
	switch remaining, isValid := parsed.parse(group); {
	case !isValid || len(remaining) > 0 || !parsed.isValue():
		return nil, fmt.Errorf("%w: the group %.8x does not hold exactly one field", ErrCorrupt, group)
	case parsed.code == codeUnsigned:
		return binary.BigEndian.AppendUint64(nil, parsed.number), nil
	default:
		return parsed.bytes, nil
	}
}
