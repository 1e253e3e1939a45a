package segment

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"rangefill/internal/encoding/block"
)

const maxBlockBytes = 64 << 10

// Writer builds a file in memory from rows in ascending key order. It writes a narrow file, which Finish
// converts if the rows turn out to be wide. The zero value is ready to use.
type Writer struct {
	// OmitsGroupFields must be set before Finish unless clusterversion.GroupFields is enabled.
	OmitsGroupFields bool

	table    tableWriter
	rowCount int
	// fieldBytes is the size of all fields before encoding.
	fieldBytes int
	lastKey    []byte
	// rowTable and columnTable are those of a wide file.
	rowTable, columnTable tableWriter
}

// Reset empties the writer and keeps its buffers, which invalidates the result of Finish.
func (writer *Writer) Reset() {
	writer.table.reset(0)
	writer.rowCount, writer.fieldBytes = 0, 0
}

// Grow reserves room for sizeBytes more bytes of the file.
func (writer *Writer) Grow(sizeBytes int) {
	writer.table.firstRegion = slices.Grow(writer.table.firstRegion, sizeBytes)
}

// GetRowCount returns the number of rows added.
func (writer *Writer) GetRowCount() int { return writer.rowCount }

// GetSizeBytes estimates the size of the file, without a column table.
func (writer *Writer) GetSizeBytes() int {
	if writer.isWide() {
		// Packed rows do not share prefixes as the values of a column do.
		return max(writer.table.getSizeBytes(), writer.fieldBytes)
	}
	return writer.table.getSizeBytes()
}

func (writer *Writer) isWide() bool {
	table, limitBytes := &writer.table, maxNarrowBytes*writer.rowCount
	return writer.fieldBytes > limitBytes && len(table.columnBytes) > 1 && len(table.firstRegion)-table.columnBytes[0] > limitBytes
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
	for _, field := range fields {
		writer.fieldBytes += len(field)
	}
	writer.table.addRow(key, fields, maxBlockBytes)
	return nil
}

// AddKeys is AddRows for rows without fields.
func (writer *Writer) AddKeys(keys *block.Vector) error {
	return writer.AddRows(&block.Rows{Keys: *keys})
}

// AddRows copies rows. All rows of the file must have equally many fields.
func (writer *Writer) AddRows(rows *block.Rows) error {
	keys := &rows.Keys
	if keys.Len() == 0 {
		return nil
	}
	if index := keys.FindDisorder(); index > 0 {
		return newOrderError(keys.At(index-1), keys.At(index))
	}
	if err := writer.recordBatch(keys.At(0), keys.At(keys.Len()-1), keys.Len()); err != nil {
		return err
	}
	writer.fieldBytes += rows.GetSizeBytes() - keys.GetSizeBytes()
	for from, table := 0, &writer.table; from < keys.Len(); {
		count := min(maxBlockRowCount-table.pending.Len(), keys.Len()-from)
		isFull := func(last int) bool { return table.pendingBytes+rows.MeasureRange(from, from+last+1) >= maxBlockBytes }
		if isFull(count - 1) {
			count = sort.Search(count, isFull) + 1
		}
		table.pending.AppendRange(rows, from, from+count)
		table.pendingBytes = table.pending.GetSizeBytes()
		table.endBlockIfFull(maxBlockBytes)
		from += count
	}
	return nil
}

// EndBlock makes the next row of a narrow file start a block.
func (writer *Writer) EndBlock() { writer.table.endBlock() }

// Finish returns the file. It is valid until Reset, which must precede any further use.
func (writer *Writer) Finish() []byte {
	if writer.EndBlock(); writer.isWide() {
		return writer.encodeWideFile()
	}
	file, index := writer.table.finish()
	file, filter := writer.appendKeyFilter(file)
	writer.table.firstRegion = appendTrailer(file, trailerParts{rowIndexPart: index, keyFilterPart: filter})
	return writer.table.firstRegion
}
