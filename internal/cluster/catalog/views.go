package catalog

// A view has no versions and no leases: no stored data depends on it, and each statement reads it from etcd.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

// viewPrefix maps DATABASE/VIEW to a pb.View.
const viewPrefix = "views/"

// MaxDroppedViewCount keeps DropViews within one etcd transaction.
const MaxDroppedViewCount = metakv.MaxOperationCount / 2

func makeViewPrefix(database string) string { return viewPrefix + escapeName(database) + "/" }

func makeViewKey(database, name string) string { return makeViewPrefix(database) + escapeName(name) }

// View is a stored view, and the etcd revision that wrote it.
type View struct {
	*pb.View
	Revision int64
}

func (view View) requireCurrent() metakv.Condition {
	return metakv.RequireModifiedAt(makeViewKey(view.Database, view.Name), view.Revision)
}

func decodeView(entry metakv.Entry) (View, error) {
	view := View{View: new(pb.View), Revision: entry.ModRevision}
	if err := view.UnmarshalVT(entry.Value); err != nil {
		return View{}, fmt.Errorf("decode %s: %w", entry.Key, err)
	}
	return view, nil
}

// FindView returns the zero View if no view has the name.
func (catalog *Catalog) FindView(ctx context.Context, database, name string) (View, error) {
	entry, err := catalog.store.Get(ctx, makeViewKey(database, name))
	if err != nil || !entry.Exists() {
		return View{}, err
	}
	return decodeView(entry)
}

// ListViews returns the views of all databases.
func (catalog *Catalog) ListViews(ctx context.Context) (views []*pb.View, _ error) {
	entries, _, err := catalog.store.List(ctx, viewPrefix)
	for _, entry := range entries {
		view, err := decodeView(entry)
		if err != nil {
			return nil, err
		}
		views = append(views, view.View)
	}
	return views, err
}

// viewPageLength bounds the memory of ScanViews, because a view can have 1 MiB.
const viewPageLength = 8

// ScanViews calls consume for each view of one database. Its pages may be of different revisions.
func (catalog *Catalog) ScanViews(ctx context.Context, database string, consume func(*pb.View)) error {
	for afterKey := ""; ; {
		entries, err := catalog.store.ListPage(ctx, makeViewPrefix(database), afterKey, viewPageLength)
		for _, entry := range entries {
			view, err := decodeView(entry)
			if err != nil {
				return err
			}
			consume(view.View)
			afterKey = entry.Key
		}
		if err != nil || len(entries) < viewPageLength {
			return err
		}
	}
}

// ListBaseTables returns the table with a name, or else the tables that the view with that name reads, and all views on the way. It fails with ErrTableNotFound.
func (catalog *Catalog) ListBaseTables(ctx context.Context, database, name string) (tables []Table, views []ViewLock, _ error) {
	sources, isListed := []*pb.ViewSource{{Database: database, Name: name}}, map[string]bool{}
	for index := 0; index < len(sources); index++ {
		database, name = sources[index].Database, sources[index].Name
		table, err := catalog.GetTable(ctx, database, name)
		if err == nil {
			tables = append(tables, table)
			continue
		}
		view, viewError := catalog.FindView(ctx, database, name)
		// A later source may be a system table.
		if viewError != nil || !errors.Is(err, ErrTableNotFound) || view.View == nil && index == 0 {
			return nil, nil, cmp.Or(viewError, err)
		}
		if key := makeViewKey(database, name); !isListed[key] {
			isListed[key], sources = true, append(sources, view.GetSources()...)
			views = append(views, ViewLock(makeViewLockPrefix(database, name)))
		}
	}
	return tables, views, nil
}

// requireNoView returns the condition that no view has the name. It fails with ErrTableExists.
func (catalog *Catalog) requireNoView(ctx context.Context, database, name string) (metakv.Condition, error) {
	view, err := catalog.FindView(ctx, database, name)
	if view.View != nil {
		err = fmt.Errorf("%w: %s.%s is a view", ErrTableExists, database, name)
	}
	return metakv.RequireAbsent(makeViewKey(database, name)), err
}

// PrepareView returns the transaction that writes definition in place of replaced, which is zero for a new view.
// It fails with ErrDatabaseNotFound or ErrTableExists.
func (catalog *Catalog) PrepareView(ctx context.Context, replaced View, definition *pb.View) (conditions []metakv.Condition, _ []metakv.Operation, _ error) {
	view := definition.CloneVT()
	if view.WriteToken = catalog.runtime.Uint64(); replaced.View != nil {
		// A replica may tell names apart by their case, so the view keeps its spelling.
		view.Database, view.Name, conditions = replaced.Database, replaced.Name, []metakv.Condition{replaced.requireCurrent()}
	} else {
		named := &pb.Table{Database: view.Database, Name: view.Name}
		naming, err := catalog.prepareName(ctx, named)
		if err != nil {
			return nil, nil, err
		}
		view.Database, conditions = named.Database, naming.conditions
	}
	value, err := view.MarshalVT()
	record, recordError := catalog.prepareSchemaChange(ctx, &pb.SchemaChange{WrittenView: view})
	return conditions, []metakv.Operation{metakv.Put(makeViewKey(view.Database, view.Name), value), record}, cmp.Or(err, recordError)
}

// WriteView commits the transaction of PrepareView. After ErrConflict, it has changed nothing.
func (catalog *Catalog) WriteView(ctx context.Context, replaced View, definition *pb.View) error {
	if err := catalog.RequireFeature(ctx, clusterversion.Views); err != nil {
		return err
	}
	conditions, operations, err := catalog.PrepareView(ctx, replaced, definition)
	if err != nil {
		return err
	}
	if replaced.View != nil {
		isUnlocked, err := catalog.requireUnlockedViews(ctx, makeViewLockPrefix(replaced.Database, replaced.Name))
		if conditions = append(conditions, isUnlocked); err != nil {
			return err
		}
	}
	err = catalog.commitViews(ctx, conditions, operations...)
	if write := operations[0]; errors.Is(err, txn.ErrOutcomeUnknown) {
		if stored, readError := catalog.store.Get(ctx, write.Key); readError == nil && string(stored.Value) == string(write.Value) {
			return catalog.PersistRevision(ctx, stored.ModRevision)
		}
	}
	return err
}

// DropViews drops all of the distinct views, or none of them with ErrConflict.
func (catalog *Catalog) DropViews(ctx context.Context, views []View) error {
	var pending change
	isReleased, dropped := map[string]bool{}, new(pb.SchemaChange)
	for _, view := range views {
		dropped.DroppedViews = append(dropped.DroppedViews, &pb.TableName{Database: view.Database, Name: view.Name})
		isUnlocked, err := catalog.requireUnlockedViews(ctx, makeViewLockPrefix(view.Database, view.Name))
		if err != nil {
			return err
		}
		pending.conditions = append(pending.conditions, view.requireCurrent(), isUnlocked)
		pending.operations = append(pending.operations, metakv.Delete(makeViewKey(view.Database, view.Name)))
		if releaseKey := makeNameReleaseKey(makeNameKey(view.Database, view.Name)); !isReleased[releaseKey] {
			isReleased[releaseKey], pending.operations = true, append(pending.operations, metakv.Put(releaseKey, nil))
		}
	}
	record, err := catalog.prepareSchemaChange(ctx, dropped)
	if err != nil {
		return err
	}
	return catalog.commitViews(ctx, pending.conditions, append(pending.operations, record)...)
}

func (catalog *Catalog) commitViews(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) error {
	switch result, isAmbiguous, err := catalog.commitOperations(ctx, conditions, operations...); {
	case result.IsApplied:
		return catalog.PersistRevision(ctx, result.Revision)
	case isAmbiguous:
		return errors.Join(fmt.Errorf("%w: change %s", txn.ErrOutcomeUnknown, operations[0].Key), err)
	case err != nil:
		return err
	}
	return fmt.Errorf("%w: %s", ErrConflict, operations[0].Key)
}
