package scalar

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// MarkJoinEquality takes a newly bound condition between two tables. An equality of a BIGINT column and a string in it then
// distinguishes integers that round to one DOUBLE, and one of TIMESTAMP columns the instants with one local time.
// MySQL does both whenever its plan looks the value up in a key.
func MarkJoinEquality(ctx *sql.Context, condition sql.Expression) {
	switch node := condition.(type) {
	case *expression.And:
		MarkJoinEquality(ctx, node.LeftChild)
		MarkJoinEquality(ctx, node.RightChild)
	case *comparison:
		left, right := node.operands[0], node.operands[1]
		if left.isCallOf(localTimeName) && (node.operator == "=" || node.operator == "<=>") {
			first, second := SelectInstants(left.source, right.source)
			if _, isColumn := first.(*expression.GetField); isColumn {
				node.operands = describeOperands(ctx, []sql.Expression{first, second})
			}
		}
		node.rules[0].resolvesTiesExactly = (node.operator == "=" || node.operator == "<=>") && node.rules[0].domain == kindDouble &&
			(left.isBigintColumn() && right.kind.isString() || right.isBigintColumn() && left.kind.isString())
	}
}

// resolveTie orders an integer and a string that both convert to the DOUBLE rounded.
func resolveTie(ctx *sql.Context, rounded float64, leftValue, rightValue any, left, right *operand) int {
	if math.Abs(rounded) < 1<<53 {
		return 0
	}
	state := evaluation{ctx: ctx, isQuiet: true}
	return state.convertToDecimal(leftValue, left).Cmp(state.convertToDecimal(rightValue, right))
}

// SplitColumnEquality returns the columns of an equality if they have one order, so that either can replace the other in SubstituteColumn.
func SplitColumnEquality(predicate sql.Expression) (left, right *expression.GetField) {
	bound, isComparison := predicate.(*comparison)
	if !isComparison || bound.operator != "=" {
		return nil, nil
	}
	first, second := &bound.operands[0], &bound.operands[1]
	left, _ = first.source.(*expression.GetField)
	right, _ = second.source.(*expression.GetField)
	areIntegers := areAllKinds(bound.operands, func(group kind) bool { return group == kindSigned || group == kindUnsigned })
	haveOneType := first.kind == second.kind && first.collation == second.collation && first.scale == second.scale &&
		(first.kind == kindText || first.kind == kindBinary || first.kind == kindDecimal && first.digitCount == second.digitCount || first.kind.isTemporal())
	if left == nil || right == nil || first.kind == kindNull || second.kind == kindNull || !areIntegers && !haveOneType {
		return nil, nil
	}
	return left, right
}

// SubstituteColumn takes two results of SplitColumnEquality. If predicate is column = value in the order of column, it
// returns replacement = value under the same conversions, which therefore has the same result. Otherwise it returns nil.
func SubstituteColumn(predicate sql.Expression, column, replacement *expression.GetField) sql.Expression {
	bound, isComparison := predicate.(*comparison)
	if !isComparison || bound.operator != "=" {
		return nil
	}
	for index, described := range bound.operands {
		if field, isField := described.source.(*expression.GetField); isField && field.Id() == column.Id() && bound.rules[0].followsKeyOrder(&described, true) {
			operands := slices.Clone(bound.operands)
			operands[index].source, operands[index].valueType = replacement, replacement.Type(nil)
			return newComparison("=", operands, bound.rules...)
		}
	}
	return nil
}
