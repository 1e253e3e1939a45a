package scalar

import (
	"slices"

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
