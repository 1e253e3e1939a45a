package sqltable

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// pendingChange is a pb.TableChange, prepared for the writes that must maintain its target.
type pendingChange struct {
	*rowcodec.Conversion
	// target has only the new indexes, in the state of the change.
	target          *Schema
	unprovenIndexes []*pb.Index
	mayMergeRows    bool
}

// newPendingChange returns nil if writes ignore the table's change.
func newPendingChange(descriptor *pb.Table) (*pendingChange, error) {
	if descriptor.Change.GetState() == pb.IndexState_INDEX_STATE_ABSENT {
		return nil, nil
	}
	conversion, err := rowcodec.NewConversion(descriptor)
	if err != nil {
		return nil, err
	}
	change := descriptor.Change.CloneVT()
	target := change.Target
	target.Name, target.Version, target.ActivationTimestamp, target.Indexes = descriptor.Name, descriptor.Version, descriptor.ActivationTimestamp, change.ListNewIndexes()
	for _, index := range target.Indexes {
		index.State = change.State
	}
	pending := &pendingChange{Conversion: conversion, unprovenIndexes: conversion.ListUnprovenIndexes(), mayMergeRows: conversion.MayMergeRows()}
	if pending.target, err = NewSchema(target); err != nil {
		return nil, err
	}
	return pending, pending.target.IndexError
}

// targetEditor repeats the changes of a statement in the target of a pendingChange.
type targetEditor struct {
	editor
	pending *pendingChange
	state   pb.IndexState
	// removals has a deletion for each old row.
	removals []*rowChange
}

// writeTarget fails unless the target of the table's change admits the new rows, and maintains its new keyspaces.
func (editor *editor) writeTarget(ctx *sql.Context) (err error) {
	pending, table := editor.schema.pending, editor.schema.Descriptor
	target := &targetEditor{pending: pending, state: table.Change.State}
	target.statement, target.schema, target.byRowKey = editor.statement, pending.target, map[string]*rowChange{}
	for _, change := range editor.changes {
		if err := cmp.Or(target.addChange(ctx, change), ctx.Err()); err != nil {
			return err
		}
	}
	if err := target.checkRowKeys(ctx); err != nil {
		return err
	}
	var checks []uniqueCheck
	for _, change := range target.listWrites() {
		previousBytes := editor.statement.transaction.started.GetMemoryBytes()
		if table.IsRewriting() {
			err = target.writeRowCopy(change)
		}
		for position := 0; position < len(pending.target.maintainedIndexes) && err == nil; position++ {
			checks, err = target.writeEntries(ctx, checks, pending.target.maintainedIndexes[position], change)
		}
		if err = cmp.Or(err, editor.chargeWrites(ctx, previousBytes)); err != nil {
			return err
		}
	}
	if len(pending.unprovenIndexes) == 0 {
		return nil
	}
	if err := target.lockGuards(ctx); err != nil {
		return err
	}
	return target.runUniqueChecks(ctx, slices.DeleteFunc(checks, func(check uniqueCheck) bool {
		return !slices.ContainsFunc(pending.unprovenIndexes, check.key.Descriptor.HasSameKeyspace)
	}))
}

func (target *targetEditor) addChange(ctx context.Context, original *rowChange) error {
	if original.before != nil {
		// A row that does not convert is not in the target, and will roll the job back if it stays.
		if rowKey, before, err := target.pending.ConvertRow(original.rowKey, original.before); err == nil {
			target.getChange(rowKey).before, target.removals = before, append(target.removals, &rowChange{rowKey: rowKey, before: before})
		}
	}
	if original.after == nil {
		return nil
	}
	rowKey, after, err := target.pending.ConvertRow(original.rowKey, original.after)
	if err != nil {
		return selectValue(target.state == pb.IndexState_INDEX_STATE_DELETE_ONLY, nil, err)
	}
	change := target.getChange(rowKey)
	isRepeated := change.after != nil
	if change.after = after; isRepeated && target.state != pb.IndexState_INDEX_STATE_DELETE_ONLY {
		return target.rejectRowKey(ctx, change)
	}
	return nil
}

// listWrites removes all old rows and then adds all new ones if two rows may have had one key, because the removal of
// either may have deleted an entry of the other.
func (target *targetEditor) listWrites() []*rowChange {
	if !target.pending.mayMergeRows {
		return target.changes
	}
	writes := target.removals
	for _, change := range target.changes {
		if change.after != nil {
			writes = append(writes, &rowChange{rowKey: change.rowKey, after: change.after})
		}
	}
	return writes
}

// writeRowCopy never sends a patch, which would have no effect on a row that the job has yet to ingest.
func (target *targetEditor) writeRowCopy(change *rowChange) (err error) {
	transaction := target.statement.transaction.started
	if change.after == nil || target.state == pb.IndexState_INDEX_STATE_DELETE_ONLY {
		return transaction.WriteRowCopy(change.rowKey, nil)
	}
	tuple, err := target.schema.Codec.MakeTuple(change.after)
	if len(tuple) <= keys.MaxRestoredValueBytes {
		err = nil // The job has the same limit.
	}
	if err == nil && target.needsKeyCheck(change) {
		// The guard makes two transactions that add one key conflict.
		err = transaction.LockEntry(keys.MakeSuccessor(change.rowKey))
	}
	if err != nil {
		return err
	}
	return transaction.WriteRowCopy(change.rowKey, tuple)
}

func (target *targetEditor) needsKeyCheck(change *rowChange) bool {
	return target.pending.mayMergeRows && target.state != pb.IndexState_INDEX_STATE_DELETE_ONLY && change.before == nil && change.after != nil
}

// checkRowKeys looks for the new primary keys among the target's rows. Until the validation, those may be incomplete.
func (target *targetEditor) checkRowKeys(ctx context.Context) error {
	options := txn.ScanOptions{IsKeysOnly: true, MinTimestamp: catalog.GetMinSearchTimestamp(target.schema.Descriptor, &pb.Index{State: target.state})}
	group, ctx := concurrency.NewGroup(ctx, target.statement.transaction.cluster.Runtime, maxConcurrentChecks)
	for _, change := range target.changes {
		if !target.needsKeyCheck(change) {
			continue
		}
		group.Go(func() error {
			span := &pb.Span{StartKey: change.rowKey, EndKey: keys.MakeSuccessor(change.rowKey)}
			existingKey, _, err := target.statement.transaction.started.Scan(span, options).Next(ctx)
			if existingKey != nil {
				return target.rejectRowKey(ctx, change)
			}
			return err
		})
	}
	return group.Wait()
}

// rejectRowKey repeats IGNORE, REPLACE and ON DUPLICATE KEY UPDATE until the job has ended, because they succeed with either primary key.
func (target *targetEditor) rejectRowKey(ctx context.Context, change *rowChange) error {
	if !target.statement.HandlesDuplicates {
		return target.makePrimaryKeyError(change)
	}
	return cmp.Or(concurrency.Sleep(ctx, concurrency.System, lockPollInterval),
		fmt.Errorf("%w: the new primary key of table %s has a value that the statement adds", catalog.ErrSchemaChanged, target.schema.Descriptor.Name))
}
