package query

// MySQL sorts a TIMESTAMP by instants only while it reads the column from its table. A copy into a temporary table keeps just the local time.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
)

// selectWindowKeys makes each window of the block sort by local times, except those that share MySQL's first sort of one table.
func (block *block) selectWindowKeys(ctx *sql.Context) {
	if !slices.ContainsFunc(block.windows, func(call *windowCall) bool { return call.instantKeys != nil }) {
		return
	}
	dependencies := block.from.listJoinDependencies()
	tables := block.from.listVaryingTables(ctx, closeDependencies(sql.ColSet{}, dependencies))
	sortsTable := len(tables) == 1 && tables[0].table != nil && len(block.aggregates) == 0
	if sortsTable && block.isGrouped() {
		// MySQL omits a GROUP BY that has a unique key.
		sortsTable = getSlots(tables[0].columns).SubsetOf(closeDependencies(block.keySlots, dependencies))
	}
	firstSort := block.formatFirstWindowSort()
	for _, call := range block.windows {
		if !sortsTable || call.formatSort() != firstSort {
			call.instantKeys = nil
		}
	}
}

func (call *windowCall) formatSort() string {
	return formatList(slices.Concat(call.partition, call.order), ", ")
}

// formatFirstWindowSort returns formatSort of the window that MySQL evaluates first, or "" if it is only extended by an ORDER BY.
// The named windows that a call uses, even as a base, precede the others.
func (block *block) formatFirstWindowSort() string {
	for _, named := range block.namedWindows {
		calls, _ := partitionSlice(block.windows, func(call *windowCall) bool { return block.extendsWindow(call.baseWindow, named.Name) })
		if len(calls) == 0 {
			continue
		}
		orderLength := len(block.resolveWindow(*named, 0).OrderBy)
		if index := slices.IndexFunc(calls, func(call *windowCall) bool { return len(call.order) == orderLength }); index >= 0 {
			return calls[index].formatSort()
		}
		return ""
	}
	return block.windows[0].formatSort()
}

// extendsWindow reports whether name, which is empty or has passed resolveWindow, is base or refers to it.
func (block *block) extendsWindow(name, base ast.ColIdent) bool {
	for !name.IsEmpty() && !name.Equal(base) {
		name = block.namedWindows[slices.IndexFunc(block.namedWindows, func(named *ast.WindowDef) bool { return named.Name.Equal(name) })].NameRef
	}
	return !name.IsEmpty()
}

// listVaryingTables returns the tables of MySQL's join for group, with those of merged queries and of semi joins. It omits those whose columns are all in constantSlots.
func (group *joinGroup) listVaryingTables(ctx *sql.Context, constantSlots sql.ColSet) (tables []*source) {
	for _, member := range group.sources {
		switch {
		case member.group != nil:
			tables = append(tables, member.group.listVaryingTables(ctx, constantSlots)...)
		case member.isMerged:
			tables = append(tables, member.derived.body.(*block).from.listVaryingTables(ctx, constantSlots)...)
		case !getSlots(member.columns).SubsetOf(constantSlots) && !member.hasLimitOfOneRow():
			tables = append(tables, member)
		}
	}
	for _, conjunct := range group.conjuncts {
		if body := findSemiJoinedBlock(ctx, conjunct.Expression); body != nil && body.maySemiJoin() {
			var innerSlots sql.ColSet
			_, isAbsence := conjunct.Expression.(*absence)
			_, isNegated := conjunct.Expression.(*expression.Not)
			// No table of an anti join is constant.
			if !isAbsence && !isNegated && body.from.getReferences().Intersection(group.getSlots()).SubsetOf(constantSlots) {
				innerSlots = closeDependencies(innerSlots, body.from.listJoinDependencies())
			}
			tables = append(tables, body.from.listVaryingTables(ctx, innerSlots)...)
		}
	}
	return tables
}

// listJoinDependencies is appendDependencies with IN of one element as an equality.
func (group *joinGroup) listJoinDependencies() []dependency {
	extended := joinGroup{sources: group.sources, conjuncts: slices.Clone(group.conjuncts)}
	for _, conjunct := range group.conjuncts {
		if conjunct.operands == nil && scalar.IsEquality(conjunct.Expression) {
			extended.conjuncts = append(extended.conjuncts, &predicate{operands: conjunct.Children(), isEquality: true, isVolatile: conjunct.isVolatile})
		}
	}
	return extended.appendDependencies(nil, sql.ColSet{})
}

// maySemiJoin reports whether MySQL can join the block of IN or EXISTS. It first removes DISTINCT, a GROUP BY without aggregates, and a LIMIT that leaves the first row.
func (block *block) maySemiJoin() bool {
	return len(block.aggregates)+len(block.having)+len(block.windows) == 0 && block.rollup == nil && (!block.hasLimit || block.offset == 0 && block.limit > 0)
}

func (table *source) hasLimitOfOneRow() bool {
	if table.derived == nil || !table.dependencies.Empty() {
		return false
	}
	body, isBlock := table.derived.body.(*block)
	return isBlock && body.limit <= 1
}

// findSemiJoinedBlock returns the query of EXISTS, a correlated NOT EXISTS, IN, or NOT IN of operands that are never NULL. Otherwise it returns nil.
func findSemiJoinedBlock(ctx *sql.Context, condition sql.Expression) (body *block) {
	switch test := condition.(type) {
	case *existence:
		body, _ = test.body.(*block)
	case *absence:
		if !test.outerSlots.Empty() {
			body, _ = test.body.(*block)
		}
	case *membership:
		body, _ = test.body.(*block)
	case *expression.Not:
		if list, isList := test.Child.(*membership); isList && !slices.ContainsFunc(list.outputs, func(output *column) bool { return output.Nullable }) &&
			!slices.ContainsFunc(list.left, func(operand sql.Expression) bool { return operand.IsNullable(ctx) }) {
			body, _ = list.body.(*block)
		}
	}
	return body
}
