package block

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A compressed column is uvarint(the length of another column's payload) and a Zstandard frame of that payload.
const (
	// Smaller payloads do not pay for the frame's tables.
	minCompressedBytes, minCompressedBytesPerRow = 1 << 10, 8
	// maxCompressedBytes bounds the allocation that a corrupt length can cause.
	maxCompressedBytes = 1 << 20
)

// The constructors fail only for invalid options.
var (
	compressorPool = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(64<<10), zstd.WithAllLitEntropyCompression(true))
		return compressor
	}}
	decompressorPool = sync.Pool{New: func() any {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxCompressedBytes))
		return decompressor
	}}
)

// compressPayload replaces codec.payload, which holds rowCount values, if that saves a fifth of it.
func (codec *columnCodec) compressPayload(rowCount int) {
	length := len(codec.payload)
	if length < max(minCompressedBytes, minCompressedBytesPerRow*rowCount) || length > maxCompressedBytes {
		return
	}
	compressor := compressorPool.Get().(*zstd.Encoder)
	defer compressorPool.Put(compressor)
	codec.converted = compressor.EncodeAll(codec.payload, binary.AppendUvarint(append(codec.converted[:0], encodingCompressed), uint64(length)))
	if 5*len(codec.converted) <= 4*length {
		codec.payload, codec.converted = codec.converted, codec.payload
	}
}

// decompressPayload returns payload unless it is compressed, and nil if it is corrupt.
func (codec *columnCodec) decompressPayload(payload []byte) []byte {
	if len(payload) == 0 || payload[0] != encodingCompressed {
		return payload
	}
	length, lengthBytes := binary.Uvarint(payload[1:])
	if lengthBytes <= 0 || length > maxCompressedBytes {
		return nil
	}
	decompressor := decompressorPool.Get().(*zstd.Decoder)
	defer decompressorPool.Put(decompressor)
	var err error
	if codec.converted, err = decompressor.DecodeAll(payload[1+lengthBytes:], slices.Grow(codec.converted[:0], int(length)+PaddingBytes)); err != nil || len(codec.converted) != int(length) {
		return nil
	}
	return codec.converted
}
