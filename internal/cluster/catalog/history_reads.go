package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rangefill/internal/cluster/clockhistory"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// SnapshotTooOldError means that garbage collection has passed a snapshot of a table.
type SnapshotTooOldError struct{ Timestamp, OldestTimestamp uint64 }

func (err SnapshotTooOldError) Error() string {
	return fmt.Sprintf("the snapshot is no longer retained: timestamp=%d (expected >= %d)", err.Timestamp, err.OldestTimestamp)
}

// ReadClockHistory returns what converts a wall time to the timestamp of a snapshot.
func (catalog *Catalog) ReadClockHistory(ctx context.Context) (clockhistory.History, error) {
	return clockhistory.Read(ctx, catalog.store)
}

// selectVersions returns the tables that existed at timestamp, ordered by id. The end timestamp of a current version is 0.
func selectVersions(currentByID map[uint64]*pb.Table, history []formerTable, timestamp uint64) (selected []*pb.FormerTable) {
	versionsByID := map[uint64]*pb.FormerTable{}
	for tableID, table := range currentByID {
		versionsByID[tableID] = &pb.FormerTable{Table: table}
	}
	for _, former := range slices.Backward(history) {
		if former.EndTimestamp > timestamp {
			versionsByID[former.Table.TableId] = former.FormerTable
		}
	}
	for _, tableID := range slices.Sorted(maps.Keys(versionsByID)) {
		if version := versionsByID[tableID]; cmp.Or(version.Table.ReadableTimestamp, version.Table.ActivationTimestamp) <= timestamp {
			selected = append(selected, version)
		}
	}
	return selected
}

// clearPendingOperations removes what concerns only the writers of a version.
func clearPendingOperations(table *pb.Table) {
	table.IsOffline, table.IsPaused, table.Locks, table.Change = false, false, nil, nil
}

// ListTablesAt returns the tables that existed at timestamp, which must have been issued and be protected in all keyspaces.
// Their indexes were public at timestamp. Some of those may be missing if IndexDropTimestamp is above it.
func (catalog *Catalog) ListTablesAt(ctx context.Context, timestamp uint64) (tables []*pb.Table, err error) {
	currentByID, history, err := catalog.listAllVersions(ctx)
	for _, version := range selectVersions(currentByID, history, timestamp) {
		table := version.Table
		table.Indexes = slices.DeleteFunc(table.Indexes, func(index *pb.Index) bool {
			return index.State != pb.IndexState_INDEX_STATE_PUBLIC || index.PublicTimestamp > timestamp
		})
		clearPendingOperations(table)
		tables = append(tables, table)
	}
	return tables, err
}

// GetTableAt returns the table that had a name at an issued timestamp, with only the indexes that were complete at timestamp.
// IsIndexReadable is false for those that garbage collection has passed. It fails with ErrTableNotFound or a SnapshotTooOldError.
func (catalog *Catalog) GetTableAt(ctx context.Context, database, name string, timestamp uint64) (*pb.Table, error) {
	if err := catalog.RequireFeature(ctx, clusterversion.RetainedSnapshots); err != nil {
		return nil, err
	}
	tableID, err := catalog.findTableID(ctx, database, name)
	if err != nil {
		return nil, err
	}
	currentByID := map[uint64]*pb.Table{}
	current, err := catalog.readTable(ctx, tableID)
	if err == nil {
		currentByID[tableID] = current.Table
	} else if !errors.Is(err, ErrTableNotFound) {
		return nil, err
	}
	hasName := func(table *pb.Table) bool {
		return makeNameKey(table.GetDatabase(), table.GetName()) == makeNameKey(database, name)
	}
	var history []formerTable
	if !hasName(current.Table) || current.ActivationTimestamp > timestamp {
		if history, err = catalog.listHistory(ctx); err != nil {
			return nil, err
		}
	}
	// The safe points are read after the history, which is pruned only below them.
	safePoints, _, err := gc.ReadSafePoints(ctx, catalog.store)
	if err != nil {
		return nil, err
	}
	versions := slices.DeleteFunc(selectVersions(currentByID, history, timestamp), func(version *pb.FormerTable) bool { return !hasName(version.Table) })
	if len(versions) == 0 {
		if oldest := safePoints.FindSafePoint(current.GetKeyspaceId()); timestamp < oldest {
			return nil, SnapshotTooOldError{timestamp, max(oldest, current.GetReadableTimestamp())}
		}
		return nil, fmt.Errorf("%w: %s.%s at timestamp=%d", ErrTableNotFound, database, name, timestamp)
	}
	table := copyWithReadableIndexes(versions[0].Table, current.Table, timestamp)
	for _, index := range table.Indexes {
		// An unavailable range can hold the safe point of the rows alone.
		if safePoint := safePoints.FindSafePoint(index.KeyspaceId); timestamp < safePoint {
			index.VerifiedTimestamp = safePoint
		}
	}
	return table, catalog.checkRetained(ctx, versions[0], safePoints, timestamp)
}

func (catalog *Catalog) checkRetained(ctx context.Context, version *pb.FormerTable, safePoints *pb.SafePoints, timestamp uint64) error {
	oldest := safePoints.FindSafePoint(version.Table.KeyspaceId)
	if version.EndTimestamp != 0 {
		record, err := catalog.store.Get(ctx, metakv.MakeKeyspaceKey(version.Table.KeyspaceId))
		if err != nil {
			return err
		}
		if !record.Exists() {
			oldest = max(oldest, version.EndTimestamp)
		}
	}
	if timestamp < oldest {
		return SnapshotTooOldError{timestamp, oldest}
	}
	return nil
}

// copyWithReadableIndexes keeps the indexes that have been public and verified from timestamp until current, which may be nil.
// The history does not show when any other ceased to be maintained, or whether it has lost entries since.
func copyWithReadableIndexes(version, current *pb.Table, timestamp uint64) *pb.Table {
	table := version.CloneVT()
	clearPendingOperations(table)
	table.UnverifiedIndexes = nil
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *pb.Index) bool {
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC || !hasPublicIndex(current, index.KeyspaceId) {
			return true
		}
		latest := current.Indexes[slices.IndexFunc(current.Indexes, index.HasSameKeyspace)]
		return current.FindUnverifiedIndex(latest) != nil || !IsIndexReadable(latest, timestamp) && !faults.IsDisabled(faults.HistoricalIndexes)
	})
	return table
}
