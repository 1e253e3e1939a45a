package sqlexec

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/introspection"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// bindStatement has the engine resolve a statement that package query does not plan. It checks the session's privileges.
func (session *Session) bindStatement(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings) (sql.Node, *sql.QueryFlags, error) {
	tree, err := session.evaluateSubqueries(ctx, statement.Tree, bindings)
	if err != nil {
		return nil, nil, err
	}
	binder := accounts.NewBinder(ctx, session.executor.engine.Analyzer.Catalog, statement.Tree)
	if len(bindings) > 0 {
		binder.SetBindingsWithExpr(bindings)
	}
	node, flags, err := binder.BindOnly(scalar.Lower(tree), statement.Text, nil)
	if err == nil {
		err = binder.AuthorizePlan(node)
	}
	if kill, isKill := node.(*plan.Kill); isKill && err == nil {
		err = session.authorizeKill(kill.ConnID)
	}
	if err == nil && tree == statement.Tree && len(bindings) > 0 && len(binder.BindCtx().UnusedBindings()) > 0 {
		err = sqlerror.WrongArguments.New("Incorrect arguments to EXECUTE: the statement has fewer than %d parameters", len(bindings))
	}
	return node, flags, err
}

// BindStatement implements introspection.Binder.
func (names environment) BindStatement(ctx *sql.Context, statement *sqlparse.Statement, hasParameters bool) (sql.Node, *sql.QueryFlags, error) {
	if !hasParameters {
		names.bindings = nil
	}
	return names.session.bindStatement(ctx, statement, names.bindings)
}

func (session *Session) planStatement(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings) (sql.Node, *sql.QueryFlags, error) {
	switch statement.Tree.(type) {
	case *ast.Show, *ast.ShowGrants:
		return session.executor.showPlanner.PlanShow(ctx, statement, environment{session: session, bindings: bindings, parameters: new([]*scalar.Parameter)})
	}
	node, flags, err := session.bindStatement(ctx, statement, bindings)
	if err == nil {
		node, err = session.executor.engine.Analyzer.Analyze(ctx, node, nil, flags)
	}
	return node, flags, err
}

// runPlan writes the rows of a plan, or returns its result if it has no columns.
func (session *Session) runPlan(ctx *sql.Context, node sql.Node, flags *sql.QueryFlags, writer ResultWriter) (types.OkResult, error) {
	if row, err := introspection.DescribeDefinition(ctx, node, session.transaction != nil && session.isolation != readCommitted); err != nil {
		return types.OkResult{}, err
	} else if row != nil {
		return session.writeResult(ctx, sql.RowsToRowIter(row), node.Schema(ctx), writer)
	}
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
