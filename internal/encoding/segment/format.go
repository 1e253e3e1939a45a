// Package segment reads and writes the immutable files that hold a range's base.
//
// A file has one or two tables. A table is a sequence of blocks (package block) and an index of them.
// The trailing columns of its blocks may each lie in a contiguous region of their own, so that a read
// of other columns skips them.
//
//	narrow file: row table of (key, field, ...), in one region
//	wide file:   row table of (key, head, [group], ...) in small blocks, for reads of whole rows
//	             column table of (key, [field], ...), a copy of all but the widest fields, for scans
//	patch file:  row table of (key, head, [group])
//
// Brackets mark a separate region. Heads and groups are packed rows (package packedrow). A group
// that holds one field is also a column of the column table (group_columns.go). The
// regions are followed by an optional key filter (key_filter.go), the trailer, its length and formatMagic.
//
// Invariants:
//   - Keys ascend strictly within and across the blocks of a table.
//   - Every byte that a Reader returns has passed a checksum.
package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
)

const (
	// formatMagic is "RFS" and the format version.
	formatMagic = 0x52465303
	footerBytes = 8
	// tailReadBytes covers the trailer of most files, so that Open reads once.
	tailReadBytes = 16 << 10
	// maxNarrowBytes is the mean size up to which a row is narrow, and a field of a wide row is short.
	maxNarrowBytes = 128
)

// The trailer is a CRC-32C and a tuple of these parts. An absent part is NULL.
const (
	rowIndexPart = iota
	columnIndexPart
	// propertiesPart is present if the rows are packed: varint(RowCountChange) and, for each field of a wide
	// file, uvarint(2 * its mean size, plus 1 if the column table has it).
	propertiesPart
	// keyFilterPart is the filter's bucket count. From here on, the tuple ends after the last part that is present.
	keyFilterPart
	// groupFieldsPart holds, as 32 bits for each group of a wide file, the index of its only field.
	groupFieldsPart
	trailerPartCount
)

type trailerParts [trailerPartCount][]byte

// The fields of a table's index, which is a block whose keys are the blocks' first keys.
const (
	lastKeyField = iota
	rowCountField
	columnCountField
	// From firstRegionField on, each field is the block's length in one region.
	firstRegionField
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C that a pb.FileReference carries.
func Checksum(data []byte) uint32 {
	return crc32.Checksum(data, castagnoliTable)
}

// IsWide reports whether rows of this mean size are stored in a wide file.
func IsWide(rowCount, sizeBytes uint64) bool { return sizeBytes > maxNarrowBytes*rowCount }

func appendTrailer(file []byte, parts trailerParts) []byte {
	start := len(file)
	file = append(file, make([]byte, crc32.Size)...)
	count := len(parts)
	for count > keyFilterPart && parts[count-1] == nil {
		count--
	}
	for _, part := range parts[:count] {
		file = keys.AppendField(file, part)
	}
	binary.BigEndian.PutUint32(file[start:], Checksum(file[start+crc32.Size:]))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(file, uint32(len(file)-start)), formatMagic)
}

// Open reads the indexes of a file.
func Open(file io.ReaderAt, sizeBytes int64) (*Reader, error) {
	if sizeBytes < footerBytes || sizeBytes > math.MaxUint32 {
		return nil, fmt.Errorf("%w: a segment cannot have size_bytes=%d", block.ErrCorrupt, sizeBytes)
	}
	tail, err := readExtent(file.ReadAt, nil, max(sizeBytes-tailReadBytes, 0), sizeBytes)
	if err != nil {
		return nil, err
	}
	trailer, footer := tail[:len(tail)-footerBytes], tail[len(tail)-footerBytes:]
	trailerBytes, magic := int64(binary.BigEndian.Uint32(footer)), binary.BigEndian.Uint32(footer[4:])
	dataBytes := sizeBytes - footerBytes - trailerBytes
	if magic != formatMagic && magic != version2Magic || dataBytes < 0 {
		return nil, fmt.Errorf("%w: invalid segment footer %x", block.ErrCorrupt, footer)
	}
	if trailerBytes <= int64(len(trailer)) {
		trailer = trailer[len(trailer)-int(trailerBytes):]
	} else if trailer, err = readExtent(file.ReadAt, nil, dataBytes, dataBytes+trailerBytes); err != nil {
		return nil, err
	}
	reader, loadTrailer := &Reader{file: file}, (*Reader).loadTrailer
	if magic == version2Magic {
		loadTrailer = (*Reader).loadVersion2Index
	}
	if !loadTrailer(reader, trailer, uint32(dataBytes)) {
		return nil, fmt.Errorf("%w: the segment's trailer does not describe its first %d bytes", block.ErrCorrupt, dataBytes)
	}
	return reader, nil
}

func (reader *Reader) loadTrailer(trailer []byte, dataBytes uint32) (isValid bool) {
	if len(trailer) < crc32.Size || binary.BigEndian.Uint32(trailer) != Checksum(trailer[crc32.Size:]) {
		return false
	}
	var parts trailerParts
	presentParts, err := keys.SplitTuple(nil, trailer[crc32.Size:])
	if err != nil || len(presentParts) < keyFilterPart || len(presentParts) > len(parts) {
		return false
	}
	if copy(parts[:], presentParts); parts[keyFilterPart] != nil {
		if reader.keyFilter, isValid = parseKeyFilter(parts[keyFilterPart], dataBytes); !isValid {
			return false
		}
		dataBytes = uint32(reader.keyFilter.offset)
	}
	end, isValid := reader.loadIndex(parts[rowIndexPart], 0)
	if parts[propertiesPart] == nil || !isValid {
		return isValid && end == dataBytes
	}
	properties := parts[propertiesPart]
	rowCountChange, length := binary.Varint(properties)
	var copiedFields []int
	for length > 0 && length < len(properties) {
		var value uint64
		properties = properties[length:]
		if value, length = binary.Uvarint(properties); value%2 == 1 {
			copiedFields = append(copiedFields, len(reader.MeanFieldBytes))
		}
		reader.MeanFieldBytes = append(reader.MeanFieldBytes, int(value/2))
	}
	reader.isPacked, reader.RowCountChange = true, rowCountChange
	if parts[columnIndexPart] != nil {
		reader.columnTable = &Reader{file: reader.file, keyFilter: reader.keyFilter, isColumnTable: true, columnFields: copiedFields}
		end, isValid = reader.columnTable.loadIndex(parts[columnIndexPart], end)
		isValid = isValid && len(reader.columnTable.regions) == 1+len(copiedFields) && reader.addGroupColumns(parts[groupFieldsPart])
	}
	return isValid && length > 0 && end == dataBytes
}

// loadIndex loads the index of a table that starts at offset, and returns its end.
func (reader *Reader) loadIndex(encoded []byte, offset uint32) (end uint32, isValid bool) {
	index := indexDecoder{isValid: true}
	if !index.decodeBlock(reader, encoded, firstRegionField+1) {
		return 0, false
	}
	reader.columnCounts = index.decodeField(columnCountField, 0)[1:]
	for field := firstRegionField; field < len(index.Fields); field++ {
		offsets := index.accumulateField(field, offset)
		reader.regions, offset = append(reader.regions, region{offsets: offsets}), offsets[index.Len()]
	}
	return offset, index.isValid
}

// indexDecoder reads the integer fields of an index. A failure clears isValid.
type indexDecoder struct {
	block.Rows
	isValid bool
}

// decodeBlock decodes an index with at least minFieldCount fields, and sets the keys and row counts of reader.
func (index *indexDecoder) decodeBlock(reader *Reader, encoded []byte, minFieldCount int) bool {
	if block.Decode(&index.Rows, encoded) != nil {
		return false
	}
	if index.Len() == 0 {
		index.Fields = make([]block.Vector, minFieldCount)
	}
	if len(index.Fields) < minFieldCount {
		return false
	}
	reader.firstKeys, reader.lastKeys, reader.rowCounts = index.Keys, index.Fields[lastKeyField], index.accumulateField(rowCountField, 0)
	return true
}

// decodeField returns 0 and then, for each block, 32 bits of a field from bit shift on.
func (index *indexDecoder) decodeField(field int, shift uint) []uint32 {
	values := make([]uint32, index.Len()+1)
	data, _, isUniform := index.Fields[field].GetUniform()
	index.isValid = index.isValid && isUniform && len(data) == 8*index.Len()
	for row := 0; index.isValid && row < index.Len(); row++ {
		values[row+1] = uint32(binary.BigEndian.Uint64(data[8*row:]) >> shift)
	}
	return values
}

// accumulateField returns base and then its running sums with a field.
func (index *indexDecoder) accumulateField(field int, base uint32) []uint32 {
	sums := index.decodeField(field, 0)
	for row := range sums {
		base += sums[row]
		sums[row] = base
	}
	index.isValid = index.isValid && slices.IsSorted(sums)
	return sums
}

func readExtent(readAt func([]byte, int64) (int, error), buffer []byte, start, end int64) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(end-start))[:end-start]
	if readCount, err := readAt(buffer, start); readCount < len(buffer) {
		if err == io.EOF {
			err = block.ErrCorrupt
		}
		return nil, fmt.Errorf("read segment bytes [%d, %d): %w", start, end, err)
	}
	return buffer, nil
}
