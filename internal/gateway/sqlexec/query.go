package sqlexec

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/query"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// environment resolves the tables, variables and parameters of one statement.
type environment struct {
	session *Session
	// bindings is nil for a statement that is only described.
	bindings Bindings
	// parameters receives each result of BindParameter that has a value.
	parameters         *[]*scalar.Parameter
	keepsDeclaredTypes bool
	// ignoresDefiners binds every view with the account of the session.
	ignoresDefiners bool
}

// bindWithEngine has the engine bind a SELECT without clauses.
func (names environment) bindWithEngine(ctx *sql.Context, selected ast.SelectExpr, tables ...ast.TableExpr) (sql.Node, *sql.QueryFlags, error) {
	tree := &ast.Select{SelectExprs: ast.SelectExprs{selected}, From: tables}
	return accounts.NewBinder(ctx, names.session.executor.engine.Analyzer.Catalog, tree).BindOnly(tree, "", nil)
}

func (names environment) BindTable(ctx *sql.Context, syntax *ast.AliasedTableExpr) (bound query.Table, err error) {
	analyzer := names.session.executor.engine.Analyzer
	if bound, err = names.findTable(ctx, syntax); bound.Stored != nil || bound.View != nil || err != nil {
		return bound, err
	}
	planScan := func(ctx *sql.Context) (sql.Node, error) {
		node, flags, err := names.bindWithEngine(ctx, &ast.StarExpr{}, syntax)
		if err != nil {
			return nil, err
		}
		return analyzer.Analyze(ctx, node, nil, flags)
	}
	node, err := planScan(sqltable.WithListingFilter(ctx, sqltable.ConstantFilter(false)))
	if err != nil {
		return bound, err
	}
	// The engine reads the columns of all tables when it binds this one, so it does that under the filter of the scan.
	listsColumns := strings.EqualFold(bound.Database, sql.InformationSchemaDatabaseName) && strings.EqualFold(bound.Name, information_schema.ColumnsTableName)
	bound.Columns, bound.OpenRows = node.Schema(ctx), func(ctx *sql.Context) (_ sql.RowIter, err error) {
		if listsColumns {
			if node, err = planScan(ctx); err != nil {
				return nil, err
			}
		}
		return analyzer.ExecBuilder.Build(ctx, node, nil)
	}
	return bound, nil
}

func (names environment) findTable(ctx *sql.Context, syntax *ast.AliasedTableExpr) (bound query.Table, err error) {
	name, catalog := syntax.Expr.(ast.TableName), names.session.executor.engine.Analyzer.Catalog
	bound.Database, bound.Name = cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()), name.Name.String()
	if bound.Database == "" {
		return bound, sql.ErrNoDatabaseSelected.New()
	}
	database, err := catalog.Database(ctx, bound.Database)
	if sql.ErrDatabaseNotFound.Is(err) && readsPast(syntax) {
		database, err = names.session.executor.cluster.GetPastDatabase(bound.Database), nil
	}
	if err = cmp.Or(err, accounts.Authorizer{}.CheckTable(ctx, nil, bound.Database, "", bound.Name)); err != nil {
		return bound, err
	}
	var table sql.Table
	if syntax.AsOf == nil {
		table, _, err = catalog.DatabaseTable(ctx, database, bound.Name)
	} else {
		options := string(syntax.AsOf.Time.(*ast.SQLVal).Val)
		table, _, err = catalog.DatabaseTableAsOf(ctx, database, bound.Name, options)
		err = cmp.Or(err, names.session.account.AuthorizeLockingClause(sql.PrivilegeCheckSubject{Database: bound.Database, Table: bound.Name}, options))
	}
	if bound.Stored, _ = table.(*sqltable.Table); bound.Stored != nil {
		bound.Columns = table.Schema(ctx)
	} else if view, isView := table.(*sqltable.StoredView); isView {
		if err == nil {
			bound.View, err = view.ReadDescriptor(ctx)
		}
	}
	return bound, err
}

func readsPast(syntax *ast.AliasedTableExpr) bool {
	if syntax.AsOf == nil {
		return false
	}
	options, err := sqlparse.DecodeTableOptions(string(syntax.AsOf.Time.(*ast.SQLVal).Val))
	return err == nil && options.IsPast
}

func (names environment) BindVariable(ctx *sql.Context, name *ast.ColName) (sql.Expression, error) {
	node, _, err := names.bindWithEngine(ctx, &ast.AliasedExpr{Expr: name})
	if err != nil {
		return nil, err
	}
	return names.session.bindBinlogVariable(ctx, node.(*plan.Project).Projections[0])
}

func (names environment) BindParameter(name string) (sql.Expression, error) {
	value := names.bindings[name]
	if literal, isLiteral := value.(*expression.Literal); isLiteral {
		value = &scalar.Parameter{Literal: literal}
	}
	switch parameter, isParameter := value.(*scalar.Parameter); {
	case isParameter:
		parameter.KeepsDeclaredType, *names.parameters = names.keepsDeclaredTypes, append(*names.parameters, parameter)
		return parameter, nil
	case value != nil:
		return value, nil
	case names.session.GetStatement().IsMetadataOnly:
		return expression.NewBindVar(name), nil
	}
	return nil, sqlerror.WrongArguments.New("The parameter %s has no value", name)
}

// bindQuery binds a SELECT, an INSERT, an UPDATE or a DELETE, and checks the session's privileges.
func (session *Session) bindQuery(ctx *sql.Context, tree ast.Statement, bindings Bindings) (*query.Plan, error) {
	names := environment{session: session, bindings: bindings, parameters: new([]*scalar.Parameter)}
	bound, err := query.Bind(ctx, names, tree)
	if err == nil {
		names.keepsDeclaredTypes, err = scalar.CheckParameterTypes(*names.parameters)
	}
	if names.keepsDeclaredTypes {
		bound, err = query.Bind(ctx, names, tree)
	}
	if err == nil {
		err = session.checkAccesses(bound.ListAccesses())
	}
	if err != nil {
		return nil, err
	}
	if selection, isQuery := tree.(ast.SelectStatement); isQuery && selection.GetInto() == nil && session.settings.selectLimit >= 0 {
		bound.SetDefaultLimit(session.settings.selectLimit)
	}
	return bound, nil
}

// checkAccesses requires the privileges of each access, and also furtherPrivileges.
func (session *Session) checkAccesses(accesses []query.Access, furtherPrivileges ...sql.PrivilegeType) error {
	for _, access := range accesses {
		if err := session.account.RequirePrivileges(access.PrivilegeCheckSubject, append(slices.Clip(access.Privileges), furtherPrivileges...)...); err != nil {
			return err
		}
	}
	return nil
}

// describeStatement returns the columns of a statement's result, if it has any.
func (session *Session) describeStatement(ctx *sql.Context, statement *sqlparse.Statement) (sql.Schema, error) {
	if listing, isListing := findBinlogListing(statement.Tree); isListing {
		return listing.columns, nil
	}
	switch tree := statement.Tree.(type) {
	case *ast.Show:
		node, isView, err := session.executor.showPlanner.PlanViewDefinition(ctx, tree)
		if !isView && err == nil {
			node, _, err = session.bindStatement(ctx, statement, nil)
		}
		if err != nil {
			return nil, err
		}
		return node.Schema(ctx), nil
	case *ast.Explain:
		if _, err := session.bindQuery(ctx, tree.Statement, nil); err != nil {
			return nil, err
		}
		return plan.DescribePlanSchema, nil
	case ast.SelectStatement, *ast.Insert, *ast.Update, *ast.Delete:
		bound, err := session.getDescribingPlan(ctx, statement)
		if selection, isQuery := tree.(ast.SelectStatement); err != nil || isQuery && selection.GetInto() != nil {
			return nil, err
		}
		return bound.GetReportedColumns(), nil
	}
	return nil, nil
}

// runQuery runs a SELECT, an INSERT, an UPDATE, a DELETE or an EXPLAIN.
func (session *Session) runQuery(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings, writer ResultWriter) (result types.OkResult, err error) {
	if explain, isExplain := statement.Tree.(*ast.Explain); isExplain {
		return result, session.explainQuery(ctx, explain, bindings, writer)
	}
	bound, err := session.getPlan(ctx, statement, bindings)
	if err != nil {
		return result, err
	}
	defer session.meter.addAttempt(ctx, session, bound)
	switch selection, isQuery := statement.Tree.(ast.SelectStatement); {
	case !isQuery:
		result, err = bound.ChangeRows(ctx)
	case selection.GetInto() != nil:
		result, err = selectIntoVariables(ctx, bound, selection.GetInto().Variables)
		if bound.RecordReturnedRows(int64(result.RowsAffected)); err == nil && !bound.SetsFoundRows() {
			ctx.GetLastQueryInfo().FoundRows.Store(int64(result.RowsAffected) + bound.GetSkippedRowCount())
		}
	default:
		var rowCount int64
		if statement.IsDumpQuery {
			writer = newDumpWriter(ctx, writer, bound.GetColumns())
		}
		writer.StartRows(ctx, bound.GetReportedColumns())
		err = bound.ProduceRows(ctx, func(row sql.Row) error {
			rowCount++
			return writer.WriteRow(ctx, row)
		})
		session.meter.RowsReturned = uint64(rowCount)
		bound.RecordReturnedRows(rowCount)
		if ctx.GetLastQueryInfo().RowCount.Store(-1); !bound.SetsFoundRows() {
			ctx.GetLastQueryInfo().FoundRows.Store(rowCount + bound.GetSkippedRowCount())
		}
		return result, err
	}
	ctx.GetLastQueryInfo().RowCount.Store(int64(result.RowsAffected))
	return result, err
}

// readSingleRow returns nil if the query has no row.
func readSingleRow(ctx *sql.Context, bound *query.Plan) (only sql.Row, err error) {
	err = bound.ProduceRows(ctx, func(row sql.Row) error {
		if only != nil {
			return sqlerror.TooManyRows.New("Result consisted of more than one row")
		}
		only = slices.Clone(row)
		return nil
	})
	return only, err
}

func selectIntoVariables(ctx *sql.Context, bound *query.Plan, variables ast.Variables) (result types.OkResult, _ error) {
	if len(variables) != len(bound.GetColumns()) {
		return result, sqlerror.WrongColumnCount.New("INTO has %d variables for %d columns", len(variables), len(bound.GetColumns()))
	}
	row, err := readSingleRow(ctx, bound)
	for index := 0; index < len(row) && err == nil; index++ {
		name, isUserVariable := getUserVariableName(variables[index].String())
		if !isUserVariable {
			return result, sql.ErrUndeclaredVariable.New(name)
		}
		// The row has a TIMESTAMP in the zone of the session.
		valueType := scalar.NewLocalTime(ctx, expression.NewLiteral(nil, bound.GetColumns()[index].Type)).Type(ctx)
		result.RowsAffected, err = 1, ctx.SetUserVariable(ctx, name, row[index], valueType)
	}
	return result, err
}

func (session *Session) explainQuery(ctx *sql.Context, explain *ast.Explain, bindings Bindings, writer ResultWriter) error {
	bound, err := session.bindQuery(ctx, explain.Statement, bindings)
	if err == nil {
		// A plan shows the expressions and the tables inside its views.
		indirect := slices.DeleteFunc(bound.ListAccesses(), func(access query.Access) bool { return len(access.Privileges) > 0 })
		views := slices.DeleteFunc(bound.ListAccesses(), func(access query.Access) bool { return !access.IsView })
		if session.checkAccesses(indirect, sql.PrivilegeType_Select) != nil || session.checkAccesses(views, sql.PrivilegeType_ShowView) != nil {
			return sqlerror.ViewNotExplainable.New("EXPLAIN/SHOW can not be issued; lacking privileges for underlying table")
		}
	}
	if err == nil && explain.Analyze {
		if bound.GetColumns() == nil {
			return sqlerror.NewNotSupported("EXPLAIN ANALYZE of a write; analyze a SELECT with its WHERE clause")
		}
		bound.EnableMeasurements()
		err = bound.ProduceRows(ctx, func(sql.Row) error { return nil })
	}
	if err != nil {
		return err
	}
	lines, err := bound.DescribePlan(ctx)
	if err == nil && explain.ExplainFormat == "JSON" {
		lines = []string{formatPlanAsJSON(lines)}
	}
	writer.StartRows(ctx, plan.DescribePlanSchema)
	for index := 0; index < len(lines) && err == nil; index++ {
		err = writer.WriteRow(ctx, sql.Row{lines[index]})
	}
	return err
}

// evaluateSubqueries returns a SET whose values with subqueries have become literals, so that the engine
// plans no query. So have those with variables, which MySQL reads before it assigns any.
func (session *Session) evaluateSubqueries(ctx *sql.Context, tree ast.Statement, bindings Bindings) (ast.Statement, error) {
	set, isSet := tree.(*ast.Set)
	isEvaluated := func(assignment *ast.SetVarExpr) bool {
		return hasSubquery(assignment.Expr) || hasBinlogVariable(assignment.Expr) || assignment != set.Exprs[0] && hasVariable(assignment.Expr)
	}
	if !isSet || !slices.ContainsFunc(set.Exprs, isEvaluated) {
		return tree, nil
	}
	evaluated := &ast.Set{}
	for _, assignment := range set.Exprs {
		replaced := *assignment
		if evaluated.Exprs = append(evaluated.Exprs, &replaced); !isEvaluated(assignment) {
			continue
		}
		bound, err := session.bindQuery(ctx, &ast.Select{SelectExprs: ast.SelectExprs{&ast.AliasedExpr{Expr: assignment.Expr}}, Into: &ast.Into{}}, bindings)
		if err != nil {
			return nil, err
		}
		row, err := readSingleRow(ctx, bound)
		if err != nil {
			return nil, err
		}
		replaced.Expr = query.InjectExpression(expression.NewLiteral(row[0], bound.GetColumns()[0].Type))
	}
	return evaluated, nil
}

func hasSubquery(tree ast.SQLNode) bool {
	return sqlparse.ContainsNode(tree, func(node ast.SQLNode) bool {
		_, isSubquery := node.(*ast.Subquery)
		return isSubquery
	})
}

func hasVariable(tree ast.SQLNode) bool {
	return sqlparse.ContainsNode(tree, func(node ast.SQLNode) bool {
		name, isName := node.(*ast.ColName)
		return isName && strings.HasPrefix(name.Name.String(), "@")
	})
}
