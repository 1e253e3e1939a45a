package sqltable

import (
	"context"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// leasedTable is a table that a transaction has used.
type leasedTable struct {
	reference catalog.Reference
	// schema is the version of the last lease.
	schema *Schema
	// formerKeys are the public keys of the versions that the transaction used before schema.
	formerKeys []*accesspath.Key
	// needsLeasedPlan makes the current statement use schema even where it would use no lease.
	needsLeasedPlan bool
}

// findTable returns nil if the transaction has not used the table.
func (transaction *Transaction) findTable(database, name string) *leasedTable {
	for position := range transaction.tables {
		if table := &transaction.tables[position]; catalog.IsSameName(table.schema.Descriptor.Name, name) && catalog.IsSameName(table.schema.Descriptor.Database, database) {
			return table
		}
	}
	return nil
}

// describeAccess starts the transaction. For a plain read in an open transaction, it also takes the snapshot.
func (transaction *Transaction) describeAccess(ctx context.Context, database, name string) (access catalog.Access, err error) {
	started, err := transaction.Start(ctx)
	if err != nil {
		return access, err
	}
	statement := transaction.statement
	access = catalog.Access{
		Database: database, Table: name, ReadTimestamp: started.GetMinTimestamp(), IsRetryable: transaction.isAutocommit, ConnectionID: transaction.ConnectionID,
		MayHoldRowLocks: transaction.retry != nil || transaction.isAutocommit && statement != nil && statement.enforcer != nil,
		// The commit of a SERIALIZABLE transaction repeats its reads, so their indexes must still be maintained.
		IsPinning: statement != nil && (statement.IsWrite || statement.IsLocking) || transaction.Isolation == Serializable && !transaction.isAutocommit,
	}
	access.LockWaitTimeout = transaction.TableLockTimeout
	for position := 0; position < len(transaction.tables) && access.FirstPinnedTable == nil; position++ {
		if table := &transaction.tables[position]; table.reference.IsPinning() {
			access.FirstPinnedTable = table.schema.Descriptor
		}
	}
	if !access.IsPinning && !access.IsRetryable {
		access.ReadTimestamp, err = started.GetSnapshot().GetTimestamp(ctx)
	}
	return access, err
}

// getSchema returns the version of a table that the current statement uses.
func (transaction *Transaction) getSchema(ctx context.Context, database, name string) (*Schema, error) {
	access, err := transaction.describeAccess(ctx, database, name)
	if err != nil {
		return nil, err
	}
	var added leasedTable
	table := transaction.findTable(database, name)
	if table == nil {
		table = &added
	}
	if err := transaction.cluster.Leases.UpdateReference(ctx, &table.reference, access); err != nil {
		return nil, err
	}
	if table != &added {
		if err := table.reference.Lease.CheckCompleteness(ctx); err != nil {
			return nil, err
		}
	}
	previous := table.schema
	if err := table.updateSchema(&transaction.cluster.schemas); err != nil {
		table.reference.Release()
		return nil, err
	}
	if table == &added {
		transaction.tables = append(transaction.tables, added)
	}
	if err := transaction.followSwitch(previous, table.schema); err != nil {
		return nil, err
	}
	if access.IsPinning && !access.IsRetryable {
		// The row locks and share markers of older writers are in the keyspace that a rewrite has replaced.
		if err := transaction.started.RequireMinTimestamp(table.schema.Descriptor.SwitchTimestamp); err != nil {
			return nil, err
		}
		// access has only a lower bound, and the statement may have taken its timestamp before this lease.
		return table.schema, table.reference.CheckTimestampContext(ctx, transaction.started.GetStartTimestamp())
	}
	return table.schema, nil
}

// followSwitch adapts what the transaction knows about a table to its version current. previous is nil before the first use.
func (transaction *Transaction) followSwitch(previous, current *Schema) error {
	table := current.Descriptor
	if reads, hasReads := transaction.snapshotReads[table.TableId]; hasReads && previous != nil && previous.Descriptor.SwitchTimestamp != table.SwitchTimestamp {
		reads.columnIndexes, reads.searchedColumnIndexes = slices.Clone(current.columnIndexes), nil
		if transaction.snapshotReads[table.TableId] = reads; previous.Descriptor.KeyspaceId != table.KeyspaceId {
			transaction.started.GetSnapshotRows().RecordRewrite(table.KeyspaceId)
		}
	}
	// A dump would combine one definition with the rows of another.
	if described := transaction.described; described.GetTableId() == table.TableId && described.SwitchTimestamp != table.SwitchTimestamp {
		return sqlerror.DefinitionChanged.New("Table definition has changed, please retry transaction: SHOW CREATE TABLE returned another definition of %s", table.Name)
	}
	return nil
}

func (table *leasedTable) updateSchema(schemas *schemaCache) error {
	leased, previous := table.reference.Lease.Table.Table, table.schema
	if previous != nil && previous.hasVersionOf(leased) {
		return nil
	}
	schema, err := schemas.getSchema(leased)
	if err != nil {
		return err
	}
	if table.schema = schema; previous != nil {
		table.formerKeys = append(table.formerKeys, previous.publicKeys...)
	}
	return nil
}

// SetRenewalContext makes ctx interrupt the renewal of an expired lease, until restore is called.
func (transaction *Transaction) SetRenewalContext(ctx context.Context) (restore func()) {
	previous := transaction.renewalContext.Swap(&ctx)
	return func() { transaction.renewalContext.Store(previous) }
}

func (transaction *Transaction) checkLeases(timestamp uint64) error {
	ctx := context.Background()
	if current := transaction.renewalContext.Load(); current != nil {
		ctx = *current
	}
	for position := range transaction.tables {
		if err := transaction.tables[position].reference.CheckTimestampContext(ctx, timestamp); err != nil {
			return err
		}
	}
	return nil
}

func (transaction *Transaction) releaseLeases() {
	for position := range transaction.tables {
		transaction.tables[position].reference.Release()
	}
}

// needsLeasedPlan reports, once per table, that a statement of an open transaction must be planned again. One that
// lists tables has planned with their current versions, whose indexes the transaction may be unable to read.
func (statement *Statement) needsLeasedPlan(planned *pb.Table) bool {
	transaction := statement.transaction
	if transaction.isAutocommit || statement.listedTables == nil && !statement.IsMetadataOnly {
		return false
	}
	table := transaction.findTable(planned.Database, planned.Name)
	if table.needsLeasedPlan || table.schema.hasVersionOf(planned) && len(table.schema.listNewerKeys(transaction.started.GetMinTimestamp())) == 0 {
		return false
	}
	table.needsLeasedPlan = true
	return true
}

// listUsedKeys returns the public keys of all versions of a table that the transaction has used.
func (transaction *Transaction) listUsedKeys(database, name string) []*accesspath.Key {
	if table := transaction.findTable(database, name); table != nil {
		return slices.Concat(table.formerKeys, table.schema.publicKeys)
	}
	return nil
}

// unreadableKeys are the indexes that a statement cannot read because they were built or dropped during its transaction.
// A hint may name them, and then has no effect.
type unreadableKeys struct {
	// newer are incomplete at the statement's read timestamp, whose rows may also violate their uniqueness.
	newer []*accesspath.Key
	// former may include keys that still exist.
	former []*accesspath.Key
}

// findUnreadableKeys is given the result of getSchema for a reference to a table.
func (statement *Statement) findUnreadableKeys(ctx context.Context, schema *Schema, isLocking bool) (_ unreadableKeys, err error) {
	transaction := statement.transaction
	// The commit may repeat the reads of a write or a locking read at an earlier timestamp, so those
	// use a newer index only if it may have replaced another.
	readTimestamp := transaction.started.GetMinTimestamp()
	if len(schema.listNewerKeys(readTimestamp)) > 0 && (statement.readsSnapshot(isLocking) || schema.Descriptor.IndexDropTimestamp > readTimestamp) {
		readTimestamp, err = statement.getView(&Table{isLocking: isLocking}).GetTimestamp(ctx)
	}
	former := transaction.findTable(schema.Descriptor.Database, schema.Descriptor.Name).formerKeys
	return unreadableKeys{newer: schema.listNewerKeys(readTimestamp), former: former}, err
}

func (schema *Schema) listNewerKeys(readTimestamp uint64) (newer []*accesspath.Key) {
	for _, key := range schema.publicKeys[1:] {
		if !catalog.IsIndexReadable(key.Descriptor, readTimestamp) {
			newer = append(newer, key)
		}
	}
	return newer
}

func (unreadable unreadableKeys) isNewer(key *accesspath.Key) bool {
	return slices.Contains(unreadable.newer, key)
}
