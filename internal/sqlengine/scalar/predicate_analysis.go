package scalar

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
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

// ListEqualities returns the pairs of operands that root equates: by = or <=>, by IN of one element or row, or by BETWEEN of one literal twice.
// As MySQL does, it removes a double negation and a false alternative.
func ListEqualities(ctx *sql.Context, root sql.Expression) [][]sql.Expression {
	switch node := root.(type) {
	case *comparison:
		if node.operator == "=" || node.operator == "<=>" && !slices.ContainsFunc(node.Children(), IsAlwaysNull) {
			return [][]sql.Expression{node.Children()}
		}
	case *expression.Not:
		if inner, isNegated := node.Child.(*expression.Not); isNegated {
			return ListEqualities(ctx, inner.Child)
		}
	case *expression.Or:
		for index, alternative := range node.Children() {
			if isFalseLiteralCondition(ctx, alternative) {
				return ListEqualities(ctx, node.Children()[1-index])
			}
		}
	case *expression.And:
		return listConjoinedEqualities(ctx, node)
	}
	return nil
}

func listConjoinedEqualities(ctx *sql.Context, conjunction *expression.And) [][]sql.Expression {
	lower, isLower := conjunction.LeftChild.(*comparison)
	upper, isUpper := conjunction.RightChild.(*comparison)
	if isLower && isUpper && lower.operator == ">=" && upper.operator == "<=" && lower.operands[0].isColumn &&
		lower.operands[0].source == upper.operands[0].source && areSameLiterals(lower.operands[1], upper.operands[1]) {
		return [][]sql.Expression{lower.Children()}
	}
	return append(ListEqualities(ctx, conjunction.LeftChild), ListEqualities(ctx, conjunction.RightChild)...)
}

// isFalseLiteralCondition reports whether condition only tests or compares literals, and is not true.
func isFalseLiteralCondition(ctx *sql.Context, condition sql.Expression) bool {
	if transform.InspectExpr(ctx, condition, func(_ *sql.Context, node sql.Expression) bool {
		_, isLiteral := node.(*expression.Literal)
		_, isComparison := node.(*comparison)
		return !isLiteral && !isComparison && !(operand{source: node}).isCallOf("condition")
	}) {
		return false
	}
	isTrue, err := EvaluateCondition(ctx, condition, nil)
	return !isTrue && err == nil
}
