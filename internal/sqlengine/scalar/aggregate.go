package scalar

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlmemory"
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

// Aggregate is a call of an aggregate function. The embedded call has its operand and its type.
type Aggregate struct {
	*call
	definition aggregateDefinition
	// IsUnrounded makes a buffer keep the extra digits of quotients; see NewUnrounded.
	IsUnrounded bool
	// RoundsEachStep makes it round its state to the scale of the operand after each row, as a temporary table does.
	RoundsEachStep bool
	// StartsWithFirstRow makes a sum of doubles start with the value of the first row and not with 0, as in a temporary table. It can then be -0.
	StartsWithFirstRow bool
}

// GetOrderingZone returns the zone by whose local times a MIN or a MAX orders a TIMESTAMP, or nil if those have the order of the instants.
func (bound *Aggregate) GetOrderingZone() *time.Location {
	if argument := &bound.operands[0]; argument.zone != nil && argument.zone.String() != "" && types.IsTimestampType(argument.valueType) {
		return argument.zone
	}
	return nil
}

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
	return &Aggregate{call: bound.(*call), definition: function}, nil
}

// Eval fails, because only a buffer has a value.
func (bound *Aggregate) Eval(*sql.Context, sql.Row) (any, error) {
	return nil, codeMisplacedAggregate.New("Invalid use of group function %s", bound)
}

// NewBuffer returns the state of one group.
func (bound *Aggregate) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	return bound.NewChargedBuffer(ctx, new(sqlmemory.Reservation)), nil
}

// NewChargedBuffer is NewBuffer with a reservation for the strings and documents that the state keeps.
func (bound *Aggregate) NewChargedBuffer(ctx *sql.Context, memory *sqlmemory.Reservation) sql.AggregationBuffer {
	return &accumulator{invocation: invocation{evaluation: evaluation{ctx: ctx, digitsMode: keepsDigits}, call: bound.call}, aggregate: bound, memory: memory}
}

// accumulator is the state of an aggregate in one group. Eval may be called between updates.
type accumulator struct {
	invocation
	aggregate *Aggregate
	memory    *sqlmemory.Reservation
	// extremumBytes is what memory holds for the value of MIN or MAX.
	extremumBytes int64
	valueCount    int64
	hasRow        bool
	value         any
	// rowPosition is set by SetPosition, and extremumPosition is that of value.
	rowPosition, extremumPosition uint64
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
		state.aggregate.definition.addValue(state, value)
	}
	state.row, state.hasRow = nil, true
	return state.err
}

func (state *accumulator) Eval(*sql.Context) (any, error) {
	value := state.finishValue(state.aggregate.definition.computeResult(state))
	if number, isDecimal := value.(*apd.Decimal); isDecimal && !state.aggregate.IsUnrounded {
		value = roundDecimal(number, state.result.scale, apd.RoundHalfUp)
	} else if number, isDouble := value.(float64); isDouble && state.result.kind == kindFloat {
		value = float32(number)
	}
	return value, state.err
}

func (*accumulator) Dispose(*sql.Context) {}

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
		// After a NULL, the table holds NULL for a SUM and 0 for an AVG.
		if state.aggregate.StartsWithFirstRow && state.valueCount == 1 && (state.name == "sum" || !state.hasRow) {
			state.approximation = math.Copysign(0, -1)
		}
		state.approximation += state.convertToDouble(value, &state.operands[0])
		return
	}
	if addend, isInteger := readInteger(value); isInteger {
		if partial, hasOverflowed := addIntegers(state.partial, addend); !hasOverflowed {
			state.partial = partial
			return
		}
	}
	if state.addToTotal(state.convertToDecimal(value, &state.operands[0])); state.aggregate.RoundsEachStep {
		state.total.Set(roundDecimal(&state.total, state.operands[0].scale, apd.RoundHalfUp))
	}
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
		return selectValue(total.IsZero(), new(apd.Decimal), computeQuotient(total, apd.New(state.valueCount, 0)))
	}
	return total
}

func addToExtremum(state *accumulator, value any) {
	result := &state.result
	value = state.convertToType(value, &state.operands[0], result)
	if number, isDecimal := value.(*apd.Decimal); isDecimal && state.aggregate.RoundsEachStep {
		value = result.roundToScale(number)
	}
	state.keepExtremum(value, state.rowPosition)
}

// keepExtremum is given a value of the result's type. Of equal values it keeps the one with the least position.
func (state *accumulator) keepExtremum(value any, position uint64) {
	result := &state.result
	order, isKnown := comparator{domain: chooseDomain(result, result), collation: result.collation}.compareOperands(&state.evaluation, value, state.value, result, result)
	if zone := state.aggregate.GetOrderingZone(); zone != nil && isKnown {
		order = cmp.Or(ConvertToLocal(value.(time.Time), zone).Compare(ConvertToLocal(state.value.(time.Time), zone)), order)
	}
	if !isKnown || order == selectValue(state.name == "min", -1, 1) || order == 0 && position < state.extremumPosition {
		state.value, state.extremumPosition = value, position
		if byteCount := sqlmemory.EstimateRowBytes(sql.Row{value}); byteCount > state.extremumBytes && (result.kind.isString() || result.kind == kindJSON) {
			state.setError(state.memory.AddBytes(state.ctx, byteCount-state.extremumBytes))
			state.extremumBytes = byteCount
		}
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
	state.setError(state.memory.AddBytes(state.ctx, sqlmemory.EstimateRowBytes(value.(types.JSONDocument).Val.([]any))))
	array, _ := state.value.([]any)
	state.value = append(array, value.(types.JSONDocument).Val.([]any)...)
}

func addToObject(state *accumulator, value any) {
	if state.value == nil {
		state.value = map[string]any{}
	}
	object := state.value.(map[string]any)
	memberCount := len(object)
	if maps.Copy(object, value.(types.JSONDocument).Val.(map[string]any)); len(object) > memberCount {
		state.setError(state.memory.AddBytes(state.ctx, sqlmemory.EstimateRowBytes(sql.Row{value})))
	}
}

func getAccumulatedDocument(state *accumulator) any {
	switch element := state.value.(type) {
	case []any:
		return state.makeDocument(slices.Clip(element))
	case map[string]any:
		return state.makeDocument(maps.Clone(element))
	}
	return nil
}

// averageName names the result of AVG, which MySQL converts to an integer through a DOUBLE, so that a half is rounded to even.
const averageName = "average"

// ReadUnroundedResult returns field, which holds the value of a buffer with IsUnrounded, as an operand.
func (bound *Aggregate) ReadUnroundedResult(ctx *sql.Context, field sql.Expression) sql.Expression {
	return newInternalCall(ctx, selectValue(bound.name == "avg", averageName, "conversion"), implicitConversion, bound.result.valueType, field)
}

// mayBeAverage also follows the branches of IF and CASE.
func (described operand) mayBeAverage() bool {
	inner, isCall := described.source.(*call)
	return isCall && (inner.name == averageName || described.keepsScale && slices.ContainsFunc(inner.operands, operand.mayBeAverage))
}
