package catalog

// An old copy of etcd lists tables and indexes that were dropped since, and lacks later ones. The stores know
// both by their keyspace ids.

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// isIndexDropped leaves an index that is not public to its job.
func isIndexDropped(index *pb.Index, isDroppedByID map[uint32]bool) bool {
	return index.State == pb.IndexState_INDEX_STATE_PUBLIC && isDroppedByID[index.KeyspaceId]
}

// removeDroppedIndexes keeps the last index of an AUTO_INCREMENT column, without which the definition would be invalid.
func removeDroppedIndexes(table *pb.Table, isDroppedByID map[uint32]bool) {
	for position, index := range slices.Backward(slices.Clone(table.Indexes)) {
		if !isIndexDropped(index, isDroppedByID) {
			continue
		}
		wasIndexed := table.IsAutoIncrementIndexed()
		if table.Indexes = slices.Delete(table.Indexes, position, position+1); wasIndexed && !table.IsAutoIncrementIndexed() {
			table.Indexes = slices.Insert(table.Indexes, position, index)
		}
	}
}

// CompareWithStores names the differences of the catalog, after RepeatReplacement of replacedTables, from the stores.
// isDroppedByID has an entry for each keyspace that a store holds or has dropped.
func (catalog *Catalog) CompareWithStores(ctx context.Context, isDroppedByID map[uint32]bool, replacedTables []*pb.ReplacedTable) (*pb.AcceptOldMetaResponse, error) {
	tables, err := catalog.ListTables(ctx, "")
	differences, unlisted := &pb.AcceptOldMetaResponse{}, maps.Clone(isDroppedByID)
	for _, table := range tables {
		next := table.CloneVT()
		for _, replaced := range replacedTables {
			if needsReplacement(table.Table, replaced) {
				next = applyReplacement(table.Table, replaced)
			}
		}
		for _, keyspaceID := range slices.Concat(listKeyspaceIDs(table.Table), listKeyspaceIDs(next)) {
			delete(unlisted, keyspaceID)
		}
		if isDroppedByID[next.KeyspaceId] || slices.ContainsFunc(replacedTables, func(replaced *pb.ReplacedTable) bool { return hasNewerRows(next, replaced) }) {
			differences.DroppedTables = append(differences.DroppedTables, table.GetQualifiedName())
			continue
		}
		removeDroppedIndexes(next, isDroppedByID)
		for _, index := range table.Indexes {
			name := table.GetQualifiedName() + "." + index.Name
			if kept := (Table{Table: next}).FindIndex(index.Name); kept == nil {
				differences.DroppedIndexes = append(differences.DroppedIndexes, name)
			} else if isIndexDropped(kept, isDroppedByID) || next.KeyspaceId != table.KeyspaceId && kept.KeyspaceId == index.KeyspaceId {
				differences.RequiredIndexes = append(differences.RequiredIndexes, name)
			}
		}
	}
	maps.DeleteFunc(unlisted, func(_ uint32, isDropped bool) bool { return isDropped })
	differences.UnlistedKeyspaceIds = slices.Sorted(maps.Keys(unlisted))
	return differences, err
}

// RepeatIndexDrops removes the public indexes whose keyspaces a store has dropped, since a write would wait for their ranges.
func (catalog *Catalog) RepeatIndexDrops(ctx context.Context, isDroppedByID map[uint32]bool) error {
	tables, err := catalog.ListTables(ctx, "")
	for _, table := range tables {
		if !slices.ContainsFunc(table.Indexes, func(index *pb.Index) bool { return isIndexDropped(index, isDroppedByID) }) {
			continue
		}
		err := catalog.updateMarks(ctx, table.TableId, func(next *pb.Table) { removeDroppedIndexes(next, isDroppedByID) })
		if err != nil && !errors.Is(err, ErrTableNotFound) {
			return err
		}
	}
	return err
}

// MarkUnknownFields keeps a new column from showing the values of one that was added after the copy was taken.
func (catalog *Catalog) MarkUnknownFields(ctx context.Context) error {
	// Delete with clusterversion.Oldest.
	if isEnabled, err := catalog.IsFeatureEnabled(ctx, clusterversion.TableChanges); !isEnabled {
		return err
	}
	tables, err := catalog.ListTables(ctx, "")
	for _, table := range tables {
		if err := catalog.updateMarks(ctx, table.TableId, func(next *pb.Table) { next.MayHaveUnknownFields = true }); err != nil && !errors.Is(err, ErrTableNotFound) {
			return err
		}
	}
	return err
}

// RepairNames makes the keys of the tables' names match the definitions, after a loss of records of either kind.
func (catalog *Catalog) RepairNames(ctx context.Context) error {
	names, _, namesError := catalog.store.List(ctx, namePrefix)
	definitions, _, definitionsError := catalog.store.List(ctx, tablePrefix)
	if err := errors.Join(namesError, definitionsError); err != nil {
		return err
	}
	staleNames := map[string]metakv.Entry{}
	for _, name := range names {
		staleNames[name.Key] = name
	}
	var unnamedTables []Table
	// Of two definitions with one name, the later one gets a free name.
	for _, definition := range slices.Backward(definitions) {
		table, err := decodeTable(definition)
		if err != nil {
			return err
		}
		nameKey := makeNameKey(table.Database, table.Name)
		if bytes.Equal(staleNames[nameKey].Value, metakv.EncodeNumber(table.TableId)) {
			delete(staleNames, nameKey)
		} else {
			unnamedTables = append(unnamedTables, table)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(staleNames)) {
		if _, _, err := catalog.commitOperations(ctx, []metakv.Condition{metakv.RequireModifiedAt(key, staleNames[key].ModRevision)}, releaseName(key)...); err != nil {
			return err
		}
	}
	for _, table := range unnamedTables {
		if err := catalog.restoreName(ctx, table); err != nil {
			return err
		}
	}
	return nil
}

// restoreName omits a table that is offline for a drop, and one whose name belongs to another table.
func (catalog *Catalog) restoreName(ctx context.Context, table Table) error {
	if table.IsOffline && !isHeldOffline(table.Table) {
		if marker, err := catalog.store.Get(ctx, makeIDKey(replacingPrefix, table.TableId)); err != nil || !marker.Exists() {
			return err
		}
	}
	nameKey := makeNameKey(table.Database, table.Name)
	_, _, err := catalog.commitOperations(ctx, []metakv.Condition{table.RequireCurrent(), metakv.RequireAbsent(nameKey)}, metakv.Put(nameKey, metakv.EncodeNumber(table.TableId)))
	return err
}
