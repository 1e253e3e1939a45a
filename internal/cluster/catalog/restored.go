package catalog

// An old copy of etcd lists tables and indexes that were dropped since, and lacks later ones. The stores know
// both by their keyspace ids.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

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

// restoreName omits a table that is offline for a drop. One whose name belongs to another table becomes recovered_ID.
func (catalog *Catalog) restoreName(ctx context.Context, table Table) error {
	if table.IsOffline && !isHeldOffline(table.Table) {
		if marker, err := catalog.store.Get(ctx, makeIDKey(replacingPrefix, table.TableId)); err != nil || !marker.Exists() {
			return err
		}
	}
	ownerID, err := catalog.findTableID(ctx, table.Database, table.Name)
	if err != nil {
		return err
	}
	next := table.CloneVT()
	var operations []metakv.Operation
	if ownerID != 0 && ownerID != table.TableId {
		next.Name = fmt.Sprint("recovered_", table.TableId)
		value, _ := next.MarshalVT() // A Table always encodes.
		operations = append(operations, metakv.Put(makeIDKey(tablePrefix, table.TableId), value))
	}
	nameKey := makeNameKey(next.Database, next.Name)
	_, _, err = catalog.commitOperations(ctx, []metakv.Condition{table.RequireCurrent(), metakv.RequireAbsent(nameKey)}, append(operations, metakv.Put(nameKey, metakv.EncodeNumber(table.TableId)))...)
	return err
}
