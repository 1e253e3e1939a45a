package sqlnumeric

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// NewIntegerComparison returns a faster form of a comparison of integers, or nil for any other
// expression. The engine converts both operands for each row, unless they have the same width.
func NewIntegerComparison(ctx *sql.Context, node sql.Expression) sql.Expression {
	comparison := &integerComparison{Expression: node}
	switch node.(type) {
	case *expression.Equals:
		comparison.isEqual = true
	case *expression.LessThan:
		comparison.isLess = true
	case *expression.LessThanOrEqual:
		comparison.isLess, comparison.isEqual = true, true
	case *expression.GreaterThan:
		comparison.isGreater = true
	case *expression.GreaterThanOrEqual:
		comparison.isGreater, comparison.isEqual = true, true
	default:
		return nil
	}
	// An operand may be evaluated twice, so it must have no effect.
	comparison.left, comparison.right = node.Children()[0], node.Children()[1]
	_, isColumn := comparison.left.(*expression.GetField)
	_, isConstant := comparison.right.(interface{ Value() any })
	if !isColumn || !isConstant || !types.IsInteger(comparison.left.Type(ctx)) || !types.IsInteger(comparison.right.Type(ctx)) {
		return nil
	}
	return comparison
}

// integerComparison holds the result for each order of its operands.
type integerComparison struct {
	sql.Expression
	left, right                sql.Expression
	isLess, isEqual, isGreater bool
}

// GetPredicate returns the comparison that this one replaces.
func (comparison *integerComparison) GetPredicate() sql.Expression { return comparison.Expression }

func (comparison *integerComparison) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	leftValue, leftErr := comparison.left.Eval(ctx, row)
	rightValue, rightErr := comparison.right.Eval(ctx, row)
	left, isLeftInteger := convertToInteger(leftValue)
	right, isRightInteger := convertToInteger(rightValue)
	switch {
	case leftErr != nil || rightErr != nil || !isLeftInteger || !isRightInteger:
		return comparison.Expression.Eval(ctx, row)
	case left == right:
		return comparison.isEqual, nil
	case left.isNegative == right.isNegative && left.isNegative == (left.magnitude > right.magnitude), left.isNegative && !right.isNegative:
		return comparison.isLess, nil
	default:
		return comparison.isGreater, nil
	}
}
