package query

// MySQL computes a division of exact numbers to more digits than its type has, and keeps them for the
// next operation unless its plan stores the value in a temporary table.

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// isQuotient reports whether value may have such digits.
func (layout *rowLayout) isQuotient(value sql.Expression) bool {
	if isExplicitlyRounded(value) {
		return false
	}
	return types.IsDecimal(value.Type(layout.ctx)) && transform.InspectExpr(layout.ctx, value, func(_ *sql.Context, node sql.Expression) bool {
		if inner, isSubquery := node.(*scalarSubquery); isSubquery {
			return layout.quotients.Contains(inner.outputs[inner.columnIndex].slot)
		}
		call, isCall := node.(sql.FunctionExpression)
		return isCall && call.FunctionName() == "/" || layout.quotients.Contains(getFieldSlot(node)) || layout.unroundedSlots.Contains(getFieldSlot(node))
	})
}

func isExplicitlyRounded(value sql.Expression) bool {
	call, isCall := value.(sql.FunctionExpression)
	return isCall && (call.FunctionName() == "round" || call.FunctionName() == "truncate" || strings.HasPrefix(call.FunctionName(), "cast"))
}

// keepValueScale makes convertOutput treat a computed decimal as a quotient. MySQL inserts it into a string column
// without padding it to the scale of its type, unless a temporary table has held it.
func (binder *binder) keepValueScale(body *block, selected *item, isBuffered bool) {
	if !types.IsDecimal(selected.output.Type) || binder.quotients.Contains(selected.output.slot) || isExplicitlyRounded(selected.value) {
		return
	}
	if isBuffered || body.storesItems() || len(body.windows) > 0 || body.aggregatesInTemporaryTable() || body.sortsInTemporaryTable() {
		selected.value = scalar.NewPadded(selected.value)
		return
	}
	inputs := sql.NewColSet(selected.output.slot)
	if selected.value != nil {
		inputs = findSlots(selected.value)
		checkSubqueryScale(binder.ctx, selected.value)
	}
	// The slots of these expressions hold padded values.
	var origins []sql.Expression
	inputs.ForEach(func(input sql.ColumnId) { origins = append(origins, binder.mergedItems[input]) })
	for _, call := range body.aggregates {
		if inputs.Contains(call.output.slot) {
			origins = append(origins, call.arguments...)
		}
	}
	if slices.ContainsFunc(origins, func(origin sql.Expression) bool {
		return isComputedDecimal(binder.ctx, origin) && !isExplicitlyRounded(origin)
	}) {
		checkError(sqlerror.NewNotSupported("inserting %s, a DECIMAL computed in a derived table or an aggregate, into a string column; ROUND or CAST it", selected.output.Name))
	}
	if isComputedDecimal(binder.ctx, selected.value) {
		binder.quotients.Add(selected.output.slot)
	}
}

// checkSubqueryScale rejects, as the value of a string column, a decimal that a scalar subquery has computed and padded.
func checkSubqueryScale(ctx *sql.Context, value sql.Expression) {
	isComputedBySubquery := func(ctx *sql.Context, node sql.Expression) bool {
		leaf, isSubquery := node.(*scalarSubquery)
		if !isSubquery || !types.IsDecimal(leaf.Type(ctx)) {
			return false
		}
		body, isBlock := leaf.body.(*block)
		return !isBlock || body.items[leaf.columnIndex].value != nil && body.items[leaf.columnIndex].roundedSlot == 0 && !isExplicitlyRounded(body.items[leaf.columnIndex].value)
	}
	if types.IsDecimal(value.Type(ctx)) && !isExplicitlyRounded(value) && transform.InspectExpr(ctx, value, isComputedBySubquery) {
		checkError(sqlerror.NewNotSupported("storing a DECIMAL that a subquery computes in a string column; ROUND or CAST it"))
	}
}

// convertOutput returns a column of query in another type. It converts a quotient inside the query, and so returned, which is nil or the result of findReturnedValue.
func (layout *rowLayout) convertOutput(query *boundQuery, index int, returned sql.Expression, convert func(sql.Expression) sql.Expression) sql.Expression {
	output, unrounded := query.outputs[index], returned
	converted := convert(output.makeField())
	wider, isDecimal := converted.Type(layout.ctx).(sql.DecimalType)
	if !layout.quotients.Contains(output.slot) && returned == nil || isDecimal && wider.Scale() == output.Type.(sql.DecimalType).Scale() {
		return converted
	}
	body, isBlock := query.body.(*block)
	if isBlock && !body.isDistinct && len(body.windows) == 0 && body.items[index].value != nil && !findSlots(body.items[index].value).Intersects(layout.quotients) {
		unrounded = body.items[index].value
	}
	if unrounded != nil {
		added := &item{value: convert(unrounded), stage: afterLimit}
		added.output = layout.addColumnFor(output.Name, added.value)
		body.items, query.outputs[index] = append(body.items, added), added.output
		return added.output.makeField()
	}
	if !types.IsInteger(converted.Type(layout.ctx)) && (!isDecimal || wider.Scale() > output.Type.(sql.DecimalType).Scale()) {
		checkError(sqlerror.NewNotSupported("converting the quotient %s to %s here; ROUND or CAST it", output.Name, converted.Type(layout.ctx)))
	}
	return converted
}

// keepQuotientDigits makes the output at index hold the digits of a quotient beyond the scale of its type.
func (subquery *subquery) keepQuotientDigits(binder *binder, index int) {
	output := subquery.outputs[index]
	body, isBlock := subquery.body.(*block)
	// MySQL removes the DISTINCT of a subquery after IN, ANY or ALL.
	if !isBlock || !binder.quotients.Contains(output.slot) || subquery.rowLimit != 0 && body.storesItems() {
		return
	}
	if hidden := binder.unroundedColumns[output]; hidden != nil && !body.isGrouped() {
		value := scalar.NewConversion(binder.ctx, hidden.makeField(), output.Type)
		output = binder.addColumnFor(output.Name, value)
		body.items[index], subquery.outputs[index], subquery.resultSlots[index] = &item{value: value, output: output, stage: afterLimit}, output, output.slot
	}
	body.items[index].value = scalar.NewUnrounded(body.items[index].value)
}

// readQuotient returns value, which reads the output at index, as an operand.
func (subquery *subquery) readQuotient(binder *binder, index int, value sql.Expression) sql.Expression {
	if output := subquery.outputs[index]; binder.quotients.Contains(output.slot) {
		return scalar.NewConversion(binder.ctx, value, output.Type)
	}
	return value
}

// storesItems reports whether MySQL writes the select list to a temporary table.
func (block *block) storesItems() bool {
	return block.isDistinct && (len(block.groupKeys) > 0 || !block.isGrouped())
}

// aggregatesInTemporaryTable reports whether MySQL, given no secondary index, keeps the state of each
// group in a table. Otherwise it reads or sorts the rows in the order of GROUP BY.
func (block *block) aggregatesInTemporaryTable() bool {
	if len(block.groupKeys) == 0 || block.rollup != nil || slices.ContainsFunc(block.aggregates, func(call *aggregate) bool {
		return call.isDistinct || call.name == "group_concat" || strings.HasPrefix(call.name, "json_")
	}) {
		return false
	}
	var constants sql.ColSet
	for _, conjunct := range block.from.conjuncts {
		if own, _ := conjunct.splitEquality(block.from.getSlots()); getFieldSlot(own) != 0 {
			constants.Add(getFieldSlot(own))
		}
	}
	var unordered sql.ColSet
	for _, key := range block.groupKeys {
		if !block.isConstantKey(key) {
			unordered.Add(getFieldSlot(key))
		}
	}
	unordered = unordered.Difference(constants)
	if len(block.from.sources) > 0 && block.from.sources[0].table != nil {
		first := block.from.sources[0]
		for _, index := range first.table.GetSchema().Columns.PkOrdinals {
			if current := first.columns[index].slot; !unordered.Contains(current) && !constants.Contains(current) {
				break
			}
			unordered.Remove(first.columns[index].slot)
		}
	}
	return !unordered.Empty()
}

// isConstantKey reports whether MySQL removes key from GROUP BY or ORDER BY.
func (block *block) isConstantKey(key sql.Expression) bool {
	for _, selected := range block.items {
		if selected.value != nil && selected.output.slot == getFieldSlot(key) {
			key = selected.value
		}
	}
	return findSlots(key).Empty() && !scalar.IsVolatile(nil, key)
}

// sortsInTemporaryTable reports whether MySQL writes the rows or the groups to a table in order to sort them.
func (block *block) sortsInTemporaryTable() bool {
	if len(block.groupKeys) > 0 {
		return !block.aggregatesInTemporaryTable() && !findKeySlots(block.order).SubsetOf(block.keySlots)
	}
	return len(block.order) > 0 && len(block.from.sources) > 1 && block.getOrderOn(block.from.sources[0].slots) == nil
}

// roundAggregates rounds the states and the results of the aggregates that MySQL stores.
func (block *block) roundAggregates() {
	storesStates := block.aggregatesInTemporaryTable()
	storesResults := len(block.groupKeys) > 0 && (len(block.windows) > 0 || !storesStates && block.sortsInTemporaryTable())
	for _, call := range block.aggregates {
		if call.function == nil {
			continue
		}
		if call.function.StartsWithFirstRow = storesStates; call.function.IsUnrounded {
			call.function.RoundsEachStep, call.function.IsUnrounded = storesStates, !storesResults
		}
	}
}

// addUnroundedColumns adds a hidden column for each quotient of a derived table, if MySQL merges the table
// into its query or pushes conditions into it.
func (binder *binder) addUnroundedColumns(table *source) *source {
	query := table.derived
	body, isBlock := query.body.(*block)
	if isBlock {
		isMergedAndRepeatable := isMerged(binder.ctx, body) && !query.isVolatile
		if binder.recordMergedItems(body, isMergedAndRepeatable); isMergedAndRepeatable {
			binder.addReturnedColumns(table)
		}
	}
	if !isBlock || !getSlots(query.outputs).Intersects(binder.quotients) || query.isVolatile || body.hasLimit && !body.hasImpliedLimit || len(body.windows) > 0 {
		return table
	}
	isMerged := isMerged(binder.ctx, body)
	if binder.unroundedColumns == nil {
		binder.unroundedColumns, binder.pushedColumns = map[*column]*column{}, map[*column]*column{}
	}
	for index, visible := range table.columns {
		selected := body.items[index]
		if !binder.quotients.Contains(visible.slot) {
			continue
		}
		added := &item{output: binder.unroundedColumns[query.outputs[index]], stage: afterLimit}
		if selected.value != nil {
			added.value, added.output = scalar.NewUnrounded(selected.value), binder.addColumnFor(visible.Name, selected.value)
		}
		switch {
		case added.output == nil, !isMerged && selected.value != nil && hasSubquery(binder.ctx, selected.value):
			// MySQL pushes no condition on a subquery's result.
			continue
		case !isMerged && (body.isGrouped() && !selected.hasAggregate || body.isDistinct):
			binder.pushedColumns[visible] = nil
			continue
		case isMerged:
			binder.unroundedColumns[visible], selected.value = added.output, scalar.NewBranchChecked(selected.value)
		default:
			binder.pushedColumns[visible] = added.output
		}
		body.items, query.outputs = append(body.items, added), append(query.outputs, added.output)
		table.slots.Add(added.output.slot)
	}
	return table
}

func (binder *binder) recordMergedItems(body *block, isMerged bool) {
	for _, selected := range body.items {
		if !isMerged {
			selected.value = scalar.NewPadded(selected.value)
			delete(binder.mergedItems, selected.output.slot)
		} else if selected.value != nil {
			binder.mergedItems[selected.output.slot] = selected.value
		}
	}
}

// isPushedDown reports whether MySQL moves conjunct into a derived table with a quotient.
func (binder *binder) isPushedDown(names *scope, conjunct *predicate) bool {
	if len(binder.pushedColumns) == 0 || names == nil || names.clause != whereClause && names.clause != onClause ||
		conjunct.hasSubquery || conjunct.isVolatile || !conjunct.slots.Intersects(binder.quotients) {
		return false
	}
	candidates := names.block.from.sources
	if names.clause == whereClause && conjunct.operands != nil {
		// The condition makes an outer join an inner one.
		candidates = names.tables
	}
	return slices.ContainsFunc(candidates, func(table *source) bool { return table.derived != nil && conjunct.slots.SubsetOf(table.slots) })
}

// isMerged reports whether MySQL merges a derived table into its query instead of materializing it.
func isMerged(ctx *sql.Context, body *block) bool {
	return body.isSelectProjectJoin() && len(body.from.sources) > 0 && !slices.ContainsFunc(body.items, func(selected *item) bool { return hasCorrelatedSubquery(ctx, selected) })
}

func hasSubquery(ctx *sql.Context, value sql.Expression) bool {
	return transform.InspectExpr(ctx, value, func(_ *sql.Context, node sql.Expression) bool {
		_, isSubquery := node.(accesspath.Subquery)
		return isSubquery
	})
}

func hasCorrelatedSubquery(ctx *sql.Context, selected *item) bool {
	return selected.value != nil && transform.InspectExpr(ctx, selected.value, func(_ *sql.Context, node sql.Expression) bool {
		inner, isSubquery := node.(accesspath.Subquery)
		return isSubquery && !inner.GetColumnIDs().Empty()
	})
}

// readUnroundedColumn returns the value of a column or an alias as an operand.
func (binder *binder) readUnroundedColumn(names *scope, visible *column) sql.Expression {
	hidden := binder.unroundedColumns[visible]
	if pushed, isPushed := binder.pushedColumns[visible]; isPushed && names.isPushedDown {
		if hidden = pushed; hidden == nil {
			checkError(sqlerror.NewNotSupported("a condition on the quotient %s after its DISTINCT or GROUP BY; ROUND the quotient", visible.Name))
		}
	}
	if hidden != nil {
		binder.references.Add(hidden.slot)
		return scalar.NewConversion(binder.ctx, hidden.makeField(), visible.Type)
	}
	if original := binder.mergedItems[visible.slot]; original != nil {
		merged := scalar.NewMergedValue(binder.ctx, visible.makeField(), original)
		if returned := binder.returnedColumns[visible]; returned != nil {
			binder.references.Add(returned.slot)
			if names.clause == whereClause || names.clause == onClause {
				return binder.readReturnedColumn(merged, visible, isNeverStored)
			}
			return binder.readReturnedColumn(merged, visible, names.block.mayStoreOperands)
		}
		return merged
	}
	if block := names.block; binder.volatileCount == 0 && (names.clause == havingClause || names.clause == orderClause) {
		for _, selected := range block.items {
			// MySQL evaluates the item again unless it has stored it.
			if selected.output == visible && selected.value != nil && !selected.hasWindow && (selected.hasAggregate || !block.isGrouped()) &&
				!block.storesItems() && len(block.windows) == 0 {
				if binder.quotients.Contains(visible.slot) || scalar.HasReturnedDigits(selected.value) {
					return selected.value
				}
				return scalar.NewMergedValue(binder.ctx, visible.makeField(), selected.value)
			}
		}
	}
	return visible.makeField()
}

// roundResultItems gives the decimals of the statement's select list the scale with which MySQL sends them.
func (binder *binder) roundResultItems(block *block, hasVariables bool) {
	storesAll, storesKeys := block.storesItems() || len(block.windows) > 0 || block.sortsInTemporaryTable(), block.aggregatesInTemporaryTable()
	for _, selected := range block.items {
		if (storesAll || storesKeys) && block.rollup == nil && block.isExtremumOfYear(selected.value) {
			// The column of a temporary table prints the year 0 as 0000.
			selected.output.Type = types.Year
		}
		switch {
		case block.isDistinct && !block.isGrouped() && len(block.from.sources) == 1 && binder.volatileCount == 0 && block.maySelectUniqueKey():
			// MySQL needs no temporary table if the items include a unique key.
			selected.value = scalar.NewPaddedAndChecked(selected.value)
		case storesAll || storesKeys && !selected.hasAggregate:
			selected.value = scalar.NewPadded(selected.value)
		case hasVariables:
			selected.value = scalar.NewUnrounded(selected.value)
		default:
			selected.value = scalar.NewBranchRounded(selected.value)
		}
		checkError(scalar.CheckResult(selected.value))
	}
}

// isExtremumOfYear reports whether value, which may be nil, is the result of MIN or MAX of a YEAR column.
func (block *block) isExtremumOfYear(value sql.Expression) bool {
	return value != nil && slices.ContainsFunc(block.aggregates, func(call *aggregate) bool {
		return (call.name == "min" || call.name == "max") && getFieldSlot(call.arguments[0]) != 0 && call.arguments[0].Type(nil) == types.Year &&
			getFieldSlot(value) == call.output.slot
	})
}

// isComputedDecimal reports whether value may have more or fewer fractional digits than its type.
func isComputedDecimal(ctx *sql.Context, value sql.Expression) bool {
	_, isCall := value.(sql.FunctionExpression)
	return isCall && types.IsDecimal(value.Type(ctx))
}

// roundToType returns value as a temporary table holds it.
func roundToType(ctx *sql.Context, value sql.Expression) sql.Expression {
	if !isComputedDecimal(ctx, value) {
		return value
	}
	return roundToScale(ctx, value, getScale(ctx, value))
}

func getScale(ctx *sql.Context, value sql.Expression) uint8 {
	return value.Type(ctx).(sql.DecimalType).Scale()
}

func roundToScale(ctx *sql.Context, value sql.Expression, scale uint8) sql.Expression {
	return bindCall(ctx, "round", value, expression.NewLiteral(int64(scale), types.Int64))
}
