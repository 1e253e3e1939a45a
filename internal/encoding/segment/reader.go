package segment

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
)

// BlockInfo describes one block. The keys must not be modified.
type BlockInfo struct {
	FirstKey, LastKey []byte
	RowCount          int
	// Length is the block's size in all regions.
	Length int
}

// region is a contiguous part of a file with some columns of every block of a table.
type region struct {
	// offsets has one more element than there are blocks.
	offsets []uint32
	// layoutHashes is set only in format version 2.
	layoutHashes []uint32
}

// Reader is the index of one table; Open returns that of the row table. It is immutable. Errors about
// contents wrap block.ErrCorrupt or packedrow.ErrCorrupt.
type Reader struct {
	// MeanFieldBytes is the mean size of each field of a wide file, and nil in any other.
	MeanFieldBytes []int
	// RowCountChange is the number of rows that a patch file adds, minus those that it deletes.
	RowCountChange int64

	file                io.ReaderAt
	firstKeys, lastKeys block.Vector
	// rowCounts is cumulative and has one more element than there are blocks.
	rowCounts    []uint32
	columnCounts []uint32
	regions      []region
	keyFilter    keyFilter

	isVersion2, isPacked, isColumnTable bool
	// columnTable is set in the row table of a wide file.
	columnTable *Reader
	// columnFields lists the fields of a column table. Its last groupCount ones are the groups of rowTable.
	columnFields []int
	groupCount   int
	rowTable     *Reader
	// maxBlockBytes is 0 until HasBlockAbove has computed it.
	maxBlockBytes atomic.Int64
}

// SelectFields returns the table from which a scan of the keys and the given fields reads the least.
// It has the same rows, in other blocks.
func (reader *Reader) SelectFields(fieldIndexes []uint32) *Reader {
	isMissing := func(field uint32) bool { return reader.columnTable.findColumn(field) < 0 }
	if reader.columnTable == nil || slices.ContainsFunc(fieldIndexes, isMissing) {
		return reader
	}
	return reader.columnTable
}

// findColumn returns the column of a field in a table that is not packed, or -1 if a column table lacks it.
func (reader *Reader) findColumn(field uint32) int {
	if !reader.isColumnTable {
		return int(field) + 1
	}
	if position := slices.Index(reader.columnFields, int(field)); position >= 0 {
		return position + 1
	}
	return -1
}

// GetBlockCount returns the number of blocks.
func (reader *Reader) GetBlockCount() int { return reader.firstKeys.Len() }

// GetMemoryBytes returns the size of the file's indexes in memory.
func (reader *Reader) GetMemoryBytes() int {
	const regionOverheadBytes = 64
	sizeBytes := reader.firstKeys.GetSizeBytes() + reader.lastKeys.GetSizeBytes() + 4*(len(reader.rowCounts)+len(reader.columnCounts))
	for _, part := range reader.regions {
		sizeBytes += regionOverheadBytes + 4*(len(part.offsets)+len(part.layoutHashes))
	}
	if reader.columnTable != nil {
		sizeBytes += reader.columnTable.GetMemoryBytes()
	}
	return sizeBytes
}

// GetBlock describes the block at index.
func (reader *Reader) GetBlock(index int) BlockInfo {
	rowCount, sizeBytes := reader.MeasureBlocks(index, index+1)
	return BlockInfo{reader.firstKeys.At(index), reader.lastKeys.At(index), int(rowCount), int(sizeBytes)}
}

func (part *region) measureBlocks(first, end int) int64 {
	return int64(part.offsets[end] - part.offsets[first])
}

// MeasureBlocks returns the rows and the bytes in the blocks [first, end), without I/O.
func (reader *Reader) MeasureBlocks(first, end int) (rowCount, sizeBytes int64) {
	for index := range reader.regions {
		sizeBytes += reader.regions[index].measureBlocks(first, end)
	}
	return int64(reader.rowCounts[end] - reader.rowCounts[first]), sizeBytes
}

// HasBlockAbove reports, without I/O, whether a block that overlaps span exceeds sizeBytes.
func (reader *Reader) HasBlockAbove(sizeBytes int64, span *pb.Span) bool {
	if reader.maxBlockBytes.Load() == 0 {
		reader.maxBlockBytes.Store(reader.measureLargestBlock(0, reader.GetBlockCount()))
	}
	return reader.maxBlockBytes.Load() > sizeBytes && reader.measureLargestBlock(reader.FindBlocks(span)) > sizeBytes
}

func (reader *Reader) measureLargestBlock(first, end int) (maxBytes int64) {
	for index := first; index < end; index++ {
		_, sizeBytes := reader.MeasureBlocks(index, index+1)
		maxBytes = max(maxBytes, sizeBytes)
	}
	return maxBytes
}

// MeasureProjection is MeasureBlocks, but in a column table it counts only the keys and the given fields.
func (reader *Reader) MeasureProjection(first, end int, fieldIndexes []uint32) (rowCount, sizeBytes int64) {
	if rowCount, sizeBytes = reader.MeasureBlocks(first, end); reader.isColumnTable {
		sizeBytes = reader.regions[0].measureBlocks(first, end)
		for _, field := range fieldIndexes {
			sizeBytes += reader.regions[reader.findColumn(field)].measureBlocks(first, end)
		}
	}
	return rowCount, sizeBytes
}

// FindBlocks returns the blocks [first, end) whose key intervals overlap span.
func (reader *Reader) FindBlocks(span *pb.Span) (first, end int) {
	first, _ = reader.lastKeys.Search(span.StartKey)
	end, _ = reader.firstKeys.Search(span.EndKey)
	return first, max(first, end)
}

// FindBlock returns the block whose key interval contains key.
func (reader *Reader) FindBlock(key []byte) (index int, isFound bool) {
	index, _ = reader.lastKeys.Search(key)
	return index, index < reader.GetBlockCount() && bytes.Compare(key, reader.firstKeys.At(index)) >= 0
}

// FindRows returns the positions [first, end) of the sorted keys within span.
func FindRows(keys *block.Vector, span *pb.Span) (first, end int) {
	first, _ = keys.Search(span.StartKey)
	end, _ = keys.Search(span.EndKey)
	return first, max(first, end)
}

// VerifyChecksums reads the whole file.
func (reader *Reader) VerifyChecksums() error {
	cursor := reader.OpenCursor()
	defer cursor.Close()
	blocks := &cursor.blocks
	blocks.setPattern(interval{0, reader.GetBlockCount()}, BulkScan)
	for index := range reader.GetBlockCount() {
		err := blocks.loadBlock(index)
		for column := 0; err == nil && column < len(blocks.layout.Columns)-reader.groupCount; column++ {
			if err = blocks.loadColumn(column); err == nil {
				err = blocks.layout.VerifyColumn(column)
			}
		}
		if err != nil {
			return err
		}
	}
	if reader.columnTable != nil {
		return reader.columnTable.VerifyChecksums()
	}
	if reader.keyFilter.bucketCount == 0 {
		return nil
	}
	_, err := reader.keyFilter.readBuckets(blocks.readAt, 0, reader.keyFilter.bucketCount)
	return err
}
