package csvinput

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// maxFieldCount bounds the memory of a record, which is many times its text for empty fields. A spreadsheet has 16,384 columns.
const maxFieldCount = 1 << 16

var errTooManyFields = fmt.Errorf("the record has more than %d fields; check --delimiter and the line ends", maxFieldCount)

// recordReader returns records with their first line, which starts at 1, until io.EOF. isQuoted has one
// element per field. Both slices are valid until the next call, and the fields until the data changes.
type recordReader func() (record []string, isQuoted []bool, line int, err error)

func (layout *layout) newRecordReader(data []byte) recordReader {
	if layout.Backslash == backslashEscape {
		return layout.newEscapedRecordReader(data)
	}
	validBytes, hasWideRecord := layout.findWideRecord(data)
	if !hasWideRecord {
		return layout.newUnescapedRecordReader(data)
	}
	readRecord := layout.newUnescapedRecordReader(data[:validBytes])
	return func() (record []string, isQuoted []bool, line int, err error) {
		if record, isQuoted, line, err = readRecord(); err == io.EOF {
			return nil, nil, int(countLines(data[:validBytes])) + 1, errTooManyFields
		}
		return record, isQuoted, line, err
	}
}

// findWideRecord returns the start of the first record with more than maxFieldCount fields.
func (layout *layout) findWideRecord(data []byte) (startOffset int, isFound bool) {
	if len(data) < maxFieldCount || bytes.Count(data, []byte(layout.Delimiter)) < maxFieldCount {
		return 0, false
	}
	delimiterCount, isInQuotes := 0, false
	for offset, character := range data {
		switch {
		case character == '"' && !layout.HasNoQuotes:
			isInQuotes = !isInQuotes
		case isInQuotes:
		case character == '\n':
			startOffset, delimiterCount = offset+1, 0
		case character == layout.Delimiter[0]:
			if delimiterCount++; delimiterCount == maxFieldCount {
				return startOffset, true
			}
		}
	}
	return 0, false
}

func (layout *layout) newUnescapedRecordReader(data []byte) recordReader {
	if layout.HasNoQuotes || !layout.hasPadding {
		return layout.newLineSplitter(data).readRecord
	}
	return layout.newGeneralRecordReader(data)
}

// newGeneralRecordReader reads any text without escape sequences.
func (layout *layout) newGeneralRecordReader(data []byte) recordReader {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord, reader.TrimLeadingSpace = rune(layout.Delimiter[0]), -1, true, layout.hasPadding
	var isQuoted []bool
	// The records so far end at offset, after lineCount lines.
	var offset, lineCount int
	return func() ([]string, []bool, int, error) {
		// csv.Reader skips an empty line, which is a record of one field.
		if length := measureEmptyLine(data[offset:]); length > 0 {
			offset, lineCount = offset+length, lineCount+1
			return []string{""}, []bool{false}, lineCount, nil
		}
		record, err := reader.Read()
		if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			return nil, nil, parseErr.StartLine, fmt.Errorf("%w; double the quotes inside a quoted field, or pass --no-quotes or --backslash escape", parseErr.Err)
		}
		if err != nil {
			return nil, nil, 0, err
		}
		line, _ := reader.FieldPos(0)
		source := data[offset:reader.InputOffset()]
		offset, lineCount = offset+len(source), lineCount+int(countLines(source))
		if layout.mayHoldSeveralRows(source) {
			return nil, nil, line, errors.New(
				"a quoted field spans lines that may be rows; pass --no-quotes if quotes are ordinary characters, or --no-quotes=false if they enclose fields")
		}
		if bytes.IndexByte(source, '\r') >= 0 {
			restoreCarriageReturns(record, source)
		}
		isQuoted = findQuotedFields(isQuoted[:0], reader, record, source)
		// Python's csv module ends lines with CR CR LF on Windows.
		if last := len(record) - 1; !isQuoted[last] {
			record[last] = strings.TrimRight(record[last], "\r")
		}
		return record, isQuoted, line, nil
	}
}

// measureEmptyLine returns the length of the line at the start of data if that is empty, and otherwise 0.
func measureEmptyLine(data []byte) int {
	switch {
	case bytes.HasPrefix(data, []byte("\r\n")):
		return 2
	case bytes.HasPrefix(data, []byte("\n")) || string(data) == "\r":
		return 1
	default:
		return 0
	}
}

// findQuotedFields appends whether each field of reader's last record, whose text is source, is quoted.
func findQuotedFields(isQuoted []bool, reader *csv.Reader, record []string, source []byte) []bool {
	sourceLine, _ := reader.FieldPos(0)
	for position := range record {
		line, column := reader.FieldPos(position)
		for ; sourceLine < line; sourceLine++ {
			_, source, _ = bytes.Cut(source, []byte{'\n'})
		}
		isQuoted = append(isQuoted, column <= len(source) && source[column-1] == '"')
	}
	return isQuoted
}

// mayHoldSeveralRows reports whether source, one record, has several lines with a whole row's fields
// each. The tab-separated formats of databases have no quoting.
func (layout *layout) mayHoldSeveralRows(source []byte) bool {
	if layout.Delimiter != "\t" || layout.HasQuotes {
		return false
	}
	lineCount := 0
	for line := range bytes.Lines(source) {
		if lineCount++; bytes.Count(line, []byte{'\t'})+1 < layout.requiredFieldCount {
			return false
		}
	}
	return lineCount > 1
}

// restoreCarriageReturns undoes csv.Reader's conversion of CRLF to LF in the quoted fields of source.
func restoreCarriageReturns(record []string, source []byte) {
	for position, field := range record {
		if !strings.Contains(field, "\n") {
			continue
		}
		lines := strings.Split(field, "\n")
		for index := range len(lines) - 1 {
			var sourceLine []byte
			if sourceLine, source, _ = bytes.Cut(source, []byte{'\n'}); bytes.HasSuffix(sourceLine, []byte{'\r'}) {
				lines[index] += "\r"
			}
		}
		record[position] = strings.Join(lines, "\n")
	}
}

// splitLine sets the delimiter and returns the fields of one line, or nil if it is malformed.
func (layout *layout) splitLine(line []byte, delimiter string) []string {
	layout.Delimiter = delimiter
	delimiterCount := bytes.Count(line, []byte(delimiter))
	layout.hasPadding = delimiterCount > 0 && !unicode.IsSpace(rune(delimiter[0])) && bytes.Count(line, []byte(delimiter+" ")) == delimiterCount
	record, _, _, _ := layout.newRecordReader(line)()
	return record
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

func isBlankRecord(record []string) bool {
	return !slices.ContainsFunc(record, func(text string) bool { return !isBlank(text) })
}
