package scalar

// MySQL converts a string constant in a comparison by rules that depend on the other operand, on the operator,
// and on whether it is a literal, a parameter or a variable. Binding marks the operands and evaluation checks
// their values, because a cached plan replaces those.

import (
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func (described *operand) isTextLiteral() bool {
	switch described.source.(type) {
	case *expression.Literal, *Parameter:
		return described.kind == kindText && !described.isParameter()
	}
	return false
}

func (described operand) isTextVariable() bool {
	_, isVariable := described.source.(*expression.UserVar)
	return isVariable && described.kind.isString()
}

// markComparedLiterals sets comparedKind of the string literals that are compared with a DATE, or with a YEAR or integer column.
// Unlike in a parameter, MySQL ignores their time zone offset, expands a year of two digits, and reads a blank as 0 without a warning.
func markComparedLiterals(operands []operand) {
	hasTextVariable := slices.ContainsFunc(operands, operand.isTextVariable)
	for index := range operands {
		described, other := &operands[index], &operands[selectValue(len(operands) == 2, 1-index, 0)]
		if described.isTextLiteral() && (other.kind == kindDate && !described.isInDefinition || other.kind.isInteger() && other.isColumn && !described.isInTable) {
			described.comparedKind = other.kind
		}
		described.requiresTextOrder = hasTextVariable && !described.isInTable
	}
}

// isBlankIntegerLiteral reports whether value is that of a literal which an integer column equals if it is 0.
func (described *operand) isBlankIntegerLiteral(value any) bool {
	text, isText := value.(string)
	return isText && described.comparedKind.isInteger() && strings.Trim(text, " \t") == ""
}

// markAmbiguousOffsets takes the operands of a comparison with a date in which MySQL drops the time zone offset of
// a literal although = applies it, or applies it only through an index.
func markAmbiguousOffsets(operands []operand) {
	for index := range operands {
		operands[index].rejectsOffset = operands[index].isTextLiteral()
	}
}

// findOffset returns the time zone offset of a string literal, or 0.
func (described *operand) findOffset() time.Duration {
	if !described.isTextLiteral() {
		return 0
	}
	text, _ := described.source.(constant).Value().(string)
	if len(text) <= len(time.DateTime) {
		return 0
	}
	offset, isValid := parseOffset(text[len(text)-len("+00:00"):])
	return selectValue(isValid, offset, 0)
}

// hasUnappliedOffset reports whether a statement ignores or rejects the offset of a literal, which a CHECK or an index applies.
func (described operand) hasUnappliedOffset() bool {
	return (described.rejectsOffset || described.comparedKind == kindDate) && (described.findOffset() != 0 || described.isTextLiteral() && described.dependsOnZone())
}

// removeOffset takes the value of an operand for which hasUnappliedOffset is true.
func (state *evaluation) removeOffset(instant time.Time, from *operand) any {
	if from.rejectsOffset && !from.isInTable {
		return state.rejectValue("the time zone offset of %s in IN or CASE, or on the left of BETWEEN; CAST it to DATETIME", from.source)
	}
	if from.zone != nil && from.comparedKind == kindDate {
		instant, _, _ = parseDatetime(from.source.(constant).Value().(string))
	}
	return instant.Add(selectValue(from.comparedKind == kindDate, from.findOffset(), 0))
}

// checkComparedTime returns span, the result of readTime for value, unless MySQL may compare value as text or as a date.
func (state *evaluation) checkComparedTime(span types.Timespan, fractionDigits int, value any, from *operand) any {
	text, isText := value.(string)
	if from.requiresTextOrder && (span < 0 || span >= 100*hourLength || isText && text != formatTime(span, fractionDigits)) {
		return state.rejectValue("the value %.64q in a comparison of a TIME column with a string variable; CAST the variable to TIME", state.convertToText(value, from))
	}
	if from.rejectsDate && isText {
		if _, hasTime, status := parseDatetime(text); hasTime && status == parseValid && !timeTextPattern.MatchString(text) {
			return state.rejectValue("comparing a TIME with the date %.64q in a row; CAST that to TIME", text)
		}
	}
	return span
}
