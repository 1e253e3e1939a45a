package query

// A reference to a view is bound as a derived table that sees no name of the enclosing statement.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	// maxViewBytes limits the query of a view.
	maxViewBytes = 1 << 20
	// These limit the references to views in one statement, which binds a view again for each, and the sum of their queries.
	maxViewReferenceCount  = 1000
	maxReferencedViewBytes = 16 << 20
	// maxViewDepth limits the sum of sqlparse.MeasureDepth over the open views. The statement has its own limit.
	maxViewDepth = 40_000
)

// openView is a view whose query is being bound.
type openView struct {
	*pb.View
	// depth includes those of the enclosing views.
	depth int
	// isWritten is set while the query of CREATE VIEW is bound as its client wrote it.
	isWritten bool
}

// viewStack lists the open views, the innermost last. Its methods have no effect if it is empty.
type viewStack []openView

// viewUsage describes all views that a binder has opened.
type viewUsage struct {
	referenceCount, byteCount int
	// hasPlaceholder is set if one selects only the constants with which a dump first creates every view.
	hasPlaceholder bool
}

// qualifyTable changes table, which must be a copy.
func (views viewStack) qualifyTable(ctx *sql.Context, table *ast.AliasedTableExpr) {
	name := table.Expr.(ast.TableName)
	if len(views) == 0 || !name.DbQualifier.IsEmpty() {
		return
	}
	view := views[len(views)-1]
	if view.isWritten && !strings.EqualFold(view.Database, ctx.GetCurrentDatabase()) {
		checkError(sqlerror.NewNotSupported("the unqualified table %s in a view outside the current database; name its database", name.Name))
	}
	table.Expr = ast.TableName{DbQualifier: ast.NewTableIdent(view.Database), Name: name.Name}
}

// findSource returns nil unless the query of view names that table or view.
func findSource(view *pb.View, database, name string) *pb.ViewSource {
	for _, known := range view.Sources {
		if strings.EqualFold(known.Database, database) && strings.EqualFold(known.Name, name) {
			return known
		}
	}
	return nil
}

// hideLaterColumns keeps a column that table has gained since the view's definition from capturing a reference to an alias.
func (views viewStack) hideLaterColumns(table *source) {
	if len(views) == 0 || views[len(views)-1].isWritten {
		return
	}
	knownNames := findSource(views[len(views)-1].View, table.database, table.tableName).GetColumnNames()
	for _, current := range table.columns {
		if !slices.ContainsFunc(knownNames, func(name string) bool { return strings.EqualFold(name, current.Name) }) {
			// No identifier has a NUL.
			current.Name = fmt.Sprint("\x00", current.slot)
		}
	}
}

func parseViewQuery(ctx context.Context, text string) ast.SelectStatement {
	if len(text) > maxViewBytes {
		checkError(sqlerror.NewNotSupported("a view whose query has %d bytes; expected at most %d", len(text), maxViewBytes))
	}
	checkError(ctx.Err())
	statement, _, err := sqlparse.Parse(ctx, text, ast.ParserOptions{})
	checkError(err)
	syntax, isQuery := statement.Tree.(ast.SelectStatement)
	if !isQuery || statement.IsLocking || syntax.GetInto() != nil {
		checkError(sqlerror.NewNotSupported("a write, INTO, FOR UPDATE or FOR SHARE in a view"))
	}
	return syntax
}

// qualifyViewQuery returns the canonical form of a view's query, and the names of its columns as that query writes them.
func qualifyViewQuery(ctx context.Context, view *pb.View, listColumnNames func(database, name string) []string) (ast.SelectStatement, []string) {
	syntax := parseViewQuery(ctx, view.Query)
	return syntax, newQualifier(ctx, view, listColumnNames).qualifyQuery(nil, nil, syntax, resultNamed, nil)
}

// qualifyStoredQuery is qualifyViewQuery with the sources of a stored view. Format 6 stored a query as it was written.
func qualifyStoredQuery(ctx context.Context, view *pb.View) (ast.SelectStatement, []string) {
	return qualifyViewQuery(ctx, view, makeStoredColumnLister(view))
}

func makeStoredColumnLister(view *pb.View) func(database, name string) []string {
	return func(database, name string) []string { return findSource(view, database, name).GetColumnNames() }
}

// FormatViewQuery returns the canonical text of a stored view. It reads no other object, so the view may be invalid.
func FormatViewQuery(ctx context.Context, view *pb.View) (_ string, err error) {
	defer recoverBindError(&err)
	syntax, _ := qualifyStoredQuery(ctx, view)
	return sqlparse.FormatQuery(ctx, syntax)
}

// checkViewLimits counts a reference to view, and returns its depth.
func (binder *binder) checkViewLimits(view *pb.View) (depth int) {
	usage := &binder.viewUsage
	if usage.referenceCount, usage.byteCount = usage.referenceCount+1, usage.byteCount+len(view.Query); slices.ContainsFunc(binder.views, func(outer openView) bool {
		return strings.EqualFold(outer.Database, view.Database) && strings.EqualFold(outer.Name, view.Name)
	}) {
		checkError(sqlerror.ViewRecursion.New("`%s`.`%s` contains view recursion", view.Database, view.Name))
	} else if len(binder.views) == maxJoinedTableCount {
		checkError(sqlerror.TooManyTables.New("Too many tables; views may be nested %d deep", maxJoinedTableCount))
	} else if usage.referenceCount > maxViewReferenceCount || usage.byteCount > maxReferencedViewBytes {
		checkError(sqlerror.TooManyTables.New("Too many tables; a statement and its views may have %d references to views, whose queries have %d bytes together",
			maxViewReferenceCount, maxReferencedViewBytes))
	}
	if depth = sqlparse.MeasureDepth(view.Query); len(binder.views) > 0 {
		depth += binder.views[len(binder.views)-1].depth
	}
	if depth > maxViewDepth {
		checkError(sqlerror.StatementTooDeep.New("The nested views of the statement together nest or chain more than %d operators, tables or queries", maxViewDepth))
	}
	checkError(binder.memory.AddBytes(binder.ctx, int64(len(view.Query))))
	return depth
}

func (binder *binder) bindViewQuery(view openView) *boundQuery {
	view.depth = binder.checkViewLimits(view.View)
	var syntax ast.SelectStatement
	if view.isWritten {
		syntax = parseViewQuery(binder.ctx, view.Query)
	} else {
		syntax, _ = qualifyStoredQuery(binder.ctx, view.View)
	}
	binder.viewUsage.hasPlaceholder = binder.viewUsage.hasPlaceholder || len(binder.views) > 0 && isPlaceholder(syntax)
	binder.views = append(binder.views, view)
	defer func() { binder.views = binder.views[:len(binder.views)-1] }()
	return binder.bindDerivedQuery(nil, nil, syntax)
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
		bound := binder.bindViewQuery(openView{View: view})
		if body, isBlock := bound.body.(*block); isBlock && view.Algorithm == "TEMPTABLE" {
			// As in MySQL, a derived table with a limit is not merged.
			body.hasLimit, body.hasImpliedLimit = true, !body.hasLimit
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
