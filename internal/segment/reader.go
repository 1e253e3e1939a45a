package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"rangefill/internal/block"
	"rangefill/internal/rpc/pb"
)

// maxReadBytes bounds one read of several blocks.
const maxReadBytes = 1 << 20

// BlockInfo describes one block. The keys must not be modified.
type BlockInfo struct {
	FirstKey, LastKey []byte
	RowCount          int
	// Length is the block's size in the file, out-of-line columns included.
	Length int
}

// Reader reads one file. It is safe for concurrent use. Errors about contents wrap block.ErrCorrupt.
type Reader struct {
	file                io.ReaderAt
	firstKeys, lastKeys block.Vector
	// The slices below are cumulative and have one more element than there are blocks.
	rowCounts, inlineOffsets, outOfLineOffsets []int64
	// layoutHashes is not cumulative, but it too describes block i at index i+1.
	layoutHashes []int64
}

// Open reads the block index of a file.
func Open(file io.ReaderAt, sizeBytes int64) (*Reader, error) {
	if sizeBytes < footerBytes {
		return nil, fmt.Errorf("%w: a segment of %d bytes has no footer", block.ErrCorrupt, sizeBytes)
	}
	footer, err := readExtent(file, nil, sizeBytes-footerBytes, sizeBytes)
	if err != nil {
		return nil, err
	}
	indexStart := sizeBytes - footerBytes - int64(binary.BigEndian.Uint32(footer))
	if binary.BigEndian.Uint32(footer[4:]) != formatMagic || indexStart < 0 {
		return nil, fmt.Errorf("%w: invalid segment footer %x", block.ErrCorrupt, footer)
	}
	encoded, err := readExtent(file, nil, indexStart, sizeBytes-footerBytes)
	if err != nil {
		return nil, err
	}
	var index block.Rows
	if err := block.Decode(&index, encoded); err != nil {
		return nil, err
	}
	if index.Len() == 0 {
		index.Fields = make([]block.Vector, indexFieldCount)
	}
	if len(index.Fields) != indexFieldCount {
		return nil, fmt.Errorf("%w: the segment index has %d fields, expected %d", block.ErrCorrupt, len(index.Fields), indexFieldCount)
	}
	reader := &Reader{file: file, firstKeys: index.Keys, lastKeys: index.Fields[lastKeyField]}
	if !reader.loadOffsets(&index, indexStart) {
		return nil, fmt.Errorf("%w: the segment index does not tile the file's first %d bytes", block.ErrCorrupt, indexStart)
	}
	return reader, nil
}

func (reader *Reader) loadOffsets(index *block.Rows, dataBytes int64) bool {
	isValid := true
	decodeField := func(field int, base int64) []int64 {
		values := append(make([]int64, 0, index.Len()+1), base)
		for row := range index.Len() {
			value := index.Fields[field].At(row)
			if isValid = isValid && len(value) == 8; isValid {
				values = append(values, base+int64(binary.BigEndian.Uint64(value)))
			}
		}
		return values
	}
	reader.rowCounts, reader.inlineOffsets = decodeField(rowCountField, 0), decodeField(inlineEndField, 0)
	for row := 1; row < len(reader.rowCounts); row++ {
		reader.rowCounts[row] += reader.rowCounts[row-1]
	}
	reader.outOfLineOffsets = decodeField(outOfLineEndField, reader.inlineOffsets[len(reader.inlineOffsets)-1])
	reader.layoutHashes = decodeField(layoutHashField, 0)
	return isValid && slices.IsSorted(reader.inlineOffsets) && slices.IsSorted(reader.outOfLineOffsets) &&
		reader.outOfLineOffsets[index.Len()] == dataBytes
}

func readExtent(file io.ReaderAt, buffer []byte, start, end int64) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(end-start))[:end-start]
	if readCount, err := file.ReadAt(buffer, start); readCount < len(buffer) {
		if err == io.EOF {
			err = block.ErrCorrupt
		}
		return nil, fmt.Errorf("read segment bytes [%d, %d): %w", start, end, err)
	}
	return buffer, nil
}

// GetBlockCount returns the number of blocks.
func (reader *Reader) GetBlockCount() int { return reader.firstKeys.Len() }

// GetMemoryBytes returns the size of the block index in memory.
func (reader *Reader) GetMemoryBytes() int {
	return reader.firstKeys.GetSizeBytes() + reader.lastKeys.GetSizeBytes() + 4*8*len(reader.rowCounts)
}

// GetBlock describes the block at index.
func (reader *Reader) GetBlock(index int) BlockInfo {
	rowCount, sizeBytes := reader.MeasureBlocks(index, index+1)
	return BlockInfo{reader.firstKeys.At(index), reader.lastKeys.At(index), int(rowCount), int(sizeBytes)}
}

// MeasureBlocks returns the rows and the bytes in the blocks [first, end), in constant time.
func (reader *Reader) MeasureBlocks(first, end int) (rowCount, sizeBytes int64) {
	return reader.rowCounts[end] - reader.rowCounts[first],
		reader.inlineOffsets[end] - reader.inlineOffsets[first] + reader.outOfLineOffsets[end] - reader.outOfLineOffsets[first]
}

// FindBlocks returns the blocks [first, end) whose key intervals overlap span.
func (reader *Reader) FindBlocks(span *pb.Span) (first, end int) {
	first, _ = reader.lastKeys.Search(span.StartKey)
	end, _ = reader.firstKeys.Search(span.EndKey)
	return first, max(first, end)
}

// scratch holds the buffers of one read.
type scratch struct {
	inline, outOfLine, encoded []byte
	layout, wide               block.Layout
	column                     block.Vector
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// ReadBlocks calls visit with each of the blocks [first, end). The bytes are valid during the call.
func (reader *Reader) ReadBlocks(first, end int, visit func(index int, encoded []byte) error) error {
	return reader.visitLayouts(first, end, func(*block.Layout) bool { return true }, func(index int, buffers *scratch) error {
		for column := range buffers.layout.Columns {
			if err := buffers.layout.VerifyColumn(column); err != nil {
				return err
			}
		}
		buffers.encoded = buffers.layout.Append(buffers.encoded[:0])
		return visit(index, buffers.encoded)
	})
}

// ReadProjectedBlocks is ReadBlocks for the keys and the given fields. It reads out-of-line columns
// only if they are among those.
func (reader *Reader) ReadProjectedBlocks(first, end int, fieldIndexes []uint32, visit func(index int, encoded []byte) error) error {
	needsOutOfLine := func(layout *block.Layout) bool {
		return slices.ContainsFunc(fieldIndexes, func(field uint32) bool {
			return int(field)+1 < len(layout.Columns) && layout.Columns[field+1].Payload == nil
		})
	}
	return reader.visitLayouts(first, end, needsOutOfLine, func(index int, buffers *scratch) (err error) {
		if buffers.encoded, err = buffers.layout.AppendProjection(buffers.encoded[:0], fieldIndexes); err != nil {
			return err
		}
		return visit(index, buffers.encoded)
	})
}

// extentCache reads one part of consecutive blocks in few, large reads.
type extentCache struct {
	file       io.ReaderAt
	offsets    []int64
	buffer     *[]byte
	first, end int
}

// readBlock returns the part of block index, reading ahead no further than block limit.
func (cache *extentCache) readBlock(index, limit int) (data []byte, err error) {
	if index >= cache.end {
		cache.first, cache.end = index, index+1
		for cache.end < limit && cache.offsets[cache.end+1]-cache.offsets[index] <= maxReadBytes {
			cache.end++
		}
		if *cache.buffer, err = readExtent(cache.file, *cache.buffer, cache.offsets[index], cache.offsets[cache.end]); err != nil {
			return nil, err
		}
	}
	start := cache.offsets[cache.first]
	return (*cache.buffer)[cache.offsets[index]-start : cache.offsets[index+1]-start], nil
}

// visitLayouts calls visit with each block parsed into the scratch's layout.
func (reader *Reader) visitLayouts(first, end int, needsOutOfLine func(*block.Layout) bool, visit func(int, *scratch) error) error {
	buffers := scratchPool.Get().(*scratch)
	defer scratchPool.Put(buffers)
	inline := extentCache{file: reader.file, offsets: reader.inlineOffsets, buffer: &buffers.inline}
	outOfLine := extentCache{file: reader.file, offsets: reader.outOfLineOffsets, buffer: &buffers.outOfLine}
	parse := func(layout *block.Layout, cache *extentCache, index int, expectedHash uint32) error {
		data, err := cache.readBlock(index, end)
		if err != nil {
			return err
		}
		if err = layout.Parse(data); err == nil && hashLayout(layout) != expectedHash {
			err = fmt.Errorf("%w: block %d has layout_hash=%08x (expected %08x)", block.ErrCorrupt, index, hashLayout(layout), expectedHash)
		}
		return err
	}
	for index := first; index < end; index++ {
		hashes := reader.layoutHashes[index+1]
		if err := parse(&buffers.layout, &inline, index, uint32(hashes)); err != nil {
			return err
		}
		if reader.outOfLineOffsets[index] < reader.outOfLineOffsets[index+1] && needsOutOfLine(&buffers.layout) {
			if err := parse(&buffers.wide, &outOfLine, index, uint32(hashes>>32)); err != nil {
				return err
			}
			if buffers.wide.RowCount != buffers.layout.RowCount {
				return fmt.Errorf("%w: the parts of block %d have %d and %d rows", block.ErrCorrupt, index, buffers.layout.RowCount, buffers.wide.RowCount)
			}
			wideColumns := buffers.wide.Columns
			for column := range buffers.layout.Columns {
				if buffers.layout.Columns[column].Payload == nil && len(wideColumns) > 0 {
					buffers.layout.Columns[column], wideColumns = wideColumns[0], wideColumns[1:]
				}
			}
		}
		if err := visit(index, buffers); err != nil {
			return err
		}
	}
	return nil
}

// Get returns the tuple of the row with key. It reads nothing for a key between blocks.
func (reader *Reader) Get(key []byte) (tuple []byte, isFound bool, err error) {
	index, _ := reader.lastKeys.Search(key)
	if index == reader.GetBlockCount() || bytes.Compare(key, reader.firstKeys.At(index)) < 0 {
		return nil, false, nil
	}
	err = reader.visitLayouts(index, index+1, func(*block.Layout) bool { return true }, func(_ int, buffers *scratch) error {
		column := &buffers.column
		if err := buffers.layout.DecodeColumn(column, 0); err != nil {
			return err
		}
		var row int
		if row, isFound = column.Search(key); !isFound {
			return nil
		}
		tuple, err = buffers.layout.AppendTuple([]byte{}, row, column)
		return err
	})
	return tuple, isFound && err == nil, err
}
