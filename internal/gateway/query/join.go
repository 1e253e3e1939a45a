package query

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlmemory"
)

// The lookups for a batch of rows share their round trips. The first batch of a join is small, because
// a LIMIT may need few rows.
const (
	firstJoinBatchSize = 8
	maxBatchSize       = 256
	maxBatchBytes      = 4 << 20
)

// batchConsumer sees the live slots of a batch of rows before it consumes each.
type batchConsumer struct {
	live         slotList
	firstSize    int
	prepareBatch func(batch []sql.Row) error
	consumeRow   func(index int) error
	// needsNoBatch may be nil. Once it returns true, consumeRow receives each row at once, with any index.
	needsNoBatch func() bool
}

// produceBatches leaves the slots of input as input wrote them, since its current row is the last of a batch.
func produceBatches(ctx *sql.Context, input operator, row sql.Row, consumer batchConsumer) error {
	var batch []sql.Row
	var memory sqlmemory.Reservation
	defer memory.ReleaseAll(ctx)
	batchSize, batchBytes := consumer.firstSize, int64(0)
	consumeBatch := func() error {
		err := consumer.prepareBatch(batch)
		for index := 0; index < len(batch) && err == nil; index++ {
			consumer.live.restoreRow(row, batch[index])
			err = consumer.consumeRow(index)
		}
		clear(batch)
		memory.ReleaseAll(ctx)
		batch, batchSize, batchBytes = batch[:0], min(8*batchSize, maxBatchSize), 0
		return err
	}
	err := input.produceRows(ctx, row, func() error {
		if len(batch) == 0 && consumer.needsNoBatch != nil && consumer.needsNoBatch() {
			return consumer.consumeRow(0)
		}
		batch = append(batch, consumer.live.saveRow(row))
		batchBytes += sqlmemory.EstimateRowBytes(batch[len(batch)-1])
		if err := memory.SetBytes(ctx, batchBytes); err != nil || len(batch) < batchSize && batchBytes < maxBatchBytes {
			return err
		}
		return consumeBatch()
	})
	if err != nil || len(batch) == 0 {
		return err
	}
	return consumeBatch()
}

// join runs inner for each row of outer, whose order it keeps. inner includes the join's condition.
type join struct {
	kind                   joinKind
	outer                  operator
	inner                  subplan
	outerSlots, innerSlots slotList
}

func (join *join) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	// Reading ahead would lock outer rows that a LIMIT does not return.
	if join.inner.driver == nil || join.inner.driver.table.IsLocking() {
		return join.outer.produceRows(ctx, row, func() error { return join.matchRow(ctx, row, emit) })
	}
	var choices []*sqltable.Choice
	driver := join.inner.driver
	// A constant condition may keep the driver from running.
	defer func() { driver.nextChoice = nil }()
	return produceBatches(ctx, join.outer, row, batchConsumer{
		live: join.outerSlots, firstSize: firstJoinBatchSize, needsNoBatch: func() bool { return driver.isHashing },
		prepareBatch: func(batch []sql.Row) error {
			choices = make([]*sqltable.Choice, len(batch))
			for index := 0; index < len(batch) && !driver.isHashing; index++ {
				join.outerSlots.restoreRow(row, batch[index])
				choices[index] = driver.guessPath(ctx, row)
			}
			return driver.prefetchPaths(ctx, choices)
		},
		consumeRow: func(index int) error {
			if !driver.isHashing {
				driver.nextChoice = choices[index]
			}
			return join.matchRow(ctx, row, emit)
		},
	})
}

func (join *join) matchRow(ctx *sql.Context, row sql.Row, emit func() error) error {
	if join.kind == innerJoin {
		return join.inner.produceRows(ctx, row, emit)
	}
	isMatched := false
	err := produceWhile(ctx, join.inner, row, func() (bool, error) {
		if isMatched = true; join.kind == outerJoin {
			return true, emit()
		}
		return false, nil
	})
	if err != nil || isMatched != (join.kind == semiJoin) {
		return err
	}
	join.innerSlots.clearRow(row)
	return emit()
}

func (join *join) describePlan(ctx *sql.Context) (string, []operator) {
	method := "Join"
	if driver := join.inner.driver; driver != nil && !driver.isHashing && driver.findLookupKey(ctx) != nil {
		method = "LookupJoin"
	}
	return string(join.kind) + method, []operator{join.outer, join.inner.operator}
}

// hashLookup reads input, which depends on no outer slot, once in a statement. It returns the rows
// whose storedKeys equal the current probeKeys. One in the tableCaches of a subquery reads input once in each run of that subquery.
type hashLookup struct {
	input                 operator
	live                  slotList
	storedKeys, probeKeys []sortKey
	// exactConjuncts are equalities that hold for all rows with equal keys.
	exactConjuncts []*predicate

	// rows is nil until input has been read.
	rows   *rowHashTable
	buffer []byte
	memory sqlmemory.Reservation
	probes *probedKeys
}

func (lookup *hashLookup) produceRows(ctx *sql.Context, row sql.Row, emit func() error) (err error) {
	var hasNull bool
	if lookup.rows == nil {
		rows := &rowHashTable{live: lookup.live}
		err := lookup.input.produceRows(ctx, row, func() (err error) {
			if lookup.buffer, hasNull, err = appendKeys(ctx, lookup.buffer[:0], lookup.storedKeys, row); hasNull || err != nil {
				return err
			}
			return rows.addRow(ctx, lookup.buffer, row, &lookup.memory)
		})
		if err != nil {
			return err
		}
		rows.linkRows()
		lookup.rows = rows
	}
	if lookup.buffer, hasNull, err = appendKeys(ctx, lookup.buffer[:0], lookup.probeKeys, row); hasNull || err != nil {
		return err
	}
	lookup.probes.addKey(lookup.buffer)
	return lookup.rows.emitMatches(ctx, lookup.buffer, row, emit)
}

func (lookup *hashLookup) describePlan(*sql.Context) (string, []operator) {
	return fmt.Sprintf("HashLookup (%s) = (%s)", formatList(lookup.storedKeys, ", "), formatList(lookup.probeKeys, ", ")), []operator{lookup.input}
}
