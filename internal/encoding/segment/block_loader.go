package segment

import (
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
)

// AccessPattern selects the order and the read-ahead of a scan.
type AccessPattern int

const (
	// ForwardScan may stop at any row, so its reads start at one block and double.
	ForwardScan AccessPattern = iota
	// ReverseScan is ForwardScan in descending order.
	ReverseScan
	// BulkScan is a forward scan that will reach the end of its span.
	BulkScan
)

const (
	// maxScanReadBytes is below the size from which a store bypasses the page cache.
	maxScanReadBytes = 120 << 10
	bulkReadBytes    = 1 << 20
)

// ErrNotCached means that a read would have waited for the disk.
var ErrNotCached = errors.New("the bytes are not in the page cache")

// DiskFile is a file with two variants of ReadAt.
type DiskFile interface {
	// ReadBulkAt has a lower priority.
	ReadBulkAt(destination []byte, offset int64) (int, error)
	// ReadCachedAt may return ErrNotCached.
	ReadCachedAt(destination []byte, offset int64) (int, error)
}

// interval is the indexes [first, end).
type interval struct{ first, end int }

func (indexes *interval) isEmpty() bool { return indexes.first >= indexes.end }

func (indexes *interval) containsIndex(index int) bool {
	return indexes.first <= index && index < indexes.end
}

func (indexes *interval) popIndex(isReverse bool) int {
	if isReverse {
		indexes.end--
		return indexes.end
	}
	indexes.first++
	return indexes.first - 1
}

// extent holds one region's part of consecutive blocks.
type extent struct {
	blocks interval
	data   []byte
}

// blockLoader reads the blocks of one table, and of each only the regions that are used.
type blockLoader struct {
	reader *Reader
	// isCacheOnly is as in Cursor.SetCacheOnly.
	isCacheOnly bool
	// extents has one element per region.
	extents []extent
	// readAheadBlocks are those that a read may include beside the requested one.
	readAheadBlocks interval
	pattern         AccessPattern

	// index is the block in layout, or -1.
	index                int
	layout, regionLayout block.Layout
	// groupValues holds one block of a group.
	groupValues block.Vector
}

func (loader *blockLoader) reset(reader *Reader) {
	loader.reader, loader.index, loader.readAheadBlocks = reader, -1, interval{}
	loader.pattern, loader.isCacheOnly = ForwardScan, false
	loader.extents = slices.Grow(loader.extents[:0], len(reader.regions))[:len(reader.regions)]
	for index := range loader.extents {
		loader.extents[index] = extent{data: loader.extents[index].data[:0]}
	}
}

func (loader *blockLoader) setPattern(blocks interval, pattern AccessPattern) {
	loader.readAheadBlocks, loader.pattern = blocks, pattern
}

// planRead returns the blocks of the next read of a region, which must cover the block at index.
func (loader *blockLoader) planRead(regionIndex, index int) interval {
	limitBytes := int64(bulkReadBytes)
	if loader.pattern != BulkScan {
		limitBytes = int64(min(2*len(loader.extents[regionIndex].data)+1024, maxScanReadBytes))
	}
	for blocks := (interval{index, index + 1}); ; {
		added, extended := blocks.end, interval{blocks.first, blocks.end + 1}
		if loader.pattern == ReverseScan {
			added, extended = blocks.first-1, interval{blocks.first - 1, blocks.end}
		}
		if !loader.readAheadBlocks.containsIndex(added) || loader.reader.regions[regionIndex].measureBlocks(extended.first, extended.end) > limitBytes {
			return blocks
		}
		blocks = extended
	}
}

func (loader *blockLoader) readAt(destination []byte, offset int64) (int, error) {
	switch file, isOnDisk := loader.reader.file.(DiskFile); {
	case isOnDisk && loader.isCacheOnly:
		return file.ReadCachedAt(destination, offset)
	case isOnDisk && loader.pattern == BulkScan:
		return file.ReadBulkAt(destination, offset)
	default:
		return loader.reader.file.ReadAt(destination, offset)
	}
}

func (loader *blockLoader) readBlock(regionIndex, index int) (_ []byte, err error) {
	cached, offsets := &loader.extents[regionIndex], loader.reader.regions[regionIndex].offsets
	if !cached.blocks.containsIndex(index) {
		blocks := loader.planRead(regionIndex, index)
		cached.blocks = interval{}
		if cached.data, err = readExtent(loader.readAt, cached.data, int64(offsets[blocks.first]), int64(offsets[blocks.end])); err != nil {
			return nil, err
		}
		cached.blocks = blocks
	}
	start := offsets[cached.blocks.first]
	return cached.data[offsets[index]-start : offsets[index+1]-start], nil
}

// parseBlock parses one region's part of a block, and checks its shape against the index. The checksums
// of the columns would not detect a damaged header that moves an intact column to another position.
func (loader *blockLoader) parseBlock(layout *block.Layout, regionIndex, index int) error {
	data, err := loader.readBlock(regionIndex, index)
	if err == nil {
		err = layout.Parse(data)
	}
	if err != nil {
		return err
	}
	reader := loader.reader
	isValid := layout.RowCount == int(reader.rowCounts[index+1]-reader.rowCounts[index]) && layout.RowCount > 0
	if reader.isVersion2 {
		isValid = isValid && hashLayout(layout) == reader.regions[regionIndex].layoutHashes[index]
	} else {
		expectedCount := 1
		if regionIndex == 0 {
			expectedCount = int(reader.columnCounts[index]) - (len(reader.regions) - 1)
		}
		isValid = isValid && len(layout.Columns) == expectedCount && !slices.ContainsFunc(layout.Columns, isColumnAbsent)
	}
	if !isValid {
		return fmt.Errorf("%w: block=%d, region=%d: row_count=%d or the %d columns differ from the index", block.ErrCorrupt, index, regionIndex, layout.RowCount, len(layout.Columns))
	}
	return nil
}

func isColumnAbsent(column block.Column) bool { return column.Payload == nil }

// loadBlock sets layout to a block, in which the columns outside the first region are absent.
func (loader *blockLoader) loadBlock(index int) error {
	loader.index = -1
	if err := loader.parseBlock(&loader.layout, 0, index); err != nil {
		return err
	}
	if !loader.reader.isVersion2 {
		loader.layout.Columns = append(loader.layout.Columns, make([]block.Column, len(loader.reader.regions)-1)...)
	}
	loader.index = index
	return nil
}

// loadColumn makes a column of layout present.
func (loader *blockLoader) loadColumn(column int) error {
	columns := loader.layout.Columns
	if column < 0 || column >= len(columns) {
		return fmt.Errorf("column=%d exceeds the block's %d columns", column, len(columns))
	}
	if !isColumnAbsent(columns[column]) {
		return nil
	}
	regionIndex := 1
	if !loader.reader.isVersion2 {
		regionIndex, columns = column+len(loader.reader.regions)-len(columns), columns[column:]
	}
	if err := loader.parseBlock(&loader.regionLayout, regionIndex, loader.index); err != nil {
		return err
	}
	loaded := loader.regionLayout.Columns
	for index := 0; index < len(columns) && len(loaded) > 0; index++ {
		if isColumnAbsent(columns[index]) {
			columns[index], loaded = loaded[0], loaded[1:]
		}
	}
	return nil
}
