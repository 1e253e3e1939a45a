package catalog

import (
	"context"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

// viewLockPrefix holds a key DATABASE/VIEW/HOLDER under the etcd lease of each TableLocks that includes the view.
const viewLockPrefix = "view-locks/"

func makeDatabaseViewLockPrefix(database string) string {
	return viewLockPrefix + escapeName(database) + "/"
}

func makeViewLockPrefix(database, name string) string {
	return makeDatabaseViewLockPrefix(database) + escapeName(name) + "/"
}

// ViewLock identifies a view that LOCK TABLES names, or that such a view reads.
type ViewLock string

// LockViews keeps other sessions from changing or dropping distinct views. The caller then checks that it has read their current definitions.
func (locks *TableLocks) LockViews(ctx context.Context, views []ViewLock) error {
	for batch := range slices.Chunk(views, metakv.MaxOperationCount) {
		var operations []metakv.Operation
		for _, view := range batch {
			operations = append(operations, metakv.PutWithLease(makeIDKey(string(view), uint64(locks.GetHolderID())), nil, locks.session.GetLease()))
		}
		if _, _, err := locks.catalog.commitOperations(ctx, nil, operations...); err != nil {
			return err
		}
	}
	return nil
}

// WaitForViewUnlock returns once no view of a database has been locked. It fails as WaitWithLockTimeout does.
func (catalog *Catalog) WaitForViewUnlock(ctx context.Context, database string) error {
	_, err := catalog.requireUnlockedViews(ctx, makeDatabaseViewLockPrefix(database))
	return err
}

// requireUnlockedViews waits for the locks with a prefix, and returns the condition that there is none.
func (catalog *Catalog) requireUnlockedViews(ctx context.Context, prefix string) (metakv.Condition, error) {
	defer concurrency.BeginWait(ctx)()
	return metakv.RequireEmptyPrefix(prefix), catalog.WaitWithLockTimeout(ctx, func(ctx context.Context) error {
		for {
			entries, _, err := catalog.store.List(ctx, prefix)
			if err != nil || len(entries) == 0 {
				return err
			}
			var holderIDs []int64
			for _, entry := range entries {
				holderIDs = append(holderIDs, int64(entry.Lease))
			}
			if err := catalog.waitForFirstHolder(ctx, holderIDs); err != nil {
				return err
			}
		}
	})
}
