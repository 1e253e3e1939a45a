package catalog

// The history holds the definitions that older snapshots need. See journal/protected-timestamps.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// historyPrefix maps TABLE/VERSION to a pb.FormerTable.
	historyPrefix = "table-history/"
	// MaxRetention limits the retention of a table.
	MaxRetention = 30 * 24 * time.Hour
)

// needsHistory is false if next differs only in what a reader of an older snapshot takes from the current version anyway.
func needsHistory(current, next *pb.Table) bool {
	if next == nil {
		return true
	}
	expected := current.CloneVT()
	expected.Version, expected.ActivationTimestamp, expected.ReadableTimestamp = next.Version, next.ActivationTimestamp, next.ReadableTimestamp
	expected.Indexes, expected.IndexDropTimestamp = next.Indexes, next.IndexDropTimestamp
	expected.UnverifiedIndexes, expected.IsVerificationTracked = next.UnverifiedIndexes, next.IsVerificationTracked
	expected.Locks, expected.IsOffline, expected.RetentionSeconds = next.Locks, next.IsOffline, next.RetentionSeconds
	expected.Change, expected.IsPaused = next.Change, next.IsPaused
	return !expected.EqualVT(next)
}

// addHistory records that next, which is nil for a drop, replaces current at endTimestamp. current is nil for a new table.
func (catalog *Catalog) addHistory(ctx context.Context, pending *change, current, next *pb.Table, endTimestamp uint64) error {
	if current == nil || !needsHistory(current, next) || faults.IsDisabled(faults.CatalogHistory) {
		return nil
	}
	// Delete with clusterversion.Oldest.
	if isEnabled, err := catalog.IsFeatureEnabled(ctx, clusterversion.RetainedSnapshots); !isEnabled {
		return err
	}
	if next == nil {
		if err := catalog.releaseFormerKeyspaces(ctx, pending, current); err != nil {
			return err
		}
	}
	value, err := (&pb.FormerTable{Table: current, EndTimestamp: endTimestamp}).MarshalVT()
	pending.operations = append(pending.operations, metakv.Put(makeHistoryKey(current), value))
	return err
}

// releaseFormerKeyspaces lets a drop also free the copies that the table's rewrites have left. Any beyond the limit end with the retention.
func (catalog *Catalog) releaseFormerKeyspaces(ctx context.Context, pending *change, dropped *pb.Table) error {
	const maxReleaseCount = 64
	history, err := catalog.listHistoryWithPrefix(ctx, makeIDKey(historyPrefix, dropped.TableId)+"/")
	history = slices.DeleteFunc(history, func(former formerTable) bool { return former.Table.KeyspaceId == dropped.KeyspaceId })
	for _, former := range history[max(len(history)-maxReleaseCount, 0):] {
		pending.operations = append(pending.operations, metakv.Delete(gc.KeepRetiredForReaders(former.EndTimestamp).Key))
	}
	return err
}

func makeHistoryKey(table *pb.Table) string {
	return makeIDKey(makeIDKey(historyPrefix, table.TableId)+"/", table.Version)
}

// formerTable is a record of the history.
type formerTable struct {
	*pb.FormerTable
	revision int64
}

// listHistory returns the records ordered by table id and version.
func (catalog *Catalog) listHistory(ctx context.Context) ([]formerTable, error) {
	return catalog.listHistoryWithPrefix(ctx, historyPrefix)
}

func (catalog *Catalog) listHistoryWithPrefix(ctx context.Context, prefix string) (history []formerTable, err error) {
	entries, _, err := catalog.store.List(ctx, prefix)
	for _, entry := range entries {
		former := formerTable{new(pb.FormerTable), entry.ModRevision}
		if err := former.UnmarshalVT(entry.Value); err != nil || former.Table == nil {
			return nil, fmt.Errorf("decode %s: %w", entry.Key, cmp.Or(err, ErrTableNotFound))
		}
		history = append(history, former)
	}
	return history, err
}

// listAllVersions includes the tables that are being dropped. It reads the history last, because versions move there.
func (catalog *Catalog) listAllVersions(ctx context.Context) (currentByID map[uint64]*pb.Table, history []formerTable, err error) {
	entries, _, err := catalog.store.List(ctx, tablePrefix)
	if err != nil {
		return nil, nil, err
	}
	currentByID = map[uint64]*pb.Table{}
	for _, entry := range entries {
		table, err := decodeTable(entry)
		if err != nil {
			return nil, nil, err
		}
		currentByID[table.TableId] = table.Table
	}
	history, err = catalog.listHistory(ctx)
	return currentByID, history, err
}

// ListRetentions implements gc.History. The last version of a table sets the retention of all its versions.
func (catalog *Catalog) ListRetentions(ctx context.Context, currentTimestamp uint64) (retentions []*pb.Protection, err error) {
	lastByID, history, err := catalog.listAllVersions(ctx)
	addRetention := func(last *pb.Table, keyspaceIDs ...uint32) {
		if retention := time.Duration(last.RetentionSeconds) * time.Second; retention > 0 {
			retentions = append(retentions, &pb.Protection{Timestamp: keys.AddDuration(currentTimestamp, -retention), KeyspaceIds: keyspaceIDs})
		}
	}
	for _, tableID := range slices.Sorted(maps.Keys(lastByID)) {
		addRetention(lastByID[tableID], listKeyspaceIDs(lastByID[tableID])...)
	}
	for _, former := range slices.Backward(history) {
		table := former.Table
		lastByID[table.TableId] = cmp.Or(lastByID[table.TableId], table)
		addRetention(lastByID[table.TableId], table.KeyspaceId)
	}
	return retentions, err
}

// PruneHistory implements gc.History.
func (catalog *Catalog) PruneHistory(ctx context.Context, published *pb.SafePoints) error {
	history, err := catalog.listHistory(ctx)
	var deletions []metakv.Operation
	for _, former := range history {
		if former.EndTimestamp <= published.FindSafePoint(former.Table.KeyspaceId) {
			deletions = append(deletions, metakv.Delete(makeHistoryKey(former.Table)))
		}
	}
	return cmp.Or(err, catalog.commitInBatches(ctx, deletions), catalog.PruneSchemaLog(ctx))
}

func (catalog *Catalog) commitInBatches(ctx context.Context, operations []metakv.Operation) error {
	for batch := range slices.Chunk(operations, metakv.MaxOperationCount) {
		if _, _, err := catalog.commitOperations(ctx, nil, batch...); err != nil {
			return err
		}
	}
	return nil
}

// SetRetention sets how long the snapshots of a table stay readable. 0 = only as long as those of all tables.
// It also lowers the retention of the dropped tables with that name. It fails with ErrTableNotFound if there is neither.
func (catalog *Catalog) SetRetention(ctx context.Context, database, name string, retention time.Duration) error {
	if retention < 0 || retention > MaxRetention || retention%time.Second != 0 {
		return fmt.Errorf("retention=%s (expected whole seconds, at most %s)", retention, MaxRetention)
	}
	if err := catalog.RequireFeature(ctx, clusterversion.RetainedSnapshots); err != nil {
		return err
	}
	seconds := uint32(retention / time.Second)
	hasDropped, err := catalog.limitDroppedRetention(ctx, makeNameKey(database, name), seconds)
	if err != nil {
		return err
	}
	table, err := catalog.GetTableForChange(ctx, database, name)
	if err == nil && table.RetentionSeconds != seconds {
		_, err = catalog.UpdateNamedTable(ctx, table, func(next *pb.Table) error {
			next.RetentionSeconds = seconds
			return nil
		})
	}
	if err != nil && (!hasDropped || !errors.Is(err, ErrTableNotFound)) {
		return err
	}
	return catalog.PersistOnMajority(ctx)
}

func (catalog *Catalog) limitDroppedRetention(ctx context.Context, nameKey string, maxSeconds uint32) (hasDropped bool, err error) {
	lastByID, history, err := catalog.listAllVersions(ctx)
	for _, former := range slices.Backward(history) {
		table, key := former.Table, makeHistoryKey(former.Table)
		if lastByID[table.TableId] = cmp.Or(lastByID[table.TableId], table); lastByID[table.TableId] != table || makeNameKey(table.Database, table.Name) != nameKey {
			continue
		}
		hasDropped, table.RetentionSeconds = true, min(table.RetentionSeconds, maxSeconds)
		value, err := former.MarshalVT()
		if err == nil {
			// If the condition fails, the record has been pruned, or a concurrent call has prevailed.
			_, _, err = catalog.commitOperations(ctx, []metakv.Condition{metakv.RequireModifiedAt(key, former.revision)}, metakv.Put(key, value))
		}
		if err != nil {
			return false, err
		}
	}
	return hasDropped, err
}
