package query

// If MySQL groups in a temporary table, some references of a subquery read the row of another group. Those are rejected.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/sqlerror"
)

// isStaleReference reports whether found, a column of the enclosing scope outer that is written in origin, is such a reference:
// a column in an aggregate of a subquery of HAVING, or the alias of an aggregate in the HAVING of a subquery of another clause.
func isStaleReference(outer, origin *scope, found *column) bool {
	if !outer.isAfterGrouping() {
		return false
	} else if outer.clause == havingClause {
		return origin.isInAggregate && outer.block.from.getSlots().Contains(found.slot)
	}
	return origin.clause == havingClause && slices.ContainsFunc(outer.block.items, func(selected *item) bool { return selected.output == found && selected.hasAggregate })
}

// checkStaleReference rejects the block's staleReference unless MySQL can read the groups in order.
func (block *block) checkStaleReference() {
	if block.staleReference == "" {
		return
	}
	keySlots, usesTemporaryTable := block.keySlots, block.aggregatesInTemporaryTable()
	if block.isDistinct && !block.isGrouped() {
		keySlots, usesTemporaryTable = sql.ColSet{}, !block.maySelectUniqueKey()
		for _, selected := range block.items {
			if selected.value == nil || !findSlots(selected.value).Empty() {
				keySlots.Add(selected.output.slot)
			}
		}
	}
	if usesTemporaryTable && !slices.ContainsFunc(block.from.sources, func(table *source) bool { return table.hasKeyPrefix(keySlots, findConstantSlots(block, table)) }) {
		checkError(sqlerror.NewNotSupported("a subquery with HAVING or an aggregate that reads %s of a group, for which MySQL takes another group's value; group in a derived table", block.staleReference))
	}
}

// hasKeyPrefix reports whether a declared key of table starts with slots, apart from constantSlots.
func (table *source) hasKeyPrefix(slots, constantSlots sql.ColSet) bool {
	return table.table != nil && slices.ContainsFunc(table.table.GetSchema().GetDeclaredKeys(), func(key *accesspath.Key) bool {
		remaining := slots.Difference(constantSlots)
		for _, part := range key.Parts {
			current := table.getPartSlot(part)
			if !part.IsWholeColumn() || !remaining.Contains(current) && !constantSlots.Contains(current) {
				break
			}
			remaining.Remove(current)
		}
		return remaining.Empty()
	})
}
