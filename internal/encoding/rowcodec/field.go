// Package rowcodec converts between the SQL engine's values and rows, and computes the keys of a row.
//
// A row is a tuple (keys.AppendField) with one field for each column that its keyspace has ever had. In memory, its
// fields are indexed by column. Package keycodec defines the bytes of keys.
//
// Invariants:
//   - Integer, float, enum and time fields are FixedFieldBytes long, and ordered like their values.
//   - A tuple means the same with and without trailing NULL fields, so stores need not tell absent from NULL.
//   - field.go and decimal.go define the bytes of fields, and do not import the SQL engine.
//   - The stored bytes in testdata/ never change.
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

// DecodeFloat is the inverse of AppendFloat.
func DecodeFloat(field []byte) float64 {
	bits := binary.BigEndian.Uint64(field)
	if bits&signBit == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits &^ signBit)
}
