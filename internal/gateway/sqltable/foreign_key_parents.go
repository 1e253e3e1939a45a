package sqltable

import (
	"context"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
)

// parentChecker finds the parent rows of a statement's new values, and keeps them until the commit.
type parentChecker struct {
	statement *Statement
	// These hold results of EncodeValues of a parent's lookup. isRequired has the postponed values and those that were found.
	isRequired, isRemoved map[string]bool
	// recentRemovals entered isRemoved after the last readParents.
	recentRemovals []string
	postponed      []parentCheck
}

// parentCheck is a value that must have been in the parent table before the statement.
type parentCheck struct {
	key    *reference
	prefix string
	// rowKey is nil until it has been read from the unique index.
	rowKey []byte
}

func (checker *parentChecker) recordRemoval(prefix string) {
	if !checker.isRemoved[prefix] {
		setEntry(&checker.isRemoved, prefix, true)
		checker.recentRemovals = append(checker.recentRemovals, prefix)
	}
}

// requireParent postpones the check unless the statement itself has written or removed the parent.
func (checker *parentChecker) requireParent(key *reference, values [][]byte) error {
	prefix := key.Parent.EncodeValues(values)
	switch editor := checker.statement.findEditor(key.Parent.Table.Descriptor); {
	case editor != nil && len(editor.writtenRows.findChanges(key.Parent, prefix)) > 0:
	case checker.isRemoved[prefix]:
		return rowcodec.MakeOrphanError(key.child.Descriptor, key.Descriptor)
	default:
		checker.postponeCheck(key, prefix, values)
	}
	return nil
}

func (checker *parentChecker) postponeCheck(key *reference, prefix string, values [][]byte) {
	if checker.isRequired[prefix] {
		return
	}
	check := parentCheck{key: key, prefix: prefix}
	if key.Parent.Index == nil {
		check.rowKey = key.Parent.MakeRowKey(values)
	}
	setEntry(&checker.isRequired, prefix, true)
	checker.postponed = append(checker.postponed, check)
}

// undoRow forgets all since the last successful readParents.
func (checker *parentChecker) undoRow() {
	for _, check := range checker.postponed {
		delete(checker.isRequired, check.prefix)
	}
	for _, prefix := range checker.recentRemovals {
		delete(checker.isRemoved, prefix)
	}
	checker.postponed, checker.recentRemovals = nil, nil
}

// readParents runs the postponed checks.
func (checker *parentChecker) readParents(ctx context.Context) error {
	checks, transaction := checker.postponed, checker.statement.transaction
	rowKeys, err := checker.lockParents(ctx)
	for err == nil && len(checks) > 0 {
		var tuples [][]byte
		tuples, err = readLeadingTuples(ctx, transaction.started.View, rowKeys)
		for position := 0; position < len(tuples) && err == nil; position++ {
			err = checker.confirmParent(checks[position], tuples[position])
		}
		checks, rowKeys = checks[len(tuples):], rowKeys[len(tuples):]
	}
	if err == nil {
		checker.postponed, checker.recentRemovals = nil, nil
	}
	return err
}

// lockParents returns the row key of each postponed check.
func (checker *parentChecker) lockParents(ctx context.Context) (rowKeys [][]byte, _ error) {
	var searches []*parentCheck
	for position := range checker.postponed {
		if check := &checker.postponed[position]; check.rowKey == nil {
			searches = append(searches, check)
		}
	}
	err := runConcurrently(ctx, checker.statement, searches, func(ctx context.Context, check *parentCheck) error {
		return checker.statement.scanLookup(ctx, check.key.Parent, check.prefix, func(rowKey []byte) (bool, error) {
			check.rowKey = rowKey
			return false, nil
		})
	})
	for _, check := range checker.postponed {
		if err != nil {
			return nil, err
		}
		if check.rowKey == nil {
			return nil, checker.reportMissingParent(check)
		}
		rowKeys = append(rowKeys, check.rowKey)
	}
	if len(rowKeys) == 0 {
		return nil, nil
	}
	checker.statement.transaction.addReleasableKeys(rowKeys...)
	return rowKeys, checker.statement.lockRows(ctx, rowKeys, txn.LockOptions{IsShared: true})
}

func (checker *parentChecker) confirmParent(check parentCheck, tuple []byte) (err error) {
	var fields [][]byte
	lookup := check.key.Parent
	if tuple != nil {
		fields, err = lookup.Table.SplitTuple(nil, check.rowKey, tuple)
	}
	if err != nil {
		return err
	}
	if lookup.EncodeRow(fields) != check.prefix {
		return checker.reportMissingParent(check)
	}
	checker.statement.addLockedRow(check.rowKey, txn.LockOptions{IsShared: true})
	return nil
}

func (checker *parentChecker) reportMissingParent(check parentCheck) error {
	checker.statement.recordMissingParent(check.key.Parent, check.prefix)
	return rowcodec.MakeOrphanError(check.key.child.Descriptor, check.key.Descriptor)
}

// runConcurrently calls run for each input, and returns the first error.
func runConcurrently[Input any](ctx context.Context, statement *Statement, inputs []Input, run func(context.Context, Input) error) error {
	switch len(inputs) {
	case 0:
		return nil
	case 1:
		return run(ctx, inputs[0])
	}
	group, groupContext := concurrency.NewGroup(ctx, statement.transaction.cluster.Runtime, maxConcurrentChecks)
	for _, input := range inputs {
		group.Go(func() error { return run(groupContext, input) })
	}
	return group.Wait()
}
