package simulation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"rangefill/internal/cluster/txn"
)

// lockTimeout exceeds every wait that is not a deadlock, unless there are faults.
const lockTimeout = 20 * time.Second

func (gateway *gateway) runLockingTransaction(ctx context.Context) {
	world := gateway.world
	attempt := &transaction{gateway: gateway, record: world.history.beginTransaction()}
	var err error
	if attempt.Transaction, err = gateway.transactions.BeginInteractive(ctx, attempt.checkLease); err != nil {
		return
	}
	attempt.SetLockTimeout(lockTimeout)
	// A transaction that omits its row locks behaves like one that loses each in a failover.
	losesLocks, tuplesByRowID := world.drawChance(0.3), map[int][]byte{}
	rowIDs := world.drawRowIDs(2 + world.random.IntN(2))
	err = attempt.runAndCommit(ctx, func(*transaction) (err error) {
		for _, rowID := range rowIDs {
			if tuplesByRowID[rowID], err = attempt.lockRow(ctx, rowID, losesLocks); err != nil {
				return err
			}
		}
		return nil
	})
	switch isConflict := txn.IsRetryable(err) || errors.Is(err, txn.ErrLockTimeout); {
	case errors.Is(err, txn.ErrDeadlock):
		world.statistics.DeadlockCount++
	case isConflict && !losesLocks && world.config.Faults == Faults{}:
		world.reportViolation("transaction %d has failed without a fault or a deadlock, although it held its row locks: %v", attempt.record.id, err)
	case err == nil:
		world.statistics.LockingCommitCount++
		for _, rowID := range rowIDs {
			attempt.checkRowIsUnchanged(ctx, rowID, tuplesByRowID[rowID], attempt.commitTimestamp)
		}
	}
}

// lockRow is FOR UPDATE or FOR SHARE.
func (attempt *transaction) lockRow(ctx context.Context, rowID int, losesLock bool) (tuple []byte, err error) {
	world := attempt.gateway.world
	attempt.beginStatement(ctx)
	rowKeys, options := world.makeRowKeys([]int{rowID}), txn.LockOptions{IsShared: world.drawChance(0.5)}
	if !losesLock {
		err = attempt.LockRows(ctx, rowKeys, options, attempt.checkLease)
	}
	if err == nil {
		tuple, _, err = attempt.Get(ctx, rowKeys[0])
	}
	switch {
	case err != nil:
		return nil, err
	case options.IsShared:
		return tuple, attempt.ShareRows(ctx, rowKeys, nil)
	default:
		return tuple, attempt.LockReadRow(rowKeys[0])
	}
}

func (attempt *transaction) checkRowIsUnchanged(ctx context.Context, rowID int, expectedTuple []byte, timestamp uint64) {
	world := attempt.gateway.world
	pairs, err := attempt.gateway.kv.Get(ctx, timestamp, world.makeRowKeys([]int{rowID}))
	var tuple []byte
	if len(pairs) > 0 {
		tuple = pairs[0].Value
	}
	if err == nil && !bytes.Equal(tuple, expectedTuple) {
		world.reportViolation("transaction %d has relied on row %d, which had changed by timestamp=%d", attempt.record.id, rowID, timestamp)
	}
}

// checkOwnRows follows a scan of the latest commits. If its result may be shown, the versions that the transaction replaces are still the latest.
func (attempt *transaction) checkOwnRows(ctx context.Context) error {
	if err := attempt.CheckPassedRows(ctx); err != nil {
		return err
	}
	world := attempt.gateway.world
	for _, written := range attempt.record.writes {
		rowID := written.created.rowID
		pairs, err := attempt.gateway.kv.Get(ctx, attempt.GetStartTimestamp(), world.makeRowKeys([]int{rowID}))
		if err == nil && len(pairs) > 0 && !slices.Contains(attempt.record.reads, getVersion(rowID, world.decodeRow(rowID, pairs[0].Value))) {
			world.reportViolation("transaction %d has seen its own row %d beside a commit that had changed that row", attempt.record.id, rowID)
		}
	}
	return nil
}
