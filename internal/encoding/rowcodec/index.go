package rowcodec

import (
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// IndexEncoder encodes and decodes the entries of one index.
type IndexEncoder struct {
	*keycodec.Keyspace
	Descriptor *pb.Index
	// Parts are the declared key parts.
	Parts []*KeyPart

	table *Table
	// entryParts are Parts followed by the parts of the primary key.
	entryParts      []*KeyPart
	columnIndexes   []uint32
	limits          evaluationLimits
	acceptsWarnings bool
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
	encoder.Keyspace = keycodec.NewKeyspace(keycodec.KeyFormat{
		KeyspaceID: index.KeyspaceId, ShardCount: index.ShardCount, IsUnique: index.IsUnique, Parts: listCodecs(parts), Table: table.Keyspace,
		PacksCase: index.Encoding >= pb.KeyEncoding_KEY_ENCODING_V3,
	})
	for partIndex, part := range encoder.entryParts {
		if part.expression != nil {
			encoder.columnIndexes = append(encoder.columnIndexes, part.expression.columnIndexes...)
		} else if partIndex < len(parts) || !part.IsOrderedByBytes() {
			encoder.columnIndexes = append(encoder.columnIndexes, part.Descriptor.ColumnIndex)
		}
	}
	slices.Sort(encoder.columnIndexes)
	encoder.columnIndexes = slices.Compact(encoder.columnIndexes)
	return encoder, nil
}

// GetColumnIndexes returns, in ascending order, the columns from which entries are computed in
// addition to the row key. The caller must not modify the result.
func (encoder *IndexEncoder) GetColumnIndexes() []uint32 { return encoder.columnIndexes }

// NewProjection returns the projection of GetColumnIndexes.
func (encoder *IndexEncoder) NewProjection() *Projection {
	return encoder.table.NewProjection(encoder.columnIndexes)
}

// AppendEntry appends the entry of one stored row. fields is indexed by column; only those of
// GetColumnIndexes are read. An error is permanent for that row: the entry is too large
// (*SizeError), an expression fails, or a field is corrupt.
func (encoder *IndexEncoder) AppendEntry(destination, rowKey []byte, fields [][]byte) ([]byte, error) {
	return encoder.appendEntry(destination, rowKey, fields, encoder.limits)
}

func (encoder *IndexEncoder) appendEntry(destination, rowKey []byte, fields [][]byte, limits evaluationLimits) ([]byte, error) {
	var buffer [stackPartCount][]byte
	partFields := buffer[:0]
	for _, part := range encoder.Parts {
		field, err := part.computeField(limits, fields)
		if err == nil {
			err = part.checkField(field)
		}
		if err != nil {
			return nil, fmt.Errorf("index %s, row %s: %w", encoder.Descriptor.Name, encoder.table.FormatRowKey(rowKey), err)
		}
		partFields = append(partFields, field)
	}
	for _, part := range encoder.table.PrimaryKey {
		partFields = append(partFields, fields[part.Descriptor.ColumnIndex])
	}
	start := len(destination)
	destination = encoder.AppendKey(destination, partFields, rowKey)
	if size := len(destination) - start; size > keys.MaxKeyBytes {
		subject := fmt.Sprintf("entry of index %s for row %.100s", encoder.Descriptor.Name, encoder.table.FormatRowKey(rowKey))
		return nil, &SizeError{subject, size, keys.MaxKeyBytes}
	}
	return destination, nil
}

// AppendEntries appends the entry of each row, in row order. rows.Fields[i] holds column
// GetColumnIndexes()[i]. Only expression parts allocate per row. Errors are those of AppendNewEntry.
func (encoder *IndexEncoder) AppendEntries(entries *block.Vector, rows *block.Rows) error {
	if rows.Len() == 0 {
		return nil
	}
	if len(rows.Fields) != len(encoder.columnIndexes) {
		return fmt.Errorf("index %s: field_count=%d, expected %d", encoder.Descriptor.Name, len(rows.Fields), len(encoder.columnIndexes))
	}
	if encoder.appendColumnEntries(entries, projectedRows{rows, encoder.columnIndexes}) {
		return nil
	}
	var entry []byte
	fields := make([][]byte, len(encoder.table.Columns))
	for row := range rows.Len() {
		for position, columnIndex := range encoder.columnIndexes {
			fields[columnIndex] = rows.Fields[position].At(row)
		}
		var err error
		if entry, err = encoder.AppendNewEntry(entry[:0], rows.Keys.At(row), fields); err != nil {
			return err
		}
		entries.Append(entry)
	}
	return nil
}

// appendColumnEntries appends nothing and reports false if AppendNewEntry fails for some row.
func (encoder *IndexEncoder) appendColumnEntries(entries *block.Vector, rows projectedRows) bool {
	var buffer [stackPartCount]*block.Vector
	partFields := buffer[:0]
	for _, part := range encoder.entryParts {
		partFields = append(partFields, rows.findColumn(part.Descriptor.ColumnIndex))
	}
	for partIndex, part := range encoder.Parts {
		if part.expression == nil {
			continue
		}
		current, err := part.expression.acquireEvaluator()
		if err != nil {
			return false
		}
		defer part.expression.evaluators.Put(current)
		if partFields[partIndex] = part.expression.evaluateBlock(current, encoder.getNewEntryLimits(), rows, part.Column); partFields[partIndex] == nil {
			return false
		}
	}
	return encoder.AppendKeys(entries, partFields, &rows.Keys)
}

// IsCovered reports whether entries hold the complete value of a column.
func (encoder *IndexEncoder) IsCovered(columnIndex int) bool {
	return encoder.findCoveringPart(columnIndex) >= 0
}

func (encoder *IndexEncoder) findCoveringPart(columnIndex int) (partIndex int) {
	return slices.IndexFunc(encoder.entryParts, func(part *KeyPart) bool {
		return part.IsWholeColumn() && int(part.Descriptor.ColumnIndex) == columnIndex
	})
}

// DecodeEntries sets rows.Fields[i] to the covered column columnIndexes[i] of the entries in rows.Keys.
func (encoder *IndexEncoder) DecodeEntries(rows *block.Rows, columnIndexes []int) error {
	isDecoded := true
	for field, columnIndex := range columnIndexes {
		isDecoded = isDecoded && encoder.DecodeWords(&rows.Fields[field], &rows.Keys, encoder.findCoveringPart(columnIndex))
	}
	if isDecoded {
		return nil
	}
	for field := range columnIndexes {
		rows.Fields[field].Reset()
	}
	fields := make([][]byte, len(encoder.table.Columns))
	for row := range rows.Len() {
		if err := encoder.DecodeEntry(fields, rows.Keys.At(row)); err != nil {
			return err
		}
		for field, columnIndex := range columnIndexes {
			rows.Fields[field].Append(fields[columnIndex])
		}
	}
	return nil
}

// DecodeEntry sets fields[i] for every covered column i. The fields may alias entry.
func (encoder *IndexEncoder) DecodeEntry(fields [][]byte, entry []byte) error {
	var buffer [stackPartCount][]byte
	partFields, err := encoder.DecodeParts(buffer[:0], entry)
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
	partFields, err := encoder.DecodeParts(nil, entry)
	values := make([]string, len(partFields))
	for partIndex, field := range partFields {
		values[partIndex] = encoder.entryParts[partIndex].Column.FormatField(field)
	}
	return values, err
}
