package query

// Whether MySQL rounds a quotient before it matches it with the rows of another table depends on its
// plan. These equalities therefore match rounded values, and reject a match on which the plans disagree.

import (
	"slices"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

var errAmbiguousQuotient = sqlerror.NewNotSupported("a join or IN (SELECT ...) on a quotient whose match depends on the digits beyond its scale; ROUND both sides")

// roundMatchedOperands rounds each pair of decimals with a quotient to the smallest scale of its quotients.
func (binder *binder) roundMatchedOperands(left, right []sql.Expression) (roundedLeft, roundedRight []sql.Expression, hasQuotient bool) {
	roundedLeft, roundedRight = slices.Clone(left), slices.Clone(right)
	for index := range left {
		quotients, _ := partitionSlice([]sql.Expression{left[index], right[index]}, binder.isUnroundedQuotient)
		for _, side := range [][]sql.Expression{roundedLeft, roundedRight} {
			if binder.isUnroundedQuotient(side[index]) {
				side[index], hasQuotient = roundToScale(binder.ctx, side[index], min(getScale(binder.ctx, quotients[0]), getScale(binder.ctx, quotients[len(quotients)-1]))), true
			}
		}
	}
	return roundedLeft, roundedRight, hasQuotient
}

func (layout *rowLayout) isUnroundedQuotient(value sql.Expression) bool {
	return isComputedDecimal(layout.ctx, value) && layout.isQuotient(value)
}

// checkQuotients adds the check to the comparison of list, and returns the operands by which to hash.
func (list *membership) checkQuotients(binder *binder, names *scope, left, outputs []sql.Expression) (roundedLeft, roundedOutputs []sql.Expression) {
	if roundedLeft, roundedOutputs, list.comparesQuotients = binder.roundMatchedOperands(left, outputs); !list.comparesQuotients {
		return left, outputs
	}
	variants := [][2][]sql.Expression{{roundedLeft, roundedOutputs}}
	// MySQL may round only the side that divides an aggregate.
	body, isBlock := list.body.(*block)
	if slices.ContainsFunc(left, names.block.dividesAggregate) ||
		isBlock && slices.ContainsFunc(body.items, func(selected *item) bool { return body.dividesAggregate(selected.value) }) {
		variants = append(variants, [2][]sql.Expression{left, roundedOutputs}, [2][]sql.Expression{roundedLeft, outputs})
	}
	for _, operands := range variants {
		list.comparison = scalar.NewAgreement(binder.ctx, list.comparison, binder.bindExpression(names, makeComparison(operands[0], ast.EqualStr, operands[1])), errAmbiguousQuotient)
	}
	return roundedLeft, roundedOutputs
}

func (block *block) dividesAggregate(value sql.Expression) bool {
	if call, isCall := value.(sql.FunctionExpression); isCall {
		return call.FunctionName() == "/" && block.isGrouped() || slices.ContainsFunc(call.Children(), block.dividesAggregate)
	}
	return slices.ContainsFunc(block.aggregates, func(call *aggregate) bool { return call.name == "avg" && call.output.slot == getFieldSlot(value) })
}

// joinsOnQuotient reports whether conjunct equates a quotient with a decimal of another table.
func (binder *binder) joinsOnQuotient(names *scope, conjunct *predicate) bool {
	if !conjunct.isEquality || names == nil || names.clause == havingClause || conjunct.hasSubquery || conjunct.isVolatile {
		return false
	}
	return slices.ContainsFunc(conjunct.operands, binder.isUnroundedQuotient) &&
		!slices.ContainsFunc(conjunct.operands, func(operand sql.Expression) bool {
			return findSlots(operand).Empty() || !types.IsDecimal(operand.Type(binder.ctx))
		}) && !slices.ContainsFunc(names.tables, func(table *source) bool { return conjunct.slots.SubsetOf(table.slots) })
}

func (binder *binder) appendQuotientJoin(conjuncts []*predicate, names *scope, exact *predicate) []*predicate {
	left, right, _ := binder.roundMatchedOperands(exact.operands[:1], exact.operands[1:])
	conjuncts = binder.appendConjuncts(conjuncts, names, makeComparison(left, ast.EqualStr, right))
	return append(conjuncts, &predicate{
		Expression: scalar.NewAgreement(binder.ctx, exact.Expression, conjuncts[len(conjuncts)-1].Expression, errAmbiguousQuotient), slots: exact.slots,
	})
}
