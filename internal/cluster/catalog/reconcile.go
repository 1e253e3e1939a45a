package catalog

// A reconciliation makes an old copy of etcd describe what the stores hold. journal/old-meta-reconciliation.md has the safety argument.
//
// Invariants:
//   - It deletes only the keyspaces that a store has dropped. Any other that no table has afterwards is orphaned.
//   - It leaves nothing for a job of the copy to finish or to roll back.
//   - It can be repeated after an interruption.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// StoreEvidence is what the stores that refuse an old copy have reported.
type StoreEvidence struct {
	// IsDroppedByID has an entry for each keyspace that a store holds or has dropped.
	IsDroppedByID map[uint32]bool
	// ReplacedTables may be nil.
	ReplacedTables *pb.ReplacedTables
}

type reconciliation struct {
	StoreEvidence
	// tables are those of the copy, without the ones that are being dropped.
	tables       []Table
	tablesByID   map[uint64]*pb.Table
	replacedByID map[uint64]*pb.ReplacedTable
	// isDeletableByID holds the keyspaces with a tombstone and without a record in the copy.
	isDeletableByID map[uint32]bool
}

func (catalog *Catalog) startReconciliation(ctx context.Context, evidence StoreEvidence) (_ *reconciliation, err error) {
	plan := &reconciliation{StoreEvidence: evidence, tablesByID: map[uint64]*pb.Table{}, replacedByID: evidence.ReplacedTables.MapByID()}
	plan.tables, err = catalog.ListTables(ctx, "")
	for _, table := range plan.tables {
		plan.tablesByID[table.TableId] = table.Table
	}
	tombstones, tombstoneError := catalog.listByKeyspace(ctx, metakv.TombstonePrefix)
	records, recordError := catalog.listByKeyspace(ctx, metakv.KeyspacePrefix)
	plan.isDeletableByID = map[uint32]bool{}
	for keyspaceID := range tombstones {
		plan.isDeletableByID[keyspaceID] = !records[keyspaceID].Exists()
	}
	return plan, errors.Join(err, tombstoneError, recordError)
}

func removeUnfinishedIndexes(table *pb.Table) {
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *pb.Index) bool { return index.State != pb.IndexState_INDEX_STATE_PUBLIC })
}

// hasLaterDefinition relies on keyspace ids and timestamps, which rise across acceptances too.
func hasLaterDefinition(current *pb.Table, replaced *pb.ReplacedTable) bool {
	return replaced.GetDefinition() != nil && replaced.SwitchTimestamp >= current.SwitchTimestamp &&
		(replaced.KeyspaceId > current.KeyspaceId || replaced.SwitchTimestamp > current.SwitchTimestamp)
}

// adoptDefinition requires hasLaterDefinition. The tables keep the names that they have in the copy.
func (plan *reconciliation) adoptDefinition(current *pb.Table, replaced *pb.ReplacedTable) *pb.Table {
	next := copyVersionState(replaced.Definition, current)
	next.ReadableTimestamp = replaced.Definition.ReadableTimestamp
	for position, parentID := range slices.Backward(replaced.ParentTableIds) {
		if parent := plan.tablesByID[parentID]; parent != nil {
			next.ForeignKeys[position].Parent = parent.GetTableName()
		} else if parentID != 0 {
			next.ForeignKeys = slices.Delete(next.ForeignKeys, position, position+1)
		}
	}
	return next
}

// isSameForeignKey ignores the part of a generated name that follows a rename of the child.
func isSameForeignKey(key, laterKey *pb.ForeignKey) bool {
	_, suffix, isGenerated := strings.Cut(key.Name, pb.ForeignKeyNameInfix)
	return slices.Equal(key.ColumnNames, laterKey.ColumnNames) && (key.Name == laterKey.Name || isGenerated && strings.HasSuffix(laterKey.Name, pb.ForeignKeyNameInfix+suffix))
}

// followParentColumns serves a child that has had no switch since the copy, and so has the same foreign keys.
func (plan *reconciliation) followParentColumns(next *pb.Table, replaced *pb.ReplacedTable) {
	for _, key := range next.ForeignKeys {
		for position, laterKey := range replaced.GetDefinition().GetForeignKeys() {
			parentID := replaced.ParentTableIds[position]
			parent, laterParent := plan.tablesByID[parentID], plan.replacedByID[parentID]
			if parent != nil && IsSameTable(parent.GetTableName(), key.Parent) && isSameForeignKey(key, laterKey) &&
				laterParent.GetDefinition() != nil && laterParent.SwitchTimestamp >= parent.SwitchTimestamp {
				key.ParentColumnNames = laterKey.ParentColumnNames
			}
		}
	}
}

// addLaterIndexes serves a table that has the listed keyspace and columns. It removes only an index whose name a later one has,
// because the list of a store that missed an earlier acceptance may be older than the copy.
func (plan *reconciliation) addLaterIndexes(next *pb.Table, replaced *pb.ReplacedTable) {
	for _, later := range replaced.GetDefinition().GetIndexes() {
		previous := next.FindIndex(later.Name)
		if slices.ContainsFunc(next.Indexes, later.HasSameKeyspace) || plan.isDeletableByID[later.KeyspaceId] || plan.IsDroppedByID[later.KeyspaceId] ||
			previous.GetKeyspaceId() > later.KeyspaceId {
			continue
		}
		next.Indexes = append(slices.DeleteFunc(next.Indexes, func(index *pb.Index) bool { return index == previous }), later.CloneVT())
		if previous != nil {
			// The list may have previous under another name. The keyspace id of a name only rises, so this ends.
			plan.addLaterIndexes(next, replaced)
		}
	}
}

// makeNextVersion returns the definition of a table after the acceptance.
func (plan *reconciliation) makeNextVersion(current *pb.Table) (next *pb.Table) {
	switch replaced := plan.replacedByID[current.TableId]; {
	case hasLaterDefinition(current, replaced):
		next = plan.adoptDefinition(current, replaced)
	case replaced != nil && replaced.Definition == nil && needsReplacement(current, replaced):
		next = applyReplacement(current, replaced)
		next.ReadableTimestamp = plan.ReplacedTables.Timestamp
	default:
		if next = current.CloneVT(); replaced.GetKeyspaceId() == current.KeyspaceId && replaced.SwitchTimestamp == current.SwitchTimestamp {
			removeUnfinishedIndexes(next)
			plan.addLaterIndexes(next, replaced)
			plan.followParentColumns(next, replaced)
		}
	}
	// A store that is absent may know of a later column, whose values a new one would show.
	next.Change, next.IsOffline, next.MayHaveUnknownFields = nil, false, true
	removeUnfinishedIndexes(next)
	removeDroppedIndexes(next, plan.IsDroppedByID)
	return next
}

// describeTable adds the differences between current and its next version to response.
func (plan *reconciliation) describeTable(response *pb.AcceptOldMetaResponse, current Table, next *pb.Table) {
	name, replaced := current.GetQualifiedName(), plan.replacedByID[current.TableId]
	switch {
	case replaced != nil && hasNewerRows(next, replaced):
		response.OrphanedTables = append(response.OrphanedTables, name)
		return
	case plan.IsDroppedByID[next.KeyspaceId]:
		response.DroppedTables = append(response.DroppedTables, name)
		return
	case hasLaterDefinition(current.Table, replaced):
		response.RedefinedTables = append(response.RedefinedTables, name)
		for position, parentID := range replaced.ParentTableIds {
			if parentID != 0 && plan.tablesByID[parentID] == nil {
				response.DroppedForeignKeys = append(response.DroppedForeignKeys, name+"."+replaced.Definition.ForeignKeys[position].Name)
			}
		}
	case replaced.GetSwitchTimestamp() > current.SwitchTimestamp && replaced.KeyspaceId == next.KeyspaceId:
		response.RevertedTables = append(response.RevertedTables, fmt.Sprintf("%s (keyspace %d)", name, next.KeyspaceId))
	}
	for _, index := range current.Indexes {
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC {
			continue
		}
		if kept := next.FindIndex(index.Name); kept == nil && !hasPublicIndex(next, index.KeyspaceId) {
			response.DroppedIndexes = append(response.DroppedIndexes, name+"."+index.Name)
		} else if kept != nil && (isIndexDropped(kept, plan.IsDroppedByID) || next.KeyspaceId != current.KeyspaceId && kept.KeyspaceId == index.KeyspaceId) {
			response.RequiredIndexes = append(response.RequiredIndexes, name+"."+index.Name)
		}
	}
}

// listByKeyspace returns the entries whose keys consist of prefix and a keyspace id.
func (catalog *Catalog) listByKeyspace(ctx context.Context, prefix string) (map[uint32]metakv.Entry, error) {
	entries, _, err := catalog.store.List(ctx, prefix)
	entriesByID := map[uint32]metakv.Entry{}
	for _, entry := range entries {
		if keyspaceID, err := strconv.ParseUint(strings.TrimPrefix(entry.Key, prefix), 10, 32); err == nil {
			entriesByID[uint32(keyspaceID)] = entry
		}
	}
	return entriesByID, err
}

// listOwnedKeyspaces returns the keyspaces of the tables after makeVersion, and those whose acknowledged drop the copy will finish.
func (catalog *Catalog) listOwnedKeyspaces(ctx context.Context, makeVersion func(*pb.Table) *pb.Table) (isOwned map[uint32]bool, err error) {
	// A keyspace leaves its table together with the write of one of the other keys, so the tables are read first.
	tablesByID, _, tablesError := catalog.listAllVersions(ctx)
	keptIndexes, keptError := catalog.listByKeyspace(ctx, droppedIndexPrefix)
	retirements, retirementError := catalog.listByKeyspace(ctx, gc.RetiredKeyspacePrefix)
	isOwned = map[uint32]bool{}
	for _, table := range tablesByID {
		for _, keyspaceID := range listKeyspaceIDs(makeVersion(table)) {
			isOwned[keyspaceID] = true
		}
	}
	maps.Copy(retirements, keptIndexes)
	for keyspaceID := range retirements {
		isOwned[keyspaceID] = true
	}
	return isOwned, errors.Join(tablesError, keptError, retirementError)
}

// CompareWithStores describes the effect of ReconcileWithStores, and changes nothing.
func (catalog *Catalog) CompareWithStores(ctx context.Context, evidence StoreEvidence) (*pb.AcceptOldMetaResponse, error) {
	plan, err := catalog.startReconciliation(ctx, evidence)
	if err != nil {
		return nil, err
	}
	response := &pb.AcceptOldMetaResponse{}
	for _, table := range plan.tables {
		plan.describeTable(response, table, plan.makeNextVersion(table.Table))
	}
	claims, _, err := catalog.store.List(ctx, temporaryNamePrefix)
	if err != nil {
		return nil, err
	}
	for _, claim := range claims {
		if name := new(pb.TableName); name.UnmarshalVT(claim.Value) == nil && slices.ContainsFunc(plan.tables, func(table Table) bool { return IsSameTable(table.GetTableName(), name) }) {
			response.TemporaryTables = append(response.TemporaryTables, name.Database+"."+name.Name)
		}
	}
	isOwned, err := catalog.listOwnedKeyspaces(ctx, func(table *pb.Table) *pb.Table {
		if plan.tablesByID[table.TableId] == nil {
			return table
		}
		return plan.makeNextVersion(table)
	})
	for _, keyspaceID := range slices.Sorted(maps.Keys(evidence.IsDroppedByID)) {
		if !evidence.IsDroppedByID[keyspaceID] && !isOwned[keyspaceID] {
			response.UnlistedKeyspaceIds = append(response.UnlistedKeyspaceIds, keyspaceID)
		}
	}
	return response, err
}

// ReconcileWithStores requires that the copy has no unfinished job which has started, and that new timestamps follow the forgotten ones.
func (catalog *Catalog) ReconcileWithStores(ctx context.Context, evidence StoreEvidence) error {
	// The claimant of a temporary table may have renamed it since.
	if _, _, err := catalog.commitOperations(ctx, nil, metakv.DeletePrefix(temporaryNamePrefix)); err != nil {
		return err
	}
	if err := catalog.RepairNames(ctx); err != nil {
		return err
	}
	plan, err := catalog.startReconciliation(ctx, evidence)
	for position := 0; position < len(plan.tables) && err == nil; position++ {
		err = catalog.reconcileTable(ctx, plan, plan.tables[position].TableId)
	}
	if err != nil {
		return err
	}
	return catalog.releaseUnownedKeyspaces(ctx, evidence.IsDroppedByID)
}

func (catalog *Catalog) reconcileTable(ctx context.Context, plan *reconciliation, tableID uint64) error {
	for {
		current, err := catalog.GetTableByID(ctx, tableID)
		if errors.Is(err, ErrTableNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		next := plan.makeNextVersion(current.Table)
		if next.EqualVT(current.Table) {
			return catalog.WaitForGateways(ctx, tableID, current.Version)
		}
		if err := catalog.publishReconciled(ctx, current, next, plan.replacedByID[tableID]); err != nil && !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

func (catalog *Catalog) publishReconciled(ctx context.Context, current Table, next *pb.Table, replaced *pb.ReplacedTable) error {
	for _, key := range next.ForeignKeys {
		if len(SelectForeignKeys(current.ForeignKeys, key.Parent)) == 0 {
			if err := catalog.setChildTable(ctx, change{}, key.Parent, next.GetTableName(), true); err != nil {
				return err
			}
		}
	}
	pending := change{isRepair: true}
	for _, keyspaceID := range listKeyspaceIDs(next) {
		pending.operations = append(pending.operations, metakv.AdoptKeyspace(keyspaceID)...)
	}
	for _, index := range next.Indexes {
		if !hasPublicIndex(current.Table, index.KeyspaceId) || next.SwitchTimestamp != current.SwitchTimestamp {
			// The copy does not know whether the keyspace was unverified.
			setUnverifiedMark(next, index, &pb.UnverifiedIndex{TableVersion: next.Version + 1})
		}
	}
	if endTimestamp := replaced.GetEndTimestamps()[current.SwitchTimestamp]; endTimestamp != 0 && next.KeyspaceId == current.KeyspaceId && next.SwitchTimestamp != current.SwitchTimestamp {
		if err := catalog.addHistory(ctx, &pending, current.Table, next, endTimestamp); err != nil {
			return err
		}
	}
	// next also stands for the previous version, so that the publication drops no keyspace and ends no snapshot.
	_, err := catalog.publishOnline(ctx, Table{Table: next, Revision: current.Revision}, next, pending)
	return err
}

// releaseUnownedKeyspaces also removes the tombstones that date from the creation of a keyspace, which a table may have adopted since.
func (catalog *Catalog) releaseUnownedKeyspaces(ctx context.Context, isDroppedByID map[uint32]bool) error {
	records, recordError := catalog.listByKeyspace(ctx, metakv.KeyspacePrefix)
	tombstones, tombstoneError := catalog.listByKeyspace(ctx, metakv.TombstonePrefix)
	isOwned, err := catalog.listOwnedKeyspaces(ctx, func(table *pb.Table) *pb.Table { return table })
	if err = errors.Join(recordError, tombstoneError, err); err != nil {
		return err
	}
	keyspaceIDs := slices.AppendSeq(slices.Collect(maps.Keys(records)), maps.Keys(tombstones))
	for _, keyspaceID := range slices.Compact(slices.Sorted(slices.Values(keyspaceIDs))) {
		recordKey, tombstoneKey := metakv.MakeKeyspaceKey(keyspaceID), metakv.MakeTombstoneKey(keyspaceID)
		operations := []metakv.Operation{metakv.Delete(recordKey), metakv.Delete(tombstoneKey), metakv.Delete(metakv.MakeReadTimeKey(keyspaceID))}
		if isOwned[keyspaceID] || isDroppedByID[keyspaceID] && !records[keyspaceID].Exists() {
			continue
		} else if isDroppedByID[keyspaceID] {
			operations = metakv.DropKeyspace(keyspaceID)
		}
		// The record may end with its lease at any time. Only an adoption after the listing changes the tombstone.
		isUnchanged := []metakv.Condition{metakv.RequireModifiedAt(tombstoneKey, tombstones[keyspaceID].ModRevision)}
		if _, _, err := catalog.commitOperations(ctx, isUnchanged, operations...); err != nil {
			return err
		}
	}
	return nil
}

// ReleaseHeldTables brings the tables online that an unfinished restore has published.
func (catalog *Catalog) ReleaseHeldTables(ctx context.Context) error {
	tables, err := catalog.ListTables(ctx, "")
	for position := 0; position < len(tables) && err == nil; position++ {
		if isHeldOffline(tables[position].Table) {
			err = catalog.ReleaseTable(ctx, tables[position].TableId)
		}
	}
	return err
}
