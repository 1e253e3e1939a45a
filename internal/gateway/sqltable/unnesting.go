package sqltable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/rowcodec"
)

// restrictUnnesting applies hide before a rule that turns subqueries into joins. hide wraps each
// predicate whose join would return other rows, so that the rule does not recognize it.
func restrictUnnesting(hide transform.NodeFunc) func(analyzer.RuleFunc) analyzer.RuleFunc {
	return func(next analyzer.RuleFunc) analyzer.RuleFunc {
		return func(ctx *sql.Context, engineAnalyzer *analyzer.Analyzer, root sql.Node, scope *plan.Scope,
			selector analyzer.RuleSelector, flags *sql.QueryFlags,
		) (sql.Node, transform.TreeIdentity, error) {
			if !flags.SubqueryIsSet() {
				return root, transform.SameTree, nil
			}
			root, hiddenIdentity, err := transform.Node(ctx, root, hide)
			if err != nil {
				return nil, transform.SameTree, err
			}
			root, identity, err := next(ctx, engineAnalyzer, root, scope, selector, flags)
			return root, identity && hiddenIdentity, err
		}
	}
}

// hideExistenceTests hides each EXISTS whose subquery is more than filters and inner joins. The engine
// would drop its aggregates and its LIMIT, and move its predicates across outer joins.
func hideExistenceTests(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	filter, isFilter := node.(*plan.Filter)
	if !isFilter {
		return node, transform.SameTree, nil
	}
	conjuncts, identity := expression.SplitConjunction(ctx, filter.Expression), transform.SameTree
	for index, conjunct := range conjuncts {
		negation, isNegation := conjunct.(*expression.Not)
		if isNegation {
			conjunct = negation.Child
		}
		test, isTest := conjunct.(*plan.ExistsSubquery)
		if isTest && (!canUnnest(ctx, test.Query.Query) || isNegation && equatesOuterColumns(ctx, test.Query)) {
			conjuncts[index], identity = expression.WrapExpression(conjuncts[index]), transform.NewTree
		}
	}
	if identity {
		return node, identity, nil
	}
	return plan.NewFilter(ctx, expression.JoinAnd(conjuncts...), filter.Child), identity, nil
}

// equatesOuterColumns reports whether the equalities of subquery imply one of two outer columns. The
// engine would add that equality to the joins of the outer query even for NOT EXISTS.
func equatesOuterColumns(ctx *sql.Context, subquery *plan.Subquery) bool {
	var dependencies sql.FuncDepSet
	transform.InspectExpressions(ctx, subquery.Query, func(_ *sql.Context, current sql.Expression) bool {
		if equality, isEquality := current.(*expression.Equals); isEquality {
			left, isLeftColumn := equality.Left().(*expression.GetField)
			right, isRightColumn := equality.Right().(*expression.GetField)
			if isLeftColumn && isRightColumn {
				dependencies.AddEquiv(left.Id(), right.Id())
			}
		}
		return true
	})
	return slices.ContainsFunc(dependencies.Equiv().Sets(), func(columns sql.ColSet) bool {
		return columns.Intersection(subquery.Correlated()).Len() > 1
	})
}

func canUnnest(ctx *sql.Context, node sql.Node) bool {
	switch node := node.(type) {
	case plan.TableIdNode:
		_, isSetOperation := node.(*plan.SetOp)
		return !isSetOperation
	case *plan.Filter:
		// The engine's rule also unnests the subqueries of a subquery.
		if _, isSame, _ := hideExistenceTests(ctx, node); !isSame {
			return false
		}
	case *plan.Limit:
		if evaluateCount(ctx, node.Limit) == 0 {
			return false
		}
	case *plan.JoinNode:
		if node.Op.IsLeftOuter() || node.Op.IsRightOuter() || node.Op.IsFullOuter() {
			return false
		}
	case *plan.Project, *plan.Sort, *plan.Distinct:
	default:
		return false
	}
	return !slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return !canUnnest(ctx, child) })
}

// hideComparisons hides each comparison with a subquery that is not a semi join. The engine's rule
// repeats on the subqueries that it has merged, so this function descends into those.
func hideComparisons(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	filter, isFilter := node.(*plan.Filter)
	if !isFilter {
		return node, transform.SameTree, nil
	}
	conjuncts, identity := expression.SplitConjunction(ctx, filter.Expression), transform.SameTree
	for index, conjunct := range conjuncts {
		left, subquery := splitSubqueryComparison(conjunct)
		if subquery == nil || !subquery.CanCacheResults() {
			continue
		}
		if !isSemiJoin(conjunct, left.Type(ctx), subquery.Type(ctx)) {
			conjuncts[index], identity = expression.WrapExpression(conjunct), transform.NewTree
			continue
		}
		query, isSame, err := transform.Node(ctx, subquery.Query, hideComparisons)
		if err == nil && !isSame {
			conjuncts[index], err = conjunct.WithChildren(ctx, left, subquery.WithQuery(query))
			identity = transform.NewTree
		}
		if err != nil {
			return nil, transform.SameTree, err
		}
	}
	if identity {
		return node, identity, nil
	}
	return plan.NewFilter(ctx, expression.JoinAnd(conjuncts...), filter.Child), identity, nil
}

// splitSubqueryComparison returns the operands of a comparison with a subquery, negated or not, or nil.
func splitSubqueryComparison(conjunct sql.Expression) (left sql.Expression, subquery *plan.Subquery) {
	if negation, isNegation := conjunct.(*expression.Not); isNegation {
		conjunct = negation.Child
	}
	switch conjunct.(type) {
	case *plan.InSubquery, expression.Comparer:
		operands := conjunct.Children()
		subquery, _ = operands[1].(*plan.Subquery)
		return operands[0], subquery
	}
	return nil, nil
}

// isSemiJoin is false for a negation, because an anti join through an index does not see NULLs, and for
// operands of different types, because the join removes duplicates in the type of only one.
func isSemiJoin(conjunct sql.Expression, leftType, rightType sql.Type) bool {
	switch conjunct.(type) {
	case *plan.InSubquery, *expression.Equals:
		if types.IsTextOnly(leftType) && types.IsTextOnly(rightType) {
			return rowcodec.GetTextCollation(leftType) == rowcodec.GetTextCollation(rightType)
		}
		return types.IsInteger(leftType) && types.IsInteger(rightType) || !types.IsTuple(leftType) && leftType.Equals(rightType)
	}
	return false
}
