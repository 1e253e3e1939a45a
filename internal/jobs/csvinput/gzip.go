package csvinput

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"rangefill/internal/rpc/pb"
)

// resumeIntervalBytes is about the most text that a reader decodes again after a resume point.
const resumeIntervalBytes = 1 << 20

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
	// points ascend, and have neither a record nor a compressed window. Read has not yet reached pendingPoint.
	points       []*pb.GzipResumePoint
	pendingPoint *pb.GzipResumePoint
	// lastPointOffset is the DecodedOffset of the last point, or 0.
	lastPointOffset int64
	err             error
}

func (stream *gzipReader) startInflater(bitOffset int64, window []byte) {
	start := flate.InflateCheckpoint{UncompressedOffset: stream.offset, CompressedOffset: bitOffset / 8, BitOffset: uint8(bitOffset % 8), Window: window}
	stream.inflater = flate.NewReaderOpts(stream.stored, flate.WithResumeFrom(start), flate.WithEobCallback(func(end flate.InflateCheckpoint) {
		if stream.pendingPoint == nil && !end.Final && end.UncompressedOffset >= stream.lastPointOffset+resumeIntervalBytes {
			stream.addPendingPoint(end.UncompressedOffset, 8*end.CompressedOffset+int64(end.BitOffset), end.Window)
		}
	}))
}

func (stream *gzipReader) addPendingPoint(offset, bitOffset int64, window []byte) {
	stream.pendingPoint, stream.lastPointOffset = &pb.GzipResumePoint{DecodedOffset: offset, StoredBitOffset: bitOffset, Window: bytes.Clone(window)}, offset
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
	if stream.offset >= stream.lastPointOffset+resumeIntervalBytes {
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
		data, stream.points, stream.pendingPoint = data[length:], append(stream.points, point), nil
	}
	addBytes(data)
}

// findPoint returns the last point at or before offset, or nil, and drops the earlier ones.
func (stream *gzipReader) findPoint(offset int64) *pb.GzipResumePoint {
	for len(stream.points) > 1 && stream.points[1].DecodedOffset <= offset {
		stream.points = stream.points[1:]
	}
	if len(stream.points) == 0 || stream.points[0].DecodedOffset > offset {
		return nil
	}
	return stream.points[0]
}

// findGzipPoint returns the decoder's last state before the reader's position, or nil.
func (reader *Reader) findGzipPoint() *pb.GzipResumePoint {
	if reader.text == nil || reader.text.gzip == nil {
		return nil
	}
	if reader.text.isTranscoded {
		// No offset in the text is one in the decompressed bytes.
		reader.text.gzip.points = nil
		return nil
	}
	return reader.text.gzip.findPoint(reader.text.markBytes + reader.position.Offset)
}

// GetResumePoint returns a point for the start of the reader's next record, or nil.
func (reader *Reader) GetResumePoint() *pb.GzipResumePoint {
	point := reader.findGzipPoint().CloneVT()
	if point == nil || reader.isTextEnded && len(reader.unread) == 0 {
		return nil
	}
	point.FileIndex, point.Offset, point.LineCount = reader.position.FileIndex, reader.position.Offset, reader.position.LineCount
	point.Window = zstd.EncodeTo(nil, point.Window)
	return point
}

// selectResumePoint returns the last one in the file of start that does not follow it, or nil.
func (reader *Reader) selectResumePoint(start Position) (selected *pb.GzipResumePoint) {
	if reader.ListResumePoints == nil || start.Offset == 0 {
		return nil
	}
	for _, point := range reader.ListResumePoints() {
		if point.FileIndex == start.FileIndex && point.Offset <= start.Offset && point.Offset > selected.GetOffset() {
			selected = point
		}
	}
	return selected
}

// resumeGzip opens the reader's file at the record of point.
func (reader *Reader) resumeGzip(ctx context.Context, point *pb.GzipResumePoint) (err error) {
	state := point.CloneVT()
	if state.Window, err = zstd.DecodeTo(nil, point.Window); err != nil {
		return err
	}
	source := &rangeReader{ctx: ctx, file: reader.input.Files[point.FileIndex], offset: point.StoredBitOffset / 8, requestBytes: detectionBytes}
	stream := &gzipReader{
		source: source, stored: bufio.NewReaderSize(source, readBufferBytes), offset: point.DecodedOffset, memberChecksum: point.MemberChecksum, memberBytes: point.MemberBytes,
		points: []*pb.GzipResumePoint{state}, lastPointOffset: point.DecodedOffset,
	}
	stream.startInflater(point.StoredBitOffset, state.Window)
	reader.text = &textReader{source: source, decoded: stream, gzip: stream, textFormat: reader.layout.textFormat}
	reader.position.Offset, reader.position.LineCount = point.Offset, point.LineCount
	if _, err := io.CopyN(io.Discard, stream, reader.text.markBytes+point.Offset-point.DecodedOffset); err != nil {
		return reader.text.convertError(err)
	}
	return nil
}
