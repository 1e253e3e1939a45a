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

// plainParser is the fast path for the spelling that databases export. It takes a text that is not that of NULL, and
// declines it unless convertField would append the same field and record no new evidence.
type plainParser func(destination []byte, text string) (result []byte, isPlain bool)

func (converter *rowConverter) newPlainParser(column *rowcodec.Column) plainParser {
	wireType := column.Type.Type()
	switch decimal, isDecimal := column.Type.(sql.DecimalType); {
	case integerBitCounts[wireType] > 0:
		return newPlainIntegerParser(integerBitCounts[wireType], sqltypes.IsSigned(wireType))
	case isDecimal && decimal.Precision() <= maxPlainDigitCount:
		return converter.newPlainDecimalParser(int(decimal.Precision()), int(decimal.Scale()))
	case wireType == sqltypes.Float64:
		return func(destination []byte, text string) ([]byte, bool) {
			digits, integerLength, fractionLength, isPlain := converter.parsePlainNumber(text)
			return rowcodec.AppendFloat(destination, float64(digits)/math.Pow10(fractionLength)), isPlain && integerLength+fractionLength <= maxExactDigitCount
		}
	case column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_DATETIME:
		isStorable := newStorableTimeTest(column)
		return func(destination []byte, text string) ([]byte, bool) {
			value, isPlain := parsePlainTime(text)
			return rowcodec.AppendTime(destination, value), isPlain && isStorable(value) && (wireType != sqltypes.Date || len(text) == len(time.DateOnly))
		}
	case column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_TEXT:
		isStorable := newStorableTextTest(column)
		return func(destination []byte, text string) ([]byte, bool) {
			if text == "NULL" || strings.IndexByte(text, '\\') >= 0 || !isStorable(text) {
				return nil, false
			}
			return append(destination, text...), true
		}
	default:
		return func([]byte, string) ([]byte, bool) { return nil, false }
	}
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

func newPlainIntegerParser(bitCount int, isSigned bool) plainParser {
	if !isSigned {
		return func(destination []byte, text string) ([]byte, bool) {
			value, isValid := parseDigits(text)
			return rowcodec.AppendUnsigned(destination, uint64(value)), isValid && value>>bitCount == 0
		}
	}
	maxValue := int64(math.MaxInt64) >> (64 - bitCount)
	return func(destination []byte, text string) ([]byte, bool) {
		text, isNegative := strings.CutPrefix(text, "-")
		value, isValid := parseDigits(text)
		if isValid = isValid && value <= maxValue; isNegative {
			value = -value
		}
		return rowcodec.AppendInteger(destination, value), isValid
	}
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

// newPlainDecimalParser uses that the field of a DECIMAL of up to maxPlainDigitCount digits is that of the scaled integer.
func (converter *rowConverter) newPlainDecimalParser(precision, scale int) plainParser {
	return func(destination []byte, text string) ([]byte, bool) {
		digits, integerLength, fractionLength, isPlain := converter.parsePlainNumber(text)
		return rowcodec.AppendInteger(destination, digits*int64(math.Pow10(scale-fractionLength))), isPlain && integerLength <= precision-scale && fractionLength <= scale
	}
}

// parsePlainTime accepts 2027-01-31, and 2027-01-31 14:05:00 with up to nine decimals.
func parsePlainTime(text string) (value time.Time, isPlain bool) {
	const maxFractionLength = 9
	var hour, minute, second, nanosecond int
	if len(text) >= len(time.DateTime) && text[10] == ' ' && text[13] == ':' && text[16] == ':' {
		hour, minute, second = parseTwoDigits(text[11:]), parseTwoDigits(text[14:]), parseTwoDigits(text[17:])
	} else if len(text) != len(time.DateOnly) {
		return value, false
	}
	if len(text) > len(time.DateTime) {
		fraction, isValid := parseDigits(text[20:])
		if !isValid || text[19] != '.' || len(text[20:]) > maxFractionLength {
			return value, false
		}
		nanosecond = int(fraction) * int(math.Pow10(maxFractionLength-len(text[20:])))
	}
	century, year, month, day := parseTwoDigits(text), parseTwoDigits(text[2:]), parseTwoDigits(text[5:]), parseTwoDigits(text[8:])
	if text[4] != '-' || text[7] != '-' || min(century, year, month-1, day-1, hour, minute, second) < 0 || month > 12 || hour > 23 || minute > 59 || second > 59 {
		return value, false
	}
	value = time.Date(100*century+year, time.Month(month), day, hour, minute, second, nanosecond, time.UTC)
	return value, day <= 28 || value.Day() == day
}

// parseTwoDigits returns -1 unless text starts with two digits.
func parseTwoDigits(text string) int {
	tens, ones := text[0]-'0', text[1]-'0'
	if tens > 9 || ones > 9 {
		return -1
	}
	return int(10*tens + ones)
}
