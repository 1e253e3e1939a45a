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

// CompareWithStores names the differences of the catalog, after RepeatReplacement of replacedTables, from the stores.
// isDroppedByID has an entry for each keyspace that a store holds or has dropped.
func (catalog *Catalog) CompareWithStores(ctx context.Context, isDroppedByID map[uint32]bool, replacedTables []*pb.ReplacedTable) (*pb.AcceptOldMetaResponse, error) {
	tables, err := catalog.ListTables(ctx, "")
	differences, unlisted := &pb.AcceptOldMetaResponse{}, maps.Clone(isDroppedByID)
	for _, table := range tables {
		next := table.Table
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
		for _, index := range table.Indexes {
			if kept := (Table{Table: next}).FindIndex(index.Name); kept == nil || isDroppedByID[kept.KeyspaceId] {
				differences.DroppedIndexes = append(differences.DroppedIndexes, table.GetQualifiedName()+"."+index.Name)
			}
		}
	}
	maps.DeleteFunc(unlisted, func(_ uint32, isDropped bool) bool { return isDropped })
	differences.UnlistedKeyspaceIds = slices.Sorted(maps.Keys(unlisted))
	return differences, err
}

// RepeatIndexDrops removes the public indexes whose keyspaces a store has dropped, since a write would wait for their
// ranges. The jobs of the other indexes remove them.
func (catalog *Catalog) RepeatIndexDrops(ctx context.Context, isDroppedByID map[uint32]bool) error {
	isDropped := func(index *pb.Index) bool {
		return index.State == pb.IndexState_INDEX_STATE_PUBLIC && isDroppedByID[index.KeyspaceId]
	}
	tables, err := catalog.ListTables(ctx, "")
	for _, table := range tables {
		if !slices.ContainsFunc(table.Indexes, isDropped) {
			continue
		}
		err := catalog.updateMarks(ctx, table.TableId, func(next *pb.Table) { next.Indexes = slices.DeleteFunc(next.Indexes, isDropped) })
		if err != nil && !errors.Is(err, ErrTableNotFound) {
			return err
		}
	}
	return err
}
