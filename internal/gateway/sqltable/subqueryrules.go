package sqltable

import (
	"slices"

	"rangefill/internal/sqlengine/scalar"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// conjunctTest reports whether a rule for subqueries would change the result of a conjunct of filter.
type conjunctTest func(ctx *sql.Context, filter *plan.Filter, conjunct sql.Expression) bool

// hideConjuncts wraps the conjuncts that are unsound for a rule before it runs, so that it does not
// recognize them. They are then evaluated for each row.
func hideConjuncts(isUnsound conjunctTest) func(analyzer.RuleFunc) analyzer.RuleFunc {
	return func(next analyzer.RuleFunc) analyzer.RuleFunc {
		return func(ctx *sql.Context, engineAnalyzer *analyzer.Analyzer, root sql.Node, scope *plan.Scope,
			selector analyzer.RuleSelector, flags *sql.QueryFlags,
		) (_ sql.Node, _ transform.TreeIdentity, err error) {
			hiddenIdentity := transform.SameTree
			if flags.SubqueryIsSet() {
				if root, hiddenIdentity, err = isUnsound.wrapConjuncts(ctx, root); err != nil {
					return nil, transform.SameTree, err
				}
			}
			root, identity, err := next(ctx, engineAnalyzer, root, scope, selector, flags)
			return root, identity && hiddenIdentity, err
		}
	}
}

// wrapConjuncts descends into subqueries, because the rules repeat on those that they have merged.
func (isUnsound conjunctTest) wrapConjuncts(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	wrapInSubquery := func(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if subquery, isSubquery := current.(*plan.Subquery); isSubquery {
			if query, isSame, err := isUnsound.wrapConjuncts(ctx, subquery.Query); err != nil || !isSame {
				return subquery.WithQuery(query), transform.NewTree, err
			}
		}
		return current, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		filter, isFilter := node.(*plan.Filter)
		if !isFilter {
			return node, transform.SameTree, nil
		}
		predicate, identity, err := transform.Expr(ctx, filter.Expression, wrapInSubquery)
		if err != nil {
			return nil, transform.SameTree, err
		}
		conjuncts := expression.SplitConjunction(ctx, predicate)
		for index, conjunct := range conjuncts {
			if isUnsound(ctx, filter, conjunct) {
				conjuncts[index], identity = expression.WrapExpression(conjunct), transform.NewTree
			}
		}
		if identity {
			return node, identity, nil
		}
		return plan.NewFilter(ctx, expression.JoinAnd(conjuncts...), filter.Child), identity, nil
	})
}

// isUnsoundComparisonJoin is true for a comparison with an uncorrelated subquery, unless it is an
// equality or IN of like types. An anti join through an index does not see NULLs.
func isUnsoundComparisonJoin(ctx *sql.Context, filter *plan.Filter, conjunct sql.Expression) bool {
	comparison, isNegated := removeNegation(conjunct)
	_, isList := comparison.(*plan.InSubquery)
	if _, isComparison := comparison.(expression.Comparer); !isComparison && !isList {
		return false
	}
	operands := comparison.Children()
	subquery, isSubquery := operands[1].(*plan.Subquery)
	if !isSubquery || !subquery.CanCacheResults() {
		return false
	}
	// A semi join does not fail if a scalar subquery has several rows. Above a join, that is preferable to a full scan.
	_, isEquality := comparison.(*expression.Equals)
	_, isAboveJoin := filter.Child.(*plan.JoinNode)
	isSemiJoin := isList || isEquality && (isAboveJoin || hasAtMostOneRow(ctx, subquery.Query))
	return isNegated || !isSemiJoin || !areLikeTypes(operands[0].Type(ctx), subquery.Type(ctx))
}

// isUnsoundExistenceJoin is true for an EXISTS or NOT EXISTS whose join would return other rows.
func isUnsoundExistenceJoin(ctx *sql.Context, _ *plan.Filter, conjunct sql.Expression) bool {
	conjunct, isNegated := removeNegation(conjunct)
	test, isTest := conjunct.(*plan.ExistsSubquery)
	if !isTest {
		return false
	}
	// The engine drops aggregates and LIMIT, moves predicates across outer joins, and panics if a semi
	// join follows an uncorrelated subquery.
	if test.Query.Correlated().Empty() || hasOperator(test.Query.Query, func(node sql.Node) bool {
		switch node := node.(type) {
		case *plan.Limit:
			return evaluateCount(ctx, node.Limit) == 0
		case *plan.JoinNode:
			return node.Op.IsLeftOuter() || node.Op.IsRightOuter() || node.Op.IsFullOuter()
		}
		return !commutesWithFilter(node)
	}) {
		return true
	}
	if isNegated {
		return equatesOuterColumns(ctx, test.Query)
	}
	return hasOperator(test.Query.Query, func(node sql.Node) bool {
		filter, isFilter := node.(*plan.Filter)
		return isFilter && slices.ContainsFunc(expression.SplitConjunction(ctx, filter.Expression), func(conjunct sql.Expression) bool {
			return canMatchDistinctRows(ctx, conjunct, test.Query.Correlated())
		})
	})
}

// isUnsoundOuterLookup is true for an equality of columns that must not become the key of a
// subquery's table. The engine would look up a number in a key on text, and restrict a table below a LIMIT.
func isUnsoundOuterLookup(ctx *sql.Context, filter *plan.Filter, conjunct sql.Expression) bool {
	equality, isEquality := conjunct.(*expression.Equals)
	if !isEquality || findColumns(ctx, equality.Left()).Empty() || findColumns(ctx, equality.Right()).Empty() {
		return false
	}
	isStringColumn := func(operand sql.Expression) bool {
		_, isColumn := operand.(*expression.GetField)
		return isColumn && types.IsText(operand.Type(ctx))
	}
	left, right := equality.Left(), equality.Right()
	return isStringColumn(left) && !types.IsText(right.Type(ctx)) || isStringColumn(right) && !types.IsText(left.Type(ctx)) ||
		hasOperator(filter.Child, func(node sql.Node) bool { return !commutesWithFilter(node) })
}

func removeNegation(conjunct sql.Expression) (_ sql.Expression, isNegated bool) {
	if negation, isNegation := conjunct.(*expression.Not); isNegation {
		return negation.Child, true
	}
	return conjunct, false
}

// areLikeTypes reports whether values of one type that differ cannot equal the same value of the other.
func areLikeTypes(left, right sql.Type) bool {
	if types.IsTextOnly(left) && types.IsTextOnly(right) {
		return scalar.GetTextCollation(left) == scalar.GetTextCollation(right)
	}
	return types.IsInteger(left) && types.IsInteger(right) || !types.IsTuple(left) && left.Equals(right)
}

func hasAtMostOneRow(ctx *sql.Context, node sql.Node) bool {
	switch node := node.(type) {
	case *plan.Project:
		return hasAtMostOneRow(ctx, node.Child)
	case *plan.GroupBy:
		return len(node.GroupByExprs) == 0
	case *plan.Limit:
		return evaluateCount(ctx, node.Limit) == 1
	}
	return false
}

// hasOperator reports whether node or a descendant matches. It does not descend into derived tables.
func hasOperator(node sql.Node, matches func(sql.Node) bool) bool {
	return matches(node) || !sql.IsOpaque(node) && slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return hasOperator(child, matches) })
}

func commutesWithFilter(node sql.Node) bool {
	switch node.(type) {
	case *plan.SetOp:
		return false
	case *plan.Filter, *plan.Project, *plan.Sort, *plan.Distinct, *plan.JoinNode, plan.TableIdNode:
		return true
	}
	return false
}

func findColumns(ctx *sql.Context, root sql.Expression) (columns sql.ColSet) {
	transform.InspectExpr(ctx, root, func(_ *sql.Context, current sql.Expression) bool {
		if field, isField := current.(*expression.GetField); isField {
			columns.Add(field.Id())
		}
		return false
	})
	return columns
}

// canMatchDistinctRows reports whether one outer row may satisfy conjunct with different values of the
// inner columns. The engine may run a semi join as an inner join with those values, which would
// repeat the row. It does so only for conjuncts of equalities, disjunctions and arithmetic.
func canMatchDistinctRows(ctx *sql.Context, conjunct sql.Expression, outerColumns sql.ColSet) bool {
	if columns := findColumns(ctx, conjunct); !columns.Intersects(outerColumns) || columns.SubsetOf(outerColumns) {
		return false
	}
	switch conjunct := conjunct.(type) {
	case *expression.Equals:
		isKey := func(inner, outer sql.Expression) bool {
			_, isColumn := inner.(*expression.GetField)
			return isColumn && findColumns(ctx, outer).SubsetOf(outerColumns) && areLikeTypes(inner.Type(ctx), outer.Type(ctx))
		}
		return !isKey(conjunct.Left(), conjunct.Right()) && !isKey(conjunct.Right(), conjunct.Left())
	case *expression.Or, *expression.Arithmetic:
		return true
	}
	return false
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
