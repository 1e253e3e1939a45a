package sqlexec

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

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
	case *plan.InSubquery:
		if subquery, isSubquery := current.RightChild.(*plan.Subquery); isSubquery {
			return digestMembershipTest(ctx, current, subquery)
		}
	case *expression.Equals:
		operands, _ := trimPaddedOperands(ctx, current.Children())
		if isTrimmed(operands[0]) && isTrimmed(operands[1]) && hasColumn(ctx, operands[0]) && hasColumn(ctx, operands[1]) {
			return expression.NewEquals(operands[0], operands[1]), transform.NewTree, nil
		}
	}
	return current, transform.SameTree, nil
}

// digestMembershipTest makes IN (SELECT ...) compare digests where the engine would not apply the
// collation: for a PAD SPACE column, and for any text in a tuple.
func digestMembershipTest(ctx *sql.Context, test *plan.InSubquery, subquery *plan.Subquery) (sql.Expression, transform.TreeIdentity, error) {
	columns, operands := subquery.Query.Schema(ctx), expression.Tuple{test.LeftChild}
	if tuple, isTuple := test.LeftChild.(expression.Tuple); isTuple {
		operands = slices.Clone(tuple)
	}
	if _, isDigested := subquery.Query.(*mappingNode); isDigested || len(operands) != len(columns) {
		return test, transform.SameTree, nil
	}
	var digestedIndexes []int
	digestedColumns := columns.Copy()
	for index, operand := range operands {
		columnType := columns[index].Type
		if types.IsTextOnly(operand.Type(ctx)) && (rowcodec.IsPadded(columnType) || len(columns) > 1 && types.IsTextOnly(columnType)) {
			operands[index], digestedColumns[index].Type = &stringDigest{operand, columnType}, types.LongText
			digestedIndexes = append(digestedIndexes, index)
		}
	}
	if len(digestedIndexes) == 0 {
		return test, transform.SameTree, nil
	}
	digestRow := func(_ *sql.Context, row sql.Row) (_ sql.Row, err error) {
		row = slices.Clone(row)
		// The columns of the outer row come first.
		values := row[len(row)-len(columns):]
		for _, index := range digestedIndexes {
			if values[index], err = digestValue(values[index], columns[index].Type); err != nil {
				return nil, err
			}
		}
		return row, nil
	}
	left := operands[0]
	if len(operands) > 1 {
		left = operands
	}
	digested, err := test.WithChildren(ctx, left, subquery.WithQuery(&mappingNode{subquery.Query, digestedColumns, digestRow}))
	return digested, transform.NewTree, err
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
