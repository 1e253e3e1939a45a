package scalar

import "time"

// markTemporalLiterals sets comparedKind of the string literals that are compared with a DATE or a YEAR column. Unlike in a
// parameter, MySQL ignores their time zone offset, and expands a year of two digits.
func markTemporalLiterals(operands []operand) {
	for index := range operands {
		described, other := &operands[index], &operands[selectValue(len(operands) == 2, 1-index, 0)]
		if _, isLiteral := described.source.(constant); isLiteral && described.kind == kindText && !described.isParameter() &&
			(other.kind == kindDate && !described.isInDefinition || other.kind == kindYear && other.isColumn && !described.isInTable) {
			described.comparedKind = other.kind
		}
	}
}

// findIgnoredOffset returns the time zone offset of a literal that is compared with a DATE, or 0.
func (described *operand) findIgnoredOffset() time.Duration {
	literal, isLiteral := described.source.(constant)
	if described.comparedKind != kindDate || !isLiteral {
		return 0
	}
	text, _ := literal.Value().(string)
	if len(text) <= len(time.DateTime) {
		return 0
	}
	offset, isValid := parseOffset(text[len(text)-len("+00:00"):])
	return selectValue(isValid, offset, 0)
}
