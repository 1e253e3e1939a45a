package catalog

import (
	"cmp"
	"context"
	"errors"
	"hash/fnv"
	"maps"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// hashDefinition omits the name, which RENAME INDEX changes.
func hashDefinition(index *pb.Index) uint64 {
	encoded, _ := (&pb.Index{Parts: index.Parts, IsUnique: index.IsUnique, ShardCount: index.ShardCount}).MarshalVT() // An Index always encodes.
	hash := fnv.New64a()
	hash.Write(encoded)
	return hash.Sum64()
}

func (table Table) isReplaced() bool { return uint64(table.KeyspaceId) != table.TableId }

func (table Table) makePersistRequest() *pb.PersistPositionRequest {
	return &pb.PersistPositionRequest{Revision: table.Revision, IsReplacement: table.isReplaced()}
}

// describeReplacement returns nil unless entry is a table whose keyspaces have been replaced.
func describeReplacement(entry metakv.Entry) *pb.ReplacedTable {
	table, err := decodeTable(entry)
	if err != nil || !table.isReplaced() {
		return nil
	}
	replaced := &pb.ReplacedTable{TableId: table.TableId, KeyspaceId: table.KeyspaceId, PrimaryKeyEncoding: table.PrimaryKeyEncoding, SwitchTimestamp: table.SwitchTimestamp}
	for _, index := range table.Indexes {
		if index.State == pb.IndexState_INDEX_STATE_PUBLIC {
			replaced.Indexes = append(replaced.Indexes, &pb.ReplacedIndex{DefinitionHash: hashDefinition(index), KeyspaceId: index.KeyspaceId, Encoding: index.Encoding})
		}
	}
	return replaced
}

// WatchReplacedTables calls onChange, at first and after each change of a table, with the tables whose
// keyspaces a bulk load or TRUNCATE has replaced, ordered by id. It returns when ctx ends.
func (catalog *Catalog) WatchReplacedTables(ctx context.Context, onChange func(tables []*pb.ReplacedTable, revision int64)) {
	tablesByKey := map[string]*pb.ReplacedTable{}
	var mirror *metakv.Mirror
	mirror = metakv.NewMirror(catalog.runtime, catalog.store, tablePrefix, func(changes []metakv.Entry) {
		for _, entry := range changes {
			if tablesByKey[entry.Key] = describeReplacement(entry); tablesByKey[entry.Key] == nil {
				delete(tablesByKey, entry.Key)
			}
		}
		tables := slices.SortedFunc(maps.Values(tablesByKey), func(left, right *pb.ReplacedTable) int { return cmp.Compare(left.TableId, right.TableId) })
		onChange(tables, mirror.GetRevision())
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

// needsReplacement is false after a switch whose target current lacks, because its columns may not be those of the new rows.
func needsReplacement(current *pb.Table, replaced *pb.ReplacedTable) bool {
	return hasNewerRows(current, replaced) && (replaced.SwitchTimestamp == current.SwitchTimestamp || replaced.KeyspaceId == current.Change.GetTarget().GetKeyspaceId())
}

func applyReplacement(current *pb.Table, replaced *pb.ReplacedTable) *pb.Table {
	next := current.CloneVT()
	if next.ResetFields(); replaced.KeyspaceId == current.Change.GetTarget().GetKeyspaceId() {
		// The rewrite has finished since, so its rollback would drop the only copy of the rows.
		next = Switch{Change: current.Change}.makeVersion(current)
	}
	next.KeyspaceId, next.PrimaryKeyEncoding = replaced.KeyspaceId, replaced.PrimaryKeyEncoding
	next.Change, next.SequenceId, next.SwitchTimestamp = nil, 0, replaced.SwitchTimestamp
	unmatched := slices.Clone(replaced.Indexes)
	isDroppedByID := map[uint32]bool{}
	next.Indexes = slices.DeleteFunc(next.Indexes, func(index *pb.Index) bool {
		position := slices.IndexFunc(unmatched, func(other *pb.ReplacedIndex) bool { return other.DefinitionHash == hashDefinition(index) })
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

// RepeatReplacement gives a table of an old copy of etcd the keyspaces that it got after the copy was
// taken, and removes the indexes that replaced lacks. It has no effect unless the table has older keyspaces.
func (catalog *Catalog) RepeatReplacement(ctx context.Context, replaced *pb.ReplacedTable) error {
	for {
		current, err := catalog.GetTableByID(ctx, replaced.TableId)
		if errors.Is(err, ErrTableNotFound) {
			return nil
		}
		if err != nil || !needsReplacement(current.Table, replaced) {
			return err
		}
		next := applyReplacement(current.Table, replaced)
		// The copy does not know whether these keyspaces were unverified.
		markIndexesUnverified(next, next.Version+1)
		var pending change
		for _, keyspaceID := range listKeyspaceIDs(next) {
			pending.operations = append(pending.operations, metakv.AdoptKeyspace(keyspaceID)...)
		}
		// The stores have normally deleted the previous keyspaces, so the garbage collector could not sweep them.
		for _, keyspaceID := range listKeyspaceIDs(current.Table) {
			if !slices.Contains(listKeyspaceIDs(next), keyspaceID) {
				pending.operations = append(pending.operations, metakv.DropKeyspace(keyspaceID)...)
			}
		}
		// pending has all changes of keyspaces, so next also stands for the previous version.
		if _, err = catalog.publishOnline(ctx, Table{Table: next, Revision: current.Revision}, next, pending); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// ListReferencedKeyspaces returns the keyspaces of all tables and of their indexes.
func (catalog *Catalog) ListReferencedKeyspaces(ctx context.Context) (keyspaceIDs []uint32, err error) {
	tables, err := catalog.ListTables(ctx, "")
	for _, table := range tables {
		keyspaceIDs = append(keyspaceIDs, listKeyspaceIDs(table.Table)...)
	}
	return keyspaceIDs, err
}
