package rowcodec

import (
	"context"
	"fmt"

	"rangefill/internal/encoding/keycodec"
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
	Keyspace   *keycodec.Keyspace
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
	table.Keyspace = keycodec.NewKeyspace(keycodec.KeyFormat{
		KeyspaceID: descriptor.KeyspaceId, ShardCount: descriptor.ShardCount, IsUnique: true, Parts: listCodecs(table.PrimaryKey),
	})
	return table, err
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
