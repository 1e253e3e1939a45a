package csvinput

// A pb.ResumePoint leads from a state of the decompressor to a start of a character, and from there to a record.

import (
	"bufio"
	"context"
	"io"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/transform"

	"rangefill/internal/rpc/pb"
)

const (
	// resumeIntervalBytes is the least text between two states of a decompressor.
	resumeIntervalBytes = 1 << 20
	// characterIntervalBytes is the least text between two recorded starts of characters.
	characterIntervalBytes = 64 << 10
)

// decoderPoints are states of a decompressor. They ascend, and have neither a record nor a compressed window.
type decoderPoints []*pb.ResumePoint

func (points *decoderPoints) isPointDue(decodedOffset int64) bool {
	if count := len(*points); count > 0 {
		decodedOffset -= (*points)[count-1].DecodedOffset
	}
	return decodedOffset >= resumeIntervalBytes
}

// findLastElement returns the last element that isReached accepts, and drops the earlier ones.
func findLastElement[Element any](elements *[]Element, isReached func(Element) bool) (last Element, isFound bool) {
	for len(*elements) > 1 && isReached((*elements)[1]) {
		*elements = (*elements)[1:]
	}
	if len(*elements) == 0 || !isReached((*elements)[0]) {
		return last, false
	}
	return (*elements)[0], true
}

// characterStart has an offset in the text, and the matching one in the decompressed bytes.
type characterStart struct{ offset, decodedOffset int64 }

// transcoder records some starts of characters.
type transcoder struct {
	transform.Transformer
	// hasShiftState means that only the start of the text has a known state.
	hasShiftState bool
	next          characterStart
	starts        []characterStart
}

func (decoder *transcoder) Transform(output, input []byte, isEnd bool) (outputBytes, inputBytes int, err error) {
	outputBytes, inputBytes, err = decoder.Transformer.Transform(output, input, isEnd)
	decoder.next = characterStart{decoder.next.offset + int64(outputBytes), decoder.next.decodedOffset + int64(inputBytes)}
	if !decoder.hasShiftState && decoder.next.offset >= decoder.starts[len(decoder.starts)-1].offset+characterIntervalBytes {
		decoder.starts = append(decoder.starts, decoder.next)
	}
	return outputBytes, inputBytes, err
}

// startTranscoder makes the text that of decompressed, which is at start.
func (text *textReader) startTranscoder(decompressed io.Reader, start characterStart) {
	if text.decoded = decompressed; text.encoding != nil {
		name, _ := htmlindex.Name(text.encoding) // Every encoding of a file has one.
		text.transcoder = &transcoder{Transformer: text.encoding.NewDecoder(), hasShiftState: name == "iso-2022-jp", next: start, starts: []characterStart{start}}
		text.decoded = transform.NewReader(decompressed, text.transcoder)
	}
}

// findResumeState returns the last states before the reader's position, and frees the earlier ones. point is nil if it has none.
func (reader *Reader) findResumeState() (point *pb.ResumePoint, start characterStart) {
	text, offset := reader.text, reader.position.Offset
	if text == nil || text.isSeekable {
		return nil, start
	}
	if start = (characterStart{offset, text.markBytes + offset}); text.transcoder != nil {
		start, _ = findLastElement(&text.transcoder.starts, func(start characterStart) bool { return start.offset <= offset })
	}
	if text.compression == compressionNone {
		return &pb.ResumePoint{StoredBitOffset: 8 * start.decodedOffset, DecodedOffset: start.decodedOffset}, start
	}
	point, _ = findLastElement((*[]*pb.ResumePoint)(&text.points), func(point *pb.ResumePoint) bool { return point.DecodedOffset <= start.decodedOffset })
	return point, start
}

// GetResumePoint returns a point for the start of the reader's next record, or nil.
func (reader *Reader) GetResumePoint() *pb.ResumePoint {
	point, start := reader.findResumeState()
	if point == nil || reader.isTextEnded && len(reader.unread) == 0 {
		return nil
	}
	point = point.CloneVT()
	point.FileIndex, point.Offset, point.LineCount = reader.position.FileIndex, reader.position.Offset, reader.position.LineCount
	point.CharacterOffset, point.CharacterDecodedOffset = start.offset, start.decodedOffset
	point.Window = zstd.EncodeTo(nil, point.Window)
	return point
}

// selectResumePoint returns the last one in the file of start that does not follow it, or nil.
func (reader *Reader) selectResumePoint(start Position) (selected *pb.ResumePoint) {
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

// resumeFile opens the reader's file at the record of point.
func (reader *Reader) resumeFile(ctx context.Context, point *pb.ResumePoint) (err error) {
	state := point.CloneVT()
	if state.Window, err = zstd.DecodeTo(nil, point.Window); err != nil {
		return err
	}
	source := &rangeReader{ctx: ctx, file: reader.input.Files[point.FileIndex], offset: point.StoredBitOffset / 8, requestBytes: detectionBytes}
	text := &textReader{source: source, points: decoderPoints{state}, textFormat: reader.layout.textFormat}
	reader.text, reader.position.Offset, reader.position.LineCount = text, point.Offset, point.LineCount
	stored := bufio.NewReaderSize(source, readBufferBytes)
	var decompressed io.Reader = stored
	switch text.compression {
	case compressionGzip:
		stream := &gzipReader{source: source, stored: stored, points: &text.points, offset: point.DecodedOffset, memberChecksum: point.MemberChecksum, memberBytes: point.MemberBytes}
		stream.startInflater(point.StoredBitOffset, state.Window)
		decompressed = stream
	case compressionZstd:
		decompressed = &zstdReader{reader: reader, source: source, stored: stored, points: &text.points, reserveMemory: reader.reserveMemory, offset: point.DecodedOffset}
	}
	if _, err = io.CopyN(io.Discard, decompressed, point.CharacterDecodedOffset-point.DecodedOffset); err == nil {
		text.startTranscoder(decompressed, characterStart{point.CharacterOffset, point.CharacterDecodedOffset})
		_, err = io.CopyN(io.Discard, text.decoded, point.Offset-point.CharacterOffset)
	}
	if err != nil {
		return text.convertError(err)
	}
	return nil
}
