package query

// JSON_VALUE with RETURNING DECIMAL keeps the digits beyond its scale, as a quotient does, unless MySQL stores it in a temporary table.
// The slot of an item holds the rounded value, so the enclosing query reads the digits from an added item.
// A query with groups or windows fails for a value that has any, since MySQL's plan decides whether it is stored.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/scalar"
)

// hasReturnedDigits reports whether value may have such digits.
func (binder *binder) hasReturnedDigits(value sql.Expression) bool {
	return types.IsDecimal(value.Type(binder.ctx)) && !isExplicitlyRounded(value) && transform.InspectExpr(binder.ctx, value, func(_ *sql.Context, node sql.Expression) bool {
		return scalar.HasReturnedDigits(node)
	})
}

// findReturnedValue returns the item of query at index with such digits, as an expression of its block. It returns nil if the item has none, or is a quotient.
func (binder *binder) findReturnedValue(query *boundQuery, index int) sql.Expression {
	body, isBlock := query.body.(*block)
	if output := query.outputs[index]; !isBlock || !types.IsDecimal(output.Type) || binder.quotients.Contains(output.slot) {
		return nil
	}
	selected := body.items[index]
	value := selected.value
	if value == nil {
		value = binder.readReturnedColumn(selected.output.makeField(), selected.output, body.mayStoreOperands)
	}
	if !binder.hasReturnedDigits(value) || scalar.IsVolatile(binder.ctx, value) ||
		body.storesItems() || len(body.windows) > 0 || body.sortsInTemporaryTable() || body.aggregatesInTemporaryTable() && !selected.hasAggregate {
		return nil
	}
	return value
}

// addHiddenItem appends an output to query that holds all digits of value, the result of findReturnedValue for index.
func (binder *binder) addHiddenItem(query *boundQuery, index int, value sql.Expression) *column {
	body, visible := query.body.(*block), query.outputs[index]
	added := &item{value: scalar.NewUnrounded(value), output: binder.addColumnFor(visible.Name, value), stage: afterLimit, roundedSlot: visible.slot}
	body.items, query.outputs = append(body.items, added), append(query.outputs, added.output)
	return added.output
}

// addReturnedColumns adds a hidden column for each such item of a derived table that MySQL merges.
func (binder *binder) addReturnedColumns(table *source) {
	for index, visible := range table.columns {
		if value := binder.findReturnedValue(table.derived, index); value != nil {
			hidden := binder.addHiddenItem(table.derived, index, value)
			if binder.returnedColumns == nil {
				binder.returnedColumns, binder.returnedItems = map[*column]*column{}, map[slot]*item{}
			}
			binder.returnedColumns[visible] = hidden
			table.slots.Add(hidden.slot)
			if selected := table.derived.body.(*block).items[index]; selected.value != nil {
				binder.returnedItems[visible.slot] = selected
			}
		}
	}
}

// readReturnedColumn returns rounded, which reads visible, with the digits of its hidden column if it has one.
func (binder *binder) readReturnedColumn(rounded sql.Expression, visible *column, mayBeStored func() bool) sql.Expression {
	if hidden := binder.returnedColumns[visible]; hidden != nil {
		return scalar.NewReturnedValue(binder.ctx, rounded, hidden.makeField(), mayBeStored)
	}
	return rounded
}

func (block *block) mayStoreOperands() bool {
	return len(block.groupKeys) > 0 || len(block.windows) > 0
}

func isNeverStored() bool { return false }

// rejectReturnedDigits returns value, which then fails if it has such digits. If it is a column, the item that computes it fails.
func (binder *binder) rejectReturnedDigits(value sql.Expression) sql.Expression {
	if computing := binder.returnedItems[getFieldSlot(value)]; computing != nil {
		computing.value = binder.rejectReturnedDigits(computing.value)
	} else if binder.hasReturnedDigits(value) {
		return scalar.NewReturnedValue(binder.ctx, value, value, func() bool { return true })
	}
	return value
}

// rejectListedDigits applies rejectReturnedDigits to an output of the subquery of IN, ANY or ALL, which MySQL may materialize.
func (binder *binder) rejectListedDigits(list *subquery, index int) {
	if body, isBlock := list.body.(*block); isBlock && body.items[index].value != nil {
		body.items[index].value = binder.rejectReturnedDigits(body.items[index].value)
	} else if isBlock {
		binder.rejectReturnedDigits(body.items[index].output.makeField())
	}
}

// rejectWindowedDigits applies rejectReturnedDigits to each operand beside a window function, which MySQL may buffer.
func (binder *binder) rejectWindowedDigits(selected *item) {
	value, _, err := transform.Expr(binder.ctx, selected.value, func(_ *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if !scalar.HasReturnedDigits(node) || slices.ContainsFunc(node.Children(), scalar.HasReturnedDigits) {
			return node, transform.SameTree, nil
		}
		return binder.rejectReturnedDigits(node), transform.NewTree, nil
	})
	checkError(err)
	selected.value = value
}

// readReturnedOutput returns rounded, which reads the output of a scalar subquery at index, with such digits.
func (subquery *subquery) readReturnedOutput(binder *binder, index int, rounded sql.Expression) sql.Expression {
	value := binder.findReturnedValue(subquery.boundQuery, index)
	if value == nil || subquery.isVolatile {
		return rounded
	}
	subquery.resultSlots = append(subquery.resultSlots, binder.addHiddenItem(subquery.boundQuery, index, value).slot)
	return scalar.NewReturnedValue(binder.ctx, rounded, &scalarSubquery{subqueryExpression{subquery}, len(subquery.outputs) - 1}, isNeverStored)
}

// removeReturnedDigits returns the operands of a comparison. Beside a constant, a column with such digits is the one that the planner knows.
func removeReturnedDigits(left, right sql.Expression) []sql.Expression {
	if findSlots(left).Empty() || findSlots(right).Empty() {
		left, right = scalar.RemoveReturnedDigits(left), scalar.RemoveReturnedDigits(right)
	}
	return []sql.Expression{left, right}
}
