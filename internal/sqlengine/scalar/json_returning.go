package scalar

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// bindReturning takes the arguments of sqlparse.ReturningFunction.
func (binder binder) bindReturning(arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) != 3 {
		return nil, codeArgumentCount.New("Incorrect parameter count in the call to native function 'json_value'")
	}
	target := describeOperand(binder.ctx, arguments[2])
	if _, isDefault := binder.ctx.Session.(definitionSession); isDefault || isDefinition(binder.ctx) ||
		target.kind != kindSigned && target.kind != kindUnsigned && target.kind != kindDecimal && target.kind != kindDouble {
		return nil, sqlerror.NewNotSupported("JSON_VALUE with RETURNING in a table definition, or with another type than SIGNED, UNSIGNED, DECIMAL, DOUBLE or CHAR(512); use CAST")
	}
	bound, err := binder.bindNamed("json_value", arguments[:2])
	if err != nil {
		return nil, err
	}
	typed := *bound.(*call)
	isConstant := typed.result.isConstant
	typed.name, typed.result = sqlparse.ReturningFunction+" "+target.valueType.String(), describeType(target.valueType)
	typed.function, typed.result.isConstant = defineFunction(typed.function.parameters, nil, extractNumber), isConstant
	return &typed, nil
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
		return in.rejectValue("JSON_VALUE with RETURNING of the date or time %s; use CAST", element)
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
		return selectValue[any](isInRange, fitted, nil)
	case kindUnsigned:
		return selectValue[any](isInRange && (!whole.isNegative || whole.magnitude == 0), whole.magnitude, nil)
	}
	return selectValue(isInRange && whole.magnitude <= math.MaxInt64+selectValue[uint64](whole.isNegative, 1, 0), whole.makeValue(false), nil)
}
