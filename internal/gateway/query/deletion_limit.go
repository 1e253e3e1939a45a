package query

// If MySQL scans a key for a DELETE with a LIMIT, it skips a row that a cascade has deleted. If it has sorted the rows, it stops at that row.
// The declared keys decide between these here, and not the plan that runs.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/scalar"
)

// predictSort reports whether MySQL must sort the rows, because no key has their order.
// If one has, MySQL's statistics choose between that key and a sort, and a wrongly predicted sort would leave matching rows.
func (guard *cascadeGuard) predictSort() bool {
	constantSlots := findConstantSlots(guard.matches, guard.table.source)
	order, _ := partitionSlice(guard.matches.order, func(key sortKey) bool { return !constantSlots.Contains(getColumnSlot(key.value)) })
	keys, _ := partitionSlice(guard.table.table.GetSchema().GetDeclaredKeys(), func(key *accesspath.Key) bool { return !key.Descriptor.IsInvisible })
	return len(order) > 0 && !slices.ContainsFunc(keys, func(key *accesspath.Key) bool { return guard.hasOrder(key, order, constantSlots) })
}

// findConstantSlots returns the columns of table that the WHERE of matches equates with constants.
func findConstantSlots(matches *block, table *source) (slots sql.ColSet) {
	for _, conjunct := range matches.from.conjuncts {
		if own, _ := conjunct.splitEquality(table.slots); own != nil && getColumnSlot(own) != 0 {
			slots.Add(getColumnSlot(own))
		}
	}
	return slots
}

// getColumnSlot is getFieldSlot that also accepts the local time of a column.
func getColumnSlot(operand sql.Expression) slot { return getFieldSlot(scalar.RemoveLocalTime(operand)) }

// getPartSlot returns 0 for an expression.
func (guard *cascadeGuard) getPartSlot(part *rowcodec.KeyPart) slot {
	if part.IsExpression() {
		return 0
	}
	return guard.table.columns[part.Descriptor.ColumnIndex].slot
}

// hasOrder reports whether a scan of key in one of its directions returns the rows in order.
func (guard *cascadeGuard) hasOrder(key *accesspath.Key, order []sortKey, constantSlots sql.ColSet) bool {
	parts, _ := partitionSlice(key.Parts, func(part *rowcodec.KeyPart) bool {
		return part.IsExpression() || !constantSlots.Contains(guard.getPartSlot(part))
	})
	if len(parts) == 0 || len(parts) < len(order) {
		return len(parts) == 0
	}
	isReverse := parts[0].Descriptor.IsDescending != order[0].isDescending
	return slices.EqualFunc(parts[:len(order)], order, func(part *rowcodec.KeyPart, sorted sortKey) bool {
		return part.IsWholeColumn() && guard.getPartSlot(part) == getColumnSlot(sorted.value) && isReverse == (part.Descriptor.IsDescending != sorted.isDescending)
	})
}

// produceRows runs input, whose consumer deleteRow increments deletedCount unless the row is already deleted.
func (guard *cascadeGuard) produceRows(ctx *sql.Context, input operator, row sql.Row, deletedCount *uint64, deleteRow func() error) error {
	if guard == nil || !guard.mayReachDeletedRow {
		return input.produceRows(ctx, row, deleteRow)
	} else if guard.isSorted {
		return produceWhile(ctx, input, row, func() (bool, error) {
			previousCount := *deletedCount
			err := deleteRow()
			return *deletedCount > previousCount, err
		})
	}
	matches := guard.matches
	defer matches.setRowLimit(matches.limit)
	// A sort returns only its first rows, so it runs again if those do not suffice. The statement does not read its own writes.
	for rowLimit := matches.limit; ; {
		matches.setRowLimit(rowLimit)
		matches.limiter.count = noLimit
		var rowCount int64
		err := produceWhile(ctx, input, row, func() (bool, error) {
			rowCount++
			err := deleteRow()
			return *deletedCount < uint64(matches.limit), err
		})
		if err != nil || *deletedCount == uint64(matches.limit) || matches.sorter == nil || rowCount != rowLimit {
			return err
		}
		rowLimit *= 4
	}
}

// setRowLimit replaces the LIMIT of a planned block.
func (block *block) setRowLimit(rowLimit int64) {
	if block.limiter.count = rowLimit; block.sorter != nil {
		block.sorter.rowLimit = rowLimit
	}
}
