package scalar

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
)

// definition describes an operator or a function.
type definition struct {
	// parameters has one parameterClass for each parameter. Those after '?' are optional, and the
	// group after '*' is repeated any number of times.
	parameters string
	// inferType is given a call whose operands and shared collation are set.
	inferType typeRule
	// compute returns nil for NULL.
	compute func(in *invocation) any
	// isLazy leaves the evaluation of arguments to compute. Otherwise any NULL argument gives NULL.
	isLazy bool
	// readsClock is set if the value depends on when the statement started, and isVolatile if it differs from row to row.
	readsClock, isVolatile bool
	// acceptsZeroDate is set if compute handles 0000-00-00 from a DATE or DATETIME operand.
	acceptsZeroDate bool
	// maxLength is the most characters that a cast to a string, or JSON_VALUE with RETURNING CHAR, returns.
	maxLength int
	// format prints a call as SQL, if that is not name(arguments).
	format func(arguments []string) string
}

type typeRule func(ctx *sql.Context, bound *call) (sql.Type, error)

func defineFunction(parameters string, inferType typeRule, compute func(*invocation) any) *definition {
	return &definition{parameters: parameters, inferType: inferType, compute: compute}
}

func (function *definition) markLazy() *definition {
	function.isLazy = true
	return function
}

// setSyntax takes a format with one %s for each argument.
func (function *definition) setSyntax(syntax string) *definition {
	function.format = func(arguments []string) string {
		values := make([]any, len(arguments))
		for index, argument := range arguments {
			values[index] = argument
		}
		return fmt.Sprintf(syntax, values...)
	}
	return function
}

// listSlots returns the index in parameters of each argument, and false for a wrong argumentCount.
func (function *definition) listSlots(argumentCount int) (slots []int, isValid bool) {
	parameters := function.parameters
	marker := strings.IndexAny(parameters, "?*")
	switch extraCount, groupLength := argumentCount-marker, len(parameters)-marker-1; {
	case marker < 0:
		marker, isValid = len(parameters), argumentCount == len(parameters)
	case parameters[marker] == '?':
		isValid = extraCount >= 0 && extraCount <= groupLength
	default:
		isValid = extraCount >= 0 && extraCount%groupLength == 0
	}
	for index := 0; index < argumentCount && isValid; index++ {
		if slots = append(slots, index); index >= marker {
			slots[index] = marker + 1 + (index-marker)%(len(parameters)-marker-1)
		}
	}
	return slots, isValid
}

func returnType(resultType sql.Type) typeRule {
	return func(*sql.Context, *call) (sql.Type, error) { return resultType, nil }
}

var (
	returnSigned   = returnType(types.Int64)
	returnUnsigned = returnType(types.Uint64)
	returnBoolean  = returnType(types.Boolean)
	returnDouble   = returnType(types.Float64)
	returnBinary   = returnType(types.LongBlob)
	returnDate     = returnType(types.Date)
	returnJSON     = returnType(types.JSON)
)

// returnText is a string in the collation of the classText arguments, or else of the connection.
func returnText(_ *sql.Context, bound *call) (sql.Type, error) {
	return makeStringType(bound.shared.collation), nil
}

// call is an operator or a function with its operands.
type call struct {
	name     string
	function *definition
	operands []operand
	classes  []parameterClass
	// shared is the collation of the classText operands, and of a result that is a string.
	shared derivation
	result operand
	// lastPattern saves compiling a regular expression for each row.
	lastPattern measuredRegexp
}

var _ sql.FunctionExpression = (*call)(nil)

// mixedCollationFunctions accept columns of different collations in MySQL.
var mixedCollationFunctions = strings.Fields("concat concat_ws elt insert instr locate lpad rpad replace substring_index")

func (binder binder) bindCall(name string, function *definition, arguments []sql.Expression) (_ sql.Expression, err error) {
	slots, isValid := function.listSlots(len(arguments))
	if !isValid {
		return nil, codeArgumentCount.New("Incorrect parameter count in the call to native function '%s'", name)
	}
	bound := &call{name: name, function: function, operands: describeOperands(binder.ctx, arguments)}
	for _, slot := range slots {
		bound.classes = append(bound.classes, function.parameters[slot])
	}
	if err := binder.typeParameters(bound); err != nil {
		return nil, err
	}
	var texts, untyped []operand
	isConstant := !function.isVolatile
	for index, described := range bound.operands {
		class := bound.classes[index]
		isConstant = isConstant && described.isConstant
		if class == classText {
			texts = append(texts, described)
		}
		// A parameter that is the only one of its class decides no type together with another.
		if class == classAny && strings.Count(function.parameters, string(classAny)) > 1 {
			untyped = append(untyped, described)
		} else if _, isDeferred := described.valueType.(sql.DeferredType); isDeferred {
			// The parameter is checked when the prepared statement is executed.
			continue
		} else if err := binder.checkArgument(name, slots[index], described.kind); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(binder.checkOperands(name, untyped), checkComposition(binder.ctx, bound), checkExtremum(bound), checkBitOperands(bound), checkFixedTimes(bound)); err != nil {
		return nil, err
	}
	if bound.shared, err = selectValue(slices.Contains(mixedCollationFunctions, name), mergeResultDerivations, mergeDerivations)(binder.ctx, texts...); err != nil {
		return nil, err
	}
	resultType, err := function.inferType(binder.ctx, bound)
	if err != nil {
		return nil, err
	}
	bound.result = describeType(derivePrintedType(binder.ctx, bound, resultType))
	if function.readsClock {
		bound.result.zone = GetTimeZone(binder.ctx)
	}
	bound.result.hasReturnedDigits = bound.result.kind == kindDecimal && slices.ContainsFunc(bound.operands, func(described operand) bool { return described.hasReturnedDigits })
	if name == "json_valid" || name == "json_extract" || name == "json_value" {
		bound.operands[0].defersLongNumber = true
	}
	bound.result.hasParameterBytes = bound.returnsParameterBytes()
	bound.result.isChosen, bound.result.keepsScale = function.isLazy && len(untyped) > 0, name == "if" || name == "case"
	for _, described := range untyped {
		bound.result.choiceKinds |= selectValue(bound.result.isChosen, 1<<described.kind|described.choiceKinds, 0)
	}
	if bound.result.isConstant = isConstant; bound.result.kind.isString() {
		bound.result.coercibility = bound.shared.coercibility
		bound.result.valueType = bound.result.makeType()
	}
	return bound, nil
}

func (bound *call) listOperands(class parameterClass) (operands []operand) {
	for index, described := range bound.operands {
		if bound.classes[index] == class {
			operands = append(operands, described)
		}
	}
	return operands
}

// convertsDecimalToJSON reports whether a statement's call puts a computed DECIMAL into a document, which shows its unpadded digits.
func (bound *call) convertsDecimalToJSON(index int) bool {
	described := &bound.operands[index]
	return described.kind == kindDecimal && bound.result.kind == kindJSON && !described.isColumn && !described.isInDefinition
}

func (bound *call) Resolved() bool               { return areResolved(bound.operands) }
func (bound *call) Type(*sql.Context) sql.Type   { return bound.result.valueType }
func (bound *call) IsNullable(*sql.Context) bool { return true }
func (bound *call) FunctionName() string         { return bound.name }
func (bound *call) Description() string          { return bound.name }
func (bound *call) Children() []sql.Expression   { return listSources(bound.operands) }

// IsNonDeterministic implements sql.NonDeterministicExpression.
func (bound *call) IsNonDeterministic() bool { return bound.function.isVolatile }

func (bound *call) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return bound.result.collation, bound.result.coercibility
}

func (bound *call) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *bound
	changed.operands = replaceSources(bound.operands, children)
	return &changed, nil
}

// String describes the call for messages and plans. It need not parse to the same call.
func (bound *call) String() string {
	if bound.function.format != nil {
		return bound.function.format(formatOperands(bound.operands))
	}
	return bound.name + "(" + strings.Join(formatOperands(bound.operands), ",") + ")"
}

func areResolved(operands []operand) bool {
	return !slices.ContainsFunc(operands, func(described operand) bool { return !described.source.Resolved() })
}

func listSources(operands []operand) []sql.Expression {
	sources := make([]sql.Expression, len(operands))
	for index := range operands {
		sources[index] = operands[index].source
	}
	return sources
}

func replaceSources(operands []operand, sources []sql.Expression) []operand {
	operands = slices.Clone(operands)
	for index := range operands {
		operands[index].source = sources[index]
	}
	return operands
}

func formatOperands(operands []operand) []string {
	texts := make([]string, len(operands))
	for index, described := range operands {
		texts[index] = described.source.String()
		if _, isConstant := described.source.(constant); isConstant && described.kind == kindDouble && !strings.Contains(texts[index], "e") {
			texts[index] += "e0"
		}
	}
	return texts
}

// invocation is one evaluation of a call.
type invocation struct {
	evaluation
	*call
	row sql.Row
	// values are the converted arguments of a function that is not lazy.
	values  []any
	storage [3]any
}

func (bound *call) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := bound.computeValue(ctx, row)
	if number, isDecimal := value.(*apd.Decimal); isDecimal {
		if number = bound.result.roundToScale(number); number.NumDigits() > maxPrecision {
			return nil, sqlerror.NewNotSupported("more than %d digits in the value of %s; CAST an operand to DOUBLE", maxPrecision, bound)
		}
		return number, err
	}
	if number, isDouble := value.(float64); isDouble && bound.result.kind == kindFloat {
		return float32(number), err
	}
	return value, err
}

func (bound *call) computeValue(ctx *sql.Context, row sql.Row) (any, error) {
	in := invocationPool.Get().(*invocation)
	in.ctx, in.call, in.row = ctx, bound, row
	defer in.finishInvocation()
	if in.values = in.storage[:0]; !bound.function.isLazy {
		for index := range bound.operands {
			in.values = append(in.values, in.evaluateArgument(index))
		}
		if in.err != nil || slices.Contains(in.values, nil) {
			return nil, in.err
		}
	}
	value := in.finishValue(bound.function.compute(in))
	if in.checkAfterValue(value); in.err != nil {
		return nil, in.err
	}
	return value, nil
}

var invocationPool = sync.Pool{New: func() any { return new(invocation) }}

func (in *invocation) finishInvocation() {
	// A document may refer to the arguments.
	if in.releaseBytes(); in.result.kind != kindJSON {
		*in = invocation{}
		invocationPool.Put(in)
	}
}

// finishValue gives a result the Go type and the precision of the call's type.
func (in *invocation) finishValue(value any) any {
	switch typed := value.(type) {
	case int:
		return int64(typed)
	case integer:
		if value = typed.makeValue(in.result.kind == kindUnsigned); value == nil {
			return in.reportOverflow()
		}
	case float64:
		if math.IsInf(typed, 0) || math.IsNaN(typed) {
			return in.reportOverflow()
		}
	case string:
		if in.result.kind == kindBinary {
			narrowed := narrowCharacters(typed)
			return selectValue[any](in.allowsLength(len(narrowed)), narrowed, nil)
		} else if !in.allowsLength(len(typed)) {
			return nil
		}
		// A substring would keep its whole argument in memory.
		for _, argument := range in.values {
			if text, _ := argument.(string); len(text) > 2*len(typed) {
				return strings.Clone(typed)
			}
		}
	case time.Time:
		if in.result.kind == kindDate {
			return truncateToDate(typed)
		}
		if typed = typed.Round(getResolution(in.result.scale)); typed.Year() > maxYear {
			return in.warnOfDatetimeOverflow()
		}
		return typed
	case types.Timespan:
		if typed < 0 && roundTime(typed, in.result.scale) == 0 {
			// MySQL keeps the sign.
			return in.rejectValue("%s of a negative time that rounds to zero; keep its fractional digits", in.call)
		}
		return roundTime(typed, in.result.scale)
	}
	return value
}

func (in *invocation) reportOverflow() any {
	return in.setError(codeOutOfRange.New("%s value is out of range in '%s'", strings.ToUpper(in.result.valueType.String()), in.call))
}

func (in *invocation) warnOfDatetimeOverflow() any {
	return in.addWarning(codeDatetimeOverflow, "Datetime function: datetime field overflow in '%s'", in.call)
}

// allowsLength adds a warning if a result of byteCount bytes is too long.
func (in *invocation) allowsLength(byteCount int) bool {
	if byteCount > MaxStringBytes {
		in.addWarning(codePacketOverflow, "Result of %s() was larger than max_allowed_packet (%d) - truncated", in.name, MaxStringBytes)
	}
	return byteCount <= MaxStringBytes && in.checkValueLimit(in.findValueLimit(byteCount), byteCount) && in.reserveValue(byteCount)
}

// evaluateArgument returns an argument converted to the class of its parameter.
func (in *invocation) evaluateArgument(index int) any {
	described, class := &in.operands[index], in.classes[index]
	if class == classText || class == classBytes || class == className || (class == classInteger || class == classBits) && described.mayBeAverage() {
		described = in.findPrintedOperand(described)
	}
	ctx := in.ctx
	if in.convertsDecimalToJSON(index) {
		in.ctx = withUnpaddedDifferences(ctx)
	}
	value := in.evaluateUnrounded(described, in.row)
	if number, _ := value.(float64); math.IsInf(number, 0) && !described.isInTable {
		value = in.setError(codeOutOfRange.New("DOUBLE value is out of range in '%s'", described.source))
	}
	if in.function.acceptsZeroDate && isZeroDate(value) && described.preservesZeroDate(ctx) {
		return value
	}
	value, in.ctx = in.convertValue(value, described, class, in.shared.collation), ctx
	// Some drivers send binary values as strings, which a concatenation passes on unchanged.
	if text, isText := value.(string); isText && class == classText && !described.isColumn && in.name != "concat" && in.name != "concat_ws" {
		in.checkText(text, described)
	}
	return value
}

func (in *invocation) getText(index int) string          { return in.values[index].(string) }
func (in *invocation) getBits(index int) uint64          { return in.values[index].(uint64) }
func (in *invocation) getDouble(index int) float64       { return in.values[index].(float64) }
func (in *invocation) getDecimal(index int) *apd.Decimal { return in.values[index].(*apd.Decimal) }
func (in *invocation) getInstant(index int) time.Time    { return in.values[index].(time.Time) }
func (in *invocation) getMicroseconds(index int) int64 {
	return int64(in.values[index].(types.Timespan))
}
func (in *invocation) getDocument(index int) any { return in.values[index].(types.JSONDocument).Val }

// getCount returns a classInteger argument within 32 bits, or 0 for an omitted one.
func (in *invocation) getCount(index int) int {
	if index >= len(in.values) {
		return 0
	}
	return int(max(min(in.values[index].(int64), math.MaxInt32), -math.MaxInt32))
}

// newInternalCall returns a call that no syntax names, and for which accepted.txt therefore has no signature.
func newInternalCall(ctx *sql.Context, name string, function *definition, resultType sql.Type, arguments ...sql.Expression) *call {
	return &call{name: name, function: function, classes: []parameterClass(function.parameters), operands: describeOperands(ctx, arguments), result: describeType(resultType)}
}

// requireSmallCount rejects a count of which MySQL would use only the low 32 bits.
func (in *invocation) requireSmallCount(count int) int {
	if max(count, -count) >= math.MaxInt32 {
		in.rejectValue("a count of 2^31-1 or more in %s; pass a smaller one", in.call)
	}
	return count
}
