package backupformat

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"runtime"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

const (
	maxBlockRowCount = 4096
	maxBlockBytes    = 512 << 10
	// maxDecodedBlockBytes is far above a block that ends with the largest row.
	maxDecodedBlockBytes = 4 * keys.MaxValueBytes
)

// The constructors fail only for invalid options. Both results are safe for concurrent use.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(runtime.NumCPU()),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(maxBlockBytes), zstd.WithAllLitEntropyCompression(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(runtime.NumCPU()), zstd.WithDecoderMaxMemory(maxDecodedBlockBytes))
		return decompressor
	})
)

// appendCanonicalRow appends a form of a row that depends neither on its keyspace nor on its block.
func appendCanonicalRow(destination []byte, rows *block.Rows, row int) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(rows.Fields)))
	return rows.AppendTuple(keys.AppendField(destination, rows.Keys.At(row)[keys.PrefixLength:]), row)
}

// MakeEndKey returns the end of an extent in a keyspace.
func MakeEndKey(keyspaceID uint32, extent *pb.BackupExtent) []byte {
	if len(extent.GetEndSuffix()) == 0 {
		return keys.MakeKeyspaceSpan(keyspaceID).EndKey
	}
	return append(keys.AppendPrefix(nil, keyspaceID), extent.EndSuffix...)
}

// SkipExtents returns the extents of a table that end after key, in the keyspace of key.
func SkipExtents(extents []*pb.BackupExtent, key []byte) []*pb.BackupExtent {
	return extents[sort.Search(len(extents), func(index int) bool {
		return bytes.Compare(MakeEndKey(keys.GetKeyspaceID(key), extents[index]), key) > 0
	}):]
}

// ExtentWriter encodes rows in key order, which all have the same number of fields.
type ExtentWriter struct {
	extent  *pb.BackupExtent
	digest  hash.Hash
	data    []byte
	pending block.Rows
	// canonical holds the canonical form of pending.
	canonical, encoded, compressed []byte
}

// Reset starts an extent. It must precede the first use.
func (writer *ExtentWriter) Reset() {
	writer.extent, writer.digest, writer.data, writer.canonical = &pb.BackupExtent{}, sha256.New(), writer.data[:0], writer.canonical[:0]
	writer.pending.Reset()
}

// GetRowCount returns the number of rows since Reset.
func (writer *ExtentWriter) GetRowCount() uint64 { return writer.extent.RowCount }

// AddRows copies the rows from firstRow on, until endRow or until isFull is true for the extent so far. It returns the next row.
func (writer *ExtentWriter) AddRows(rows *block.Rows, firstRow, endRow int, isFull func(*pb.BackupExtent) bool) (nextRow int) {
	pending, extent := &writer.pending, writer.extent
	isBlockFull := func() bool {
		return pending.Len()+nextRow-firstRow >= maxBlockRowCount || len(writer.canonical) >= maxBlockBytes
	}
	for nextRow = firstRow; nextRow < endRow && !isFull(extent); {
		for ; nextRow < endRow && !isFull(extent) && !isBlockFull(); nextRow++ {
			previousBytes := len(writer.canonical)
			writer.canonical = appendCanonicalRow(writer.canonical, rows, nextRow)
			extent.RowCount, extent.CanonicalBytes = extent.RowCount+1, extent.CanonicalBytes+uint64(len(writer.canonical)-previousBytes)
		}
		pending.AppendRange(rows, firstRow, nextRow)
		if firstRow = nextRow; isBlockFull() {
			writer.finishBlock()
		}
	}
	return nextRow
}

func (writer *ExtentWriter) finishBlock() {
	writer.digest.Write(writer.canonical)
	writer.encoded = block.EncodeSorted(writer.encoded[:0], &writer.pending)
	writer.compressed = getCompressor().EncodeAll(writer.encoded, writer.compressed[:0])
	writer.data, writer.canonical = keys.AppendField(writer.data, writer.compressed), writer.canonical[:0]
	writer.pending.Reset()
}

// FinishExtent appends the rows, of which there is at least one, to file. It returns their extent without an end or a path, and calls Reset.
func (writer *ExtentWriter) FinishExtent(file []byte) ([]byte, *pb.BackupExtent) {
	defer writer.Reset()
	if writer.pending.Len() > 0 {
		writer.finishBlock()
	}
	extent := writer.extent
	extent.Digest, extent.Offset, extent.SizeBytes, extent.Checksum = writer.digest.Sum(nil), uint64(len(file)), uint64(len(writer.data)), segment.Checksum(writer.data)
	return append(file, writer.data...), extent
}

// ExtentReader decodes the blocks of one extent.
type ExtentReader struct {
	fileURL string
	// frames are the compressed blocks that have not been read.
	frames  [][]byte
	encoded []byte
}

// OpenExtent reads a whole extent into memory.
func (collection Collection) OpenExtent(ctx context.Context, extent *pb.BackupExtent) (*ExtentReader, error) {
	data, err := collection.readFile(ctx, extent.FilePath, extent.Offset, extent.SizeBytes)
	if err != nil {
		return nil, collection.nameFile(extent.FilePath, err)
	}
	reader := &ExtentReader{fileURL: collection.MakeURL(extent.FilePath)}
	if checksum := segment.Checksum(data); checksum != extent.Checksum {
		return nil, reader.reportDamage(fmt.Errorf("%d bytes at offset %d have checksum=%08x (expected %08x)", extent.SizeBytes, extent.Offset, checksum, extent.Checksum))
	}
	if reader.frames, err = keys.SplitTuple(nil, data); err != nil {
		return nil, reader.reportDamage(err)
	}
	return reader, nil
}

func (reader *ExtentReader) reportDamage(cause error) error {
	return fmt.Errorf("%s: %w: %w", reader.fileURL, ErrDamaged, cause)
}

// ReadBlock replaces rows with the next block, or returns io.EOF. The keyspace id of its keys is arbitrary.
func (reader *ExtentReader) ReadBlock(rows *block.Rows) (err error) {
	if len(reader.frames) == 0 {
		return io.EOF
	}
	if reader.encoded, err = getDecompressor().DecodeAll(reader.frames[0], reader.encoded[:0]); err == nil {
		err = block.Decode(rows, reader.encoded)
	}
	if reader.frames = reader.frames[1:]; err != nil {
		return reader.reportDamage(err)
	}
	return nil
}
