package csvinput

import (
	"encoding/binary"
	"math"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

const (
	// An int64 holds any maxPlainDigitCount digits, and a float64 holds maxExactDigitCount exactly.
	maxPlainDigitCount = 18
	maxExactDigitCount = 15
	// lowBits has a 1 in each byte.
	lowBits = 0x0101010101010101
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
	parser := plainParser{isWordColumn: column.IsWord(), bitCount: integerBitCounts[wireType]}
	switch decimal, isDecimal := column.Type.(sql.DecimalType); {
	case scalar.GetModifiers(column.Type) != scalar.NumberModifiers{}:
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

// loadWord returns the first 8 bytes of text in little-endian order.
func loadWord(text string) uint64 { return binary.LittleEndian.Uint64([]byte(text[:8])) }

// areAllDigits reports whether no byte of word exceeds 9.
func areAllDigits(word uint64) bool { return (word|(word+0x76*lowBits))&(0x80*lowBits) == 0 }

// joinDigitPairs replaces each digit with the number that it forms with the next one.
func joinDigitPairs(word uint64) uint64 { return 10*word + word>>8 }

// parseDigits accepts 1 to maxPlainDigitCount digits.
func parseDigits(text string) (value int64, isValid bool) {
	var word uint64
	switch length := len(text); {
	case length == 0 || length > maxPlainDigitCount:
		return 0, false
	case length > 8:
		high, isHighValid := parseDigits(text[:length-8])
		low, isLowValid := parseDigits(text[length-8:])
		return 1e8*high + low, isHighValid && isLowValid
	case length >= 4:
		word = uint64(binary.LittleEndian.Uint32([]byte(text[:4]))) | uint64(binary.LittleEndian.Uint32([]byte(text[length-4:])))<<(8*(length-4)&63)
	default:
		word = uint64(text[0]) | uint64(text[length/2])<<8 | uint64(text[length-1])<<16
	}
	word = (word ^ '0'*lowBits) << (8 * (8 - len(text)) & 63)
	quadruples := joinDigitPairs(word) & 0x00ff00ff00ff00ff * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return int64(quadruples * (10000<<32 + 1) >> 32), areAllDigits(word)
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
	// Each word becomes digits, with 0 at its separators.
	var clock uint64
	if len(text) >= len(time.DateTime) && text[10] == ' ' {
		clock = loadWord(text[11:]) ^ loadWord("00:00:00")
	} else if len(text) != len(time.DateOnly) {
		return 0, false
	}
	var nanosecond int64
	if len(text) > len(time.DateTime) {
		digits := text[20:]
		fraction, isValid := parseDigits(digits)
		if !isValid || text[19] != '.' || len(digits) > maxFractionLength || len(digits) > scale && strings.TrimRight(digits[scale:], "0") != "" {
			return 0, false
		}
		nanosecond = fraction * int64(math.Pow10(maxFractionLength-len(digits)))
	}
	head, date := loadWord(text)^loadWord("0000-00-"), loadWord(text[2:])^loadWord("00-00-00")
	if !areAllDigits(head) || !areAllDigits(date) || !areAllDigits(clock) || (date|clock)&0x0000ff0000ff0000 != 0 {
		return 0, false
	}
	century, _, _ := splitTriple(head)
	year, month, day := splitTriple(date)
	hour, minute, second := splitTriple(clock)
	monthIndex := 12*(100*century+year-firstPlainYear) + month - 1
	if monthIndex < 0 || monthIndex+1 >= len(monthStarts) || month < 1 || month > 12 || day < 1 || hour > 23 || minute > 59 || second > 59 {
		return 0, false
	}
	unixSeconds := monthStarts[monthIndex] + int64(((24*(day-1)+hour)*60+minute)*60+second)
	return 1e6*unixSeconds + nanosecond/1e3, unixSeconds < monthStarts[monthIndex+1]
}

// splitTriple returns the numbers among digits such as those of 14:05:00.
func splitTriple(digits uint64) (first, second, third int) {
	pairs := joinDigitPairs(digits)
	return int(byte(pairs)), int(byte(pairs >> 24)), int(byte(pairs >> 48))
}
