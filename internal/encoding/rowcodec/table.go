package rowcodec

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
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

// GetCode returns MySQL's number for the error.
func (err *SizeError) GetCode() sqlerror.Code {
	if strings.HasPrefix(err.Subject, "row ") {
		return sqlerror.RowTooLarge
	}
	return sqlerror.KeyTooLong
}

// Table encodes the rows and row keys of one table version.
type Table struct {
	Descriptor *pb.Table
	Columns    []*Column
	PrimaryKey []*KeyPart
	Keyspace   *keycodec.Keyspace
	// generated has the generated columns in ascending order. Each reads only earlier ones of them.
	generated []computedColumn
	// hasPlainTuples is set if field i of a tuple is the value of column i.
	hasPlainTuples bool
	// keyOnlyColumn is the result of findKeyOnlyColumn.
	keyOnlyColumn int
}

// NewTable returns the codec of a table version.
func NewTable(descriptor *pb.Table) (*Table, error) {
	table := &Table{Descriptor: descriptor, keyOnlyColumn: findKeyOnlyColumn(descriptor)}
	for _, columnDescriptor := range descriptor.Columns {
		column, err := NewColumn(columnDescriptor)
		if err != nil {
			return nil, err
		}
		table.Columns = append(table.Columns, column)
	}
	table.hasPlainTuples = descriptor.FieldCount == 0 &&
		!slices.ContainsFunc(descriptor.Columns, func(column *pb.Column) bool { return column.MissingValue != nil || column.IsVirtual })
	err := table.compileGeneratedColumns()
	if err != nil {
		return nil, err
	}
	table.PrimaryKey, err = table.makeKeyParts(&pb.Index{Parts: descriptor.PrimaryKey, IsUnique: true, Encoding: descriptor.PrimaryKeyEncoding})
	table.Keyspace = keycodec.NewKeyspace(keycodec.KeyFormat{
		KeyspaceID: descriptor.KeyspaceId, ShardCount: descriptor.ShardCount, IsUnique: true, Parts: listCodecs(table.PrimaryKey),
	})
	return table, err
}

// EncodeFields converts one value per column to fields. It computes the generated columns, also in values.
func (table *Table) EncodeFields(ctx context.Context, values []any) ([][]byte, error) {
	if len(values) < len(table.Columns) {
		return nil, fmt.Errorf("row has %d values, expected %d", len(values), len(table.Columns))
	}
	fields := make([][]byte, len(table.Columns))
	buffer, storedBytes := make([]byte, 0, FixedFieldBytes*len(fields)), 0
	for index, column := range table.Columns {
		if values[index] == nil || column.Descriptor.IsGenerated() {
			continue
		}
		// The growth of the buffer must not copy large fields, each of which would keep its own copy.
		const maxCopiedBytes = 64 << 10
		if len(buffer) > maxCopiedBytes {
			buffer = buffer[len(buffer):]
		}
		start := len(buffer)
		var err error
		if buffer, err = column.AppendField(ctx, buffer, values[index]); err != nil {
			return nil, err
		}
		fields[index] = buffer[start:len(buffer):len(buffer)]
		if storedBytes, err = table.AddStoredBytes(storedBytes, column, fields[index]); err != nil {
			return nil, err
		}
	}
	return fields, table.GenerateColumns(fields, values)
}
