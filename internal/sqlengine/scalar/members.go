package scalar

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

func listMembers(valueType sql.Type) []string {
	if enumerated, isEnumerated := valueType.(interface{ Values() []string }); isEnumerated {
		return enumerated.Values()
	}
	return nil
}

// CheckMembers reports two members of an ENUM or a SET that are equal under its collation. As in MySQL, that is an error only in strict mode.
// It also rejects a member outside the character set, unless that comes from a dump.
func CheckMembers(ctx *sql.Context, column *sql.Column) error {
	for _, member := range listMembers(column.Type) {
		if collation := describeType(column.Type).collation; collation != sql.Collation_binary && restrictText(collation, member) != member && !IsRestoringDump(ctx) {
			return sqlerror.NewNotSupported("the member %.64q in the %s column %s; use utf8mb4", member, collation.CharacterSet(), column.Name)
		}
	}
	compareMembers := func(left, right string) int { return compareText(describeType(column.Type).collation, left, right) }
	members, state := slices.SortedFunc(slices.Values(listMembers(column.Type)), compareMembers), evaluation{ctx: NewWritingContext(ctx)}
	for index := 1; index < len(members); index++ {
		if compareMembers(members[index-1], members[index]) == 0 {
			state.addWarning(codeDuplicateMember, "Column '%s' has duplicated value '%s' in %s", column.Name, members[index], describeType(column.Type).kind)
		}
	}
	return state.err
}

// ListEqualOrdinals returns the values of an ENUM that equal text. The error value 0 is an empty string.
func ListEqualOrdinals(enumType sql.Type, text string) (ordinals []uint64) {
	collation := describeType(enumType).collation
	if compareText(collation, "", text) == 0 {
		ordinals = append(ordinals, 0)
	}
	for index, member := range listMembers(enumType) {
		if compareText(collation, member, text) == 0 {
			ordinals = append(ordinals, uint64(index+1))
		}
	}
	return ordinals
}
