package rowcodec

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// IndexEncoder encodes and decodes the entries of one index.
type IndexEncoder struct {
	Descriptor *pb.Index
	// Parts are the declared key parts.
	Parts []*KeyPart

	table *Table
	// entryParts are Parts followed by the parts of the primary key.
	entryParts   []*KeyPart
	fieldIndexes []uint32
	limits       evaluationLimits
}

// NewIndexEncoder returns the encoder of an index on table.
func NewIndexEncoder(table *pb.Table, index *pb.Index) (*IndexEncoder, error) {
	codec, err := NewTable(table)
	if err != nil {
		return nil, err
	}
	return codec.NewIndexEncoder(index)
}

// NewIndexEncoder returns the encoder of an index on the table.
func (table *Table) NewIndexEncoder(index *pb.Index) (*IndexEncoder, error) {
	parts, err := table.makeKeyParts(index)
	if err != nil {
		return nil, fmt.Errorf("index %s: %w", index.Name, err)
	}
	encoder := &IndexEncoder{Descriptor: index, Parts: parts, table: table, entryParts: slices.Concat(parts, table.PrimaryKey)}
	for partIndex, part := range encoder.entryParts {
		if part.expression != nil {
			encoder.fieldIndexes = append(encoder.fieldIndexes, part.expression.columnIndexes...)
		} else if partIndex < len(parts) || part.weights != nil {
			encoder.fieldIndexes = append(encoder.fieldIndexes, part.Descriptor.ColumnIndex)
		}
	}
	slices.Sort(encoder.fieldIndexes)
	encoder.fieldIndexes = slices.Compact(encoder.fieldIndexes)
	return encoder, nil
}

// GetFieldIndexes returns, in ascending order, the columns from which entries are computed in
// addition to the row key. The caller must not modify the result.
func (encoder *IndexEncoder) GetFieldIndexes() []uint32 { return encoder.fieldIndexes }

// AppendEntry appends the entry of one row. fields is indexed by column; only those of
// GetFieldIndexes are read. An error is permanent for that row: the entry is too large
// (*SizeError), an expression fails, or a field is corrupt.
func (encoder *IndexEncoder) AppendEntry(destination, rowKey []byte, fields [][]byte) ([]byte, error) {
	start := len(destination)
	destination = keys.AppendPrefix(destination, encoder.Descriptor.KeyspaceId)
	var originalBuffer [4][]byte
	originals := originalBuffer[:0]
	for _, part := range encoder.Parts {
		field, err := part.computeField(encoder.limits, fields)
		if err == nil {
			err = part.checkField(field)
		}
		if err != nil {
			return nil, fmt.Errorf("index %s, row %s: %w", encoder.Descriptor.Name, encoder.table.FormatRowKey(rowKey), err)
		}
		var isDecodable bool
		if destination, isDecodable = part.appendField(destination, field); isDecodable {
			originals = append(originals, nil)
		} else if part.weights != nil {
			originals = append(originals, part.getOriginal(field))
		}
	}
	destination = append(destination, rowKey[keys.PrefixLength:]...)
	for _, original := range originals {
		destination = keys.AppendField(destination, original)
	}
	for _, part := range encoder.table.PrimaryKey {
		if part.weights != nil {
			destination = keys.AppendField(destination, part.getOriginal(fields[part.Descriptor.ColumnIndex]))
		}
	}
	if size := len(destination) - start; size > keys.MaxKeyBytes {
		subject := fmt.Sprintf("entry of index %s for row %.100s", encoder.Descriptor.Name, encoder.table.FormatRowKey(rowKey))
		return nil, &SizeError{subject, size, keys.MaxKeyBytes}
	}
	return destination, nil
}

// skipParts returns the offset in entry that follows parts, the first of which starts at offset.
func skipParts(entry []byte, offset int, parts []*KeyPart) (end int, hasNull bool, err error) {
	if offset > len(entry) {
		return 0, false, errTruncatedKey
	}
	for _, part := range parts {
		length, isNull, err := part.measureEncoding(entry[offset:])
		if err != nil {
			return 0, false, err
		}
		offset, hasNull = offset+length, hasNull || isNull
	}
	return offset, hasNull, nil
}

// GetUniquePrefix returns the keyspace id and the declared parts of entry. Two entries violate
// UNIQUE if their prefixes are equal and have no NULL. A malformed entry is its own prefix.
func (encoder *IndexEncoder) GetUniquePrefix(entry []byte) (prefix []byte, hasNull bool) {
	end, hasNull, err := skipParts(entry, keys.PrefixLength, encoder.Parts)
	if err != nil {
		return entry, false
	}
	return entry[:end:end], hasNull
}

// AppendRowKey appends the key of the row that entry refers to.
func (encoder *IndexEncoder) AppendRowKey(destination, entry []byte) ([]byte, error) {
	start, _, err := skipParts(entry, keys.PrefixLength, encoder.Parts)
	if err != nil {
		return nil, err
	}
	end, _, err := skipParts(entry, start, encoder.table.PrimaryKey)
	if err != nil {
		return nil, err
	}
	return append(keys.AppendPrefix(destination, encoder.table.Descriptor.KeyspaceId), entry[start:end]...), nil
}

// IsCovered reports whether entries hold the complete value of a column.
func (encoder *IndexEncoder) IsCovered(columnIndex int) bool {
	return slices.ContainsFunc(encoder.entryParts, func(part *KeyPart) bool {
		return part.IsWholeColumn() && int(part.Descriptor.ColumnIndex) == columnIndex
	})
}

// DecodeEntry sets fields[i] for every covered column i. The fields may alias entry.
func (encoder *IndexEncoder) DecodeEntry(fields [][]byte, entry []byte) error {
	var buffer [8][]byte
	partFields, err := encoder.decodeParts(buffer[:0], entry)
	if err != nil {
		return err
	}
	for partIndex, part := range encoder.entryParts {
		if part.IsWholeColumn() {
			fields[part.Descriptor.ColumnIndex] = partFields[partIndex]
		}
	}
	return nil
}

// decodeParts appends the field of each of entryParts.
func (encoder *IndexEncoder) decodeParts(partFields [][]byte, entry []byte) ([][]byte, error) {
	if len(entry) < keys.PrefixLength {
		return nil, errTruncatedKey
	}
	remainder := entry[keys.PrefixLength:]
	for _, part := range encoder.entryParts {
		length, isNull, err := part.measureEncoding(remainder)
		if err != nil {
			return nil, err
		}
		var field []byte
		if !isNull {
			field = part.decodeEncoding(remainder[:length])
		}
		partFields, remainder = append(partFields, field), remainder[length:]
	}
	originals, err := keys.SplitTuple(nil, remainder)
	if err != nil {
		return nil, err
	}
	for partIndex, part := range encoder.entryParts {
		if part.weights != nil {
			if len(originals) == 0 {
				return nil, errTruncatedKey
			}
			if len(originals[0]) > 0 {
				partFields[partIndex] = originals[0]
			} else if originals[0] != nil {
				partFields[partIndex] = bytes.ToUpper(partFields[partIndex])
			}
			originals = originals[1:]
		}
	}
	return partFields, nil
}

// FormatEntry returns an entry for display, such as "(7, 2027-01-07 04:00:00) -> primary key (12)".
func (encoder *IndexEncoder) FormatEntry(entry []byte) string {
	values, err := encoder.formatParts(entry)
	if err != nil {
		return fmt.Sprintf("0x%x", entry)
	}
	partCount := len(encoder.Parts)
	return fmt.Sprintf("(%s) -> primary key (%s)", strings.Join(values[:partCount], ", "), strings.Join(values[partCount:], ", "))
}

// FormatDuplicate returns MySQL's message for error 1062 on the declared parts of entry.
func (encoder *IndexEncoder) FormatDuplicate(entry []byte) string {
	return FormatDuplicate(encoder.FormatUniqueValue(entry), encoder.table.Descriptor.Name, encoder.Descriptor.Name)
}

// FormatUniqueValue returns the declared parts of entry as MySQL prints them in error 1062.
func (encoder *IndexEncoder) FormatUniqueValue(entry []byte) string {
	values, err := encoder.formatParts(entry)
	if err != nil {
		return fmt.Sprintf("0x%x", entry)
	}
	return strings.Join(values[:len(encoder.Parts)], "-")
}

// FormatDuplicate returns MySQL's message for error 1062.
func FormatDuplicate(value, tableName, keyName string) string {
	return fmt.Sprintf("Duplicate entry '%.192s' for key '%s.%s'", value, tableName, keyName)
}

func (encoder *IndexEncoder) formatParts(entry []byte) ([]string, error) {
	partFields, err := encoder.decodeParts(nil, entry)
	values := make([]string, len(partFields))
	for partIndex, field := range partFields {
		values[partIndex] = encoder.entryParts[partIndex].Column.FormatField(field)
	}
	return values, err
}
