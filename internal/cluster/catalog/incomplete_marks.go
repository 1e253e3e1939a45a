package catalog

// A transaction keeps its version of a table after the end of the lease, so only a mark under incompletePrefix tells it that the
// table has lost rows. A gateway's watch may lag without bound. So it trusts the absence of a mark for markValidity after a
// linearizable read of the marks, and no store serves the partial rows until IncompleteMarkDelay after the mark.

import (
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	markValidity        = 10 * time.Second
	markRefreshInterval = markValidity / 5
	// IncompleteMarkDelay exceeds markValidity by more than the rates of two clocks can differ.
	IncompleteMarkDelay = markValidity + time.Second
)

// markSnapshot is the result of one read of the marks.
type markSnapshot struct {
	// startUptime precedes the read.
	startUptime time.Duration
	marks       []metakv.Entry
}

func (manager *LeaseManager) readMarks(ctx context.Context) (*markSnapshot, error) {
	snapshot := &markSnapshot{startUptime: manager.catalog.runtime.GetUptime()}
	var err error
	if snapshot.marks, _, err = manager.catalog.store.List(ctx, incompletePrefix); err != nil {
		return nil, fmt.Errorf("read the marks of incomplete tables: %w", err)
	}
	manager.markSnapshot.Store(snapshot)
	return snapshot, nil
}

// refreshMarks runs until ctx ends.
func (manager *LeaseManager) refreshMarks(ctx context.Context) {
	for err := error(nil); err == nil; err = concurrency.Sleep(ctx, manager.catalog.runtime, markRefreshInterval) {
		_, _ = manager.readMarks(ctx) // CheckCompleteness repeats it and reports the error.
	}
}

// getValidMarks returns nil if the last read of the marks is too old.
func (manager *LeaseManager) getValidMarks() *markSnapshot {
	if snapshot := manager.markSnapshot.Load(); snapshot != nil && manager.catalog.runtime.GetUptime()-snapshot.startUptime < markValidity {
		return snapshot
	}
	return nil
}

// MayHaveIncompleteKeyspaces reports false only if CheckCompleteness succeeds for every lease.
func (manager *LeaseManager) MayHaveIncompleteKeyspaces() bool {
	snapshot := manager.getValidMarks()
	return snapshot == nil || len(snapshot.marks) > 0
}

// CheckCompleteness follows each read. It fails with ErrSchemaChanged if the rows have been marked as incomplete since the lease's
// version. It makes a request only if the gateway has not reached meta for markValidity.
func (lease *Lease) CheckCompleteness(ctx context.Context) (err error) {
	manager, held := lease.manager, lease.Table
	snapshot := manager.getValidMarks()
	if snapshot == nil {
		if snapshot, err = manager.readMarks(ctx); err != nil {
			return err
		}
	}
	for _, mark := range snapshot.marks {
		if mark.ModRevision > held.Revision && mark.Key == makeIncompleteKey(held.KeyspaceId) {
			return fmt.Errorf("%w: table %s has lost rows, and was renamed to %s", ErrSchemaChanged, held.GetQualifiedName(), mark.Value)
		}
	}
	return nil
}

// GetLastMarkRevision returns the revision of the newest mark, or 0.
func (catalog *Catalog) GetLastMarkRevision(ctx context.Context) (revision int64, err error) {
	marks, _, err := catalog.store.List(ctx, incompletePrefix)
	for _, mark := range marks {
		revision = max(revision, mark.ModRevision)
	}
	return revision, err
}
