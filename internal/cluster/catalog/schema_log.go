package catalog

// The schema log has a record of each change that a MySQL replica must repeat, or that changes the meaning of stored rows.
// The etcd transaction of the change writes the record, so no crash separates the two.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

const (
	// schemaLogPrefix maps a timestamp to a pb.SchemaChange, or to an empty value if that was too large.
	schemaLogPrefix = "schema-log/"
	// schemaLogCursorKey holds the revision above which the binlog still needs the records.
	schemaLogCursorKey = "schema-log-cursor"
	// maxLoggedTransactionBytes limits a transaction with a full record. The remainder is for the job record that a restore adds.
	maxLoggedTransactionBytes = metakv.MaxTransactionBytes - 2<<20
)

// ErrSchemaChangeOmitted means that a change was committed without its record, which would have exceeded the transaction's size limit.
var ErrSchemaChangeOmitted = errors.New("a schema change has definitions that are too large for the binlog")

// SchemaChange is a record of the schema log, and the etcd revision that wrote it.
type SchemaChange struct {
	*pb.SchemaChange
	Revision int64
}

// RetainSchemaChanges keeps the records above revision. The first call must precede the choice of a start revision, and so passes 0.
func RetainSchemaChanges(revision int64) metakv.Operation {
	return metakv.Put(schemaLogCursorKey, metakv.EncodeNumber(uint64(revision)))
}

// ReleaseSchemaChanges ends RetainSchemaChanges.
func ReleaseSchemaChanges() metakv.Operation { return metakv.Delete(schemaLogCursorKey) }

// copyLoggedDefinition returns what the schema log keeps of a version, or nil for nil.
func copyLoggedDefinition(version *pb.Table) *pb.Table {
	if version == nil {
		return nil
	}
	table := copyFields(&pb.Table{Version: version.Version}, version, identityFields|definitionFields|storageFields|indexFields)
	table.IndexDropTimestamp = 0
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *pb.Index) bool { return index.State != pb.IndexState_INDEX_STATE_PUBLIC })
	for _, index := range table.Indexes {
		index.PublicTimestamp, index.VerifiedTimestamp = 0, 0
	}
	return table
}

// addTableChanges adds the record of versions to pending, unless their logged definitions stay the same. The next version of a drop is nil.
func (pending *change) addTableChanges(versions []versionChange, timestamp uint64) error {
	record := &pb.SchemaChange{Timestamp: timestamp}
	for _, version := range versions {
		before, after := copyLoggedDefinition(version.current), copyLoggedDefinition(version.next)
		if before != nil && after != nil && hasEqualFields(before, after, ^versionFields) {
			continue
		}
		difference := &pb.TableDifference{Before: before, After: after}
		if pending.tableChange != nil && pending.tableChange.Target.TableId == after.GetTableId() {
			difference.Origins, difference.IsCopy = pending.tableChange.Origins, pending.tableChange.IsCopy
		}
		difference.HasBulkRows = after != nil && after.KeyspaceId != before.GetKeyspaceId() && (!pending.isSwitch || revealsRowIDs(difference))
		record.Tables = append(record.Tables, difference)
	}
	if len(record.Tables) == 0 {
		return nil
	}
	changeBytes := 0
	for _, operation := range pending.operations {
		changeBytes += len(operation.Key) + len(operation.Value)
	}
	operation, err := putSchemaChange(record, changeBytes)
	pending.operations = append(pending.operations, operation)
	return err
}

// revealsRowIDs reports whether a new AUTO_INCREMENT column takes the hidden row ids, which a replica does not have.
func revealsRowIDs(difference *pb.TableDifference) bool {
	for columnIndex, origin := range difference.Origins {
		if origin.ColumnIndex >= 0 && difference.Before.Columns[origin.ColumnIndex].IsHidden && !difference.After.Columns[columnIndex].IsHidden {
			return true
		}
	}
	return false
}

// putSchemaChange writes an empty value if record does not fit beside the changeBytes of the change itself, which must not fail for that.
func putSchemaChange(record *pb.SchemaChange, changeBytes int) (_ metakv.Operation, err error) {
	var value []byte
	if changeBytes+record.SizeVT() <= maxLoggedTransactionBytes {
		value, err = record.MarshalVT()
	}
	return metakv.Put(makeIDKey(schemaLogPrefix, record.Timestamp), value), err
}

// prepareSchemaChange gives record a new timestamp, and returns the operation that writes it.
func (catalog *Catalog) prepareSchemaChange(ctx context.Context, record *pb.SchemaChange) (_ metakv.Operation, err error) {
	if record.Timestamp, err = catalog.cluster.GetTimestamp(ctx); err != nil {
		return metakv.Operation{}, err
	}
	return putSchemaChange(record, record.SizeVT())
}

// ReadSchemaChanges returns all changes above afterRevision and up to the returned revision, in the order of their commits.
// RetainSchemaChanges must have kept them. It fails with ErrSchemaChangeOmitted if one has no record.
func (catalog *Catalog) ReadSchemaChanges(ctx context.Context, afterRevision int64) (changes []SchemaChange, revision int64, _ error) {
	entries, revision, err := catalog.store.List(ctx, schemaLogPrefix)
	for _, entry := range entries {
		if entry.ModRevision <= afterRevision {
			continue
		}
		if len(entry.Value) == 0 {
			return nil, 0, fmt.Errorf("%w: revision=%d", ErrSchemaChangeOmitted, entry.ModRevision)
		}
		record := SchemaChange{new(pb.SchemaChange), entry.ModRevision}
		if err := record.UnmarshalVT(entry.Value); err != nil {
			return nil, 0, fmt.Errorf("decode %s: %w", entry.Key, err)
		}
		changes = append(changes, record)
	}
	slices.SortStableFunc(changes, func(left, right SchemaChange) int { return cmp.Compare(left.Revision, right.Revision) })
	return changes, revision, err
}

// ListTablesAtRevision returns the logged definitions at an etcd revision, ordered by table id. RetainSchemaChanges must have kept the later changes.
func (catalog *Catalog) ListTablesAtRevision(ctx context.Context, revision int64) (tables []*pb.Table, _ error) {
	entries, _, err := catalog.store.List(ctx, tablePrefix)
	if err != nil {
		return nil, err
	}
	tablesByID := map[uint64]*pb.Table{}
	for _, entry := range entries {
		table, err := decodeTable(entry)
		if err != nil {
			return nil, err
		}
		tablesByID[table.TableId] = copyLoggedDefinition(table.Table)
	}
	changes, _, err := catalog.ReadSchemaChanges(ctx, revision)
	for _, record := range slices.Backward(changes) {
		for _, difference := range record.Tables {
			if difference.Before == nil {
				delete(tablesByID, difference.After.TableId)
			} else {
				tablesByID[difference.Before.TableId] = difference.Before
			}
		}
	}
	for _, tableID := range slices.Sorted(maps.Keys(tablesByID)) {
		tables = append(tables, tablesByID[tableID])
	}
	return tables, err
}

// PruneSchemaLog deletes the records that no binlog needs. It reads the cursor last, so a new binlog starts above all that it has listed.
func (catalog *Catalog) PruneSchemaLog(ctx context.Context) error {
	entries, _, err := catalog.store.List(ctx, schemaLogPrefix)
	if err != nil || len(entries) == 0 {
		return err
	}
	cursor, err := catalog.store.Get(ctx, schemaLogCursorKey)
	maxRevision := uint64(math.MaxInt64)
	if err == nil && cursor.Exists() {
		maxRevision, err = metakv.DecodeNumber(cursor)
	}
	if err != nil {
		return err
	}
	var deletions []metakv.Operation
	for _, entry := range entries {
		if uint64(entry.ModRevision) <= maxRevision {
			deletions = append(deletions, metakv.Delete(entry.Key))
		}
	}
	return catalog.commitInBatches(ctx, deletions)
}
