package sqltable

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/memo"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/accesspath"
)

// InstallRules replaces the engine's rules that depend on its own model of indexes or are slow. It panics if
// the engine no longer has one of them.
func InstallRules(engineAnalyzer *analyzer.Analyzer) {
	for name, wrap := range map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
		// This rule turns (SELECT * FROM t) into an alias with other column ids, which no predicate restricts.
		"replaceSubqueries": disableRule,
		// This rule lists all databases twice for each table, to find stored routines, of which there are none.
		"assignRoutines":             disableRule,
		"unnestInSubqueries":         hideConjuncts(isUnsoundComparisonJoin),
		"unnestExistsSubqueries":     hideConjuncts(isUnsoundExistenceJoin),
		"applyIndexesFromOuterScope": hideConjuncts(isUnsoundOuterLookup),
		// This rule moves a predicate on outer columns out of a subquery, which is wrong if it is NULL or the subquery aggregates.
		"hoistOutOfScopeFilters": disableRule,
		"optimizeJoins":          withColumnIDs,
		"replaceAgg":             func(analyzer.RuleFunc) analyzer.RuleFunc { return limitExtremumScans },
		"replaceIdxSort":         func(analyzer.RuleFunc) analyzer.RuleFunc { return applyIndexOrder },
	} {
		isFound := false
		for _, batch := range engineAnalyzer.Batches {
			if position := slices.IndexFunc(batch.Rules, func(rule analyzer.Rule) bool { return rule.Id.String() == name }); position >= 0 {
				batch.Rules = slices.Clone(batch.Rules)
				batch.Rules[position].Apply, isFound = wrap(batch.Rules[position].Apply), true
			}
		}
		if !isFound {
			panic("the SQL engine has no analyzer rule named " + name)
		}
	}
	engineAnalyzer.Coster = joinCoster{engineAnalyzer.Coster}
}

func disableRule(analyzer.RuleFunc) analyzer.RuleFunc {
	return func(_ *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
		return root, transform.SameTree, nil
	}
}

// joinCoster prefers lookups when a key restricts the outer side of a join. Without statistics the
// engine would scan the whole inner table.
type joinCoster struct {
	memo.Coster
}

func (coster joinCoster) EstimateCost(ctx *sql.Context, relation memo.RelExpr, statistics sql.StatsProvider) (float64, error) {
	if _, isRangeJoin := relation.(*memo.RangeHeapJoin); isRangeJoin {
		// This join assumes ascending keys, and returns wrong rows as an outer join.
		return math.MaxFloat32, nil
	}
	if join, isLookup := relation.(*memo.LookupJoin); isLookup && isRestricted(join.Left) {
		return selectValue(join.Injective, 1.0, 2.0), nil
	}
	return coster.Coster.EstimateCost(ctx, relation, statistics)
}

func isRestricted(group *memo.ExprGroup) bool {
	switch best := group.Best.(type) {
	case *memo.IndexScan:
		return true
	case *memo.Filter:
		return isRestricted(best.Child)
	case *memo.Project:
		return isRestricted(best.Child)
	case *memo.LookupJoin:
		return isRestricted(best.Left)
	}
	return false
}

// getTable returns the table that a leaf reads in full or through a fixed access path, or nil.
func getTable(node sql.Node) (*Table, sql.TableNode) {
	var leaf sql.TableNode
	switch node := node.(type) {
	case *plan.ResolvedTable:
		leaf = node
	case *plan.IndexedTableAccess:
		if !node.IsStatic() {
			return nil, nil
		}
		leaf = node.TableNode
	default:
		return nil, nil
	}
	table, _ := leaf.UnderlyingTable().(*Table)
	return table, leaf
}

// withColumnIDs tells each table of a subquery which column references are its own, so that a
// predicate on an outer column of the same name does not restrict it.
func withColumnIDs(next analyzer.RuleFunc) analyzer.RuleFunc {
	return func(ctx *sql.Context, engineAnalyzer *analyzer.Analyzer, root sql.Node, scope *plan.Scope,
		selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
			named, isNamed := node.(plan.TableIdNode)
			if alias, isAlias := node.(*plan.TableAlias); isAlias {
				node = alias.Child
			}
			table, _ := getTable(node)
			if isNamed && table != nil {
				table.columnIDs = named.Columns()
			}
			return table == nil
		})
		return next(ctx, engineAnalyzer, root, scope, selector, flags)
	}
}

// applyIndexOrder removes a sort when a key yields its order, and passes LIMIT down to the table.
func applyIndexOrder(ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
	return replanTables(ctx, root, requirements{})
}

// ExposeIndexScans makes an EXPLAIN name a forced index that a query reads in full. The engine
// skips applyIndexOrder, which does that too, for its simplest plans.
func ExposeIndexScans(ctx *sql.Context, explain *plan.DescribeQuery) (sql.Node, error) {
	query, _, err := replanTables(ctx, explain.Query(), requirements{})
	return explain.WithQuery(query), err
}

// requirements is what the operators above a node need of its rows.
type requirements struct {
	conjuncts []sql.Expression
	order     sql.SortConditions
	// rowLimit is 0 if all rows are needed.
	rowLimit int
}

// replanTables descends through operators that keep row order. If required has an order, the tree
// is changed only if the result has that order.
func replanTables(ctx *sql.Context, node sql.Node, required requirements) (sql.Node, transform.TreeIdentity, error) {
	if table, leaf := getTable(node); table != nil {
		return replanTable(ctx, node, leaf, table, required)
	}
	switch node := node.(type) {
	case *plan.Filter:
		required.conjuncts = append(slices.Clip(required.conjuncts), node.Expression)
	case *plan.Project, *plan.TableAlias:
	case *plan.Offset:
		if required.order != nil {
			return node, transform.SameTree, nil
		}
		if required.conjuncts = nil; required.rowLimit > 0 {
			required.rowLimit += evaluateCount(ctx, node.Offset)
		}
	default:
		if join, isJoin := node.(*plan.JoinNode); isJoin && join.Op.IsLookup() && required.order != nil {
			return replanOuterTable(ctx, join, required)
		}
		if required.order != nil {
			return node, transform.SameTree, nil
		}
		if sort, isSort := node.(*plan.Sort); isSort {
			child, same, err := replanTables(ctx, sort.Child, requirements{order: sort.SortConditions, rowLimit: required.rowLimit})
			if err != nil || !same {
				return child, same, err
			}
		}
		required = requirements{}
		if limit, isLimit := node.(*plan.Limit); isLimit && !limit.CalcFoundRows {
			required.rowLimit = evaluateCount(ctx, limit.Limit)
		}
		if opaque, ok := node.(sql.OpaqueNode); ok && opaque.Opaque() {
			return node, transform.SameTree, nil
		}
	}
	children, identity := slices.Clone(node.Children()), transform.SameTree
	for position, child := range children {
		replanned, same, err := replanTables(ctx, child, required)
		if err != nil {
			return nil, transform.SameTree, err
		}
		children[position], identity = replanned, identity && same
	}
	if identity {
		return node, identity, nil
	}
	replanned, err := node.WithChildren(ctx, children...)
	return replanned, identity, err
}

// replanOuterTable orders a lookup join, which keeps the order of its outer side.
func replanOuterTable(ctx *sql.Context, join *plan.JoinNode, required requirements) (sql.Node, transform.TreeIdentity, error) {
	var outermost sql.Node = join
	for len(outermost.Children()) > 0 {
		outermost = outermost.Children()[0]
	}
	// A primary key leaves no ties in its table, but does in a join, so all conditions must be its columns.
	table, _ := getTable(outermost)
	if table == nil || slices.ContainsFunc(required.order, func(condition sql.SortCondition) bool {
		return transform.InspectExpr(ctx, condition.Expr, func(_ *sql.Context, node sql.Expression) bool {
			field, isField := node.(*expression.GetField)
			_, isNormalized := node.(*accesspath.Normalized)
			return !isNormalized && (!isField || !table.columnIDs.Contains(field.Id()))
		})
	}) {
		return join, transform.SameTree, nil
	}
	outer, same, err := replanTables(ctx, join.Left(), required)
	if err != nil || same {
		return join, transform.SameTree, err
	}
	ordered, err := join.WithChildren(ctx, outer, join.Right())
	return ordered, transform.NewTree, err
}

func replanTable(ctx *sql.Context, node sql.Node, leaf sql.TableNode, table *Table, required requirements) (sql.Node, transform.TreeIdentity, error) {
	if table.isRestrictedLate {
		return node, transform.SameTree, nil
	}
	query := accesspath.Query{Conjuncts: required.conjuncts, Order: required.order, HasLimit: required.rowLimit > 0}
	if _, isPlanned := node.(*plan.IndexedTableAccess); isPlanned && required.order == nil {
		table.rowLimit = required.rowLimit
		return node, transform.SameTree, nil
	}
	path := table.choosePath(ctx, query)
	if required.order != nil && !path.IsOrdered {
		return node, transform.SameTree, nil
	}
	table.rowLimit = required.rowLimit
	// A full scan of a forced index becomes explicit, so that EXPLAIN names the index.
	if required.order == nil && path.Key == table.schema.primaryKey {
		return node, transform.SameTree, nil
	}
	access, err := plan.NewStaticIndexedAccessForTableNode(ctx, leaf, table.makeLookup(query, path))
	return access, transform.NewTree, err
}

// evaluateCount returns the value of a LIMIT or OFFSET, capped at one batch, or 0.
func evaluateCount(ctx *sql.Context, count sql.Expression) int {
	literal, ok := count.(*expression.Literal)
	if !ok {
		return 0
	}
	value, _, _ := types.Uint64.Convert(ctx, literal.Value())
	converted, _ := value.(uint64)
	return int(min(converted, maxBatchSize))
}

// limitExtremumScans computes MIN or MAX of a column from the first row in key order. The engine's
// own rule returns no row instead of NULL for an empty table.
func limitExtremumScans(ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
	if !analyzer.FlagIsSet(flags, sql.QFlagAggregation) {
		return root, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if group, ok := node.(*plan.GroupBy); ok && len(group.SelectDeps) == 1 {
			if input := LimitExtremumInput(ctx, group); input != nil {
				limited, err := group.WithChildren(ctx, input)
				return limited, transform.NewTree, err
			}
		}
		return node, transform.SameTree, nil
	})
}

// LimitExtremumInput returns an input for group that has one row for each of its aggregates, or nil
// unless all are MIN or MAX of a column in whose order a key can be read.
func LimitExtremumInput(ctx *sql.Context, group *plan.GroupBy) (input sql.Node) {
	for _, selected := range group.SelectDeps {
		var condition sql.SortCondition
		if aggregate, isCall := selected.(sql.FunctionExpression); isCall && (aggregate.FunctionName() == "max" || aggregate.FunctionName() == "min") {
			condition = sql.SortCondition{Expr: aggregate.Children()[0], Order: selectValue(aggregate.FunctionName() == "max", sql.Descending, sql.Ascending)}
		}
		field, ok := condition.Expr.(*expression.GetField)
		if !ok || len(group.GroupByExprs) > 0 || types.IsEnum(field.Type(ctx)) || types.IsSet(field.Type(ctx)) {
			return nil
		}
		condition.Expr = accesspath.NormalizeKey(ctx, field)
		ordered, same, err := replanTables(ctx, group.Child, requirements{order: sql.SortConditions{condition}, rowLimit: 1})
		if err != nil || same {
			return nil
		}
		values := plan.NewFilter(ctx, expression.NewNot(expression.NewIsNull(field)), ordered)
		if first := plan.NewLimit(expression.NewLiteral(int64(1), types.Int64), values); input == nil {
			input = first
		} else {
			input = plan.NewSetOp(plan.UnionType, input, first, false, nil, nil, nil)
		}
	}
	return input
}
