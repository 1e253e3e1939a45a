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
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// isQuotient reports whether value may have such digits.
func (planner *planner) isQuotient(value sql.Expression) bool {
	if call, isCall := value.(sql.FunctionExpression); isCall && (call.FunctionName() == "round" || call.FunctionName() == "truncate" || strings.HasPrefix(call.FunctionName(), "cast")) {
		return false
	}
	return types.IsDecimal(value.Type(planner.ctx)) && transform.InspectExpr(planner.ctx, value, func(_ *sql.Context, node sql.Expression) bool {
		if inner, isSubquery := node.(*scalarSubquery); isSubquery {
			return planner.quotients.Contains(inner.outputs[inner.columnIndex].slot)
		}
		call, isCall := node.(sql.FunctionExpression)
		return isCall && call.FunctionName() == "/" || planner.quotients.Contains(getFieldSlot(node))
	})
}

// convertOutput returns a column of query in another type. It converts a quotient inside the query.
func (planner *planner) convertOutput(query *boundQuery, index int, convert func(sql.Expression) sql.Expression) sql.Expression {
	output := query.outputs[index]
	converted := convert(output.makeField())
	wider, isDecimal := converted.Type(planner.ctx).(sql.DecimalType)
	if !planner.quotients.Contains(output.slot) || isDecimal && wider.Scale() == output.Type.(sql.DecimalType).Scale() {
		return converted
	}
	body, isBlock := query.body.(*block)
	if isBlock && !body.isDistinct && len(body.windows) == 0 && body.items[index].value != nil && !findSlots(body.items[index].value).Intersects(planner.quotients) {
		added := &item{value: convert(body.items[index].value), stage: afterLimit}
		added.output = planner.addColumnFor(output.Name, added.value)
		body.items, query.outputs[index] = append(body.items, added), added.output
		return added.output.makeField()
	}
	if !types.IsInteger(converted.Type(planner.ctx)) && (!isDecimal || wider.Scale() > output.Type.(sql.DecimalType).Scale()) {
		checkError(sqlerror.NewNotSupported("converting the quotient %s to %s here; ROUND or CAST it", output.Name, converted.Type(planner.ctx)))
	}
	return converted
}

// bindAverage returns AVG of exact numbers as their SUM divided by their COUNT.
func (planner *planner) bindAverage(names *scope, average *aggregate, isDistinct bool) sql.Expression {
	makeCall := func(name string) ast.Expr {
		return &ast.FuncExpr{Name: ast.NewColIdent(name), Distinct: isDistinct, Exprs: ast.SelectExprs{&ast.AliasedExpr{Expr: InjectExpression(average.arguments[0])}}}
	}
	return planner.bindExpression(names, &ast.BinaryExpr{Left: makeCall("sum"), Operator: ast.DivStr, Right: makeCall("count")})
}

// keepQuotientDigits lets value, which reads the output at index, see the digits of a quotient beyond the scale of its type.
func (subquery *subquery) keepQuotientDigits(index int, value sql.Expression) sql.Expression {
	output := subquery.outputs[index]
	inner, isBlock := subquery.body.(*block)
	if !isBlock || !subquery.planner.quotients.Contains(output.slot) {
		return value
	}
	selected := inner.items[index]
	selected.value = scalar.NewUnrounded(selected.value)
	return scalar.NewConversion(subquery.planner.ctx, value, output.Type)
}

// markQuotientSum lists the output at index among the quotients if it reads a SUM of them.
func (subquery *subquery) markQuotientSum(index int) {
	planner, output := subquery.planner, subquery.outputs[index]
	body, isBlock := subquery.body.(*block)
	if isBlock && slices.ContainsFunc(body.aggregates, func(call *aggregate) bool {
		value := body.items[index].value
		return call.name == "sum" && value != nil && types.IsDecimal(output.Type) && planner.isQuotient(call.arguments[0]) && findSlots(value).Contains(call.output.slot)
	}) {
		planner.quotients.Add(output.slot)
	}
}

// restoreQuotientDigits computes the output at index from unrounded values, if hasLostQuotientDigits holds
// and no GROUP BY or window stores them.
func (subquery *subquery) restoreQuotientDigits(index int) {
	planner, output := subquery.planner, subquery.outputs[index]
	body, isBlock := subquery.body.(*block)
	if !isBlock || len(body.groupKeys)+len(body.windows) > 0 || !subquery.hasLostQuotientDigits(index) {
		return
	}
	if hidden := planner.unroundedColumns[output]; hidden != nil {
		if !body.isGrouped() {
			value := scalar.NewConversion(planner.ctx, hidden.makeField(), output.Type)
			output = planner.addColumnFor(output.Name, value)
			body.items[index], subquery.outputs[index], subquery.resultSlots[index] = &item{value: value, output: output, stage: afterLimit}, output, output.slot
		}
		return
	}
	selected := body.items[index]
	extremum := *body.aggregates[slices.IndexFunc(body.aggregates, func(call *aggregate) bool { return call.output.slot == getFieldSlot(selected.value) })]
	function := requireValue(scalar.NewCall(planner.ctx, extremum.name, extremum.arguments...)).(*scalar.Aggregate)
	function.IsUnrounded, extremum.output = true, planner.addColumn(*extremum.output.Column)
	extremum.newAccumulator = func(ctx *sql.Context, _ *sqlmemory.Reservation) (accumulator, error) { return function.NewBuffer(ctx) }
	body.aggregates, selected.value = append(body.aggregates, &extremum), scalar.NewConversion(planner.ctx, extremum.output.makeField(), output.Type)
	planner.quotients.Add(output.slot)
}

// addUnroundedColumns adds a hidden column for each quotient of a derived table that MySQL merges into its query.
func (planner *planner) addUnroundedColumns(table *source) *source {
	query := table.derived
	body, isBlock := query.body.(*block)
	if !isBlock || !getSlots(query.outputs).Intersects(planner.quotients) || !body.isSelectProjectJoin() || len(body.from.sources) == 0 ||
		query.isVolatile || slices.ContainsFunc(body.items, planner.hasCorrelatedSubquery) {
		return table
	}
	for index, visible := range table.columns {
		if !planner.quotients.Contains(visible.slot) {
			continue
		}
		added := &item{output: planner.unroundedColumns[query.outputs[index]], stage: afterLimit}
		if value := body.items[index].value; value != nil {
			added.value, added.output = scalar.NewUnrounded(value), planner.addColumnFor(visible.Name, value)
		}
		if added.output != nil {
			body.items, query.outputs = append(body.items, added), append(query.outputs, added.output)
			table.slots.Add(added.output.slot)
			if planner.unroundedColumns == nil {
				planner.unroundedColumns = map[*column]*column{}
			}
			planner.unroundedColumns[visible] = added.output
		}
	}
	return table
}

func (planner *planner) hasCorrelatedSubquery(selected *item) bool {
	return selected.value != nil && transform.InspectExpr(planner.ctx, selected.value, func(_ *sql.Context, node sql.Expression) bool {
		inner, isSubquery := node.(accesspath.Subquery)
		return isSubquery && !inner.GetColumnIDs().Empty()
	})
}

func (planner *planner) hasUnroundedColumn(visible *column) bool {
	return planner.unroundedColumns[visible] != nil
}

// readUnroundedColumn returns the value of a column as an operand.
func (planner *planner) readUnroundedColumn(visible *column) sql.Expression {
	hidden := planner.unroundedColumns[visible]
	if hidden == nil {
		return visible.makeField()
	}
	planner.references.Add(hidden.slot)
	return scalar.NewConversion(planner.ctx, hidden.makeField(), visible.Type)
}

// hasLostQuotientDigits reports whether a subquery rounds an output whose digits MySQL passes on: a
// quotient of a merged derived table, or the MIN or MAX of any quotient without GROUP BY.
func (subquery *subquery) hasLostQuotientDigits(index int) bool {
	body, isBlock := subquery.body.(*block)
	return subquery.planner.hasUnroundedColumn(subquery.outputs[index]) || isBlock && subquery.planner.isRoundedExtremum(body, body.items[index].value)
}

// isRoundedExtremum reports whether value is the MIN or MAX of a quotient in body, without GROUP BY.
func (planner *planner) isRoundedExtremum(body *block, value sql.Expression) bool {
	return body != nil && len(body.groupKeys) == 0 && slices.ContainsFunc(body.aggregates, func(call *aggregate) bool {
		return (call.name == "min" || call.name == "max") && call.output.slot == getFieldSlot(value) && planner.isQuotient(call.arguments[0])
	})
}

// roundQuotient rounds value to the scale of its type if it is a quotient.
func (planner *planner) roundQuotient(value sql.Expression) sql.Expression {
	if !planner.isQuotient(value) {
		return value
	}
	scale := expression.NewLiteral(int64(value.Type(planner.ctx).(sql.DecimalType).Scale()), types.Int64)
	return requireValue(scalar.NewCall(planner.ctx, "round", value, scale))
}

// roundComparedQuotients rounds each of values whose element of others has lost the digits of a quotient,
// if either is a subquery.
func (planner *planner) roundComparedQuotients(names *scope, values, others []sql.Expression) {
	for index, other := range others {
		if leaf := findScalarSubquery(other); leaf != nil && leaf.hasLostQuotientDigits(leaf.columnIndex) ||
			names != nil && findScalarSubquery(values[index]) != nil && planner.isRoundedExtremum(names.block, other) {
			values[index] = planner.roundQuotient(values[index])
		}
	}
}

// findScalarSubquery returns nil unless value is a subquery or the conversion of one.
func findScalarSubquery(value sql.Expression) *scalarSubquery {
	if call, isCall := value.(sql.FunctionExpression); isCall && call.FunctionName() == "conversion" {
		value = call.Children()[0]
	}
	leaf, _ := value.(*scalarSubquery)
	return leaf
}

// roundToBranchScales applies scalar.NewBranchRounded to the items that MySQL sends without a temporary table.
func (block *block) roundToBranchScales() {
	if block.isDistinct || len(block.groupKeys)+len(block.windows) > 0 || len(block.order) > 0 && len(block.from.sources) > 1 {
		return
	}
	for _, selected := range block.items {
		selected.value = scalar.NewBranchRounded(selected.value)
	}
}
