package sqlnumeric

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// averageExtraScale is the number of fractional digits that AVG adds, MySQL's default div_precision_increment.
const averageExtraScale = 4

// Sum and Average are SUM and AVG, with a DECIMAL result for integers and decimals. The engine's are always a DOUBLE.
var (
	Sum = sql.Function1{Name: "sum", Fn: func(ctx *sql.Context, operand sql.Expression) sql.Expression {
		return newExactAggregate(ctx, aggregation.NewSum(operand), operand, false)
	}}
	Average = sql.Function1{Name: "avg", Fn: func(ctx *sql.Context, operand sql.Expression) sql.Expression {
		return newExactAggregate(ctx, aggregation.NewAvg(operand), operand, true)
	}}
)

type namedAggregation interface {
	sql.Aggregation
	sql.FunctionExpression
}

// exactAggregate is SUM or AVG. It uses the engine's evaluation only for a DOUBLE without a window.
type exactAggregate struct {
	namedAggregation
	resultType sql.Type
	isAverage  bool
}

func newExactAggregate(ctx *sql.Context, original namedAggregation, operand sql.Expression, isAverage bool) sql.Expression {
	if _, isStar := operand.(*expression.Star); isStar || !operand.Resolved() {
		return original
	}
	operandType, scale := operand.Type(ctx), uint8(0)
	if decimalType, isDecimal := operandType.(sql.DecimalType); isDecimal {
		scale = decimalType.Scale()
	} else if !types.IsInteger(operandType) {
		return &exactAggregate{original, types.Float64, isAverage}
	}
	if isAverage {
		scale = min(scale+averageExtraScale, types.DecimalTypeMaxScale)
	}
	return &exactAggregate{original, types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, scale), isAverage}
}

func (aggregate *exactAggregate) replaceOriginal(original sql.Expression) *exactAggregate {
	return &exactAggregate{original.(namedAggregation), aggregate.resultType, aggregate.isAverage}
}

func (aggregate *exactAggregate) Type(*sql.Context) sql.Type { return aggregate.resultType }

func (*exactAggregate) IsNullable(*sql.Context) bool { return true }

func (aggregate *exactAggregate) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	replaced, err := aggregate.namedAggregation.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return aggregate.replaceOriginal(replaced), nil
}

func (aggregate *exactAggregate) WithId(id sql.ColumnId) sql.IdExpression { //nolint:revive // The engine names the method.
	return aggregate.replaceOriginal(aggregate.namedAggregation.WithId(id))
}

func (aggregate *exactAggregate) WithWindow(ctx *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return aggregate.replaceOriginal(aggregate.namedAggregation.WithWindow(ctx, window))
}

func (aggregate *exactAggregate) getOperand() sql.Expression {
	if average, isAverage := aggregate.namedAggregation.(*aggregation.Avg); isAverage {
		return average.Child
	}
	return aggregate.namedAggregation.(*aggregation.Sum).Child
}

func (aggregate *exactAggregate) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	if aggregate.resultType == types.Float64 {
		return aggregate.namedAggregation.NewBuffer(ctx)
	}
	// A DISTINCT operand remembers its values, so each group needs its own.
	operand, err := transform.Clone(ctx, aggregate.getOperand())
	return &sumBuffer{aggregate: aggregate, operand: operand}, err
}

func (aggregate *exactAggregate) NewWindowFunction(ctx *sql.Context) (sql.WindowFunction, error) {
	original, err := aggregate.namedAggregation.NewWindowFunction(ctx)
	return &windowSum{WindowFunction: original, aggregate: aggregate}, err
}

// computeResult returns the aggregate of valueCount non-NULL values whose sum is total.
func (aggregate *exactAggregate) computeResult(total *apd.Decimal, valueCount int64) (any, error) {
	if valueCount == 0 {
		return nil, nil //nolint:nilnil // SQL NULL.
	}
	decimalType, isDecimal := aggregate.resultType.(sql.DecimalType)
	if !isDecimal {
		result, err := total.Float64()
		if aggregate.isAverage {
			result /= float64(valueCount)
		}
		return result, err
	}
	if !aggregate.isAverage {
		return total, nil
	}
	// Truncating after one more digit avoids rounding twice.
	scale := int32(decimalType.Scale())
	return sql.DecimalRound(types.DecimalDiv(total, apd.New(valueCount, 0), scale+1, true), scale)
}

// windowSum computes each frame from exact prefix sums. The engine's are floats, ignore errors, and
// give 0 or NaN for a frame of NULLs.
type windowSum struct {
	sql.WindowFunction
	aggregate      *exactAggregate
	partitionStart int
	// Element i of prefixSums and prefixCounts covers the partition's first i rows.
	prefixSums   []apd.Decimal
	prefixCounts []int64
}

func (window *windowSum) StartPartition(ctx *sql.Context, partition sql.WindowInterval, rows sql.WindowBuffer) error {
	rows, window.partitionStart = rows[partition.Start:partition.End], partition.Start
	window.prefixSums, window.prefixCounts = make([]apd.Decimal, len(rows)+1), make([]int64, len(rows)+1)
	operand := window.aggregate.getOperand()
	for index, row := range rows {
		value, err := operand.Eval(ctx, row)
		if err != nil {
			return err
		}
		addend := new(apd.Decimal)
		window.prefixCounts[index+1] = window.prefixCounts[index]
		if value != nil {
			window.prefixCounts[index+1]++
			if addend, err = window.convertAddend(ctx, value); err != nil {
				return err
			}
		}
		if _, err := apd.BaseContext.Add(&window.prefixSums[index+1], &window.prefixSums[index], addend); err != nil {
			return err
		}
	}
	return nil
}

func (window *windowSum) convertAddend(ctx *sql.Context, value any) (*apd.Decimal, error) {
	if addend, isDecimal := value.(*apd.Decimal); isDecimal {
		return addend, nil
	}
	if window.aggregate.resultType != types.Float64 {
		return types.InternalDecimalType.ConvertToDecimal(value)
	}
	converted, _, err := types.Float64.Convert(ctx, value)
	if err != nil && !sql.ErrTruncatedIncorrect.Is(err) {
		return nil, err
	}
	number, _ := converted.(float64)
	return new(apd.Decimal).SetFloat64(number)
}

func (window *windowSum) Compute(_ *sql.Context, frame sql.WindowInterval, _ sql.WindowBuffer) (any, error) {
	if frame.End <= frame.Start {
		return nil, nil //nolint:nilnil // SQL NULL.
	}
	start, end := frame.Start-window.partitionStart, frame.End-window.partitionStart
	total := new(apd.Decimal)
	if _, err := apd.BaseContext.Sub(total, &window.prefixSums[end], &window.prefixSums[start]); err != nil {
		return nil, err
	}
	return window.aggregate.computeResult(total, window.prefixCounts[end]-window.prefixCounts[start])
}

// sumBuffer holds total + partial. Integers are added to partial until it would overflow.
type sumBuffer struct {
	operand    sql.Expression
	total      apd.Decimal
	partial    integer
	valueCount int64
	aggregate  *exactAggregate
}

func (buffer *sumBuffer) Update(ctx *sql.Context, row sql.Row) error {
	value, err := buffer.operand.Eval(ctx, row)
	if err != nil || value == nil {
		return err
	}
	buffer.valueCount++
	if addend, isInteger := convertToInteger(value); isInteger {
		if partial, hasOverflowed := addIntegers(buffer.partial, addend); !hasOverflowed {
			buffer.partial = partial
			return nil
		}
	}
	addend, isDecimal := value.(*apd.Decimal)
	if !isDecimal {
		if addend, err = types.InternalDecimalType.ConvertToDecimal(value); err != nil {
			return err
		}
	}
	_, err = apd.BaseContext.Add(&buffer.total, &buffer.total, addend)
	return err
}

func (buffer *sumBuffer) Eval(*sql.Context) (any, error) {
	result := &apd.Decimal{Negative: buffer.partial.isNegative && buffer.partial.magnitude != 0}
	result.Coeff.SetUint64(buffer.partial.magnitude)
	if _, err := apd.BaseContext.Add(result, result, &buffer.total); err != nil {
		return nil, err
	}
	return buffer.aggregate.computeResult(result, buffer.valueCount)
}

func (buffer *sumBuffer) Dispose(ctx *sql.Context) { expression.Dispose(ctx, buffer.operand) }
