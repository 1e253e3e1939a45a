// Package sortrun sorts index entries into runs and merges runs. It performs no I/O of its own.
//
// A run is a manifest with one fixed-size entry per partition, one slice per partition, and the
// seek indexes of the large slices. A slice is a sequence of blocks, each preceded by a header.
// A run may be cut into stripes of adjacent partitions, each of which has that format.
//
// Invariants:
//   - Partition i holds the keys in [boundaries[i-1], boundaries[i]); the first and the last are unbounded.
//   - Slices are contiguous, so adjacent slices read as one sorted stream.
//   - A Digest depends only on the multiset of keys.
package sortrun

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"rangefill/internal/encoding/block"
)

const (
	// formatVersion seeds the manifest's checksums, so a run of another format is recomputed like a corrupt one.
	formatVersion = 4
	// An entry is the offsets of the slice and of its seek index, their lengths (4 bytes each), the
	// row count and the checksum (8 bytes each), and a CRC-32 of those.
	manifestEntryBytes = 36
	// A header is the block's length (4 bytes), the Digest.Checksum of its keys (8 bytes), and a CRC-32 of those.
	blockHeaderBytes = 16
	// SliceOverheadBytes is about what a slice takes beside its keys: its manifest entry and the header of one more block.
	SliceOverheadBytes = manifestEntryBytes + blockHeaderBytes + 60
	// A merge holds one decoded block per source.
	maxBlockRowCount = 256
	maxBlockBytes    = 16 << 10
)

// Digest summarizes a multiset of keys.
type Digest struct {
	RowCount uint64
	Checksum uint64
}

// AddKeys adds keys to the multiset.
func (digest *Digest) AddKeys(keys *block.Vector) {
	digest.RowCount += uint64(keys.Len())
	digest.Checksum += keys.SumHashes()
}

// Add adds another multiset.
func (digest *Digest) Add(other Digest) {
	digest.RowCount += other.RowCount
	digest.Checksum += other.Checksum
}

// Slice locates one partition within a run.
type Slice struct {
	Offset, Length uint64
	Digest
	// IndexLength is 0 if the slice has no seek index.
	IndexOffset, IndexLength uint64
}

// JoinSlices returns adjacent slices as one. Only a single slice keeps its seek index.
func JoinSlices(adjacent []Slice) (joined Slice) {
	for position, slice := range adjacent {
		if position == 0 {
			joined = slice
			continue
		}
		joined.Length, joined.IndexLength = joined.Length+slice.Length, 0
		joined.Add(slice.Digest)
	}
	return joined
}

// LocateManifest returns the extent of the manifest entries of partitions [firstPartition, endPartition).
func LocateManifest(firstPartition, endPartition int) (offset, length uint64) {
	return uint64(firstPartition) * manifestEntryBytes, uint64(endPartition-firstPartition) * manifestEntryBytes
}

// DecodeManifest decodes consecutive manifest entries.
func DecodeManifest(data []byte) ([]Slice, error) {
	if len(data)%manifestEntryBytes != 0 {
		return nil, fmt.Errorf("%w: a manifest of %d bytes", block.ErrCorrupt, len(data))
	}
	slices := make([]Slice, len(data)/manifestEntryBytes)
	for index := range slices {
		entry := data[index*manifestEntryBytes:]
		if crc32.Update(formatVersion, crc32.IEEETable, entry[:32]) != binary.LittleEndian.Uint32(entry[32:]) {
			return nil, fmt.Errorf("%w: manifest entry %d fails its checksum", block.ErrCorrupt, index)
		}
		getField := func(field int) uint64 { return uint64(binary.LittleEndian.Uint32(entry[4*field:])) }
		slices[index] = Slice{
			Offset: getField(0), IndexOffset: getField(1), Length: getField(2), IndexLength: getField(3),
			Digest: Digest{binary.LittleEndian.Uint64(entry[16:]), binary.LittleEndian.Uint64(entry[24:])},
		}
	}
	return slices, nil
}

func (slice Slice) putManifestEntry(entry []byte) {
	for field, value := range [...]uint64{slice.Offset | slice.IndexOffset<<32, slice.Length | slice.IndexLength<<32, slice.RowCount, slice.Checksum} {
		binary.LittleEndian.PutUint64(entry[8*field:], value)
	}
	binary.LittleEndian.PutUint32(entry[32:], crc32.Update(formatVersion, crc32.IEEETable, entry[:32]))
}

// Stripe is the encoding of a run's partitions [FirstPartition, EndPartition).
type Stripe struct {
	FirstPartition, EndPartition int
	Data                         []byte
	Digest
}

// RunWriter builds a run in memory from sorted keys. Call Reset first.
type RunWriter struct {
	boundaries   [][]byte
	stripeLength int
	onStripe     func(Stripe)
	// The fields below describe the current stripe.
	firstPartition, endPartition int
	data                         []byte
	finished                     []Slice
	slice                        Slice
	seekIndex                    seekIndexWriter
	pending                      block.Rows
}

// Reset starts a run of len(boundaries)+1 partitions, overwriting buffer.
func (writer *RunWriter) Reset(buffer []byte, boundaries [][]byte) {
	writer.resetStriped(buffer, boundaries, len(boundaries)+1, nil)
}

// resetStriped is Reset for stripes of stripeLength partitions. onStripe receives each but the last once it is complete.
func (writer *RunWriter) resetStriped(buffer []byte, boundaries [][]byte, stripeLength int, onStripe func(Stripe)) {
	writer.boundaries, writer.stripeLength, writer.onStripe = boundaries, stripeLength, onStripe
	writer.pending.Reset()
	writer.startStripe(buffer[:0], 0)
}

func (writer *RunWriter) startStripe(buffer []byte, firstPartition int) {
	writer.firstPartition, writer.endPartition = firstPartition, min(firstPartition+writer.stripeLength, len(writer.boundaries)+1)
	writer.data = append(buffer, make([]byte, (writer.endPartition-firstPartition)*manifestEntryBytes)...)
	writer.finished, writer.slice = writer.finished[:0], Slice{Offset: uint64(len(writer.data))}
	writer.seekIndex.reset()
}

func (writer *RunWriter) getPartition() int { return writer.firstPartition + len(writer.finished) }

// AddKeys appends sorted keys that are not below any added earlier.
func (writer *RunWriter) AddKeys(keys *block.Vector) {
	if keys.Len() == 0 {
		return
	}
	rowsPerBlock := getRowsPerBlock(keys)
	for from := 0; from < keys.Len(); {
		end := keys.Len()
		if partition := writer.getPartition(); partition < len(writer.boundaries) {
			end, _ = keys.Search(writer.boundaries[partition])
		}
		for from < end {
			to := min(from+max(rowsPerBlock-writer.pending.Len(), 0), end)
			writer.pending.Keys.AppendRange(keys, from, to)
			if from = to; writer.pending.Len() >= rowsPerBlock {
				writer.flushBlock()
			}
		}
		if end < keys.Len() {
			writer.finishSlice()
		}
	}
}

func (writer *RunWriter) flushBlock() {
	if writer.pending.Len() == 0 {
		return
	}
	writer.seekIndex.addBlock(writer.pending.Keys.At(0), uint64(len(writer.data))-writer.slice.Offset, writer.slice.Digest)
	var digest Digest
	digest.AddKeys(&writer.pending.Keys)
	writer.slice.Add(digest)
	writer.data = appendBlock(writer.data, &writer.pending, digest.Checksum)
	writer.pending.Reset()
}

// appendBlock appends rows to a slice.
func appendBlock(slice []byte, rows *block.Rows, keyChecksum uint64) []byte {
	start := len(slice)
	slice = block.Encode(append(slice, make([]byte, blockHeaderBytes)...), rows)
	header := slice[start:]
	binary.LittleEndian.PutUint32(header, uint32(len(header)-blockHeaderBytes))
	binary.LittleEndian.PutUint64(header[4:], keyChecksum)
	binary.LittleEndian.PutUint32(header[12:], crc32.ChecksumIEEE(header[:12]))
	return slice
}

func decodeBlockHeader(header []byte) (length int, keyChecksum uint64, err error) {
	if crc32.ChecksumIEEE(header[:12]) != binary.LittleEndian.Uint32(header[12:]) {
		return 0, 0, fmt.Errorf("%w: a block header fails its checksum", block.ErrCorrupt)
	}
	return int(binary.LittleEndian.Uint32(header)), binary.LittleEndian.Uint64(header[4:]), nil
}

func getRowsPerBlock(keys *block.Vector) int {
	return min(keys.EstimateCount(maxBlockBytes), maxBlockRowCount)
}

func (writer *RunWriter) finishSlice() {
	writer.flushBlock()
	end := uint64(len(writer.data))
	writer.slice.Length = end - writer.slice.Offset
	writer.slice.IndexOffset, writer.slice.IndexLength = writer.seekIndex.finishSlice()
	writer.finished, writer.slice = append(writer.finished, writer.slice), Slice{Offset: end}
	if partition := writer.getPartition(); partition == writer.endPartition && partition <= len(writer.boundaries) {
		stripe := writer.finishStripe()
		writer.startStripe(stripe.Data[len(stripe.Data):], partition)
		writer.onStripe(stripe)
	}
}

func (writer *RunWriter) finishStripe() Stripe {
	stripe := Stripe{FirstPartition: writer.firstPartition, EndPartition: writer.endPartition}
	for position, slice := range writer.finished {
		slice.IndexOffset += uint64(len(writer.data))
		slice.putManifestEntry(writer.data[position*manifestEntryBytes:])
		stripe.Add(slice.Digest)
	}
	stripe.Data, writer.data = append(writer.data, writer.seekIndex.encoded...), nil
	return stripe
}

// Finish returns the last stripe, which after Reset is the whole run.
func (writer *RunWriter) Finish() Stripe {
	for writer.getPartition() <= len(writer.boundaries) {
		writer.finishSlice()
	}
	return writer.finishStripe()
}
