package scalar

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
)

// These types have the values of a column type, and another text. The expressions of a table definition
// do not use them, because existing index entries hold the text of the column type.

// fixedDouble is the type of PI(), of a FLOAT(M,D) or DOUBLE(M,D), of the absolute or negated value of a date or time,
// and of arithmetic on those and exact numbers. MySQL prints it with scale fractional digits.
type fixedDouble struct {
	sql.NumberType
	scale int
	// isSum is set for SUM and AVG, whose digits in a string depend on MySQL's plan.
	isSum bool
	// isDeclared is set for the type of a column of a table.
	isDeclared bool
}

// computedYear is the type of a YEAR that is no column. MySQL prints its zero as 0.
type computedYear struct {
	sql.YearType
	// isInDefault is set in the default of a column, where that text depends on no plan.
	isInDefault bool
}

const piScale = 6

var fixedScaleFunctions = strings.Fields("+ - * / % negate abs coalesce ifnull if case greatest least sum avg min max")

// GetFixedScale returns the fractional digits with which a DOUBLE is printed, if those are fixed.
func GetFixedScale(valueType sql.Type) (scale int, isFixed bool) {
	fixed, isFixed := valueType.(fixedDouble)
	return fixed.scale, isFixed
}

// findFixedScale returns the greatest scale of operands, and false if one of them has no fixed scale.
func findFixedScale(operands ...operand) (scale int, isFixed bool) {
	for _, described := range operands {
		doubleScale, isFixed := GetFixedScale(described.valueType)
		if !isFixed && !described.kind.isExact() && !described.kind.isTemporal() && described.kind != kindNull || described.isParameter() {
			return 0, false
		}
		scale = max(scale, doubleScale, described.scale)
	}
	return scale, true
}

// derivePrintedType refines the inferred type of a call.
func derivePrintedType(ctx *sql.Context, bound *call, inferred sql.Type) sql.Type {
	switch {
	case !types.IsFloat(inferred) && inferred != types.Year, isDefinition(ctx):
		return inferred
	case inferred == types.Year:
		return computedYear{types.Year, isStoredDefinition(ctx)}
	case bound.name == "pi":
		return fixedDouble{NumberType: types.Float64, scale: piScale}
	case (bound.name == "abs" || bound.name == "negate") && bound.operands[0].kind.isTemporal():
	case !slices.Contains(fixedScaleFunctions, bound.name) || !containsKind(bound.listOperands(classAny), kind.isApproximate):
		return inferred
	}
	scale, isFixed := findFixedScale(bound.listOperands(classAny)...)
	if scale += selectValue(bound.name == "/" || bound.name == "avg", divisionExtraScale, 0); !isFixed || scale > maxScale {
		return inferred
	}
	return fixedDouble{NumberType: inferred.(sql.NumberType), scale: scale, isSum: bound.name == "sum" || bound.name == "avg"}
}

// checkFixedTimes rejects a FLOAT(M,D) or a DOUBLE(M,D) as a time, which MySQL rounds or truncates to D digits, depending on the function.
func checkFixedTimes(bound *call) error {
	for _, described := range bound.operands {
		if _, isFixed := GetFixedScale(described.valueType); isFixed && !described.isConstant && strings.Contains(bound.name, "time") {
			return sqlerror.NewNotSupported("a FLOAT(M,D) or a DOUBLE(M,D) in %s; CAST it to DECIMAL", strings.ToUpper(bound.name))
		}
	}
	return nil
}

// formatFixedDouble pads or rounds the shortest digits of number.
func formatFixedDouble(number float64, scale int) string {
	whole, fraction, _ := strings.Cut(strconv.FormatFloat(number, 'f', -1, 64), ".")
	if len(fraction) > scale {
		return strconv.FormatFloat(number, 'f', scale, 64)
	}
	return strings.TrimSuffix(whole+"."+fraction+strings.Repeat("0", scale-len(fraction)), ".")
}

// findTolerance returns the difference below which MySQL's binary comparisons consider two DOUBLE values equal.
func findTolerance(left, right operand) float64 {
	scale, isFixed := findFixedScale(left, right)
	return selectValue(isFixed && (left.kind.isApproximate() || right.kind.isApproximate()), 5/math.Pow10(scale+1), 0)
}

// areEqualNumbers reports false for a parameter, whose value a cached plan replaces.
func areEqualNumbers(ctx *sql.Context, left, right *operand) bool {
	_, isLeftLiteral := left.source.(*expression.Literal)
	_, isRightLiteral := right.source.(*expression.Literal)
	return isLeftLiteral && isRightLiteral && evaluateConstant(ctx, left, classDouble) == evaluateConstant(ctx, right, classDouble)
}

// NewComputedValue returns source, a column, as the result of an aggregate or a subquery.
func NewComputedValue(ctx *sql.Context, source sql.Expression) sql.Expression {
	if source.Type(ctx) != types.Year {
		return source
	}
	return NewConversion(ctx, source, computedYear{YearType: types.Year})
}

// differsInDefinition reports whether a table definition may give the operand another text than a statement does.
func (described operand) differsInDefinition() bool {
	switch typed := described.valueType.(type) {
	case fixedDouble:
		return !described.isColumn
	case computedYear:
		return true
	case sql.SetType:
		return !described.isInDefinition && slices.Contains(typed.Values(), "")
	}
	return false
}
