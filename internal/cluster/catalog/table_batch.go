package catalog

import (
	"context"
	"errors"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// A full batch leaves room for one more table of any size, and for the caller's operations.
const (
	fullBatchOperationCount   = metakv.MaxOperationCount - 3*pb.MaxIndexCount
	conditionsPerRelatedTable = 2
	fullBatchBytes            = 1 << 20
)

// TableBatch prepares one transaction that adds several tables, whose keyspaces are filled and sealed.
type TableBatch struct {
	// ChecksForeignKeys makes MakeTransaction fail, as CREATE TABLE does, for a table that does not fit a foreign key.
	ChecksForeignKeys bool

	catalog                   *Catalog
	versions                  []versionChange
	pending                   change
	operationCount, sizeBytes int
}

// NewTableBatch returns an empty batch.
func (catalog *Catalog) NewTableBatch() *TableBatch { return &TableBatch{catalog: catalog} }

// IsFull reports whether another table might not fit.
func (batch *TableBatch) IsFull() bool {
	return batch.operationCount >= fullBatchOperationCount || batch.sizeBytes >= fullBatchBytes
}

// AddTable takes over table, a result of CopyForRestore, and adds the operations. It fails with ErrDatabaseNotFound or ErrTableExists.
func (batch *TableBatch) AddTable(ctx context.Context, table *pb.Table, operations ...metakv.Operation) error {
	naming, err := batch.catalog.prepareName(ctx, table)
	if err != nil {
		return err
	}
	operations = append(naming.operations, operations...)
	batch.pending = change{conditions: append(batch.pending.conditions, naming.conditions...), operations: append(batch.pending.operations, operations...)}
	batch.versions, batch.sizeBytes = append(batch.versions, versionChange{next: table}), batch.sizeBytes+table.SizeVT()
	batch.operationCount += max(len(naming.conditions), len(operations)+1) + len(metakv.AdoptKeyspace(0))*len(listKeyspaceIDs(table))
	batch.operationCount += conditionsPerRelatedTable * (len(table.ForeignKeys) + len(table.ChildTables))
	return nil
}

// MakeTransaction takes the activation timestamp. The caller commits the result, and calls PersistOnMajority before it acknowledges that.
func (batch *TableBatch) MakeTransaction(ctx context.Context) ([]metakv.Condition, []metakv.Operation, error) {
	// A backup must restore even if a recovery had removed the index of a foreign key.
	batch.pending.isRepair = !batch.ChecksForeignKeys
	err := batch.catalog.addVersions(ctx, &batch.pending, batch.versions)
	return batch.pending.conditions, batch.pending.operations, err
}

// HoldOffline makes statements on the batch's tables wait for ReleaseTable. Such a table has no marker, so nothing else brings it online.
func (batch *TableBatch) HoldOffline() {
	for _, version := range batch.versions {
		version.next.IsOffline = true
	}
}

// isHeldOffline accepts a nil table. Only HoldOffline makes a first version offline.
func isHeldOffline(table *pb.Table) bool { return table.GetIsOffline() && table.Version == 1 }

// ReleaseTable ends HoldOffline, and has no effect on any other table.
func (catalog *Catalog) ReleaseTable(ctx context.Context, tableID uint64) error {
	table, err := catalog.readTable(ctx, tableID)
	if isHeldOffline(table.Table) {
		_, err = catalog.publishOnline(ctx, table, table.Table, change{})
	} else if errors.Is(err, ErrTableNotFound) {
		return nil
	}
	return err
}

// CopyForRestore returns the first version of a new table with a definition from ListTablesAt. It keeps everything
// but the ids and the timestamps, which belong to the definition's cluster.
func CopyForRestore(definition *pb.Table, keyspaceID uint32, indexKeyspaceIDs []uint32) *pb.Table {
	table := definition.CloneVT()
	table.TableId, table.KeyspaceId, table.Version = uint64(keyspaceID), keyspaceID, 1
	table.ActivationTimestamp, table.ReadableTimestamp, table.IndexDropTimestamp, table.UnverifiedIndexes = 0, 0, 0, nil
	table.SwitchTimestamp, table.SequenceId = 0, 0
	for position, index := range table.Indexes {
		isUnverified := definition.FindUnverifiedIndex(index) != nil
		index.KeyspaceId, index.PublicTimestamp, index.VerifiedTimestamp = indexKeyspaceIDs[position], 0, 0
		if isUnverified {
			setUnverifiedMark(table, index, &pb.UnverifiedIndex{TableVersion: table.Version})
		}
	}
	return table
}
