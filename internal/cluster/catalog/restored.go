package catalog

// An old copy of etcd lists tables and indexes that were dropped since, and lacks later ones. The stores know
// both by their keyspace ids.

import (
	"context"
	"errors"
	"maps"
	"slices"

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
			if replaced.TableId == table.TableId && replaced.KeyspaceId > table.KeyspaceId {
				next = applyReplacement(table.Table, replaced)
			}
		}
		for _, keyspaceID := range slices.Concat(listKeyspaceIDs(table.Table), listKeyspaceIDs(next)) {
			delete(unlisted, keyspaceID)
		}
		if isDroppedByID[next.KeyspaceId] {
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
