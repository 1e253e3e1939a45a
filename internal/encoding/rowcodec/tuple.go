package rowcodec

import (
	"bytes"
	"fmt"
	"slices"

	"rangefill/internal/encoding/keys"
)

// maxEncodedRowBytes admits every row of a client's packet. IGNORE or an upsert may discard a row that no tuple could hold.
const maxEncodedRowBytes = 4 * keys.MaxValueBytes

// swapMissingValue converts a field to its stored form, and back. The missing value is stored as NULL, which is what
// a row that is older than the column has there, and NULL is stored as the missing value.
func (column *Column) swapMissingValue(field []byte) []byte {
	switch missingValue := column.Descriptor.MissingValue; {
	case field == nil:
		return missingValue
	case missingValue != nil && bytes.Equal(field, missingValue):
		return nil
	}
	return field
}

func (column *Column) getStoredField(field []byte) []byte {
	if column.Descriptor.IsVirtual {
		return nil
	}
	return column.swapMissingValue(field)
}

// ListStoredFields returns the fields of a row in the order and the form of its tuple. The result may be fields.
func (table *Table) ListStoredFields(fields [][]byte) [][]byte {
	if table.hasPlainTuples {
		return fields
	}
	stored := make([][]byte, table.Descriptor.CountFields())
	for columnIndex, column := range table.Columns {
		stored[table.Descriptor.GetFieldIndex(columnIndex)] = column.getStoredField(fields[columnIndex])
	}
	return stored
}

// MakeTuple returns the stored value of a row, together with a *SizeError if that is too large.
func (table *Table) MakeTuple(fields [][]byte) ([]byte, error) {
	capacity := 2 * len(fields)
	for _, field := range fields {
		capacity += len(field)
	}
	tuple := make([]byte, 0, capacity)
	for _, field := range table.ListStoredFields(fields) {
		tuple = keys.AppendField(tuple, field)
	}
	return tuple, table.checkTupleSize(len(tuple), keys.MaxValueBytes)
}

// AddStoredBytes adds the stored size of a field to sizeBytes. It returns a *SizeError once the sum exceeds
// maxEncodedRowBytes, so that the rest of such a row is never copied. MakeTuple makes the exact check.
func (table *Table) AddStoredBytes(sizeBytes int, column *Column, field []byte) (int, error) {
	if sizeBytes += len(column.getStoredField(field)); sizeBytes > maxEncodedRowBytes {
		return 0, table.checkTupleSize(sizeBytes, keys.MaxValueBytes)
	}
	return sizeBytes, nil
}

func (table *Table) checkTupleSize(sizeBytes, limitBytes int) error {
	if sizeBytes > limitBytes {
		return &SizeError{"row of table " + table.Descriptor.Name, sizeBytes, limitBytes}
	}
	return nil
}

// SplitTuple is the inverse of MakeTuple. It overwrites fields, and the result aliases tuple. A virtual column whose
// expression fails is NULL, so that its row can be changed. No index has an entry for such a value.
// If rowKey is nil, it fails for a tuple that lacks the primary key.
func (table *Table) SplitTuple(fields [][]byte, rowKey, tuple []byte) ([][]byte, error) {
	fields, err := table.splitStoredColumns(fields, rowKey, tuple)
	for _, computed := range table.generated {
		if err == nil && computed.column.Descriptor.IsVirtual {
			_ = computed.setField(fields)
		}
	}
	return fields, err
}

// splitStoredColumns is SplitTuple without the virtual columns.
func (table *Table) splitStoredColumns(fields [][]byte, rowKey, tuple []byte) (_ [][]byte, err error) {
	if table.hasPlainTuples {
		if fields, err = keys.SplitTuple(fields[:0], tuple); err != nil || len(fields) == len(table.Columns) {
			return fields, err
		}
	}
	var buffer [32][]byte
	stored, err := keys.SplitTuple(buffer[:0], tuple)
	if err == nil && len(stored) == 0 {
		err = fmt.Errorf("corrupt row of table %s: field_count=0", table.Descriptor.Name)
	}
	fields = slices.Grow(fields[:0], len(table.Columns))
	for columnIndex, column := range table.Columns {
		fields = append(fields, column.swapMissingValue(keys.GetField(stored, table.Descriptor.GetFieldIndex(columnIndex))))
	}
	if err == nil && table.keyOnlyColumn >= 0 {
		fields[table.keyOnlyColumn], err = table.restoreKeyField(rowKey, fields[table.keyOnlyColumn])
	}
	return fields, err
}
