package rowcodec

import (
	"fmt"
	"strings"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// stackPartCount is the number of key parts up to which encoding a key does not allocate.
const stackPartCount = 8

func (table *Table) makeKeyParts(key *pb.Index) ([]*KeyPart, error) {
	if _, isKnown := pb.KeyEncoding_name[int32(key.Encoding)]; !isKnown {
		return nil, fmt.Errorf("a newer or unreleased version wrote this key: encoding=%d, expected at most %d", key.Encoding, pb.KeyEncoding_KEY_ENCODING_V3)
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

// AppendRowKey appends the key of the row with the given fields, one per column. It returns a
// *SizeError if the key is too large.
func (table *Table) AppendRowKey(destination []byte, fields [][]byte) ([]byte, error) {
	var buffer [stackPartCount][]byte
	partFields := buffer[:0]
	for _, part := range table.PrimaryKey {
		field := fields[part.Descriptor.ColumnIndex]
		if err := part.checkField(field); err != nil {
			return nil, err
		}
		partFields = append(partFields, field)
	}
	start := len(destination)
	destination = table.Keyspace.AppendKey(destination, partFields, nil)
	if size := len(destination) - start; size > keys.MaxKeyBytes {
		return nil, &SizeError{"primary key of table " + table.Descriptor.Name, size, keys.MaxKeyBytes}
	}
	return destination, nil
}

// AppendRowKeys is AppendRowKey for a block of rows. It appends nothing and reports false if that fails for some row.
func (table *Table) AppendRowKeys(destination *block.Vector, fields []block.Vector) bool {
	var buffer [stackPartCount]*block.Vector
	partFields := buffer[:0]
	for _, part := range table.PrimaryKey {
		partFields = append(partFields, &fields[part.Descriptor.ColumnIndex])
	}
	return table.Keyspace.AppendKeys(destination, partFields, nil)
}

// FormatPrimaryKey returns a row's primary key as MySQL prints it in error 1062.
func (table *Table) FormatPrimaryKey(fields [][]byte) string {
	values := make([]string, len(table.PrimaryKey))
	for index, part := range table.PrimaryKey {
		values[index] = part.Column.FormatField(part.TruncateField(fields[part.Descriptor.ColumnIndex]))
	}
	return strings.Join(values, "-")
}

// FormatRowKey returns a row key for display. A weight string is printed in hexadecimal.
func (table *Table) FormatRowKey(rowKey []byte) string {
	partFields, err := table.Keyspace.DecodeRowKey(rowKey)
	if err != nil {
		return fmt.Sprintf("0x%x", rowKey)
	}
	values := make([]string, len(partFields))
	for index, part := range table.PrimaryKey {
		if values[index] = fmt.Sprintf("0x%x", partFields[index]); part.IsOrderedByBytes() {
			values[index] = part.Column.FormatField(partFields[index])
		}
	}
	return strings.Join(values, "-")
}
