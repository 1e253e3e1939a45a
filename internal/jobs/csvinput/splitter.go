package csvinput

import (
	"io"
	"math/bits"
	"unsafe"

	"rangefill/internal/platform/simd"
)

// windowBytes is the number of offsets that fit in one set.
const windowBytes = 64

// lineSplitter is the fast path for records of one line in which quotes only enclose fields. It leaves the
// first other record, and all later ones, to the general reader.
type lineSplitter struct {
	layout *layout
	data   []byte
	// quote is the delimiter if quotes are ordinary characters.
	delimiter, quote byte
	// offset follows lineCount lines.
	offset, lineCount int
	// separators is the set of the unread delimiters, quotes and line breaks in the window at windowStart.
	windowStart int
	separators  uint64
	record      []string
	isQuoted    []bool
	general     recordReader
}

func (layout *layout) newLineSplitter(data []byte) *lineSplitter {
	splitter := &lineSplitter{layout: layout, data: data, delimiter: layout.Delimiter[0], quote: '"', windowStart: -windowBytes}
	if layout.HasNoQuotes {
		splitter.quote = splitter.delimiter
	}
	return splitter
}

// advanceWindow moves to the next window with a separator. The end of the data counts as one.
func (splitter *lineSplitter) advanceWindow() {
	for splitter.separators == 0 {
		splitter.windowStart += windowBytes
		window := splitter.data[splitter.windowStart:]
		if len(window) < windowBytes {
			var padded [windowBytes]byte
			padded[copy(padded[:], window)] = '\n'
			window = padded[:]
		}
		splitter.separators = simd.FindBytes((*[windowBytes]byte)(window), splitter.delimiter, splitter.quote, '\n')
	}
}

// readRecord implements recordReader.
func (splitter *lineSplitter) readRecord() (record []string, isQuoted []bool, line int, err error) {
	if splitter.general == nil {
		if splitter.offset >= len(splitter.data) {
			return nil, nil, splitter.lineCount, io.EOF
		}
		if record, isQuoted = splitter.splitLine(); record != nil {
			return record, isQuoted, splitter.lineCount, nil
		}
		splitter.general = splitter.layout.newGeneralRecordReader(splitter.data[splitter.offset:])
	}
	record, isQuoted, line, err = splitter.general()
	return record, isQuoted, splitter.lineCount + line, err
}

// splitLine returns nil for a line that needs the general reader.
func (splitter *lineSplitter) splitLine() (record []string, isQuoted []bool) {
	// A copy of the text would be most of the garbage of an import.
	text := unsafe.String(unsafe.SliceData(splitter.data), len(splitter.data))
	record, isQuoted = splitter.record[:0], splitter.isQuoted[:0]
	for start, quoteCount := splitter.offset, 0; ; {
		if splitter.separators == 0 {
			splitter.advanceWindow()
		}
		end := splitter.windowStart + bits.TrailingZeros64(splitter.separators)
		splitter.separators &= splitter.separators - 1
		field, isLast := text[start:end], end == len(text) || text[end] == '\n'
		switch {
		case isLast:
			for field != "" && field[len(field)-1] == '\r' {
				field = field[:len(field)-1]
			}
		case text[end] != splitter.delimiter:
			quoteCount++
			continue
		case quoteCount == 1:
			continue
		}
		if quoteCount > 0 {
			if quoteCount != 2 || field[0] != '"' || field[len(field)-1] != '"' || start+len(field)+1 < end {
				return nil, nil
			}
			field = field[1 : len(field)-1]
		}
		record, isQuoted = append(record, field), append(isQuoted, quoteCount > 0)
		if start, quoteCount = end+1, 0; isLast {
			if splitter.offset, splitter.lineCount = start, splitter.lineCount+1; len(record) > len(splitter.record) {
				splitter.record, splitter.isQuoted = record, isQuoted
			}
			return record, isQuoted
		}
	}
}
