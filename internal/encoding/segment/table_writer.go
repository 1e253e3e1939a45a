package segment

import (
	"encoding/binary"
	"slices"

	"rangefill/internal/encoding/block"
)

// maxBlockRowCount bounds a point read, which decodes one block at about 10 ns per row and column.
const maxBlockRowCount = 512

// tableWriter builds one table in memory. The zero value has one region.
type tableWriter struct {
	// Text is compressed in a column table and in the blocks of narrow rows, which scans read.
	isColumnTable bool
	firstRegion   []byte
	// otherRegions holds the last columns, one each.
	otherRegions [][]byte
	index        block.Rows
	pending      block.Rows
	pendingBytes int
	// columnBytes is the encoded size of each column of the finished blocks.
	columnBytes []int
	encoded     []byte
	layout      block.Layout
	indexFields [][]byte
	integers    []byte
}

// reset keeps the buffers.
func (table *tableWriter) reset(otherRegionCount int) {
	table.firstRegion, table.columnBytes, table.pendingBytes = table.firstRegion[:0], table.columnBytes[:0], 0
	table.otherRegions = slices.Grow(table.otherRegions[:0], otherRegionCount)[:otherRegionCount]
	for index, data := range table.otherRegions {
		table.otherRegions[index] = data[:0]
	}
	table.index.Reset()
	table.pending.Reset()
}

// addRow ends the block once it has maxBlockBytes.
func (table *tableWriter) addRow(key []byte, fields [][]byte, maxBlockBytes int) {
	table.pending.AppendRow(key, fields)
	table.pendingBytes += len(key)
	for _, field := range fields {
		table.pendingBytes += len(field)
	}
	table.endBlockIfFull(maxBlockBytes)
}

func (table *tableWriter) endBlockIfFull(maxBlockBytes int) {
	if table.pending.Len() >= maxBlockRowCount || table.pendingBytes >= maxBlockBytes {
		table.endBlock()
	}
}

func (table *tableWriter) endBlock() {
	pending, layout := &table.pending, &table.layout
	if pending.Len() == 0 {
		return
	}
	if table.isColumnTable || len(table.otherRegions) == 0 && table.pendingBytes <= maxNarrowBytes*pending.Len() {
		table.encoded = block.EncodeCompressed(table.encoded[:0], pending)
	} else {
		table.encoded = block.EncodeSorted(table.encoded[:0], pending)
	}
	if err := layout.Parse(table.encoded); err != nil {
		panic(err)
	}
	columns := layout.Columns
	for index, column := range columns {
		if index == len(table.columnBytes) {
			table.columnBytes = append(table.columnBytes, 0)
		}
		table.columnBytes[index] += len(column.Payload)
	}
	table.indexFields, table.integers = append(table.indexFields[:0], pending.Keys.At(pending.Len()-1)), table.integers[:0]
	table.addIndexField(pending.Len())
	table.addIndexField(len(columns))
	appendColumns := func(destination []byte, count int) []byte {
		part := block.Layout{RowCount: layout.RowCount, Columns: columns[:count]}
		columns = columns[count:]
		extended := part.Append(destination)
		table.addIndexField(len(extended) - len(destination))
		return extended
	}
	table.firstRegion = appendColumns(table.firstRegion, len(columns)-len(table.otherRegions))
	for index := range table.otherRegions {
		table.otherRegions[index] = appendColumns(table.otherRegions[index], 1)
	}
	table.index.AppendRow(pending.Keys.At(0), table.indexFields)
	pending.Reset()
	table.pendingBytes = 0
}

func (table *tableWriter) addIndexField(value int) {
	table.integers = binary.BigEndian.AppendUint64(table.integers, uint64(value))
	table.indexFields = append(table.indexFields, table.integers[len(table.integers)-8:])
}

// listBlocks yields the finished blocks of a table with one region.
func (table *tableWriter) listBlocks(yield func(encoded []byte) bool) {
	remaining := table.firstRegion
	for index := range table.index.Len() {
		length := binary.BigEndian.Uint64(table.index.Fields[firstRegionField].At(index))
		if !yield(remaining[:length]) {
			return
		}
		remaining = remaining[length:]
	}
}

func (table *tableWriter) getSizeBytes() int {
	sizeBytes := len(table.firstRegion) + table.pendingBytes
	for _, data := range table.otherRegions {
		sizeBytes += len(data)
	}
	return sizeBytes
}

// finish returns the concatenated regions, in the buffer of the first, and the index.
func (table *tableWriter) finish() (data, index []byte) {
	table.endBlock()
	data = slices.Grow(table.firstRegion, table.getSizeBytes()-len(table.firstRegion))
	for _, other := range table.otherRegions {
		data = append(data, other...)
	}
	return data, block.Encode(nil, &table.index)
}
