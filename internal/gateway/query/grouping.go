package query

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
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
	driver *tableAccess
}

type group struct {
	firstRow     sql.Row
	accumulators []accumulator
}

func (grouping *grouping) newGroup(ctx *sql.Context, row sql.Row, memory *sqlmemory.Reservation, keyLength int) (created group, err error) {
	created.firstRow, err = grouping.live.keepRow(ctx, row, memory, keyLength+sqlmemory.EntryBytes*len(grouping.aggregates))
	created.accumulators = make([]accumulator, len(grouping.aggregates))
	for index := 0; index < len(grouping.aggregates) && err == nil; index++ {
		created.accumulators[index], err = grouping.aggregates[index].newAccumulator(ctx, memory)
	}
	return created, err
}

func (grouping *grouping) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	var memory sqlmemory.Reservation
	defer memory.ReleaseAll(ctx)
	var groups []group
	var key []byte
	indexesByKey := map[string]int{}
	err := grouping.produceInput(ctx, row, func() (err error) {
		index, isKnown := 0, len(groups) > 0
		if len(grouping.keys) > 0 {
			if key, _, err = appendKeys(ctx, key[:0], grouping.keys, row); err != nil {
				return err
			}
			index, isKnown = indexesByKey[string(key)]
		}
		if !isKnown {
			index, groups = len(groups), append(groups, group{})
			indexesByKey[string(key)] = index
			groups[index], err = grouping.newGroup(ctx, row, &memory, len(key))
		}
		for position := 0; position < len(grouping.aggregates) && err == nil; position++ {
			err = groups[index].accumulators[position].Update(ctx, row)
		}
		return err
	})
	if len(groups)+len(grouping.keys) == 0 && err == nil {
		grouping.live.clearRow(row)
		groups = make([]group, 1)
		groups[0], err = grouping.newGroup(ctx, row, &memory, 0)
	}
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
		// An error recurs when the input runs.
		choice := grouping.driver.table.GuessChoice(ctx, &query)
		if paths = append(paths, choice); !choice.MayBeOrdered() || grouping.driver.table.ConfirmChoice(ctx, choice) != nil || !choice.IsOrdered {
			return nil
		}
	}
	return paths
}

// produceInput may emit a row twice if all aggregates are MIN or MAX, which that does not change.
func (grouping *grouping) produceInput(ctx *sql.Context, row sql.Row, emit func() error) error {
	paths := grouping.findExtremumPaths(ctx, row)
	for index, path := range paths {
		grouping.driver.nextChoice = path
		err := produceWhile(ctx, grouping.input, row, func() (bool, error) {
			return row[getFieldSlot(grouping.aggregates[index].arguments[0])] == nil, emit()
		})
		if grouping.driver.nextChoice = nil; errors.Is(err, errBudgetExceeded) {
			break
		}
		if err != nil || index == len(paths)-1 {
			return err
		}
	}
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
