package sqltable

// A foreign key that a job is validating may still be rolled back, so it changes and skips no row. It is checked
// after a statement's changes have reached the transaction, including the target's keyspaces.

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// checkUnvalidatedKeys follows applyChanges of all editors.
func (enforcer *enforcer) checkUnvalidatedKeys(ctx *sql.Context) error {
	violation := enforcer.findUnvalidatedViolation(ctx)
	isOfUsedTable := func(job *pb.Job) bool {
		return slices.ContainsFunc(enforcer.statement.transaction.tables, func(table leasedTable) bool { return table.schema.isChangedBy(job) })
	}
	if err := enforcer.statement.getRollbacks().filterRejection(ctx, violation, isOfUsedTable); violation == nil || err != nil {
		return err
	}
	// The keys of other jobs may be unchecked.
	return enforcer.findUnvalidatedViolation(ctx)
}

// findUnvalidatedViolation skips the keys of the jobs that are known to be rolling back.
func (enforcer *enforcer) findUnvalidatedViolation(ctx *sql.Context) (err error) {
	statement := enforcer.statement
	parents := parentChecker{statement: statement}
	for _, editor := range statement.editors {
		for position := 0; position < len(editor.changes) && err == nil; position++ {
			if err = enforcer.checkUnvalidatedChildren(ctx, editor, editor.changes[position]); err == nil {
				err = enforcer.requireUnvalidatedParents(ctx, &parents, editor.schema, editor.changes[position])
			}
		}
	}
	if err == nil {
		err = parents.readParents(ctx)
	}
	if statement.IsIgnoring && isForeignKeyViolation(err) {
		return waitForValidation(ctx, err)
	}
	return err
}

// waitForValidation repeats a statement that succeeds with and without the foreign key, until the job has ended.
func waitForValidation(ctx *sql.Context, violation error) error {
	return cmp.Or(concurrency.Sleep(ctx, concurrency.System, lockPollInterval),
		fmt.Errorf("%w: the statement depends on a foreign key that is being validated: %s", catalog.ErrSchemaChanged, sql.CastSQLError(violation).Message))
}

func (enforcer *enforcer) requireUnvalidatedParents(ctx *sql.Context, parents *parentChecker, schema *Schema, change *rowChange) error {
	if len(schema.unvalidatedForeignKeys) == 0 || change.after == nil || enforcer.statement.getRollbacks().containsJob(schema.isChangedBy) {
		return nil
	}
	newKey, after, err := schema.pending.ConvertRow(change.rowKey, change.after)
	if err != nil {
		return err
	}
	// A row whose key or entry changes is checked even with the same values, because it may move behind the validation's scan.
	var before [][]byte
	if change.before != nil {
		if oldKey, fields, err := schema.pending.ConvertRow(change.rowKey, change.before); err == nil && bytes.Equal(oldKey, newKey) {
			before = fields
		}
	}
	for _, declared := range schema.unvalidatedForeignKeys {
		if declared.lookup == nil {
			return rowcodec.MakeMissingIndexError(schema.Descriptor, declared.descriptor)
		}
		if encoder := declared.lookup.Encoder; before != nil && (encoder == nil || hasEqualFields(before, after, encoder.GetColumnIndexes())) {
			continue
		}
		if values := declared.lookup.SelectValues(after); values != nil {
			key, err := enforcer.graph.resolveParent(ctx, declared)
			if err != nil {
				return err
			}
			parents.postponeCheck(key, key.Parent.EncodeValues(values), values)
		}
	}
	return nil
}

func (enforcer *enforcer) checkUnvalidatedChildren(ctx *sql.Context, editor *editor, change *rowChange) error {
	operation := rowOperation{editor: editor, before: change.before, after: change.after}
	if !operation.mayRemoveReferencedValue() {
		return nil
	}
	incoming, err := enforcer.graph.resolveChildren(ctx, editor.schema)
	for position := 0; err == nil && position < len(incoming.unvalidated); position++ {
		key := incoming.unvalidated[position]
		search := operation.makeSearch(key)
		if search == nil || len(editor.writtenRows.findChanges(key.Parent, key.Parent.EncodeRow(change.before))) > 0 || enforcer.statement.getRollbacks().containsJob(key.child.isChangedBy) {
			continue
		}
		err = enforcer.statement.scanLookup(ctx, key.Child, search.prefix, func([]byte) (bool, error) {
			violation := rowcodec.MakeReferencedRowError(key.child.Descriptor, key.Descriptor)
			// A change without a new row may be the update of a primary key.
			if search.needsAllRows || key.Descriptor.OnUpdate.ChangesChildren() && len(editor.writtenRows.log) > 0 {
				return false, waitForValidation(ctx, violation)
			}
			return false, violation
		})
	}
	return err
}
