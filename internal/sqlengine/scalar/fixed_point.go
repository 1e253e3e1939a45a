package scalar

import (
	"math"
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

const maxFixedPointScale = 18

// FixedPoint is exact arithmetic on columns and constants, which it computes for many rows at once. Each value is an int64 in
// units of the last digit. It has no errors of its own: rows without such a value are left to Eval. It is not safe for concurrent use.
type FixedPoint struct {
	// Scale is the number of fractional digits. If IsProduct is set, Eval returns a zero without them.
	Scale     int
	IsProduct bool

	// operator is as in applyIntegerOperator. It is 0 for a column, and for a constant, which has no column.
	operator    byte
	left, right *FixedPoint
	isUnsigned  bool
	column      *expression.GetField
	constant    int64
	values      []int64
}

// NewFixedPoint returns nil if root has another form. It is valid during the current statement.
func NewFixedPoint(ctx *sql.Context, root sql.Expression) *FixedPoint {
	described := describeOperand(ctx, root)
	if described.kind != kindSigned && described.kind != kindUnsigned && described.kind != kindDecimal || described.scale > maxFixedPointScale && described.isColumn {
		return nil
	}
	switch node := root.(type) {
	case *expression.GetField:
		return &FixedPoint{Scale: described.scale, column: node}
	case constant:
		number, isDecimal := node.Value().(*apd.Decimal)
		if whole, isInteger := readInteger(node.Value()); isInteger {
			number, isDecimal = whole.makeDecimal(), true
		}
		if isDecimal && number.Coeff.IsInt64() && -maxFixedPointScale <= number.Exponent && number.Exponent <= 0 {
			return &FixedPoint{Scale: -int(number.Exponent), constant: number.Coeff.Int64() * selectValue[int64](number.Negative, -1, 1)}
		}
	case *call:
		if node.name == "+" || node.name == "-" || node.name == "*" || (node.name == "%" || node.name == "div") && areAllKinds(node.operands, kind.isInteger) {
			combined := combineFixedPoints(node.name[0], NewFixedPoint(ctx, node.operands[0].source), NewFixedPoint(ctx, node.operands[1].source))
			if combined != nil && combined.Scale <= min(described.scale, maxFixedPointScale) {
				combined.isUnsigned = described.kind == kindUnsigned
				return combined
			}
		}
	}
	return nil
}

func combineFixedPoints(operator byte, left, right *FixedPoint) *FixedPoint {
	switch {
	case left == nil || right == nil:
		return nil
	case operator == '*':
		return &FixedPoint{Scale: left.Scale + right.Scale, IsProduct: true, operator: operator, left: left, right: right}
	case left.IsProduct && left.Scale > 0, right.IsProduct && right.Scale > 0:
		// The digits of such a sum would depend on whether the product is zero.
		return nil
	}
	scale := max(left.Scale, right.Scale)
	return &FixedPoint{Scale: scale, operator: operator, left: left.extendScale(scale), right: right.extendScale(scale)}
}

func (node *FixedPoint) extendScale(scale int) *FixedPoint {
	if node.Scale == scale {
		return node
	}
	return combineFixedPoints('*', node, &FixedPoint{Scale: scale - node.Scale, constant: int64(math.Pow10(scale - node.Scale))})
}

// SplitFixedPointComparison returns the difference of the operands of a comparison, or nil. results are those for a negative, a zero and a positive difference.
func SplitFixedPointComparison(ctx *sql.Context, condition sql.Expression) (difference *FixedPoint, results [3]bool) {
	if negation, isNegated := condition.(*expression.Not); isNegated {
		difference, results = SplitFixedPointComparison(ctx, negation.Child)
		return difference, [3]bool{!results[0], !results[1], !results[2]}
	}
	bound, isComparison := condition.(*comparison)
	if !isComparison || len(bound.rules) != 1 || bound.rules[0] != (comparator{domain: kindDecimal}) || bound.operator == "<=>" || bound.mixedConstants != nil {
		return nil, results
	}
	if column, _ := bound.findFoldedColumn(); column != nil {
		return nil, results
	}
	left, right := NewFixedPoint(ctx, bound.operands[0].source), NewFixedPoint(ctx, bound.operands[1].source)
	if left != nil && right != nil {
		left.IsProduct, right.IsProduct = false, false
	}
	return combineFixedPoints('-', left, right), bound.results
}

// ComputeValues returns the values of rowCount rows, which are valid until the next call. It returns false if a value
// overflows, a divisor is zero, or loadColumn, which fills values with those of a column, returns false.
func (node *FixedPoint) ComputeValues(rowCount int, loadColumn func(column *expression.GetField, values []int64) bool) ([]int64, bool) {
	if node.operator == 0 && node.column == nil {
		for len(node.values) < rowCount {
			node.values = append(node.values, node.constant)
		}
		return node.values[:rowCount], true
	}
	node.values = slices.Grow(node.values[:0], rowCount)[:rowCount]
	if node.column != nil {
		return node.values, loadColumn(node.column, node.values)
	}
	left, hasLeft := node.left.ComputeValues(rowCount, loadColumn)
	right, hasRight := node.right.ComputeValues(rowCount, loadColumn)
	if !hasLeft || !hasRight {
		return nil, false
	}
	for index := range node.values {
		result, isValid := applyIntegerOperator(node.operator, makeInteger(left[index]), makeInteger(right[index]))
		if node.values[index] = int64(result.getBits()); !isValid || result.magnitude > math.MaxInt64 || node.isUnsigned && result.isNegative {
			return nil, false
		}
	}
	return node.values, true
}
