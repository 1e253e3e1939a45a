package sqlplan

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/scalar"
)

// NormalizeEqualities normalizes the operands of equalities of text columns, and replaces the keys of hash
// joins, IN (SELECT ...) and uncorrelated EXISTS. It runs on the finished plan, because a join finds its index only by bare columns.
func NormalizeEqualities(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := root.(type) {
	case *plan.InsertInto:
		if node.LiteralValueSource {
			return node, transform.SameTree, nil
		}
		source, identity, err := NormalizeEqualities(ctx, node.Source)
		return node.WithSource(source), identity, err
	case *plan.DescribeQuery:
		return node, transform.SameTree, nil
	}
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		lookup, isLookup := node.(*plan.HashLookup)
		if !isLookup {
			return transform.OneNodeExpressions(ctx, node, normalizeEquality)
		}
		return replaceHashKeys(ctx, lookup), transform.NewTree, nil
	})
}

func normalizeEquality(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch current := current.(type) {
	case *plan.Subquery:
		if query, isSame, err := NormalizeEqualities(ctx, current.Query); err != nil || !isSame {
			return current.WithQuery(query), transform.NewTree, err
		}
	case *plan.ExistsSubquery:
		if current.Query.CanCacheResults() {
			return &cachedExistence{Expression: current}, transform.NewTree, nil
		}
	case *plan.InSubquery:
		if subquery, isSubquery := current.RightChild.(*plan.Subquery); isSubquery {
			return &subqueryMembership{left: current.LeftChild, subquery: subquery}, transform.NewTree, nil
		}
	case *expression.Equals:
		if !types.IsTuple(current.Left().Type(ctx)) {
			equality, err := scalar.NewCall(ctx, "=", current.Children()...)
			return equality, transform.NewTree, err
		}
	}
	return current, transform.SameTree, nil
}

// findComparisonCollation returns the collation of one comparison, if all of its operands are strings.
func findComparisonCollation(ctx *sql.Context, operands []sql.Expression) (_ sql.CollationID, isText bool) {
	collation, coercibility := sql.Collation_binary, byte(math.MaxUint8)
	for _, operand := range operands {
		if operandType := operand.Type(ctx); types.IsTextOnly(operandType) {
			nextCollation, nextCoercibility := sql.GetCoercibility(ctx, operand)
			collation, coercibility = sql.ResolveCoercibility(collation, coercibility, nextCollation, nextCoercibility)
		} else if operandType != types.Null {
			return collation, false
		}
	}
	// The engine compares operands of one type under that type's collation.
	if firstType := operands[0].Type(ctx); types.TypesEqual(firstType, operands[1].Type(ctx)) {
		collation = scalar.GetTextCollation(firstType)
	}
	return collation, true
}

// normalizeKeys normalizes each operand under its own collation. It also descends into tuples.
func normalizeKeys(ctx *sql.Context, operands []sql.Expression) (_ []sql.Expression, isChanged bool) {
	operands = slices.Clone(operands)
	for index, operand := range operands {
		if tuple, isTuple := operand.(expression.Tuple); isTuple {
			elements, hasChangedElement := normalizeKeys(ctx, tuple)
			operands[index], isChanged = expression.Tuple(elements), isChanged || hasChangedElement
		} else if _, isNormalized := operand.(*accesspath.Normalized); !isNormalized && scalar.NeedsNormalization(scalar.GetTextCollation(operand.Type(ctx))) {
			operands[index], isChanged = accesspath.NormalizeKey(ctx, operand), true
		}
	}
	return operands, isChanged
}

func normalizeNodeKeys(ctx *sql.Context, node interface {
	sql.Node
	sql.Expressioner
},
) (sql.Node, transform.TreeIdentity, error) {
	keys, isChanged := normalizeKeys(ctx, node.Expressions())
	if !isChanged {
		return node, transform.SameTree, nil
	}
	normalized, err := node.WithExpressions(ctx, keys...)
	return normalized, transform.NewTree, err
}

func normalizeOrder(ctx *sql.Context, conditions sql.SortConditions) (_ sql.SortConditions, isChanged bool) {
	keys, isChanged := normalizeKeys(ctx, conditions.ToExpressions())
	return conditions.FromExpressions(ctx, keys...), isChanged
}

func removeNormalization(operand sql.Expression) sql.Expression {
	if normalized, isNormalized := operand.(*accesspath.Normalized); isNormalized {
		return normalized.Child
	}
	return operand
}
