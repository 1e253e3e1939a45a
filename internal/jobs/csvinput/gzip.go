package csvinput

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"

	"rangefill/internal/rpc/pb"
)

// gzipReader is gzip.Reader, and keeps the decoder's state at some ends of blocks.
type gzipReader struct {
	source *rangeReader
	stored *bufio.Reader
	// header only parses the header of each member.
	header gzip.Reader
	// inflater is nil between members.
	inflater io.Reader
	// offset counts the bytes that Read has returned. The others describe those of the current member.
	offset                      int64
	memberChecksum, memberBytes uint32
	points                      *decoderPoints
	// Read has not yet reached pendingPoint.
	pendingPoint *pb.ResumePoint
	err          error
}

func (stream *gzipReader) startInflater(bitOffset int64, window []byte) {
	start := flate.InflateCheckpoint{UncompressedOffset: stream.offset, CompressedOffset: bitOffset / 8, BitOffset: uint8(bitOffset % 8), Window: window}
	stream.inflater = flate.NewReaderOpts(stream.stored, flate.WithResumeFrom(start), flate.WithEobCallback(func(end flate.InflateCheckpoint) {
		if stream.pendingPoint == nil && !end.Final && stream.points.isPointDue(end.UncompressedOffset) {
			stream.addPendingPoint(end.UncompressedOffset, 8*end.CompressedOffset+int64(end.BitOffset), end.Window)
		}
	}))
}

func (stream *gzipReader) addPendingPoint(offset, bitOffset int64, window []byte) {
	stream.pendingPoint = &pb.ResumePoint{DecodedOffset: offset, StoredBitOffset: bitOffset, Window: bytes.Clone(window)}
}

func (stream *gzipReader) Read(buffer []byte) (byteCount int, _ error) {
	for byteCount == 0 && len(buffer) > 0 && stream.err == nil {
		if stream.inflater == nil {
			stream.err = stream.startMember()
			continue
		}
		byteCount, stream.err = stream.inflater.Read(buffer)
		if stream.recordBytes(buffer[:byteCount]); stream.err == io.EOF {
			stream.err = stream.finishMember()
		}
	}
	return byteCount, stream.err
}

// startMember returns io.EOF at the end of the file.
func (stream *gzipReader) startMember() error {
	if err := stream.header.Reset(stream.stored); err != nil {
		return err
	}
	bitOffset := 8 * (stream.source.offset - int64(stream.stored.Buffered()))
	// Each member may have only its final block.
	if stream.points.isPointDue(stream.offset) {
		stream.addPendingPoint(stream.offset, bitOffset, nil)
	}
	stream.startInflater(bitOffset, nil)
	return nil
}

func (stream *gzipReader) finishMember() error {
	var trailer [8]byte
	if _, err := io.ReadFull(stream.stored, trailer[:]); err != nil {
		return io.ErrUnexpectedEOF // textReader reports the error of a request instead.
	}
	if binary.LittleEndian.Uint32(trailer[:]) != stream.memberChecksum || binary.LittleEndian.Uint32(trailer[4:]) != stream.memberBytes {
		return gzip.ErrChecksum
	}
	stream.inflater, stream.memberChecksum, stream.memberBytes = nil, 0, 0
	return nil
}

func (stream *gzipReader) recordBytes(data []byte) {
	addBytes := func(part []byte) {
		stream.offset, stream.memberBytes = stream.offset+int64(len(part)), stream.memberBytes+uint32(len(part))
		stream.memberChecksum = crc32.Update(stream.memberChecksum, crc32.IEEETable, part)
	}
	if point := stream.pendingPoint; point != nil && point.DecodedOffset <= stream.offset+int64(len(data)) {
		length := point.DecodedOffset - stream.offset
		addBytes(data[:length])
		point.MemberChecksum, point.MemberBytes = stream.memberChecksum, stream.memberBytes
		data, *stream.points, stream.pendingPoint = data[length:], append(*stream.points, point), nil
	}
	addBytes(data)
}
