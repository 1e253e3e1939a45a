package rowcodec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/simd"
)

// columnEncoder computes the entries of a block of rows one key part at a time.
type columnEncoder struct {
	index  *IndexEncoder
	rows   *block.Rows
	joined block.Concatenation
	// The first usedCount of vectors hold encoded columns.
	vectors   []*block.Vector
	usedCount int
	encoding  []byte
}

var columnEncoders = sync.Pool{New: func() any { return new(columnEncoder) }}

// AppendEntries appends the entry of each row, in row order. rows.Fields[i] holds column
// GetFieldIndexes()[i]. Only expression parts allocate per row. Errors are those of AppendEntry.
func (encoder *IndexEncoder) AppendEntries(entries *block.Vector, rows *block.Rows) error {
	if rows.Len() == 0 {
		return nil
	}
	if len(rows.Fields) != len(encoder.fieldIndexes) {
		return fmt.Errorf("index %s: field_count=%d, expected %d", encoder.Descriptor.Name, len(rows.Fields), len(encoder.fieldIndexes))
	}
	columns := columnEncoders.Get().(*columnEncoder)
	defer columnEncoders.Put(columns)
	columns.index, columns.rows, columns.usedCount = encoder, rows, 0
	if !encoder.HasExpression() && columns.appendEntries(entries) {
		return nil
	}
	fields := make([][]byte, len(encoder.table.Columns))
	for row := range rows.Len() {
		for position, columnIndex := range encoder.fieldIndexes {
			fields[columnIndex] = rows.Fields[position].At(row)
		}
		var err error
		if columns.encoding, err = encoder.AppendEntry(columns.encoding[:0], rows.Keys.At(row), fields); err != nil {
			return err
		}
		entries.Append(columns.encoding)
	}
	return nil
}

// appendEntries appends nothing and reports false if AppendEntry fails for some row.
func (columns *columnEncoder) appendEntries(entries *block.Vector) bool {
	index, joined := columns.index, &columns.joined
	defer joined.Reset()
	columns.encoding = keys.AppendPrefix(columns.encoding[:0], index.Descriptor.KeyspaceId)
	joined.AddConstant(columns.encoding...)
	for _, part := range index.Parts {
		if !columns.addPart(part, columns.getFields(part)) {
			return false
		}
	}
	joined.AddVector(&columns.rows.Keys, keys.PrefixLength)
	for _, part := range index.entryParts {
		if part.weights != nil {
			columns.addOriginals(part, columns.getFields(part))
		}
	}
	return joined.AppendValues(entries, columns.rows.Len(), keys.MaxKeyBytes)
}

func (columns *columnEncoder) getFields(part *KeyPart) *block.Vector {
	position, _ := slices.BinarySearch(columns.index.fieldIndexes, part.Descriptor.ColumnIndex)
	return &columns.rows.Fields[position]
}

func (columns *columnEncoder) takeVector() *block.Vector {
	if columns.usedCount++; columns.usedCount > len(columns.vectors) {
		columns.vectors = append(columns.vectors, new(block.Vector))
	}
	columns.vectors[columns.usedCount-1].Reset()
	return columns.vectors[columns.usedCount-1]
}

func (columns *columnEncoder) addPart(part *KeyPart, fields *block.Vector) (isValid bool) {
	joined := &columns.joined
	if values := columns.convertColumn(part, fields); values != nil {
		if part.Column.Descriptor.IsNullable {
			joined.AddConstant(valueMarker ^ part.getMask())
		}
		if joined.AddVector(values, 0); part.Column.width == 0 && part.uuids == nil {
			joined.AddConstant(part.getTerminator() ^ part.getMask())
		}
		return true
	}
	encodings := columns.takeVector()
	if part.Column.width == FixedFieldBytes && part.Column.Descriptor.IsNullable {
		isValid = encodeNullableWords(encodings.ExtendUniform(fields.Len(), 1+FixedFieldBytes), fields, part.getMask())
		joined.AddVector(encodings, 0)
		return isValid
	}
	for row := range fields.Len() {
		field := fields.At(row)
		if part.checkField(field) != nil {
			return false
		}
		if columns.encoding = part.Append(columns.encoding[:0], field); len(columns.encoding) > keys.MaxKeyBytes {
			return false
		}
		encodings.Append(columns.encoding)
	}
	joined.AddVector(encodings, 0)
	return true
}

// convertColumn returns the encodings without their markers and terminators, or nil unless one loop over all bytes gives them.
func (columns *columnEncoder) convertColumn(part *KeyPart, fields *block.Vector) *block.Vector {
	data, width, isUniform := fields.GetUniform()
	converted, isConverted := fields, false
	switch {
	case part.Column.width != 0:
		isConverted = isUniform && width == part.Column.width
	case part.Descriptor.PrefixLength != 0 || fields.HasNull():
	case part.weights == nil:
		isConverted = bytes.IndexByte(data, terminator) < 0 && bytes.IndexByte(data, escapeByte) < 0
	case part.uuids != nil:
		converted = columns.takeVector()
		isConverted = isUniform && width == uuidLength && part.uuids.parseUUIDs(converted.ExtendUniform(fields.Len(), uuidEncodingBytes), data)
	case !hasAnyTrailingSpace(fields):
		converted = columns.takeVector()
		symbols := converted.CopyLengths(fields)
		isConverted = simd.TryTranslateASCII(symbols, data, &part.weights.symbols) || translateBytes(symbols, data, &part.weights.characters)&flagNotPrintable == 0
	}
	if !isConverted {
		return nil
	}
	if part.Descriptor.IsDescending {
		ascending, _, _ := converted.GetUniform()
		inverted := columns.takeVector()
		data = inverted.CopyLengths(converted)
		invertBytes(data[:copy(data, ascending)])
		return inverted
	}
	return converted
}

func hasAnyTrailingSpace(fields *block.Vector) bool {
	data, _, _ := fields.GetUniform()
	if bytes.IndexByte(data, ' ') < 0 {
		return false
	}
	for row := range fields.Len() {
		if hasTrailingSpace(fields.At(row)) {
			return true
		}
	}
	return false
}

// encodeNullableWords reports false if a field is neither NULL nor FixedFieldBytes long.
func encodeNullableWords(output []byte, fields *block.Vector, mask byte) bool {
	wordMask := uint64(mask) * 0x0101010101010101
	for row := range fields.Len() {
		marker, word := byte(nullMarker), uint64(0)
		if field := fields.At(row); len(field) == FixedFieldBytes {
			marker, word = valueMarker, binary.LittleEndian.Uint64(field)
		} else if field != nil {
			return false
		}
		encoding := output[row*(1+FixedFieldBytes):][:1+FixedFieldBytes]
		encoding[0] = marker ^ mask
		binary.LittleEndian.PutUint64(encoding[1:], word^wordMask)
	}
	return true
}

func (columns *columnEncoder) addOriginals(part *KeyPart, fields *block.Vector) {
	data, _, _ := fields.GetUniform()
	columns.encoding = slices.Grow(columns.encoding[:0], len(data))
	if part.Descriptor.PrefixLength == 0 && !hasAnyTrailingSpace(fields) &&
		(simd.TryTranslateASCII(columns.encoding, data, &part.weights.canonicalSymbols) || part.weights.findFlags(data)&flagNotCanonical == 0) {
		columns.encoding = keys.AppendField(columns.encoding[:0], nil)
		columns.joined.AddConstant(columns.encoding...)
		return
	}
	originals := columns.takeVector()
	for row := range fields.Len() {
		columns.encoding = keys.AppendField(columns.encoding[:0], part.getOriginal(fields.At(row)))
		originals.Append(columns.encoding)
	}
	columns.joined.AddVector(originals, 0)
}
