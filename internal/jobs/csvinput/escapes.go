package csvinput

import (
	"bytes"
	"errors"
	"io"
	"strings"
)

// The values of Format.Backslash.
const (
	backslashEscape  = "escape"
	backslashLiteral = "literal"
)

// escapedBytes maps the letter of an escape sequence to its byte. Any other byte stands for itself.
var escapedBytes = map[byte]byte{'0': 0, 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v', 'Z': 0x1a}

// decodeEscapes decodes a field as MySQL's clients, SELECT INTO OUTFILE and PostgreSQL's COPY write it.
func decodeEscapes(text string) string {
	if !strings.Contains(text, `\`) {
		return text
	}
	decoded := make([]byte, 0, len(text))
	for offset := 0; offset < len(text); offset++ {
		character := text[offset]
		if character == '\\' && offset+1 < len(text) {
			offset++
			character = text[offset]
			if escapedByte, isEscapeLetter := escapedBytes[character]; isEscapeLetter {
				character = escapedByte
			}
		}
		decoded = append(decoded, character)
	}
	return string(decoded)
}

// hasOnlyEscapeSequences reports whether an exporter that escapes could have written every backslash of text.
func hasOnlyEscapeSequences(text string) bool {
	for {
		_, remaining, _ := strings.Cut(text, `\`)
		if remaining == "" {
			return true
		}
		if _, isEscapeLetter := escapedBytes[remaining[0]]; !isEscapeLetter && !strings.Contains("\\\"\t\r\n", remaining[:1]) {
			return false
		}
		text = remaining[1:]
	}
}

// newEscapedRecordReader splits data at the delimiters and line breaks that no backslash precedes. The
// fields keep their escape sequences and lose their enclosing quotes.
func (layout *layout) newEscapedRecordReader(data []byte) recordReader {
	text, offset, line := string(data), 0, 1
	delimiter := layout.Delimiter[0]
	// The exporters enclose no fields in their tab-separated formats.
	allowsQuotes := !layout.HasNoQuotes && delimiter != '\t'
	return func() (record []string, isQuoted []bool, firstLine int, err error) {
		if firstLine = line; offset >= len(text) {
			return nil, nil, firstLine, io.EOF
		}
		for {
			fieldStart := offset
			isEnclosed := allowsQuotes && strings.HasPrefix(text[offset:], `"`)
			for isInQuotes := false; offset < len(text) && text[offset] != '\n' && (isInQuotes || text[offset] != delimiter); offset++ {
				if text[offset] == '\\' && offset+1 < len(text) {
					offset++
				} else if text[offset] == '"' && isEnclosed {
					isInQuotes = !isInQuotes
				}
			}
			field := text[fieldStart:offset]
			line += strings.Count(field, "\n")
			isLastField := offset == len(text) || text[offset] == '\n'
			offset++
			// The exporters do not escape CR, so it is data in a file whose lines end with LF.
			if isLastField && (layout.hasCRLFLines || isEnclosed) {
				var hasCarriageReturn bool
				if field, hasCarriageReturn = strings.CutSuffix(field, "\r"); !hasCarriageReturn && !isEnclosed && offset <= len(text) && (field != "" || record != nil) {
					return nil, nil, firstLine, errors.New(`the line ends with LF and most others with CRLF; use one line end, and write a CR in a value as \r`)
				}
			}
			if isEnclosed {
				var isClosed bool
				if field, isClosed = strings.CutSuffix(field[1:], `"`); !isClosed {
					return nil, nil, firstLine, errors.New("a quoted field lacks its closing quote; escape the quote, or pass --no-quotes")
				}
			}
			if record, isQuoted = append(record, field), append(isQuoted, isEnclosed); isLastField {
				line++
				return record, isQuoted, firstLine, nil
			}
			if len(record) == maxFieldCount {
				return nil, nil, firstLine, errTooManyFields
			}
		}
	}
}

// hasMostlyCRLFLines reports whether CR precedes most of the line breaks that are not escaped.
func hasMostlyCRLFLines(data []byte) bool {
	lineCount, crlfCount := 0, 0
	for end := findEscapedRecordEnd(data); end > 0; end = findEscapedRecordEnd(data[:end-1]) {
		if lineCount++; bytes.HasSuffix(data[:end], []byte("\r\n")) {
			crlfCount++
		}
	}
	return 2*crlfCount > lineCount
}

// findEscapedRecordEnd returns the offset after the last line break that is not escaped, or 0.
func findEscapedRecordEnd(data []byte) int {
	for {
		lineBreak := bytes.LastIndexByte(data, '\n')
		if lineBreak < 0 {
			return 0
		}
		data = data[:lineBreak]
		if backslashCount := len(data) - len(bytes.TrimRight(data, `\`)); backslashCount%2 == 0 {
			return lineBreak + 1
		}
	}
}
