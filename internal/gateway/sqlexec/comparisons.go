package sqlexec

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// The engine compares a signed with an unsigned integer, and an integer with a string, as float64.
// That is wrong from 2^53 on, which has largeDigitCount digits.
const (
	largeInteger    = 1 << 53
	largeDigitCount = 16
)

// hasLargeInteger reports whether a statement may have a literal that convertLiteral changes.
func hasLargeInteger(text string, bindings Bindings) bool {
	for _, binding := range bindings {
		if isLargeInteger(binding.(*expression.Literal).Value()) {
			return true
		}
	}
	digitCount := 0
	for index := 0; index < len(text) && digitCount < largeDigitCount; index++ {
		if digitCount++; text[index] < '0' || text[index] > '9' {
			digitCount = 0
		}
	}
	return digitCount == largeDigitCount
}

func isLargeInteger(value any) bool {
	text, isText := value.(string)
	integer, _ := value.(int64)
	return integer >= largeInteger || isText && len(text) < 2*largeDigitCount && hasLargeInteger(text, nil)
}

// correctComparisons rewrites the comparisons that the engine would evaluate wrongly.
func correctComparisons(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := root.(type) {
	case *plan.InsertInto:
		if node.LiteralValueSource {
			return node, transform.SameTree, nil
		}
		source, identity, err := correctComparisons(ctx, node.Source)
		return node.WithSource(source), identity, err
	case *plan.DescribeQuery:
		query, identity, err := correctComparisons(ctx, node.Query())
		return node.WithQuery(query), identity, err
	}
	return transform.NodeExprsWithOpaque(ctx, root, func(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch current := current.(type) {
		case *plan.Subquery:
			query, identity, err := correctComparisons(ctx, current.Query)
			return current.WithQuery(query), identity, err
		case expression.Comparer, *expression.Between:
			operands := current.Children()
			corrected := make([]sql.Expression, len(operands))
			for position, operand := range operands {
				corrected[position] = convertLiteral(operand, operands[1-min(position, 1)].Type(ctx))
			}
			result, err := current.WithChildren(ctx, corrected...)
			if err != nil {
				return nil, transform.SameTree, err
			}
			return preventUnsoundPlans(ctx, result), transform.NewTree, nil
		}
		return current, transform.SameTree, nil
	})
}

// preventUnsoundPlans hides a comparison from the optimizations that would change its result.
func preventUnsoundPlans(ctx *sql.Context, comparison sql.Expression) sql.Expression {
	switch comparison := comparison.(type) {
	case *expression.InTuple:
		// IN ignores the collation, and a hashed list converts every element to the type of the first.
		list, isList := comparison.Right().(expression.Tuple)
		isUnhashable := func(element sql.Expression) bool { return !isHashable(ctx, comparison.Left(), element) }
		if isList && hasColumn(ctx, comparison.Left()) && slices.ContainsFunc(list, isUnhashable) {
			return makeDisjunction(comparison.Left(), list)
		}
	case *expression.NullSafeEquals:
		// The first lookup of a join on <=> returns every row that is not NULL.
		if hasColumn(ctx, comparison.Left()) && hasColumn(ctx, comparison.Right()) {
			return expression.WrapExpression(comparison)
		}
	case *expression.Equals:
		// A lookup or hash join uses the collation of only one side.
		leftType, isLeftText := comparison.Left().Type(ctx).(sql.StringType)
		rightType, isRightText := comparison.Right().Type(ctx).(sql.StringType)
		if isLeftText && isRightText && leftType.Collation() != rightType.Collation() && hasColumn(ctx, comparison.Left()) && hasColumn(ctx, comparison.Right()) {
			return expression.WrapExpression(comparison)
		}
	}
	return comparison
}

// makeDisjunction returns a balanced tree of equalities.
func makeDisjunction(left sql.Expression, list expression.Tuple) sql.Expression {
	if len(list) == 1 {
		return expression.NewEquals(left, list[0])
	}
	return expression.NewOr(makeDisjunction(left, list[:len(list)/2]), makeDisjunction(left, list[len(list)/2:]))
}

func isHashable(ctx *sql.Context, left, element sql.Expression) bool {
	if leftRow, isRow := left.(expression.Tuple); isRow {
		elementRow, _ := element.(expression.Tuple)
		// The engine reports rows of different lengths.
		return len(leftRow) != len(elementRow) ||
			slices.EqualFunc(leftRow, elementRow, func(left, element sql.Expression) bool { return isHashable(ctx, left, element) })
	}
	leftType, elementType := left.Type(ctx), element.Type(ctx)
	if text, isText := leftType.(sql.StringType); isText {
		return text.Collation() == sql.Collation_utf8mb4_0900_bin && types.IsTextOnly(elementType)
	}
	return types.IsInteger(leftType) && types.IsInteger(elementType)
}

func hasColumn(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, node sql.Expression) bool {
		_, isColumn := node.(*expression.GetField)
		return isColumn
	})
}

// convertLiteral gives a literal the type of the BIGINT with which it is compared, if that keeps its
// value, as MySQL does.
func convertLiteral(operand sql.Expression, otherType sql.Type) sql.Expression {
	switch operand := operand.(type) {
	case expression.Tuple:
		converted := make(expression.Tuple, len(operand))
		for position, element := range operand {
			converted[position] = convertLiteral(element, otherType)
		}
		return converted
	case *expression.Literal:
		text := fmt.Sprint(operand.Value())
		if value, err := strconv.ParseUint(text, 10, 64); err == nil && otherType.Type() == sqltypes.Uint64 {
			return expression.NewLiteral(value, types.Uint64)
		}
		if value, err := strconv.ParseInt(text, 10, 64); err == nil && otherType.Type() == sqltypes.Int64 {
			return expression.NewLiteral(value, types.Int64)
		}
	}
	return operand
}
