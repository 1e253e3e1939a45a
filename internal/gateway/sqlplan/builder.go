// Package sqlplan corrects and speeds up the SQL engine's plans. Its rewrites run before and after the
// engine's analyzer, and its builder replaces the operators that sort, group or compare rows.
//
// Invariants:
//   - Text is compared, hashed and sorted as package rowcodec orders it in keys, so a query has the
//     same result with and without an index. docs/sql.md lists the exceptions.
//   - UseSubqueryLists, CorrectComparisons and CheckOverflows take a bound plan, and
//     NormalizeEqualities and OptimizeFilters an analyzed one.
//   - The package knows no session and controls no transaction.
package sqlplan

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"

	"rangefill/internal/gateway/sqltable"
)

// NewBuilder returns the priority builder that replaces the engine's execution of some plan nodes.
func NewBuilder() sql.NodeExecBuilder {
	engine := rowexec.NewBuilder(nil, sql.EngineOverrides{})
	engine.PriorityBuilder = operatorBuilder{engine}
	return statementBuilder{engine}
}

// statementBuilder wraps the nodes that only a whole statement has. It is apart from operatorBuilder,
// which base would call again for the wrapped node.
type statementBuilder struct {
	// base executes the nodes that Build wraps.
	base *rowexec.BaseBuilder
}

func (builder statementBuilder) Build(ctx *sql.Context, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	if show, ok := node.(*plan.ShowCreateTable); ok && !show.IsView {
		if table := sqltable.FindTable(show.Child); table != nil {
			text, err := table.FormatCreateTable(ctx)
			return sql.RowsToRowIter(sql.Row{table.Name(), text}), err
		}
	}
	return builder.base.PriorityBuilder.Build(ctx, node, outerRow)
}

// operatorBuilder executes the operators that compare rows. The engine's own DISTINCT and set
// operations compare bytes whatever the collation, and its GROUP BY does not normalize text. Its
// INSERT and its lookup join would wait for each lookup in turn.
type operatorBuilder struct {
	engine *rowexec.BaseBuilder
}

func (builder operatorBuilder) Build(ctx *sql.Context, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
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
