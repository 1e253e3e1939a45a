package introspection

// The engine's filters of SHOW compare every column by its bytes, and cannot read the value of a variable.

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// caseSensitiveColumns lists, by the type of a SHOW, the columns that have a binary collation in MySQL.
var caseSensitiveColumns = map[string][]string{
	"columns": {"Type", "Key", "Default", "Comment"}, "fields": {"Type", "Key", "Default", "Comment"},
	"tables": {"Table_type"}, ast.TableStatusStr: {"Row_format"},
	"databases": nil, "schemas": nil, "charset": nil, "variables": nil, "status": nil,
}

// IsListing reports whether MySQL runs show as a SELECT, which sets FOUND_ROWS().
func IsListing(show *ast.Show) bool {
	_, isListed := caseSensitiveColumns[strings.ToLower(show.Type)]
	return isListed
}

// detachShowFilter returns a SHOW without its LIKE or WHERE clause, and that clause. For other statements the clause is nil.
func detachShowFilter(statement *sqlparse.Statement) (unfiltered *sqlparse.Statement, filter *ast.ShowFilter) {
	show, isShow := statement.Tree.(*ast.Show)
	if !isShow || !IsListing(show) {
		return statement, nil
	}
	unfiltered, show = new(*statement), new(*show)
	unfiltered.Tree, filter, show.Filter = show, show.Filter, nil
	if options := show.ShowTablesOpt; options != nil && options.Filter != nil {
		filter, show.ShowTablesOpt = options.Filter, new(*options)
		show.ShowTablesOpt.Filter = nil
	}
	return unfiltered, filter
}

// applyShowFilter returns the rows of listing that satisfy filter.
func applyShowFilter(ctx *sql.Context, names Binder, listing sql.Node, show *ast.Show, filter *ast.ShowFilter) (sql.Node, error) {
	columns := sqltable.MakeCaseInsensitive(listing.Schema(ctx), caseSensitiveColumns[strings.ToLower(show.Type)]...)
	syntax := filter.Filter
	if syntax == nil {
		syntax = &ast.ComparisonExpr{Left: ast.NewColName(columns[0].Name), Operator: ast.LikeStr, Right: ast.NewStrVal([]byte(filter.Like))}
	}
	condition, err := scalar.Bind(ctx, syntax, func(node ast.Expr) (sql.Expression, error) {
		switch node := node.(type) {
		case *ast.ColName:
			if sqlparse.IsVariable(node) {
				return names.BindVariable(ctx, node)
			}
			index := columns.IndexOfColName(node.Name.String())
			if index < 0 {
				return nil, sqlerror.UnknownColumn.New("Unknown column '%s' in 'where clause'", node.Name)
			}
			return expression.NewGetField(index, columns[index].Type, columns[index].Name, true), nil
		case *ast.SQLVal:
			if node.Type == ast.ValArg {
				return names.BindParameter(strings.TrimPrefix(string(node.Val), ":"))
			}
		case *ast.Subquery, *ast.ExistsExpr:
			return nil, sqlerror.NewNotSupported("a subquery in SHOW; SELECT its value INTO a variable first")
		}
		return nil, nil
	})
	if err == nil {
		condition, err = scalar.NewCondition(ctx, condition)
	}
	if err != nil {
		return nil, err
	}
	return plan.NewFilter(ctx, condition, listing), nil
}
