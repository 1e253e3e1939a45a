package sqlexec

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rowcodec"
)

// trimEqualities makes equalities of PAD SPACE columns, and the keys of hash joins on them, ignore
// trailing spaces. It runs on the finished plan, because a join finds its index only by bare columns.
func trimEqualities(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := root.(type) {
	case *plan.InsertInto:
		if node.LiteralValueSource {
			return node, transform.SameTree, nil
		}
		source, identity, err := trimEqualities(ctx, node.Source)
		return node.WithSource(source), identity, err
	case *plan.DescribeQuery:
		return node, transform.SameTree, nil
	}
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		lookup, isLookup := node.(*plan.HashLookup)
		if !isLookup {
			return transform.OneNodeExpressions(ctx, node, trimEquality)
		}
		keys, isChanged := trimPaddedOperands(ctx, lookup.Expressions())
		if !isChanged {
			return node, transform.SameTree, nil
		}
		trimmed, err := lookup.WithExpressions(ctx, keys...)
		return trimmed, transform.NewTree, err
	})
}

func trimEquality(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch current := current.(type) {
	case *plan.Subquery:
		if query, isSame, err := trimEqualities(ctx, current.Query); err != nil || !isSame {
			return current.WithQuery(query), transform.NewTree, err
		}
	case *expression.Equals:
		operands, _ := trimPaddedOperands(ctx, current.Children())
		if isTrimmed(operands[0]) && isTrimmed(operands[1]) && hasColumn(ctx, operands[0]) && hasColumn(ctx, operands[1]) {
			return expression.NewEquals(operands[0], operands[1]), transform.NewTree, nil
		}
	}
	return current, transform.SameTree, nil
}

func isTrimmed(operand sql.Expression) bool {
	_, ok := operand.(*accesspath.Trimmed)
	return ok
}

// trimPaddedOperands also descends into tuples.
func trimPaddedOperands(ctx *sql.Context, operands []sql.Expression) (_ []sql.Expression, isChanged bool) {
	operands = slices.Clone(operands)
	for position, operand := range operands {
		if tuple, isTuple := operand.(expression.Tuple); isTuple {
			elements, hasChangedElement := trimPaddedOperands(ctx, tuple)
			operands[position], isChanged = expression.Tuple(elements), isChanged || hasChangedElement
		} else if !isTrimmed(operand) && rowcodec.IsPadded(operand.Type(ctx)) {
			operands[position], isChanged = accesspath.NewTrimmed(operand), true
		}
	}
	return operands, isChanged
}
