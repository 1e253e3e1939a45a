package scalar

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// divisionExtraScale is the default of div_precision_increment.
const divisionExtraScale = 4

var numericFunctions = map[string]*definition{
	"+":      defineFunction("xx", inferArithmeticType, computeArithmetic).setSyntax("(%s + %s)"),
	"-":      defineFunction("xx", inferArithmeticType, computeArithmetic).setSyntax("(%s - %s)"),
	"*":      defineFunction("xx", inferArithmeticType, computeArithmetic).setSyntax("(%s * %s)"),
	"/":      defineFunction("xx", inferArithmeticType, computeArithmetic).setSyntax("(%s / %s)"),
	"%":      defineFunction("xx", inferArithmeticType, computeArithmetic).setSyntax("(%s %% %s)"),
	"div":    defineFunction("xx", inferArithmeticType, computeIntegerDivision).setSyntax("(%s div %s)"),
	"negate": defineFunction("x", inferSignType, computeSign).setSyntax("-(%s)"),
	"abs":    defineFunction("x", inferSignType, computeSign),

	"&":         defineFunction("uu", returnUnsigned, func(in *invocation) any { return in.getBits(0) & in.getBits(1) }).setSyntax("(%s & %s)"),
	"|":         defineFunction("uu", returnUnsigned, func(in *invocation) any { return in.getBits(0) | in.getBits(1) }).setSyntax("(%s | %s)"),
	"^":         defineFunction("uu", returnUnsigned, func(in *invocation) any { return in.getBits(0) ^ in.getBits(1) }).setSyntax("(%s ^ %s)"),
	"<<":        defineFunction("uu", returnUnsigned, func(in *invocation) any { return in.getBits(0) << in.getBits(1) }).setSyntax("(%s << %s)"),
	">>":        defineFunction("uu", returnUnsigned, func(in *invocation) any { return in.getBits(0) >> in.getBits(1) }).setSyntax("(%s >> %s)"),
	"~":         defineFunction("u", returnUnsigned, func(in *invocation) any { return ^in.getBits(0) }).setSyntax("~(%s)"),
	"bit_count": defineFunction("u", returnSigned, func(in *invocation) any { return bits.OnesCount64(in.getBits(0)) }),

	"ceil":     defineRounding("x", apd.RoundCeiling, math.Ceil),
	"floor":    defineRounding("x", apd.RoundFloor, math.Floor),
	"round":    defineRounding("x?i", apd.RoundHalfUp, math.RoundToEven),
	"truncate": defineRounding("xi", apd.RoundDown, math.Trunc),

	"sign":    defineFunction("f", returnSigned, func(in *invocation) any { return cmp.Compare(in.getDouble(0), 0) }),
	"pow":     defineFunction("ff", returnDouble, func(in *invocation) any { return computePower(in.getDouble(0), in.getDouble(1)) }),
	"pi":      defineFunction("", returnDouble, func(*invocation) any { return math.Pi }),
	"rand":    {inferType: returnDouble, isVolatile: true, compute: func(*invocation) any { return rand.Float64() }},
	"sqrt":    defineRealFunction(math.Sqrt),
	"exp":     defineRealFunction(func(exponent float64) float64 { return computeExponential(makeDoubleDouble(exponent)) }),
	"sin":     defineRealFunction(computeSine),
	"cos":     defineRealFunction(computeCosine),
	"tan":     defineRealFunction(computeTangent),
	"asin":    defineRealFunction(func(sine float64) float64 { return computeAngle(makeDoubleDouble(sine), computeOtherLeg(sine)) }),
	"acos":    defineRealFunction(func(cosine float64) float64 { return computeAngle(computeOtherLeg(cosine), makeDoubleDouble(cosine)) }),
	"cot":     defineRealFunction(func(angle float64) float64 { return 1 / computeTangent(angle) }),
	"degrees": defineRealFunction(func(angle float64) float64 { return angle * (180 / math.Pi) }),
	"radians": defineRealFunction(func(angle float64) float64 { return angle * (math.Pi / 180) }),
	"atan": defineFunction("f?f", returnDouble, func(in *invocation) any {
		if len(in.values) == 2 {
			return computeAngle(makeDoubleDouble(in.getDouble(0)), makeDoubleDouble(in.getDouble(1)))
		}
		return computeAngle(makeDoubleDouble(in.getDouble(0)), makeDoubleDouble(1))
	}),
	"ln":    defineLogarithm("f", computeNaturalLogarithm),
	"log":   defineLogarithm("f?f", computeNaturalLogarithm),
	"log2":  defineLogarithm("f", func(number float64) float64 { return computeLogarithm(number).divideBy(logarithmOfTwo).high }),
	"log10": defineLogarithm("f", computeDecimalLogarithm),
}

// defineRealFunction gives NULL outside of the function's domain.
func defineRealFunction(apply func(float64) float64) *definition {
	return defineFunction("f", returnDouble, func(in *invocation) any {
		result := apply(in.getDouble(0))
		return selectValue[any](math.IsNaN(result), nil, result)
	})
}

// computeDecimalLogarithm rounds the logarithms of the mantissa and of the power of two separately, as MySQL on Linux does.
func computeDecimalLogarithm(number float64) float64 {
	mantissa, binaryExponent := math.Frexp(number)
	if binaryExponent > 0 {
		mantissa, binaryExponent = 2*mantissa, binaryExponent-1
	}
	// leadingPart has so few bits that its product is exact.
	const leadingPart = 0x1.34413509f6p-2
	trailing := float64(float64(binaryExponent)*(math.Ln2/math.Ln10-leadingPart)) + float64(math.Log10E*computeNaturalLogarithm(mantissa))
	return trailing + float64(binaryExponent)*leadingPart
}

func defineLogarithm(parameters string, apply func(float64) float64) *definition {
	return defineFunction(parameters, returnDouble, func(in *invocation) any {
		first, last := in.getDouble(0), in.getDouble(len(in.values)-1)
		if first <= 0 || last <= 0 || len(in.values) == 2 && first == 1 {
			return in.addWarning(codeInvalidLogarithm, "Invalid argument for logarithm")
		}
		return apply(last) / selectValue(len(in.values) == 2, apply(first), 1)
	})
}

func makeIntegerType(isUnsigned bool) sql.Type {
	return selectValue(isUnsigned, types.Uint64, types.Int64)
}

func inferArithmeticType(_ *sql.Context, bound *call) (sql.Type, error) {
	left, right := &bound.operands[0], &bound.operands[1]
	leftKind, rightKind := left.getNumericKind(), right.getNumericKind()
	switch widest := max(leftKind, rightKind); {
	case bound.name == "div":
	case widest == kindDouble:
		return types.Float64, nil
	case bound.name == "/":
		return makeDecimalType(left.digitCount+right.scale, left.scale+divisionExtraScale), nil
	case widest == kindDecimal && bound.name == "*":
		return makeDecimalType(left.digitCount+right.digitCount, left.scale+right.scale), nil
	case widest == kindDecimal && bound.name == "%":
		return makeDecimalType(max(left.digitCount+left.scale, right.digitCount+right.scale)-max(left.scale, right.scale), max(left.scale, right.scale)), nil
	case widest == kindDecimal:
		return makeDecimalType(max(left.digitCount, right.digitCount)+1, max(left.scale, right.scale)), nil
	}
	return makeIntegerType(leftKind == kindUnsigned || rightKind == kindUnsigned && bound.name != "%"), nil
}

func computeArithmetic(in *invocation) any {
	left, right := &in.operands[0], &in.operands[1]
	switch in.result.kind {
	case kindDouble:
		return computeWithDoubles(in, in.convertToDouble(in.values[0], left), in.convertToDouble(in.values[1], right))
	case kindDecimal:
		return computeWithDecimals(in, in.convertToDecimal(in.values[0], left), in.convertToDecimal(in.values[1], right))
	}
	return computeWithIntegers(in, in.convertToInteger(in.values[0], left), in.convertToInteger(in.values[1], right))
}

func computeWithDoubles(in *invocation, left, right float64) any {
	switch {
	case in.name == "+":
		return left + right
	case in.name == "-":
		return left - right
	case in.name == "*":
		return left * right
	case right == 0:
		return in.warnOfZeroDivisor()
	case in.name == "/":
		return left / right
	}
	return math.Mod(left, right)
}

func computeWithIntegers(in *invocation, left, right integer) any {
	result, isValid := applyIntegerOperator(in.name[0], left, right)
	if value := result.makeValue(in.result.kind == kindUnsigned); value != nil && isValid {
		return value
	} else if !isValid && right.magnitude == 0 {
		return in.warnOfZeroDivisor()
	}
	return in.reportOverflow()
}

// applyIntegerOperator takes the first byte of +, -, *, div or %. It returns false for an overflow or a zero divisor.
func applyIntegerOperator(operator byte, left, right integer) (result integer, isValid bool) {
	switch {
	case operator == '+', operator == '-':
		result, hasOverflowed := addIntegers(left, attachSign(right.magnitude, right.isNegative != (operator == '-')))
		return result, !hasOverflowed
	case operator == '*':
		high, low := bits.Mul64(left.magnitude, right.magnitude)
		return attachSign(low, left.isNegative != right.isNegative), high == 0
	case right.magnitude == 0:
		return result, false
	case operator == 'd':
		result = attachSign(left.magnitude/right.magnitude, left.isNegative != right.isNegative)
		return result, result != makeInteger(math.MinInt64)
	}
	return attachSign(left.magnitude%right.magnitude, left.isNegative), true
}

// maxIntermediateDigits is the length up to which MySQL does not truncate an intermediate decimal.
const maxIntermediateDigits = 72

// unpaddedDifferenceKey marks a context in which the difference of equal decimals has no fractional digits, as in MySQL.
// Elsewhere it keeps them, because existing indexes may hold values that depend on them.
type unpaddedDifferenceKey struct{}

func withUnpaddedDifferences(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, unpaddedDifferenceKey{}, true))
}

func computeWithDecimals(in *invocation, left, right *apd.Decimal) any {
	result := new(apd.Decimal)
	var err error
	switch {
	case in.name == "+":
		_, err = apd.BaseContext.Add(result, left, right)
	case in.name == "-":
		_, err = apd.BaseContext.Sub(result, left, right)
	case in.name == "*":
		_, err = apd.BaseContext.Mul(result, left, right)
	case right.IsZero():
		return in.warnOfZeroDivisor()
	case in.name == "/":
		result = computeQuotient(left, right)
	default:
		if _, err = apd.BaseContext.Mul(result, divideDecimals(left, right, 0), right); err == nil {
			_, err = apd.BaseContext.Sub(result, left, result)
		}
	}
	if in.setError(err); result.NumDigits() > maxIntermediateDigits {
		return in.rejectValue("more than %d digits in the value of %s; ROUND an operand or CAST it to DOUBLE", maxIntermediateDigits, in.call)
	}
	isDifference := (in.name == "-") == (left.Negative == right.Negative)
	if result.IsZero() && (in.name != "+" && in.name != "-" || isDifference && in.ctx.Value(unpaddedDifferenceKey{}) != nil) {
		// MySQL drops the fractional digits of such a zero.
		return new(apd.Decimal)
	}
	return result
}

// computeQuotient keeps as many fractional digits as MySQL, which computes them in groups of 9.
func computeQuotient(dividend, divisor *apd.Decimal) *apd.Decimal {
	roundUp := func(digitCount int) int { return (digitCount + 8) / 9 * 9 }
	dividendScale, divisorScale := max(-int(dividend.Exponent), 0), max(-int(divisor.Exponent), 0)
	return divideDecimals(dividend, divisor, max(roundUp(dividendScale)+roundUp(divisorScale), roundUp(dividendScale+divisorScale+divisionExtraScale)))
}

func computeIntegerDivision(in *invocation) any {
	left, right := &in.operands[0], &in.operands[1]
	if left.kind.isInteger() && right.kind.isInteger() {
		return computeArithmetic(in)
	}
	dividend, divisor := in.convertToDecimal(in.values[0], left), in.convertToDecimal(in.values[1], right)
	if max(dividend.Exponent, divisor.Exponent) > maxPrecision || divisor.Exponent < -maxIntermediateDigits && !right.isInTable {
		return in.rejectValue("an operand of more than %d digits in %s; use FLOOR and /", maxPrecision, in.call)
	}
	if divisor.IsZero() {
		return in.warnOfZeroDivisor()
	}
	if quotient, isInRange := roundToInteger(divideDecimals(dividend, divisor, 0), apd.RoundDown); isInRange {
		return quotient
	}
	return in.reportOverflow()
}

func hasParameter(ctx *sql.Context, root sql.Expression) bool {
	return transform.InspectExpr(ctx, root, func(_ *sql.Context, node sql.Expression) bool {
		_, isConstant := node.(constant)
		_, isLiteral := node.(*expression.Literal)
		return isConstant && !isLiteral
	})
}

func inferSignType(ctx *sql.Context, bound *call) (sql.Type, error) {
	argument := &bound.operands[0]
	if bound.name == "negate" && argument.kind.isInteger() && !hasParameter(ctx, argument.source) {
		if number, isInteger := readInteger(evaluateConstant(ctx, argument, classAny)); isInteger && (number.isNegative || number.magnitude > -math.MinInt64) {
			// The digits decide the type of CEIL and FLOOR, and so the encoding of existing indexes.
			return makeDecimalType(selectValue(argument.isInDefinition, 20, int(number.makeDecimal().NumDigits())+1), 0), nil
		}
	}
	switch {
	case argument.kind == kindDecimal:
		return makeDecimalType(argument.digitCount, argument.scale), nil
	case argument.kind.isInteger():
		return makeIntegerType(argument.kind != kindSigned && bound.name == "abs"), nil
	}
	return types.Float64, nil
}

// computeSign is a negation or an absolute value.
func computeSign(in *invocation) any {
	value, argument, isNegation := in.values[0], &in.operands[0], in.name == "negate"
	switch in.result.kind {
	case kindDouble:
		number := in.convertToDouble(value, argument)
		return selectValue(isNegation, -number, math.Abs(number))
	case kindDecimal:
		number := new(apd.Decimal).Set(in.convertToDecimal(value, argument))
		number.Negative = isNegation && number.Sign() > 0
		return number
	}
	number := in.convertToInteger(value, argument)
	if isNegation && argument.isConstant && number.magnitude > -math.MinInt64 {
		return in.rejectValue("negating the constant %s; CAST it to DECIMAL", argument.source)
	}
	return attachSign(number.magnitude, isNegation && !number.isNegative)
}

// maxRoundedDigits is the length below which CEIL and FLOOR of a decimal are a BIGINT.
const maxRoundedDigits = 18

func inferRoundedType(ctx *sql.Context, bound *call) (sql.Type, error) {
	argument, scale := &bound.operands[0], 0
	switch {
	case argument.kind.isInteger():
		return makeIntegerType(argument.kind != kindSigned), nil
	case argument.kind != kindDecimal:
		return types.Float64, nil
	case len(bound.operands) == 2:
		scale = argument.scale
		if requested, isConstant := evaluateConstant(ctx, &bound.operands[1], classInteger).(int64); isConstant && !bound.operands[1].variesByExecution(ctx) {
			scale = int(min(max(requested, 0), int64(scale)))
		}
	case bound.name != "round" && argument.digitCount < maxRoundedDigits:
		return types.Int64, nil
	}
	return makeDecimalType(argument.digitCount+1, scale), nil
}

func defineRounding(parameters string, mode apd.Rounder, roundToWhole func(float64) float64) *definition {
	return defineFunction(parameters, inferRoundedType, func(in *invocation) any {
		scale := in.getCount(1)
		if in.result.kind == kindDecimal && !in.operands[0].isInDefinition {
			// MySQL keeps no digit beyond the scale of the result.
			scale = min(scale, in.result.scale)
		}
		if in.result.kind != kindDouble {
			rounded := roundDecimal(in.convertToDecimal(in.values[0], &in.operands[0]), max(min(scale, maxScale), -maxIntermediateDigits), mode)
			if in.result.kind == kindDecimal {
				return rounded
			}
			if whole, isInRange := roundToInteger(rounded, mode); isInRange {
				return whole
			}
			return in.reportOverflow()
		}
		return roundDouble(in.convertToDouble(in.values[0], &in.operands[0]), scale, roundToWhole)
	})
}

func roundDouble(number float64, scale int, roundToWhole func(float64) float64) float64 {
	switch factor := math.Pow10(max(scale, -scale)); {
	case scale < 0 && math.IsInf(factor, 0):
		return 0
	case scale < 0:
		return roundToWhole(number/factor) * factor
	case math.IsInf(factor, 0) || math.IsInf(number*factor, 0):
		return number
	default:
		return roundToWhole(number*factor) / factor
	}
}
