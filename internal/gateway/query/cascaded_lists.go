package query

// In a write with ORDER BY or LIMIT, MySQL evaluates the list of IN again for each row of the target.
// A replay runs a list that it can neither expand nor filter by addListVisibility once for each state of the cascades.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accesspath"
)

// examinedRowCost is the share of maxGroupedReplayCost of each row that a run of such a list reads, perhaps by a lookup.
const examinedRowCost = 4

// repeatedList is the state of such a list.
type repeatedList struct {
	// rowIndex is the result of findRow for which the subquery has its rows.
	rowIndex int
	// examinedCount is the result of countExaminedRows at the start of that run.
	examinedCount int64
}

// bindList binds the subquery of IN, which sees the cascades if it is such a list.
// With checksFinalLists, it has its final state for each row, so that the statement fails if that changes its matches, unless recheckGroups accepts it.
// This does not apply to the lists of IN from which a row's own cascade normally removes it: a join, and a key of GROUP BY.
func (binder *binder) bindList(names *scope, test *anyComparison, syntax *ast.Subquery, isConjunct, isNegated bool) *subquery {
	list, replay := binder.bindSubquery(names, syntax, 0), binder.replay
	if binder.subqueryDepth > 0 || !binder.isReplaying(0) || names.clause != whereClause || !list.outerSlots.Empty() ||
		!replay.watcher.matches.hasLimit && len(replay.watcher.matches.order) == 0 {
		return list
	}
	body, isBlock := list.body.(*block)
	if !isBlock || body.readsKeyExtremum() {
		return list
	}
	if replay.watcher.checksFinalLists {
		if !body.isSelectProjectJoin() && (isNegated || !selectsGroupKey(syntax.Select)) {
			if isConjunct && binder.selectUnchangedGroups(names, test, list, body) {
				return list
			}
			replay.bindsFinalState = true
			binder.addQueryVisibility(list.boundQuery)
			replay.bindsFinalState = false
		}
		return list
	}
	replay.isInRepeatedQuery = true
	list = binder.bindSubquery(names, syntax, 0)
	replay.isInRepeatedQuery = false
	// The list reads the target already if a subquery in it sees cascades.
	if !list.outerSlots.Empty() || (!body.isSelectProjectJoin() || body.from.hasOuterJoin()) && binder.addQueryVisibility(list.boundQuery) {
		binder.references.UnionWith(replay.targetSlots)
		list.repeated, list.inputSlots, replay.expandsGroups, replay.watcher.hasRepeatedList = &repeatedList{}, nil, true, true
	}
	return list
}

// readsKeyExtremum reports whether the block is MIN or MAX of a column that MySQL reads from a key once, before any write.
func (block *block) readsKeyExtremum() bool {
	if len(block.groupKeys) > 0 || len(block.aggregates) == 0 || len(block.from.sources) != 1 || block.from.sources[0].table == nil ||
		slices.ContainsFunc(block.from.conjuncts, func(conjunct *predicate) bool { return conjunct.hasSubquery }) {
		return false
	}
	table, constantSlots := block.from.sources[0], findConstantSlots(block, block.from.sources[0])
	return !slices.ContainsFunc(block.aggregates, func(call *aggregate) bool {
		return call.name != "min" && call.name != "max" || !slices.ContainsFunc(table.table.GetSchema().GetDeclaredKeys(), func(key *accesspath.Key) bool {
			var keySlots sql.ColSet
			for _, part := range key.Parts {
				keySlots.Add(table.getPartSlot(part))
			}
			return table.hasOrder(key, []sortKey{{value: call.arguments[0]}}, constantSlots) && block.from.getReferences().SubsetOf(keySlots)
		})
	})
}

func selectsGroupKey(syntax ast.SelectStatement) bool {
	if enclosed, isEnclosed := syntax.(*ast.ParenSelect); isEnclosed {
		return selectsGroupKey(enclosed.Select)
	}
	query, isSelect := syntax.(*ast.Select)
	return isSelect && findSelectedGroupKey(query) != nil
}

// hasOuterJoin includes the merged views of group.
func (group *joinGroup) hasOuterJoin() bool {
	return slices.ContainsFunc(group.sources, func(member *source) bool {
		return member.group != nil || member.isMerged && member.derived.body.(*block).from.hasOuterJoin()
	})
}

// discardStaleRows discards the rows of a repeated list unless they are those for the target's row.
func (subquery *subquery) discardStaleRows(ctx *sql.Context, row sql.Row) error {
	replay, state, cost := subquery.planner.replay, subquery.repeated, 1
	encoded, err := replay.watcher.keys.encodePosition(ctx, row)
	if err != nil {
		return err
	}
	if rowIndex, _ := replay.watcher.findRow(encoded); rowIndex != state.rowIndex {
		examinedCount := subquery.planner.countExaminedRows()
		if cost = groupedRunCost + examinedRowCost*int(examinedCount-state.examinedCount); cost*len(replay.watcher.rows) > maxGroupedReplayCost {
			// Each matched row needs another such run.
			return errReplayBudgetExceeded
		}
		subquery.inputs, *state = nil, repeatedList{rowIndex, examinedCount}
	}
	return replay.addCost(cost)
}

func (planner *planner) countExaminedRows() (rowCount int64) {
	for access := planner.lastAccess; access != nil; access = access.previous {
		rowCount += access.usage.examinedCount
	}
	return rowCount
}
