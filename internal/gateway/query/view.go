package query

// A reference to a view is bound as a derived table that sees no name of the enclosing statement.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// maxViewBytes limits the query of a view.
const maxViewBytes = 1 << 20

// openView is a view whose query is being bound.
type openView struct {
	*pb.View
	// expansions has the qualified columns of each *. It is nil unless the view is being defined.
	expansions map[*ast.StarExpr][]string
}

// viewStack lists the open views, the innermost last. Its methods have no effect if it is empty.
type viewStack []openView

// qualifyTable changes table, which must be a copy.
func (views viewStack) qualifyTable(ctx *sql.Context, table *ast.AliasedTableExpr) {
	name := table.Expr.(ast.TableName)
	if len(views) == 0 || !name.DbQualifier.IsEmpty() {
		return
	}
	view := views[len(views)-1]
	if view.expansions != nil && !strings.EqualFold(view.Database, ctx.GetCurrentDatabase()) {
		checkError(sqlerror.NewNotSupported("the unqualified table %s in a view outside the current database; name its database", name.Name))
	}
	table.Expr = ast.TableName{DbQualifier: ast.NewTableIdent(view.Database), Name: name.Name}
}

// fixColumns records the columns of table in a view that is being defined, and hides the later ones from a stored view.
func (views viewStack) fixColumns(table *source) {
	if len(views) == 0 {
		return
	}
	view := views[len(views)-1]
	index := slices.IndexFunc(view.Sources, func(known *pb.ViewSource) bool {
		return strings.EqualFold(known.Database, table.database) && strings.EqualFold(known.Name, table.tableName)
	})
	if index < 0 {
		view.Sources = append(view.Sources, &pb.ViewSource{Database: table.database, Name: table.tableName, ColumnNames: listNames(table.columns)})
		return
	}
	for _, current := range table.columns {
		if !slices.ContainsFunc(view.Sources[index].ColumnNames, func(name string) bool { return strings.EqualFold(name, current.Name) }) {
			// No identifier has a NUL.
			current.Name = fmt.Sprint("\x00", current.slot)
		}
	}
}

func (views viewStack) recordExpansion(star *ast.StarExpr, columns []*column) {
	if len(views) != 1 || views[0].expansions == nil {
		return
	}
	names := make([]string, len(columns))
	for index, expanded := range columns {
		names[index] = sqlparse.QuoteIdentifier(expanded.Source) + "." + sqlparse.QuoteIdentifier(expanded.Name)
	}
	views[0].expansions[star] = names
}

func listNames(columns []*column) (names []string) {
	for _, current := range columns {
		names = append(names, current.Name)
	}
	return names
}

// bindViewQuery returns the syntax tree of a view and its binding.
func (binder *binder) bindViewQuery(view openView) (ast.SelectStatement, *boundQuery) {
	if slices.ContainsFunc(binder.views, func(outer openView) bool {
		return strings.EqualFold(outer.Database, view.Database) && strings.EqualFold(outer.Name, view.Name)
	}) {
		checkError(sqlerror.ViewRecursion.New("`%s`.`%s` contains view recursion", view.Database, view.Name))
	} else if len(binder.views) == maxJoinedTableCount {
		checkError(sqlerror.TooManyTables.New("Too many tables; views may be nested %d deep", maxJoinedTableCount))
	} else if len(view.Query) > maxViewBytes {
		checkError(sqlerror.NewNotSupported("a view whose query has %d bytes; expected at most %d", len(view.Query), maxViewBytes))
	}
	checkError(binder.ctx.Err())
	statement, _, err := sqlparse.Parse(binder.ctx, view.Query, ast.ParserOptions{})
	checkError(err)
	syntax, isQuery := statement.Tree.(ast.SelectStatement)
	if !isQuery || statement.IsLocking || syntax.GetInto() != nil {
		checkError(sqlerror.NewNotSupported("a write, INTO, FOR UPDATE or FOR SHARE in a view"))
	}
	binder.views = append(binder.views, view)
	defer func() { binder.views = binder.views[:len(binder.views)-1] }()
	return syntax, binder.bindDerivedQuery(nil, nil, syntax)
}

func makeViewTable(view *pb.View, bound *boundQuery, alias string) *source {
	var columnNames ast.Columns
	for _, name := range view.ColumnNames {
		columnNames = append(columnNames, ast.NewColIdent(name))
	}
	return makeDerivedTable(bound, alias, columnNames)
}

// bindView checks the privileges of the view's query, so that ListAccesses requires only that on the view.
func (binder *binder) bindView(view *pb.View, alias string) (created *source) {
	tableCount := len(binder.tables)
	checkError(binder.BindInView(view, func() (_ []Access, err error) {
		defer recoverBindError(&err)
		_, bound := binder.bindViewQuery(openView{View: view})
		if body, isBlock := bound.body.(*block); isBlock && view.Algorithm == "TEMPTABLE" {
			// As in MySQL, a derived table with a limit is not merged.
			body.hasLimit = true
		}
		created = binder.addUnroundedColumns(makeViewTable(view, bound, alias))
		return listAccesses(binder.tables[tableCount:]), nil
	}))
	for _, table := range binder.tables[tableCount:] {
		table.privileges = nil
	}
	for _, output := range created.columns {
		output.DatabaseSource = view.Database
		setOrigin(output.Column, view.Name)
	}
	return created
}

// DefineView binds the query of a new view with the privileges of the session, and completes the descriptor: it
// expands each * and sets Sources and ColumnNames. The caller checks the accesses.
func DefineView(ctx *sql.Context, environment Environment, view *pb.View) (_ []Access, err error) {
	defer recoverBindError(&err)
	binder := newBinder(ctx, environment, &ast.Select{}, &planner{})
	defined := openView{view, map[*ast.StarExpr][]string{}}
	syntax, written := binder.bindViewQuery(defined)
	view.Query = requireValue(sqlparse.ExpandStars(view.Query, syntax, defined.expansions))
	_, expanded := binder.bindViewQuery(defined)
	names := listNames(written.outputs)
	for index, name := range names {
		if name == "" || strings.HasSuffix(name, " ") || sqlparse.CheckIdentifier(name) != nil {
			names[index] = fmt.Sprint("Name_exp_", index+1)
		}
	}
	if view.ColumnNames == nil && !slices.Equal(names, listNames(expanded.outputs)) {
		view.ColumnNames = names
	}
	for _, output := range makeViewTable(view, expanded, view.Name).columns {
		checkError(sqlparse.CheckIdentifier(output.Name))
	}
	return listAccesses(binder.tables), nil
}
