package scalar

// A key cannot serve the comparison of a TIMESTAMP outside UTC, nor one with a tolerance. Each implies a wider one that it can.

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// minBoundedTime is later than the first TIMESTAMP in every zone.
var minBoundedTime = makeDate(1970, 1, 3)

// defineUniversalBound returns the function of a local time that gives a bound for the TIMESTAMP values on one side of it.
func defineUniversalBound(isUpper bool) *definition {
	return defineFunction("x", nil, func(in *invocation) any {
		value, from := in.evaluateArgument(0), &in.operands[0]
		if value == nil {
			return nil
		}
		local, _, status := in.readDatetimeInAnyMode(value, from)
		if status != parseValid || local.Before(minBoundedTime) || local.Year() == maxYear {
			return selectValue(isUpper, makeDate(maxYear, 1, 1), types.ZeroTime)
		}
		earlier, later := getAdjacentOffsets(local, from.zone)
		return local.Add(-selectValue(isUpper, min(earlier, later), max(earlier, later)))
	}).markLazy().setSyntax(selectValue(isUpper, "latest", "earliest") + " UTC of %s")
}

// widenLimit returns a bound for the bare column that is the operand at index, or nil if the comparison needs none.
func (bound *comparison) widenLimit(ctx *sql.Context, index int, isUpper bool) (limit *call) {
	switch column, other, tolerance := bound.operands[index], bound.operands[1-index], bound.rules[0].tolerance; {
	case !column.isColumn || !other.isConstant || strings.HasPrefix(bound.operator, selectValue(isUpper == (index == 0), ">", "<")):
	case column.isCallOf(localTimeName) && (other.kind.hasDate() || other.kind == kindText):
		limit = newInternalCall(ctx, "universal bound", defineUniversalBound(isUpper), types.DatetimeMaxPrecision, other.source)
	case tolerance != 0 && column.kind.isApproximate():
		// The factor covers the rounding of the sum.
		margin := selectValue(isUpper, 2.0, -2.0) * tolerance
		function := defineFunction("x", nil, func(in *invocation) any { return in.convertToDouble(in.values[0], &in.operands[0]) + margin })
		limit = newInternalCall(ctx, "widened bound", function.setSyntax(selectValue(isUpper, "%s + tolerance", "%s - tolerance")), types.Float64, other.source)
	}
	return limit
}

// ListImpliedBounds returns the conditions on bare columns that a key needs in place of condition, which implies them.
func ListImpliedBounds(ctx *sql.Context, condition sql.Expression) (bounds []sql.Expression) {
	if conjunction, isConjunction := condition.(*expression.And); isConjunction {
		return append(ListImpliedBounds(ctx, conjunction.LeftChild), ListImpliedBounds(ctx, conjunction.RightChild)...)
	}
	test, isComparison := condition.(*comparison)
	if !isComparison || len(test.operands) != 2 || test.operator == "<=>" || test.operands[0].zone == nil && test.rules[0].tolerance == 0 {
		return nil
	}
	for index, column := range test.operands {
		for _, operator := range []string{">=", "<="} {
			if limit := test.widenLimit(ctx, index, operator == "<="); limit != nil {
				limit.result.isConstant = true
				if bound, err := NewCall(ctx, operator, RemoveLocalTime(column.source), limit); err == nil {
					bounds = append(bounds, bound)
				}
			}
		}
	}
	return bounds
}
