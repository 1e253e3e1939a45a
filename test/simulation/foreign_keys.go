package simulation

// These transactions enforce a foreign key with shared locks alone. A scenario that runs them has no other writers.

import (
	"context"
	"slices"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/platform/concurrency"
)

const parentRowID = 3

var childRowIDs = []int{7, 11}

func (gateway *gateway) runForeignKeyTransaction(ctx context.Context) {
	world := gateway.world
	change := []func(*transaction, context.Context) error{(*transaction).toggleParent, (*transaction).toggleChild}[world.random.IntN(2)]
	body := func(attempt *transaction) error { return change(attempt, ctx) }
	var err error
	if world.drawChance(0.5) {
		err = gateway.runAutocommit(ctx, body)
	} else {
		if world.drawChance(0.3) {
			change = (*transaction).deleteChildlessParent
		}
		attempt := &transaction{gateway: gateway, record: world.history.beginTransaction()}
		if attempt.Transaction, err = gateway.transactions.BeginInteractive(ctx, attempt.checkLease); err == nil {
			err = attempt.runAndCommit(ctx, body)
		}
	}
	if err != nil {
		return
	}
	_ = gateway.runExplicit(ctx, func(reader *transaction) error {
		rows, err := reader.readRows(ctx, append([]int{parentRowID}, childRowIDs...))
		if err == nil && slices.ContainsFunc(rows[1:], func(child row) bool { return child != nil }) {
			if world.statistics.ReferenceCheckCount++; rows[0] == nil {
				world.reportViolation("transaction %d has read a child without its parent", reader.record.id)
			}
		}
		return err
	})
}

// readLockedRow sometimes omits the row lock, as if a failover had lost it.
func (attempt *transaction) readLockedRow(ctx context.Context, rowID int, options txn.LockOptions) (row, error) {
	if world := attempt.gateway.world; world.drawChance(0.5) {
		if err := attempt.LockRows(ctx, world.makeRowKeys([]int{rowID}), options, attempt.checkLease); err != nil {
			return nil, err
		}
	}
	rows, err := attempt.readRows(ctx, []int{rowID})
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}

// toggleParent inserts the parent, or deletes it with its children.
func (attempt *transaction) toggleParent(ctx context.Context) error {
	parent, err := attempt.readLockedRow(ctx, parentRowID, txn.LockOptions{})
	if err != nil {
		return err
	}
	if parent == nil {
		return attempt.writeRow(ctx, parentRowID, nil, attempt.gateway.world.drawRow(parentRowID, nil, attempt.record), true)
	}
	children, err := attempt.readRows(ctx, childRowIDs)
	for index := 0; index < len(children) && err == nil; index++ {
		if children[index] != nil {
			err = attempt.writeRow(ctx, childRowIDs[index], children[index], nil, true)
		}
	}
	if err != nil {
		return err
	}
	return attempt.writeRow(ctx, parentRowID, parent, nil, true)
}

// deleteChildlessParent looks for the children one statement before the deletion.
func (attempt *transaction) deleteChildlessParent(ctx context.Context) error {
	childKeys, record := attempt.gateway.world.makeRowKeys(childRowIDs), new(isolation.ReadRecord)
	attempt.AddReadRecord(record)
	record.AddRowKeys(childKeys...)
	if tuples, err := attempt.BatchGet(ctx, childKeys); err != nil || slices.ContainsFunc(tuples, func(tuple []byte) bool { return tuple != nil }) {
		return err
	}
	commitChild := attempt.startOverlappingChild(ctx)
	attempt.BeginStatement()
	parent, err := attempt.readLockedRow(ctx, parentRowID, txn.LockOptions{})
	if parent == nil {
		return err
	}
	if world := attempt.gateway.world; world.config.CommitsChildAfterParentTimestamp {
		attempt.onCommitTimestamp = commitChild
	} else {
		world.beforePrewrite[attempt.GetStartTimestamp()] = commitChild
	}
	return attempt.writeRow(ctx, parentRowID, parent, nil, true)
}

// startOverlappingChild returns once toggleChild has its commit timestamp. It commits during commitChild, which
// belongs after attempt's search for a common timestamp.
func (attempt *transaction) startOverlappingChild(ctx context.Context) (commitChild func()) {
	gateway := attempt.gateway
	hasTimestamp, mayCommit, hasEnded := gateway.NewEvent(), gateway.NewEvent(), gateway.NewEvent()
	makeHandOver := func(reached, awaited concurrency.Event) func() {
		return func() {
			ctx, cancel := gateway.WithTimeout(ctx, maxStatementGap)
			defer cancel()
			reached.Set()
			_ = awaited.Wait(ctx)
		}
	}
	gateway.tasks.Go(func() {
		_ = gateway.runAutocommit(ctx, func(child *transaction) error {
			child.onCommitTimestamp = makeHandOver(hasTimestamp, mayCommit)
			return child.toggleChild(ctx)
		})
		hasTimestamp.Set()
		hasEnded.Set()
	})
	_ = hasTimestamp.Wait(ctx)
	return makeHandOver(mayCommit, hasEnded)
}

// toggleChild deletes a child, or inserts one if the parent exists.
func (attempt *transaction) toggleChild(ctx context.Context) error {
	world := attempt.gateway.world
	rowID := childRowIDs[world.random.IntN(len(childRowIDs))]
	child, err := attempt.readLockedRow(ctx, rowID, txn.LockOptions{})
	if err != nil {
		return err
	}
	if child != nil {
		return attempt.writeRow(ctx, rowID, child, nil, true)
	}
	if parent, err := attempt.readLockedRow(ctx, parentRowID, txn.LockOptions{IsShared: true}); parent == nil {
		return err
	}
	if err := attempt.ShareRows(ctx, world.makeRowKeys([]int{parentRowID})); err != nil {
		return err
	}
	return attempt.writeRow(ctx, rowID, nil, world.drawRow(rowID, nil, attempt.record), true)
}
