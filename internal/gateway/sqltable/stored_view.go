package sqltable

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// StoredView is the result of CREATE VIEW. The engine sees it as a table without rows, which it only describes.
type StoredView struct {
	*VirtualTable
	Descriptor *pb.View
}

// Schema implements sql.Table. A view whose query is invalid has no columns.
func (view *StoredView) Schema(ctx *sql.Context) sql.Schema {
	if view.columns == nil {
		// The statement has recorded any error of the catalog.
		columns, _ := ctx.Session.(Session).DescribeView(ctx, view.Descriptor)
		view.columns = append(sql.Schema{}, columns...)
	}
	return view.columns
}

// listViews adds the views to the statement's listing of all tables.
func (statement *Statement) listViews(ctx *sql.Context) error {
	views, err := statement.transaction.cluster.Catalog.ListViews(ctx)
	statement.listedViews = map[[2]string]*pb.View{}
	for _, view := range views {
		databaseName := strings.ToLower(view.Database)
		statement.listedViews[[2]string{databaseName, view.Name}] = view
		statement.listedNames[databaseName] = append(statement.listedNames[databaseName], view.Name)
	}
	return statement.recordError(err)
}

// FindListedView returns nil unless the running statement has listed the tables, and name was that of a view.
func FindListedView(ctx *sql.Context, database, name string) *pb.View {
	return getStatement(ctx).listedViews[[2]string{strings.ToLower(database), name}]
}

func (database *database) getView(ctx *sql.Context, name string, options sqlparse.TableOptions) (sql.Table, bool, error) {
	descriptor := FindListedView(ctx, database.Name(), name)
	if descriptor == nil {
		stored, err := database.cluster.Catalog.FindView(ctx, database.Name(), name)
		if descriptor = stored.View; descriptor == nil {
			return nil, false, getStatement(ctx).recordError(err)
		}
	}
	listNoRows := func(*sql.Context) ([]sql.Row, error) { return nil, nil }
	switch {
	case options.IsIndexListing:
		return NewVirtualTable(descriptor.Database, descriptor.Name, getIndexListingColumns(ctx), listNoRows), true, nil
	case options.IsLocking || options.IsPast || options.Hint != "":
		return nil, false, sqlerror.NewNotSupported("FOR UPDATE, FOR SHARE, AS OF or an index hint on the view %s; name its tables", name)
	}
	return &StoredView{&VirtualTable{name: descriptor.Name, listRows: listNoRows}, descriptor}, true, nil
}
