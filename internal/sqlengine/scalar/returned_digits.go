package scalar

// JSON_VALUE with RETURNING DECIMAL keeps the digits beyond its scale. MySQL loses them if its plan reads the value from an index
// or a temporary table. So a statement fails where that would change its answer.

import (
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

var errReturnedDigits = sqlerror.NewNotSupported("a result that depends on the digits of JSON_VALUE beyond the scale of its RETURNING DECIMAL; ROUND that call, or raise the scale")

// digitsMode is how an evaluation compares such a value. The zero value rejects it.
type digitsMode int

// A comparison is evaluated in both of these modes, which must agree.
const (
	roundsDigits digitsMode = iota + 1
	keepsDigits
)

// readComparedDigits returns the value to compare for number, whose operand has hasReturnedDigits.
func (state *evaluation) readComparedDigits(number *apd.Decimal, from *operand) any {
	switch rounded := from.roundToScale(number); {
	case rounded.Cmp(number) == 0:
		return rounded
	case state.digitsMode == keepsDigits || from.isInTable && !keepsIndexedValues(state.ctx):
		return number
	case state.digitsMode == roundsDigits:
		state.hasRoundedDigits = true
		return rounded
	case keepsIndexedValues(state.ctx):
		warnOfIndexedValue(state.ctx, comparedDigitsForm)
		return rounded
	}
	return state.setError(errReturnedDigits)
}

// HasReturnedDigits reports whether source is a DECIMAL that is computed from a JSON_VALUE with RETURNING DECIMAL.
func HasReturnedDigits(source sql.Expression) bool {
	bound, isCall := source.(*call)
	return isCall && bound.result.hasReturnedDigits
}

const returnedValueName = "returned value"

// NewReturnedValue returns the result of another query that has such a value: rounded, with the further digits that unrounded holds.
// If mayBeStored reports true once the statement is bound, it fails for a value that has any.
func NewReturnedValue(ctx *sql.Context, rounded, unrounded sql.Expression, mayBeStored func() bool) sql.Expression {
	// For findPrintedOperand, this is a CASE whose branch is its first operand.
	joined := newInternalCall(ctx, returnedValueName, defineFunction("xx", nil, func(in *invocation) any {
		value := in.evaluateUnrounded(&in.operands[1], in.row)
		switch number, isDecimal := value.(*apd.Decimal); {
		case !isDecimal:
		case mayBeStored() && in.result.roundToScale(number).Cmp(number) != 0:
			return in.setError(errReturnedDigits)
		case in.ctx.Value(unpaddedDifferenceKey{}) != nil && number.Exponent < 0 && strings.HasSuffix(number.Text('f'), "0"):
			return in.rejectValue("the trailing zeros of JSON_VALUE with RETURNING DECIMAL after a subquery, a view or an aggregate, in JSON or a string column; CAST it to DOUBLE or CHAR")
		}
		return value
	}).markLazy().setSyntax("%s with the digits of %s"), rounded.Type(ctx), rounded, unrounded)
	joined.result.hasReturnedDigits, joined.result.keepsScale = true, joined.operands[0].keepsScale
	return joined
}

// RemoveReturnedDigits returns the operand rounded if source is a result of NewReturnedValue, and otherwise source.
func RemoveReturnedDigits(source sql.Expression) sql.Expression {
	if bound, isCall := source.(*call); isCall && bound.name == returnedValueName {
		return bound.operands[0].source
	}
	return source
}
