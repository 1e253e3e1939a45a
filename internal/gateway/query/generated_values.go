package query

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// countedRows tells inserter how many rows need an AUTO_INCREMENT value before it emits the first of them.
type countedRows struct {
	operator
	insertion *insertion
	inserter  *sqltable.Inserter
}

func (rows countedRows) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	live, values := makeSlotList(rows.insertion.live), rows.insertion.getValues(row)
	var buffered []sql.Row
	var memory sqlmemory.Reservation
	generatedCount := 0
	err := rows.operator.produceRows(ctx, row, func() error {
		if rows.inserter.NeedsGeneratedValue(ctx, values) {
			generatedCount++
		}
		if generatedCount == 0 {
			return emit()
		}
		if len(buffered) > 0 && rows.insertion.sharesInsertID {
			return sqlerror.NewNotSupported("LAST_INSERT_ID both in the rows and in the update of an upsert that generates ids; insert each row with its own statement")
		}
		buffered = append(buffered, live.saveRow(row))
		return memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(buffered[len(buffered)-1]))
	})
	if err == nil && rows.insertion.query != nil && rows.inserter.IsLargeInterval(generatedCount) {
		err = rows.checkConstraints(ctx, row, buffered)
	}
	rows.inserter.ExpectGeneratedValues(generatedCount)
	// The inserter charges each row that leaves the buffer.
	memory.ReleaseAll(ctx)
	for index := 0; index < len(buffered) && err == nil; index++ {
		live.restoreRow(row, buffered[index])
		buffered[index], err = nil, cmp.Or(emit(), ctx.Err())
	}
	return err
}

// checkConstraints finds the violations in buffered that no generated value affects, before the statement takes its values.
func (rows countedRows) checkConstraints(ctx *sql.Context, row sql.Row, buffered []sql.Row) error {
	live, checked := makeSlotList(rows.insertion.live), *rows.insertion.target
	generated := checked.columns[slices.IndexFunc(checked.columns, func(candidate *column) bool { return candidate.AutoIncrement })]
	checked.checks = nil
	for _, check := range rows.insertion.checks {
		if !findSlots(check.condition).Contains(generated.slot) {
			checked.checks = append(checked.checks, check)
		}
	}
	checkRow, newRows := checked.makeRowCheck(row), make([]sql.Row, len(buffered))
	for index, saved := range buffered {
		live.restoreRow(row, saved)
		if err := cmp.Or(checkRow(ctx), ctx.Err()); err != nil {
			return err
		}
		// The target has the first slots of the statement.
		newRows[index] = saved[:len(rows.insertion.getValues(row))]
	}
	if rows.inserter.SearchesDuplicates() {
		return nil
	}
	return rows.inserter.CheckDuplicates(ctx, newRows)
}
