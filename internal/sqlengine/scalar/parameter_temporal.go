package scalar

import "rangefill/internal/sqlengine/sqlerror"

// checkTemporalParameter rejects a parameter that MySQL converts to the kind derived by other rules than a literal:
// a number for a date or a time, a time for a date, and the reverse.
func checkTemporalParameter(described operand, derived kind) error {
	if described.isParameter() && derived.isTemporal() && (described.kind.isNumber() || described.kind.isTemporal() && described.kind.hasDate() != derived.hasDate()) {
		return sqlerror.NewNotSupported("the %s parameter %s in place of a %s; send a %[3]s or a string", described.kind, described.source, derived)
	}
	return nil
}

// checkTemporalArguments applies checkTemporalParameter to a call whose classAny parameters have the kind context.
func checkTemporalArguments(bound *call, context kind) (err error) {
	for index := 0; index < len(bound.operands) && err == nil; index++ {
		switch described, class := bound.operands[index], bound.classes[index]; {
		case class == classAny && controlFunctions[bound.name] != nil:
			err = checkTemporalParameter(described, context)
		case class == classDatetime && described.kind == kindTime:
			err = checkTemporalParameter(described, kindDatetime)
		case class == classTime && described.kind.isNumber():
			err = checkTemporalParameter(described, kindTime)
		}
	}
	return err
}

// typeStringComparison prepares a text column and a parameter. MySQL compares a time as text with
// six fractional digits, and a date with the column's dates, of which a text without digits is 0000-00-00.
func (binder binder) typeStringComparison(column, parameter *operand) {
	if parameter.kind == kindTime {
		*parameter = describeOperand(binder.ctx, NewText(binder.ctx, parameter.source))
		parameter.coercibility = literalCoercibility
	} else if parameter.kind.hasDate() {
		column.readsInvalidAsZeroDate = true
	}
}
