package query

// These checks reject the queries for which MySQL's result contradicts that of an equivalent query.

import (
	"slices"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// checkStoredItems applies scalar.NewStoredValue where MySQL may write the select list to a temporary table.
func checkStoredItems(ctx *sql.Context, block *block, isNested bool) {
	storesAggregates := isNested || block.isDistinct || len(block.windows) > 0
	if !storesAggregates && len(block.groupKeys) == 0 && (len(block.order) == 0 || len(block.from.sources) < 2) {
		return
	}
	aggregates := slices.Clone(block.aggregates)
	for _, call := range block.windows {
		if call.name == "avg" {
			aggregates = append(aggregates, call.aggregate)
		}
	}
	for _, selected := range block.items {
		for _, call := range aggregates {
			if storesAggregates && call.name == "avg" && selected.value != nil && findSlots(selected.value).Contains(call.output.slot) {
				selected.value = scalar.NewStoredQuotient(ctx, selected.value, call.arguments[0])
			}
		}
		selected.value = scalar.NewStoredValue(ctx, selected.value)
	}
}

// findSetOperation returns nil unless query is a set operation, with or without ORDER BY and LIMIT.
func (query *boundQuery) findSetOperation() *setOperation {
	// The table of bindOrderedResult has no name.
	if body, isBlock := query.body.(*block); isBlock && len(body.names.tables) == 1 && body.names.tables[0].name == "" {
		return body.names.tables[0].derived.findSetOperation()
	}
	operation, _ := query.body.(*setOperation)
	return operation
}

// findMatching is findSetOperation for one whose last operator is EXCEPT or INTERSECT.
func (query *boundQuery) findMatching() *setOperation {
	if operation := query.findSetOperation(); operation != nil && operation.operands[len(operation.operands)-1].kind != ast.UnionStr {
		return operation
	}
	return nil
}

// checkJoinedMatchings rejects an EXCEPT or an INTERSECT that MySQL knows to have at most one row. It finds no row in such a table if it joins it.
func checkJoinedMatchings(ctx *sql.Context, block *block) {
	for _, table := range block.names.tables {
		if table.derived != nil && len(block.names.tables) > 1 && table.derived.findMatching() != nil && hasOneRow(ctx, table.derived) {
			checkError(sqlerror.NewNotSupported("a join with %s, an EXCEPT or INTERSECT of one row; use EXISTS or NOT EXISTS", table.name))
		}
	}
}

// hasOneRow reports whether MySQL may derive that query has at most one row. It ignores which columns are unique.
func hasOneRow(ctx *sql.Context, query *boundQuery) (hasOne bool) {
	if operation := query.findMatching(); operation != nil {
		for index, operand := range operation.operands {
			if operand.kind != ast.ExceptStr {
				hasOne = (index == 0 || operand.kind == ast.IntersectStr) && (hasOne || hasOneRow(ctx, operand.boundQuery))
			}
		}
	}
	body, isBlock := query.body.(*block)
	return hasOne || isBlock && (len(body.from.sources) == 0 || body.limit <= 1 || body.isGrouped() && len(body.groupKeys) == 0 ||
		slices.ContainsFunc(body.from.conjuncts, func(conjunct *predicate) bool {
			own, _ := conjunct.splitEquality(body.from.getSlots())
			return own != nil && !own.IsNullable(ctx)
		}))
}

// checkSimilarKeys rejects two keys of GROUP BY of which MySQL keeps one, because it compares their literals under a collation.
func checkSimilarKeys(ctx *sql.Context, block *block) {
	var keys []sql.Expression
	for _, key := range block.groupKeys {
		for _, selected := range block.items {
			if selected.value != nil && selected.output.slot == getFieldSlot(key) {
				key = selected.value
			}
		}
		if slices.ContainsFunc(keys, func(earlier sql.Expression) bool { return scalar.DifferOnlyInSpelling(ctx, earlier, key) }) {
			checkError(sqlerror.NewNotSupported("GROUP BY on %s and on the same expression with another spelling of a literal; write that in hexadecimal", key))
		}
		checkError(ctx.Err())
		keys = append(keys, key)
	}
}

// checkRowOrdering rejects (a.x, b.y) > (...) where an outer join may make only b.y NULL. MySQL assumes
// that such a comparison is never true, and drops the rows without a match.
func checkRowOrdering(ctx *sql.Context, names *scope, syntax *ast.ComparisonExpr) {
	if names == nil || names.clause != whereClause && names.clause != onClause || syntax.Operator == ast.EqualStr || negatedComparisons[syntax.Operator] == "" {
		return
	}
	for _, operand := range []ast.Expr{syntax.Left, syntax.Right} {
		var slots sql.ColSet
		elements, _ := removeParentheses(operand).(ast.ValTuple)
		for _, element := range elements {
			if name, isName := element.(*ast.ColName); isName {
				current := getSlots(names.findCandidates(name))
				if names.block.from.extendsSeparately(current, slots) || syntax.Operator == ast.NotEqualStr && names.block.from.extendsSeparately(slots, current) {
					checkError(sqlerror.NewNotSupported("comparing the row %s, which spans an outer join; compare its elements", ast.String(operand)))
				}
				slots.UnionWith(current)
			}
		}
	}
}

// extendsSeparately reports whether an outer join may set one of slots to NULL, but not all of otherSlots.
func (group *joinGroup) extendsSeparately(slots, otherSlots sql.ColSet) bool {
	return slices.ContainsFunc(group.sources, func(member *source) bool {
		return member.kind == outerJoin && member.slots.Intersects(slots) && (!otherSlots.SubsetOf(member.slots) || member.group.extendsSeparately(slots, otherSlots))
	})
}

// checkYearWidth rejects a column with a year and a TINYINT, to which MySQL gives the latter type.
func (operation *setOperation) checkYearWidth(index int) {
	hasYear, hasByte := false, false
	for _, operand := range operation.operands {
		wireType := operand.outputs[index].Type.Type()
		hasYear, hasByte = hasYear || wireType == sqltypes.Year, hasByte || wireType == sqltypes.Int8 || wireType == sqltypes.Uint8
		if body, isBlock := operand.body.(*block); isBlock {
			call, isCall := body.items[index].value.(sql.FunctionExpression)
			hasYear = hasYear || isCall && call.FunctionName() == "year"
		}
	}
	if hasYear && hasByte {
		checkError(sqlerror.NewNotSupported("a set operation of a year and a TINYINT in column %d; CAST both to SIGNED", index+1))
	}
}
