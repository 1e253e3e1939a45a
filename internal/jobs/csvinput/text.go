package csvinput

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"

	"rangefill/internal/encoding/rowcodec"
)

const (
	// detectionBytes of a file's text decide its layout.
	detectionBytes      = 1 << 20
	readBufferBytes     = 32 << 10
	maxRequestBytes     = 64 << 20
	requestGrowthFactor = 16
	byteOrderMark       = "\ufeff"
)

var (
	errInvalidEncoding = errors.New("the text is not valid in its encoding, or holds U+FFFD; check --encoding, or convert the file to UTF-8")
	errMixedLineEnds   = errors.New("the line has a CR, and the file also has an LF; give all lines the same end")
)

// rangeReader reads a file from offset with requests of growing size. It resumes a request that breaks after some progress.
type rangeReader struct {
	ctx                  context.Context
	file                 File
	offset, requestBytes int64
	// expectedEnd limits the requests that start before it.
	expectedEnd int64
	body        io.ReadCloser
	bodyOffset  int64
	// err distinguishes a failed request from the damage that a decompressor reports for it.
	err error
}

func (reader *rangeReader) Read(buffer []byte) (byteCount int, err error) {
	for byteCount == 0 && len(buffer) > 0 && reader.err == nil {
		if reader.offset >= reader.file.SizeBytes {
			return 0, io.EOF
		}
		if reader.err = reader.ctx.Err(); reader.err == nil && reader.body == nil {
			reader.openBody()
		}
		if reader.err != nil {
			break
		}
		byteCount, err = reader.body.Read(buffer)
		if reader.offset += int64(byteCount); err == nil {
			continue
		}
		reader.closeBody()
		if reader.offset == reader.bodyOffset {
			reader.err = err
		}
	}
	if errors.Is(reader.err, io.EOF) || errors.Is(reader.err, io.ErrUnexpectedEOF) {
		// A decompressor may take either for the end of the file.
		reader.err = fmt.Errorf("the response for %s ends at offset %d (expected %d bytes): %s", reader.file.Name, reader.offset, reader.file.SizeBytes, reader.err.Error())
	}
	return byteCount, reader.err
}

func (reader *rangeReader) openBody() {
	length := min(reader.requestBytes, reader.file.SizeBytes-reader.offset)
	if reader.offset < reader.expectedEnd {
		length = min(length, reader.expectedEnd-reader.offset)
	}
	reader.body, reader.err = reader.file.OpenRange(reader.ctx, reader.offset, length)
	reader.bodyOffset, reader.requestBytes = reader.offset, min(requestGrowthFactor*reader.requestBytes, maxRequestBytes)
}

func (reader *rangeReader) closeBody() {
	if reader.body != nil {
		reader.body.Close()
		reader.body = nil
	}
}

const magicBytes = 4

func isGzip(magic []byte) bool { return bytes.HasPrefix(magic, []byte("\x1f\x8b")) }

// isZstd also accepts a skippable frame, with which pzstd starts.
func isZstd(magic []byte) bool {
	return string(magic) == "\x28\xb5\x2f\xfd" || string(magic) == "\x50\x2a\x4d\x18"
}

// DecompressStream returns the contents of a gzip or zstd stream, or else source itself.
func DecompressStream(source *bufio.Reader) (io.Reader, error) {
	magic, err := source.Peek(magicBytes)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case isGzip(magic):
		return gzip.NewReader(source)
	case isZstd(magic):
		decoder := newZstdDecoder(zstd.MaxWindowSize)
		return decoder, decoder.Reset(source)
	default:
		return source, nil
	}
}

// textReader yields a file as UTF-8 with LF or CRLF line ends.
type textReader struct {
	source  *rangeReader
	decoded io.Reader
	points  decoderPoints
	// transcoder is nil unless decoded reads from it.
	transcoder *transcoder
	textFormat
}

type compression int

const (
	compressionNone compression = iota
	compressionGzip
	compressionZstd
)

// textFormat describes how a file stores its text.
type textFormat struct {
	// isSeekable means that the text is the file's bytes after markBytes.
	isSeekable  bool
	markBytes   int64
	compression compression
	// encoding is nil for UTF-8.
	encoding encoding.Encoding
	// isTranscoded means that a decoder writes U+FFFD for invalid input.
	isTranscoded           bool
	hasCarriageReturnLines bool
}

// openText starts at the first byte, and detects all of the textFormat but the line ends.
func (reader *Reader) openText(ctx context.Context, fileIndex int64, reserveMemory func(context.Context) error) (*textReader, error) {
	input := reader.input
	text := &textReader{source: &rangeReader{ctx: ctx, file: input.Files[fileIndex], requestBytes: detectionBytes}}
	stored := bufio.NewReaderSize(text.source, readBufferBytes)
	var decompressed io.Reader = stored
	// The next read repeats an error.
	switch magic, _ := stored.Peek(magicBytes); {
	case isGzip(magic):
		text.compression, decompressed = compressionGzip, &gzipReader{source: text.source, stored: stored, points: &text.points}
	case isZstd(magic):
		text.compression = compressionZstd
		decompressed = &zstdReader{reader: reader, source: text.source, stored: stored, points: &text.points, reserveMemory: reserveMemory}
	}
	encoded := bufio.NewReaderSize(decompressed, readBufferBytes)
	start, err := encoded.Peek(len(byteOrderMark))
	if err != nil && err != io.EOF {
		text.source.closeBody()
		return nil, text.convertError(err)
	}
	if declared, err := htmlindex.Get(input.format.Encoding); err == nil && declared != unicode.UTF8 {
		text.encoding = declared
	}
	text.isTranscoded = text.encoding != nil
	switch {
	case string(start) == byteOrderMark:
		text.markBytes, text.encoding = int64(len(byteOrderMark)), nil
	case strings.HasPrefix(string(start), "\xff\xfe"):
		text.markBytes, text.encoding, text.isTranscoded = 2, unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), true
	case strings.HasPrefix(string(start), "\xfe\xff"):
		text.markBytes, text.encoding, text.isTranscoded = 2, unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM), true
	}
	text.isSeekable = text.compression == compressionNone && !text.isTranscoded
	_, _ = encoded.Discard(int(text.markBytes)) // Peek has buffered them.
	text.startTranscoder(encoded, characterStart{decodedOffset: text.markBytes})
	return text, nil
}

// convertError returns the error of a failed request, or else an *InputError.
func (text *textReader) convertError(err error) error {
	if text.source.err != nil {
		return text.source.err
	}
	if errors.Is(err, errWindowTooLarge) {
		return &InputError{Path: text.source.file.Name, Err: err}
	}
	return &InputError{Path: text.source.file.Name, Err: fmt.Errorf("the file is damaged or truncated: %w", err)}
}

// appendText appends byteCount bytes, or fewer at the end of the file. data must have the capacity.
func (text *textReader) appendText(data []byte, byteCount int) (_ []byte, isEnd bool, err error) {
	start, end := len(data), len(data)+byteCount
	// io.ReadFull would report the end of the file like a truncated compressed stream.
	for len(data) < end && err == nil {
		byteCount, err = text.decoded.Read(data[len(data):end])
		data = data[:len(data)+byteCount]
	}
	if err != nil && (err != io.EOF || text.source.err != nil) {
		return nil, false, text.convertError(err)
	}
	if text.hasCarriageReturnLines {
		replaceCarriageReturns(data[start:])
	}
	return data, err != nil, nil
}

func replaceCarriageReturns(data []byte) {
	copy(data, bytes.ReplaceAll(data, []byte{'\r'}, []byte{'\n'}))
}

func countLines(data []byte) int64 { return int64(bytes.Count(data, []byte{'\n'})) }

// checkEncoding takes text that follows lineCount lines.
func (layout *layout) checkEncoding(data []byte, lineCount int64) error {
	if !layout.isTranscoded {
		return nil
	}
	if validText, _, isInvalid := bytes.Cut(data, []byte("\ufffd")); isInvalid {
		return &InputError{Path: layout.path, Line: int(lineCount + countLines(validText) + 1), Err: errInvalidEncoding}
	}
	return nil
}

func (layout *layout) hasCarriageReturnInFirstLine(data []byte) bool {
	line, _, _ := bytes.Cut(data, []byte{'\n'})
	unquotedText, _, _ := bytes.Cut(bytes.TrimRight(line, "\r"), []byte{'"'})
	return bytes.IndexByte(unquotedText, '\r') >= 0 && layout.Backslash != backslashEscape
}

// checkFirstLine rejects the start of a file whose encoding or line ends differ from the detected ones.
func (layout *layout) checkFirstLine(codec *rowcodec.Table, data []byte) error {
	line, remaining, _ := bytes.Cut(data, []byte{'\n'})
	if len(bytes.TrimSpace(remaining)) == 0 && layout.hasCarriageReturnInFirstLine(data) {
		return &InputError{Path: layout.path, Line: 1, Err: errMixedLineEnds}
	}
	mayHoldZeroBytes := layout.Encoding != "" || layout.BitValues == BitValuesBytes || slices.ContainsFunc(codec.Columns, isBinary)
	if !mayHoldZeroBytes && bytes.IndexByte(data[:min(len(line)+2, len(data))], 0) >= 0 {
		return &InputError{Path: layout.path, Line: 1, Err: errors.New("the line has a NUL byte; pass --encoding utf-16le or utf-16be, or utf-8 if it is data")}
	}
	return nil
}

// getLayout reads the start of a file once per Input.
func (reader *Reader) getLayout(ctx context.Context, fileIndex int64) (*layout, error) {
	input := reader.input
	mutex := input.layoutMutexes[int(fileIndex)%len(input.layoutMutexes)]
	if err := mutex.LockUnlessCanceled(ctx); err != nil {
		return nil, err
	}
	defer mutex.Unlock()
	if input.layouts[fileIndex] != nil {
		return input.layouts[fileIndex], nil
	}
	result, err := reader.readLayout(ctx, fileIndex, func(ctx context.Context) error {
		// The holder of that memory may wait for the mutex.
		mutex.Unlock()
		defer mutex.Lock()
		return reader.reserveMemory(ctx)
	})
	if err == nil {
		input.layouts[fileIndex] = result
	}
	return result, err
}

func (reader *Reader) readLayout(ctx context.Context, fileIndex int64, reserveMemory func(context.Context) error) (*layout, error) {
	input := reader.input
	text, err := reader.openText(ctx, fileIndex, reserveMemory)
	if err != nil {
		return nil, err
	}
	defer text.source.closeBody()
	data, _, err := text.appendText(make([]byte, 0, detectionBytes), detectionBytes)
	if err != nil {
		return nil, err
	}
	result := &layout{
		Format: input.format, textFormat: text.textFormat, path: text.source.file.Name, defaults: input.details.Defaults,
		expansionRatio: float64(len(data)) / float64(max(text.source.offset, 1)),
	}
	// Excel's "CSV (Macintosh)" ends lines with a carriage return only.
	if result.hasCarriageReturnLines = bytes.IndexByte(data, '\n') < 0 && bytes.IndexByte(data, '\r') >= 0; result.hasCarriageReturnLines {
		replaceCarriageReturns(data)
	}
	if err := result.checkEncoding(data, 0); err != nil {
		return nil, err
	}
	if err := result.checkFirstLine(input.codec, data); err != nil {
		return nil, err
	}
	result.hasCRLFLines = result.Backslash == backslashEscape && hasMostlyCRLFLines(data)
	skippedLineCount, err := detectLayout(input.codec, result, data)
	if inputErr, isInputError := errors.AsType[*InputError](err); isInputError && inputErr.Line == 0 && result.hasCarriageReturnInFirstLine(data) {
		inputErr.Line, inputErr.Err = 1, errMixedLineEnds
	}
	if err != nil {
		return nil, err
	}
	rows := data
	for range skippedLineCount {
		_, rows, _ = bytes.Cut(rows, []byte{'\n'})
	}
	result.firstRow = Position{FileIndex: fileIndex, Offset: int64(len(data) - len(rows)), LineCount: int64(skippedLineCount)}
	return result, nil
}
