package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// TypeErrors are those that a query can get from the types or the keys of its columns, such as a placeholder's.
var TypeErrors = []sqlerror.Code{
	sqlerror.NotSupported, sqlerror.UngroupedColumn, sqlerror.MixedAggregation, sqlerror.WrongArguments, 1253, 1267, 1270, 1271, 3146, 3587, 3588, 3995,
}

// isPlaceholder reports whether syntax is the SELECT of constants with which mysqldump and mariadb-dump first create a view.
func isPlaceholder(syntax ast.SelectStatement) bool {
	query, isSelect := syntax.(*ast.Select)
	return isSelect && len(query.From) == 0 && !slices.ContainsFunc(query.SelectExprs, func(element ast.SelectExpr) bool {
		text := ast.String(element.(*ast.AliasedExpr).Expr)
		return text != "1" && text != "null"
	})
}

// DefineView checks the query of a new view with the privileges of the session, and completes the descriptor: it makes
// Query canonical, and sets Sources and ColumnNames. The caller checks the accesses.
func DefineView(ctx *sql.Context, environment Environment, view *pb.View) (accesses []Access, err error) {
	defer recoverBindError(&err)
	checkViewQuery(ctx, environment, openView{View: view, isWritten: true})
	syntax, names := qualifyViewQuery(ctx, view, func(database, name string) []string {
		if findSource(view, database, name) == nil {
			view.Sources = append(view.Sources, readSource(ctx, environment, database, name))
			accesses = append(accesses, Access{PrivilegeCheckSubject: sql.PrivilegeCheckSubject{Database: database, Table: name}, Privileges: []sql.PrivilegeType{sql.PrivilegeType_Select}})
		}
		return findSource(view, database, name).ColumnNames
	})
	view.Query = requireValue(sqlparse.FormatQuery(ctx, syntax))
	if view.ColumnNames == nil && slices.ContainsFunc(names, func(name string) bool { return !isValidColumnName(name) }) {
		for index, name := range names {
			if view.ColumnNames = append(view.ColumnNames, name); !isValidColumnName(name) {
				view.ColumnNames[index] = fmt.Sprint("Name_exp_", index+1)
			}
		}
	}
	for _, name := range view.ColumnNames {
		checkError(sqlparse.CheckIdentifier(name))
	}
	if bound := checkViewQuery(ctx, environment, openView{View: view}); bound != nil {
		makeViewTable(view, bound, view.Name)
	}
	return accesses, nil
}

// checkViewQuery returns nil if the query fails only on the types of a placeholder, which a restore replaces later.
func checkViewQuery(ctx *sql.Context, environment Environment, view openView) (bound *boundQuery) {
	binder := newBinder(ctx, environment, &ast.Select{}, &planner{})
	defer binder.memory.ReleaseAll(ctx)
	err := func() (err error) {
		defer recoverBindError(&err)
		bound = binder.bindViewQuery(view)
		return nil
	}()
	if !binder.viewUsage.hasPlaceholder || !slices.ContainsFunc(TypeErrors, func(code sqlerror.Code) bool { return code.Matches(err) }) {
		checkError(err)
	}
	return bound
}

// readSource lists the columns of a view without binding it.
func readSource(ctx *sql.Context, environment Environment, database, name string) *pb.ViewSource {
	table := requireValue(environment.BindTable(ctx, sqlparse.NewTableReference(database, name)))
	created := &pb.ViewSource{Database: cmp.Or(table.Database, database), Name: table.Name, ColumnNames: table.View.GetColumnNames()}
	if table.View != nil && created.ColumnNames == nil {
		_, created.ColumnNames = qualifyStoredQuery(ctx, table.View)
	}
	for _, column := range table.Columns {
		created.ColumnNames = append(created.ColumnNames, column.Name)
	}
	return created
}
