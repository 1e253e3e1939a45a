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

// deletionLimit is the LIMIT of a DELETE whose cascade may delete one of the rows within it.
type deletionLimit struct {
	matches *block
	// isSorted is the result of predictSort.
	isSorted bool
}

// newDeletionLimit returns nil if the LIMIT of matches, a query of table, needs no handling.
func newDeletionLimit(matches *block, table *source) *deletionLimit {
	if !matches.hasLimit || matches.limit <= 1 || len(table.table.GetSchema().Descriptor.ForeignKeys) == 0 {
		return nil
	}
	return &deletionLimit{matches, predictSort(matches, table)}
}

// predictSort reports whether MySQL must sort the rows, because no key has their order. Without a LIMIT, WHERE must also restrict that key.
// If one has, MySQL's statistics choose between that key and a sort, and a wrongly predicted sort would leave matching rows.
func predictSort(matches *block, table *source) bool {
	constantSlots := findConstantSlots(matches, table)
	order, _ := partitionSlice(matches.order, func(key sortKey) bool { return !constantSlots.Contains(getColumnSlot(key.value)) })
	keys, _ := partitionSlice(table.table.GetSchema().GetDeclaredKeys(), func(key *accesspath.Key) bool { return !key.Descriptor.IsInvisible })
	return len(order) > 0 && !slices.ContainsFunc(keys, func(key *accesspath.Key) bool {
		return table.hasOrder(key, order, constantSlots) && (matches.hasLimit || mayRestrictSlot(matches, table.getPartSlot(key.Parts[0])))
	})
}

// mayRestrictSlot reports false only if the WHERE of matches gives the column no range.
func mayRestrictSlot(matches *block, column slot) bool {
	return slices.ContainsFunc(matches.from.conjuncts, func(conjunct *predicate) bool {
		return !conjunct.hasSubquery && conjunct.slots.Contains(column) ||
			slices.ContainsFunc(conjunct.operands, func(operand sql.Expression) bool { return column != 0 && getColumnSlot(operand) == column })
	})
}

// findConstantSlots returns the columns of table that the WHERE of matches equates with constants.
func findConstantSlots(matches *block, table *source) (slots sql.ColSet) {
	for _, conjunct := range matches.from.conjuncts {
		if own, _ := conjunct.splitEquality(matches.from.getSlots()); own != nil && table.slots.Contains(getColumnSlot(own)) {
			slots.Add(getColumnSlot(own))
		}
	}
	return slots
}

// getColumnSlot is getFieldSlot that also accepts the local time of a column.
func getColumnSlot(operand sql.Expression) slot { return getFieldSlot(scalar.RemoveLocalTime(operand)) }

// getPartSlot returns 0 for an expression.
func (table *source) getPartSlot(part *rowcodec.KeyPart) slot {
	if part.IsExpression() {
		return 0
	}
	return table.columns[part.Descriptor.ColumnIndex].slot
}

// hasOrder reports whether a scan of key in one of its directions returns the rows in order.
func (table *source) hasOrder(key *accesspath.Key, order []sortKey, constantSlots sql.ColSet) bool {
	parts, _ := partitionSlice(key.Parts, func(part *rowcodec.KeyPart) bool {
		return part.IsExpression() || !constantSlots.Contains(table.getPartSlot(part))
	})
	if len(parts) == 0 || len(parts) < len(order) {
		return len(parts) == 0
	}
	isReverse := parts[0].Descriptor.IsDescending != order[0].isDescending
	return slices.EqualFunc(parts[:len(order)], order, func(part *rowcodec.KeyPart, sorted sortKey) bool {
		return part.IsWholeColumn() && table.getPartSlot(part) == getColumnSlot(sorted.value) && isReverse == (part.Descriptor.IsDescending != sorted.isDescending)
	})
}

// produceRows runs input, whose consumer deleteRow increments deletedCount unless the row is already deleted. limit may be nil.
func (limit *deletionLimit) produceRows(ctx *sql.Context, input operator, row sql.Row, deletedCount *uint64, deleteRow func() error) error {
	if limit == nil {
		return input.produceRows(ctx, row, deleteRow)
	} else if limit.isSorted {
		return produceWhile(ctx, input, row, func() (bool, error) {
			previousCount := *deletedCount
			err := deleteRow()
			return *deletedCount > previousCount, err
		})
	}
	matches := limit.matches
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
