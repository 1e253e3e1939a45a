package rowcodec

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
)

// AppendEntries appends the entry of each row, in row order. rows.Fields[i] holds column
// GetFieldIndexes()[i]. Only expression parts allocate per row. Errors are those of AppendEntry.
func (encoder *IndexEncoder) AppendEntries(entries *block.Vector, rows *block.Rows) error {
	if rows.Len() == 0 {
		return nil
	}
	if len(rows.Fields) != len(encoder.fieldIndexes) {
		return fmt.Errorf("index %s: field_count=%d, expected %d", encoder.Descriptor.Name, len(rows.Fields), len(encoder.fieldIndexes))
	}
	if encoder.appendUniformEntries(entries, rows) {
		return nil
	}
	fields := make([][]byte, len(encoder.table.Columns))
	entry := make([]byte, 0, 256)
	for row := range rows.Len() {
		for position, columnIndex := range encoder.fieldIndexes {
			fields[columnIndex] = rows.Fields[position].At(row)
		}
		var err error
		if entry, err = encoder.AppendEntry(entry[:0], rows.Keys.At(row), fields); err != nil {
			return err
		}
		entries.Append(entry)
	}
	return nil
}

// appendUniformEntries fills the entries column by column. It applies, and reports true, if all
// row keys have one length and every part is a fixed-width column.
func (encoder *IndexEncoder) appendUniformEntries(entries *block.Vector, rows *block.Rows) bool {
	rowKeys, rowKeyWidth, isUniform := rows.Keys.GetUniform()
	if !isUniform || slices.ContainsFunc(encoder.entryParts, func(part *KeyPart) bool { return part.weights != nil }) {
		return false
	}
	var sourceBuffer [8]*block.Vector
	sources, entryWidth := sourceBuffer[:0], rowKeyWidth
	for _, part := range encoder.Parts {
		if part.expression != nil || part.Column.width == 0 {
			return false
		}
		position, _ := slices.BinarySearch(encoder.fieldIndexes, part.Descriptor.ColumnIndex)
		source := &rows.Fields[position]
		if !part.hasValidFields(source) {
			return false
		}
		sources, entryWidth = append(sources, source), entryWidth+part.Column.width
		if part.Column.Descriptor.IsNullable {
			entryWidth++
		}
	}
	if entryWidth > keys.MaxKeyBytes {
		return false
	}

	output := entries.ExtendUniform(rows.Len(), entryWidth)
	for offset := 0; offset < len(output); offset += entryWidth {
		binary.BigEndian.PutUint32(output[offset:], encoder.Descriptor.KeyspaceId)
	}
	partOffset := keys.PrefixLength
	for partIndex, part := range encoder.Parts {
		source, width, isUniform := sources[partIndex].GetUniform()
		if !isUniform {
			part.copyFields(output[partOffset:], entryWidth, sources[partIndex])
			if partOffset += part.Column.width; part.Column.Descriptor.IsNullable {
				partOffset++
			}
			continue
		}
		if part.Column.Descriptor.IsNullable {
			for offset := partOffset; offset < len(output); offset += entryWidth {
				output[offset] = valueMarker ^ part.getMask()
			}
			partOffset++
		}
		copyStrided(output[partOffset:], entryWidth, source, width, width, part.getMask())
		partOffset += width
	}
	copyStrided(output[partOffset:], entryWidth, rowKeys[keys.PrefixLength:], rowKeyWidth, rowKeyWidth-keys.PrefixLength, 0)
	return true
}

// hasValidFields reports whether checkField accepts every value of a fixed-width column.
func (part *KeyPart) hasValidFields(source *block.Vector) bool {
	if _, width, isUniform := source.GetUniform(); isUniform {
		return width == part.Column.width
	}
	width, isNullable := part.Column.width, part.Column.Descriptor.IsNullable
	for row := range source.Len() {
		if field := source.At(row); len(field) != width && (field != nil || !isNullable) {
			return false
		}
	}
	return true
}

// copyFields writes the encoding of each value of source, which may be NULL, to one stride of destination.
func (part *KeyPart) copyFields(destination []byte, stride int, source *block.Vector) {
	if part.Column.width != FixedFieldBytes || !part.Column.Descriptor.IsNullable {
		for row := range source.Len() {
			part.Append(destination[row*stride:row*stride], source.At(row))
		}
		return
	}
	mask := part.getMask()
	wordMask := uint64(mask) * 0x0101010101010101
	for row := range source.Len() {
		marker, word := byte(nullMarker), uint64(0)
		if field := source.At(row); field != nil {
			marker, word = valueMarker, binary.LittleEndian.Uint64(field)
		}
		output := destination[row*stride:][:1+FixedFieldBytes]
		output[0] = marker ^ mask
		binary.LittleEndian.PutUint64(output[1:], word^wordMask)
	}
}

// copyStrided copies width bytes, XORed with mask, from each stride of source to each stride of
// destination. mask must be 0 unless width is a multiple of 8.
func copyStrided(destination []byte, destinationStride int, source []byte, sourceStride, width int, mask byte) {
	if width%8 != 0 {
		for from, to := 0, 0; to < len(destination); from, to = from+sourceStride, to+destinationStride {
			copy(destination[to:to+width], source[from:])
		}
		return
	}
	wordMask := uint64(mask) * 0x0101010101010101
	for word := 0; word < width; word += 8 {
		for from, to := word, word; to < len(destination); from, to = from+sourceStride, to+destinationStride {
			binary.LittleEndian.PutUint64(destination[to:to+8], binary.LittleEndian.Uint64(source[from:from+8])^wordMask)
		}
	}
}
