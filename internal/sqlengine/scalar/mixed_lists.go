package scalar

// MySQL chooses one type or collation for all operands of IN, BETWEEN, GREATEST and LEAST. These checks
// reject the lists for which that differs from the choice for each pair, which TestMatrix has verified.

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/sqlengine/sqlerror"
)

func containsKind(operands []operand, matches func(kind) bool) bool {
	return slices.ContainsFunc(operands, func(described operand) bool { return matches(described.kind) })
}

func checkThreeTypes(construct string, operands []operand) error {
	if containsKind(operands, kind.isTemporal) && containsKind(operands, kind.isNumber) &&
		containsKind(operands, func(group kind) bool { return group.isString() || group == kindNull }) {
		return sqlerror.NewNotSupported("%s with a number, a string or NULL, and a temporal value; CAST the operands to one type", construct)
	}
	return nil
}

// mergeJSONValueListCollation sets the collation of all rules to the merged one of operands, if JSON_VALUE is compared with a list of text and NULL.
func mergeJSONValueListCollation(ctx *sql.Context, operands []operand, rules []comparator) {
	if len(rules) < 2 || operands[0].isInDefinition || !operands[0].isCallOf("json_value") || slices.ContainsFunc(operands, func(element operand) bool {
		return element.kind != kindText && element.kind != kindNull
	}) {
		return
	}
	if merged, err := mergeDerivations(ctx, operands...); err == nil {
		for index := range rules {
			rules[index].collation = merged.collation
		}
	}
}

// checkListCollations takes one rule for each operand after the first.
func checkListCollations(ctx *sql.Context, operands []operand, rules []comparator) error {
	if len(rules) < 2 || operands[0].kind.isNumber() {
		return nil
	}
	if err := checkCollationSequence(ctx, operands); err != nil {
		return err
	}
	// In MySQL, the integer result of FIELD has the collation of its operands.
	if slices.ContainsFunc(operands, func(element operand) bool { return element.isCallOf("field") }) {
		return sqlerror.NewNotSupported("FIELD in a list that is compared with %s; CAST it to CHAR", operands[0].source)
	}
	previous := sql.Collation_Unspecified
	for index, rule := range rules {
		if rule.domain != kindText || operands[0].kind == kindNull || operands[index+1].kind == kindNull {
			continue
		}
		if previous != sql.Collation_Unspecified && previous != rule.collation {
			return sqlerror.NewNotSupported("IN or CASE under both %s and %s; add a COLLATE clause to its left operand", previous.Name(), rule.collation.Name())
		}
		previous = rule.collation
	}
	return nil
}

// listMixedConstants returns a BIGINT and the constants with which it is compared, if only some of those are integers.
func listMixedConstants(operands []operand) []operand {
	if !operands[0].kind.isInteger() || operands[0].digitCount < 19 || len(operands) < 3 || areAllKinds(operands, kind.isInteger) || !containsKind(operands[1:], kind.isNumber) {
		return nil
	}
	return append(operands[:1:1], slices.DeleteFunc(slices.Clone(operands[1:]), func(described operand) bool { return !described.isConstant })...)
}

// checkMixedConstants takes a result of listMixedConstants. It rejects a negative integer, whose sign IN ignores
// for an unsigned operand, and a large number that MySQL may compare as a DOUBLE.
func checkMixedConstants(ctx *sql.Context, operands []operand, isRange bool) error {
	state, hasLargeNumber, hasNonInteger := evaluation{ctx: ctx, isQuiet: true}, false, isRange
	hasNull := containsKind(operands, func(group kind) bool { return group == kindNull }) && containsKind(operands[1:], kind.isInteger)
	for index := 1; index < len(operands); index++ {
		value := state.evaluateOperand(&operands[index], nil)
		if text, isText := value.(string); isText {
			digits, hasRest := splitNumber(text, true)
			hasNonInteger = hasNonInteger || hasRest || digits == "" || hasNull
		}
		number, _ := state.convertValue(value, &operands[index], classDouble, defaultCollation).(float64)
		if hasLargeNumber = hasLargeNumber || math.Abs(number) >= 1<<53; !isRange && number < 0 && operands[0].kind == kindUnsigned {
			return sqlerror.NewNotSupported("comparing a BIGINT UNSIGNED with %v in a list of several types; write only integers", number)
		}
	}
	if hasLargeNumber && hasNonInteger {
		return sqlerror.NewNotSupported("comparing a BIGINT with a number of 2^53 or more in a list of several types; write only integers")
	}
	return nil
}

// checkedBound calls checkMixedConstants, so that it also runs if an index returns no row to the filter.
type checkedBound struct {
	sql.Expression
	constants []operand
	isRange   bool
	// otherBound, unless nil, must have a value too.
	otherBound sql.Expression
}

// Children exposes a bound that is a column, which must not be taken for a constant.
func (bound checkedBound) Children() []sql.Expression { return []sql.Expression{bound.Expression} }

func (bound checkedBound) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if err := checkMixedConstants(ctx, bound.constants, bound.isRange); err != nil {
		return nil, err
	}
	if bound.otherBound != nil {
		if _, err := bound.otherBound.Eval(ctx, row); err != nil {
			return nil, err
		}
	}
	return bound.Expression.Eval(ctx, row)
}

// checkExtremum rejects a GREATEST or a LEAST of three types.
func checkExtremum(bound *call) error {
	if bound.name != "greatest" && bound.name != "least" {
		return nil
	}
	if containsKind(bound.operands, kind.isTemporal) && slices.ContainsFunc(bound.operands, func(described operand) bool {
		return (described.kind.isNumber() || described.choiceKinds&numberKinds != 0) && !described.isConstant
	}) {
		return sqlerror.NewNotSupported("GREATEST or LEAST of a temporal value and a computed number; CAST the operands to one type")
	}
	return checkThreeTypes("GREATEST or LEAST", bound.operands)
}

// isMixedExtremum reports whether an operand is a GREATEST or a LEAST that compares a number or a TIME
// as a string. Where a number is required, MySQL compares its operands as numbers instead.
func (described operand) isMixedExtremum() bool {
	return described.kind.isString() && described.isCallOf("greatest", "least") &&
		containsKind(described.source.(*call).operands, func(group kind) bool { return group.isNumber() || group == kindTime })
}

// bindElementComparison compares elements of two rows. If isOrdering, MySQL compares a TIME with a string
// as text, unless the string is a parameter. A cached plan does not distinguish parameters from literals.
func (binder binder) bindElementComparison(isOrdering bool, operator string, left, right sql.Expression) (sql.Expression, error) {
	first, second := describeOperand(binder.ctx, left), describeOperand(binder.ctx, right)
	if second.kind == kindTime {
		first, second = second, first
	}
	if !isOrdering || first.kind != kindTime || !second.kind.isString() {
		bound, err := binder.bindComparison(operator, left, right)
		if equality, isComparison := bound.(*comparison); isComparison && operator == "in" && !isDefinition(binder.ctx) {
			equality.rules[0].rejectsFraction = first.isColumn && first.kind.isInteger() && second.isConstant && !second.kind.isInteger()
			markAmbiguousOffsets(equality.operands)
		}
		return bound, err
	}
	asText, err := binder.bindComparison(operator, NewText(binder.ctx, left), NewText(binder.ctx, right))
	if err != nil || !second.isConstant {
		return asText, err
	}
	asTime, err := binder.bindComparison(operator, left, right)
	if err != nil {
		return nil, err
	}
	for index, described := range asTime.(*comparison).operands {
		asTime.(*comparison).operands[index].rejectsDate = !described.isInTable
	}
	return NewAgreement(binder.ctx, asText, asTime, sqlerror.NewNotSupported("%s in a row, whose result differs as text and as TIME; CAST the string to TIME", first.source)), nil
}

// hasOtherTimeFormat reports whether an element of a list may equal the TIME on its left, but not as text.
func hasOtherTimeFormat(operands []operand) bool {
	return slices.ContainsFunc(operands[1:], func(element operand) bool {
		return element.kind != kindNull && (element.kind != kindTime || element.scale != operands[0].scale)
	})
}

func newTimeListError(left operand) error {
	return sqlerror.NewNotSupported("IN or BETWEEN that MySQL would apply to the text of the TIME %s; omit any NULL, and CAST all operands to one type", left.source)
}

// checkCollationSequence merges the collations from left to right. Unlike in CONCAT, a later operand does not resolve a conflict.
func checkCollationSequence(ctx *sql.Context, operands []operand) (err error) {
	merged := operands[0]
	for index := 1; index < len(operands) && err == nil; index++ {
		merged.derivation, err = mergeDerivations(ctx, merged, operands[index])
	}
	return err
}

// rejectResolvedConflict replaces err, which may be nil, if it is a conflict of two collations that another of operands resolves in MySQL.
// operands is nil if MySQL resolves every conflict.
func rejectResolvedConflict(ctx *sql.Context, err error, operands []operand) error {
	if err != nil && sql.CastSQLError(err).Num == int(codeCollationMix) && (operands == nil || checkCollationSequence(ctx, operands) == nil) {
		return sqlerror.NewNotSupported("IN or CASE over columns of several collations; add a COLLATE clause to its left operand")
	}
	return err
}

// checkRowCollations takes the expansion of left IN (rows). MySQL compares each string under the collation of its
// element in left, whatever the coercibilities. The result fails for a row on which that makes a difference.
func (binder binder) checkRowCollations(expanded sql.Expression, leftRow sql.Expression, rows []sql.Expression) (sql.Expression, error) {
	left, rows, hasConversion := flattenRow(leftRow), slices.Clone(rows), false
	for index := range rows {
		rows[index] = flattenRow(rows[index])
	}
	for index, subject := range describeOperands(binder.ctx, left) {
		for rowIndex := 0; rowIndex < len(rows) && subject.kind.isString() && !subject.isParameter(); rowIndex++ {
			element := describeOperand(binder.ctx, rows[rowIndex].(expression.Tuple)[index])
			if merged, _ := mergeDerivations(binder.ctx, subject, element); !element.kind.isString() || merged.collation == subject.collation {
				continue
			}
			hasConversion = true
			rows[rowIndex].(expression.Tuple)[index] = NewConversion(binder.ctx, element.source, makeStringType(subject.collation))
		}
	}
	if !hasConversion {
		return expanded, nil
	}
	converted, err := binder.bindRowComparison("in", left, rows)
	if err != nil {
		return nil, err
	}
	return NewAgreement(binder.ctx, expanded, converted, sqlerror.NewNotSupported("a list of rows under another collation than that of %s; add the COLLATE clause there", left)), nil
}

func flattenRow(row sql.Expression) (elements expression.Tuple) {
	if !isRow(row) {
		return expression.Tuple{row}
	}
	for _, element := range row.(expression.Tuple) {
		elements = append(elements, flattenRow(element)...)
	}
	return elements
}
