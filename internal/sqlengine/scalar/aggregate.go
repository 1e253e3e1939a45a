package scalar

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// aggregateDefinition describes an aggregate function by its effect on an accumulator.
type aggregateDefinition struct {
	// parameters and inferType are those of a definition.
	parameters string
	inferType  typeRule
	// addValue is given the first argument, if that is not NULL. valueCount already includes it.
	addValue      func(state *accumulator, value any)
	computeResult func(state *accumulator) any
}

var aggregateFunctions = map[string]aggregateDefinition{
	"sum":            {"x", inferSumType, addToSum, computeSum},
	"avg":            {"x", inferSumType, addToSum, computeSum},
	"min":            {"x", inferCommonType, addToExtremum, getAccumulatedValue},
	"max":            {"x", inferCommonType, addToExtremum, getAccumulatedValue},
	"std":            defineSpread(0, math.Sqrt),
	"stddev":         defineSpread(0, math.Sqrt),
	"stddev_pop":     defineSpread(0, math.Sqrt),
	"stddev_samp":    defineSpread(1, math.Sqrt),
	"variance":       defineSpread(0, math.Abs),
	"var_pop":        defineSpread(0, math.Abs),
	"var_samp":       defineSpread(1, math.Abs),
	"bit_and":        defineBitAggregate(math.MaxUint64, func(left, right uint64) uint64 { return left & right }),
	"bit_or":         defineBitAggregate(0, func(left, right uint64) uint64 { return left | right }),
	"bit_xor":        defineBitAggregate(0, func(left, right uint64) uint64 { return left ^ right }),
	"json_arrayagg":  {"j", returnJSON, addToArray, getAccumulatedDocument},
	"json_objectagg": {"j", returnJSON, addToObject, getAccumulatedDocument},
}

// aggregate is a call of an aggregate function. The embedded call has its operand and its type.
type aggregate struct {
	*call
	definition aggregateDefinition
	id         sql.ColumnId
	window     *sql.WindowDefinition
}

var _ sql.Aggregation = aggregate{}

func (binder binder) bindAggregate(name string, arguments []sql.Expression) (sql.Expression, error) {
	if constructor, isJSON := strings.CutSuffix(name, "agg"); isJSON {
		if len(arguments) != selectValue(name == "json_arrayagg", 1, 2) {
			return nil, codeArgumentCount.New("Incorrect parameter count in the call to native function '%s'", name)
		}
		// Each row gives an array or an object of one element.
		element, err := binder.bindNamed(constructor, arguments)
		if err != nil {
			return nil, err
		}
		arguments = []sql.Expression{element}
	}
	function := aggregateFunctions[name]
	bound, err := binder.bindCall(name, defineFunction(function.parameters, function.inferType, nil), arguments)
	if err != nil {
		return nil, err
	}
	return &aggregate{call: bound.(*call), definition: function}, nil
}

func (bound aggregate) Id() sql.ColumnId              { return bound.id } //nolint:revive // The engine names the method.
func (bound aggregate) Window() *sql.WindowDefinition { return bound.window }

func (bound aggregate) WithId(id sql.ColumnId) sql.IdExpression { //nolint:revive // The engine names the method.
	bound.id = id
	return &bound
}

func (bound aggregate) WithWindow(_ *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	bound.window = window
	return &bound
}

func (bound aggregate) String() string {
	text := strings.ToUpper(bound.name) + "(" + bound.operands[0].source.String() + ")"
	if bound.window != nil {
		text += " " + bound.window.String()
	}
	return text
}

func (bound aggregate) Children() []sql.Expression {
	return append(bound.call.Children(), bound.window.ToExpressions()...)
}

func (bound aggregate) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	changed := *bound.call
	changed.operands = replaceSources(changed.operands, children)
	if bound.call = &changed; bound.window != nil && len(children) > 1 {
		bound.window, err = bound.window.FromExpressions(ctx, children[1:])
	}
	return &bound, err
}

func (bound aggregate) Eval(*sql.Context, sql.Row) (any, error) {
	return nil, codeMisplacedAggregate.New("Invalid use of group function %s", bound)
}

func (bound aggregate) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	state := &accumulator{invocation: invocation{evaluation: evaluation{ctx: ctx}, call: bound.call}, definition: &bound.definition}
	// A DISTINCT operand remembers its values, so each group needs its own.
	if distinct, isDistinct := bound.operands[0].source.(*expression.DistinctExpression); isDistinct {
		copied := *bound.call
		copied.operands = replaceSources(copied.operands, []sql.Expression{expression.NewDistinctExpression(distinct.Child)})
		state.call = &copied
	}
	return state, nil
}

func (bound aggregate) NewWindowFunction(ctx *sql.Context) (sql.WindowFunction, error) {
	framing, err := aggregation.NewMax(bound.operands[0].source).WithWindow(ctx, bound.window).NewWindowFunction(ctx)
	return &framedAggregate{WindowFunction: framing, aggregate: bound}, err
}

// framedAggregate takes only its frames from the embedded function.
type framedAggregate struct {
	sql.WindowFunction
	aggregate aggregate
	// buffer holds the rows of frame.
	buffer sql.AggregationBuffer
	frame  sql.WindowInterval
}

func (window *framedAggregate) Compute(ctx *sql.Context, frame sql.WindowInterval, rows sql.WindowBuffer) (_ any, err error) {
	if window.buffer == nil || frame.Start != window.frame.Start || frame.End < window.frame.End {
		window.frame = sql.WindowInterval{Start: frame.Start, End: frame.Start}
		window.buffer, err = window.aggregate.NewBuffer(ctx)
	}
	for ; window.frame.End < frame.End && err == nil; window.frame.End++ {
		err = window.buffer.Update(ctx, rows[window.frame.End])
	}
	if err != nil {
		return nil, err
	}
	return window.buffer.Eval(ctx)
}

// accumulator is the state of an aggregate in one group. Eval may be called between updates.
type accumulator struct {
	invocation
	definition *aggregateDefinition
	valueCount int64
	value      any
	// An exact sum is total + partial. Integers are added to partial until it would overflow.
	total   apd.Decimal
	partial integer
	// approximation is a sum or a mean of doubles.
	approximation, squaredDeviations float64
}

func (state *accumulator) Update(ctx *sql.Context, row sql.Row) error {
	state.ctx, state.row = ctx, row
	if value := state.evaluateArgument(0); value != nil {
		state.valueCount++
		state.definition.addValue(state, value)
	}
	state.row = nil
	return state.err
}

func (state *accumulator) Eval(*sql.Context) (any, error) {
	value := state.finishValue(state.definition.computeResult(state))
	if number, isDecimal := value.(*apd.Decimal); isDecimal {
		value = roundDecimal(number, state.result.scale, apd.RoundHalfUp)
	} else if number, isDouble := value.(float64); isDouble && state.result.kind == kindFloat {
		value = float32(number)
	}
	return value, state.err
}

func (state *accumulator) Dispose(ctx *sql.Context) {
	if distinct, isDistinct := state.operands[0].source.(*expression.DistinctExpression); isDistinct {
		distinct.Dispose(ctx)
	}
}

// sumExtraDigits is how many more digits a sum has than its operand.
const sumExtraDigits = 22

func inferSumType(_ *sql.Context, bound *call) (sql.Type, error) {
	switch argument := &bound.operands[0]; {
	case argument.getNumericKind() == kindDouble:
		return types.Float64, nil
	case bound.name == "avg":
		return makeDecimalType(argument.digitCount, argument.scale+divisionExtraScale), nil
	default:
		return makeDecimalType(argument.digitCount+sumExtraDigits, argument.scale), nil
	}
}

func addToSum(state *accumulator, value any) {
	if state.result.kind == kindDouble {
		state.approximation += state.convertToDouble(value, &state.operands[0])
		return
	}
	if addend, isInteger := readInteger(value); isInteger {
		if partial, hasOverflowed := addIntegers(state.partial, addend); !hasOverflowed {
			state.partial = partial
			return
		}
	}
	_, err := apd.BaseContext.Add(&state.total, &state.total, state.convertToDecimal(value, &state.operands[0]))
	state.setError(err)
}

// computeSum is SUM or AVG.
func computeSum(state *accumulator) any {
	if state.valueCount == 0 {
		return nil
	}
	if state.result.kind == kindDouble {
		return state.approximation / selectValue(state.name == "avg", float64(state.valueCount), 1)
	}
	total := state.partial.makeDecimal()
	_, err := apd.BaseContext.Add(total, total, &state.total)
	if state.setError(err); state.name == "avg" {
		return computeQuotient(total, apd.New(state.valueCount, 0))
	}
	return total
}

func addToExtremum(state *accumulator, value any) {
	result := &state.result
	value = state.convertToType(value, &state.operands[0], result)
	order, isKnown := comparator{domain: chooseDomain(result, result), collation: result.collation}.compareOperands(&state.evaluation, value, state.value, result, result)
	if !isKnown || order == selectValue(state.name == "min", -1, 1) {
		state.value = value
	}
}

func getAccumulatedValue(state *accumulator) any { return state.value }

// defineSpread uses Welford's recurrence, and divides by the number of values less correction.
func defineSpread(correction int64, finish func(variance float64) float64) aggregateDefinition {
	return aggregateDefinition{"f", returnDouble, func(state *accumulator, value any) {
		deviation := value.(float64) - state.approximation
		state.approximation += deviation / float64(state.valueCount)
		state.squaredDeviations += float64(deviation * (value.(float64) - state.approximation))
	}, func(state *accumulator) any {
		return selectValue[any](state.valueCount > correction, finish(state.squaredDeviations/float64(state.valueCount-correction)), nil)
	}}
}

func defineBitAggregate(identity uint64, combine func(left, right uint64) uint64) aggregateDefinition {
	getResult := func(state *accumulator) any { return cmp.Or(state.value, any(identity)) }
	return aggregateDefinition{"u", returnUnsigned, func(state *accumulator, value any) {
		state.value = combine(getResult(state).(uint64), value.(uint64))
	}, getResult}
}

func addToArray(state *accumulator, value any) {
	array, _ := state.value.([]any)
	state.value = append(array, value.(types.JSONDocument).Val.([]any)...)
}

func addToObject(state *accumulator, value any) {
	if state.value == nil {
		state.value = map[string]any{}
	}
	maps.Copy(state.value.(map[string]any), value.(types.JSONDocument).Val.(map[string]any))
}

func getAccumulatedDocument(state *accumulator) any {
	switch element := state.value.(type) {
	case []any:
		return types.JSONDocument{Val: slices.Clip(element)}
	case map[string]any:
		return types.JSONDocument{Val: maps.Clone(element)}
	}
	return nil
}
