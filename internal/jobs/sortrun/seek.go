package sortrun

import (
	"encoding/binary"
	"fmt"

	"rangefill/internal/encoding/block"
)

// A seek index is a block with one row per seek point. The key is the first key of a block of the
// slice. The field is that block's offset in the slice and the digest of all earlier keys.
const (
	seekFieldBytes = 24
	// Points are at least minSeekIntervalBytes, seekBytesPerKeyByte key lengths and
	// 1/seekOffsetDivisor of their offset apart, which bounds the size of an index.
	minSeekIntervalBytes = 2 << 10
	seekBytesPerKeyByte  = 32
	seekOffsetDivisor    = 128
	// A slice with fewer points is read whole.
	minSeekPointCount = 4
)

// seekIndexWriter builds the seek indexes of one run.
type seekIndexWriter struct {
	encoded    []byte
	points     block.Rows
	lastOffset uint64
}

func (writer *seekIndexWriter) reset() {
	writer.encoded, writer.lastOffset = writer.encoded[:0], 0
	writer.points.Reset()
}

func (writer *seekIndexWriter) addBlock(firstKey []byte, offset uint64, preceding Digest) {
	if offset-writer.lastOffset < max(minSeekIntervalBytes, seekBytesPerKeyByte*uint64(len(firstKey)), offset/seekOffsetDivisor) {
		return
	}
	field := make([]byte, 0, seekFieldBytes)
	for _, value := range [...]uint64{offset, preceding.RowCount, preceding.Checksum} {
		field = binary.BigEndian.AppendUint64(field, value)
	}
	writer.points.AppendRow(firstKey, [][]byte{field})
	writer.lastOffset = offset
}

// finishSlice returns the extent of the slice's index within encoded.
func (writer *seekIndexWriter) finishSlice() (offset, length uint64) {
	offset = uint64(len(writer.encoded))
	if writer.points.Len() >= minSeekPointCount {
		writer.encoded = block.Encode(writer.encoded, &writer.points)
	}
	writer.points.Reset()
	writer.lastOffset = 0
	return offset, uint64(len(writer.encoded)) - offset
}

// SeekIndex divides a slice into sections that can be read and verified separately.
type SeekIndex struct {
	slice  Slice
	points block.Rows
}

// Decode replaces the index with that of slice, which is stored in data.
func (index *SeekIndex) Decode(slice Slice, data []byte) error {
	index.slice = slice
	if err := block.Decode(&index.points, data); err != nil {
		return err
	}
	if fields := index.points.Fields; len(fields) != 1 || fields[0].GetSizeBytes() != seekFieldBytes*index.points.Len() {
		return fmt.Errorf("%w: a seek index has %d fields in %d bytes", block.ErrCorrupt, len(fields), index.points.GetSizeBytes())
	}
	return nil
}

// getPrefix returns the first sectionCount sections.
func (index *SeekIndex) getPrefix(sectionCount int) Slice {
	switch sectionCount {
	case 0:
		return Slice{}
	case index.points.Len() + 1:
		return index.slice
	}
	field := index.points.Fields[0].At(sectionCount - 1)
	return Slice{Length: binary.BigEndian.Uint64(field), Digest: Digest{binary.BigEndian.Uint64(field[8:]), binary.BigEndian.Uint64(field[16:])}}
}

func (index *SeekIndex) joinSections(first, end int) Slice {
	before, through := index.getPrefix(first), index.getPrefix(end)
	return Slice{
		Offset: index.slice.Offset + before.Length, Length: through.Length - before.Length,
		Digest: Digest{through.RowCount - before.RowCount, through.Checksum - before.Checksum},
	}
}

// ClipSlice returns the sections that hold all keys in [startKey, endKey), which must not be empty.
func (index *SeekIndex) ClipSlice(startKey, endKey []byte) Slice {
	first, _ := index.points.Keys.Search(startKey)
	last, _ := index.points.Keys.Search(endKey)
	return index.joinSections(first, last+1)
}

// ListSections yields every section but the first, with its first key.
func (index *SeekIndex) ListSections(yield func(firstKey []byte, section Slice) bool) {
	for point := range index.points.Len() {
		if !yield(index.points.Keys.At(point), index.joinSections(point+1, point+2)) {
			return
		}
	}
}
