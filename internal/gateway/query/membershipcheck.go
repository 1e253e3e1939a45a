package query

// These checks reject the forms of IN, ANY and ALL for which MySQL's result contradicts that of the equivalent EXISTS.

import (
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func (test *anyComparison) checkOperand(binder *binder, index int) {
	left, output := test.left[index], test.outputs[index]
	body, isBlock := test.body.(*block)
	switch {
	case !isBlock && binder.quotients.Contains(output.slot):
		checkError(sqlerror.NewNotSupported("IN, ANY or ALL over a set operation of the quotient %s; ROUND it", output.Name))
	case isEnumerated(left.Type(binder.ctx)) && types.IsNumber(scalar.GetColumnType(output.Type)):
		checkError(sqlerror.NewNotSupported("comparing the ENUM or SET value %s with the numbers of a subquery; CAST it", left))
	case isBlock && len(body.from.sources) == 0 && types.IsText(scalar.GetColumnType(output.Type)) && getFieldSlot(left) != 0 &&
		(left.Type(binder.ctx).Equals(types.Int64) || left.Type(binder.ctx).Equals(types.Uint64)):
		checkError(sqlerror.NewNotSupported("comparing the BIGINT %s with the string of a subquery without FROM; omit SELECT", left))
	case types.IsDecimal(output.Type) && scalar.IsNonNumericText(binder.ctx, left):
		checkError(sqlerror.NewNotSupported("comparing the string %s with the DECIMAL values of a subquery; write a number", left))
	case isBlock && body.isGrouped() && findSlots(left).Empty() && scalar.ExceedsType(binder.ctx, left, output.Type):
		checkError(sqlerror.NewNotSupported("comparing %s with the grouped %s values of a subquery, which cannot hold it; use EXISTS", left, output.Type))
	}
}

// checkBranchTypes takes the subquery's set operation, which may be nil. MySQL compares with each of its operands in that operand's own type.
func (test *anyComparison) checkBranchTypes(binder *binder, operation *setOperation, index int) {
	if operation == nil {
		return
	}
	for _, operand := range operation.operands {
		if branch, result := operand.outputs[index], test.outputs[index]; !scalar.HaveSameComparison(binder.ctx, test.left[index], branch.makeField(), result.makeField()) {
			checkError(sqlerror.NewNotSupported("IN, ANY or ALL over a set operation that turns the %s value %s into %s; CAST the operands to one type", branch.Type, branch.Name, result.Type))
		}
	}
}

// checkNullAwareLookup precedes a use that distinguishes NULL from false. If an operand may be NULL, MySQL's
// lookup in a materialized table drops the rest of a correlated WHERE, and the other elements of a row.
func (test *membership) checkNullAwareLookup(binder *binder) {
	body, isBlock := test.body.(*block)
	if !isBlock || body.isGrouped() || !readsOneMaterializedTable(binder.ctx, body) {
		return
	}
	for index, left := range test.left {
		// The lookup also rounds its key to the type of the column.
		if leftType, output := left.Type(binder.ctx), test.outputs[index]; types.IsInteger(output.Type) && types.IsNumber(scalar.GetColumnType(leftType)) && !types.IsInteger(leftType) {
			checkError(sqlerror.NewNotSupported("NOT IN, or IN as a value, of a %s over the integers of a materialized derived table; use EXISTS", leftType))
		} else if (!test.outerSlots.Empty() || len(test.left) > 1) && (left.IsNullable(binder.ctx) || output.Nullable) {
			checkError(sqlerror.NewNotSupported("NOT IN, or IN as a value, of nullable operands over a materialized derived table, with a correlation or a row; use EXISTS"))
		}
	}
}

func readsOneMaterializedTable(ctx *sql.Context, outer *block) bool {
	if len(outer.from.sources) != 1 || outer.from.sources[0].derived == nil {
		return false
	}
	inner, isBlock := outer.from.sources[0].derived.body.(*block)
	return !isBlock || !isMerged(ctx, inner) || readsOneMaterializedTable(ctx, inner)
}
