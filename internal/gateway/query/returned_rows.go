package query

import "slices"

// RecordReturnedRows follows a query whose client has received rowCount rows. It tells each locked table of the outermost
// block, or of a derived table that is its only source, which of its columns the client now knows, provided that every row which was read of it is part of the result.
func (plan *Plan) RecordReturnedRows(rowCount int64) {
	body, isBlock := plan.query.body.(*block)
	for isBlock && !body.isGrouped() && len(body.from.sources) == 1 && body.from.sources[0].derived != nil {
		body, isBlock = body.from.sources[0].derived.body.(*block)
	}
	if !isBlock || body.isGrouped() || rowCount == 0 {
		return
	}
	for access := plan.planner.lastAccess; access != nil; access = access.previous {
		lockedCount := access.table.GetLookedUpRowCount()
		if lockedCount != 1 && (int64(lockedCount) != rowCount || len(body.from.sources) > 1) || !slices.Contains(body.from.sources, access.member) {
			continue
		}
		// A column that equals a constant is known without being selected.
		knownSlots := getSlots(plan.query.outputs)
		constants, _ := access.listEqualOperands()
		for _, operand := range constants {
			knownSlots.Add(getFieldSlot(operand))
		}
		var columnIndexes []int
		for index, column := range access.member.columns {
			if knownSlots.Contains(column.slot) {
				columnIndexes = append(columnIndexes, index)
			}
		}
		access.table.RecordReturnedColumns(columnIndexes)
	}
}
