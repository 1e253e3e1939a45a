package scalar

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
)

// maxExactDoubleDigits is the length up to which different decimals are different as DOUBLE.
const maxExactDoubleDigits = 15

// findFoldedColumn returns the operands of a comparison of a DECIMAL column with a constant, or nil.
func (bound *comparison) findFoldedColumn() (column, constant *operand) {
	column, constant = &bound.operands[0], &bound.operands[1]
	if column.isConstant {
		column, constant = constant, column
	}
	if column.kind != kindDecimal || !column.isColumn || !constant.isConstant || constant.kind.isInteger() || bound.operator == "in" {
		return nil, nil
	}
	return column, constant
}

// checkFoldedConstant rejects a row on which MySQL's result differs between WHERE, where it converts the
// constant to the type of the column, and the select list. That conversion loses the sign of -0.001.
func (bound *comparison) checkFoldedConstant(state *evaluation, row sql.Row) {
	column, constant := bound.findFoldedColumn()
	if column == nil {
		return
	}
	stored, _ := state.evaluateOperand(column, row).(*apd.Decimal)
	if stored == nil || !stored.IsZero() && (bound.rules[0].domain != kindDouble || stored.NumDigits() <= maxExactDoubleDigits) {
		return
	}
	compared, _ := evaluateConstant(state.ctx, constant, classDecimal).(*apd.Decimal)
	if compared == nil || compared.Cmp(stored) == 0 {
		return
	}
	losesSign := stored.IsZero() && compared.Negative && bound.results[0] != bound.results[2] && roundDecimal(compared, column.scale, apd.RoundDown).IsZero()
	if losesSign || state.convertToDouble(stored, column) == state.convertToDouble(compared, column) {
		state.rejectValue("comparing the value %s of %s with %s; write a DECIMAL constant with at most %d fractional digits", stored.Text('f'), column.source, compared, column.scale)
	}
}

// ExceedsType reports whether source is a constant that a DECIMAL or integer type cannot hold.
func ExceedsType(ctx *sql.Context, source sql.Expression, valueType sql.Type) bool {
	from, to := describeOperand(ctx, source), describeType(valueType)
	number, _ := evaluateConstant(ctx, &from, classDecimal).(*apd.Decimal)
	if number == nil || !to.kind.isExact() {
		return false
	}
	if nearest, _ := fitDecimal(number, to.digitCount, to.scale); nearest.Cmp(number) != 0 || to.kind == kindDecimal {
		return nearest.Cmp(number) != 0
	}
	_, conversion, err := valueType.Convert(ctx, number)
	return conversion != sql.InRange || err != nil
}

// IsNonNumericText reports whether source is a constant string with more than a number in it.
func IsNonNumericText(ctx *sql.Context, source sql.Expression) bool {
	described := describeOperand(ctx, source)
	text, isConstant := evaluateConstant(ctx, &described, className).(string)
	number, hasRest := splitNumber(text, false)
	return isConstant && described.kind.isString() && described.kind != kindHex && (number == "" || hasRest)
}
