package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// readDefinitions takes the snapshot, and returns its manifest without extents. It reads the counters afterwards, so that they
// exceed every generated value of the snapshot.
func readDefinitions(ctx context.Context, driver *owner.Driver) (manifest *pb.BackupManifest, err error) {
	if manifest, err = takeSnapshot(ctx, driver); err != nil {
		return nil, err
	}
	tables, err := driver.Catalog.ListTablesAt(ctx, manifest.Timestamp)
	if err = cmp.Or(err, faults.Reach(ctx, "owner.after_backup_snapshot")); err != nil {
		return nil, err
	}
	if tables, err = removeUnfinishedCopies(ctx, driver.Catalog, tables); err != nil {
		return nil, err
	}
	clock, err := driver.Catalog.ReadClockHistory(ctx)
	if err != nil {
		return nil, err
	}
	manifest.SnapshotUnixMicroseconds = clock.GetWallTime(manifest.Timestamp).UnixMicro()
	counters, err := listCounters(ctx, driver, tables)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(tables, func(left, right *pb.Table) int { return cmp.Compare(left.KeyspaceId, right.KeyspaceId) })
	for _, table := range tables {
		if table.IndexDropTimestamp > manifest.Timestamp {
			// The definition lacks an index of the snapshot, so the step takes another.
			return nil, catalog.ErrConflict
		}
		if !hasDatabase(manifest, table.Database) {
			// The drop of the database has overlapped the snapshot.
			manifest.Databases = append(manifest.Databases, &pb.Database{Name: table.Database, Collation: table.Collation})
		}
		manifest.Tables = append(manifest.Tables, &pb.BackupTable{Definition: table, Counters: selectEntries(counters, catalog.MakeSequencePrefix(table.KeyspaceId))})
	}
	accounts, _, err := driver.Metadata.List(ctx, metakv.AccountsKey)
	if err != nil {
		return nil, err
	}
	version, err := clusterversion.ReadVersion(ctx, driver.Metadata)
	manifest.Accounts, manifest.ClusterVersion = selectEntries(accounts, metakv.AccountsKey), uint32(version)
	return manifest, err
}

// takeSnapshot returns a timestamp with its databases and views. Those have no history, so it fails with catalog.ErrConflict
// unless they are the same before and after it.
func takeSnapshot(ctx context.Context, driver *owner.Driver) (*pb.BackupManifest, error) {
	before, err := listDatabasesAndViews(ctx, driver)
	if err != nil {
		return nil, err
	}
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	manifest, err := listDatabasesAndViews(ctx, driver)
	if err != nil {
		return nil, err
	}
	if !manifest.EqualVT(before) {
		return nil, catalog.ErrConflict
	}
	manifest.Timestamp = timestamp
	return manifest, nil
}

func listDatabasesAndViews(ctx context.Context, driver *owner.Driver) (manifest *pb.BackupManifest, err error) {
	manifest = new(pb.BackupManifest)
	if manifest.Databases, err = driver.Catalog.ListDatabases(ctx); err != nil {
		return nil, err
	}
	manifest.Views, err = driver.Catalog.ListViews(ctx)
	manifest.Views = slices.DeleteFunc(manifest.Views, func(view *pb.View) bool { return !hasDatabase(manifest, view.Database) })
	return manifest, err
}

func removeUnfinishedCopies(ctx context.Context, source *catalog.Catalog, tables []*pb.Table) (remaining []*pb.Table, _ error) {
	for _, table := range tables {
		if isUnfinished, err := source.IsUnfinishedCopy(ctx, table); err != nil {
			return nil, err
		} else if !isUnfinished {
			remaining = append(remaining, table)
		}
	}
	return remaining, nil
}

func hasDatabase(manifest *pb.BackupManifest, name string) bool {
	return slices.ContainsFunc(manifest.Databases, func(database *pb.Database) bool { return catalog.IsSameName(database.Name, name) })
}

// listCounters fails with catalog.ErrConflict if a schema change may have deleted the AUTO_INCREMENT counter of one of tables.
func listCounters(ctx context.Context, driver *owner.Driver, tables []*pb.Table) ([]metakv.Entry, error) {
	counters, _, listErr := driver.Metadata.List(ctx, metakv.SequencePrefix)
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err = cmp.Or(listErr, err); err != nil {
		return nil, err
	}
	laterTables, err := driver.Catalog.ListTablesAt(ctx, timestamp)
	if err != nil {
		return nil, err
	}
	sequenceIDsByKeyspace := map[uint32]uint64{}
	for _, table := range laterTables {
		sequenceIDsByKeyspace[table.KeyspaceId] = table.SequenceId
	}
	for _, table := range tables {
		sequenceID, exists := sequenceIDsByKeyspace[table.KeyspaceId]
		if (!exists || sequenceID != table.SequenceId) && slices.ContainsFunc(table.Columns, (*pb.Column).GetIsAutoIncrement) {
			return nil, catalog.ErrConflict
		}
	}
	return counters, nil
}

// selectEntries returns those of the sorted entries that have the prefix and a value.
func selectEntries(entries []metakv.Entry, prefix string) (selected []*pb.BackupEntry) {
	first, _ := slices.BinarySearchFunc(entries, prefix, func(entry metakv.Entry, key string) int { return strings.Compare(entry.Key, key) })
	for _, entry := range entries[first:] {
		suffix, hasPrefix := strings.CutPrefix(entry.Key, prefix)
		if !hasPrefix {
			break
		}
		if len(entry.Value) > 0 {
			selected = append(selected, &pb.BackupEntry{KeySuffix: suffix, Value: entry.Value})
		}
	}
	return selected
}
