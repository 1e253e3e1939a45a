package scalar

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// parameterClass is the conversion that a function applies to an argument.
type parameterClass = byte

const (
	// classAny leaves the value to the function.
	classAny parameterClass = 'x'
	// classText is a string in the collation that all such arguments share; see widenBytes.
	classText parameterClass = 's'
	// className is a string that does not affect that collation, such as a format or a path.
	className parameterClass = 'n'
	// classBytes is a string in the encoding of its own character set.
	classBytes parameterClass = 'b'
	// classInteger is the nearest int64, and classBits a uint64 in two's complement.
	classInteger  parameterClass = 'i'
	classBits     parameterClass = 'u'
	classDecimal  parameterClass = 'd'
	classDouble   parameterClass = 'f'
	classBoolean  parameterClass = 'l'
	classDatetime parameterClass = 't'
	classTime     parameterClass = 'c'
	// classDocument parses a string as JSON, and classJSONValue makes it a JSON string.
	classDocument  parameterClass = 'j'
	classJSONValue parameterClass = 'v'
)

// convertValue returns nil for NULL, and for a value that MySQL converts to NULL.
func (state *evaluation) convertValue(value any, from *operand, class parameterClass, collation sql.CollationID) any {
	if value == nil {
		return nil
	}
	switch class {
	case classText:
		if collation == sql.Collation_binary {
			return widenBytes(state.convertToBytes(value, from))
		}
		return state.convertToCollation(value, from, collation)
	case className:
		return state.convertToText(value, from)
	case classBytes:
		return state.convertToBytes(value, from)
	case classInteger:
		return state.convertToInteger(value, from).clampSigned()
	case classBits:
		return state.convertToInteger(value, from).getBits()
	case classDecimal:
		return state.convertToDecimal(value, from)
	case classDouble:
		return state.convertToDouble(value, from)
	case classBoolean:
		return state.convertToDouble(value, from) != 0
	case classDatetime:
		instant := state.convertToDatetime(value, from)
		if instant == any(types.ZeroTime) || instant == nil && from.kind.isNumber() && state.convertToDouble(value, from) == 0 {
			return state.rejectValue("a function of the date 0000-00-00; exclude it with a comparison, or store NULL")
		}
		return instant
	case classTime:
		return state.convertToTime(value, from)
	case classDocument:
		return state.convertToDocument(value, from)
	case classJSONValue:
		return types.JSONDocument{Val: state.convertToJSONValue(value, from)}
	}
	return value
}

func (state *evaluation) convertToText(value any, from *operand) string {
	switch value := value.(type) {
	case string:
		return value
	case []byte:
		return string(value)
	case dumpText:
		return string(value)
	case *apd.Decimal:
		return from.roundToScale(value).Text('f')
	case float64:
		if fixed, isFixed := from.valueType.(fixedDouble); fixed.isSum {
			state.rejectValue("a SUM or an AVG of PI() or of a FLOAT(M,D) or DOUBLE(M,D) as a string; CAST it to DOUBLE first")
		} else if isFixed {
			return formatFixedDouble(value, fixed.scale)
		}
		return shortenDouble(value, maxDoubleLength)
	case float32:
		if scale, isFixed := GetFixedScale(from.valueType); isFixed {
			return formatFixedDouble(float64(value), scale)
		}
		return shortenDouble(roundFloat(value), maxFloatLength)
	case time.Time:
		return formatDatetime(value, from.kind == kindDate, from.scale)
	case types.Timespan:
		return formatTime(value, from.scale)
	case sql.JSONWrapper:
		return string(appendJSON(nil, state.unwrapDocument(value), false))
	}
	number, isInteger := readInteger(value)
	switch {
	case !isInteger:
		state.rejectValue("a value of Go type %T as text", value)
	case from.kind == kindEnum:
		member, _ := from.valueType.(sql.EnumType).At(int(number.magnitude))
		return member
	case from.kind == kindSet:
		members, err := from.valueType.(sql.SetType).BitsToString(number.magnitude)
		state.setError(err)
		// MySQL writes no comma after a leading member ''.
		return strings.TrimPrefix(members, selectValue(from.isInDefinition, "", ","))
	case from.kind == kindBit:
		byteCount := (int(from.valueType.(types.BitType).NumberOfBits()) + 7) / 8
		return string(binary.BigEndian.AppendUint64(nil, number.magnitude)[8-byteCount:])
	case from.valueType == computedYear{YearType: types.Year} && number.magnitude == 0:
		// MySQL pads it only if its plan has stored it in a temporary table.
		state.rejectValue("the computed YEAR 0000 as a string; CAST it to UNSIGNED first")
	case from.kind == kindYear && from.valueType != computedYear{types.Year, true}:
		return fmt.Sprintf("%04d", number.magnitude)
	}
	return selectValue(number.isNegative, "-", "") + strconv.FormatUint(number.magnitude, 10)
}

// convertToStoredText is convertToText for a column, which receives all digits of a DOUBLE.
func (state *evaluation) convertToStoredText(value any, from *operand) string {
	if number, isDouble := value.(float64); isDouble {
		return shortenDouble(number, maxDoubleLength)
	}
	return state.convertToText(value, from)
}

func (state *evaluation) convertToBytes(value any, from *operand) string {
	return encodeText(from.collation, state.convertToText(value, from))
}

// convertToCollation fails if the character set of collation cannot hold the value.
func (state *evaluation) convertToCollation(value any, from *operand, collation sql.CollationID) string {
	text, isValid := state.convertToText(value, from), true
	switch {
	case collation == sql.Collation_binary:
		return encodeText(from.collation, text)
	case from.collation == sql.Collation_binary:
		text, isValid = decodeText(collation, text)
	case from.collation != collation:
		isValid = restrictText(collation, text) == text
	}
	if !isValid {
		state.setError(codeCannotConvert.New("Cannot convert string %.64q from %s to %s", text, from.collation.CharacterSet(), collation.CharacterSet()))
	}
	return text
}

// formatDouble prints the shortest digits that identify number, with an exponent outside of 1e-15 to 1e15.
func formatDouble(number float64) string {
	mantissa, exponentText, _ := strings.Cut(strconv.FormatFloat(number, 'e', -1, 64), "e")
	exponent, _ := strconv.Atoi(exponentText)
	if -15 <= exponent && (exponent < 15 || number != math.Trunc(number)) {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return mantissa + "e" + strconv.Itoa(exponent)
}

// These limit a DOUBLE and a FLOAT that an expression converts to a string.
const maxDoubleLength, maxFloatLength = 22, 12

// shortenDouble is formatDouble with an exponent, and then fewer digits, where that exceeds maxLength.
func shortenDouble(number float64, maxLength int) string {
	text := formatDouble(number)
	for _, fractionDigits := range []int{-1, 15, 14} {
		if len(text) > maxLength {
			mantissa, exponentText, _ := strings.Cut(strconv.FormatFloat(number, 'e', fractionDigits, 64), "e")
			exponent, _ := strconv.Atoi(exponentText)
			text = strings.TrimRight(mantissa, "0.") + "e" + strconv.Itoa(exponent)
		}
	}
	return text
}

// roundFloat keeps the 6 significant digits that MySQL prints.
func roundFloat(number float32) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(float64(number), 'e', 5, 64), 64)
	return rounded
}

// FormatResult returns a value that is not NULL as the text protocol sends it. It may use buffer.
func FormatResult(ctx *sql.Context, valueType sql.Type, buffer []byte, value any) (sqltypes.Value, error) {
	if collated, isCollated := valueType.(sql.TypeWithCollation); isCollated && collated.Collation() != sql.Collation_binary || types.IsJSON(valueType) {
		// The engine fails for a character that the client's character set lacks, where MySQL sends '?'.
		if target := ctx.GetCharacterSetResults(); target != sql.CharacterSet_Unspecified && target != sql.CharacterSet_utf8mb4 && target != sql.CharacterSet_binary {
			state, from := evaluation{ctx: ctx}, describeType(valueType)
			text := state.convertToText(value, &from)
			if target.Encoder() != nil {
				text = encodeText(target.DefaultCollation(), restrictText(target.DefaultCollation(), text))
			} else if restrictText(sql.Collation_ascii_general_ci, text) != text {
				state.rejectValue("a result outside ASCII with character_set_results=%s; use SET NAMES utf8mb4", target.Name())
			}
			return sqltypes.MakeTrusted(valueType.Type(), append(buffer, text...)), state.err
		}
	}
	switch value := value.(type) {
	case float64:
		if scale, isFixed := GetFixedScale(valueType); isFixed {
			return sqltypes.MakeTrusted(sqltypes.Float64, append(buffer, formatFixedDouble(value, scale)...)), nil
		}
		if valueType.Type() == sqltypes.Float64 {
			return sqltypes.MakeTrusted(sqltypes.Float64, append(buffer, formatDouble(value)...)), nil
		}
	case int16:
		if valueType.Type() == sqltypes.Year {
			return sqltypes.MakeTrusted(sqltypes.Year, fmt.Appendf(buffer, "%0*d", selectValue(valueType == types.Year, 4, 1), value)), nil
		}
	case uint64:
		if valueType.Type() == sqltypes.Set {
			members, err := valueType.SQL(ctx, buffer, value)
			return sqltypes.MakeTrusted(sqltypes.Set, bytes.TrimPrefix(members.Raw(), []byte(","))), err
		}
	case float32:
		if scale, isFixed := GetFixedScale(valueType); isFixed {
			return sqltypes.MakeTrusted(sqltypes.Float32, append(buffer, formatFixedDouble(float64(value), scale)...)), nil
		}
		if valueType.Type() == sqltypes.Float32 {
			return sqltypes.MakeTrusted(sqltypes.Float32, append(buffer, formatDouble(roundFloat(value))...)), nil
		}
	case dumpText:
		return sqltypes.MakeTrusted(valueType.Type(), append(buffer, value...)), nil
	case ExactFloat:
		return sqltypes.MakeTrusted(sqltypes.Float32, append(buffer, value.String()...)), nil
	case *apd.Decimal:
		if decimalType, isDecimal := valueType.(sql.DecimalType); isDecimal && -value.Exponent <= int32(decimalType.Scale()) {
			return sqltypes.MakeTrusted(sqltypes.Decimal, value.Append(buffer, 'f')), nil
		}
	case sql.JSONWrapper:
		document, err := value.ToInterface(ctx)
		return sqltypes.MakeTrusted(valueType.Type(), appendJSON(buffer, document, false)), err
	case time.Time:
		// The engine prints a year without leading zeros, and rejects the local time of a TIMESTAMP near its limits in UTC.
		if year := value.Year(); year < 1000 || valueType.Type() == sqltypes.Timestamp && (year <= 1970 || year >= 2038) {
			return sqltypes.MakeTrusted(valueType.Type(), append(buffer, formatDatetime(value, valueType.Type() == sqltypes.Date, describeType(valueType).scale)...)), nil
		}
	case types.Timespan:
		return sqltypes.MakeTrusted(valueType.Type(), append(buffer, formatTime(value, describeType(valueType).scale)...)), nil
	}
	return valueType.SQL(ctx, buffer, value)
}

const whitespace = " \t\n\v\f\r"

func countDigits(text string) (count int) {
	for count < len(text) && text[count]-'0' <= 9 {
		count++
	}
	return count
}

func measureSign(text string) int {
	return selectValue(text != "" && (text[0] == '-' || text[0] == '+'), 1, 0)
}

// splitNumber returns the number at the start of text, which may be empty, and whether other characters follow it.
func splitNumber(text string, isWhole bool) (number string, hasRest bool) {
	text = strings.Trim(text, whitespace)
	digitCount := countDigits(text[measureSign(text):])
	end := measureSign(text) + digitCount
	if !isWhole && strings.HasPrefix(text[end:], ".") {
		fractionLength := countDigits(text[end+1:])
		digitCount, end = digitCount+fractionLength, end+1+fractionLength
	}
	if digitCount == 0 {
		return "", text != ""
	}
	if !isWhole && end < len(text) && text[end]|' ' == 'e' {
		start := end + 1 + measureSign(text[end+1:])
		if length := countDigits(text[start:]); length > 0 {
			end = start + length
		}
	}
	return text[:end], end < len(text)
}

// maxDecimalExponent keeps a short string such as '1e99999' from expanding to all of its digits.
const maxDecimalExponent = 400

// parseDecimal reads a result of splitNumber.
func parseDecimal(text string) *apd.Decimal {
	if len(text) < maxDecimalExponent {
		if number, _, err := apd.NewFromString(text); err == nil && -maxDecimalExponent < number.Exponent && number.Exponent < maxDecimalExponent {
			return number
		}
	}
	return convertDoubleToDecimal(parseDouble(text))
}

// parseDouble reads a result of splitNumber.
func parseDouble(text string) float64 {
	number, _ := strconv.ParseFloat(text, 64)
	return max(min(number, math.MaxFloat64), -math.MaxFloat64)
}

func convertDoubleToDecimal(number float64) *apd.Decimal {
	converted, _ := new(apd.Decimal).SetFloat64(number)
	return converted
}

// reduceToNumber returns a Go integer, a decimal, a float64, or a string that is still to be parsed.
func (state *evaluation) reduceToNumber(value any, from *operand) any {
	switch value := value.(type) {
	case string:
		// MySQL uses the position of the weekday, or the branch as a number, instead of the text.
		if nested, isCall := from.source.(*call); isCall && (nested.name == "dayname" || from.isMixedExtremum() || from.keepsScale && from.choiceKinds&(1<<kindEnum|1<<kindSet|1<<kindFloat|1<<kindJSON|temporalKinds) != 0) {
			state.rejectValue("%s as a number; CAST it to CHAR first", nested)
		} else if isCall && from.choosesMergedJSON() && jsonNumberPattern.MatchString(value) {
			state.rejectValue("the value %.64s of %s, an IF or a CASE of JSON, as a number; use ->> in that branch", value, nested)
		}
	case float32:
		return float64(value)
	case []byte:
		if from.kind != kindHex {
			return state.reduceToNumber(string(value), from)
		}
		if len(value) > 8 {
			state.rejectValue("a hexadecimal literal of %d bytes as a number; write at most 8", len(value))
		}
		return new(big.Int).SetBytes(value).Uint64()
	case time.Time, types.Timespan:
		if from.isChosen && bits.OnesCount32(from.choiceKinds&temporalKinds) > 1 {
			state.rejectValue("%s, whose operands have several types, as a number; CAST them to one type", from.source)
		}
		text := state.convertToText(value, from)
		// MySQL omits a fraction of zero, and gives any other 6 digits. That decides the length of a later quotient.
		if whole, fraction, _ := strings.Cut(text, "."); strings.Trim(fraction, "0") == "" {
			text = whole
		} else {
			text += strings.Repeat("0", maxFractionDigits-len(fraction))
		}
		return parseDecimal(text[:1] + temporalSeparatorRemover.Replace(text[1:]))
	case sql.JSONWrapper:
		switch element := state.readScalarElement(value, from).(type) {
		case nil, jsonTemporal, []any, map[string]any:
			state.addWarning(codeInvalidJSONCast, "Invalid JSON value for CAST to a number: %s", getJSONTypeName(element))
			return 0
		default:
			return element
		}
	}
	return value
}

var temporalSeparatorRemover = strings.NewReplacer("-", "", ":", "", " ", "")

func (state *evaluation) convertToDouble(value any, from *operand) float64 {
	switch value := state.reduceToNumber(value, from).(type) {
	case float64:
		return value
	case *apd.Decimal:
		number, _ := value.Float64()
		return number
	case string:
		text, hasRest := splitNumber(value, false)
		number := parseDouble(text)
		if hasRest || math.Abs(number) == math.MaxFloat64 {
			state.warnOfTruncation("DOUBLE", value)
		}
		return number
	default:
		number := state.requireInteger(value)
		return selectValue(number.isNegative, -float64(number.magnitude), float64(number.magnitude))
	}
}

func (state *evaluation) convertToDecimal(value any, from *operand) *apd.Decimal {
	switch value := state.reduceToNumber(value, from).(type) {
	case *apd.Decimal:
		return value
	case float64:
		return convertDoubleToDecimal(value)
	case string:
		text, hasRest := splitNumber(value, false)
		if hasRest || text == "" {
			state.warnOfTruncation("DECIMAL", value)
		}
		if exponentIndex := strings.IndexAny(text, "eE"); exponentIndex >= 0 && len(text)-exponentIndex > 10 {
			state.rejectValue("converting %.64q, whose exponent has more than 9 digits, to DECIMAL; CAST it to DOUBLE", value)
		}
		return parseDecimal(text)
	default:
		return state.requireInteger(value).makeDecimal()
	}
}

// convertToInteger rounds a number and truncates a string.
func (state *evaluation) convertToInteger(value any, from *operand) integer {
	var number integer
	var isInRange bool
	switch value := state.reduceToNumber(value, from).(type) {
	case *apd.Decimal:
		if from.isCallOf(averageName) {
			return state.convertToInteger(state.convertToDouble(value, from), from)
		}
		number, isInRange = roundToInteger(value, apd.RoundHalfUp)
		if from.kind.isTemporal() && number.magnitude%100 == 60 {
			state.rejectValue("rounding the time %s to an integer; CAST it to a type without fractional seconds first", value)
		}
	case float64:
		number, isInRange = roundToInteger(parseDecimal(strconv.FormatFloat(value, 'f', 0, 64)), apd.RoundDown)
	case string:
		text, hasRest := splitNumber(value, true)
		if hasRest || text == "" {
			state.warnOfTruncation("INTEGER", value)
		}
		if number, isInRange = roundToInteger(parseDecimal(text), apd.RoundDown); isInRange && !number.isNegative {
			return number
		}
	default:
		return state.requireInteger(value)
	}
	if !isInRange || number.makeValue(false) == nil {
		state.rejectValue("converting %.80s to a 64-bit integer; CAST it to DECIMAL", fmt.Sprint(value))
	}
	return number
}

func (state *evaluation) requireInteger(value any) integer {
	number, isInteger := readInteger(value)
	if !isInteger {
		state.rejectValue("a value of Go type %T as a number", value)
	}
	return number
}

// convertToType converts a value to a type that can hold it, such as a result of findCommonType.
func (state *evaluation) convertToType(value any, from, to *operand) any {
	switch {
	case value == nil:
		return nil
	case to.kind == kindSigned:
		return int64(state.convertToInteger(value, from).getBits())
	case to.kind == kindUnsigned:
		return state.convertToInteger(value, from).getBits()
	case to.kind == kindDecimal:
		return state.convertToDecimal(value, from)
	case to.kind == kindDouble, to.kind == kindFloat:
		return state.convertToDouble(value, from)
	case to.kind == kindText:
		return state.convertToCollation(value, from, to.collation)
	case to.kind == kindBinary:
		return []byte(state.convertToBytes(value, from))
	case to.kind.hasDate():
		return state.convertToDatetime(value, from)
	}
	return value
}
