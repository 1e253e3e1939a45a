package query

// These checks reject the forms of IN, ANY and ALL for which MySQL's result contradicts that of the equivalent EXISTS.

import (
	"slices"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func (test *anyComparison) checkOperand(index int) {
	planner, left, output := test.planner, test.left[index], test.outputs[index]
	body, isBlock := test.body.(*block)
	switch {
	case !isBlock && planner.quotients.Contains(output.slot):
		checkError(sqlerror.NewNotSupported("IN, ANY or ALL over a set operation of the quotient %s; ROUND it", output.Name))
	case isEnumerated(left.Type(planner.ctx)) && types.IsNumber(output.Type):
		checkError(sqlerror.NewNotSupported("comparing the ENUM or SET value %s with the numbers of a subquery; CAST it", left))
	case types.IsDecimal(output.Type) && scalar.IsNonNumericText(planner.ctx, left):
		checkError(sqlerror.NewNotSupported("comparing the string %s with the DECIMAL values of a subquery; write a number", left))
	case isBlock && body.isGrouped() && findSlots(left).Empty() && scalar.ExceedsType(planner.ctx, left, output.Type):
		checkError(sqlerror.NewNotSupported("comparing %s with the grouped %s values of a subquery, which cannot hold it; use EXISTS", left, output.Type))
	}
}

// checkNullAwareLookup precedes a use that distinguishes NULL from false. For a left operand that may be NULL,
// MySQL looks it up in a materialized table, and drops the rest of the subquery's WHERE.
func (test *membership) checkNullAwareLookup() {
	body, isBlock := test.body.(*block)
	if !isBlock || test.outerSlots.Empty() || body.isGrouped() || !test.planner.readsOneMaterializedTable(body) {
		return
	}
	if slices.ContainsFunc(test.left, func(left sql.Expression) bool { return left.IsNullable(test.planner.ctx) }) || len(test.left) > 1 {
		checkError(sqlerror.NewNotSupported("NOT IN, or IN as a value, over a correlated subquery of a materialized derived table; use EXISTS"))
	}
}

func (planner *planner) readsOneMaterializedTable(outer *block) bool {
	if len(outer.from.sources) != 1 || outer.from.sources[0].derived == nil {
		return false
	}
	inner, isBlock := outer.from.sources[0].derived.body.(*block)
	return !isBlock || !planner.isMerged(inner) || planner.readsOneMaterializedTable(inner)
}
