package csvinput

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"rangefill/internal/rpc/pb"
)

const (
	// smallWindowBytes fits in the memory of a subtask, and covers the levels up to 19.
	smallWindowBytes = 8 << 20
	// maxWindowBytes is also the limit of `zstd -d` without a flag.
	maxWindowBytes = 128 << 20
)

var errWindowTooLarge = fmt.Errorf("the zstd window exceeds %d MiB; pipe the file to /dev/stdin, or compress it with at most --long=27", maxWindowBytes>>20)

// zstdReader decodes one frame at a time, and keeps the starts of some. It calls OnLargeRecord before a frame with a large window.
type zstdReader struct {
	reader  *Reader
	source  *rangeReader
	stored  *bufio.Reader
	points  *decoderPoints
	decoder *zstd.Decoder
	// frame is nil between frames.
	frame *frameReader
	// reserveMemory is OnLargeRecord for the caller's locks.
	reserveMemory func(ctx context.Context) error
	// offset counts the bytes that Read has returned.
	offset int64
	err    error
}

// Without concurrency, a decoder has no goroutine and needs no Close.
func newZstdDecoder(windowBytes uint64) *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(windowBytes)) // The options are valid.
	return decoder
}

func (stream *zstdReader) Read(buffer []byte) (byteCount int, _ error) {
	for byteCount == 0 && len(buffer) > 0 && stream.err == nil {
		if stream.frame == nil {
			stream.err = stream.startFrame()
			continue
		}
		byteCount, stream.err = stream.decoder.Read(buffer)
		if stream.offset += int64(byteCount); stream.err == io.EOF {
			if stream.err = io.ErrUnexpectedEOF; stream.frame.isEnded() {
				stream.frame, stream.err = nil, nil
			}
		}
	}
	return byteCount, stream.err
}

// startFrame passes over a skippable frame, and returns io.EOF at the end of the file.
func (stream *zstdReader) startFrame() error {
	start, err := stream.stored.Peek(zstd.HeaderMaxSize)
	if len(start) == 0 {
		return err
	}
	var header zstd.Header
	if err := header.Decode(start); err != nil {
		return err
	}
	if header.Skippable {
		_, err := stream.stored.Discard(header.HeaderSize + int(header.SkippableSize))
		return requireMoreBytes(err)
	}
	if stream.points.isPointDue(stream.offset) {
		*stream.points = append(*stream.points, &pb.ResumePoint{DecodedOffset: stream.offset, StoredBitOffset: 8 * (stream.source.offset - int64(stream.stored.Buffered()))})
	}
	if header.SingleSegment {
		header.WindowSize = header.FrameContentSize
	}
	if err := stream.chooseDecoder(header.WindowSize); err != nil {
		return err
	}
	stream.frame = &frameReader{stored: stream.stored, remainingBytes: header.HeaderSize, hasChecksum: header.HasCheckSum}
	return stream.decoder.Reset(stream.frame)
}

func (stream *zstdReader) chooseDecoder(windowBytes uint64) error {
	reader, source := stream.reader, stream.source
	if windowBytes > maxWindowBytes {
		return errWindowTooLarge
	}
	if windowBytes > smallWindowBytes && reader.largeDecoder == nil {
		// The request would time out during the wait. The next read starts another.
		if source.closeBody(); source.err == nil {
			source.err = stream.reserveMemory(source.ctx)
		}
		if source.err != nil {
			return source.err
		}
		reader.largeDecoder = newZstdDecoder(maxWindowBytes)
	}
	if stream.decoder = cmp.Or(reader.largeDecoder, stream.decoder); stream.decoder == nil {
		stream.decoder = newZstdDecoder(smallWindowBytes)
	}
	return nil
}

func requireMoreBytes(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// frameReader ends with one frame (RFC 8878, section 3.1.1), of which it parses only the headers of the blocks.
type frameReader struct {
	stored *bufio.Reader
	// remainingBytes precede the next block, or the end of the frame if hasLastBlock.
	remainingBytes            int
	hasChecksum, hasLastBlock bool
}

func (frame *frameReader) isEnded() bool { return frame.hasLastBlock && frame.remainingBytes == 0 }

func (frame *frameReader) Read(buffer []byte) (int, error) {
	const blockHeaderBytes, checksumBytes, runLengthBlockType = 3, 4, 1
	if frame.isEnded() {
		return 0, io.EOF
	}
	if frame.remainingBytes == 0 {
		encoded, err := frame.stored.Peek(blockHeaderBytes)
		if err != nil {
			return 0, requireMoreBytes(err)
		}
		header := int(encoded[0]) | int(encoded[1])<<8 | int(encoded[2])<<16
		if frame.remainingBytes = blockHeaderBytes + header>>3; header>>1&3 == runLengthBlockType {
			frame.remainingBytes = blockHeaderBytes + 1
		}
		if frame.hasLastBlock = header&1 == 1; frame.hasLastBlock && frame.hasChecksum {
			frame.remainingBytes += checksumBytes
		}
	}
	byteCount, err := frame.stored.Read(buffer[:min(len(buffer), frame.remainingBytes)])
	frame.remainingBytes -= byteCount
	return byteCount, requireMoreBytes(err)
}
