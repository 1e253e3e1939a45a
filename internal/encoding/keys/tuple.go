package keys

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// AppendField appends one field to a tuple: uvarint(length + 1) and the bytes, or 0 for a nil
// field, which is SQL NULL.
func AppendField(tuple, field []byte) []byte {
	if field == nil {
		return append(tuple, 0)
	}
	return append(binary.AppendUvarint(tuple, uint64(len(field))+1), field...)
}

// SplitTuple appends the fields of tuple to fields. They alias tuple; a NULL field is nil.
func SplitTuple(fields [][]byte, tuple []byte) ([][]byte, error) {
	for len(tuple) > 0 {
		tag, tagLength := binary.Uvarint(tuple)
		if tagLength <= 0 || tag > uint64(len(tuple)-tagLength)+1 {
			return nil, fmt.Errorf("corrupt tuple: field %d has an invalid length with %d bytes left", len(fields), len(tuple))
		}
		tuple = tuple[tagLength:]
		if tag == 0 {
			fields = append(fields, nil)
			continue
		}
		fields = append(fields, tuple[:tag-1:tag-1])
		tuple = tuple[tag-1:]
	}
	return fields, nil
}

// TrimTuple returns bytes that are equal for two tuples exactly if they differ only in trailing NULL fields, which a
// compaction may add. The result need not be a tuple.
func TrimTuple(tuple []byte) []byte { return bytes.TrimRight(tuple, "\x00") }

// GetField returns a field of a row, or NULL if the row is older than the field and ends before it.
func GetField(fields [][]byte, fieldIndex int) []byte {
	if fieldIndex < len(fields) {
		return fields[fieldIndex]
	}
	return nil
}

// IsEqualField tells NULL, which is nil, from an empty field.
func IsEqualField(left, right []byte) bool {
	return bytes.Equal(left, right) && (left == nil) == (right == nil)
}
