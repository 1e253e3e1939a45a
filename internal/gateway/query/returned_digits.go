package query

// JSON_VALUE with RETURNING DECIMAL keeps the digits beyond its scale, as a quotient does, unless MySQL stores it in a temporary table.
// The slot of an item holds the rounded value, so the enclosing query reads the digits from an added item. No form is rejected.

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
		return scalar.HasReturnedDigits(node) || binder.returnedAggregates.Contains(getFieldSlot(node))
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
		value = binder.readReturnedColumn(selected.output.makeField(), selected.output)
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
				binder.returnedColumns = map[*column]*column{}
			}
			binder.returnedColumns[visible] = hidden
			table.slots.Add(hidden.slot)
		}
	}
}

// readReturnedColumn returns rounded, which reads visible, with the digits of its hidden column if it has one.
func (binder *binder) readReturnedColumn(rounded sql.Expression, visible *column) sql.Expression {
	if hidden := binder.returnedColumns[visible]; hidden != nil {
		return scalar.NewReturnedValue(binder.ctx, rounded, hidden.makeField())
	}
	return rounded
}

// roundBufferedColumns removes such digits from each column that is an operand beside a window function, or a key of GROUP BY beside an aggregate.
// MySQL stores the largest subexpressions without such a function in a temporary table.
func (binder *binder) roundBufferedColumns(body *block) {
	if len(binder.returnedColumns) == 0 {
		return
	}
	var resultSlots sql.ColSet
	for _, call := range body.windows {
		resultSlots.Add(call.output.slot)
	}
	// An equality with a constant may leave one group, which MySQL does not store.
	if body.aggregatesInTemporaryTable() && !slices.ContainsFunc(body.from.conjuncts, func(conjunct *predicate) bool {
		own, _ := conjunct.splitEquality(body.from.getSlots())
		return getFieldSlot(own) != 0
	}) {
		for _, call := range body.aggregates {
			resultSlots.Add(call.output.slot)
		}
	}
	for _, selected := range body.items {
		if selected.value == nil || !selected.hasWindow && !selected.hasAggregate {
			continue
		}
		bufferedSlots := body.keySlots
		if selected.hasWindow {
			bufferedSlots = body.from.getSlots()
		}
		value, _, err := transform.Expr(binder.ctx, selected.value, func(ctx *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			operands, identity := slices.Clone(node.Children()), transform.SameTree
			for index, operand := range operands {
				if rounded := scalar.RemoveReturnedDigits(operand); scalar.HasReturnedDigits(operand) && rounded != operand && bufferedSlots.Contains(getFieldSlot(rounded)) {
					operands[index], identity = rounded, transform.NewTree
				}
			}
			if identity == transform.SameTree || !findSlots(node).Intersects(resultSlots) {
				return node, transform.SameTree, nil
			}
			changed, err := node.WithChildren(ctx, operands...)
			return changed, identity, err
		})
		checkError(err)
		selected.value = value
	}
}

// readReturnedOutput returns rounded, which reads the output of a scalar subquery at index, with such digits.
func (subquery *subquery) readReturnedOutput(binder *binder, index int, rounded sql.Expression) sql.Expression {
	value := binder.findReturnedValue(subquery.boundQuery, index)
	if value == nil || subquery.isVolatile {
		return rounded
	}
	subquery.resultSlots = append(subquery.resultSlots, binder.addHiddenItem(subquery.boundQuery, index, value).slot)
	return scalar.NewReturnedValue(binder.ctx, rounded, &scalarSubquery{subqueryExpression{subquery}, len(subquery.outputs) - 1})
}

// removeReturnedDigits returns the operands of a comparison, which rounds them, as the columns that the planner knows.
func removeReturnedDigits(operands []sql.Expression) []sql.Expression {
	for index, operand := range operands {
		operands[index] = scalar.RemoveReturnedDigits(operand)
	}
	return operands
}
