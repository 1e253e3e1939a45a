package sqltable

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlmemory"
)

// StatementKind is what the tables need to know about a statement before it is planned.
type StatementKind struct {
	// IsMetadataOnly statements read no rows, so they use the current schema without a lease.
	IsMetadataOnly bool
	// AllowsCachedSchema lets such a statement use the version that the gateway last leased.
	AllowsCachedSchema bool
	// IsIgnoring is set for IGNORE.
	IsIgnoring bool
	// IsSimpleQuery marks a SELECT without a join or a subquery.
	IsSimpleQuery bool
	// HandlesDuplicates is set for IGNORE, REPLACE and ON DUPLICATE KEY UPDATE.
	HandlesDuplicates bool
	IsWrite, IsInsert bool
	// IsLocking is set for a statement with FOR UPDATE or FOR SHARE.
	IsLocking bool
	// IsAssignment is set for SET, whose subqueries read the latest commits. It requires IsLocking.
	IsAssignment bool
}

// Statement is the state of one execution of a statement.
type Statement struct {
	StatementKind
	// Locks are the table locks of the statement's session, or nil.
	Locks *catalog.TableLocks
	// OpenTransaction, if set, is the transaction that will execute a statement that is only being described.
	OpenTransaction *Transaction
	// permitted lists the accesses for which the table locks have been checked.
	permitted []tableAccess
	// checkedSchemas lists the tables for which checkWrittenValues has run.
	checkedSchemas []*Schema
	isApplied      bool
	transaction    *Transaction
	// listedTables is nil until information_schema begins to resolve all tables. From then on a table
	// is leased only when its rows are used. It holds the listed versions by lowercase database and name.
	listedTables map[[2]string]catalog.Table
	// listedNames holds their names by the lowercase name of the database.
	listedNames map[string][]string
	viewCache   viewCache

	// enforcer is nil until the statement changes a table with a foreign key or a child table.
	enforcer   *enforcer
	editors    []*editor
	lockedRows []lockedRows
	lockMemory sqlmemory.Reservation
	sizeBytes  int
	inserter   Inserter
	prefetched map[*Table]*prefetchedReads
	// These belong to checkReadRow.
	checkedRowCount int
	firstSchema     *Schema
	firstRow        StoredRow
	readRecords     []readRecord
	lookedUpRows    map[*Table]lookedUpRows
	// rereadRows are the rows that RecordReturnedColumns has accepted.
	rereadRows   []lookedUpRows
	completeRead completeRead
	checks       constraintReads
	// reusedView is set by ReuseEarlierRead.
	reusedView txn.View
	// hasSetInsertID is set once LAST_INSERT_ID has been evaluated with an argument.
	hasSetInsertID bool
	storageError   error
}

// NewStatement starts a statement. Its changes are discarded unless Apply is called.
func (transaction *Transaction) NewStatement(kind StatementKind) *Statement {
	transaction.statement = &Statement{StatementKind: kind, transaction: transaction}
	return transaction.statement
}

// IsCurrent reports whether the statement uses the version in schema, and may read all its public indexes.
func (statement *Statement) IsCurrent(ctx context.Context, schema *Schema) bool {
	if statement.IsMetadataOnly {
		current, err := statement.getUnleasedSchema(ctx, schema.Descriptor.Database, schema.Descriptor.Name)
		return err == nil && current == schema
	}
	leased, err := statement.transaction.getSchema(ctx, schema.Descriptor.Database, schema.Descriptor.Name)
	return err == nil && leased == schema && len(schema.listNewerKeys(statement.transaction.started.GetMinTimestamp())) == 0
}

// getUnleasedSchema returns a version that serves only to describe the table.
func (statement *Statement) getUnleasedSchema(ctx context.Context, database, name string) (*Schema, error) {
	cluster := statement.transaction.cluster
	current, err := selectValue(statement.AllowsCachedSchema, cluster.Leases.GetTable, cluster.Catalog.GetTable)(ctx, database, name)
	if err != nil {
		return nil, err
	}
	return cluster.schemas.getSchema(current.Table)
}

// GetStorageError returns the first error of the catalog or the stores. The engine wraps, and in
// some operators ignores, the errors of tables, so this takes precedence over its result.
func (statement *Statement) GetStorageError() error { return statement.storageError }

func (statement *Statement) recordError(err error) error {
	if statement.storageError == nil && err != nil && err != io.EOF {
		statement.storageError = err
	}
	return err
}

// requireLease fails unless the transaction holds, or can take, a lease on the version in schema.
// It then checks the table's locks.
func (statement *Statement) requireLease(ctx context.Context, schema *Schema, isWrite bool) error {
	if schema.pastTimestamp != 0 {
		_, err := statement.transaction.Start(ctx)
		return statement.recordError(err)
	}
	planned := schema.Descriptor
	statement.transaction.hasUsedTable = true
	leased, err := statement.transaction.getSchema(ctx, planned.Database, planned.Name)
	if err == nil && statement.needsLeasedPlan(planned) {
		err = ErrStatementOutdated
	}
	if err == nil && !leased.hasVersionOf(planned) {
		err = fmt.Errorf("%w: table %s changed while the statement was planned", catalog.ErrSchemaChanged, planned.Name)
	}
	if err == nil {
		err = statement.checkTableLocks(ctx, planned, isWrite)
	}
	return statement.recordError(err)
}

// findEditor returns nil if the statement has none for the table.
func (statement *Statement) findEditor(table *pb.Table) *editor {
	for _, existing := range statement.editors {
		if existing.schema.Descriptor.TableId == table.TableId {
			return existing
		}
	}
	return nil
}

func (statement *Statement) getEditor(schema *Schema) *editor {
	if existing := statement.findEditor(schema.Descriptor); existing != nil {
		return existing
	}
	created := &editor{statement: statement, schema: schema, byRowKey: map[string]*rowChange{}}
	statement.editors = append(statement.editors, created)
	return created
}

// Apply adds all of the statement's changes and locks to the transaction, or none.
func (statement *Statement) Apply(ctx *sql.Context) (err error) {
	started := statement.transaction.started
	if started == nil || len(statement.editors) == 0 && len(statement.lockedRows) == 0 {
		return nil
	}
	if statement.enforcer != nil {
		if err := statement.enforcer.runPostponedChecks(ctx); err != nil {
			return err
		}
	}
	for _, editor := range statement.editors {
		if err := editor.recordDroppedEntries(ctx); err != nil {
			return err
		}
	}
	if err := statement.lockMatchedRows(ctx); err != nil {
		return err
	}
	statement.dropChangedViolations()
	if err := statement.WaitForViolationWriters(ctx); err != nil {
		return err
	}
	for _, editor := range statement.editors {
		if len(editor.changes) > 0 {
			statement.ignoreTargetGaps(editor.schema)
		}
	}
	for _, rows := range statement.rereadRows {
		for _, rowKey := range rows.rowKeys {
			started.GetSnapshotRows().RecordLockedRow(rowKey, !rows.hasScan)
		}
	}
	before := started.CreateSavepoint()
	defer func() {
		if statement.isApplied = err == nil; err != nil {
			started.RollbackTo(before)
		} else {
			statement.keepCompleteRead()
		}
	}()
	for _, editor := range statement.editors {
		if err := editor.applyChanges(ctx); err != nil {
			return err
		}
	}
	if statement.enforcer != nil {
		if err := statement.enforcer.checkUnvalidatedKeys(ctx); err != nil {
			return err
		}
	}
	// An autocommit statement that changes nothing is a read of its snapshot.
	if statement.transaction.isAutocommit && !started.HasWrites() {
		return nil
	}
	for _, rows := range statement.lockedRows {
		if err := statement.bufferLocks(ctx, rows); err != nil {
			return err
		}
	}
	return nil
}

// lockPollInterval delays the retry of a statement that must wait for a job.
const lockPollInterval = 50 * time.Millisecond
