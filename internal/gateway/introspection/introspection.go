// Package introspection describes the cluster to SQL clients. It corrects the engine's SHOW statements and
// information_schema, and defines the system database.
//
// Invariant: a listing shows only what the statement's account may see.
package introspection

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// Planner plans the SHOW statements of one gateway. It is safe for concurrent use.
type Planner struct {
	Analyzer *analyzer.Analyzer
	Accounts *accounts.Registry
	// ComputedVariables names the session variables whose values the engine does not hold.
	ComputedVariables []string
	ReadSettings      func(context.Context) (map[string]uint64, error)
	// ReadStatus returns the values of SHOW STATUS by name.
	ReadStatus func(ctx *sql.Context, isGlobal bool) map[string]any
	// CorrectVariables replaces the values in the rows of SHOW VARIABLES that describe the binlog.
	CorrectVariables func(*sql.Context, []sql.Row)
}

// Binder resolves the names of one statement.
type Binder interface {
	// BindStatement also checks the privileges. hasParameters is false if they belong to a detached filter.
	BindStatement(ctx *sql.Context, statement *sqlparse.Statement, hasParameters bool) (sql.Node, *sql.QueryFlags, error)
	BindVariable(ctx *sql.Context, name *ast.ColName) (sql.Expression, error)
	BindParameter(name string) (sql.Expression, error)
}

// PlanShow returns the plan of a SHOW statement, which the engine runs.
func (planner *Planner) PlanShow(ctx *sql.Context, statement *sqlparse.Statement, names Binder) (sql.Node, *sql.QueryFlags, error) {
	if node, isView, err := planner.PlanViewDefinition(ctx, statement.Tree); isView || err != nil {
		return node, nil, err
	}
	statement, filter := detachShowFilter(statement)
	node, flags, err := names.BindStatement(ctx, statement, filter == nil)
	if err == nil {
		node, _, err = transform.NodeExprs(ctx, node, replaceLike)
	}
	if err == nil {
		node, err = planner.Analyzer.Analyze(ctx, node, nil, flags)
	}
	if err != nil {
		return nil, nil, err
	}
	node, _, err = transform.Node(ctx, node, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node := node.(type) {
		case *plan.ShowColumns:
			if len(node.TargetSchema()) == 0 {
				return nil, transform.SameTree, sqlerror.NewInvalidView(statement.Tree.(*ast.Show).Table.String())
			}
			return columnListing{node, planner}, transform.NewTree, nil
		case *plan.ShowTables, *plan.ShowTableStatus:
			return tableListing{node, planner}, transform.NewTree, nil
		case *plan.ShowVariables:
			return variableListing{node, planner, names}, transform.NewTree, nil
		case *plan.ShowStatus:
			return statusListing{node, planner, strings.EqualFold(statement.Tree.(*ast.Show).Scope, ast.GlobalStr)}, transform.NewTree, nil
		case *plan.ShowGrants:
			return grantListing{node, planner}, transform.NewTree, planner.Accounts.WaitForLease(ctx)
		}
		return node, transform.SameTree, nil
	})
	if err == nil && filter != nil {
		node, err = applyShowFilter(ctx, names, node, statement.Tree.(*ast.Show), filter)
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

// DescribeDefinition returns the row of SHOW CREATE TABLE or SHOW CREATE DATABASE, and nil for another plan.
// With usesSnapshot, it has only the indexes that the open transaction's snapshot satisfies.
func DescribeDefinition(ctx *sql.Context, node sql.Node, usesSnapshot bool) (sql.Row, error) {
	switch show := node.(type) {
	case *plan.ShowCreateTable:
		if table := sqltable.FindTable(show.Child); table != nil {
			text, err := table.FormatCreateTable(ctx, usesSnapshot)
			return sql.Row{table.Name(), text}, err
		}
	case *plan.ShowCreateDatabase:
		name := show.Database().Name()
		return sql.Row{name, ddltext.FormatCreateDatabase(name, plan.GetDatabaseCollation(ctx, show.Database()), show.IfNotExists)}, nil
	}
	return nil, nil
}
