package txn

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"rangefill/internal/rpc/pb"
)

// RetryPlan says how to repeat a transaction. The zero value queues for nothing.
type RetryPlan struct {
	// IsGroupable marks a transaction that changes one row, and reads or writes no other. RowKeys then holds that row.
	IsGroupable bool
	RowKeys     [][]byte
	// LockTimeout is as in Transaction.SetLockTimeout.
	LockTimeout time.Duration
	// sequence orders the queues. It is 0 until the first retry. Later retries keep it, and the next two fields.
	sequence       uint64
	firstTimestamp uint64
	deadlockCount  int
	// locks are taken before the snapshot, unless IsGroupable is set.
	locks retryLocks
	// queuedDuration is the part of LockTimeout that has passed in this client's queue and in the attempt's earlier waits.
	queuedDuration time.Duration
}

// GetRetryPlan returns the argument of BeginRetry after the transaction has failed.
func (transaction *Transaction) GetRetryPlan() *RetryPlan {
	plan, previous := transaction.nextRetry, &transaction.retry
	plan.sequence, plan.firstTimestamp, plan.deadlockCount = previous.sequence, transaction.getFirstTimestamp(), previous.deadlockCount
	if plan.locks.lossCount == 0 && !plan.IsGroupable {
		plan.locks = previous.locks
	}
	return &plan
}

// makeUngrouped returns a plan that locks the row of a groupable one before its snapshot.
func (plan *RetryPlan) makeUngrouped() RetryPlan {
	ungrouped := *plan
	if plan.IsGroupable {
		ungrouped.IsGroupable, ungrouped.RowKeys, ungrouped.locks = false, nil, retryLocks{exclusiveKeys: plan.RowKeys, lossCount: 1}
	}
	return ungrouped
}

// knownRow is the state of a row that the last holder of its key read and did not write. The next holder
// uses it as a speculative read, so that statements which change nothing do not wait for each other's reads.
type knownRow struct {
	pairs             []*pb.KeyValue
	conflictTimestamp uint64
}

// BeginRetry starts a transaction that repeats a failed one, once it holds the row locks of that one's keys.
// The transaction should be short, like an autocommit statement.
//
// The retry of a transaction that called MarkRetryable and changed one row is speculative, with the
// rules of BeginSpeculative. It queues behind this client's other retries for that row, may join a commit group, and then reads uncommitted writes.
func (client *Client) BeginRetry(ctx context.Context, plan RetryPlan, checkSnapshot func(timestamp uint64) error) (*Transaction, error) {
	if plan.sequence == 0 {
		plan.sequence = client.queues.lastSequence.Add(1)
	}
	if plan.firstTimestamp, plan.queuedDuration = cmp.Or(plan.firstTimestamp, client.newestTimestamp.Load()), 0; !plan.IsGroupable {
		return client.beginAfterLocks(ctx, plan)
	}
	startUptime := client.runtime.GetUptime()
	granted, err := client.queues.acquireKey(ctx, plan)
	if err != nil {
		return nil, err
	}
	var transaction *Transaction
	if plan.queuedDuration = client.runtime.GetUptime() - startUptime; granted.group != nil {
		transaction = client.joinGroup(granted.group, checkSnapshot)
	} else {
		transaction, err = client.BeginSpeculative(ctx, checkSnapshot)
	}
	if err != nil {
		client.queues.releaseKeys(plan.RowKeys, nil)
		return nil, err
	}
	if state := transaction.speculation; state != nil && granted.row != nil {
		state.key, state.pairs, state.conflictTimestamp = plan.RowKeys[0], granted.row.pairs, granted.row.conflictTimestamp
	}
	transaction.retry = plan
	return transaction, nil
}

// checkHotRow fails the first attempt of a retryable transaction whose only read is a hot row.
func (transaction *Transaction) checkHotRow(key []byte) error {
	if transaction.isRetryable && transaction.retry.sequence == 0 && transaction.client.queues.hotRows.IsHot(key) && transaction.hasReadNoOtherKey(key) {
		transaction.nextRetry = RetryPlan{RowKeys: [][]byte{bytes.Clone(key)}, IsGroupable: true}
		return ErrHotRow
	}
	return nil
}

// releaseKeys lets the next writers of the transaction's rows run.
func (transaction *Transaction) releaseKeys() {
	rowKeys, state := transaction.retry.RowKeys, transaction.speculation
	var row *knownRow
	if state.hasRead(rowKeys) && state.err == nil {
		row = &knownRow{pairs: state.pairs, conflictTimestamp: state.conflictTimestamp}
	}
	transaction.unlockRows()
	transaction.client.queues.releaseKeys(rowKeys, row)
	transaction.retry.RowKeys = nil
}
