package sqlplan

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// buildSetOperation also applies OFFSET after ORDER BY, which the engine does the other way round.
func (builder operatorBuilder) buildSetOperation(ctx *sql.Context, node *plan.SetOp, outerRow sql.Row) (sql.RowIter, error) {
	var limit, offset int64
	var err error
	if node.Limit != nil {
		limit, err = iters.GetInt64Value(ctx, node.Limit)
	}
	if node.Offset != nil && err == nil {
		offset, err = iters.GetInt64Value(ctx, node.Offset)
	}
	if err != nil {
		return nil, err
	}
	rows, err := builder.engine.Build(ctx, node.Left(), outerRow)
	if err != nil {
		return nil, err
	}
	hasher := rowHasher(node.Left().Schema(ctx))
	buildRight := func(ctx *sql.Context) (sql.RowIter, error) { return builder.engine.Build(ctx, node.Right(), outerRow) }
	if node.SetOpType == plan.UnionType {
		rows = &iters.UnionIter{Cur: rows, NextIter: buildRight}
	}
	if node.Distinct {
		rows = iters.NewDistinctIter(ctx, rows, hasher)
	}
	if node.SetOpType != plan.UnionType {
		rows = &matchingRows{RowIter: rows, buildRight: buildRight, hasher: hasher, keepsMatches: node.SetOpType == plan.IntersectType}
	}
	order, _ := normalizeOrder(ctx, node.SortConditions)
	if isBounded := node.Limit != nil && limit+offset > 0; len(order) > 0 && isBounded {
		rows = &sortedRows{RowIter: rows, conditions: order, limit: limit + offset}
	} else if len(order) > 0 {
		rows = &sortedRows{RowIter: rows, conditions: order, limit: noLimit}
	}
	rows = &offsetRows{RowIter: rows, skipCount: offset}
	if node.Limit != nil {
		rows = &iters.LimitIter{Limit: limit, ChildIter: rows}
	}
	return rows, nil
}

// matchingRows is INTERSECT ALL if keepsMatches is set, and otherwise EXCEPT ALL.
type matchingRows struct {
	sql.RowIter
	buildRight   func(*sql.Context) (sql.RowIter, error)
	hasher       rowHasher
	keepsMatches bool
	// rightCounts counts the unmatched rows of the right side by hash. It is nil until the first row.
	rightCounts map[uint64]int
}

func (rows *matchingRows) countRightRows(ctx *sql.Context) (err error) {
	right, err := rows.buildRight(ctx)
	if err != nil {
		return err
	}
	defer func() {
		if closeError := right.Close(ctx); err == nil {
			err = closeError
		}
	}()
	rows.rightCounts = map[uint64]int{}
	for {
		_, key, err := rows.hasher.readRow(ctx, right)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		rows.rightCounts[key]++
	}
}

func (rows *matchingRows) Next(ctx *sql.Context) (sql.Row, error) {
	if rows.rightCounts == nil {
		if err := rows.countRightRows(ctx); err != nil {
			return nil, err
		}
	}
	for {
		row, key, err := rows.hasher.readRow(ctx, rows.RowIter)
		if err != nil {
			return nil, err
		}
		isMatched := rows.rightCounts[key] > 0
		if isMatched {
			rows.rightCounts[key]--
		}
		if isMatched == rows.keepsMatches {
			return row, nil
		}
	}
}

type offsetRows struct {
	sql.RowIter
	skipCount int64
}

func (rows *offsetRows) Next(ctx *sql.Context) (sql.Row, error) {
	for ; rows.skipCount > 0; rows.skipCount-- {
		if _, err := rows.RowIter.Next(ctx); err != nil {
			return nil, err
		}
	}
	return rows.RowIter.Next(ctx)
}

// buildRecursiveUnion removes duplicates under the columns' collations. The engine compares bytes.
func (builder operatorBuilder) buildRecursiveUnion(ctx *sql.Context, node *plan.RecursiveCte, outerRow sql.Row) (sql.RowIter, error) {
	columns, seenHashes := node.Left().Schema(ctx), map[uint64]bool{}
	omitDuplicate := func(ctx *sql.Context, row sql.Row) (sql.Row, error) {
		key, err := rowHasher(columns).HashOf(ctx, row)
		if err != nil || seenHashes[key] {
			return nil, err
		}
		seenHashes[key] = true
		return row, nil
	}
	corrected, err := node.WithChildren(ctx, &mappingNode{node.Left(), columns, omitDuplicate}, &mappingNode{node.Right(), columns, omitDuplicate})
	if err != nil {
		return nil, err
	}
	// WithChildren has copied the union.
	corrected.(*plan.RecursiveCte).Union().Distinct = false
	return builder.engine.Build(ctx, corrected, outerRow)
}
