package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// checkSeededRandom schedules the items with RAND(seed), and rejects that call where MySQL draws another count of numbers. It evaluates conjuncts in their written order, and an alias again for HAVING.
func checkSeededRandom(ctx *sql.Context, block *block) {
	isSeeded := func(conjunct *predicate) bool { return scalar.HasSeededRandom(ctx, conjunct.Expression) }
	for _, conjuncts := range [][]*predicate{block.from.conjuncts, block.having} {
		if index := slices.IndexFunc(conjuncts, isSeeded); 0 <= index && index < len(conjuncts)-1 {
			checkError(sqlerror.NewNotSupported("RAND with a seed before another condition; write it last"))
		}
	}
	if len(block.names.tables) > 1 && hasSeededCondition(ctx, &block.from) {
		checkError(sqlerror.NewNotSupported("RAND with a seed in a condition of a join; use CRC32 of a seed and a key"))
	}
	if hasSeededOrder(ctx, block) && (block.isDistinct || slices.ContainsFunc(block.names.tables, func(table *source) bool {
		return containsMergedBlock(table, hasOrder)
	})) {
		checkError(sqlerror.NewNotSupported("ORDER BY RAND with a seed after DISTINCT or another ORDER BY; use a derived table with a LIMIT"))
	}
	for _, table := range block.names.tables {
		checkDerivedSeededRandom(ctx, block, table)
	}
	seeded, _ := partitionSlice(block.items, func(selected *item) bool { return selected.value != nil && scalar.HasSeededRandom(ctx, selected.value) })
	if len(seeded) == 0 {
		return
	} else if len(block.having)+len(block.windows)+len(block.groupKeys) > 0 || block.isDistinct {
		checkError(sqlerror.NewNotSupported("RAND with a seed in the select list of a query with DISTINCT, GROUP BY, HAVING or a window; use a derived table with a LIMIT"))
	}
	// MySQL then computes the whole select list before it sorts.
	sortsByRandom := slices.ContainsFunc(block.order, func(key sortKey) bool {
		return scalar.IsVolatile(ctx, key.value) || slices.ContainsFunc(block.items, func(selected *item) bool {
			return selected.value != nil && selected.output.slot == getFieldSlot(key.value) && scalar.IsVolatile(ctx, selected.value)
		})
	})
	for index := 0; index < len(seeded) && sortsByRandom; index++ {
		block.scheduleItem(seeded[index], beforeSorting)
	}
}

// checkDerivedSeededRandom takes one of the tables of outer. MySQL evaluates the conditions of outer before those of a derived table or a view,
// if it merges that or pushes them into it, and draws a number for each reference to a merged column.
func checkDerivedSeededRandom(ctx *sql.Context, outer *block, table *source) {
	hasCondition := func(body *block) bool { return hasSeededCondition(ctx, &body.from) }
	hasItem := func(body *block) bool { return hasSeededItem(ctx, body) }
	readsMergedItem := func(body *block) bool {
		return slices.ContainsFunc(body.names.tables, func(inner *source) bool { return containsMergedBlock(inner, hasItem) })
	}
	isFiltered := outer.from.getReferences().Intersects(table.slots) || len(outer.having) > 0
	if table.isMerged {
		isFiltered = outer.hasJoinOrCondition() || len(outer.having) > 0
	}
	if isFiltered && (containsOpenBlock(table, hasCondition) || containsOpenBlock(table, readsMergedItem)) ||
		table.hasMergedCalls && !outer.copiesColumns() && containsMergedBlock(table, hasItem) {
		checkError(sqlerror.NewNotSupported("RAND with a seed in %s, a derived table or a view that MySQL combines with this query; add a LIMIT to it", table.name))
	} else if hasCondition(outer) && (containsMergedBlock(table, (*block).hasJoinOrCondition) || containsMergedBlock(table, hasOrder)) {
		checkError(sqlerror.NewNotSupported("RAND with a seed in a condition on %s, which has a join, a condition or an order of its own; add a LIMIT to it", table.name))
	}
}

func (block *block) hasJoinOrCondition() bool {
	return len(block.names.tables) > 1 || len(block.from.conjuncts) > 0
}

// copiesColumns reports whether the block reads each column of its rows at most once, and only to return it.
func (block *block) copiesColumns() bool {
	var slots sql.ColSet
	for _, selected := range block.items {
		if selected.value != nil || slots.Contains(selected.output.slot) {
			return false
		}
		slots.Add(selected.output.slot)
	}
	return !block.hasJoinOrCondition() && !block.isGrouped() && !block.isDistinct && block.offset == 0 && len(block.order)+len(block.having)+len(block.windows) == 0
}

// containsMergedBlock reports whether matches holds for the query of table, or of a table in that, which MySQL merges.
func containsMergedBlock(table *source, matches func(*block) bool) bool {
	if !table.isMerged {
		return false
	}
	body := table.derived.body.(*block)
	return matches(body) || slices.ContainsFunc(body.names.tables, func(inner *source) bool { return containsMergedBlock(inner, matches) })
}

// containsOpenBlock reports whether matches holds for a SELECT in table that no LIMIT separates from the conditions on table.
func containsOpenBlock(table *source, matches func(*block) bool) bool {
	if table.derived == nil {
		return false
	}
	switch body := table.derived.body.(type) {
	case *block:
		return (!body.hasLimit || body.hasImpliedLimit) &&
			(matches(body) || slices.ContainsFunc(body.names.tables, func(inner *source) bool { return containsOpenBlock(inner, matches) }))
	case *setOperation:
		return slices.ContainsFunc(body.operands, func(operand setOperand) bool { return containsOpenBlock(&source{derived: operand.boundQuery}, matches) })
	}
	return false
}

func hasOrder(body *block) bool { return len(body.order) > 0 }

func hasSeededOrder(ctx *sql.Context, body *block) bool {
	return slices.ContainsFunc(body.order, func(key sortKey) bool { return scalar.HasSeededRandom(ctx, key.value) })
}

func hasSeededItem(ctx *sql.Context, body *block) bool {
	return slices.ContainsFunc(body.items, func(selected *item) bool { return selected.value != nil && scalar.HasSeededRandom(ctx, selected.value) })
}

// checkRepeatedSeededRandom takes a table of a subquery. MySQL's plan decides whether each run of that draws further numbers for a merged table.
func checkRepeatedSeededRandom(ctx *sql.Context, table *source) {
	if containsMergedBlock(table, func(body *block) bool { return hasSeededCondition(ctx, &body.from) || hasSeededItem(ctx, body) }) {
		checkError(sqlerror.NewNotSupported("RAND with a seed in %s, a derived table or a view that MySQL merges into a subquery; add a LIMIT to it", table.name))
	}
}

// checkListedSeededRandom takes the subquery of IN, which MySQL may turn into a join or evaluate for each row.
func checkListedSeededRandom(ctx *sql.Context, list *boundQuery) {
	if body, isBlock := list.body.(*block); isBlock && list.isVolatile && body.isSelectProjectJoin() && hasSeededCondition(ctx, &body.from) {
		checkError(sqlerror.NewNotSupported("RAND with a seed in the condition of IN (SELECT ...); use a derived table with a LIMIT"))
	}
}

func hasSeededCondition(ctx *sql.Context, group *joinGroup) bool {
	return slices.ContainsFunc(group.conjuncts, func(conjunct *predicate) bool { return scalar.HasSeededRandom(ctx, conjunct.Expression) }) ||
		slices.ContainsFunc(group.sources, func(member *source) bool { return member.group != nil && hasSeededCondition(ctx, member.group) })
}
