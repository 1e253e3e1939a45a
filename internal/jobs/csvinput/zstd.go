package csvinput

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	// smallWindowBytes fits in the memory of a subtask, and covers the levels up to 19.
	smallWindowBytes = 8 << 20
	// maxWindowBytes is also the limit of `zstd -d` without a flag.
	maxWindowBytes = 128 << 20
)

var errWindowTooLarge = fmt.Errorf("the zstd window exceeds %d MiB; pipe the file to /dev/stdin, or compress it with at most --long=27", maxWindowBytes>>20)

// zstdReader decodes a file with a small window. If a frame needs a large one, it calls OnLargeRecord and starts again.
type zstdReader struct {
	reader  *Reader
	source  *rangeReader
	stored  *bufio.Reader
	decoder *zstd.Decoder
	// reserveMemory is OnLargeRecord for the caller's locks.
	reserveMemory func(ctx context.Context) error
	// offset counts the bytes that Read has returned.
	offset int64
}

// Without concurrency, a decoder has no goroutine and needs no Close.
func newZstdDecoder(windowBytes uint64) *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(windowBytes)) // The options are valid.
	return decoder
}

func (stream *zstdReader) Read(buffer []byte) (int, error) {
	if stream.decoder == nil {
		if stream.decoder = stream.reader.largeDecoder; stream.decoder == nil {
			stream.decoder = newZstdDecoder(smallWindowBytes)
		}
		if err := stream.decoder.Reset(stream.stored); err != nil {
			return 0, err
		}
		if _, err := io.CopyN(io.Discard, stream.decoder, stream.offset); err == io.EOF {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
	}
	byteCount, err := stream.decoder.Read(buffer)
	stream.offset += int64(byteCount)
	switch {
	case !errors.Is(err, zstd.ErrWindowSizeExceeded) && !errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return byteCount, err
	case byteCount > 0:
		return byteCount, nil // The decoder repeats its error.
	case stream.decoder == stream.reader.largeDecoder:
		return 0, errWindowTooLarge
	}
	stream.source.closeBody()
	if stream.source.err == nil {
		stream.source.err = stream.reserveMemory(stream.source.ctx)
	}
	if stream.source.err != nil {
		return 0, stream.source.err
	}
	stream.source.offset, stream.decoder, stream.reader.largeDecoder = 0, nil, newZstdDecoder(maxWindowBytes)
	stream.stored.Reset(stream.source)
	return stream.Read(buffer)
}
