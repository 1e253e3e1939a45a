package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// markingParallelism is the number of tables whose leases MarkAllIndexesUnverified awaits at once.
const markingParallelism = 64

// setUnverifiedMark replaces the mark of index. A nil mark lets queries read the index.
func setUnverifiedMark(table *pb.Table, index *pb.Index, mark *pb.UnverifiedIndex) {
	table.UnverifiedIndexes = slices.DeleteFunc(table.UnverifiedIndexes, func(other *pb.UnverifiedIndex) bool { return other.KeyspaceId == index.KeyspaceId })
	if mark != nil {
		mark.KeyspaceId = index.KeyspaceId
		table.UnverifiedIndexes = append(table.UnverifiedIndexes, mark)
	}
}

// markIndexesUnverified includes the indexes that are being built.
func markIndexesUnverified(table *pb.Table, tableVersion uint64) {
	for _, index := range table.Indexes {
		setUnverifiedMark(table, index, &pb.UnverifiedIndex{TableVersion: tableVersion})
	}
}

// markIndexesOfEarlierFormat completes a decoded descriptor. The releases before format 4 could write wrong entries.
func markIndexesOfEarlierFormat(table *pb.Table) {
	if !table.IsVerificationTracked {
		markIndexesUnverified(table, 0)
	}
}

// pruneUnverifiedMarks prepares a descriptor for its publication. A mark ends with its keyspace.
func pruneUnverifiedMarks(next *pb.Table) {
	keyspaceIDs := listKeyspaceIDs(next)
	next.IsVerificationTracked = true
	next.UnverifiedIndexes = slices.DeleteFunc(next.UnverifiedIndexes, func(mark *pb.UnverifiedIndex) bool { return !slices.Contains(keyspaceIDs, mark.KeyspaceId) })
}

// copyUpgradeVerifications returns a copy of definition without the marks of markIndexesOfEarlierFormat that
// its later version source has lost. The marks of an accepted loss remain.
func copyUpgradeVerifications(definition, source *pb.Table) *pb.Table {
	copied := definition.CloneVT()
	copied.IsVerificationTracked = source.IsVerificationTracked
	for _, index := range copied.Indexes {
		mark := copied.FindUnverifiedIndex(index)
		position := slices.IndexFunc(source.Indexes, func(other *pb.Index) bool { return other.KeyspaceId == index.KeyspaceId })
		if mark != nil && mark.TableVersion == 0 && position >= 0 && source.FindUnverifiedIndex(index) == nil {
			index.VerifiedTimestamp = source.Indexes[position].VerifiedTimestamp
			setUnverifiedMark(copied, index, nil)
		}
	}
	return copied
}

// updateMarks publishes the result of the idempotent update, if it differs, and waits until every gateway uses it.
func (catalog *Catalog) updateMarks(ctx context.Context, tableID uint64, update func(next *pb.Table)) error {
	for {
		current, err := catalog.WaitUntilOnline(ctx, tableID)
		if err != nil {
			return err
		}
		next := current.CloneVT()
		if update(next); !next.EqualVT(current.Table) {
			current, err = catalog.publishVersion(ctx, current, next, change{isRepair: true})
		}
		if err == nil {
			return catalog.WaitForGateways(ctx, tableID, current.Version)
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// MarkAllIndexesUnverified returns once no query can read any index before its next verification. It precedes
// an accepted loss, which can affect every table: a lost range may hold the outcome of any transaction.
func (catalog *Catalog) MarkAllIndexesUnverified(ctx context.Context) error {
	tables, err := catalog.ListTables(ctx, "")
	if err != nil {
		return err
	}
	var markingDelay time.Duration
	group, groupContext := concurrency.NewGroup(ctx, catalog.runtime, markingParallelism)
	for _, table := range tables {
		if len(table.Indexes) == 0 {
			continue
		}
		markingDelay = DefaultLeaseTTL / 2
		group.Go(func() error {
			err := catalog.updateMarks(groupContext, table.TableId, func(next *pb.Table) { markIndexesUnverified(next, next.Version+1) })
			if errors.Is(err, ErrTableNotFound) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// A dropped index cannot be marked.
	if err := catalog.deleteDroppedIndexes(ctx, true); err != nil {
		return err
	}
	if err := catalog.advanceLossTimestamp(ctx); err != nil {
		return err
	}
	// After a jump of the oracle, a lease has expired while isRecentlyRenewed still holds.
	return concurrency.Sleep(ctx, catalog.runtime, markingDelay)
}

// advanceLossTimestamp never lowers metakv.LossTimestampKey, because its value is issued after the one that it replaces was read.
func (catalog *Catalog) advanceLossTimestamp(ctx context.Context) error {
	for {
		previous, err := catalog.store.Get(ctx, metakv.LossTimestampKey)
		if err != nil {
			return err
		}
		timestamp, err := catalog.cluster.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		isUnchanged := []metakv.Condition{metakv.RequireModifiedAt(metakv.LossTimestampKey, previous.ModRevision)}
		if result, err := catalog.store.Commit(ctx, isUnchanged, metakv.Put(metakv.LossTimestampKey, metakv.EncodeNumber(timestamp))); err != nil || result.IsApplied {
			return err
		}
	}
}

// RecordVerification stores whether the index with keyspaceID matched its table at timestamp, which was
// taken after checked was read. failure is nil if it did, and otherwise the new mark.
// It has no effect if the index has been marked again since then.
func (catalog *Catalog) RecordVerification(ctx context.Context, checked Table, keyspaceID uint32, timestamp uint64, failure *pb.UnverifiedIndex) error {
	return catalog.updateMarks(ctx, checked.TableId, func(next *pb.Table) {
		for _, index := range next.Indexes {
			switch mark := next.FindUnverifiedIndex(index); {
			case index.KeyspaceId != keyspaceID || mark.GetTableVersion() > checked.Version:
			case failure == nil && mark != nil:
				index.VerifiedTimestamp = timestamp
				setUnverifiedMark(next, index, nil)
			case failure != nil:
				failure.TableVersion = next.Version + 1
				setUnverifiedMark(next, index, failure)
			}
		}
	})
}

// ListPendingIndexes returns the public indexes that wait for a verification.
func (table Table) ListPendingIndexes() []*pb.Index {
	return slices.DeleteFunc(slices.Clone(table.Indexes), func(index *pb.Index) bool {
		mark := table.FindUnverifiedIndex(index)
		return mark == nil || mark.IsMismatched || index.State != pb.IndexState_INDEX_STATE_PUBLIC
	})
}

// WatchPendingIndexes calls onChange, at first and after each change of a table, with the online tables
// for which ListPendingIndexes is not empty. It returns when ctx ends.
func (catalog *Catalog) WatchPendingIndexes(ctx context.Context, onChange func(tables []Table)) {
	tablesByKey := map[string]Table{}
	metakv.NewMirror(catalog.runtime, catalog.store, tablePrefix, func(changes []metakv.Entry) {
		for _, entry := range changes {
			delete(tablesByKey, entry.Key)
			if table, err := decodeTable(entry); err == nil && !table.IsOffline && len(table.ListPendingIndexes()) > 0 {
				tablesByKey[entry.Key] = table
			}
		}
		onChange(slices.Collect(maps.Values(tablesByKey)))
	}).Run(ctx)
}
