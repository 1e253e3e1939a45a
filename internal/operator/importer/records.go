package importer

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

// recordReader returns records with their first line, which starts at 1, until io.EOF.
type recordReader func() (record []string, line int, err error)

func (layout *layout) newRecordReader(data []byte) recordReader {
	if layout.Backslash == backslashEscape {
		return layout.newEscapedRecordReader(data)
	}
	if layout.HasNoQuotes {
		remaining, line := string(data), 0
		return func() ([]string, int, error) {
			if remaining == "" {
				return nil, line, io.EOF
			}
			var text string
			text, remaining, _ = strings.Cut(remaining, "\n")
			line++
			return strings.Split(strings.TrimSuffix(text, "\r"), layout.Delimiter), line, nil
		}
	}
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord, reader.TrimLeadingSpace = rune(layout.Delimiter[0]), -1, true, layout.hasPadding
	return func() ([]string, int, error) {
		startOffset := reader.InputOffset()
		record, err := reader.Read()
		if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			return nil, parseErr.StartLine, fmt.Errorf("%w; double the quotes inside a quoted field, or pass --no-quotes or --backslash escape", parseErr.Err)
		}
		if err != nil {
			return nil, 0, err
		}
		if source := data[startOffset:reader.InputOffset()]; !layout.hasCRLFLines && bytes.IndexByte(source, '\r') >= 0 {
			restoreCarriageReturns(record, bytes.TrimLeft(source, "\r\n"))
		}
		line, _ := reader.FieldPos(0)
		return record, line, nil
	}
}

// restoreCarriageReturns undoes csv.Reader's conversion of CRLF to LF in the quoted fields of source.
func restoreCarriageReturns(record []string, source []byte) {
	for position, field := range record {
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
	record, _, _ := layout.newRecordReader(line)()
	return record
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

func isBlankRecord(record []string) bool {
	return !slices.ContainsFunc(record, func(text string) bool { return !isBlank(text) })
}
