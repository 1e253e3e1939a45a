package scalarv1

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// checkedDivision is DIV, which rounds toward zero.
type checkedDivision struct {
	*expression.IntDiv
	resultType sql.Type
}

func newCheckedDivision(ctx *sql.Context, division *expression.IntDiv) *checkedDivision {
	leftType, rightType := division.LeftChild.Type(ctx), division.RightChild.Type(ctx)
	if leftType == types.Uint64 || rightType == types.Uint64 || types.IsUnsigned(leftType) && types.IsUnsigned(rightType) {
		return &checkedDivision{division, types.Uint64}
	}
	return &checkedDivision{division, types.Int64}
}

func (division *checkedDivision) Type(*sql.Context) sql.Type { return division.resultType }

func (division *checkedDivision) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return replaceChildren(ctx, division.IntDiv, children)
}

func (division *checkedDivision) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	leftValue, rightValue, err := evaluateOperands(ctx, &division.BinaryExpressionStub, row)
	if err != nil {
		return nil, err
	}
	left, isLeftInteger := convertToInteger(leftValue)
	right, isRightInteger := convertToInteger(rightValue)
	var quotient integer
	if isLeftInteger && isRightInteger && right.magnitude != 0 {
		quotient = integer{left.magnitude / right.magnitude, left.isNegative != right.isNegative}
	} else {
		leftType, rightType := division.LeftChild.Type(ctx), division.RightChild.Type(ctx)
		if types.IsText(leftType) || types.IsText(rightType) {
			// The engine divides text as floats, and rounds that quotient toward negative infinity.
			leftType, rightType = types.InternalDecimalType, types.InternalDecimalType
		}
		value, err := expression.NewIntDiv(expression.NewLiteral(leftValue, leftType), expression.NewLiteral(rightValue, rightType)).Eval(ctx, row)
		if err != nil || value == nil {
			return nil, err
		}
		quotient, _ = convertToInteger(value)
	}
	if value := quotient.convertToType(division.resultType); value != nil {
		return value, nil
	}
	return nil, sql.ErrValueOutOfRange.New(division, division.resultType)
}

// roundingFunction corrects ROUND, TRUNCATE, CEIL or FLOOR of a 64-bit integer, whose result the
// engine clamps to the range of a signed one.
type roundingFunction struct {
	sql.Function
}

// NewInstance returns a call whose result has the type of its first argument, if that is a 64-bit integer.
func (builtIn roundingFunction) NewInstance(ctx *sql.Context, arguments []sql.Expression) (sql.Expression, error) {
	call, err := builtIn.Function.NewInstance(ctx, arguments)
	if err != nil || !call.Resolved() {
		return call, err
	}
	// The operand gets its final type only from checkOverflow.
	operand, _, err := transform.Expr(ctx, arguments[0], checkOverflow)
	if err != nil {
		return nil, err
	}
	if operandType := operand.Type(ctx); operandType == types.Int64 || operandType == types.Uint64 {
		return &checkedRounding{call, operandType}, nil
	}
	return call, nil
}

type checkedRounding struct {
	sql.Expression
	resultType sql.Type
}

func (call *checkedRounding) Type(*sql.Context) sql.Type { return call.resultType }

func (call *checkedRounding) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed, err := call.Expression.WithChildren(ctx, children...)
	return &checkedRounding{changed, call.resultType}, err
}

func (call *checkedRounding) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	arguments := call.Children()
	value, err := arguments[0].Eval(ctx, row)
	if err != nil || value == nil {
		return nil, err
	}
	if _, isInteger := convertToInteger(value); isInteger && len(arguments) == 1 {
		return value, nil
	}
	operand, err := types.InternalDecimalType.ConvertToDecimal(value)
	if err != nil {
		return nil, err
	}
	decimalCall, err := call.Expression.WithChildren(ctx, append([]sql.Expression{expression.NewLiteral(operand, types.InternalDecimalType)}, arguments[1:]...)...)
	if err != nil {
		return nil, err
	}
	if value, err = decimalCall.Eval(ctx, row); err != nil {
		return nil, err
	}
	rounded, isDecimal := value.(*apd.Decimal)
	if !isDecimal {
		return value, nil
	}
	whole, err := sql.DecimalRound(rounded, 0)
	if err != nil {
		return nil, err
	}
	if result := (integer{whole.Coeff.Uint64(), whole.Negative}).convertToType(call.resultType); result != nil && whole.Coeff.IsUint64() {
		return result, nil
	}
	return nil, sql.ErrValueOutOfRange.New(call, call.resultType)
}
