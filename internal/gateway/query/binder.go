package query

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
	"rangefill/internal/sqlengine/sqlparse"
)

// slot is an index into the one row that all operators of a statement share. Slot 0 is unused.
type slot = sql.ColumnId

// column is a named slot.
type column struct {
	*sql.Column
	slot slot
	// fieldName is the name without any alias, by which package accesspath recognizes a key part.
	fieldName string
}

func (column *column) makeField() sql.Expression {
	return expression.NewGetFieldWithTable(int(column.slot), 0, column.Type, column.DatabaseSource, column.Source, column.fieldName, column.Nullable)
}

// planner binds and plans one statement. Its methods report an error by a panic with a bindError.
type planner struct {
	Environment
	ctx       *sql.Context
	syntax    ast.Statement
	slotCount int
	// references has the slots of the columns that the innermost query has resolved so far.
	references sql.ColSet
	// volatileCount counts the calls of functions such as RAND that have been bound.
	volatileCount int
	// materializedCallCount counts those of them that markMaterialized has recorded.
	materializedCallCount int
	// correlatedVolatileTables are the correlated derived tables with such calls that MySQL materializes.
	correlatedVolatileTables []*source
	// subqueryDepth is the number of subqueries whose binding has started and not ended.
	subqueryDepth int
	// derivedTableDepth is the same for derived tables and common tables.
	derivedTableDepth int
	// quantifierCount counts the comparisons with IN, ANY or ALL of a subquery.
	quantifierCount int
	subqueries      []*subquery
	isMeasured      bool
	// lastAccess starts the list of all accesses of the plan.
	lastAccess *tableAccess
	// tables has each reference to a named table or a view.
	tables []*source
	views  viewStack
	// tableSlots has the slots of each table in a FROM clause, also of a derived one.
	tableSlots []sql.ColSet
	// readsParameters is set if the plan depends on the value of a parameter outside LIMIT.
	readsParameters bool
	// unorderedSlots hold an ENUM or a SET from MIN, MAX or a window, whose order depends on MySQL's plan.
	unorderedSlots sql.ColSet
	// notNullSlots hold a computed value that MySQL may declare as NOT NULL.
	notNullSlots sql.ColSet
	// quotients are the slots that hold the result of a division, which MySQL keeps with more digits than its type has.
	quotients sql.ColSet
	// unroundedSlots hold an aggregate of quotients with those digits.
	unroundedSlots sql.ColSet
	// unroundedColumns maps a quotient of a derived table that MySQL merges to the hidden column with all its digits.
	unroundedColumns map[*column]*column
	// pushedColumns is the same for a grouped derived table, whose digits only a pushed condition sees.
	// It has nil for a quotient by which the table groups.
	pushedColumns map[*column]*column
	// mergedItems has the expressions of the computed columns of derived tables that MySQL merges.
	mergedItems map[slot]sql.Expression
	// integerRanges bounds the computed integer slots, for GetReportedColumns.
	integerRanges map[slot]integerRange
	// conjunct is the condition of WHERE, ON or HAVING whose binding has started last.
	conjunct ast.Expr
	// insertion is nil except in an INSERT.
	insertion *insertion
	// memory is released by the session after the statement.
	memory sqlmemory.Reservation
	// These count the calls of LAST_INSERT_ID with and without an argument.
	insertIDWriteCount, insertIDReadCount int
}

func newPlanner(ctx *sql.Context, environment Environment, syntax ast.Statement) *planner {
	return &planner{Environment: environment, ctx: ctx, syntax: syntax, mergedItems: map[slot]sql.Expression{}}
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

func (planner *planner) addColumn(description sql.Column) *column {
	if planner.slotCount++; planner.slotCount >= math.MaxUint16 {
		checkError(sqlerror.TooManyColumns.New("Too many columns: the tables and expressions of a statement may have %d", math.MaxUint16-1))
	}
	return &column{&description, slot(planner.slotCount), description.Name}
}

func (planner *planner) addColumnFor(name string, value sql.Expression) *column {
	added := planner.addColumn(sql.Column{Name: name, Type: value.Type(planner.ctx), Nullable: value.IsNullable(planner.ctx)})
	planner.recordIntegerRange(added, value)
	if planner.unorderedSlots.Contains(getFieldSlot(value)) {
		planner.unorderedSlots.Add(added.slot)
	}
	if !planner.isDeclaredNullable(value) {
		planner.notNullSlots.Add(added.slot)
	}
	if planner.isQuotient(value) {
		planner.quotients.Add(added.slot)
	}
	return added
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

func (planner *planner) bindExpression(names *scope, syntax ast.Expr) sql.Expression {
	return requireValue(scalar.Bind(planner.ctx, syntax, func(node ast.Expr) (sql.Expression, error) {
		planner.chargeNodes(1)
		return scalar.NewLocalTime(planner.ctx, planner.resolveNode(names, node)), nil
	}))
}

// resolveNode binds the nodes that depend on the query. It returns nil for the others.
func (planner *planner) resolveNode(names *scope, node ast.Expr) sql.Expression {
	if key := planner.resolveRollupNode(names, node); key != nil {
		return key
	}
	switch node := node.(type) {
	case ast.InjectedExpr:
		if leaf, isBound := node.Expression.(injected); isBound {
			return leaf.Expression
		}
	case *ast.ColName:
		if sqlparse.IsVariable(node) {
			return requireValue(planner.BindVariable(planner.ctx, node))
		}
		return planner.readUnroundedColumn(names, planner.resolveColumn(names, node))
	case *ast.SQLVal:
		if node.Type == ast.ValArg {
			return requireValue(planner.BindParameter(strings.TrimPrefix(string(node.Val), ":")))
		}
	case *ast.FuncExpr:
		name := node.Name.Lowered()
		if node.Over != nil {
			return planner.bindWindowCall(names, node)
		} else if slices.Contains(aggregateNames, name) {
			return planner.bindAggregate(names, node)
		} else if name == "any_value" && len(node.Exprs) == 1 {
			return planner.convertMemberToText(planner.bindUnchecked(names, getArguments(node.Exprs)[0]))
		} else if name == "last_insert_id" && len(node.Exprs) == 1 {
			planner.insertIDWriteCount++
			planner.volatileCount++
			argument := sqltable.InsertIDArgument{Expression: planner.bindExpression(names, getArguments(node.Exprs)[0])}
			return requireValue(scalar.NewCall(planner.ctx, name, argument))
		} else if name == "last_insert_id" {
			planner.insertIDReadCount++
		} else if _, isWindowFunction := windowArgumentCounts[name]; isWindowFunction {
			checkError(sqlerror.Syntax.New("%s needs an OVER clause", name))
		} else if slices.Contains(volatileFunctions, name) {
			planner.volatileCount++
		}
	case *ast.ValuesFuncExpr:
		return planner.bindInsertedValue(node.Name)
	case *ast.GroupConcatExpr:
		return planner.bindAggregate(names, node)
	case *ast.Subquery:
		return planner.bindRow(names, node, 1)[0]
	case *ast.ExistsExpr:
		return &existence{subqueryExpression{planner.bindSubquery(names, node.Subquery, existenceRowLimit)}}
	case *ast.ComparisonExpr:
		planner.checkRowOrdering(names, node)
		return planner.bindSubqueryComparison(names, node)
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
func (planner *planner) appendConjuncts(conjuncts []*predicate, names *scope, condition ast.Expr) []*predicate {
	created, volatileCount, subqueryCount := &predicate{}, planner.volatileCount, len(planner.subqueries)
	written := removeParentheses(condition)
	planner.conjunct = written
	switch node := written.(type) {
	case nil:
		return conjuncts
	case *ast.AndExpr:
		return planner.appendConjuncts(planner.appendConjuncts(conjuncts, names, node.Left), names, node.Right)
	case ast.BoolVal:
		if node {
			return conjuncts
		}
	case *ast.NotExpr:
		if test, isExistence := removeParentheses(node.Expr).(*ast.ExistsExpr); isExistence {
			created.Expression = &absence{existence{subqueryExpression{planner.bindSubquery(names, test.Subquery, existenceRowLimit)}}}
		}
	case *ast.ComparisonExpr:
		if !slices.Contains(strictComparisons, node.Operator) || getQuantifier(node.Right) != "" {
			break
		}
		left, right := planner.bindComparedRows(names, node)
		if len(left) > 1 && node.Operator == ast.EqualStr && planner.volatileCount == volatileCount {
			for index := range left {
				conjuncts = planner.appendConjuncts(conjuncts, names, makeComparison(left[index:index+1], ast.EqualStr, right[index:index+1]))
			}
			return conjuncts
		}
		if condition = makeComparison(left, node.Operator, right); len(left) == 1 {
			created.operands, created.isEquality = []sql.Expression{left[0], right[0]}, node.Operator == ast.EqualStr
		}
	}
	if created.Expression == nil {
		created.Expression = requireValue(scalar.NewCondition(planner.ctx, planner.bindExpression(names, planner.includeZeroDate(names, condition))))
	}
	if created.slots = findSlots(created.Expression); planner.spansTables(created.slots) {
		scalar.MarkJoinEquality(created.Expression)
	}
	created.isVolatile, created.hasSubquery = planner.volatileCount > volatileCount, len(planner.subqueries) > subqueryCount
	if planner.isPushedDown(names, created) && !names.isPushedDown {
		pushed := *names
		pushed.isPushedDown = true
		return planner.appendConjuncts(conjuncts, &pushed, written)
	}
	if !created.slots.Empty() && !created.isVolatile && scalar.IsAlwaysNull(created.Expression) {
		// A constant conjunct is evaluated before any table is read.
		conjuncts = planner.appendConjuncts(conjuncts, names, ast.BoolVal(false))
	}
	if disjunction, isDisjunction := written.(*ast.OrExpr); isDisjunction && names != nil && planner.spansTables(created.slots) {
		conjuncts = planner.appendImpliedConjuncts(conjuncts, names, disjunction)
	}
	for _, bound := range scalar.ListImpliedBounds(planner.ctx, created.Expression) {
		conjuncts = append(conjuncts, &predicate{Expression: bound, slots: created.slots})
	}
	if planner.joinsOnQuotient(names, created) {
		return planner.appendQuotientJoin(conjuncts, names, created)
	}
	return append(conjuncts, created)
}

// spansTables reports whether slots are columns of several tables.
func (planner *planner) spansTables(slots sql.ColSet) bool {
	return slots.Len() > 1 && !slices.ContainsFunc(planner.tableSlots, slots.SubsetOf)
}

func (planner *planner) bindComparedRows(names *scope, syntax *ast.ComparisonExpr) (left, right []sql.Expression) {
	planner.checkRowOrdering(names, syntax)
	left = planner.bindRow(names, syntax.Left, anyLength)
	return left, planner.bindRow(names, syntax.Right, len(left))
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
func (planner *planner) bindRow(names *scope, syntax ast.Expr, expectedLength int) (elements []sql.Expression) {
	switch node := removeParentheses(syntax).(type) {
	case ast.ValTuple:
		for _, element := range node {
			elements = append(elements, planner.bindExpression(names, element))
		}
	case *ast.Subquery:
		bound := planner.bindSubquery(names, node, scalarRowLimit)
		for index := range bound.outputs {
			bound.keepQuotientDigits(index)
			elements = append(elements, planner.convertMemberToText(bound.readQuotient(index, &scalarSubquery{subqueryExpression{bound}, index})))
		}
	default:
		elements = append(elements, planner.bindExpression(names, node))
	}
	if expectedLength != anyLength && len(elements) != expectedLength {
		checkError(sqlerror.OperandColumns.New("Operand should contain %d column(s)", expectedLength))
	}
	return elements
}

// convertMemberToText returns an ENUM or a SET as the string that a subquery or a function of MySQL returns for it.
func (planner *planner) convertMemberToText(value sql.Expression) sql.Expression {
	if isEnumerated(value.Type(planner.ctx)) {
		return scalar.NewText(planner.ctx, value)
	}
	return scalar.NewLocalTime(planner.ctx, scalar.NewComputedValue(planner.ctx, value))
}
