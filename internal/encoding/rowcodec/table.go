package rowcodec

import (
	"context"
	"fmt"
	"strings"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// SizeError reports a row, row key or index entry that exceeds its limit.
type SizeError struct {
	// Subject names what is too large.
	Subject               string
	SizeBytes, LimitBytes int
}

func (err *SizeError) Error() string {
	return fmt.Sprintf("%s is too large: %d bytes, limit %d", err.Subject, err.SizeBytes, err.LimitBytes)
}

// Table encodes the rows and row keys of one table version.
type Table struct {
	Descriptor *pb.Table
	Columns    []*Column
	PrimaryKey []*KeyPart
}

// NewTable returns the codec of a table version.
func NewTable(descriptor *pb.Table) (*Table, error) {
	table := &Table{Descriptor: descriptor}
	for _, columnDescriptor := range descriptor.Columns {
		column, err := NewColumn(columnDescriptor)
		if err != nil {
			return nil, err
		}
		table.Columns = append(table.Columns, column)
	}
	var err error
	table.PrimaryKey, err = table.makeKeyParts(&pb.Index{Parts: descriptor.PrimaryKey, IsUnique: true, Encoding: descriptor.PrimaryKeyEncoding})
	return table, err
}

func (table *Table) makeKeyParts(key *pb.Index) ([]*KeyPart, error) {
	if _, isKnown := pb.KeyEncoding_name[int32(key.Encoding)]; !isKnown {
		return nil, fmt.Errorf("a newer or unreleased version wrote this key: encoding=%d, expected %d or %d", key.Encoding, pb.KeyEncoding_KEY_ENCODING_V1, pb.CurrentKeyEncoding)
	}
	parts := make([]*KeyPart, len(key.Parts))
	for index, descriptor := range key.Parts {
		var err error
		if parts[index], err = newKeyPart(table, key, descriptor); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// EncodeFields converts one value per column to fields.
func (table *Table) EncodeFields(ctx context.Context, values []any) ([][]byte, error) {
	if len(values) < len(table.Columns) {
		return nil, fmt.Errorf("row has %d values, expected %d", len(values), len(table.Columns))
	}
	fields := make([][]byte, len(table.Columns))
	buffer := make([]byte, 0, FixedFieldBytes*len(fields))
	for index, column := range table.Columns {
		if values[index] == nil {
			continue
		}
		start := len(buffer)
		var err error
		if buffer, err = column.AppendField(ctx, buffer, values[index]); err != nil {
			return nil, err
		}
		fields[index] = buffer[start:len(buffer):len(buffer)]
	}
	return fields, nil
}

// MakeTuple returns the stored value of a row, or a *SizeError.
func (table *Table) MakeTuple(fields [][]byte) ([]byte, error) {
	capacity := 2 * len(fields)
	for _, field := range fields {
		capacity += len(field)
	}
	tuple := make([]byte, 0, capacity)
	for _, field := range fields {
		tuple = keys.AppendField(tuple, field)
	}
	if len(tuple) > keys.MaxValueBytes {
		return nil, &SizeError{"row of table " + table.Descriptor.Name, len(tuple), keys.MaxValueBytes}
	}
	return tuple, nil
}

// SplitTuple is the inverse of MakeTuple. It overwrites fields, and the result aliases tuple.
func (table *Table) SplitTuple(fields [][]byte, tuple []byte) ([][]byte, error) {
	fields, err := keys.SplitTuple(fields[:0], tuple)
	if err == nil && len(fields) != len(table.Columns) {
		err = fmt.Errorf("corrupt row of table %s: field_count=%d, expected %d", table.Descriptor.Name, len(fields), len(table.Columns))
	}
	return fields, err
}

// AppendRowKey appends the key of the row with the given fields, one per column. It returns a
// *SizeError if the key is too large.
func (table *Table) AppendRowKey(destination []byte, fields [][]byte) ([]byte, error) {
	start := len(destination)
	destination = keys.AppendPrefix(destination, table.Descriptor.KeyspaceId)
	for _, part := range table.PrimaryKey {
		field := fields[part.Descriptor.ColumnIndex]
		if err := part.checkField(field); err != nil {
			return nil, err
		}
		destination = part.Append(destination, field)
	}
	if size := len(destination) - start; size > keys.MaxKeyBytes {
		return nil, &SizeError{"primary key of table " + table.Descriptor.Name, size, keys.MaxKeyBytes}
	}
	return destination, nil
}

// FormatPrimaryKey returns a row's primary key as MySQL prints it in error 1062.
func (table *Table) FormatPrimaryKey(fields [][]byte) string {
	values := make([]string, len(table.PrimaryKey))
	for index, part := range table.PrimaryKey {
		values[index] = part.Column.FormatField(part.truncateField(fields[part.Descriptor.ColumnIndex]))
	}
	return strings.Join(values, "-")
}

// FormatRowKey returns a row key for display. A weight string is printed in hexadecimal.
func (table *Table) FormatRowKey(rowKey []byte) string {
	var values []string
	remainder := rowKey[min(len(rowKey), keys.PrefixLength):]
	for _, part := range table.PrimaryKey {
		length, _, err := part.measureEncoding(remainder)
		switch {
		case err != nil:
			return fmt.Sprintf("0x%x", rowKey)
		case part.weights != nil:
			values = append(values, fmt.Sprintf("0x%x", remainder[:length]))
		default:
			values = append(values, part.Column.FormatField(part.decodeEncoding(remainder[:length])))
		}
		remainder = remainder[length:]
	}
	return strings.Join(values, "-")
}
