package scalar

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
)

var controlFunctions = map[string]*definition{
	"coalesce": defineFunction("x*x", inferCommonType, computeFirstValue).markLazy(),
	"ifnull":   defineFunction("xx", inferCommonType, computeFirstValue).markLazy(),
	"if":       defineFunction("lxx", inferCommonType, computeBranch).markLazy(),
	"greatest": defineFunction("xx*x", inferCommonType, computeExtremum),
	"least":    defineFunction("xx*x", inferCommonType, computeExtremum),
	// The ELSE value comes first, and is followed by the pairs of a condition and a value.
	"case": {parameters: "x*lx", inferType: inferCommonType, compute: computeBranch, isLazy: true, format: formatCase},

	"condition": defineFunction("l", returnBoolean, func(in *invocation) any { return in.values[0] }).setSyntax("%s"),
	"xor":       defineFunction("ll", returnBoolean, func(in *invocation) any { return in.values[0] != in.values[1] }).setSyntax("(%s XOR %s)"),
	"is true":   defineFunction("l", returnBoolean, func(in *invocation) any { return in.evaluateArgument(0) == true }).markLazy().setSyntax("(%s IS TRUE)"),
	"is false":  defineFunction("l", returnBoolean, func(in *invocation) any { return in.evaluateArgument(0) == false }).markLazy().setSyntax("(%s IS FALSE)"),
}

// bindCondition returns an expression whose value is a bool or NULL.
func (binder binder) bindCondition(argument sql.Expression) (sql.Expression, error) {
	if _, isColumn := argument.(*expression.GetField); !isColumn && argument.Type(binder.ctx) == types.Boolean {
		return argument, nil
	}
	return binder.bindCall("condition", controlFunctions["condition"], []sql.Expression{argument})
}

// mergeKinds returns the kind of a result that may come from either of two operands.
func mergeKinds(left, right kind) kind {
	switch low, high := min(left, right), max(left, right); {
	case low == kindNull && high.isString(), low == high && high.isString():
		return kindText
	case low == kindNull, low == high:
		return high
	case low.isTemporal() && high.isTemporal():
		return kindDatetime
	case !low.isNumber() || !high.isNumber():
		return kindText
	case high == kindFloat && low != kindDecimal:
		return kindFloat
	case high >= kindFloat:
		return kindDouble
	case high == kindDecimal:
		return kindDecimal
	default:
		return selectValue(low == kindSigned, kindSigned, kindUnsigned)
	}
}

// findCommonType returns the type of a result that may come from any of operands.
func findCommonType(ctx *sql.Context, operands []operand) (sql.Type, derivation, error) {
	merged, digitCount, scale := kindNull, 0, 0
	var widest sql.Type = types.Null
	for _, described := range operands {
		if merged = mergeKinds(merged, described.kind); described.kind != kindNull {
			widest = described.valueType
		}
		if scale = max(scale, described.scale); described.kind.isExact() {
			digitCount = max(digitCount, described.digitCount)
		}
	}
	switch {
	case merged == kindText:
		shared, err := mergeResultDerivations(ctx, operands...)
		if shared.collation == sql.Collation_binary && slices.ContainsFunc(operands, func(described operand) bool { return described.collation.CharacterSet() == sql.CharacterSet_latin1 }) {
			err = sqlerror.NewNotSupported("a result that may be latin1 text or a binary string; CAST the text to BINARY")
		}
		return shared.makeType(), shared, err
	case merged == kindDecimal, merged == kindSigned && digitCount > 19:
		widest = makeDecimalType(digitCount, scale)
	case merged == kindUnsigned && digitCount < 20 && !isDefinition(ctx) && areAllKinds(operands, func(group kind) bool { return group == kindUnsigned }):
		// Unlike a BIGINT UNSIGNED, this type remains an integer beside a signed one.
		widest = slices.MaxFunc(operands, func(left, right operand) int { return left.digitCount - right.digitCount }).valueType
	case merged == kindSigned, merged == kindUnsigned:
		widest = makeIntegerType(merged == kindUnsigned)
	case merged == kindFloat, merged == kindDouble:
		widest = selectValue(merged == kindFloat && (operands[0].kind == kindFloat && digitCount != 10 || digitCount < 10 && !slices.ContainsFunc(operands, isIntegerConstant)), types.Float32, types.Float64)
	case merged == kindDatetime:
		widest = makeDatetimeType(scale)
	case merged == kindTime:
		widest = MakeTimeType(scale)
	}
	return widest, derivation{defaultCollation, numericCoercibility}, nil
}

func isIntegerConstant(described operand) bool {
	return described.isConstant && described.kind.isInteger()
}

func inferCommonType(ctx *sql.Context, bound *call) (resultType sql.Type, err error) {
	results := bound.listOperands(classAny)
	if bound.name == "case" {
		results = append(results[1:], results[0])
	}
	resultType, bound.shared, err = findCommonType(ctx, results)
	return resultType, err
}

func (in *invocation) evaluateAsResult(index int) any {
	described := &in.operands[index]
	if in.result.kind.isString() {
		described = in.findPrintedOperand(described)
	}
	return in.convertToType(in.evaluateUnrounded(described, in.row), described, &in.result)
}

// findPrintedOperand follows IF and CASE, which as a string are their branch in its own type and not in the common one.
func (in *invocation) findPrintedOperand(described *operand) *operand {
	branching, isCall := described.source.(*call)
	if !isCall || !described.keepsScale || described.kind.isTemporal() {
		return described
	}
	nested := invocation{evaluation: in.evaluation, call: branching, row: in.row}
	described = &branching.operands[nested.chooseBranch()]
	in.setError(nested.err)
	return in.findPrintedOperand(described)
}

func computeFirstValue(in *invocation) any {
	for index := range in.operands {
		if value := in.evaluateAsResult(index); value != nil {
			return value
		}
	}
	return nil
}

// chooseBranch returns the index of the operand that is the value of IF or CASE.
func (in *invocation) chooseBranch() int {
	if in.name == "if" {
		return selectValue(in.evaluateArgument(0) == true, 1, 2)
	}
	for index := 1; index < len(in.operands); index += 2 {
		if in.evaluateArgument(index) == true {
			return index + 1
		}
	}
	return 0
}

func computeBranch(in *invocation) any {
	index := in.chooseBranch()
	value := in.evaluateAsResult(index)
	if number, isDecimal := value.(*apd.Decimal); isDecimal && -int(number.Exponent) < in.operands[index].scale && in.ctx.Value(unpaddedDifferenceKey{}) == nil {
		return in.operands[index].roundToScale(number)
	}
	return value
}

func formatCase(arguments []string) string {
	var branches strings.Builder
	for pair := range slices.Chunk(arguments[1:], 2) {
		fmt.Fprintf(&branches, " WHEN %s THEN %s", pair[0], pair[1])
	}
	return "(CASE" + branches.String() + " ELSE " + arguments[0] + " END)"
}

// bindSimpleCase takes the arguments of "case" with values in the place of conditions, and then the subject.
func (binder binder) bindSimpleCase(arguments []sql.Expression) (sql.Expression, error) {
	subject, arguments := arguments[len(arguments)-1], slices.Clone(arguments[:len(arguments)-1])
	if err := checkRepetition(subject, len(arguments)/2); err != nil {
		return nil, err
	}
	if IsVolatile(binder.ctx, subject) {
		return nil, sqlerror.NewNotSupported("CASE on the volatile expression %s; use ELT, or select it in a derived table", subject)
	}
	compared, rules := []operand{describeOperand(binder.ctx, subject)}, []comparator(nil)
	var pairs [][]operand
	for index := 1; index < len(arguments); index += 2 {
		operands := describeOperands(binder.ctx, []sql.Expression{subject, arguments[index]})
		// Unlike for =, a constant is not converted to the type of a column.
		operands[0].isColumn, operands[1].isColumn = false, false
		if markComparedLiterals(operands); containsKind(operands, func(group kind) bool { return group == kindDatetime }) {
			markAmbiguousOffsets(operands)
		}
		if operands[0].kind.isString() && operands[1].isParameter() && operands[1].kind.isTemporal() {
			binder.convertParameterToText(&operands[1])
		}
		// Text that is no number is compared as a literal is. No plan with CASE is cached.
		if containsKind(operands, kind.isInteger) && !IsNonNumericText(binder.ctx, arguments[index]) ||
			operands[1].isParameter() && findComparedType(operands[1].kind, operands[0].kind) != nil {
			if err := binder.typeComparedParameters(operands); err != nil {
				return nil, err
			}
		}
		if err := binder.checkPair("simple case", operands[0].kind, operands[1].kind); err != nil {
			return nil, err
		}
		// MySQL compares the text of a document, or its value as a DOUBLE.
		if operands[0].kind == kindJSON && operands[1].kind == kindText {
			operands[0] = describeOperand(binder.ctx, NewText(binder.ctx, subject))
		} else if operands[0].kind == kindJSON && operands[1].kind == kindSigned {
			operands[0] = describeOperand(binder.ctx, NewConversion(binder.ctx, subject, types.Float64))
		}
		rule, err := chooseComparator(binder.ctx, &operands[0], &operands[1])
		if err != nil {
			return nil, rejectResolvedConflict(binder.ctx, err, append(compared, operands[1]))
		}
		rule.comparesBits = true
		compared, rules, pairs = append(compared, operands[1]), append(rules, rule), append(pairs, operands)
	}
	mergeJSONValueListCollation(binder.ctx, compared, rules)
	for index, operands := range pairs {
		arguments[1+2*index] = newComparison("=", operands, rules[index])
	}
	if err := checkListCollations(binder.ctx, compared, rules); err != nil {
		return nil, err
	}
	return binder.bindNamed("case", arguments)
}

var nullIfText = defineFunction("n", nil, func(in *invocation) any {
	if _, fraction, _ := strings.Cut(in.getText(0), "."); strings.Trim(fraction, "0") != "" {
		// MySQL rounds it to seconds in some enclosing calls.
		return in.rejectValue("NULLIF of %q, which has fractional seconds; write CASE WHEN", in.getText(0))
	}
	return in.values[0]
}).setSyntax("cast(%s as char)")

func (binder binder) bindNullIf(value, excluded sql.Expression) (sql.Expression, error) {
	if err := checkRepetition(value, 2); err != nil {
		return nil, err
	}
	if IsVolatile(binder.ctx, value) {
		return nil, sqlerror.NewNotSupported("NULLIF of the volatile expression %s; select it in a derived table", value)
	}
	binder.convertTextParameters(describeOperands(binder.ctx, []sql.Expression{value, excluded}))
	// MySQL converts such a constant to the type of the column, and returns the converted value.
	if first, second := describeOperand(binder.ctx, value), describeOperand(binder.ctx, excluded); first.isConstant && first.kind > kindUnsigned && second.isColumn && second.kind.isInteger() {
		return nil, sqlerror.NewNotSupported("NULLIF of a %s constant and an integer column; write CASE WHEN", first.kind)
	}
	if first, second := describeOperand(binder.ctx, value), describeOperand(binder.ctx, excluded); first.isCallOf("year") || first.kind.isString() && second.kind.isNumber() && !second.isConstant ||
		first.kind.isNumber() && (types.IsSet(excluded.Type(binder.ctx)) || types.IsEnum(excluded.Type(binder.ctx))) {
		return nil, sqlerror.NewNotSupported("NULLIF of %s and %s; write CASE WHEN", value, excluded)
	}
	isExcluded, err := binder.bindComparison("=", value, excluded)
	if err != nil {
		return nil, err
	}
	first, second := describeOperand(binder.ctx, value).kind, describeOperand(binder.ctx, excluded).kind
	if second.isTemporal() && isUntyped(excluded) && !isUntyped(value) && !first.hasDate() && first != kindJSON {
		// The comparison has converted the parameter.
		second = kindNull
	}
	if first.isTemporal() {
		// The result is a string, from which MySQL derives numbers and dates by rules of its own.
		if !second.isString() && second != kindNull && (!first.hasDate() || !second.hasDate()) {
			return nil, sqlerror.NewNotSupported("NULLIF of a %s and a %s; write CASE WHEN", first, second)
		}
		text := newInternalCall(binder.ctx, "nullif text", nullIfText, derivation{binder.ctx.GetCollation(), literalCoercibility}.makeType(), value)
		text.result.choiceKinds, text.result.isConstant, value = 1<<first, text.operands[0].isConstant, text
	} else if second.isTemporal() && first != kindNull {
		return nil, sqlerror.NewNotSupported("NULLIF of a %s and a %s; write CASE WHEN", first, second)
	}
	bound, err := binder.bindCall("case", controlFunctions["case"], []sql.Expression{value, isExcluded, expression.NewLiteral(nil, types.Null)})
	if err == nil && value.Type(binder.ctx) == types.Year {
		// MySQL sends the text of the column.
		bound.(*call).result.valueType = types.Year
	}
	return bound, err
}

// computeExtremum is GREATEST or LEAST.
func computeExtremum(in *invocation) any {
	rule := comparator{domain: chooseDomain(&in.result, &in.result), collation: in.result.collation}
	// A date and a string are compared as dates, and the result is printed in the type of the date.
	temporal := operand{kind: kindDate}
	for _, described := range in.operands {
		if described.kind.hasDate() && in.result.kind == kindText {
			rule.domain, temporal.kind = kindDatetime, max(temporal.kind, described.kind)
		}
	}
	var extremum, extremumKey any
	for index, value := range in.values {
		value = in.convertToType(value, &in.operands[index], &in.result)
		key := rule.convertOperand(&in.evaluation, value, &in.result)
		if key == nil {
			return nil
		}
		// Of equal strings, LEAST returns the first and GREATEST the last.
		if index == 0 || rule.compareValues(&in.evaluation, key, extremumKey) < 0 == (in.name == "least") {
			extremum, extremumKey = value, key
		}
	}
	if rule.domain == kindDatetime && in.result.kind == kindText {
		for index := range in.operands {
			temporal.scale = max(temporal.scale, countFractionDigits(in.ctx, &in.operands[index], classDatetime))
		}
		return in.convertToText(extremumKey, &temporal)
	}
	return extremum
}

// FindCommonType returns the type of a column that has the values of all sources, as in a UNION.
func FindCommonType(ctx *sql.Context, sources ...sql.Expression) (sql.Type, error) {
	operands := describeOperands(ctx, sources)
	if err := cmp.Or(newBinder(ctx).checkOperands("coalesce", operands), checkCollationSequence(ctx, operands)); err != nil {
		return nil, err
	}
	commonType, _, err := findCommonType(ctx, operands)
	if _, isFixed := findFixedScale(operands...); (isFixed || commonType != types.Float64) &&
		slices.ContainsFunc(operands, func(described operand) bool {
			_, hasFixedScale := GetFixedScale(described.valueType)
			return hasFixedScale
		}) {
		// MySQL rounds the stored value, but not its text.
		return nil, sqlerror.NewNotSupported("PI(), a FLOAT(M,D) or a DOUBLE(M,D) in a column of a set operation, or beside the default of LAG or LEAD; CAST it to DOUBLE")
	}
	return selectValue[sql.Type](commonType == computedYear{YearType: types.Year}, types.Year, commonType), err
}

var implicitConversion = defineFunction("x", nil, computeFirstValue).markLazy().setSyntax("%s")

// NewConversion returns source in a type that FindCommonType has returned for it.
func NewConversion(ctx *sql.Context, source sql.Expression, commonType sql.Type) sql.Expression {
	return newInternalCall(ctx, "conversion", implicitConversion, commonType, source)
}

// NewText returns source as a string in its own collation.
func NewText(ctx *sql.Context, source sql.Expression) sql.Expression {
	described := describeOperand(ctx, source)
	if described.kind == kindText || described.kind == kindBinary {
		return source
	}
	return NewConversion(ctx, source, makeStringType(selectValue(described.kind == kindBit, sql.Collation_binary, described.collation)))
}

var nullIfTrue = defineFunction("xx", nil, func(in *invocation) any {
	if in.evaluateArgument(1) == true {
		return nil
	}
	return in.evaluateUnrounded(&in.operands[0], in.row)
}).markLazy().setSyntax("%s unless %s")

// NewNullIfTrue returns source in its own type, or NULL where condition, a comparison, holds.
func NewNullIfTrue(ctx *sql.Context, source, condition sql.Expression) sql.Expression {
	return newInternalCall(ctx, "null if true", nullIfTrue, source.Type(ctx), source, condition)
}
