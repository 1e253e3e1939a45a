package query

// A predicate is evaluated as a BOOLEAN, and a choice among integers as a BIGINT. MySQL reports the former as a
// BIGINT, and the latter in the narrowest type that holds every alternative. Drivers choose a class by that type.

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/scalar"
)

// integerRange bounds the values of an expression. The zero value is the range of NULL.
type integerRange struct {
	// magnitudeBits excludes the sign.
	magnitudeBits int
	isSigned      bool
}

// unboundedRange exceeds every integer type.
var unboundedRange = integerRange{64, true}

// integerTypes is ordered by magnitudeBits.
var integerTypes = []struct {
	sql.NumberType
	integerRange
}{
	{types.Int8, integerRange{7, true}}, {types.Uint8, integerRange{8, false}}, {types.Int16, integerRange{15, true}}, {types.Uint16, integerRange{16, false}},
	{types.Int24, integerRange{23, true}}, {types.Uint24, integerRange{24, false}}, {types.Int32, integerRange{31, true}}, {types.Uint32, integerRange{32, false}},
	{types.Int64, integerRange{63, true}}, {types.Uint64, integerRange{64, false}},
}

func getTypeRange(valueType sql.Type) integerRange {
	if valueType == types.Null {
		return integerRange{}
	}
	for _, candidate := range integerTypes {
		if candidate.Type() == valueType.Type() {
			return candidate.integerRange
		}
	}
	return unboundedRange
}

// widenToBits returns the range of a type of at least bitCount bits with the same signedness.
func (bounds integerRange) widenToBits(bitCount int) integerRange {
	if bounds.isSigned {
		bitCount--
	}
	if bounds.magnitudeBits > 0 {
		bounds.magnitudeBits = max(bounds.magnitudeBits, bitCount)
	}
	return bounds
}

// findIntegerRange returns a range that contains the values of all alternatives.
func (layout *rowLayout) findIntegerRange(alternatives ...sql.Expression) (merged integerRange) {
	for _, value := range alternatives {
		if subquery, isSubquery := value.(*scalarSubquery); isSubquery {
			value = subquery.outputs[subquery.columnIndex].makeField()
		}
		bounds := getTypeRange(value.Type(layout.ctx))
		if bounds == unboundedRange {
			return bounds
		}
		if field, isField := value.(*expression.GetField); isField {
			bounds = cmp.Or(layout.integerRanges[field.Id()], bounds)
		} else if nested := scalar.ListAlternatives(value); nested != nil {
			bounds = layout.findIntegerRange(nested...)
		} else {
			bounds = bounds.widenToBits(64)
		}
		merged = integerRange{max(merged.magnitudeBits, bounds.magnitudeBits), merged.isSigned || bounds.isSigned}
	}
	return merged
}

// recordIntegerRange declares that each value of output is that of one of alternatives.
func (layout *rowLayout) recordIntegerRange(output *column, alternatives ...sql.Expression) {
	if output.Type == types.Null || getTypeRange(output.Type) == unboundedRange {
		return
	}
	if layout.integerRanges == nil {
		layout.integerRanges = map[slot]integerRange{}
	}
	layout.integerRanges[output.slot] = layout.findIntegerRange(alternatives...)
}

// recordWindowRange follows MySQL, which stores the integer result of a window function in an INT or a BIGINT.
func (layout *rowLayout) recordWindowRange(call *windowCall) {
	if call.value != nil {
		layout.recordIntegerRange(call.output, call.value, cmp.Or(call.fallback, call.value))
	}
	if bounds, isRecorded := layout.integerRanges[call.output.slot]; bounds.magnitudeBits > 24 {
		layout.integerRanges[call.output.slot] = bounds.widenToBits(64)
	} else if isRecorded {
		layout.integerRanges[call.output.slot] = bounds.widenToBits(32)
	}
}

// GetReportedColumns is GetColumns with the integer types that MySQL sends. It serves only to encode the result.
func (plan *Plan) GetReportedColumns() sql.Schema {
	if plan.planner.integerRanges == nil || plan.columns == nil {
		return plan.columns
	}
	columns := slices.Clone(plan.columns)
	for index, output := range plan.query.outputs {
		bounds := plan.planner.integerRanges[output.slot]
		if bounds.magnitudeBits == 0 || bounds.isSigned != getTypeRange(output.Type).isSigned {
			continue
		}
		for _, candidate := range integerTypes {
			if candidate.isSigned == bounds.isSigned && candidate.magnitudeBits >= bounds.magnitudeBits {
				columns[index] = new(*columns[index])
				columns[index].Type = candidate.NumberType
				break
			}
		}
	}
	return columns
}
