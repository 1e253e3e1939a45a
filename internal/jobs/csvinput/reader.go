package csvinput

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/klauspost/compress/zstd"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	defaultChunkBytes = 128 << 10
	// LargeRecordBytes is the size from which the copies of one row exceed the memory of a subtask.
	LargeRecordBytes = 1 << 20
	// maxRecordBytes allows the largest row with every byte quoted.
	maxRecordBytes = 4 * keys.MaxValueBytes
)

// errStop makes visitRecords end before the current record.
var errStop = errors.New("the visit has stopped")

// recordVisitor returns nil, errStop, or the reason why the record is bad.
type recordVisitor func(record []string, isQuoted []bool, line int) error

// Reader reads spans of an Input. A span that starts where the last one ended continues its request, so all calls
// must have the same context. It is not safe for concurrent use, and must not be used after an error.
type Reader struct {
	// OnLargeRecord, if set, precedes each growth of the buffer beyond LargeRecordBytes, and the allocation of a large zstd window.
	OnLargeRecord func(ctx context.Context) error
	// ListResumePoints, if set, returns results of GetResumePoint for the same Input.
	ListResumePoints func() []*pb.ResumePoint

	input      *Input
	chunkBytes int
	// position is the start of a record, and of unread.
	position Position
	layout   *layout
	// text is nil unless a file is open.
	text           *textReader
	isTextEnded    bool
	buffer, unread []byte
	// largeDecoder is nil until a zstd file has needed a large window. All later ones reuse it.
	largeDecoder *zstd.Decoder
	// blankConverter is nil until the file has had a blank record.
	blankConverter *rowConverter
	// These are as in pb.ImportFindings, for the files that the reader has opened.
	headerlessLocation, reorderedHeaderLocation uint64
}

// NewReader returns a reader, which the caller must Close.
func (input *Input) NewReader() *Reader { return &Reader{input: input, chunkBytes: defaultChunkBytes} }

// Close ends the current request.
func (reader *Reader) Close() {
	reader.closeFile()
	reader.largeDecoder = nil
}

func (reader *Reader) reserveMemory(ctx context.Context) error {
	if reader.OnLargeRecord == nil {
		return nil
	}
	return reader.OnLargeRecord(ctx)
}

func (reader *Reader) closeFile() {
	if reader.text != nil {
		reader.text.source.closeBody()
	}
	reader.text, reader.unread, reader.isTextEnded, reader.blankConverter = nil, nil, false, nil
}

// visitRecords calls visit with the rows from start to end. It returns end, or else the position of the row that visit refused.
func (reader *Reader) visitRecords(ctx context.Context, start, end Position, visit recordVisitor) (Position, error) {
	for start.FileIndex < end.FileIndex || start.Offset < end.Offset {
		endOffset := end.Offset
		if start.FileIndex < end.FileIndex {
			endOffset = math.MaxInt64
		}
		err := reader.seekPosition(ctx, start)
		if err == nil {
			err = reader.visitChunks(ctx, endOffset, func(chunk []byte) error { return reader.visitChunk(chunk, visit) })
		}
		if errors.Is(err, errStop) {
			return reader.position, nil
		} else if err != nil {
			return start, err
		}
		if start.FileIndex == end.FileIndex {
			return end, reader.checkEnd(end)
		}
		start = Position{FileIndex: start.FileIndex + 1, GeneratedRowCount: reader.position.GeneratedRowCount}
	}
	return end, nil
}

// checkEnd detects a file that has changed since its survey, but has kept its version.
func (reader *Reader) checkEnd(end Position) error {
	if actual := reader.position; reader.layout.isSeekable && (actual.Offset != end.Offset || actual.LineCount != end.LineCount) {
		return &InputError{Path: reader.layout.path, Line: int(actual.LineCount + 1), Err: fmt.Errorf(
			"the file has changed during the import: the line starts at offset %d (expected line %d at offset %d)", actual.Offset, end.LineCount+1, end.Offset)}
	}
	return nil
}

func (reader *Reader) seekPosition(ctx context.Context, start Position) (err error) {
	isContinued := reader.text != nil && reader.position.FileIndex == start.FileIndex &&
		(reader.position.Offset == start.Offset || reader.position.Offset < start.Offset && !reader.layout.isSeekable)
	if !isContinued {
		err = reader.openFile(ctx, start)
	}
	if err != nil {
		return err
	}
	reader.position.GeneratedRowCount = start.GeneratedRowCount
	return reader.visitChunks(ctx, start.Offset, func([]byte) error { return nil })
}

// openFile moves to start if the file is seekable, and otherwise to the last resume point before it or to the first row.
func (reader *Reader) openFile(ctx context.Context, start Position) (err error) {
	reader.closeFile()
	if reader.layout, err = reader.getLayout(ctx, start.FileIndex); err != nil {
		return err
	}
	reader.recordLayout()
	if reader.position = reader.layout.firstRow; reader.layout.isSeekable {
		if start.Offset > reader.position.Offset {
			reader.position = start
		}
		source := &rangeReader{
			ctx: ctx, file: reader.input.Files[start.FileIndex], offset: reader.layout.markBytes + reader.position.Offset,
			requestBytes: 4 * int64(reader.chunkBytes),
		}
		reader.text = &textReader{source: source, decoded: source, textFormat: reader.layout.textFormat}
		return nil
	}
	if point := reader.selectResumePoint(start); point != nil {
		return reader.resumeFile(ctx, point)
	}
	if reader.text, err = reader.openText(ctx, start.FileIndex, reader.reserveMemory); err != nil {
		return err
	}
	reader.text.textFormat = reader.layout.textFormat
	_, _, err = reader.text.appendText(make([]byte, 0, reader.position.Offset), int(reader.position.Offset))
	return err
}

// visitChunks consumes the records that end at or before endOffset, in chunks that are valid during the call of visit.
func (reader *Reader) visitChunks(ctx context.Context, endOffset int64, visit func(chunk []byte) error) error {
	if reader.layout.isSeekable {
		reader.text.source.expectedEnd = min(endOffset, reader.text.source.file.SizeBytes) + reader.layout.markBytes
	}
	for reader.position.Offset < endOffset {
		maxBytes := endOffset - reader.position.Offset
		chunk := reader.unread[:min(int64(len(reader.unread)), maxBytes)]
		isLimited := int64(len(chunk)) == maxBytes
		if isLimited || !reader.isTextEnded {
			chunk = chunk[:reader.layout.findRecordEnd(chunk)]
		}
		if len(chunk) > 0 {
			if err := visit(chunk); err != nil {
				return err
			}
			reader.consumeBytes(len(chunk))
		}
		if isLimited || reader.isTextEnded {
			break
		}
		if err := reader.fillBuffer(ctx, endOffset); err != nil {
			return err
		}
	}
	return nil
}

func (reader *Reader) consumeBytes(byteCount int) {
	reader.position.Offset += int64(byteCount)
	reader.position.LineCount += countLines(reader.unread[:byteCount])
	reader.unread = reader.unread[byteCount:]
}

// fillBuffer extends unread, which holds no whole record, but not beyond endOffset.
func (reader *Reader) fillBuffer(ctx context.Context, endOffset int64) (err error) {
	length := len(reader.unread)
	if length > maxRecordBytes {
		return &InputError{Path: reader.layout.path, Line: int(reader.position.LineCount + 1), Err: fmt.Errorf(
			"the record exceeds %d bytes; if a quote is unbalanced, correct it or pass --no-quotes", maxRecordBytes)}
	}
	if length >= LargeRecordBytes {
		if err := reader.reserveMemory(ctx); err != nil {
			return err
		}
	}
	reader.findResumeState() // This frees the earlier points.
	// A record that exceeds a chunk doubles the read, which keeps the rescanning linear.
	byteCount := int(min(int64(max(reader.chunkBytes, min(length, maxRecordBytes-length))), endOffset-reader.position.Offset-int64(length)))
	reader.buffer = append(slices.Grow(reader.buffer[:0], length+byteCount), reader.unread...)
	reader.unread, reader.isTextEnded, err = reader.text.appendText(reader.buffer, byteCount)
	return err
}

// findRecordEnd returns the offset after the last line break outside quotes, or 0. In valid CSV, a
// position is outside quotes if an even number of them precede it.
func (layout *layout) findRecordEnd(data []byte) int {
	if layout.Backslash == backslashEscape {
		return findEscapedRecordEnd(data)
	}
	quote := []byte{'"'}
	quoteCount := bytes.Count(data, quote)
	for {
		lineBreak := bytes.LastIndexByte(data, '\n')
		if quoteCount -= bytes.Count(data[lineBreak+1:], quote); lineBreak < 0 || quoteCount%2 == 0 || layout.HasNoQuotes {
			return lineBreak + 1
		}
		data = data[:lineBreak]
	}
}

// visitChunk calls visit with each record that is a row. After errStop, it consumes the preceding lines.
func (reader *Reader) visitChunk(chunk []byte, visit recordVisitor) error {
	layout := reader.layout
	if err := layout.checkEncoding(chunk, reader.position.LineCount); err != nil {
		return err
	}
	for readRecord := layout.newRecordReader(chunk); ; {
		record, isQuoted, chunkLine, err := readRecord()
		if err == io.EOF {
			return nil
		}
		line, isRow := int(reader.position.LineCount)+chunkLine, false
		if err == nil {
			isRow, err = reader.isRow(record, isQuoted)
		}
		if isRow {
			if err = visit(record, isQuoted, line); err == nil && len(layout.generatedColumns) > 0 {
				reader.position.GeneratedRowCount++
			}
		}
		if err == nil {
			continue
		}
		if errors.Is(err, errStop) {
			remaining := chunk
			for range chunkLine - 1 {
				_, remaining, _ = bytes.Cut(remaining, []byte{'\n'})
			}
			reader.consumeBytes(len(chunk) - len(remaining))
			return err
		}
		inputErr, isInputError := errors.AsType[*InputError](err)
		if !isInputError {
			inputErr = &InputError{Err: err}
		}
		inputErr.Path, inputErr.Line = layout.path, line
		return inputErr
	}
}

func (reader *Reader) isRow(record []string, isQuoted []bool) (bool, error) {
	layout := reader.layout
	if first := record[0]; first != "" && ' ' < first[0] && first[0] <= unicode.MaxASCII && !layout.isHeaderValidRow && (layout.header == nil || first != layout.header[0]) {
		return true, nil
	}
	// Each part of a concatenation of files may start with a byte order mark.
	hasByteOrderMark := false
	if !isQuoted[0] {
		record[0], hasByteOrderMark = strings.CutPrefix(record[0], byteOrderMark)
	}
	switch {
	case layout.isHeaderValidRow && layout.hasHeaderNames(record):
		return false, errors.New("the line repeats the header and is also a valid row; remove it, or remove the header and pass --no-header")
	case isBlankRecord(record):
		return reader.isBlankRowKept(record, isQuoted)
	case slices.Equal(record, layout.header):
		return false, nil
	case hasByteOrderMark:
		return false, errors.New("the line starts with a byte order mark; pass concatenated files separately, or quote the field if the mark is data")
	default:
		return true, nil
	}
}

// CountGeneratedRows returns the number of rows from start to end that have a generated value. It ignores all from
// the first malformed record on, which the conversion reports.
func (reader *Reader) CountGeneratedRows(ctx context.Context, start, end Position) (rowCount uint64, err error) {
	for start != end && err == nil {
		fileEnd := end
		if start.FileIndex < end.FileIndex {
			fileEnd = Position{FileIndex: start.FileIndex + 1}
		}
		var fileLayout *layout
		if fileLayout, err = reader.getLayout(ctx, start.FileIndex); err == nil && len(fileLayout.generatedColumns) > 0 {
			_, err = reader.visitRecords(ctx, start, fileEnd, func([]string, []bool, int) error {
				rowCount++
				return nil
			})
		}
		start = fileEnd
	}
	if isInputError(err) {
		reader.Close()
		return rowCount, nil
	}
	return rowCount, err
}

func isInputError(err error) bool { return errors.As(err, new(*InputError)) }
