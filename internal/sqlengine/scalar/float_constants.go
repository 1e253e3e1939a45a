package scalar

// In a condition, but not in the select list, MySQL converts a constant that is compared with a FLOAT(M,D) column to
// that type. So the stored 19.99, which is 19.9899998 as a DOUBLE, equals the string or the parameter 19.99 there.

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const storedFloatName = "stored float"

// NewOuterJoinCondition is NewCondition for the ON of an outer join, where MySQL converts only in an equality, and no string literal.
func NewOuterJoinCondition(ctx *sql.Context, source sql.Expression) (sql.Expression, error) {
	convertFloatConstants(ctx, source, false)
	return newBinder(ctx).bindCondition(source)
}

// ConvertFloatConstants converts the constants that NewOuterJoinCondition has skipped in condition.
func ConvertFloatConstants(ctx *sql.Context, condition sql.Expression) {
	convertFloatConstants(ctx, condition, true)
}

// markConvertibleComparisons takes the result of bindComparison for an operator whose constants MySQL converts.
func markConvertibleComparisons(bound sql.Expression) {
	switch node := bound.(type) {
	case *comparison:
		node.convertsFloatConstant = true
	case *expression.And:
		markConvertibleComparisons(node.LeftChild)
		markConvertibleComparisons(node.RightChild)
	}
}

// convertFloatConstants changes the marked comparisons of a newly bound condition in place. Without convertsAll, it skips string literals and inequalities.
func convertFloatConstants(ctx *sql.Context, condition sql.Expression, convertsAll bool) {
	switch node := condition.(type) {
	case *comparison:
		if node.convertsFloatConstant && len(node.operands) == 2 && node.rules[0].domain == kindDouble {
			node.convertFloatConstant(ctx, convertsAll)
		}
	case *expression.And, *expression.Or, *expression.Not, *expression.IsNull, *call:
		for _, child := range node.Children() {
			convertFloatConstants(ctx, child, convertsAll)
		}
	}
}

func (bound *comparison) convertFloatConstant(ctx *sql.Context, convertsAll bool) {
	for index, column := range bound.operands {
		other := &bound.operands[1-index]
		constant := other.source
		if subquery, isSubquery := constant.(ConstantSubquery); isSubquery {
			constant = subquery.GetConstant()
		}
		if !column.isScaledFloatColumn() || other.kind == kindNull || !isWrittenConstant(constant) ||
			!convertsAll && (other.isTextLiteral() || bound.operator != "=" && bound.operator != "in") {
			continue
		}
		function := defineFunction("x", nil, func(in *invocation) any {
			return findStoredFloat(in.convertToDouble(in.values[0], &in.operands[0]), column.valueType.(fixedDouble).scale)
		})
		converted := newInternalCall(ctx, storedFloatName, function.setSyntax("%s"), types.Float64, constant)
		converted.result.isConstant = true
		*other, bound.convertsFloatConstant = describeOperand(ctx, converted), false
	}
}

func (described operand) isScaledFloatColumn() bool {
	columnType, _ := described.valueType.(fixedDouble)
	return columnType.isDeclared && described.isColumn && described.kind == kindFloat
}

// ConstantSubquery is a scalar subquery.
type ConstantSubquery interface {
	// GetConstant returns the select item with which MySQL replaces the subquery, or nil.
	GetConstant() sql.Expression
}

// ConvertFloatOperand returns constant as a condition converts it in an equality with column, or nil if it does not.
func ConvertFloatOperand(ctx *sql.Context, column, constant sql.Expression) sql.Expression {
	if !isWrittenConstant(constant) || !describeOperand(ctx, column).isScaledFloatColumn() {
		return nil
	}
	// The caller's own comparison reports an error.
	bound, _ := NewCall(ctx, "=", column, constant)
	if equality, isComparison := bound.(*comparison); isComparison {
		if convertFloatConstants(ctx, equality, true); equality.operands[1].isCallOf(storedFloatName) {
			return equality.operands[1].source
		}
	}
	return nil
}

// isWrittenConstant reports whether source is a literal, a negated literal or a parameter.
func isWrittenConstant(source sql.Expression) bool {
	switch node := removeParameterConversion(source).(type) {
	case *expression.Literal, *Parameter:
		return true
	case *call:
		return node.name == "negate" && !node.operands[0].isParameter() && isWrittenConstant(node.operands[0].source)
	}
	return false
}

// findStoredFloat returns number as a FLOAT, unless rounding to scale fractional digits changes that FLOAT.
func findStoredFloat(number float64, scale int) float64 {
	rounded, _ := NumberModifiers{DigitCount: maxFloatDigitCount, FractionDigitCount: scale}.fitFloat(number)
	return selectValue(float32(rounded) == float32(number) && math.Abs(number) <= math.MaxFloat32, float64(float32(number)), number)
}

// areSameLiterals reports false for a parameter that the client has sent as one.
func areSameLiterals(left, right operand) bool {
	isLiteral := func(described operand) bool {
		parameter, isParameter := removeParameterConversion(described.source).(*Parameter)
		if isParameter && parameter.IsLiteral {
			parameter.dependsOnValue = true
		}
		return isWrittenConstant(described.source) && (!isParameter || parameter.IsLiteral)
	}
	return isLiteral(left) && isLiteral(right) && left.kind == right.kind && left.source.String() == right.source.String()
}
