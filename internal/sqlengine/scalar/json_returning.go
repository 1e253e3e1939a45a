package scalar

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// makeReturningBinder returns the function that binds the arguments of sqlparse.ReturningFunction, whose cast has the type declared.
func makeReturningBinder(declared *ast.ConvertType) func(binder, []sql.Expression) (sql.Expression, error) {
	return func(binder binder, arguments []sql.Expression) (sql.Expression, error) {
		bound, err := binder.bindNamed("json_value", arguments[:2])
		if err != nil {
			return nil, err
		}
		typed, target, extract := *bound.(*call), describeOperand(binder.ctx, arguments[2]), extractNumber
		maxLength := math.MaxInt
		switch resultType := target.valueType; {
		case target.kind == kindSigned, target.kind == kindUnsigned, target.kind == kindDecimal, target.kind == kindDouble:
			typed.result = describeType(resultType)
		case target.kind == kindDate, target.kind == kindDatetime:
			typed.result, extract = describeType(resultType), extractTime
		case strings.EqualFold(declared.Type, "char") && (declared.Charset == "" || strings.EqualFold(declared.Charset, "utf8mb4")):
			if declared.Length != nil {
				maxLength, _ = strconv.Atoi(string(declared.Length.Val))
			}
			typed.shared = derivation{selectValue(declared.Charset == "", sql.Collation_utf8mb4_0900_bin, defaultCollation), literalCoercibility}
			typed.result, extract = describeType(typed.shared.makeType()), func(in *invocation) any { return in.extractText(maxLength) }
		default:
			return nil, sqlerror.NewNotSupported("JSON_VALUE with RETURNING %s; use CAST", ast.String(declared))
		}
		typed.name, typed.result.isConstant = sqlparse.ReturningFunction+" "+typed.result.valueType.String(), bound.(*call).result.isConstant
		if typed.result.hasReturnedDigits = target.kind == kindDecimal; declared.Length != nil {
			typed.name += " " + string(declared.Length.Val)
		}
		typed.function = defineFunction(typed.function.parameters, nil, extract)
		typed.function.maxLength = maxLength
		return &typed, nil
	}
}

// GetJSONValueLength returns the most characters of a text that source, a call of JSON_VALUE, returns.
func GetJSONValueLength(source sql.Expression) int {
	bound := source.(*call)
	return selectValue(bound.name == "json_value", maxJSONValueLength, bound.function.maxLength)
}

// plainTimePattern matches a date, and perhaps a separator, a time of day, its fraction, and a Z or an offset.
var plainTimePattern = regexp.MustCompile(`^[1-9]\d{3}-\d\d-\d\d(?:([ T])\d\d:\d\d:\d\d(?:\.(\d{1,6}))?(Z|[-+]\d\d:\d\d)?)?$`)

// extractTime returns NULL for an element that is no value of the result's type, a DATE or a DATETIME.
func extractTime(in *invocation) any {
	element := in.extractElement()
	text, _ := element.(string)
	isDate := in.result.kind == kindDate
	if temporal, isTemporal := element.(jsonTemporal); isTemporal && temporal.valueType != temporalTime {
		text = formatDatetime(time.UnixMicro(temporal.microseconds), isDate && temporal.valueType == temporalDate, maxFractionDigits)
	} else if !strings.ContainsAny(text, "0123456789") {
		return nil
	}
	groups := plainTimePattern.FindStringSubmatch(text)
	if groups != nil && (groups[3] == "Z" || groups[3] == "-00:00" || groups[3] != "" && !hasOffset(text) || !isDate && groups[1] != " ") {
		return nil
	}
	// MySQL reads other spellings too. It compares the digits that it does not print or store.
	if groups == nil || isDate && groups[1] != "" && !in.operands[0].isInTable || !isDate && (groups[3] != "" || len(strings.TrimRight(groups[2], "0")) > in.result.scale) {
		return in.rejectValue("JSON_VALUE with RETURNING %s of the string %.64q; use CAST", in.result.valueType, text)
	}
	instant, err := time.Parse(selectValue(groups[1] == "", time.DateOnly, time.DateTime), strings.Replace(strings.TrimSuffix(text, groups[3]), "T", " ", 1))
	return selectValue[any](err == nil, selectValue(isDate, instant.Truncate(24*time.Hour), instant), nil)
}

var (
	plainNumberPattern = regexp.MustCompile(`^-?\d{1,30}(\.\d{1,30})?$`)
	// otherNumberPattern matches the other texts that MySQL may read as a number.
	otherNumberPattern = regexp.MustCompile(`^[-+\s]*[.\d]*([eE][-+]?\d*)?\s*$`)
)

// extractNumber returns NULL for an element that is no value of the result's type.
func extractNumber(in *invocation) any {
	var number *apd.Decimal
	switch element := in.extractElement().(type) {
	case nil, []any, map[string]any:
		return nil
	case bool:
		number = apd.New(selectValue[int64](element, 1, 0), 0)
	case string:
		if element == "" {
			return selectValue[any](in.result.kind == kindDouble, 0.0, nil)
		} else if !plainNumberPattern.MatchString(element) && otherNumberPattern.MatchString(element) {
			return in.rejectValue("JSON_VALUE with RETURNING of the string %.64q; use CAST", element)
		} else if !plainNumberPattern.MatchString(element) || in.result.kind.isInteger() && strings.Contains(element, ".") {
			return nil
		}
		number = parseDecimal(element)
	case float64:
		if in.result.kind == kindDouble {
			return element
		} else if in.result.kind.isInteger() && math.Abs(element) >= 1<<63 {
			return nil
		}
		number = parseDecimal(strconv.FormatFloat(selectValue(in.result.kind.isInteger(), math.RoundToEven(element), element), 'e', -1, 64))
	case jsonTemporal:
		return nil
	default:
		if whole, _ := readInteger(element); whole.magnitude > math.MaxInt64 && !whole.isNegative && in.result.kind == kindDecimal {
			// MySQL takes it for a negative number.
			return in.rejectValue("JSON_VALUE with RETURNING DECIMAL of %v; use CAST", element)
		}
		number = parseDecimal(string(appendJSON(nil, element, false)))
	}
	whole, isInRange := roundToInteger(number, apd.RoundHalfUp)
	switch in.result.kind {
	case kindDouble:
		double, _ := number.Float64()
		return double
	case kindDecimal:
		fitted, isInRange := fitDecimal(number, in.result.digitCount, in.result.scale)
		if _, fitsWithoutRounding := fitDecimal(roundDecimal(number, 0, apd.RoundDown), in.result.digitCount, 0); !isInRange && fitsWithoutRounding {
			// MySQL returns a value outside the type.
			return in.rejectValue("JSON_VALUE with RETURNING %s of %s; use a wider type", in.result.valueType, number)
		}
		if -int(number.Exponent) > in.result.scale || !keepsIndexedValues(in.ctx) && in.ctx.Value(unpaddedDifferenceKey{}) != nil {
			// As for a quotient, an enclosing expression or a column gets the digits beyond the scale. A statement stores it in JSON or a string without padding.
			fitted = roundDecimal(number, min(max(-int(number.Exponent), 0), maxScale), apd.RoundHalfUp)
		}
		return selectValue[any](isInRange, fitted, nil)
	case kindUnsigned:
		return selectValue[any](isInRange && (!whole.isNegative || whole.magnitude == 0), whole.magnitude, nil)
	}
	return selectValue(isInRange && whole.magnitude <= math.MaxInt64+selectValue[uint64](whole.isNegative, 1, 0), whole.makeValue(false), nil)
}
