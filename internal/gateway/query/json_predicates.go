package query

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/sqlengine/scalar"
)

// markJSONPredicates applies scalar.MarkMaterializedPredicates to the items of block. MySQL materializes no constant.
func (binder *binder) markJSONPredicates(block *block) {
	if len(block.aggregates)+len(block.windows) == 0 {
		return
	}
	var resultSlots sql.ColSet
	for _, call := range block.aggregates {
		resultSlots.Add(call.output.slot)
	}
	for _, call := range block.windows {
		resultSlots.Add(call.output.slot)
	}
	hasAggregate := func(argument sql.Expression) bool { return findSlots(argument).Intersects(resultSlots) }
	isMaterialized := func(argument sql.Expression) bool {
		return !binder.isEvaluatedInPlace(argument) && !hasAggregate(argument) && (!findSlots(argument).Empty() || scalar.IsVolatile(binder.ctx, argument))
	}
	for _, selected := range block.items {
		if selected.value != nil {
			scalar.MarkMaterializedPredicates(selected.value, hasAggregate, isMaterialized)
		}
	}
	for _, call := range block.windows {
		if call.value != nil {
			scalar.MarkMaterializedPredicates(call.value, hasAggregate, isMaterialized)
		} else if call.aggregate != nil {
			scalar.MarkMaterializedPredicates(expression.Tuple(call.aggregate.arguments), hasAggregate, isMaterialized)
		}
	}
}

// isEvaluatedInPlace is true for [NOT] EXISTS, and for IS NULL of a NOT NULL operand, which MySQL folds.
func (binder *binder) isEvaluatedInPlace(condition sql.Expression) bool {
	switch node := condition.(type) {
	case *expression.IsNull:
		return !binder.isDeclaredNullable(node.Child) && !scalar.HasNullableCall(node.Child)
	case *expression.Not:
		condition = node.Child
	}
	_, isExistence := condition.(*existence)
	return isExistence
}
