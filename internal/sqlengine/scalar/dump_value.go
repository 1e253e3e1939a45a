package scalar

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
)

// dumpText is a value that FormatResult sends as it is, in the client's character set.
type dumpText string

// ConvertForDump returns an argument of FormatResult whose text, assigned to a column of valueType, stores value.
func ConvertForDump(ctx *sql.Context, value any, valueType sql.Type) (any, error) {
	switch typed := value.(type) {
	case float32:
		return ExactFloat(typed), nil
	case sql.JSONWrapper:
		element, err := typed.ToInterface(ctx)
		return dumpText(appendAnnotatedJSON(nil, element)), err
	case uint16, uint64:
		if column := describeType(valueType); column.kind == kindSet || column.kind == kindEnum && value == uint16(0) {
			return convertMemberForDump(ctx, value, column), nil
		}
	}
	return value, nil
}

// convertMemberForDump returns the number of an ENUM or a SET whose text is ambiguous because the type has the member "".
func convertMemberForDump(ctx *sql.Context, value any, column operand) any {
	state := assigner{evaluation: evaluation{ctx: ctx, isQuiet: true}, assignment: &assignment{from: operand{kind: kindText}, to: column}}
	restoresValue := func(text string) bool {
		state.value = text
		return selectValue(column.kind == kindSet, state.assignSet, state.assignEnum)() == value
	}
	if restoresValue(state.convertToText(value, &column)) {
		return value
	}
	// Leading zeros distinguish the number from a member with the same digits.
	number, members := fmt.Sprint(value), listMembers(column.valueType)
	for state.findMember(members, number) >= 0 {
		number = "0" + number
	}
	return dumpText(number)
}
