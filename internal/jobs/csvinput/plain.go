package csvinput

import (
	"math"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

const (
	// An int64 holds any maxPlainDigitCount digits, and a float64 holds maxExactDigitCount exactly.
	maxPlainDigitCount = 18
	maxExactDigitCount = 15
)

type plainKind uint8

const (
	plainNone plainKind = iota
	plainSigned
	plainUnsigned
	plainDecimal
	plainDouble
	plainDate
	plainDatetime
	plainText
)

// plainParser describes the spelling that databases export for a column.
type plainParser struct {
	kind         plainKind
	isWordColumn bool
	// bitCount is that of an integer, and scale the number of decimals.
	bitCount, precision, scale int
	isStorableText             func(text string) bool
}

func newPlainParser(column *rowcodec.Column) plainParser {
	wireType := column.Type.Type()
	parser := plainParser{isWordColumn: isWordColumn(column), bitCount: integerBitCounts[wireType]}
	switch decimal, isDecimal := column.Type.(sql.DecimalType); {
	case parser.bitCount > 0 && sqltypes.IsSigned(wireType):
		parser.kind = plainSigned
	case parser.bitCount > 0:
		parser.kind = plainUnsigned
	case isDecimal && decimal.Precision() <= maxPlainDigitCount:
		parser.kind, parser.precision, parser.scale = plainDecimal, int(decimal.Precision()), int(decimal.Scale())
	case wireType == sqltypes.Float64:
		parser.kind = plainDouble
	case wireType == sqltypes.Date:
		parser.kind = plainDate
	case column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_DATETIME:
		parser.kind, parser.scale = plainDatetime, column.Type.(sql.DatetimeType).Precision()
	case column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_TEXT:
		parser.kind, parser.isStorableText = plainText, newStorableTextTest(column)
	}
	return parser
}

// convertPlainField is the fast path of convertField. It takes a text that is not that of NULL, and declines
// it unless convertField would set the same field and record no new evidence.
func (converter *rowConverter) convertPlainField(columnIndex int, text string) (isPlain bool) {
	parser, destination := &converter.plainParsers[columnIndex], converter.buffer
	if parser.isWordColumn {
		destination = converter.fields[columnIndex][:0]
	}
	switch parser.kind {
	case plainSigned:
		digits, isNegative := strings.CutPrefix(text, "-")
		value, isValid := parseDigits(digits)
		if isPlain = isValid && value>>(parser.bitCount-1) == 0; isNegative {
			value = -value
		}
		destination = rowcodec.AppendInteger(destination, value)
	case plainUnsigned:
		value, isValid := parseDigits(text)
		destination, isPlain = rowcodec.AppendUnsigned(destination, uint64(value)), isValid && value>>parser.bitCount == 0
	case plainDecimal:
		// The field of a DECIMAL of up to maxPlainDigitCount digits is that of the scaled integer.
		digits, integerLength, fractionLength, isValid := converter.parsePlainNumber(text)
		destination = rowcodec.AppendInteger(destination, digits*int64(math.Pow10(parser.scale-fractionLength)))
		isPlain = isValid && integerLength <= parser.precision-parser.scale && fractionLength <= parser.scale
	case plainDouble:
		digits, integerLength, fractionLength, isValid := converter.parsePlainNumber(text)
		destination = rowcodec.AppendFloat(destination, float64(digits)/math.Pow10(fractionLength))
		isPlain = isValid && integerLength+fractionLength <= maxExactDigitCount
	case plainDate, plainDatetime:
		microseconds, isValid := parsePlainTime(text, parser.scale)
		destination, isPlain = rowcodec.AppendInteger(destination, microseconds), isValid && (parser.kind == plainDatetime || len(text) == len(time.DateOnly))
	case plainText:
		if isPlain = text != "NULL" && strings.IndexByte(text, '\\') < 0 && parser.isStorableText(text); isPlain {
			destination = append(destination, text...)
		}
	}
	if isPlain && !parser.isWordColumn {
		converter.buffer, converter.fields[columnIndex] = destination, destination[len(converter.buffer):]
	}
	return isPlain
}

// parseDigits accepts 1 to maxPlainDigitCount digits.
func parseDigits(text string) (value int64, isValid bool) {
	for offset := range len(text) {
		digit := text[offset] - '0'
		if digit > 9 {
			return 0, false
		}
		value = 10*value + int64(digit)
	}
	return value, text != "" && len(text) <= maxPlainDigitCount
}

// parsePlainNumber returns the digits of a number such as -12.50 as one integer.
func (converter *rowConverter) parsePlainNumber(text string) (digits int64, integerLength, fractionLength int, isPlain bool) {
	text, isNegative := strings.CutPrefix(text, "-")
	integerText, fractionText, hasPoint := strings.Cut(text, ".")
	if digits, isPlain = parseDigits(integerText); isPlain && hasPoint {
		kind := provenDecimalPoint
		if len(fractionText) == 3 && len(integerText) <= 3 && integerText[0] != '0' {
			kind = assumedDecimalPoint
		}
		fraction, isValid := parseDigits(fractionText)
		separator := converter.layout.DecimalSeparator
		digits, isPlain = digits*int64(math.Pow10(len(fractionText)))+fraction, isValid && (separator == "." || separator == "" && converter.evidence.hasValue(kind))
	}
	if isNegative {
		digits = -digits
	}
	return digits, len(integerText), len(fractionText), isPlain
}

// Every time type accepts the years from firstPlainYear to lastPlainYear.
const firstPlainYear, lastPlainYear = 1971, 2037

// monthStarts holds the Unix time at which each month of those years starts, and at which the last one ends.
var monthStarts = func() (starts [12*(lastPlainYear+1-firstPlainYear) + 1]int64) {
	for index := range starts {
		starts[index] = time.Date(firstPlainYear, time.Month(1+index), 1, 0, 0, 0, 0, time.UTC).Unix()
	}
	return starts
}()

// parsePlainTime accepts 2027-01-31, and 2027-01-31 14:05:00 with up to nine decimals, of which those after scale are 0.
func parsePlainTime(text string, scale int) (unixMicroseconds int64, isPlain bool) {
	const maxFractionLength = 9
	var hour, minute, second int
	var nanosecond int64
	if len(text) >= len(time.DateTime) && text[10] == ' ' && text[13] == ':' && text[16] == ':' {
		hour, minute, second = parseTwoDigits(text[11:]), parseTwoDigits(text[14:]), parseTwoDigits(text[17:])
	} else if len(text) != len(time.DateOnly) {
		return 0, false
	}
	if len(text) > len(time.DateTime) {
		digits := text[20:]
		fraction, isValid := parseDigits(digits)
		if !isValid || text[19] != '.' || len(digits) > maxFractionLength || len(digits) > scale && strings.TrimRight(digits[scale:], "0") != "" {
			return 0, false
		}
		nanosecond = fraction * int64(math.Pow10(maxFractionLength-len(digits)))
	}
	century, year, month, day := parseTwoDigits(text), parseTwoDigits(text[2:]), parseTwoDigits(text[5:]), parseTwoDigits(text[8:])
	monthIndex := 12*(100*century+year-firstPlainYear) + month - 1
	if text[4] != '-' || text[7] != '-' || year|(month-1)|(day-1)|hour|minute|second|monthIndex < 0 ||
		monthIndex+1 >= len(monthStarts) || month > 12 || hour > 23 || minute > 59 || second > 59 {
		return 0, false
	}
	unixSeconds := monthStarts[monthIndex] + int64(((24*(day-1)+hour)*60+minute)*60+second)
	return 1e6*unixSeconds + nanosecond/1e3, unixSeconds < monthStarts[monthIndex+1]
}

// parseTwoDigits returns -1 unless text starts with two digits.
func parseTwoDigits(text string) int {
	tens, ones := text[0]-'0', text[1]-'0'
	if tens > 9 || ones > 9 {
		return -1
	}
	return int(10*tens + ones)
}
