package sqlexec

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
)

// groupedRows is GROUP BY. The engine reads the input on a second goroutine, which blocks forever
// if an aggregate fails while their channel is full.
type groupedRows struct {
	sql.RowIter
	keys, outputs []sql.Expression
	// groups are in the order of their first rows.
	groups [][]sql.AggregationBuffer
	isRead bool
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
	for _, group := range rows.groups {
		for _, buffer := range group {
			buffer.Dispose(ctx)
		}
	}
	return rows.RowIter.Close(ctx)
}
