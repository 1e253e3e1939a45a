package scalar

// Unlike a literal, a parameter takes the type of the other operands: price * '1.1' is a DOUBLE, and price * ? a DECIMAL.

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"rangefill/internal/sqlengine/sqlerror"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Parameter stands in a plan for the value of the current execution.
type Parameter struct {
	*expression.Literal
	// IsLiteral is set if the client wrote the value into the statement's text.
	IsLiteral bool
	// KeepsDeclaredType prevents the conversion of a number to the type of the other operands.
	KeepsDeclaredType bool
	// isWidened is set if such a conversion was bound.
	isWidened bool
	// match and isReadAsTime are set by recordTypeMatch.
	match        typeMatch
	isReadAsTime bool
	// dependsOnValue is set if the plan suits no other value.
	dependsOnValue bool
	// decidesType is set if the plan depends on isIntegerText.
	decidesType bool
	// isTemporal is set if checkTemporalText has accepted the value.
	isTemporal bool
	// enclosingKind is set by propagateKind.
	enclosingKind kind
	// readsBytesAsText is set by convertBinaryParameters.
	readsBytesAsText bool
	// dependsOnEncoding is set if the plan depends on isValidText.
	dependsOnEncoding bool
}

// WithChildren implements sql.Expression.
func (parameter *Parameter) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return parameter, nil
}

// ReplaceValue takes a value of the same type. It returns false if the plan must be bound again.
func (parameter *Parameter) ReplaceValue(value *expression.Literal) bool {
	if parameter.readsBytesAsText {
		value = convertBytesToText(value, parameter.Type(nil))
	}
	isValid := !parameter.decidesType || isIntegerText(value) == isIntegerText(parameter.Literal)
	isValid = isValid && (!parameter.dependsOnEncoding || isValidText(value) == isValidText(parameter.Literal))
	parameter.Literal = value
	return isValid && !parameter.dependsOnValue && !parameter.losesDate() && (!parameter.isTemporal || parameter.checkTemporalText() == nil)
}

// checkTemporalText fails, as MySQL does before it reads a row, for text that it cannot convert for a comparison with a date or a time.
func (parameter *Parameter) checkTemporalText() error {
	parameter.isTemporal = true
	if text, _ := parameter.Value().(string); restrictText(sql.Collation_latin1_swedish_ci, text) != text {
		return codeCannotConvert.New("Cannot convert the parameter %.64q to a date or a time", text)
	}
	return nil
}

func isIntegerText(literal *expression.Literal) bool {
	text, _ := literal.Value().(string)
	_, err := strconv.ParseInt(strings.Trim(text, " "), 10, 64)
	return err == nil
}

func (described operand) isParameter() bool {
	parameter, isParameter := described.source.(*Parameter)
	return isParameter && !parameter.IsLiteral
}

var parameterConversion = defineFunction("x", nil, func(in *invocation) any {
	value, from := in.values[0], &in.operands[0]
	text, isText := value.(string)
	number, hasRest := splitNumber(text, false)
	isValid := !isText || number != "" && !hasRest
	if in.result.kind == kindTime {
		span, status := in.readTime(value, from)
		// MySQL adds the day of the month to the hours.
		_, hasTime, dateStatus := parseDatetime(text)
		value, isValid = span, status == parseValid && (!hasTime || dateStatus != parseValid)
	} else if in.result.kind.hasDate() {
		instant, hasTime, status := in.readDatetime(value, from)
		hasTime = hasTime || from.kind.isNumber() && instant.Equal(types.ZeroTime)
		isValid = status == parseValid && (!hasTime || in.result.kind != kindDate)
	}
	if !isValid {
		return in.rejectValue("the parameter %.64q next to an operand of type %s; CAST one of them", in.convertToText(in.values[0], from), in.result.kind)
	}
	return in.convertToType(value, from, &in.result)
}).setSyntax("%s")

// typeComparedParameters converts the parameters that are compared with a computed TIME or integer.
// Other comparisons convert any constant as MySQL converts a parameter.
func (binder binder) typeComparedParameters(operands []operand) (err error) {
	markComparedLiterals(operands)
	if binder.convertBinaryParameters(operands, operands); !slices.ContainsFunc(operands, operand.hasOwnCollation) {
		binder.convertTextParameters(operands)
	}
	for index := range operands {
		if operands[index].hasParameterBytes && !operands[index].isParameter() {
			operands[index].coercibility = numericCoercibility
		}
	}
	hasTemporal := containsKind(operands, kind.isTemporal)
	isList := len(operands) > 2
	for _, described := range operands {
		if (hasTemporal || isList && operands[0].kind.isNumber()) && described.isParameter() && err == nil {
			err = described.source.(*Parameter).checkTemporalText()
		}
	}
	// In a list of numbers, MySQL applies that check only for some types of the other elements.
	if err != nil && !hasTemporal {
		return sqlerror.NewNotSupported("a parameter outside latin1 in a list of numbers; send a number")
	}
	if isList && operands[0].isParameter() && operands[0].kind.isString() && containsKind(operands, kind.isNumber) && containsKind(operands[1:], kind.isString) {
		return sqlerror.NewNotSupported("comparing a string parameter with a list of numbers and strings; CAST the parameter")
	}
	index := slices.IndexFunc(operands, operand.isTyped)
	if index < 0 {
		return err
	}
	// The columns in a list do not convert the constant on its left.
	typed := operands[index]
	isDerived := !typed.isColumn || isList && index > 0
	needsConversion := isDerived && (typed.kind == kindTime || typed.kind.isInteger())
	for position := range operands {
		recordTypeMatch(operands[position], selectValue(typed.isCallOf("year"), kindYear, typed.kind))
		switch described := &operands[position]; {
		case !described.isParameter():
		case isList && index > 0:
			err = cmp.Or(err, checkTemporalParameter(*described, typed.kind))
		case typed.kind.isString():
			binder.typeStringComparison(&operands[index], described)
		case isDerived || described.kind.isTemporal():
			binder.convertParameter(described, findComparedType(described.kind, typed.kind))
		}
		if err = cmp.Or(err, binder.propagateToOperand(&operands[position], typed.kind)); needsConversion {
			binder.convertParameter(&operands[position], deriveParameterType(operands[position], typed.kind))
		}
	}
	return err
}

// typeParameters converts the parameters among the operands of a call to the types that MySQL derives for them.
func (binder binder) typeParameters(bound *call) error {
	if err := binder.typeBinaryArguments(bound); err != nil {
		return err
	}
	// Without another operand, a numeric function has a default.
	context := selectValue(imposesDecimal(bound.name), kindDecimal, selectValue(numericFunctions[bound.name] != nil, kindDouble, kindNull))
	for _, described := range bound.operands {
		if described.isParameter() {
			context = cmp.Or(described.source.(*Parameter).enclosingKind, context)
		}
	}
	hasTypedOperand := false
	for index, described := range slices.Backward(bound.operands) {
		if bound.classes[index] == classAny && described.isTyped() {
			context, hasTypedOperand = described.kind, true
		}
	}
	for index, described := range bound.operands {
		if bound.classes[index] == classAny && derivesParameterTypes(bound.name) && hasTypedOperand {
			recordTypeMatch(described, context)
		}
		recordArgumentTypeMatch(bound, index)
		var target sql.Type
		isText := described.isParameter() && described.kind == kindText
		switch _, isVariable := described.source.(*expression.UserVar); {
		case bound.classes[index] == classInteger || bound.classes[index] == classBits:
			binder.recordParameterKind(described.source, kindSigned)
			target = selectValue(isText, deriveParameterType(described, kindSigned), nil)
		case isText && index == 0 && readsParameterAsOtherTemporal(bound.name, described.source.(*Parameter)):
			return sqlerror.NewNotSupported("%s of the parameter %s; CAST it to CHAR", strings.ToUpper(bound.name), described.source)
		case bound.name == "field" && described.isParameter() && described.kind.isTemporal():
			if context.isNumber() || context.isString() && described.kind == kindTime {
				return newTemporalParameterError(described, context)
			}
			bound.operands[index] = describeOperand(binder.ctx, binder.printTemporalParameter(described.source, temporalParameterText))
		case bound.classes[index] != classAny || !derivesParameterTypes(bound.name) && (bound.name != "field" || !context.isInteger() && context != kindDate):
		case controlFunctions[bound.name] != nil && context == kindTime && described.isParameter() && described.kind == kindDatetime:
			target = types.Time
		case (bound.name == "greatest" || bound.name == "least") && context.hasDate() && described.isParameter() && described.kind.isNumber():
			target = parameterTypes[context]
		case described.isParameter() && changesValueInCall(binder.ctx, bound.name, described, context):
			return sqlerror.NewNotSupported("computing with a %s and the parameter %s, which MySQL converts to that type; use INTERVAL, or CAST the parameter", context, described.source)
		case bound.name == "-" && context.isTemporal() && described.isParameter() && described.kind == kindUnsigned:
			// The difference may be negative.
			target = makeDecimalType(described.digitCount, 0)
		case isVariable && described.kind == kindDecimal:
			target = widestDecimalType
		default:
			if err := binder.propagateToOperand(&bound.operands[index], selectValue(hasTypedOperand || imposesDecimal(bound.name), context, kindNull)); err != nil {
				return err
			}
			if target = deriveParameterType(described, context); target != nil && described.kind.isNumber() {
				described.source.(*Parameter).isWidened = true
			}
		}
		// A branch keeps the scale of its value. No plan with IF or CASE is cached.
		if (bound.name == "if" || bound.name == "case") && types.IsDecimal(target) {
			if number, _ := evaluateConstant(binder.ctx, &described, classDecimal).(*apd.Decimal); number != nil {
				target = makeDecimalType(maxPrecision-maxScale, max(-int(number.Exponent), 0))
			}
		}
		binder.convertParameter(&bound.operands[index], target)
	}
	return checkTemporalArguments(binder.ctx, bound, context)
}

// readsParameterAsOtherTemporal reports whether MySQL may parse a time as a date, or the reverse.
func readsParameterAsOtherTemporal(functionName string, parameter *Parameter) bool {
	if slices.Contains([]string{"time", "hour", "minute", "second", "microsecond", "extract"}, functionName) {
		_, hasTime, _ := parseDatetime(fmt.Sprint(parameter.Value()))
		return !hasTime
	}
	return functionName == "addtime" || functionName == "subtime"
}

func (described operand) isTyped() bool {
	return !isUntyped(described.source) && described.kind != kindNull
}

// convertParameter does nothing if target is nil.
func (binder binder) convertParameter(described *operand, target sql.Type) {
	if target != nil {
		converted := newInternalCall(binder.ctx, "parameter", parameterConversion, target, described.source)
		converted.result.isConstant = true
		*described = describeOperand(binder.ctx, converted)
	}
}

var widestDecimalType = makeDecimalType(maxPrecision-maxScale, maxScale)

// deriveParameterType returns nil if described is no parameter, or keeps the type of its value.
func deriveParameterType(described operand, context kind) sql.Type {
	isText := described.kind == kindText
	isConvertible := isText || described.kind == kindNull || context.isNumber() && described.kind.isExact()
	switch {
	case !described.isParameter() || !isConvertible:
		return nil
	case described.kind.isNumber() && described.source.(*Parameter).KeepsDeclaredType:
		// The declared type of a DECIMAL has no precision or scale.
		return selectValue(described.kind == kindDecimal, widestDecimalType, nil)
	case context == kindSigned || context == kindUnsigned || context == kindYear:
		parameter := described.source.(*Parameter)
		if parameter.decidesType = isText; isText && isIntegerText(parameter.Literal) {
			return types.Int64
		}
		return selectValue(isText || described.kind == kindDecimal, widestDecimalType, nil)
	}
	return parameterTypes[context]
}

var parameterTypes = map[kind]sql.Type{
	kindDecimal: widestDecimalType, kindFloat: types.Float64, kindDouble: types.Float64, kindDate: types.Date, kindDatetime: types.DatetimeMaxPrecision, kindTime: types.Time,
}
