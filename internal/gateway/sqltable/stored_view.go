package sqltable

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// maxCachedViewBytes limits the descriptors that a statement keeps.
const maxCachedViewBytes = 2 << 20

// StoredView is the result of CREATE VIEW. The engine sees it as a table without rows, which it only describes.
type StoredView struct {
	*VirtualTable
	database *database
	// descriptor is nil if the statement has listed the view without keeping it.
	descriptor *pb.View
}

// ReadDescriptor fails with error 1146 if the view has been dropped since the statement listed it.
func (view *StoredView) ReadDescriptor(ctx *sql.Context) (*pb.View, error) {
	if view.descriptor != nil {
		return view.descriptor, nil
	}
	stored, err := view.database.cluster.Catalog.FindView(ctx, view.database.Name(), view.name)
	if stored.View == nil && err == nil {
		return nil, sql.ErrTableNotFound.New(view.name)
	}
	return stored.View, getStatement(ctx).recordError(err)
}

// Schema implements sql.Table. A view whose query is invalid has no columns.
func (view *StoredView) Schema(ctx *sql.Context) sql.Schema {
	if view.columns == nil {
		// The statement has recorded any error of the catalog.
		columns, _ := ctx.Session.(Session).DescribeView(ctx, &pb.View{Database: view.database.Name(), Name: view.name})
		view.columns = append(sql.Schema{}, columns...)
	}
	return view.columns
}

// viewCache has the views that a statement has listed or read.
type viewCache struct {
	// views is indexed by makeViewKey.
	views     map[[2]string]StoredView
	byteCount int
	// listedNames is indexed by the lowercase name of a database.
	listedNames map[string][]string
}

func makeViewKey(database, name string) [2]string {
	return [2]string{strings.ToLower(database), strings.ToLower(name)}
}

func (cache *viewCache) addView(database *database, descriptor *pb.View) {
	key := makeViewKey(database.Name(), descriptor.Name)
	if _, isCached := cache.views[key]; isCached {
		return
	} else if cache.views == nil {
		cache.views = map[[2]string]StoredView{}
	}
	view := StoredView{VirtualTable: &VirtualTable{name: descriptor.Name, listRows: listNoRows}, database: database}
	if byteCount := cache.byteCount + descriptor.SizeVT(); byteCount <= maxCachedViewBytes {
		view.descriptor, cache.byteCount = descriptor, byteCount
	}
	cache.views[key] = view
}

func listNoRows(*sql.Context) ([]sql.Row, error) { return nil, nil }

// listViewNames reads the views of the database once in a statement.
func (database *database) listViewNames(ctx *sql.Context) ([]string, error) {
	statement, key := getStatement(ctx), strings.ToLower(database.Name())
	cache := &statement.viewCache
	if names, isListed := cache.listedNames[key]; isListed {
		return names, nil
	} else if cache.listedNames == nil {
		cache.listedNames = map[string][]string{}
	}
	var names []string
	err := database.cluster.Catalog.ScanViews(ctx, database.Name(), func(descriptor *pb.View) {
		names = append(names, descriptor.Name)
		cache.addView(database, descriptor)
	})
	if err != nil {
		return nil, statement.recordError(err)
	}
	cache.listedNames[key] = names
	return names, nil
}

// FindListedView returns nil unless the running statement has listed or read a view of that name.
func FindListedView(ctx *sql.Context, database, name string) *StoredView {
	if view, isCached := getStatement(ctx).viewCache.views[makeViewKey(database, name)]; isCached {
		return &view
	}
	return nil
}

func (database *database) getView(ctx *sql.Context, name string, options sqlparse.TableOptions) (sql.Table, bool, error) {
	view := FindListedView(ctx, database.Name(), name)
	if view == nil {
		stored, err := database.cluster.Catalog.FindView(ctx, database.Name(), name)
		if stored.View == nil {
			return nil, false, getStatement(ctx).recordError(err)
		}
		getStatement(ctx).viewCache.addView(database, stored.View)
		view = FindListedView(ctx, database.Name(), name)
		view.descriptor = stored.View
	}
	switch {
	case options.IsIndexListing:
		return NewVirtualTable(database.Name(), view.name, getIndexListingColumns(ctx), listNoRows), true, nil
	case options.IsLocking || options.IsPast || options.Hint != "" || options.OmittedIndexNames != nil:
		return nil, false, sqlerror.NewNotSupported("FOR UPDATE, FOR SHARE, AS OF or an index hint on the view %s; name its tables", name)
	}
	return view, true, nil
}
