package query

import (
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

// grouping is GROUP BY, or without keys the aggregation of all rows. It returns the groups in the
// order of their first rows, with the live slots of those rows.
type grouping struct {
	input      operator
	keys       []sortKey
	aggregates []*aggregate
	live       slotList
	// driver is nil unless there are no keys and it is the only table.
	driver   *tableAccess
	pipeline *scanPipeline
}

type group struct {
	firstRow     sql.Row
	accumulators []accumulator
	// position is that of firstRow in a block scan, or 0.
	position uint64
}

// groupTable is the groups of one run of a grouping.
type groupTable struct {
	*grouping
	groups       []group
	indexesByKey map[string]int
	buffer       []byte
	memory       sqlmemory.Reservation
}

// findGroup returns the accumulators of the group of row, which it adds if necessary.
func (table *groupTable) findGroup(ctx *sql.Context, row sql.Row, position uint64) (_ []accumulator, err error) {
	index, isKnown := 0, len(table.groups) > 0
	if len(table.keys) > 0 {
		if table.buffer, _, err = appendKeys(ctx, table.buffer[:0], table.keys, row); err != nil {
			return nil, err
		}
		if index, isKnown = table.indexesByKey[string(table.buffer)]; !isKnown {
			table.indexesByKey[string(table.buffer)] = len(table.groups)
		}
	}
	if isKnown {
		found := &table.groups[index]
		if position < found.position {
			previousBytes := sqlmemory.EstimateRowBytes(found.firstRow)
			found.firstRow, found.position = table.live.saveRow(row), position
			err = table.memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(found.firstRow)-previousBytes)
		}
		return found.accumulators, err
	}
	created := group{accumulators: make([]accumulator, len(table.aggregates)), position: position}
	created.firstRow, err = table.live.keepRow(ctx, row, &table.memory, len(table.buffer)+sqlmemory.EntryBytes*len(table.aggregates))
	for index := 0; index < len(table.aggregates) && err == nil; index++ {
		created.accumulators[index], err = table.aggregates[index].newAccumulator(ctx, &table.memory)
	}
	table.groups = append(table.groups, created)
	return created.accumulators, err
}

func (grouping *grouping) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	table := &groupTable{grouping: grouping, indexesByKey: map[string]int{}}
	defer table.memory.ReleaseAll(ctx)
	err := grouping.produceInput(ctx, row, table.makeReducer(ctx), func() error {
		accumulators, err := table.findGroup(ctx, row, 0)
		for index := 0; index < len(accumulators) && err == nil; index++ {
			err = accumulators[index].Update(ctx, row)
		}
		return err
	})
	if len(table.groups)+len(grouping.keys) == 0 && err == nil {
		grouping.live.clearRow(row)
		_, err = table.findGroup(ctx, row, 0)
	}
	groups := table.groups
	table.indexesByKey = nil
	for index := 0; index < len(groups) && err == nil; index++ {
		grouping.live.restoreRow(row, groups[index].firstRow)
		for position, call := range grouping.aggregates {
			if row[call.output.slot], err = groups[index].accumulators[position].Eval(ctx); err != nil {
				return err
			}
		}
		err = emit()
	}
	return err
}

// findExtremumPaths returns for each aggregate a path whose first value is its result. It returns nil
// unless all are MIN or MAX of a column in whose order a key is read.
func (grouping *grouping) findExtremumPaths(ctx *sql.Context, row sql.Row) (paths []*sqltable.Choice) {
	for _, call := range grouping.aggregates {
		if grouping.driver == nil || grouping.driver.isHashing || call.name != "min" && call.name != "max" {
			return nil
		}
		query, argument := grouping.driver.query, call.arguments[0]
		// MIN and MAX compare these types as text, and a key orders them by number.
		if !query.ColumnIDs.Contains(getFieldSlot(argument)) || isEnumerated(argument.Type(ctx)) {
			return nil
		}
		query.Row, query.RowLimit, query.Order = row, 1, sql.SortConditions{{Expr: argument, Order: sql.Ascending}}
		if call.name == "max" {
			query.Order[0].Order = sql.Descending
		}
		if len(grouping.aggregates) == 1 {
			grouping.driver.usage.extremumOrder = query.Order
		}
		// An error recurs when the input runs.
		choice := grouping.driver.table.GuessChoice(ctx, &query)
		if paths = append(paths, choice); !choice.MayBeOrdered() || grouping.driver.table.ConfirmChoice(ctx, choice) != nil || !choice.IsOrdered {
			return nil
		}
	}
	return paths
}

// produceInput may emit a row twice if all aggregates are MIN or MAX, which that does not change.
func (grouping *grouping) produceInput(ctx *sql.Context, row sql.Row, reduce reducer, emit func() error) error {
	paths := grouping.findExtremumPaths(ctx, row)
	for index, path := range paths {
		grouping.driver.nextChoice = path
		err := produceWhile(ctx, grouping.input, row, func() (bool, error) {
			call := grouping.aggregates[index]
			value := row[getFieldSlot(call.arguments[0])]
			// A key has the order of the instants, which is not that of the local times in a repeated hour.
			instant, isTime := value.(time.Time)
			return value == nil || isTime && scalar.IsInRepeatedHour(instant, call.function.GetOrderingZone()), emit()
		})
		if grouping.driver.nextChoice = nil; errors.Is(err, errBudgetExceeded) {
			break
		}
		if err != nil || index == len(paths)-1 {
			return err
		}
	}
	grouping.pipeline.setReducer(reduce)
	defer grouping.pipeline.clearReducer()
	return grouping.input.produceRows(ctx, row, emit)
}

func (grouping *grouping) describePlan(ctx *sql.Context) (string, []operator) {
	text := "Aggregate " + formatList(grouping.aggregates, ", ")
	if len(grouping.keys) > 0 {
		text += " by " + formatList(grouping.keys, ", ")
	}
	paths := grouping.findExtremumPaths(ctx, nil)
	if paths == nil {
		return text, []operator{grouping.input}
	}
	for _, path := range paths {
		text += ", first value of index: " + path.Key.Descriptor.Name
	}
	return text, nil
}
