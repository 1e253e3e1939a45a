package scalar

import (
	"regexp"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func isZeroDate(value any) bool {
	instant, isInstant := value.(time.Time)
	return isInstant && instant.Equal(types.ZeroTime)
}

// preservesZeroDate reports false if MySQL may parse the operand's text, with a result that depends on sql_mode.
func (described operand) preservesZeroDate(ctx *sql.Context) bool {
	return described.kind.hasDate() && !transform.InspectExpr(ctx, described.source, func(_ *sql.Context, node sql.Expression) bool {
		switch node.(type) {
		case *Parameter, interface{ GetColumnIDs() sql.ColSet }:
			return true
		}
		return false
	})
}

// setZeroDateResult defines the value of a function of one date for 0000-00-00.
func (function *definition) setZeroDateResult(result any) *definition {
	computeResult := function.compute
	function.acceptsZeroDate, function.compute = true, func(in *invocation) any {
		if isZeroDate(in.values[0]) {
			return result
		}
		return computeResult(in)
	}
	return function
}

func computeDate(in *invocation) any {
	if from := &in.operands[0]; isZeroDate(in.values[0]) && from.rejectsZeroDate(in.ctx) && (!from.isTableColumn() || types.IsTimestampType(from.valueType)) {
		// MySQL returns the date or NULL, depending on the operand's expression.
		return in.rejectValue("DATE of a computed 0000-00-00 or a zero TIMESTAMP under NO_ZERO_DATE; exclude it with a comparison, or store NULL")
	}
	return in.values[0]
}

// rejectsZeroDate reports whether NO_ZERO_DATE applies to the operand. A CHECK is evaluated in the context of a
// statement, but under definitionMode.
func (described *operand) rejectsZeroDate(ctx *sql.Context) bool {
	return !described.isInDefinition && hasMode(ctx, "NO_ZERO_DATE")
}

// convertComparedDatetime is convertToDatetime for an operand of a comparison. Under NO_ZERO_DATE, MySQL finds
// stored zero dates by a number or a parameter, but not by a string literal.
func (state *evaluation) convertComparedDatetime(value any, from *operand) any {
	if instant, _, status := state.readDatetimeInAnyMode(value, from); status == parseValid {
		if !isZeroDate(instant) || from.kind.isNumber() || from.isParameter() || !from.rejectsZeroDate(state.ctx) {
			return instant
		}
		return state.setError(codeWrongLiteral.New("Incorrect DATE value: %.64q; under NO_ZERO_DATE, compare with the number 0", state.convertToText(value, from)))
	}
	return state.convertToDatetime(value, from)
}

// zeroInDatePattern matches a date that has a year, and a month or a day of 0.
var zeroInDatePattern = regexp.MustCompile(`^[1-9]\d{3}-(00-\d\d|\d\d-00)( \d\d:\d\d:\d\d(\.\d*)?)?$`)

// violatesZeroDateModes reports whether NO_ZERO_DATE or NO_ZERO_IN_DATE forbids storing a value for which readDatetime does not return parseInvalid.
func violatesZeroDateModes(ctx *sql.Context, value any) bool {
	if text, isText := value.(string); isText {
		return strings.Contains(text, "-00") && zeroInDatePattern.MatchString(text) && hasMode(ctx, "NO_ZERO_IN_DATE")
	}
	return isZeroDate(value) && hasMode(ctx, "NO_ZERO_DATE")
}

// IsZeroDateDefault reports whether text, a result of FormatDefault, is the literal 0000-00-00 of a date column.
func IsZeroDateDefault(text string, columnType sql.Type) bool {
	return strings.HasPrefix(text, "'0000-00-00") && types.IsTime(columnType)
}

// checkZeroDateDefault rejects such a default in a new definition under strict mode and NO_ZERO_DATE.
func checkZeroDateDefault(ctx *sql.Context, text string, column *sql.Column) error {
	if !IsZeroDateDefault(text, column.Type) || !hasMode(ctx, "NO_ZERO_DATE") || ctx.Value(existingDefinitionKey{}) != nil {
		return nil
	}
	state := evaluation{ctx: NewWritingContext(ctx)}
	state.addWarning(codeInvalidDefault, "Invalid default value for '%s': sql_mode has NO_ZERO_DATE; use NULL", column.Name)
	return state.err
}

// isTableColumn is false for the result of an aggregate or a window function, which is also a field of the row.
func (described *operand) isTableColumn() bool {
	field, isField := described.source.(*expression.GetField)
	return isField && field.Table() != ""
}
