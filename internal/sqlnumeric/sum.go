package sqlnumeric

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Sum is SUM, with a DECIMAL result for integers and decimals. The engine's is always a DOUBLE.
var Sum = sql.Function1{Name: "sum", Fn: func(ctx *sql.Context, operand sql.Expression) sql.Expression {
	sum := aggregation.NewSum(operand)
	if _, isStar := operand.(*expression.Star); isStar || !operand.Resolved() {
		return sum
	}
	operandType, scale := operand.Type(ctx), uint8(0)
	if decimalType, isDecimal := operandType.(sql.DecimalType); isDecimal {
		scale = decimalType.Scale()
	} else if !types.IsInteger(operandType) {
		return sum
	}
	return &exactSum{sum, types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, scale)}
}}

// exactSum becomes the engine's own SUM when it is given a window.
type exactSum struct {
	*aggregation.Sum
	resultType sql.Type
}

func (sum *exactSum) Type(*sql.Context) sql.Type { return sum.resultType }

func (*exactSum) IsNullable(*sql.Context) bool { return true }

func (sum *exactSum) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	replaced, err := sum.Sum.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return &exactSum{replaced.(*aggregation.Sum), sum.resultType}, nil
}

func (sum *exactSum) WithId(id sql.ColumnId) sql.IdExpression { //nolint:revive // The engine names the method.
	return &exactSum{sum.Sum.WithId(id).(*aggregation.Sum), sum.resultType}
}

func (sum *exactSum) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	// A DISTINCT operand remembers its values, so each group needs its own.
	operand, err := transform.Clone(ctx, sum.Child)
	return &sumBuffer{operand: operand}, err
}

// sumBuffer holds total + partial. Integers are added to partial until it would overflow.
type sumBuffer struct {
	operand  sql.Expression
	total    apd.Decimal
	partial  integer
	hasValue bool
}

func (buffer *sumBuffer) Update(ctx *sql.Context, row sql.Row) error {
	value, err := buffer.operand.Eval(ctx, row)
	if err != nil || value == nil {
		return err
	}
	buffer.hasValue = true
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
	if !buffer.hasValue {
		return nil, nil //nolint:nilnil // SQL NULL.
	}
	result := &apd.Decimal{Negative: buffer.partial.isNegative && buffer.partial.magnitude != 0}
	result.Coeff.SetUint64(buffer.partial.magnitude)
	_, err := apd.BaseContext.Add(result, result, &buffer.total)
	return result, err
}

func (buffer *sumBuffer) Dispose(ctx *sql.Context) { expression.Dispose(ctx, buffer.operand) }
