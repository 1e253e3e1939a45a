// Package segment reads and writes the immutable files that hold a range's base.
//
// A file is: the inline part of every block, the out-of-line part of every block, the block index
// (itself a block), the index's length and a format version. A column of large values goes to the
// out-of-line part, so that a scan of narrow columns reads one small, contiguous region.
//
// Invariants:
//   - Keys ascend strictly within and across blocks.
//   - Every byte that a Reader returns has passed a checksum.
package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"rangefill/internal/block"
)

const (
	// A point read decodes one block, which costs about 10 ns per row.
	maxBlockRowCount = 512
	maxBlockBytes    = 64 << 10
	// A column is stored out of line if it takes more encoded bytes per row than this.
	maxInlineBytesPerRow = 128
	// formatMagic is "RFS" and the format version.
	formatMagic = 0x52465302
	footerBytes = 8
)

// The fields of the block index, whose keys are the blocks' first keys.
const (
	lastKeyField = iota
	rowCountField
	inlineEndField
	outOfLineEndField
	// layoutHashField holds hashLayout of the out-of-line part in its high half, and of the inline part in its low half.
	layoutHashField
	indexFieldCount
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C that a pb.FileReference carries.
func Checksum(data []byte) uint32 {
	return crc32.Checksum(data, castagnoliTable)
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

// Writer builds a file in memory from rows in ascending key order. The zero value is ready to use.
type Writer struct {
	inline, outOfLine []byte
	index             block.Rows
	pending           block.Rows
	pendingBytes      int
	rowCount          int
	lastKey           []byte
	encoded           []byte
	layout, wide      block.Layout
}

// Reset empties the writer and keeps its buffers, which invalidates the result of Finish.
func (writer *Writer) Reset() {
	writer.inline, writer.outOfLine = writer.inline[:0], writer.outOfLine[:0]
	writer.index.Reset()
	writer.pending.Reset()
	writer.pendingBytes, writer.rowCount = 0, 0
}

// Grow reserves room for sizeBytes more bytes of the file.
func (writer *Writer) Grow(sizeBytes int) { writer.inline = slices.Grow(writer.inline, sizeBytes) }

// GetRowCount returns the number of rows added.
func (writer *Writer) GetRowCount() int { return writer.rowCount }

// GetSizeBytes estimates the size of the file.
func (writer *Writer) GetSizeBytes() int {
	return len(writer.inline) + len(writer.outOfLine) + writer.pendingBytes
}

// recordBatch checks that a batch of rowCount rows starts after the previous row, and records it.
func (writer *Writer) recordBatch(firstKey, lastKey []byte, rowCount int) error {
	if writer.rowCount > 0 && bytes.Compare(writer.lastKey, firstKey) >= 0 {
		return newOrderError(writer.lastKey, firstKey)
	}
	writer.lastKey = append(writer.lastKey[:0], lastKey...)
	writer.rowCount += rowCount
	return nil
}

func newOrderError(previousKey, key []byte) error {
	return fmt.Errorf("segment keys must ascend strictly: %x follows %x", key, previousKey)
}

// Add copies one row.
func (writer *Writer) Add(key []byte, fields [][]byte) error {
	if err := writer.recordBatch(key, key, 1); err != nil {
		return err
	}
	writer.pending.AppendRow(key, fields)
	writer.pendingBytes += len(key)
	for _, field := range fields {
		writer.pendingBytes += len(field)
	}
	writer.flushIfFull()
	return nil
}

// AddKeys copies rows without fields. It cannot be mixed with rows that have fields.
func (writer *Writer) AddKeys(keys *block.Vector) error {
	if keys.Len() == 0 {
		return nil
	}
	previous := keys.At(0)
	for index := 1; index < keys.Len(); index++ {
		key := keys.At(index)
		if bytes.Compare(previous, key) >= 0 {
			return newOrderError(previous, key)
		}
		previous = key
	}
	if err := writer.recordBatch(keys.At(0), previous, keys.Len()); err != nil {
		return err
	}
	rowsPerBlock := min(keys.EstimateCount(maxBlockBytes), maxBlockRowCount)
	for from := 0; from < keys.Len(); {
		to := min(from+max(rowsPerBlock-writer.pending.Len(), 1), keys.Len())
		writer.pending.Keys.AppendRange(keys, from, to)
		writer.pendingBytes = writer.pending.Keys.GetSizeBytes()
		writer.flushIfFull()
		from = to
	}
	return nil
}

// AddBlock copies an encoded block that a Reader returned, with that reader's info for it.
func (writer *Writer) AddBlock(info BlockInfo, encoded []byte) error {
	if err := writer.recordBatch(info.FirstKey, info.LastKey, info.RowCount); err != nil {
		return err
	}
	writer.flushBlock()
	if err := writer.layout.Parse(encoded); err != nil {
		return err
	}
	writer.appendLayout(info.FirstKey, info.LastKey)
	return nil
}

func (writer *Writer) flushIfFull() {
	if writer.pending.Len() >= maxBlockRowCount || writer.pendingBytes >= maxBlockBytes {
		writer.flushBlock()
	}
}

func (writer *Writer) flushBlock() {
	keys := &writer.pending.Keys
	if keys.Len() == 0 {
		return
	}
	writer.encoded = block.Encode(writer.encoded[:0], &writer.pending)
	if err := writer.layout.Parse(writer.encoded); err != nil {
		panic(fmt.Sprintf("segment: a block of %d rows does not parse after encoding: %v", keys.Len(), err))
	}
	writer.appendLayout(keys.At(0), keys.At(keys.Len()-1))
	writer.pending.Reset()
	writer.pendingBytes = 0
}

// appendLayout appends the block in writer.layout, moving its large columns out of line.
func (writer *Writer) appendLayout(firstKey, lastKey []byte) {
	layout, wide := &writer.layout, &writer.wide
	wide.RowCount, wide.Columns = layout.RowCount, wide.Columns[:0]
	for index := 1; index < len(layout.Columns); index++ {
		if len(layout.Columns[index].Payload) > maxInlineBytesPerRow*layout.RowCount {
			wide.Columns = append(wide.Columns, layout.Columns[index])
			layout.Columns[index] = block.Column{}
		}
	}
	writer.inline = layout.Append(writer.inline)
	if len(wide.Columns) > 0 {
		writer.outOfLine = wide.Append(writer.outOfLine)
	}
	var integers [indexFieldCount][8]byte
	encodeInteger := func(field, value int) []byte {
		return binary.BigEndian.AppendUint64(integers[field][:0], uint64(value))
	}
	writer.index.AppendRow(firstKey, [][]byte{
		lastKeyField:      lastKey,
		rowCountField:     encodeInteger(rowCountField, layout.RowCount),
		inlineEndField:    encodeInteger(inlineEndField, len(writer.inline)),
		outOfLineEndField: encodeInteger(outOfLineEndField, len(writer.outOfLine)),
		layoutHashField:   encodeInteger(layoutHashField, int(hashLayout(wide))<<32|int(hashLayout(layout))),
	})
}

// Finish returns the file. It is valid until Reset, which must precede any further use.
func (writer *Writer) Finish() []byte {
	writer.flushBlock()
	file := append(writer.inline, writer.outOfLine...)
	indexStart := len(file)
	file = block.Encode(file, &writer.index)
	file = binary.BigEndian.AppendUint32(file, uint32(len(file)-indexStart))
	writer.inline = binary.BigEndian.AppendUint32(file, formatMagic)
	return writer.inline
}
