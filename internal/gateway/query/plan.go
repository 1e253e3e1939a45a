// Package query binds, plans and runs SELECT, INSERT, UPDATE and DELETE: names, joins, subqueries,
// groups, windows, set operations and order. Package scalar supplies the expressions, and package
// accesspath the keys.
//
// A statement passes three phases. A binder resolves its syntax into a boundQuery. A planner chooses
// the order of its joins and creates its operators. The operators run it, and choose their keys.
//
// Every column and every computed value of a statement has a slot in one row, which all operators
// share. An operator writes its slots and calls its consumer, so a subquery or the inner side of a
// join reads outer columns as it reads its own.
//
// Invariants:
//   - After binding, a value is identified by its slot, never by its name or text.
//   - Every predicate is evaluated on every row that a key or a hash table returns, so neither
//     changes a result. Only an equality of integer columns is left to the hash table.
//   - Syntax that the package does not implement is rejected with error 1235.
package query

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// Environment resolves what a query does not define itself.
type Environment interface {
	BindTable(ctx *sql.Context, table *ast.AliasedTableExpr) (Table, error)
	// BindVariable resolves @name or @@name.
	BindVariable(ctx *sql.Context, name *ast.ColName) (sql.Expression, error)
	BindParameter(name string) (sql.Expression, error)
	// BindInView calls bind with the account and the collation of view, and checks the accesses that it returns.
	BindInView(view *pb.View, bind func() ([]Access, error)) error
	// GetAccountName returns CURRENT_USER(), which BindInView changes.
	GetAccountName() string
}

// Table is a resolved table.
type Table struct {
	Database, Name string
	Columns        sql.Schema
	// Stored is nil for a table that the SQL engine implements, whose rows OpenRows returns.
	Stored   *sqltable.Table
	OpenRows func(*sql.Context) (sql.RowIter, error)
	// View, unless nil, replaces Columns, Stored and OpenRows.
	View *pb.View
}

// Plan is a bound statement.
type Plan struct {
	planner *planner
	query   *boundQuery
	columns sql.Schema
	// write is nil for a SELECT. Otherwise it runs query and changes the tables.
	write interface {
		changeRows(ctx *sql.Context, input operator, row sql.Row) (types.OkResult, error)
		getFirstTarget() *target
	}
	defaultLimit *int64
	// root is nil until the plan is run or described.
	root        operator
	row, result sql.Row
}

// Bind resolves the names and types of a statement. It ignores INTO. The caller checks ListAccesses.
func Bind(ctx *sql.Context, environment Environment, syntax ast.Statement) (_ *Plan, err error) {
	defer recoverBindError(&err)
	return bindPlan(ctx, environment, syntax, nil), nil
}

// bindPlan takes a nil replay except for cascadeWatcher.
func bindPlan(ctx *sql.Context, environment Environment, syntax ast.Statement, replay *replay) *Plan {
	plan := &Plan{planner: &planner{}}
	binder := newBinder(ctx, environment, syntax, plan.planner)
	binder.replay = replay
	switch syntax := syntax.(type) {
	case ast.SelectStatement:
		plan.query = binder.bindQuery(nil, nil, syntax)
		for _, output := range plan.query.outputs {
			plan.columns = append(plan.columns, output.Column)
		}
	case *ast.Insert:
		plan.query, plan.write = binder.bindInsert(syntax)
	case *ast.Update:
		plan.query, plan.write = binder.bindUpdate(syntax)
	case *ast.Delete:
		plan.query, plan.write = binder.bindDelete(syntax)
	default:
		checkError(sqlerror.NewNotSupported("a plan for %.80s", ast.String(syntax)))
	}
	if body, isBlock := plan.query.body.(*block); isBlock && plan.write != nil && len(body.from.sources) > 1 {
		body.ignoreGaps()
	}
	// Binding ignores the errors of constants, so a cancelled one may have chosen other types and must not be cached.
	checkError(ctx.Err())
	plan.row, plan.result = make(sql.Row, binder.slotCount+1), make(sql.Row, len(plan.columns))
	return plan
}

// Access is a reference to a table, and the privileges that it requires.
type Access struct {
	sql.PrivilegeCheckSubject
	Privileges []sql.PrivilegeType
	// IsStored is false for a view and for a system table.
	IsStored, IsView bool
}

// ListAccesses returns every reference to a table that the Environment has resolved.
func (plan *Plan) ListAccesses() []Access { return listAccesses(plan.planner.tables) }

func listAccesses(tables []*source) (accesses []Access) {
	for _, table := range tables {
		accesses = append(accesses, Access{sql.PrivilegeCheckSubject{Database: table.database, Table: table.tableName}, table.privileges, table.table != nil, table.derived != nil})
	}
	return accesses
}

// GetReusableSchema returns the version of the plan's only table if the plan keeps no state and may run
// again with other values of its parameters, except those of LIMIT. Otherwise it returns nil.
func (plan *Plan) GetReusableSchema() *sqltable.Schema {
	if planner := plan.planner; len(planner.tables) == 1 && planner.tables[0].table != nil && planner.tables[0].table.HasReusablePlan() &&
		len(planner.subqueries) == 0 && !planner.readsParameters && (plan.write == nil || plan.write.getFirstTarget().watcher == nil) {
		return planner.tables[0].table.GetSchema()
	}
	return nil
}

// SetDefaultLimit applies sql_select_limit. It must precede any run.
func (plan *Plan) SetDefaultLimit(rowCount int64) {
	if body, isBlock := plan.query.body.(*block); isBlock && body.countsRows && !body.hasLimit {
		body.limit, body.hasLimit = min(rowCount, noLimit), true
	}
	plan.defaultLimit = &rowCount
}

// GetColumns describes the result of a SELECT. It returns nil for a write.
func (plan *Plan) GetColumns() sql.Schema { return plan.columns }

// EnableMeasurements adds the figures of the next run to DescribePlan. It must precede any run.
func (plan *Plan) EnableMeasurements() { plan.planner.isMeasured = true }

// SetsFoundRows reports whether the query has SQL_CALC_FOUND_ROWS and LIMIT.
func (plan *Plan) SetsFoundRows() bool {
	body, isBlock := plan.query.body.(*block)
	return isBlock && body.countsRows && body.hasLimit
}

// GetSkippedRowCount returns the number of rows that the query's OFFSET skipped in the last run.
func (plan *Plan) GetSkippedRowCount() int64 {
	if body, isBlock := plan.query.body.(*block); isBlock && body.limiter != nil {
		return body.limiter.skippedCount
	}
	return 0
}

func (plan *Plan) getRoot() operator {
	if plan.root == nil {
		plan.root = plan.query.body.makePlan(plan.planner, request{needed: getSlots(plan.query.outputs)}).operator
		if body, isBlock := plan.query.body.(*block); plan.defaultLimit != nil && (!isBlock || !body.hasLimit) {
			plan.root = &limit{input: plan.root, count: *plan.defaultLimit}
		}
	}
	return plan.root
}

// ChangeRows runs a write.
func (plan *Plan) ChangeRows(ctx *sql.Context) (_ types.OkResult, err error) {
	defer recoverBindError(&err)
	plan.planner.ctx = ctx
	defer clear(plan.row)
	if changed := plan.write.getFirstTarget(); changed.watcher != nil {
		return changed.watcher.runWrite(ctx, plan)
	}
	return plan.write.changeRows(ctx, plan.getRoot(), plan.row)
}

// ProduceRows runs a SELECT. The row that consume receives is valid until it returns.
func (plan *Plan) ProduceRows(ctx *sql.Context, consume func(sql.Row) error) (err error) {
	defer recoverBindError(&err)
	plan.planner.ctx = ctx
	defer clear(plan.row)
	defer clear(plan.result)
	zone := scalar.GetTimeZone(ctx)
	return plan.getRoot().produceRows(ctx, plan.row, func() error {
		for index, output := range plan.query.outputs {
			if plan.result[index] = plan.row[output.slot]; zone != nil && plan.result[index] != nil && types.IsTimestampType(output.Type) {
				plan.result[index] = scalar.ConvertToLocal(plan.result[index].(time.Time), zone)
			}
		}
		return consume(plan.result)
	})
}
