package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// markMaterialized records that the volatile calls of table, such as RAND, run once in a statement,
// if it is an uncorrelated derived table that MySQL materializes. A correlated one may get a cacheOwner later.
func (binder *binder) markMaterialized(table *source) {
	if table.derived == nil {
		return
	}
	// MySQL merges no derived table into a subquery of a write, unless that subquery is inside a derived table.
	_, isQuery := binder.syntax.(ast.SelectStatement)
	allowsMerge := isQuery || binder.subqueryDepth == 0 || binder.derivedTableDepth > 0
	body, isBlock := table.derived.body.(*block)
	if table.isMerged = (allowsMerge || table.tableName != "") && isBlock && isMerged(binder.ctx, body); !table.derived.isVolatile {
		return
	}
	table.hasMergedCalls = allowsMerge && isBlock && isMerged(binder.ctx, body) && !slices.ContainsFunc(body.items, func(selected *item) bool { return hasVolatileSubquery(binder.ctx, selected) })
	if !table.hasMergedCalls && table.dependencies.Empty() {
		binder.materializedCallCount += table.derived.repeatedCallCount
		table.requiresCache = binder.subqueryDepth > 0
	} else if !table.hasMergedCalls && table.derived.repeatedCallCount > 0 {
		binder.correlatedVolatileTables = append(binder.correlatedVolatileTables, table)
	}
}

// allowsMergedOrder reports whether MySQL can keep the ORDER BY of a merged derived table in this kind of statement.
func (binder *binder) allowsMergedOrder() bool {
	switch statement := binder.syntax.(type) {
	case *ast.Insert:
		return false
	case *ast.Update:
		_, isTable := statement.TableExprs[0].(*ast.AliasedTableExpr)
		return isTable && len(statement.TableExprs) == 1
	case *ast.Delete:
		return len(statement.Targets) == 0
	}
	return true
}

// markReevaluatedTables sets requiresReevaluation of the derived tables in query whose volatile calls each run of the
// enclosing subquery repeats. keepsOrder is false if MySQL discards an ORDER BY that query inherits from a merged table.
func (binder *binder) markReevaluatedTables(query *boundQuery, keepsOrder bool) {
	switch body := query.body.(type) {
	case *setOperation:
		for _, operand := range body.operands {
			binder.markReevaluatedTables(operand.boundQuery, false)
		}
	case *block:
		keepsOrder = keepsOrder && binder.allowsMergedOrder() && len(body.names.tables) == 1 && !body.isGrouped() && !body.isDistinct && len(body.order) == 0
		for _, table := range body.names.tables {
			if table.derived == nil || table.derived.repeatedCallCount == 0 || table.requiresCache {
				continue
			}
			if table.hasMergedCalls && !keepsOrder && hasVolatileOrder(binder.ctx, table.derived.body.(*block)) {
				checkError(sqlerror.NewNotSupported("ORDER BY a function such as RAND in the derived table %s of this subquery, where MySQL ignores it; add a LIMIT to that table", table.name))
			}
			checkRepeatedSeededRandom(binder.ctx, table)
			table.requiresReevaluation = table.hasMergedCalls
			binder.markReevaluatedTables(table.derived, keepsOrder || !table.hasMergedCalls)
		}
	}
}

func hasVolatileOrder(ctx *sql.Context, body *block) bool {
	return slices.ContainsFunc(body.order, func(key sortKey) bool {
		return scalar.IsVolatile(ctx, key.value) || slices.ContainsFunc(body.items, func(selected *item) bool {
			return selected.value != nil && findSlots(key.value).Contains(selected.output.slot) && scalar.IsVolatile(ctx, selected.value)
		})
	})
}

// hasVolatileSubquery ignores a subquery without tables, which MySQL replaces with its expression.
func hasVolatileSubquery(ctx *sql.Context, selected *item) bool {
	return selected.value != nil && transform.InspectExpr(ctx, selected.value, func(_ *sql.Context, node sql.Expression) bool {
		inner, isSubquery := node.(*scalarSubquery)
		if !isSubquery || inner.repeatedCallCount == 0 {
			return false
		}
		body, isBlock := inner.body.(*block)
		return !isBlock || len(body.from.sources) > 0
	})
}
