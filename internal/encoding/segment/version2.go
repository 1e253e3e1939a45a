package segment

import (
	"slices"

	"rangefill/internal/encoding/block"
)

// A file of format version 2 has one table of (key, field, ...). Its second region holds, for each
// block, the columns that are absent from the first. The trailer is only the index.
const version2Magic = 0x52465302

// The fields of that index after rowCountField.
const (
	inlineEndField = iota + rowCountField + 1
	outOfLineEndField
	// layoutHashField holds hashLayout of the second region in its high half, and of the first in its low half.
	layoutHashField
	version2FieldCount
)

func (reader *Reader) loadVersion2Index(encoded []byte, dataBytes uint32) (isValid bool) {
	index := indexDecoder{isValid: true}
	if !index.decodeBlock(reader, encoded, version2FieldCount) {
		return false
	}
	inline := region{offsets: index.decodeField(inlineEndField, 0), layoutHashes: index.decodeField(layoutHashField, 0)[1:]}
	outOfLine := region{offsets: index.decodeField(outOfLineEndField, 0), layoutHashes: index.decodeField(layoutHashField, 32)[1:]}
	for row := range outOfLine.offsets {
		outOfLine.offsets[row] += inline.offsets[index.Len()]
	}
	reader.regions, reader.isVersion2 = []region{inline, outOfLine}, true
	return index.isValid && slices.IsSorted(inline.offsets) && slices.IsSorted(outOfLine.offsets) && outOfLine.offsets[index.Len()] == dataBytes
}

// hashLayout covers the number and the lengths of the columns. Their own checksums do not, so damage
// to a header could otherwise move an intact column to another position.
func hashLayout(layout *block.Layout) (hash uint32) {
	const multiplier = 0x9e3779b1
	for _, column := range layout.Columns {
		hash = hash*multiplier + uint32(len(column.Payload)) + 1
	}
	return hash
}

// IsOutdated reports whether the file has wide rows in the layout of format version 2.
func (reader *Reader) IsOutdated() bool {
	rowCount, sizeBytes := reader.MeasureBlocks(0, reader.GetBlockCount())
	return reader.isVersion2 && IsWide(uint64(rowCount), uint64(sizeBytes))
}
