package csvinput

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/encoding/htmlindex"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// Format holds what a file does not always reveal. Empty fields are detected. A job stores it under the names of the fields.
type Format struct {
	// Delimiter is one ASCII character.
	Delimiter string
	// HasNoHeader declares that the first line is a row.
	HasNoHeader bool
	// HasNoQuotes makes '"' an ordinary character.
	HasNoQuotes bool
	// HasQuotes declares that '"' encloses fields, also where the lines of a field resemble rows.
	HasQuotes bool
	// IgnoresUnknownColumns skips the fields whose header is not a column of the table.
	IgnoresUnknownColumns bool
	// KeepsZeroIDs stores a 0 in an AUTO_INCREMENT column, which is otherwise an error.
	KeepsZeroIDs bool
	// NullText, if not nil, is the only spelling of NULL in text columns. It includes any quotes.
	NullText *string
	// Encoding is a WHATWG label such as "windows-1252". A byte order mark overrides it.
	Encoding string
	// DecimalSeparator is "." or ",".
	DecimalSeparator string
	// DateOrder is "dmy" or "mdy", for dates that end with the year.
	DateOrder string
	// Backslash is "escape" if a backslash starts an escape sequence, or "literal".
	Backslash string
	// BlankRows is BlankRowsKeep if a record with only blank fields is a row, or "skip".
	BlankRows string
	// BitValues is BitValuesBytes if a BIT value is written as its bytes, or "decimal".
	BitValues string `json:",omitempty"`
}

// Validate checks the values of the fields.
func (format Format) Validate() error {
	if len(format.Delimiter) > 1 || strings.ContainsAny(format.Delimiter, "\"\r\n\x00") {
		return fmt.Errorf("delimiter=%q (expected one ASCII character other than a quote or a line break)", format.Delimiter)
	}
	if !slices.Contains([]string{"", ".", ","}, format.DecimalSeparator) {
		return fmt.Errorf(`decimal separator=%q (expected "." or ",")`, format.DecimalSeparator)
	}
	if !slices.Contains([]string{"", "dmy", "mdy"}, format.DateOrder) {
		return fmt.Errorf("date order=%q (expected dmy or mdy)", format.DateOrder)
	}
	if !slices.Contains([]string{"", backslashEscape, backslashLiteral}, format.Backslash) {
		return fmt.Errorf("backslash=%q (expected %s or %s)", format.Backslash, backslashEscape, backslashLiteral)
	}
	if !slices.Contains([]string{"", BlankRowsKeep, blankRowsSkip}, format.BlankRows) {
		return fmt.Errorf("blank rows=%q (expected %s or %s)", format.BlankRows, BlankRowsKeep, blankRowsSkip)
	}
	if !slices.Contains([]string{"", BitValuesBytes, bitValuesDecimal}, format.BitValues) {
		return fmt.Errorf("bit values=%q (expected %s or %s)", format.BitValues, BitValuesBytes, bitValuesDecimal)
	}
	if _, err := htmlindex.Get(format.Encoding); err != nil && format.Encoding != "" {
		return fmt.Errorf("encoding=%q (expected a name such as utf-8 or windows-1252)", format.Encoding)
	}
	return nil
}

const (
	candidateDelimiters = ",\t;|"
	// maxHeaderLine is the last line on which a header is recognized.
	maxHeaderLine = 100
	// unnamedField marks a field under an empty header cell, which must be empty too.
	unnamedField = -1
	// ignoredField marks a field that IgnoresUnknownColumns skips.
	ignoredField = -2
)

// layout describes one file.
type layout struct {
	Format
	textFormat
	path     string
	defaults []*pb.ImportDefault
	// firstRow follows the titles and the header.
	firstRow Position
	// expansionRatio estimates the bytes of text per byte of the file.
	expansionRatio float64
	// hasPadding means that a space follows each delimiter.
	hasPadding bool
	// hasCRLFLines means that most lines of the first chunk end with CRLF.
	hasCRLFLines bool
	// header is nil if the file has none.
	header []string
	// isHeaderValidRow means that a repetition of the header may be data.
	isHeaderValidRow bool
	// columnIndexes has the table column of each field, unnamedField or ignoredField.
	columnIndexes []int
	// requiredFieldCount is len(columnIndexes) without the trailing unnamed fields.
	requiredFieldCount int
	// defaultFields has, by column, the values of the columns that the file lacks.
	defaultFields [][]byte
	// generatedColumns are the AUTO_INCREMENT and hidden columns that the file lacks.
	generatedColumns []int
}

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// findColumn prefers an exact name to one that differs in spaces and punctuation. It returns -1 if
// no column, or more than one, matches.
func findColumn(table *pb.Table, name string) int {
	var candidates []int
	for index, column := range table.Columns {
		switch {
		case column.IsHidden || isBlank(name):
		case strings.EqualFold(column.Name, strings.TrimSpace(name)):
			return index
		case normalizeName(column.Name) == normalizeName(name):
			candidates = append(candidates, index)
		}
	}
	if len(candidates) != 1 {
		return -1
	}
	return candidates[0]
}

func listVisibleColumns(table *pb.Table) (indexes []int, names []string) {
	for index, column := range table.Columns {
		if !column.IsHidden {
			indexes, names = append(indexes, index), append(names, column.Name)
		}
	}
	return indexes, names
}

// countHeaderMatches returns the number of column names in a record in which most cells are one.
func (layout *layout) countHeaderMatches(table *pb.Table, record []string) int {
	cellCount, matchCount := 0, 0
	for _, cell := range record {
		if !isBlank(cell) {
			cellCount++
		}
		if findColumn(table, cell) >= 0 {
			matchCount++
		}
	}
	if 2*matchCount <= cellCount && !layout.IgnoresUnknownColumns {
		return 0
	}
	return matchCount
}

// detectLayout finds the delimiter and the header in the first chunk of a file. It returns the
// number of lines before the first row.
func detectLayout(codec *rowcodec.Table, result *layout, data []byte) (skippedLineCount int, err error) {
	var lines [][]byte
	for line := range bytes.Lines(data) {
		if lines = append(lines, line); len(lines) == maxHeaderLine {
			break
		}
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return 0, &InputError{Path: result.path, Err: errors.New("the file is empty")}
	}
	delimiters := strings.Split(cmp.Or(result.Delimiter, candidateDelimiters), "")
	bestMatchCount, bestLine, bestDelimiter := 0, 0, ""
	for lineIndex, line := range lines {
		for _, delimiter := range delimiters {
			if matchCount := result.countHeaderMatches(codec.Descriptor, result.splitLine(line, delimiter)); matchCount > bestMatchCount {
				bestMatchCount, bestLine, bestDelimiter = matchCount, lineIndex, delimiter
			}
		}
	}
	if bestMatchCount == 0 || result.HasNoHeader {
		return 0, result.usePositions(codec, data, delimiters)
	}
	if headerText := bytes.TrimRight(lines[bestLine], "\r\n"); bytes.IndexByte(headerText, '\r') >= 0 {
		return 0, &InputError{Path: result.path, Line: bestLine + 1, Err: errMixedLineEnds}
	} else if bytes.IndexByte(headerText, 0) >= 0 {
		return 0, &InputError{Path: result.path, Line: bestLine + 1, Err: errors.New("the header has a NUL byte; pass --encoding utf-16le or utf-16be")}
	}
	header := slices.Clone(result.splitLine(lines[bestLine], bestDelimiter))
	if err := result.useHeader(codec, header, bestLine+1); err != nil {
		return 0, err
	}
	converter := newRowConverter(codec, result)
	result.isHeaderValidRow = converter.convertRecord(header, nil) == nil
	// Titles and notes are skipped, but never something that may be a row.
	for lineIndex, line := range lines[:bestLine] {
		record, isQuoted, _, readErr := result.newRecordReader(line)()
		if !isBlankRecord(record) && (bestMatchCount == 1 || !isBlankRecord(record[1:])) && converter.convertRecord(record, isQuoted) == nil {
			return 0, &InputError{Path: result.path, Line: lineIndex + 1, Err: fmt.Errorf(
				"the line is a valid row, but line %d is a header; remove one of them, or pass --no-header", bestLine+1)}
		}
		if readErr != nil {
			record = strings.Split(string(line), result.Delimiter)
		}
		if converter.resemblesRow(record) {
			return 0, &InputError{Path: result.path, Line: lineIndex + 1, Err: fmt.Errorf(
				"the line may be a row with a bad value, but line %d is a header; remove the line, or move it below the header", bestLine+1)}
		}
	}
	return bestLine + 1, nil
}

// hasTypedColumn reports whether a field belongs to a column that is neither text nor binary.
func (layout *layout) hasTypedColumn(codec *rowcodec.Table) bool {
	return slices.ContainsFunc(layout.columnIndexes, func(index int) bool { return index >= 0 && !isText(codec.Columns[index]) })
}

// resemblesRow reports whether an invalid record with several values differs from a title: it starts
// with a valid value of a typed column, or has all fields and such a value, if any column is typed.
func (converter *rowConverter) resemblesRow(record []string) bool {
	layout := converter.layout
	valueCount := len(slices.DeleteFunc(slices.Clone(record), isBlank))
	if valueCount < 2 {
		return false
	}
	hasAllFields := valueCount >= layout.requiredFieldCount
	for position, columnIndex := range layout.columnIndexes[:min(len(record), len(layout.columnIndexes))] {
		if (position == 0 || hasAllFields) && columnIndex >= 0 && !isText(converter.codec.Columns[columnIndex]) && !isBlank(record[position]) &&
			converter.convertField(position+1, columnIndex, record[position], false) == nil {
			return true
		}
	}
	return hasAllFields && !layout.hasTypedColumn(converter.codec)
}

// hasHeaderNames reports whether record holds every name of the header, in any order and letter case.
func (layout *layout) hasHeaderNames(record []string) bool {
	return !slices.ContainsFunc(layout.header, func(name string) bool {
		return !isBlank(name) && !slices.ContainsFunc(record, func(text string) bool { return strings.EqualFold(strings.TrimSpace(text), strings.TrimSpace(name)) })
	})
}

func (layout *layout) useHeader(codec *rowcodec.Table, header []string, line int) error {
	layout.header = header
	for position, cell := range header {
		columnIndex := findColumn(codec.Descriptor, cell)
		var err error
		switch {
		case columnIndex < 0 && layout.IgnoresUnknownColumns:
			columnIndex = ignoredField
		case isBlank(cell):
			columnIndex = unnamedField
		case columnIndex < 0:
			_, names := listVisibleColumns(codec.Descriptor)
			err = fmt.Errorf("the header names %s, which is not a column (expected one of %s); correct it, or pass --ignore-unknown-columns", quoteValue(cell), strings.Join(names, ", "))
		case slices.Contains(layout.columnIndexes, columnIndex):
			err = fmt.Errorf("the header names %s twice", quoteValue(cell))
		default:
			layout.requiredFieldCount = position + 1
		}
		if err != nil {
			return &InputError{Path: layout.path, Line: line, FieldNumber: position + 1, Err: err}
		}
		layout.columnIndexes = append(layout.columnIndexes, columnIndex)
	}
	return layout.fillMissingColumns(codec, line)
}

// usePositions maps fields to columns in table order, with the delimiter that gives a valid row or,
// failing that, the first record the right number of fields. It fails if two delimiters give valid rows.
func (layout *layout) usePositions(codec *rowcodec.Table, data []byte, delimiters []string) error {
	var names []string
	layout.columnIndexes, names = listVisibleColumns(codec.Descriptor)
	layout.requiredFieldCount, layout.hasPadding = len(names), false
	if err := layout.fillMissingColumns(codec, 0); err != nil {
		return err
	}
	selectedDelimiter := ""
	var validDelimiters []string
	for _, layout.Delimiter = range delimiters {
		readRecord := layout.newRecordReader(data)
		record, isQuoted, _, err := readRecord()
		for err == nil && isBlankRecord(record) {
			record, isQuoted, _, err = readRecord()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if len(record) < len(names) || !isBlankRecord(record[len(names):]) {
			continue
		}
		// A header with other names is a valid row of a table that has only text columns.
		if !layout.hasTypedColumn(codec) && !layout.HasNoHeader {
			return &InputError{Path: layout.path, Err: fmt.Errorf(
				"no header names the columns (%s); correct the header, or pass --no-header if the first line is a row", strings.Join(names, ", "))}
		}
		// A line that is one value has the same reading under each delimiter that it lacks.
		if len(names) == 1 && newRowConverter(codec, layout).convertRecord(record, isQuoted) == nil {
			return nil
		}
		if len(names) > 1 && layout.hasValidRow(codec, data) {
			validDelimiters, selectedDelimiter = append(validDelimiters, layout.Delimiter), layout.Delimiter
		}
		selectedDelimiter = cmp.Or(selectedDelimiter, layout.Delimiter)
	}
	if len(validDelimiters) > 1 {
		return &InputError{Path: layout.path, Line: 1, Err: fmt.Errorf("each of %q may separate the fields; pass --delimiter", validDelimiters)}
	}
	// The conversion reports why the first record is not a valid row.
	if layout.Delimiter = selectedDelimiter; selectedDelimiter != "" {
		return nil
	}
	return &InputError{Path: layout.path, Err: fmt.Errorf(
		"no header names the columns (%s), and the first line does not have %d fields separated by one of %q; check the file, --delimiter and --encoding",
		strings.Join(names, ", "), len(names), strings.Join(delimiters, ""))}
}

// hasValidRow reports whether one of the first records is a valid row, for some value of the flags
// that decide ambiguous spellings.
func (layout *layout) hasValidRow(codec *rowcodec.Table, data []byte) bool {
	for _, decimalSeparator := range []string{".", ","} {
		decided := *layout
		decided.DecimalSeparator, decided.NullText = cmp.Or(layout.DecimalSeparator, decimalSeparator), cmp.Or(layout.NullText, new(defaultNullText))
		for _, dateOrder := range []string{"dmy", "mdy"} {
			decided.DateOrder = cmp.Or(layout.DateOrder, dateOrder)
			converter, readRecord := newRowConverter(codec, &decided), decided.newRecordReader(data)
			for record, isQuoted, _, err := readRecord(); err == nil; record, isQuoted, _, err = readRecord() {
				if !isBlankRecord(record) && converter.convertRecord(record, isQuoted) == nil {
					return true
				}
			}
		}
	}
	return false
}

func (layout *layout) fillMissingColumns(codec *rowcodec.Table, headerLine int) error {
	layout.defaultFields = make([][]byte, len(codec.Columns))
	for index, column := range codec.Columns {
		switch descriptor := column.Descriptor; {
		case slices.Contains(layout.columnIndexes, index), descriptor.IsGenerated():
		case descriptor.IsAutoIncrement || descriptor.IsHidden:
			layout.generatedColumns = append(layout.generatedColumns, index)
		case layout.defaults[index].Error != "":
			return &InputError{Path: layout.path, Line: headerLine, Err: fmt.Errorf("the header lacks column %s, %s", descriptor.Name, layout.defaults[index].Error)}
		default:
			layout.defaultFields[index] = layout.defaults[index].Field
		}
	}
	return nil
}
