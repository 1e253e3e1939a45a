package query

import (
	"cmp"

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
	rows.inserter.ExpectGeneratedValues(generatedCount)
	// The inserter charges each row that leaves the buffer.
	memory.ReleaseAll(ctx)
	for index := 0; index < len(buffered) && err == nil; index++ {
		live.restoreRow(row, buffered[index])
		buffered[index], err = nil, cmp.Or(emit(), ctx.Err())
	}
	return err
}
