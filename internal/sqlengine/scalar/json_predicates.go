package scalar

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// MarkMaterializedPredicates takes a newly bound select item. If hasAggregate is true for an argument of a JSON function, MySQL
// reads the arguments for which isMaterialized is true from hidden columns, so a predicate among them becomes 1 or 0.
func MarkMaterializedPredicates(root sql.Expression, hasAggregate, isMaterialized func(sql.Expression) bool) {
	children := root.Children()
	if bound, isCall := root.(*call); isCall && slices.Contains(bound.classes, classJSONValue) && slices.ContainsFunc(children, hasAggregate) {
		for index, child := range children {
			bound.operands[index].isMaterialized = isMaterialized(child)
		}
	}
	for _, child := range children {
		MarkMaterializedPredicates(child, hasAggregate, isMaterialized)
	}
}

// notNullCallNames are the functions and operators that MySQL declares NOT NULL if their operands are.
var notNullCallNames = strings.Fields(`+ - * negate & | ^ << >> ~ abs ascii bit_count bit_length case ceil char_length coalesce crc32 degrees field find_in_set floor greatest
	if ifnull instr least length like locate ord radians regexp_instr regexp_like round sign strcmp truncate unix_timestamp xor`)

// HasNullableCall reports whether MySQL declares root nullable whatever its columns are.
func HasNullableCall(root sql.Expression) bool {
	bound, isCall := root.(*call)
	switch {
	case !isCall:
	case bound.name == "coalesce" || bound.name == "ifnull":
		return !slices.ContainsFunc(root.Children(), func(child sql.Expression) bool { return !HasNullableCall(child) })
	case strings.HasPrefix(bound.name, "cast to ") && !bound.result.kind.isNumber(), bound.name == "date_add" || bound.name == "date_sub", functions[bound.name] != nil && !slices.Contains(notNullCallNames, bound.name):
		return true
	}
	return slices.ContainsFunc(root.Children(), HasNullableCall)
}
