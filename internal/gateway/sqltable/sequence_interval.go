package sqltable

import (
	"context"
	"math"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

// valueInterval holds the AUTO_INCREMENT values of one statement. They are consecutive, because the
// OK packet has only the first, from which clients compute the others.
type valueInterval struct {
	// The statement has taken [next, end). An explicit value can raise next above end.
	next, end uint64
	// [updatedFirst, updatedEnd) contains the values from next on that ON DUPLICATE KEY UPDATE has stored.
	updatedFirst, updatedEnd uint64
	// expectedCount is the number of rows that have yet to ask for a value, or 0 if that is unknown.
	expectedCount uint64
	// taken is the last interval that the statement, or an earlier attempt of it, has taken.
	taken takenValues
}

// takenValues are the values [first, end) of a sequence, or none if that is nil.
type takenValues struct {
	sequence   *sequence
	first, end uint64
}

// ReuseGeneratedValues gives the statement the values of its failed attempt, which may be nil.
func (statement *Statement) ReuseGeneratedValues(attempt *Statement) {
	if attempt != nil {
		statement.inserter.values.taken = attempt.inserter.values.taken
	}
}

// ReturnGeneratedValues keeps a statement that has certainly stored nothing from leaving a large gap. A retry takes new values.
func (statement *Statement) ReturnGeneratedValues(ctx context.Context) {
	if taken := statement.inserter.values.taken; taken.sequence != nil {
		// A failure only leaves the gap.
		_ = taken.sequence.returnValues(ctx, taken.end)
		statement.inserter.values.taken = takenValues{}
	}
}

// ExpectGeneratedValues announces the number of rows for which NeedsGeneratedValue will be true.
func (inserter *Inserter) ExpectGeneratedValues(rowCount int) {
	inserter.values.expectedCount = uint64(rowCount)
}

// NeedsGeneratedValue reports whether InsertRow would generate the AUTO_INCREMENT column of row.
func (inserter *Inserter) NeedsGeneratedValue(ctx *sql.Context, row sql.Row) bool {
	index := inserter.schema.generatedColumn
	if index < 0 || row[index] == nil {
		return index >= 0
	}
	order, _ := inserter.schema.Codec.Columns[index].Type.Compare(ctx, row[index], 0)
	return order == 0 && !sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero)
}

// HasGeneratedValue reports whether the statement has taken an AUTO_INCREMENT value.
func (statement *Statement) HasGeneratedValue() bool { return statement.inserter.values.end != 0 }

// peekGeneratedValue returns the value for the next row. As in MySQL, a row that is not inserted leaves it to its successor.
func (inserter *Inserter) peekGeneratedValue(ctx *sql.Context) (uint64, error) {
	schema, values := inserter.schema, &inserter.values
	sequence, count := inserter.statement.transaction.cluster.getSequence(schema, schema.generatedColumn), max(values.expectedCount, 1)
	// A value that is out of range fails the statement, which must then not exhaust the column.
	if values.next >= values.end && values.next <= schema.getMaxValue(schema.generatedColumn) && values.next < math.MaxUint64 {
		if taken := values.taken; taken.sequence != sequence || taken.first < values.next || taken.end-taken.first < count {
			first, err := sequence.takeValues(ctx, schema, values.next, count)
			if err != nil {
				return 0, err
			}
			values.taken = takenValues{sequence, first, addSaturating(first, count)}
		}
		values.next, values.end = values.taken.first, values.taken.end
	}
	if min(inserter.conflicts.end, values.updatedFirst) <= values.next && values.next < values.updatedEnd {
		values.next = values.updatedEnd
		return inserter.peekGeneratedValue(ctx)
	}
	if values.expectedCount = count - 1; values.next == math.MaxUint64 {
		return 0, sqlerror.AutoIncrementFailed.New("table %s has no AUTO_INCREMENT values left", schema.Descriptor.Name)
	}
	return values.next, nil
}

// skipInsertedValue makes the statement's later values exceed the new value of a stored row.
func (inserter *Inserter) skipInsertedValue(ctx *sql.Context, row sql.Row) {
	if index := inserter.schema.generatedColumn; index >= 0 {
		inserter.values.next = max(inserter.values.next, addSaturating(convertToUnsigned(ctx, row[index]), 1))
	}
}

// skipUpdatedValue is skipInsertedValue for ON DUPLICATE KEY UPDATE. As in MySQL, the statement first uses the lower
// values of its conflict interval.
func (inserter *Inserter) skipUpdatedValue(ctx *sql.Context, row sql.Row) {
	values, value := &inserter.values, convertToUnsigned(ctx, row[inserter.schema.generatedColumn])
	if value < values.next {
		return
	}
	if values.updatedEnd <= values.next || value < values.updatedFirst {
		values.updatedFirst = value
	}
	values.updatedEnd = max(values.updatedEnd, addSaturating(value, 1))
}
