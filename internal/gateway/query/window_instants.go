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
	dependencies := block.from.listJoinDependencies(ctx)
	constantSlots := closeDependencies(sql.ColSet{}, dependencies)
	tables := block.from.listVaryingTables(ctx, constantSlots, false)
	isUncertain := len(block.from.listVaryingTables(ctx, constantSlots, true)) > 1
	sortsTable := len(tables) == 1 && tables[0].table != nil && len(block.aggregates) == 0
	if sortsTable && block.isGrouped() {
		// MySQL omits a GROUP BY that has a unique key.
		sortsTable = getSlots(tables[0].columns).SubsetOf(closeDependencies(block.keySlots, dependencies))
	}
	firstSort := block.formatFirstWindowSort()
	for _, call := range block.windows {
		if !sortsTable || call.formatSort() != firstSort {
			call.instantKeys = nil
		} else {
			call.hasUncertainOrder = isUncertain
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
// With isUpperBound, it omits none that MySQL treats as constant only in some forms: in an outer join, LATERAL, STRAIGHT_JOIN or a nested semi join.
func (group *joinGroup) listVaryingTables(ctx *sql.Context, constantSlots sql.ColSet, isUpperBound bool) (tables []*source) {
	var varyingSlots sql.ColSet
	for index, member := range group.sources {
		dependsOnVarying := member.dependencies.Intersects(varyingSlots)
		if member.group != nil && index > 0 && !member.dependencies.Intersects(group.getSlots()) {
			// An outer join whose ON reads no other table depends on the preceding one.
			dependsOnVarying = group.sources[index-1].slots.Intersects(varyingSlots)
		}
		if member.group != nil && !isUpperBound && len(tables) > 0 && slices.ContainsFunc(member.group.conjuncts, func(conjunct *predicate) bool { return conjunct.slots.Empty() }) {
			// MySQL removes the table if that condition is false.
			continue
		}
		mayVary := isUpperBound && (member.group != nil || !member.dependencies.Empty() || group.keepsOrder)
		var added []*source
		switch {
		case member.group != nil && (dependsOnVarying || mayVary):
			if added = member.group.listVaryingTables(ctx, sql.ColSet{}, isUpperBound); len(added) == 0 {
				added = []*source{member}
			}
		case member.group != nil:
			added = member.group.listVaryingTables(ctx, constantSlots, isUpperBound)
		case member.isMerged:
			added = member.derived.body.(*block).from.listVaryingTables(ctx, constantSlots, isUpperBound)
		case dependsOnVarying, mayVary, !getSlots(member.columns).SubsetOf(constantSlots) && !member.hasLimitOfOneRow():
			added = []*source{member}
		}
		if tables = append(tables, added...); len(added) > 0 {
			varyingSlots.UnionWith(member.slots)
		}
	}
	for _, conjunct := range group.conjuncts {
		if body := findSemiJoinedBlock(ctx, conjunct.Expression); body != nil && body.maySemiJoin() {
			var innerSlots sql.ColSet
			_, isAbsence := conjunct.Expression.(*absence)
			_, isNegated := conjunct.Expression.(*expression.Not)
			if isUpperBound && body.from.hasNestedQuery() {
				tables = append(tables, body.from.makeSource(semiJoin))
			}
			// No table of an anti join is constant.
			if !isAbsence && !isNegated {
				innerSlots = body.findConstantSemiJoinSlots(ctx, conjunct.Expression, group.getSlots().Difference(constantSlots))
			}
			tables = append(tables, body.from.listVaryingTables(ctx, innerSlots, isUpperBound)...)
		}
	}
	return tables
}

func (group *joinGroup) hasNestedQuery() bool {
	return slices.ContainsFunc(group.sources, func(member *source) bool { return member.table == nil }) ||
		slices.ContainsFunc(group.conjuncts, func(conjunct *predicate) bool { return conjunct.hasSubquery })
}

// findConstantSemiJoinSlots returns the slots of the block of test, an EXISTS or an IN, that the equalities without varyingSlots determine.
func (block *block) findConstantSemiJoinSlots(ctx *sql.Context, test sql.Expression, varyingSlots sql.ColSet) sql.ColSet {
	conjuncts := block.from.conjuncts
	if list, isList := test.(*membership); isList {
		conjuncts = slices.Concat(conjuncts, list.equalities)
	}
	conjuncts, _ = partitionSlice(conjuncts, func(conjunct *predicate) bool { return !conjunct.slots.Intersects(varyingSlots) })
	return closeDependencies(sql.ColSet{}, (&joinGroup{sources: block.from.sources, conjuncts: conjuncts}).listJoinDependencies(ctx))
}

// listJoinDependencies is appendDependencies with the conjuncts of scalar.ListEqualities.
func (group *joinGroup) listJoinDependencies(ctx *sql.Context) []dependency {
	extended := joinGroup{sources: group.sources, conjuncts: slices.Clone(group.conjuncts)}
	for _, conjunct := range group.conjuncts {
		if conjunct.operands != nil {
			continue
		}
		for _, operands := range scalar.ListEqualities(ctx, conjunct.Expression) {
			extended.conjuncts = append(extended.conjuncts, &predicate{operands: operands, isEquality: true, isVolatile: conjunct.isVolatile})
		}
	}
	return extended.appendDependencies(nil, sql.ColSet{})
}

// maySemiJoin reports whether MySQL can join the block of IN or EXISTS. It first removes DISTINCT, a GROUP BY without aggregates, and a literal LIMIT that leaves the first row.
func (block *block) maySemiJoin() bool {
	return len(block.aggregates)+len(block.having)+len(block.windows) == 0 && block.rollup == nil && (!block.hasLimit || block.offset == 0 && block.limit > 0 && !block.hasPreparedLimit)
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
