package sqlexec

import (
	"io"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/gateway/sqlparse"
	"rangefill/internal/gateway/sqlplan"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
)

// bindStatement resolves the names of a statement and checks the session's privileges.
func (session *Session) bindStatement(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings) (sql.Node, *sql.QueryFlags, error) {
	binder := session.newBinder(ctx, statement.Tree)
	if len(bindings) > 0 {
		binder.SetBindingsWithExpr(bindings)
	}
	node, flags, err := binder.BindOnly(scalar.Lower(statement.Tree), statement.Text, nil)
	if err == nil {
		err = session.authorizePlan(ctx, statement.Tree, node)
	}
	if err == nil && len(bindings) > 0 && len(binder.BindCtx().UnusedBindings()) > 0 {
		err = sqlerror.WrongArguments.New("Incorrect arguments to EXECUTE: the statement has fewer than %d parameters", len(bindings))
	}
	return node, flags, err
}

func (session *Session) planStatement(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings) (sql.Node, *sql.QueryFlags, error) {
	node, flags, err := session.bindStatement(ctx, statement, bindings)
	if err != nil {
		return nil, nil, err
	}
	return session.analyzeStatement(ctx, statement, node, flags)
}

func (session *Session) analyzeStatement(ctx *sql.Context, statement *sqlparse.Statement, node sql.Node, flags *sql.QueryFlags) (_ sql.Node, _ *sql.QueryFlags, err error) {
	switch statement.Tree.(type) {
	case ast.SelectStatement, *ast.Insert, *ast.Update, *ast.Delete, *ast.Explain, *ast.Show:
		if err := checkWriteTargets(ctx, node); err != nil {
			return nil, nil, err
		}
		if node, _, err = sqlplan.CorrectComparisons(ctx, node); err != nil {
			return nil, nil, err
		}
		if node, _, err = sqlplan.UseSubqueryLists(ctx, node); err != nil {
			return nil, nil, err
		}
	}
	node, err = session.executor.engine.Analyzer.Analyze(ctx, node, nil, flags)
	if err == nil && session.GetStatement().IsWrite {
		node, err = sqltable.PlanWrite(ctx, node)
	}
	if err == nil {
		node, _, err = sqlplan.NormalizeEqualities(ctx, node)
	}
	if explain, ok := node.(*plan.DescribeQuery); ok && err == nil {
		node, err = sqltable.ExposeIndexScans(ctx, explain)
	}
	return node, flags, err
}

// checkWriteTargets rejects direct changes to the account tables, which would stay on this gateway.
func checkWriteTargets(ctx *sql.Context, node sql.Node) (err error) {
	switch write := node.(type) {
	case *plan.InsertInto:
		node = write.Destination
	case *plan.Update, *plan.DeleteFrom:
	default:
		return nil
	}
	transform.InspectWithOpaque(ctx, node, func(_ *sql.Context, current sql.Node) bool {
		if table, ok := current.(*plan.ResolvedTable); ok && table.Database() != nil && strings.EqualFold(table.Database().Name(), "mysql") {
			err = sqlerror.NewNotSupported("changing the tables of the mysql database; use CREATE USER and GRANT")
		}
		return err == nil
	})
	return err
}

// runPlan writes the rows of a plan, or returns its result if it has no columns.
func (session *Session) runPlan(ctx *sql.Context, node sql.Node, flags *sql.QueryFlags, writer ResultWriter) (types.OkResult, error) {
	session.GetStatement().MarkExecuting()
	rows, err := session.executor.engine.Analyzer.ExecBuilder.Build(ctx, node, nil)
	if err != nil {
		return types.OkResult{}, err
	}
	rows, columns, err := rowexec.FinalizeIters(ctx, node, flags, rows)
	if err != nil {
		return types.OkResult{}, err
	}
	if columns == nil {
		columns = node.Schema(ctx)
	}
	return session.writeResult(ctx, rows, columns, writer)
}

// writeResult closes rows.
func (session *Session) writeResult(ctx *sql.Context, rows sql.RowIter, columns sql.Schema, writer ResultWriter) (result types.OkResult, err error) {
	defer func() {
		if closeError := rows.Close(ctx); err == nil {
			err = closeError
		}
	}()
	hasRows := len(columns) > 0 && !types.IsOkResultSchema(columns)
	if hasRows {
		writer.StartRows(ctx, columns)
	}
	for {
		row, err := rows.Next(ctx)
		switch {
		case err == io.EOF:
			return result, nil
		case err != nil:
			return result, err
		case hasRows:
			if err := writer.WriteRow(ctx, row); err != nil {
				return result, err
			}
		case types.IsOkResult(row):
			result = types.GetOkResult(row)
		}
	}
}
