// Package rowcodec converts between SQL values and the bytes in the stores: fields, rows, row
// keys and index entries.
//
// A row is a tuple (keys.AppendField) with one field per column. A row key is the table's keyspace
// id and the encoded primary key. An index entry has no value; its key is the index's keyspace id,
// the encoded key parts, the encoded primary key, and a tuple with the original of every part whose
// encoding is a collation weight string. An original is NULL if the weights give it, as they do for
// lowercase ASCII, and empty for uppercase ASCII.
//
// Invariants:
//   - Integer, float, enum and time fields are FixedFieldBytes long, and ordered like their values.
//   - A key part's encoding is prefix-free and ordered as MySQL orders the values, with NULL
//     first. Equal values have equal encodings. version1.go describes the exceptions.
//   - Table, Column, KeyPart and IndexEncoder are immutable and safe for concurrent use.
package rowcodec

import (
	"encoding/binary"
	"math"
	"time"
)

// FixedFieldBytes is the length of an integer, float, enum or time field.
const FixedFieldBytes = 8

const signBit = 1 << 63

// AppendInteger appends the field of a signed integer column.
func AppendInteger(destination []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(destination, uint64(value)^signBit)
}

// PutInteger writes the field of a signed integer column to the start of destination.
func PutInteger(destination []byte, value int64) {
	binary.BigEndian.PutUint64(destination, uint64(value)^signBit)
}

// DecodeInteger is the inverse of AppendInteger.
func DecodeInteger(field []byte) int64 {
	return int64(binary.BigEndian.Uint64(field) ^ signBit)
}

// AppendUnsigned appends the field of an unsigned integer, BIT, SET or ENUM column.
func AppendUnsigned(destination []byte, value uint64) []byte {
	return binary.BigEndian.AppendUint64(destination, value)
}

// AppendTime appends the field of a DATE, DATETIME or TIMESTAMP column, which is the integer field
// of value.UnixMicro(). The field of a text or binary column is its UTF-8 or raw bytes.
func AppendTime(destination []byte, value time.Time) []byte {
	return AppendInteger(destination, value.UnixMicro())
}

// AppendFloat appends the field of a FLOAT or DOUBLE column. Negative zero is stored as zero.
func AppendFloat(destination []byte, value float64) []byte {
	bits := math.Float64bits(value)
	if value < 0 {
		return AppendUnsigned(destination, ^bits)
	}
	return AppendUnsigned(destination, bits|signBit)
}

func decodeFloat(field []byte) float64 {
	bits := binary.BigEndian.Uint64(field)
	if bits&signBit == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits &^ signBit)
}
