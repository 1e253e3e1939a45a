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
	losesLocks, intervals := world.drawChance(0.3), []lockInterval{}
	rowIDs := world.drawRowIDs(2 + world.random.IntN(2))
	err = attempt.runAndCommit(ctx, func(*transaction) (err error) {
		for _, rowID := range rowIDs {
			interval := lockInterval{rowID: rowID, isShared: world.drawChance(0.5)}
			if interval.tuple, err = attempt.lockRow(ctx, rowID, txn.LockOptions{IsShared: interval.isShared}, losesLocks); err != nil {
				return err
			}
			interval.readTimestamp = attempt.GetStartTimestamp()
			intervals = append(intervals, interval)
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
		for _, interval := range intervals {
			interval.commitTimestamp = attempt.firstCommitTimestamp
			world.addLockInterval(interval)
			attempt.checkRowIsUnchanged(ctx, interval.rowID, interval.tuple, attempt.commitTimestamp)
		}
	}
}

// lockInterval is the time for which a transaction has relied on a row lock, whether or not it held it.
type lockInterval struct {
	rowID    int
	isShared bool
	tuple    []byte
	// commitTimestamp is a lower bound, since a request with an earlier timestamp than the last may have committed.
	readTimestamp, commitTimestamp uint64
}

func (world *world) addLockInterval(added lockInterval) {
	for _, other := range world.lockIntervals {
		if other.rowID == added.rowID && (!other.isShared || !added.isShared) && other.readTimestamp < added.commitTimestamp && added.readTimestamp < other.commitTimestamp {
			world.reportViolation("two transactions have committed with the conflicting row locks %+v and %+v", other, added)
		}
	}
	world.lockIntervals = append(world.lockIntervals, added)
}

// lockRow is FOR UPDATE or FOR SHARE.
func (attempt *transaction) lockRow(ctx context.Context, rowID int, options txn.LockOptions, losesLock bool) (tuple []byte, err error) {
	world := attempt.gateway.world
	attempt.beginStatement(ctx)
	rowKeys := world.makeRowKeys([]int{rowID})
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
		return tuple, attempt.ShareRows(ctx, rowKeys)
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
