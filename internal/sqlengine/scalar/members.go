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
		if collation := describeType(column.Type).collation; collation != sql.Collation_binary && restrictText(collation, member) != member && !isRestoringDump(ctx) {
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

// CountEqualMembers returns how many members of an ENUM or a SET equal text. The error value of an ENUM counts as an empty member.
func CountEqualMembers(valueType sql.Type, text string) (count int) {
	collation := describeType(valueType).collation
	if describeType(valueType).kind == kindEnum && compareText(collation, "", text) == 0 {
		count++
	}
	for _, member := range listMembers(valueType) {
		count += selectValue(compareText(collation, member, text) == 0, 1, 0)
	}
	return count
}
