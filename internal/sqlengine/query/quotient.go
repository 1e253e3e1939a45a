package query

// MySQL computes a division of exact numbers to more digits than its type has, and keeps them for the
// next operation unless its plan stores the value in a temporary table.

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/sqlengine/scalar"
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

// keepQuotientDigits lets the enclosing expression see the digits of a subquery's quotient beyond the scale of its type.
func (planner *planner) keepQuotientDigits(leaf *scalarSubquery) sql.Expression {
	output := leaf.outputs[leaf.columnIndex]
	inner, isBlock := leaf.body.(*block)
	if !isBlock || !planner.quotients.Contains(output.slot) {
		return leaf
	}
	selected := inner.items[leaf.columnIndex]
	selected.value = scalar.NewUnrounded(selected.value)
	return scalar.NewConversion(planner.ctx, leaf, output.Type)
}
