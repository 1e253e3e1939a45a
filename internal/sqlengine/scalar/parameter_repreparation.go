package scalar

// If one parameter does not fit its derived type, MySQL prepares the statement again with the declared types of all parameters.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

// typeMatch tells whether the declared type of a parameter fits the derived one.
type typeMatch uint8

const (
	// matchUnknown is the state of a parameter in a position whose derived type binding does not record.
	matchUnknown typeMatch = iota
	matchCompatible
	matchIncompatible
)

// recordTypeMatch does nothing unless described is a parameter.
func recordTypeMatch(described operand, derived kind) {
	if !described.isParameter() || derived == kindNull {
		return
	}
	parameter, declared := described.source.(*Parameter), described.kind
	isCompatible := declared == derived
	switch derived {
	case kindYear:
		isCompatible = declared.isInteger()
	case kindBit:
		isCompatible = declared == kindUnsigned
	case kindDecimal:
		isCompatible = declared.isExact()
	case kindFloat, kindDouble:
		isCompatible = declared.isNumber()
	case kindDate:
		isCompatible = isCompatible || declared.isNumber()
	case kindDatetime:
		isCompatible = true
	case kindTime:
		isCompatible, parameter.isReadAsTime = declared != kindDate, true
	}
	if declared == kindText && (derived == kindSigned || derived == kindUnsigned) {
		// MySQL converts the string to a number first, whose type must then fit.
		if parameter.decidesType = true; !isIntegerText(parameter.Literal) {
			parameter.match = matchIncompatible
		}
	} else if !declared.isString() && declared != kindNull {
		parameter.match = max(parameter.match, selectValue(isCompatible, matchCompatible, matchIncompatible))
	}
}

// recordArgumentTypeMatch is recordTypeMatch for a string as an integer argument, the count of an INTERVAL, or an operand of a bit operator.
func recordArgumentTypeMatch(bound *call, index int) {
	if bound.classes[index] == classInteger && bound.operands[index].kind == kindText {
		recordTypeMatch(bound.operands[index], kindSigned)
	}
	switch bound.name {
	case "interval", "interval in seconds":
		if index == 1 {
			recordTypeMatch(bound.operands[index], selectValue(bound.classes[index] == classDecimal, kindDecimal, kindSigned))
		}
	case "&", "|", "^":
		if other := bound.operands[1-index]; other.isTyped() && (other.kind == kindSigned || other.kind == kindUnsigned) {
			recordTypeMatch(bound.operands[index], other.kind)
		}
	}
}

// acceptAssignedDates is given the value of a TIME column. That drops the date of a chosen parameter, also after a second preparation.
func acceptAssignedDates(source sql.Expression) {
	if parameter, isParameter := source.(*Parameter); isParameter {
		parameter.isReadAsTime = false
	} else if (operand{source: source}).isCallOf("coalesce", "ifnull", "if", "parameter") {
		for _, child := range source.Children() {
			acceptAssignedDates(child)
		}
	}
}

// AcceptAnyParameterType records that no type of source makes MySQL prepare the statement again, as in LIMIT or an assignment.
func AcceptAnyParameterType(source sql.Expression) {
	if parameter, isParameter := source.(*Parameter); isParameter {
		parameter.match = matchCompatible
	}
}

// losesDate reports whether the value is a date with a time, of which only the time is used.
func (parameter *Parameter) losesDate() bool {
	if !parameter.isReadAsTime || parameter.Value() == nil {
		return false
	}
	text := new(evaluation).convertToText(parameter.Value(), new(describeType(parameter.Type(nil))))
	_, hasTime, status := parseDatetime(text)
	return hasTime && status != parseInvalid && !timeTextPattern.MatchString(text)
}

// CheckParameterTypes takes the parameters of a bound statement, and reports whether that must be bound again with KeepsDeclaredType.
// It rejects a date beside a TIME unless all parameters fit, because MySQL otherwise adds the current date to the TIME.
func CheckParameterTypes(parameters []*Parameter) (needsDeclaredTypes bool, err error) {
	if index := slices.IndexFunc(parameters, (*Parameter).losesDate); index >= 0 {
		for _, other := range parameters {
			if declared := describeType(other.Type(nil)).kind; other.match != matchCompatible && !declared.isString() && declared != kindNull {
				return false, sqlerror.NewNotSupported("the parameter %s for a TIME while another parameter, the %s %s, may not have the type of its operand; omit the date, or send the other as a string",
					parameters[index], declared, other)
			}
		}
	}
	return slices.ContainsFunc(parameters, func(parameter *Parameter) bool { return parameter.match == matchIncompatible }) &&
		slices.ContainsFunc(parameters, func(parameter *Parameter) bool { return parameter.isWidened }), nil
}
