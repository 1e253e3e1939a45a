package sqlexec

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/sqltable"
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

func (session *Session) planStatement(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings) (sql.Node, *sql.QueryFlags, error) {
	if unfiltered, filter := detachShowFilter(statement); filter != nil {
		node, flags, err := session.planStatement(ctx, unfiltered, nil)
		if err == nil {
			node, err = environment{session: session, bindings: bindings, parameters: new([]*scalar.Parameter)}.applyShowFilter(ctx, node, unfiltered.Tree.(*ast.Show), filter)
		}
		return node, flags, err
	}
	node, flags, err := session.bindStatement(ctx, statement, bindings)
	if err != nil {
		return nil, nil, err
	}
	if _, isShow := statement.Tree.(*ast.Show); isShow {
		node, _, err = transform.NodeExprs(ctx, node, replaceLike)
	}
	if err == nil {
		node, err = session.executor.engine.Analyzer.Analyze(ctx, node, nil, flags)
	}
	if _, isShow := statement.Tree.(*ast.Show); isShow && err == nil {
		node, _, err = transform.Node(ctx, node, replaceShowColumns)
	}
	if _, isShow := statement.Tree.(*ast.Show); isShow && err == nil {
		node, _, err = transform.Node(ctx, node, replaceShowVariables)
	}
	if _, isShow := statement.Tree.(*ast.ShowGrants); isShow && err == nil {
		if err = session.executor.Accounts.WaitForLease(ctx); err == nil {
			node, _, err = transform.Node(ctx, node, replaceShowGrants)
		}
	}
	return node, flags, err
}

// replaceLike replaces the filter of SHOW ... LIKE, whose escapes the engine's analyzer ignores.
func replaceLike(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	like, isLike := current.(*expression.Like)
	if !isLike {
		return current, transform.SameTree, nil
	}
	replaced, err := scalar.NewCall(ctx, "like", like.LeftChild, like.RightChild)
	return replaced, transform.NewTree, err
}

// runPlan writes the rows of a plan, or returns its result if it has no columns.
func (session *Session) runPlan(ctx *sql.Context, node sql.Node, flags *sql.QueryFlags, writer ResultWriter) (types.OkResult, error) {
	if show, isShow := node.(*plan.ShowCreateTable); isShow && sqltable.FindTable(show.Child) != nil {
		table := sqltable.FindTable(show.Child)
		text, err := table.FormatCreateTable(ctx, session.transaction != nil && session.isolation != readCommitted)
		if err != nil {
			return types.OkResult{}, err
		}
		return session.writeResult(ctx, sql.RowsToRowIter(sql.Row{table.Name(), text}), node.Schema(ctx), writer)
	}
	if show, isShow := node.(*plan.ShowCreateDatabase); isShow {
		name := show.Database().Name()
		text := sqltable.FormatCreateDatabase(name, plan.GetDatabaseCollation(ctx, show.Database()), show.IfNotExists)
		return session.writeResult(ctx, sql.RowsToRowIter(sql.Row{name, text}), node.Schema(ctx), writer)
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
