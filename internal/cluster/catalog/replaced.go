package catalog

// The stores keep a pb.ReplacedTables, from which reconcile.go updates an old copy of etcd.

import (
	"cmp"
	"context"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// maxDefinitionBytes bounds the definitions of one list, which is part of each store's registration.
const maxDefinitionBytes = 32 << 20

// hashDefinition omits the name, which RENAME INDEX changes.
func hashDefinition(index *pb.Index) uint64 {
	encoded, _ := (&pb.Index{Parts: index.Parts, IsUnique: index.IsUnique, ShardCount: index.ShardCount}).MarshalVT() // An Index always encodes.
	hash := fnv.New64a()
	hash.Write(encoded)
	return hash.Sum64()
}

// isReplaced reports whether the stores list the table. A foreign key follows the columns of its parent without a switch,
// and needs an index on both sides.
func (table Table) isReplaced() bool {
	return uint64(table.KeyspaceId) != table.TableId || table.SwitchTimestamp != 0 || len(table.ForeignKeys)+len(table.ChildTables) > 0
}

func (table Table) makePersistRequest() *pb.PersistPositionRequest {
	return &pb.PersistPositionRequest{Revision: table.Revision, IsReplacement: table.isReplaced()}
}

// copyStoredDefinition omits what an old copy keeps of its own, and what only a running job or session needs.
func copyStoredDefinition(table *pb.Table) *pb.Table {
	definition := copyVersionState(table, &pb.Table{})
	clearPendingOperations(definition)
	removeUnfinishedIndexes(definition)
	// An older snapshot has another definition.
	definition.ReadableTimestamp = max(cmp.Or(table.ReadableTimestamp, table.ActivationTimestamp), table.SwitchTimestamp)
	return definition
}

func describeReplacement(table *pb.Table, tableIDsByNameKey map[string]uint64) *pb.ReplacedTable {
	replaced := &pb.ReplacedTable{
		TableId: table.TableId, KeyspaceId: table.KeyspaceId, PrimaryKeyEncoding: table.PrimaryKeyEncoding, SwitchTimestamp: table.SwitchTimestamp,
		Definition: copyStoredDefinition(table),
	}
	encoded, _ := replaced.Definition.MarshalVT() // A Table always encodes.
	replaced.DefinitionHash = xxh3.Hash(encoded) | 1
	for _, index := range replaced.Definition.Indexes {
		replaced.Indexes = append(replaced.Indexes, &pb.ReplacedIndex{DefinitionHash: hashDefinition(index), KeyspaceId: index.KeyspaceId, Encoding: index.Encoding})
	}
	for _, key := range table.ForeignKeys {
		replaced.ParentTableIds = append(replaced.ParentTableIds, tableIDsByNameKey[makeNameKey(key.Parent.Database, key.Parent.Name)])
	}
	return replaced
}

// replacementTracker derives the list from the changes of the tables' keys.
type replacementTracker struct {
	tablesByKey       map[string]*pb.ReplacedTable
	nameKeysByKey     map[string]string
	tableIDsByNameKey map[string]uint64
}

func (tracker replacementTracker) applyChanges(changes []metakv.Entry, findEndTimestamps func(*pb.Table) map[uint64]uint64) {
	latestByKey := map[string]metakv.Entry{}
	for _, entry := range changes {
		latestByKey[entry.Key] = entry
		delete(tracker.tableIDsByNameKey, tracker.nameKeysByKey[entry.Key])
		delete(tracker.nameKeysByKey, entry.Key)
		delete(tracker.tablesByKey, entry.Key)
	}
	listedByKey := map[string]*pb.Table{}
	for _, key := range slices.Sorted(maps.Keys(latestByKey)) {
		if table, err := decodeTable(latestByKey[key]); err == nil && latestByKey[key].Exists() {
			nameKey := makeNameKey(table.Database, table.Name)
			if tracker.nameKeysByKey[key], tracker.tableIDsByNameKey[nameKey] = nameKey, table.TableId; table.isReplaced() {
				listedByKey[key] = table.Table
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(listedByKey)) {
		tracker.tablesByKey[key] = describeReplacement(listedByKey[key], tracker.tableIDsByNameKey)
		tracker.tablesByKey[key].EndTimestamps = findEndTimestamps(listedByKey[key])
	}
}

// findEndTimestamps returns pb.ReplacedTable.EndTimestamps. After an error it lacks entries, whose snapshots an old copy then refuses.
func (catalog *Catalog) findEndTimestamps(ctx context.Context, table *pb.Table) map[uint64]uint64 {
	if table.RetentionSeconds == 0 || table.SwitchTimestamp == 0 {
		return nil
	}
	entries, _, _ := catalog.store.List(ctx, makeIDKey(historyPrefix, table.TableId)+"/")
	endTimestamps := map[uint64]uint64{}
	for _, entry := range entries {
		if former := new(pb.FormerTable); former.UnmarshalVT(entry.Value) == nil && former.Table.GetKeyspaceId() == table.KeyspaceId {
			endTimestamps[former.Table.SwitchTimestamp] = max(endTimestamps[former.Table.SwitchTimestamp], former.EndTimestamp)
		}
	}
	return endTimestamps
}

func (tracker replacementTracker) listTables() []*pb.ReplacedTable {
	tables := slices.SortedFunc(maps.Values(tracker.tablesByKey), func(left, right *pb.ReplacedTable) int { return cmp.Compare(left.TableId, right.TableId) })
	definitionBytes := 0
	for position, table := range tables {
		if definitionBytes += table.Definition.SizeVT(); definitionBytes > maxDefinitionBytes {
			tables[position] = table.CopyWithDefinition(nil)
			tables[position].DefinitionHash = 0
		}
	}
	return tables
}

// WatchReplacedTables calls onChange, at first and after each change of a table, with the tables of
// pb.ReplacedTables, ordered by id. It returns when ctx ends.
func (catalog *Catalog) WatchReplacedTables(ctx context.Context, onChange func(tables []*pb.ReplacedTable, revision int64)) {
	tracker := replacementTracker{map[string]*pb.ReplacedTable{}, map[string]string{}, map[string]uint64{}}
	var mirror *metakv.Mirror
	mirror = metakv.NewMirror(catalog.runtime, catalog.store, tablePrefix, func(changes []metakv.Entry) {
		tracker.applyChanges(changes, func(table *pb.Table) map[uint64]uint64 { return catalog.findEndTimestamps(ctx, table) })
		onChange(tracker.listTables(), mirror.GetRevision())
	})
	mirror.Run(ctx)
}

// AcceptingCluster serves the catalog changes that precede an accepted loss, while no majority of the stores may be running.
type AcceptingCluster struct{ Cluster }

// PersistPosition implements Cluster. A gateway persists a table version before it uses it.
func (AcceptingCluster) PersistPosition(context.Context, *pb.PersistPositionRequest) error {
	return nil
}

func hasNewerRows(current *pb.Table, replaced *pb.ReplacedTable) bool {
	return replaced.TableId == current.TableId && replaced.KeyspaceId > current.KeyspaceId
}

// needsReplacement serves an entry without a definition. It is false after a switch whose target current lacks, because its
// columns may not be those of the new rows.
func needsReplacement(current *pb.Table, replaced *pb.ReplacedTable) bool {
	return hasNewerRows(current, replaced) && (replaced.SwitchTimestamp == current.SwitchTimestamp || replaced.KeyspaceId == current.Change.GetTarget().GetKeyspaceId())
}

// applyReplacement requires needsReplacement.
func applyReplacement(current *pb.Table, replaced *pb.ReplacedTable) *pb.Table {
	next := current.CloneVT()
	isMatch := func(index *pb.Index, other *pb.ReplacedIndex) bool {
		return other.DefinitionHash == hashDefinition(index)
	}
	if next.ResetFields(); replaced.KeyspaceId == current.Change.GetTarget().GetKeyspaceId() {
		// The rewrite has finished since. A later switch may have moved the columns, whose positions the hash covers.
		next = Switch{Change: current.Change}.makeVersion(current)
		isMatch = func(index *pb.Index, other *pb.ReplacedIndex) bool { return other.KeyspaceId == index.KeyspaceId }
	}
	next.KeyspaceId, next.PrimaryKeyEncoding = replaced.KeyspaceId, replaced.PrimaryKeyEncoding
	next.Change, next.SequenceId, next.SwitchTimestamp = nil, 0, replaced.SwitchTimestamp
	unmatched := slices.Clone(replaced.Indexes)
	isDroppedByID := map[uint32]bool{}
	next.Indexes = slices.DeleteFunc(next.Indexes, func(index *pb.Index) bool {
		position := slices.IndexFunc(unmatched, func(other *pb.ReplacedIndex) bool { return isMatch(index, other) })
		if position < 0 {
			isDroppedByID[index.KeyspaceId] = true
			return index.State != pb.IndexState_INDEX_STATE_PUBLIC
		}
		index.KeyspaceId, index.Encoding, index.State = unmatched[position].KeyspaceId, unmatched[position].Encoding, pb.IndexState_INDEX_STATE_PUBLIC
		unmatched = slices.Delete(unmatched, position, position+1)
		return false
	})
	removeDroppedIndexes(next, isDroppedByID)
	return next
}

// ListReferencedKeyspaces returns the keyspaces of all tables and of their indexes.
func (catalog *Catalog) ListReferencedKeyspaces(ctx context.Context) (keyspaceIDs []uint32, err error) {
	tables, err := catalog.ListTables(ctx, "")
	for _, table := range tables {
		keyspaceIDs = append(keyspaceIDs, listKeyspaceIDs(table.Table)...)
	}
	return keyspaceIDs, err
}
