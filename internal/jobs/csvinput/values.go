package csvinput

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

const (
	defaultNullText     = `\N`
	maxQuotedValueRunes = 60
)

var byteaPattern = regexp.MustCompile(`^\\x([0-9a-f]{2})+$`)

func quoteValue(text string) string {
	if len(text) > maxQuotedValueRunes {
		return fmt.Sprintf("%.*q...", maxQuotedValueRunes, text)
	}
	return strconv.Quote(text)
}

func isText(column *rowcodec.Column) bool {
	return column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_TEXT || column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_BINARY
}

func isBinary(column *rowcodec.Column) bool {
	return column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_BINARY
}

func isNumber(column *rowcodec.Column) bool {
	wireType := column.Type.Type()
	return sqltypes.IsIntegral(wireType) || sqltypes.IsFloat(wireType) || wireType == sqltypes.Decimal
}

// newStrictContext returns a context in which a value that does not fit its column is an error.
func newStrictContext() (*sql.Context, error) {
	ctx, err := scalar.NewDefaultContext()
	return scalar.NewWritingContext(ctx), err
}

// evaluateDefault returns the field of a column that a file lacks. Its error continues a sentence.
func evaluateDefault(column *rowcodec.Column) (field []byte, err error) {
	descriptor := column.Descriptor
	if descriptor.DefaultExpression == "" && !descriptor.IsNullable {
		return nil, errors.New("which is NOT NULL and has no default")
	}
	if descriptor.DefaultExpression == "" {
		return nil, nil
	}
	ctx, err := newStrictContext()
	if err != nil {
		return nil, err
	}
	source, err := scalar.BindText(ctx, descriptor.DefaultExpression, nil)
	if err != nil || scalar.IsVolatile(ctx, source) {
		return nil, fmt.Errorf("whose default %s is neither a constant nor the current time", descriptor.DefaultExpression)
	}
	var value any
	if source, err = scalar.NewAssignment(ctx, source, descriptor.Name, column.Type); err == nil {
		value, err = source.Eval(ctx, nil)
	}
	if err == nil && value != nil {
		field, err = column.AppendField(ctx, nil, value)
	} else if err == nil && !descriptor.IsNullable {
		err = errors.New("it is NULL, and the column is NOT NULL")
	}
	if err != nil {
		return nil, fmt.Errorf("whose default %s failed: %w", descriptor.DefaultExpression, err)
	}
	return field, nil
}

// fieldParser appends the field for a text that is not NULL.
type fieldParser func(destination []byte, text string) ([]byte, error)

// rowConverter turns the records of one file into fields. It is not safe for concurrent use.
type rowConverter struct {
	codec        *rowcodec.Table
	layout       *layout
	parsers      []fieldParser
	plainParsers []plainParser
	// nullText is the spelling of NULL without its quotes.
	nullText string
	// fields has one element per column, valid until the next record. Those of the word columns always divide words.
	fields        [][]byte
	words, buffer []byte
	// location is that of the current record. The evidence ignores location 0.
	location uint64
	evidence formatEvidence
}

func newRowConverter(codec *rowcodec.Table, layout *layout) *rowConverter {
	converter := &rowConverter{codec: codec, layout: layout, fields: make([][]byte, len(codec.Columns)), buffer: []byte{}}
	converter.words = make([]byte, 0, wordBytes*len(codec.Columns))
	for index, column := range codec.Columns {
		if start := len(converter.words); column.IsWord() {
			converter.words = converter.words[:start+wordBytes]
			converter.fields[index] = slices.Clip(converter.words[start:])
		}
		converter.parsers = append(converter.parsers, newFieldParser(column, layout.Format))
		converter.plainParsers = append(converter.plainParsers, newPlainParser(column))
	}
	for index, field := range layout.defaultFields {
		converter.setField(index, field)
	}
	converter.nullText = strings.Trim(*cmp.Or(layout.NullText, new(defaultNullText)), `"`)
	return converter
}

func (converter *rowConverter) setField(columnIndex int, field []byte) {
	if converter.plainParsers[columnIndex].isWordColumn {
		copy(converter.fields[columnIndex], field)
	} else {
		converter.fields[columnIndex] = field
	}
}

// convertRecord sets every field except the generated one. Its error has no path and line.
// isQuoted is nil if no field is quoted.
func (converter *rowConverter) convertRecord(record []string, isQuoted []bool) *InputError {
	layout := converter.layout
	if len(record) < layout.requiredFieldCount {
		return &InputError{Err: fmt.Errorf("the line has %d fields (expected %d)", len(record), layout.requiredFieldCount)}
	}
	converter.buffer = converter.buffer[:0]
	for position, text := range record {
		columnIndex := unnamedField
		if position < len(layout.columnIndexes) {
			columnIndex = layout.columnIndexes[position]
		}
		if columnIndex >= 0 {
			if !converter.mayBeNull(text) && converter.convertPlainField(columnIndex, text) {
				continue
			}
			if err := converter.convertField(position+1, columnIndex, text, isQuoted != nil && isQuoted[position]); err != nil {
				descriptor := converter.codec.Columns[columnIndex].Descriptor
				return &InputError{FieldNumber: position + 1, ColumnName: descriptor.Name,
					Err: fmt.Errorf("cannot store %s as %s: %w", quoteValue(text), descriptor.SqlType, err)}
			}
		} else if columnIndex == unnamedField && !isBlank(text) {
			return &InputError{FieldNumber: position + 1, Err: fmt.Errorf(
				"value %s belongs to no column; name it in the header, or quote a field that contains %q", quoteValue(text), layout.Delimiter)}
		}
	}
	return nil
}

func (converter *rowConverter) mayBeNull(text string) bool {
	return text == converter.nullText || text != "" && (text[0] == '"' || text[len(text)-1] == '"')
}

func (converter *rowConverter) convertField(fieldNumber, columnIndex int, text string, isQuoted bool) error {
	column := converter.codec.Columns[columnIndex]
	if field, err := converter.convertBitBytes(column, text); field != nil || err != nil {
		converter.setField(columnIndex, field)
		return err
	}
	location := valueLocation{recordLocation: converter.location, fieldNumber: fieldNumber, columnName: column.Descriptor.Name, text: text}
	isNull, err := converter.detectNull(column, location, isQuoted)
	if err != nil {
		return err
	}
	if trimmedText := strings.TrimSpace(text); trimmedText != text && !isText(column) && !isMemberText(column, text) {
		text = trimmedText
	}
	if isNull {
		if !column.Descriptor.IsNullable {
			return errors.New("the column is NOT NULL")
		}
		converter.fields[columnIndex] = nil
		return nil
	}
	format := &converter.layout.Format
	if format.Backslash == backslashEscape {
		text = decodeEscapes(text)
	} else if format.Backslash == "" && column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_BINARY && byteaPattern.MatchString(text) {
		return errors.New("it may be PostgreSQL's hexadecimal form of bytea; export the bytes themselves, or pass --backslash literal to store this text")
	}
	if converter.layout.isTranscoded && isBinary(column) && utf8.RuneCountInString(text) != len(text) {
		return errors.New("the decoding of the file has changed its bytes; convert the file to UTF-8, and omit --encoding")
	}
	offset := len(converter.buffer)
	buffer, err := converter.parsers[columnIndex](converter.buffer, text)
	if err != nil {
		return err
	}
	converter.setField(columnIndex, buffer[offset:])
	converter.buffer, location.text = buffer, text
	if isNumber(column) && format.DecimalSeparator == "" {
		converter.evidence.recordNumber(location, column, format)
	} else if format.Backslash == "" {
		converter.evidence.recordText(location, column, format)
	}
	return nil
}

// newAssignmentParser converts a text as INSERT does in strict mode.
func newAssignmentParser(column *rowcodec.Column) fieldParser {
	sourceType, isBinary := types.LongText, column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_BINARY
	if isBinary {
		sourceType = types.LongBlob
	}
	var assignment sql.Expression
	var ctx *sql.Context
	var bindErr error
	return func(destination []byte, text string) ([]byte, error) {
		// Most columns never get here, and a sample creates thousands of parsers.
		if name := column.Descriptor.Name; assignment == nil && bindErr == nil {
			if ctx, bindErr = newStrictContext(); bindErr == nil {
				assignment, bindErr = scalar.NewAssignment(ctx, expression.NewGetField(0, sourceType, name, false), name, column.Type)
			}
		}
		if bindErr != nil {
			return nil, bindErr
		}
		row := sql.Row{text}
		if isBinary {
			row[0] = []byte(text)
		}
		value, err := assignment.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		return column.AppendConvertedField(ctx, destination, value)
	}
}

// newFieldParser handles the usual spellings itself, and leaves the rest to the SQL engine once they
// are normalized. The engine alone would accept the numeric prefix of a malformed number.
func newFieldParser(column *rowcodec.Column, format Format) fieldParser {
	convert := newAssignmentParser(column)
	switch wireType := column.Type.Type(); {
	case sqltypes.IsIntegral(wireType) || wireType == sqltypes.Bit:
		return newIntegerParser(column, format)
	case sqltypes.IsFloat(wireType) || wireType == sqltypes.Decimal:
		return func(destination []byte, text string) ([]byte, error) {
			number, err := normalizeNumber(text, format, false)
			if err != nil {
				return nil, err
			}
			return convert(destination, number)
		}
	case column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_DATETIME:
		return newTimeParser(column, format, convert)
	case column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_TEXT:
		isStorable := newStorableTextTest(column)
		return func(destination []byte, text string) ([]byte, error) {
			if !utf8.ValidString(text) {
				return nil, errors.New("it is not UTF-8; pass --encoding, such as --encoding windows-1252")
			}
			if isStorable(text) {
				return append(destination, text...), nil
			}
			return convert(destination, text)
		}
	default:
		return convert
	}
}

// newStorableTextTest returns a function that is true only for texts that the column stores unchanged.
func newStorableTextTest(column *rowcodec.Column) func(text string) bool {
	stringType := column.Type.(sql.StringType)
	isUnicode, isPadded, maxLength := stringType.CharacterSet() == sql.CharacterSet_utf8mb4, stringType.Type() == sqltypes.Char, stringType.MaxCharacterLength()
	return func(text string) bool {
		return isUnicode && int64(len(text)) <= maxLength && (!isPadded || !strings.HasSuffix(text, " ")) && utf8.ValidString(text)
	}
}

var errOutOfRange = errors.New("it is out of range")

var integerBitCounts = map[query.Type]int{
	sqltypes.Int8: 8, sqltypes.Int16: 16, sqltypes.Int24: 24, sqltypes.Int32: 32, sqltypes.Int64: 64,
	sqltypes.Uint8: 8, sqltypes.Uint16: 16, sqltypes.Uint24: 24, sqltypes.Uint32: 32, sqltypes.Uint64: 64,
}

var booleanDigits = map[string]string{"true": "1", "t": "1", "yes": "1", "y": "1", "false": "0", "f": "0", "no": "0", "n": "0"}

func newIntegerParser(column *rowcodec.Column, format Format) fieldParser {
	bitCount, isSigned := integerBitCounts[column.Type.Type()], column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_INTEGER
	appendDigits := func(destination []byte, digits string) ([]byte, error) {
		if isSigned && bitCount > 0 {
			value, err := strconv.ParseInt(digits, 10, bitCount)
			return rowcodec.AppendInteger(destination, value), err
		}
		value, err := strconv.ParseUint(digits, 10, cmp.Or(bitCount, 64))
		if err == nil && bitCount == 0 {
			return column.AppendField(context.Background(), destination, value)
		}
		return rowcodec.AppendUnsigned(destination, value), err
	}
	return func(destination []byte, text string) ([]byte, error) {
		if column.Type.Type() == sqltypes.Bit && strings.HasPrefix(text, "0") && strings.Trim(text, "01") == "" && len(strings.TrimLeft(text, "0")) > 1 {
			return nil, errors.New("it may have decimal or binary digits; export the column as a decimal number without leading zeros")
		}
		if column.Type.Type() == sqltypes.Year && text != "0000" && strings.Contains(text, "0") && strings.Trim(text, "+0.,") == "" {
			return nil, errors.New("it may be the year 2000 or the zero year; write 2000 or 0000")
		}
		if result, err := appendDigits(destination, text); err == nil {
			return result, nil
		}
		if digit, isBoolean := booleanDigits[strings.ToLower(text)]; isBoolean && bitCount <= 8 && column.Type.Type() != sqltypes.Year {
			text = digit
		}
		number, err := normalizeNumber(text, format, true)
		if err != nil {
			return nil, err
		}
		digits, fraction, _ := strings.Cut(number, ".")
		if strings.ContainsAny(number, "eE") {
			return nil, errors.New("scientific notation may have lost digits; export the column as a plain number")
		}
		if strings.Trim(fraction, "0") != "" {
			return nil, errors.New("it is not an integer")
		}
		result, err := appendDigits(destination, digits)
		if err != nil {
			return nil, errOutOfRange
		}
		return result, nil
	}
}

// newStorableTimeTest returns a function that is true only for times that the column needs neither to round nor to check.
func newStorableTimeTest(column *rowcodec.Column) func(value time.Time) bool {
	precision := time.Second
	for range column.Type.(sql.DatetimeType).Precision() {
		precision /= 10
	}
	// Every time type accepts this interval.
	minTime, maxTime := time.Date(1971, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2038, 1, 1, 0, 0, 0, 0, time.UTC)
	return func(value time.Time) bool {
		return value.After(minTime) && value.Before(maxTime) && value.Nanosecond()%int(precision) == 0
	}
}

func newTimeParser(column *rowcodec.Column, format Format, convert fieldParser) fieldParser {
	isDate, isStorable := column.Type.Type() == sqltypes.Date, newStorableTimeTest(column)
	return func(destination []byte, text string) ([]byte, error) {
		value, err := parseTime(text, format.DateOrder)
		switch {
		case err != nil:
			return nil, err
		case isDate && !value.Equal(value.Truncate(24*time.Hour)):
			return nil, errors.New("it has a time of day")
		case isStorable(value):
			return rowcodec.AppendTime(destination, value), nil
		default:
			return convert(destination, value.Format("2006-01-02 15:04:05.999999999"))
		}
	}
}
