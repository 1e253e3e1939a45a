package sqlplan

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// expandRowComparison turns a comparison of two rows into comparisons of their elements if one has a
// collation, which the engine would ignore. Otherwise it returns nil.
func expandRowComparison(ctx *sql.Context, comparison sql.Expression) (sql.Expression, error) {
	operands := comparison.Children()
	left, _ := operands[0].(expression.Tuple)
	right, _ := operands[1].(expression.Tuple)
	isCollated := func(element sql.Expression) bool {
		text, isText := element.Type(ctx).(sql.StringType)
		return isText && types.IsTextOnly(text) && text.Collation() != sql.Collation_utf8mb4_0900_bin && hasColumn(ctx, element)
	}
	if len(left) == 0 || len(left) != len(right) || !slices.ContainsFunc(slices.Concat(left, right), isCollated) {
		return nil, nil //nolint:nilnil // See the function's comment.
	}
	// strict orders the rows by one element. It is nil for an equality.
	var strict sql.Expression
	tie := comparison
	switch comparison.(type) {
	case *expression.Equals, *expression.NullSafeEquals:
	case *expression.LessThan, *expression.LessThanOrEqual:
		strict, tie = expression.NewLessThan(left, right), expression.NewEquals(left, right)
	case *expression.GreaterThan, *expression.GreaterThanOrEqual:
		strict, tie = expression.NewGreaterThan(left, right), expression.NewEquals(left, right)
	default:
		return nil, nil //nolint:nilnil // See the function's comment.
	}
	compareElements := func(operator sql.Expression, position int) (sql.Expression, error) {
		scalar, err := operator.WithChildren(ctx, left[position], right[position])
		if err == nil {
			scalar, _, err = correctComparison(ctx, scalar)
		}
		return scalar, err
	}
	expanded, err := compareElements(comparison, len(left)-1)
	for position := len(left) - 2; position >= 0 && err == nil; position-- {
		var isTied, isOrdered sql.Expression
		if isTied, err = compareElements(tie, position); err != nil {
			break
		}
		if expanded = expression.NewAnd(isTied, expanded); strict != nil {
			isOrdered, err = compareElements(strict, position)
			expanded = expression.NewOr(isOrdered, expanded)
		}
	}
	return expanded, err
}
