package sqlplan

import (
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"rangefill/internal/gateway/sqlmemory"
	"rangefill/internal/gateway/sqltable"
)

// groupedRows is GROUP BY. The engine reads the input on a second goroutine, which blocks forever
// if an aggregate fails while their channel is full.
type groupedRows struct {
	sql.RowIter
	keys, outputs []sql.Expression
	// groups are in the order of their first rows.
	groups [][]sql.AggregationBuffer
	isRead bool
	memory sqlmemory.Reservation
}

func (rows *groupedRows) Next(ctx *sql.Context) (_ sql.Row, err error) {
	if !rows.isRead {
		rows.isRead = true
		if err := rows.readGroups(ctx); err != nil {
			return nil, err
		}
	}
	if len(rows.groups) == 0 {
		return nil, io.EOF
	}
	row := make(sql.Row, len(rows.outputs))
	for index, buffer := range rows.groups[0] {
		if row[index], err = buffer.Eval(ctx); err != nil {
			return nil, err
		}
		buffer.Dispose(ctx)
	}
	rows.groups = rows.groups[1:]
	return row, nil
}

func (rows *groupedRows) readGroups(ctx *sql.Context) error {
	hasher, values, groupsByHash := make(rowHasher, len(rows.keys)), make(sql.Row, len(rows.keys)), map[uint64][]sql.AggregationBuffer{}
	for index, key := range rows.keys {
		hasher[index] = &sql.Column{Type: key.Type(ctx)}
	}
	for {
		row, err := rows.RowIter.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		}
		for index := 0; index < len(values) && err == nil; index++ {
			values[index], err = rows.keys[index].Eval(ctx, row)
		}
		if err != nil {
			return err
		}
		groupHash, err := hasher.HashOf(ctx, values)
		group, isKnown := groupsByHash[groupHash]
		if !isKnown && err == nil {
			err = rows.memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(values)+sqlmemory.EntryBytes*int64(len(rows.outputs)))
		}
		if !isKnown && err == nil {
			group, err = rows.addGroup(ctx)
			groupsByHash[groupHash] = group
		}
		for index := 0; index < len(group) && err == nil; index++ {
			err = group[index].Update(ctx, row)
		}
		if err != nil {
			return err
		}
	}
}

func (rows *groupedRows) addGroup(ctx *sql.Context) (group []sql.AggregationBuffer, err error) {
	group = make([]sql.AggregationBuffer, len(rows.outputs))
	for index, output := range rows.outputs {
		aggregate, isAggregate := output.(sql.Aggregation)
		if !isAggregate {
			aggregate = aggregation.NewFirst(output)
		}
		if group[index], err = aggregate.NewBuffer(ctx); err != nil {
			return nil, err
		}
	}
	rows.groups = append(rows.groups, group)
	return group, nil
}

func (rows *groupedRows) Close(ctx *sql.Context) error {
	rows.memory.ReleaseAll(ctx)
	for _, group := range rows.groups {
		for _, buffer := range group {
			buffer.Dispose(ctx)
		}
	}
	return rows.RowIter.Close(ctx)
}

func (builder operatorBuilder) buildGroupBy(ctx *sql.Context, node *plan.GroupBy, outerRow sql.Row) (_ sql.RowIter, err error) {
	corrected := *node
	var isChanged bool
	// The analyzer could not resolve columns through a union, so this is done here.
	if len(node.SelectDeps) > 1 && len(outerRow) == 0 {
		if input := sqltable.LimitExtremumInput(ctx, node); input != nil {
			corrected.Child, isChanged = input, true
		}
	}
	corrected.SelectDeps = slices.Clone(node.SelectDeps)
	for position, selected := range node.SelectDeps {
		if count, ok := selected.(*aggregation.CountDistinct); ok {
			if operands, hasText := digestOperands(ctx, count.Children()); hasText {
				corrected.SelectDeps[position], isChanged = aggregation.NewCountDistinct(operands...), true
			}
		} else if concatenation, ok := selected.(*aggregation.GroupConcat); ok {
			corrected.SelectDeps[position], isChanged = correctedGroupConcat{concatenation}, true
		}
	}
	if len(node.GroupByExprs) > 0 {
		rows, err := builder.engine.Build(ctx, node.Child, outerRow)
		return &groupedRows{RowIter: rows, keys: node.GroupByExprs, outputs: corrected.SelectDeps}, err
	}
	if !isChanged {
		return nil, nil //nolint:nilnil // The engine then builds the node.
	}
	return builder.engine.Build(ctx, &corrected, outerRow)
}

// buildWindow normalizes the text in PARTITION BY, ORDER BY, MIN and MAX.
func (builder operatorBuilder) buildWindow(ctx *sql.Context, node *plan.Window, outerRow sql.Row) (sql.RowIter, error) {
	corrected, isChanged := *node, false
	corrected.SelectExprs = slices.Clone(node.SelectExprs)
	for position, selected := range node.SelectExprs {
		if call, ok := selected.(sql.WindowAdaptableExpression); ok && call.Window() != nil {
			window := *call.Window()
			var isPartitionChanged, isOrderChanged bool
			window.PartitionBy, isPartitionChanged = normalizeKeys(ctx, window.PartitionBy)
			if window.OrderBy, isOrderChanged = normalizeOrder(ctx, window.OrderBy); isPartitionChanged || isOrderChanged {
				corrected.SelectExprs[position], isChanged = call.WithWindow(ctx, &window), true
			}
		}
	}
	if !isChanged {
		return nil, nil //nolint:nilnil // The engine then builds the node.
	}
	return builder.engine.Build(ctx, &corrected, outerRow)
}
