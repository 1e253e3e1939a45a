package sqlexec

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/hash"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/zeebo/xxh3"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rowcodec"
)

// groupingBuilder executes the operators that look for equal rows. The engine's own DISTINCT and set
// operations compare bytes whatever the collation, and its GROUP BY does not normalize text. Its
// INSERT and its lookup join would wait for each lookup in turn.
type groupingBuilder struct {
	engine *rowexec.BaseBuilder
}

// newGroupingEngine returns the engine's execution with groupingBuilder in front.
func newGroupingEngine() *rowexec.BaseBuilder {
	engine := rowexec.NewBuilder(nil, sql.EngineOverrides{})
	engine.PriorityBuilder = groupingBuilder{engine}
	return engine
}

func (builder groupingBuilder) Build(ctx *sql.Context, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	switch node := node.(type) {
	case *plan.Distinct, *plan.OrderedDistinct:
		child := node.Children()[0]
		rows, err := builder.engine.Build(ctx, child, outerRow)
		if err != nil {
			return nil, err
		}
		if distinct, ok := node.(*plan.Distinct); ok && len(distinct.DistinctOn()) > 0 {
			return iters.NewDistinctIter(ctx, rows, distinct.Hasher()), nil
		}
		return iters.NewDistinctIter(ctx, rows, rowHasher(child.Schema(ctx))), nil
	case *plan.GroupBy:
		return builder.buildGroupBy(ctx, node, outerRow)
	case *plan.Sort:
		rows, err := builder.engine.Build(ctx, node.Child, outerRow)
		return &sortedRows{RowIter: rows, conditions: node.SortConditions, limit: noLimit}, err
	case *plan.TopN:
		return builder.buildTopRows(ctx, node, outerRow)
	case *plan.Window:
		return builder.buildWindow(ctx, node, outerRow)
	case *plan.RecursiveCte:
		if node.Union().Distinct {
			return builder.buildRecursiveUnion(ctx, node, outerRow)
		}
	case *mappingNode:
		rows, err := builder.engine.Build(ctx, node.Node, outerRow)
		if err != nil {
			return nil, err
		}
		return mappedRows{rows, node.mapRow}, nil
	case *plan.SetOp:
		return builder.buildSetOperation(ctx, node, outerRow)
	case *plan.InsertInto:
		if insert := sqltable.AddPrefetching(ctx, node); insert != nil {
			return builder.engine.Build(ctx, insert, outerRow)
		}
	case *plan.Filter:
		return nil, restrictBySubquery(ctx, node, outerRow)
	case *plan.JoinNode:
		join, err := sqltable.AddJoinPrefetching(ctx, node, outerRow)
		if join == nil || err != nil {
			return nil, err
		}
		return builder.engine.Build(ctx, join, outerRow)
	case *sqltable.PrefetchingSource:
		rows, err := builder.engine.Build(ctx, node.Node, outerRow)
		if err != nil {
			return nil, err
		}
		return node.WrapRows(rows), nil
	}
	return nil, nil //nolint:nilnil // The engine then builds the node.
}

func (builder groupingBuilder) buildGroupBy(ctx *sql.Context, node *plan.GroupBy, outerRow sql.Row) (_ sql.RowIter, err error) {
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
		} else if extremum := correctExtremum(ctx, selected); extremum != nil {
			corrected.SelectDeps[position], isChanged = extremum, true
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
func (builder groupingBuilder) buildWindow(ctx *sql.Context, node *plan.Window, outerRow sql.Row) (sql.RowIter, error) {
	corrected, isChanged := *node, false
	corrected.SelectExprs = slices.Clone(node.SelectExprs)
	for position, selected := range node.SelectExprs {
		if extremum := correctExtremum(ctx, selected); extremum != nil {
			selected, corrected.SelectExprs[position], isChanged = extremum, extremum, true
		}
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

// buildSetOperation also applies OFFSET after ORDER BY, which the engine does the other way round.
func (builder groupingBuilder) buildSetOperation(ctx *sql.Context, node *plan.SetOp, outerRow sql.Row) (sql.RowIter, error) {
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

// rowHasher gives equal hashes to rows that are equal under the collations of its columns.
type rowHasher sql.Schema

func (columns rowHasher) HashOf(ctx *sql.Context, row sql.Row) (_ uint64, err error) {
	digests := slices.Clone(row)
	// In a subquery, the columns of the outer row come first.
	for position := max(len(row)-len(columns), 0); position < len(row) && err == nil; position++ {
		digests[position], err = digestValue(row[position], columns[position+len(columns)-len(row)].Type)
	}
	if err != nil {
		return 0, err
	}
	return hash.HashOf(ctx, nil, digests)
}

func (columns rowHasher) readRow(ctx *sql.Context, rows sql.RowIter) (row sql.Row, key uint64, err error) {
	if row, err = rows.Next(ctx); err == nil {
		key, err = columns.HashOf(ctx, row)
	}
	return row, key, err
}

// digestValue replaces a string with a fixed-length hash of its weights. The engine joins a row's
// values with a separator and prints NULL, so it would also confuse strings that contain those.
func digestValue(value any, valueType sql.Type) (any, error) {
	var text string
	switch value := value.(type) {
	case string:
		text = value
	case []byte:
		text = string(value)
	case types.Timespan:
		// COUNT(DISTINCT) cannot print this type.
		return int64(value), nil
	default:
		return value, nil
	}
	var digest [16]byte
	if collation := rowcodec.GetTextCollation(valueType); collation == sql.Collation_binary || collation == sql.Collation_utf8mb4_0900_bin {
		digest = xxh3.HashString128(text).Bytes()
	} else if collation.Sorter() != nil {
		digest = xxh3.Hash128(rowcodec.AppendWeights(nil, collation, text)).Bytes()
	} else {
		return nil, sql.ErrCollationNotYetImplementedTemp.New(collation.Name())
	}
	return hex.EncodeToString(digest[:]), nil
}

// digestOperands wraps the operands that are strings or times in stringDigest.
func digestOperands(ctx *sql.Context, operands []sql.Expression) (_ []sql.Expression, isChanged bool) {
	operands = slices.Clone(operands)
	for position, operand := range operands {
		switch operand.(type) {
		case *stringDigest, *expression.Star:
		default:
			valueType := operand.Type(ctx)
			if _, isString := valueType.(sql.StringType); isString || types.IsTimespan(valueType) {
				operands[position], isChanged = &stringDigest{operand, valueType}, true
			}
		}
	}
	return operands, isChanged
}

// stringDigest is digestValue as an expression.
type stringDigest struct {
	sql.Expression
	valueType sql.Type
}

func (digest *stringDigest) Type(*sql.Context) sql.Type { return types.LongText }

func (digest *stringDigest) Children() []sql.Expression { return []sql.Expression{digest.Expression} }

func (digest *stringDigest) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	if len(children) != 1 {
		return nil, fmt.Errorf("child_count=%d, expected 1", len(children))
	}
	return &stringDigest{children[0], digest.valueType}, nil
}

func (digest *stringDigest) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := digest.Expression.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return digestValue(value, digest.valueType)
}
