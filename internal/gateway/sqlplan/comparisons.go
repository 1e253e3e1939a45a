package sqlplan

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/scalar"
)

// CorrectComparisons normalizes sort keys, and shows the engine the equalities on which it can join.
func CorrectComparisons(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := root.(type) {
	case *plan.InsertInto:
		if node.LiteralValueSource {
			return node, transform.SameTree, nil
		}
		source, identity, err := CorrectComparisons(ctx, node.Source)
		return node.WithSource(source), identity, err
	case *plan.DescribeQuery:
		query, identity, err := CorrectComparisons(ctx, node.Query())
		return node.WithQuery(query), identity, err
	}
	root, sortIdentity, err := transform.NodeWithOpaque(ctx, root, normalizeSortKeys)
	if err != nil {
		return nil, transform.SameTree, err
	}
	// The engine finds functional dependencies by its equalities.
	hasGroups := false
	transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
		_, isGrouping := node.(*plan.GroupBy)
		hasGroups = hasGroups || isGrouping
		return true
	})
	root, identity, err := transform.NodeExprsWithNodeWithOpaque(ctx, root,
		func(ctx *sql.Context, owner sql.Node, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if subquery, isSubquery := current.(*plan.Subquery); isSubquery {
				query, identity, err := CorrectComparisons(ctx, subquery.Query)
				return subquery.WithQuery(query), identity, err
			}
			if like, isLike := current.(*expression.Like); isLike && like.Escape == nil {
				// The engine would turn the pattern of a SHOW into a range without regard to escapes.
				return expression.NewLike(like.LeftChild, like.RightChild, expression.NewLiteral(`\`, types.LongText)), transform.NewTree, nil
			}
			switch owner.(type) {
			case *plan.Filter, *plan.JoinNode:
				if left, right, isEquality := scalar.SplitEquality(current); isEquality && isJoinKey(ctx, left, right) &&
					(hasGroups || len(owner.Children()) > 1 || hasColumn(ctx, left) && hasColumn(ctx, right)) {
					return expression.NewEquals(left, right), transform.NewTree, nil
				}
			}
			return current, transform.SameTree, nil
		})
	return root, identity && sortIdentity, err
}

func normalizeSortKeys(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if sort, isSort := node.(*plan.Sort); isSort {
		return normalizeNodeKeys(ctx, sort)
	}
	return node, transform.SameTree, nil
}

// isJoinKey reports whether the engine may look up, hash or merge on the sides of an equality.
func isJoinKey(ctx *sql.Context, left, right sql.Expression) bool {
	leftType, rightType := left.Type(ctx), right.Type(ctx)
	// The engine compares a BIGINT with an integer of the other signedness as float64, and rounds to the scale of one DECIMAL.
	isInexact := leftType != rightType && leftType.Promote() == leftType && rightType.Promote() == rightType && types.IsInteger(leftType) ||
		!leftType.Equals(rightType) && (types.IsDecimal(leftType) || types.IsDecimal(rightType)) || types.IsJSON(leftType)
	// The key of a hash join would be computed without the columns that a subquery references.
	return !isInexact && !hasCorrelatedSubquery(ctx, left) && !hasCorrelatedSubquery(ctx, right)
}

func hasColumn(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, node sql.Expression) bool {
		_, isColumn := node.(*expression.GetField)
		_, isSubquery := node.(*plan.Subquery)
		return isColumn || isSubquery
	})
}

func hasCorrelatedSubquery(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, node sql.Expression) bool {
		subquery, isSubquery := node.(*plan.Subquery)
		return isSubquery && !subquery.Correlated().Empty()
	})
}
