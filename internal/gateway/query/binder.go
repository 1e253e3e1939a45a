package query

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
	"rangefill/internal/sqlengine/sqlparse"
)

// binder resolves the names and types of one statement. Its methods report an error by a panic with a bindError.
type binder struct {
	Environment
	*boundStatement
	// planner is only passed to subqueries, which are planned at their first run.
	planner *planner
	// references has the slots of the columns that the innermost query has resolved so far.
	references sql.ColSet
	// readSlots has those of all queries, and of the conditions of USING.
	readSlots sql.ColSet
	// materializedCallCount counts those of them that markMaterialized has recorded.
	materializedCallCount int
	// correlatedVolatileTables are the correlated derived tables with such calls that MySQL materializes.
	correlatedVolatileTables []*source
	// subqueryDepth is the number of subqueries whose binding has started and not ended.
	subqueryDepth int
	// derivedTableDepth is the same for derived tables and common tables.
	derivedTableDepth int
	// clockCount counts the calls of SYSDATE in a replay, which volatileCount omits.
	clockCount int
	// hasJoinableSubquery is set by an IN or an EXISTS of the statement's own block.
	hasJoinableSubquery bool
	// quantifierCount counts the comparisons with IN, ANY or ALL of a subquery.
	quantifierCount int
	views           viewStack
	viewUsage       viewUsage
	// tableSlots has the slots of each table in a FROM clause, also of a derived one.
	tableSlots []sql.ColSet
	// unroundedColumns maps a quotient of a derived table that MySQL merges to the hidden column with all its digits.
	unroundedColumns map[*column]*column
	// pushedColumns is the same for a grouped derived table, whose digits only a pushed condition sees.
	// It has nil for a quotient by which the table groups.
	pushedColumns map[*column]*column
	// returnedColumns is unroundedColumns for the digits of JSON_VALUE.
	returnedColumns map[*column]*column
	// returnedItems maps the slot of such a column to the item that computes it.
	returnedItems map[slot]*item
	// mergedItems has the expressions of the computed columns of derived tables that MySQL merges.
	mergedItems map[slot]sql.Expression
	// conjunct is the condition of WHERE, ON or HAVING whose binding has started last.
	conjunct ast.Expr
	// insertion is nil except in an INSERT.
	insertion *insertion
	// memory is released by the session after the statement.
	memory sqlmemory.Reservation
	// These count the calls of LAST_INSERT_ID with and without an argument.
	insertIDWriteCount, insertIDReadCount int
}

// newBinder returns a binder that initializes the boundStatement of target.
func newBinder(ctx *sql.Context, environment Environment, syntax ast.Statement, target *planner) *binder {
	target.ctx, target.syntax = ctx, syntax
	return &binder{Environment: environment, boundStatement: &target.boundStatement, planner: target, mergedItems: map[slot]sql.Expression{}}
}

type bindError struct{ error }

func checkError(err error) {
	if err != nil {
		panic(bindError{err})
	}
}

func requireValue[Value any](value Value, err error) Value {
	checkError(err)
	return value
}

func recoverBindError(err *error) {
	switch cause := recover().(type) {
	case nil:
	case bindError:
		*err = cause.error
	default:
		panic(cause)
	}
}

// injected is a bound expression in a syntax tree.
type injected struct{ sql.Expression }

func (leaf injected) WithResolvedChildren(context.Context, []any) (any, error) {
	return leaf.Expression, nil
}

// InjectExpression returns a syntax node that is bound to an expression.
func InjectExpression(bound sql.Expression) ast.Expr {
	return ast.InjectedExpr{Expression: injected{bound}, Auth: ast.AuthInformation{AuthType: ast.AuthType_IGNORE}}
}

var volatileFunctions = []string{"rand", "uuid", "uuid_short", "random_bytes", "sleep", "sysdate", "get_lock", "release_lock", "release_all_locks", "is_free_lock", "is_used_lock"}

func (binder *binder) bindExpression(names *scope, syntax ast.Expr) sql.Expression {
	return requireValue(scalar.Bind(binder.ctx, syntax, func(node ast.Expr) (sql.Expression, error) {
		binder.chargeNodes(1)
		return scalar.NewLocalTime(binder.ctx, binder.resolveNode(names, node)), nil
	}))
}

// resolveNode binds the nodes that depend on the query. It returns nil for the others.
func (binder *binder) resolveNode(names *scope, node ast.Expr) sql.Expression {
	if key := binder.resolveRollupNode(names, node); key != nil {
		return key
	}
	switch node := node.(type) {
	case ast.InjectedExpr:
		if leaf, isBound := node.Expression.(injected); isBound {
			if binder.replay != nil {
				// expandReplayedList moves an operand into a subquery.
				binder.references.UnionWith(findSlots(leaf.Expression))
			}
			return leaf.Expression
		}
	case *ast.ColName:
		if sqlparse.IsVariable(node) {
			return requireValue(binder.BindVariable(binder.ctx, node))
		}
		return binder.readUnroundedColumn(names, binder.resolveColumn(names, node))
	case *ast.SQLVal:
		if node.Type == ast.ValArg {
			return requireValue(binder.BindParameter(strings.TrimPrefix(string(node.Val), ":")))
		}
	case *ast.FuncExpr:
		name := node.Name.Lowered()
		if node.Over != nil {
			return binder.bindWindowCall(names, node)
		} else if slices.Contains(aggregateNames, name) {
			return binder.bindAggregate(names, node)
		} else if name == "any_value" && len(node.Exprs) == 1 {
			names.block.selectsArbitraryValue = true
			return convertMemberToText(binder.ctx, binder.bindUnchecked(names, getArguments(node.Exprs)[0]))
		} else if name == "last_insert_id" && len(node.Exprs) == 1 {
			binder.insertIDWriteCount++
			binder.volatileCount++
			// The conversion must see a literal such as 0x10 itself.
			argument := sqltable.InsertIDArgument{Expression: scalar.NewConversion(binder.ctx, binder.bindExpression(names, getArguments(node.Exprs)[0]), types.Uint64)}
			return requireValue(scalar.NewCall(binder.ctx, name, argument))
		} else if name == "current_user" && len(node.Exprs) == 0 && len(binder.views) > 0 {
			// This is the account whose privileges the view has.
			return scalar.NewSystemText(binder.ctx, binder.GetAccountName())
		} else if name == "last_insert_id" {
			binder.insertIDReadCount++
		} else if _, isWindowFunction := windowArgumentCounts[name]; isWindowFunction {
			checkError(sqlerror.Syntax.New("%s needs an OVER clause", name))
		} else if name == "sysdate" && binder.replay != nil {
			binder.clockCount++
			return binder.bindFixedClock(node)
		} else if slices.Contains(volatileFunctions, name) {
			binder.volatileCount++
		}
	case *ast.ValuesFuncExpr:
		return binder.bindInsertedValue(node.Name)
	case *ast.GroupConcatExpr:
		return binder.bindAggregate(names, node)
	case *ast.Subquery:
		return binder.bindRow(names, node, 1)[0]
	case *ast.ExistsExpr:
		return &existence{subqueryExpression{binder.bindSubquery(names, node.Subquery, existenceRowLimit)}}
	case *ast.ComparisonExpr:
		checkRowOrdering(binder.ctx, names, node)
		return binder.bindSubqueryComparison(names, node)
	}
	return nil
}

func getArguments(list ast.SelectExprs) []ast.Expr {
	arguments := make([]ast.Expr, len(list))
	for index, element := range list {
		aliased, isExpression := element.(*ast.AliasedExpr)
		if !isExpression {
			checkError(sqlerror.Syntax.New("%s is not allowed as an argument of this function", ast.String(element)))
		}
		arguments[index] = aliased.Expr
	}
	return arguments
}

func removeParentheses(syntax ast.Expr) ast.Expr { return sqlparse.RemoveParentheses(syntax) }

// findSlots returns the slots that expressions read, also in subqueries.
func findSlots(expressions ...sql.Expression) (slots sql.ColSet) {
	for _, current := range expressions {
		switch current := current.(type) {
		case *expression.GetField:
			slots.Add(current.Id())
		case accesspath.Subquery:
			slots.UnionWith(current.GetColumnIDs())
		default:
			slots.UnionWith(findSlots(current.Children()...))
		}
	}
	return slots
}

func getSlots(columns []*column) (slots sql.ColSet) {
	for _, current := range columns {
		slots.Add(current.slot)
	}
	return slots
}

// predicate is a conjunct of WHERE, ON or HAVING.
type predicate struct {
	sql.Expression
	slots      sql.ColSet
	isVolatile bool
	// hasSubquery predicates are evaluated after the others.
	hasSubquery bool
	// seesCascades is set in a replay if a subquery reads a table with the changes of earlier rows.
	seesCascades bool
	// operands are nil unless the predicate is a comparison that is never true for a NULL operand.
	operands   []sql.Expression
	isEquality bool
	// isPropagated marks an addition of propagateConstants, and hasConstantColumns an equality of two columns that both equal constants.
	isPropagated, hasConstantColumns bool
	// These count the rows of a filter since ClearUsage, without those of block scans.
	testedCount, passedCount int64
}

var strictComparisons = []string{ast.EqualStr, ast.NotEqualStr, ast.LessThanStr, ast.LessEqualStr, ast.GreaterThanStr, ast.GreaterEqualStr}

// appendConjuncts binds a condition, which may be nil.
func (binder *binder) appendConjuncts(conjuncts []*predicate, names *scope, condition ast.Expr) []*predicate {
	created, volatileCount, subqueryCount := &predicate{}, binder.volatileCount, len(binder.subqueries)
	written, visibilityCount := removeParentheses(condition), binder.replay.getVisibilityCount()
	binder.conjunct = written
	switch node := written.(type) {
	case nil:
		return conjuncts
	case *ast.AndExpr:
		return binder.appendConjuncts(binder.appendConjuncts(conjuncts, names, node.Left), names, node.Right)
	case ast.BoolVal:
		if node {
			return conjuncts
		}
	case *ast.NotExpr:
		if test, isExistence := removeParentheses(node.Expr).(*ast.ExistsExpr); isExistence {
			created.Expression = &absence{existence{subqueryExpression{binder.bindSubquery(names, test.Subquery, existenceRowLimit)}}}
		}
	case *ast.ComparisonExpr:
		if !slices.Contains(strictComparisons, node.Operator) || getQuantifier(node.Right) != "" {
			break
		}
		left, right := binder.bindComparedRows(names, node)
		if len(left) > 1 && node.Operator == ast.EqualStr && binder.volatileCount == volatileCount {
			for index := range left {
				conjuncts = binder.appendConjuncts(conjuncts, names, makeComparison(left[index:index+1], ast.EqualStr, right[index:index+1]))
			}
			return conjuncts
		}
		if condition = makeComparison(left, node.Operator, right); len(left) == 1 {
			created.operands, created.isEquality = removeReturnedDigits(left[0], right[0]), node.Operator == ast.EqualStr
		}
	}
	if created.Expression == nil {
		newCondition := scalar.NewCondition
		if names != nil && names.clause == onClause {
			// bindBlock completes the conversion of FLOAT constants for the joins that turn out to be inner ones.
			newCondition = scalar.NewOuterJoinCondition
		}
		created.Expression = requireValue(newCondition(binder.ctx, binder.bindExpression(names, binder.includeZeroDate(names, condition))))
	}
	created.seesCascades = binder.replay.getVisibilityCount() > visibilityCount
	if created.slots = findSlots(created.Expression); binder.spansTables(created.slots) {
		if scalar.MarkJoinEquality(binder.ctx, created.Expression); created.isEquality {
			created.operands[0], created.operands[1] = scalar.SelectInstants(created.operands[0], created.operands[1])
		}
	}
	binder.readSlots.UnionWith(created.slots)
	created.isVolatile, created.hasSubquery = binder.volatileCount > volatileCount, len(binder.subqueries) > subqueryCount
	if binder.isPushedDown(names, created) && !names.isPushedDown {
		pushed := *names
		pushed.isPushedDown = true
		return binder.appendConjuncts(conjuncts, &pushed, written)
	}
	if !created.slots.Empty() && !created.isVolatile && scalar.IsAlwaysNull(created.Expression) {
		// A constant conjunct is evaluated before any table is read.
		conjuncts = binder.appendConjuncts(conjuncts, names, ast.BoolVal(false))
	}
	if disjunction, isDisjunction := written.(*ast.OrExpr); isDisjunction && names != nil && binder.spansTables(created.slots) {
		conjuncts = binder.appendImpliedConjuncts(conjuncts, names, disjunction)
	}
	for _, bound := range scalar.ListImpliedBounds(binder.ctx, created.Expression) {
		conjuncts = append(conjuncts, &predicate{Expression: bound, slots: created.slots})
	}
	if binder.joinsOnQuotient(names, created) {
		return binder.appendQuotientJoin(conjuncts, names, created)
	}
	return append(conjuncts, created)
}

// spansTables reports whether slots are columns of several tables.
func (binder *binder) spansTables(slots sql.ColSet) bool {
	return slots.Len() > 1 && !slices.ContainsFunc(binder.tableSlots, slots.SubsetOf)
}

func (binder *binder) bindComparedRows(names *scope, syntax *ast.ComparisonExpr) (left, right []sql.Expression) {
	checkRowOrdering(binder.ctx, names, syntax)
	left = binder.bindRow(names, syntax.Left, anyLength)
	return left, binder.bindRow(names, syntax.Right, len(left))
}

func makeComparison(left []sql.Expression, operator string, right []sql.Expression) ast.Expr {
	return &ast.ComparisonExpr{Left: injectRow(left), Operator: operator, Right: injectRow(right)}
}

func injectRow(elements []sql.Expression) ast.Expr {
	if len(elements) == 1 {
		return InjectExpression(elements[0])
	}
	row := make(ast.ValTuple, len(elements))
	for index, element := range elements {
		row[index] = InjectExpression(element)
	}
	return row
}

const anyLength = -1

// bindRow returns the elements of a row constructor or of a subquery's only row, or else one scalar.
func (binder *binder) bindRow(names *scope, syntax ast.Expr, expectedLength int) (elements []sql.Expression) {
	switch node := removeParentheses(syntax).(type) {
	case ast.ValTuple:
		for _, element := range node {
			elements = append(elements, binder.bindExpression(names, element))
		}
	case *ast.Subquery:
		bound := binder.bindSubquery(names, node, scalarRowLimit)
		for index := range bound.outputs {
			bound.keepQuotientDigits(binder, index)
			value := bound.readQuotient(binder, index, &scalarSubquery{subqueryExpression{bound}, index})
			elements = append(elements, bound.readReturnedOutput(binder, index, convertMemberToText(binder.ctx, value)))
		}
	default:
		elements = append(elements, binder.bindExpression(names, node))
	}
	if expectedLength != anyLength && len(elements) != expectedLength {
		checkError(sqlerror.OperandColumns.New("Operand should contain %d column(s)", expectedLength))
	}
	return elements
}

// convertMemberToText returns an ENUM or a SET as the string that a subquery or a function of MySQL returns for it.
func convertMemberToText(ctx *sql.Context, value sql.Expression) sql.Expression {
	if isEnumerated(value.Type(ctx)) {
		return scalar.NewText(ctx, value)
	}
	return scalar.NewLocalTime(ctx, scalar.NewComputedValue(ctx, value))
}
