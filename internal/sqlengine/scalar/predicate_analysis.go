package scalar

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// IsAlwaysNull reports whether a NULL literal makes root NULL for every row.
func IsAlwaysNull(root sql.Expression) bool {
	switch node := root.(type) {
	case *expression.Literal:
		return node.Value() == nil
	case *expression.Not:
		return IsAlwaysNull(node.Child)
	case *comparison:
		return node.operator != "<=>" && node.operator != "in" && slices.ContainsFunc(node.Children(), IsAlwaysNull)
	case *call:
		return !node.function.isLazy && slices.ContainsFunc(node.Children(), IsAlwaysNull)
	}
	return false
}

// IsEquality reports whether root is = of two scalars, or IN with one element.
func IsEquality(root sql.Expression) bool {
	bound, isComparison := root.(*comparison)
	return isComparison && bound.operator == "="
}

// SelectExtremes returns the candidates for which the right operand of a comparison is least, greatest and NULL. Unless
// predicate is an equality, they decide whether it holds for any. The result is all candidates if their order is unknown.
func SelectExtremes(ctx *sql.Context, predicate sql.Expression, candidates []sql.Row, loadRow func(sql.Row) sql.Row) []sql.Row {
	if negation, isNegated := predicate.(*expression.Not); isNegated {
		predicate = negation.Child
	}
	var least, greatest, null sql.Row
	var leastValue, greatestValue any
	bound, isComparison := predicate.(*comparison)
	if !isComparison {
		return candidates
	}
	state, rule, right := &evaluation{ctx: ctx}, bound.rules[0], &bound.operands[1]
	for _, candidate := range candidates {
		switch value := rule.convertOperand(state, state.evaluateUnrounded(right, loadRow(candidate)), right); {
		case state.err != nil:
			return candidates
		case value == nil:
			null = candidate
		case least == nil:
			least, leastValue, greatest, greatestValue = candidate, value, candidate, value
		case rule.compareValues(state, value, leastValue) < 0:
			least, leastValue = candidate, value
		case rule.compareValues(state, value, greatestValue) > 0:
			greatest, greatestValue = candidate, value
		}
	}
	return slices.DeleteFunc([]sql.Row{least, greatest, null}, func(candidate sql.Row) bool { return candidate == nil })
}
