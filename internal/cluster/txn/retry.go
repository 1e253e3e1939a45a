package txn

import (
	"cmp"
	"context"
	"errors"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/locks"
)

// RetryPlan says how to repeat a transaction.
type RetryPlan = locks.RetryPlan

// MarkRetryable declares that the transaction writes, and that the caller retries a conflict with
// BeginRetry. A first attempt then fails with locks.ErrHotRow if it locks a hot row.
func (transaction *Transaction) MarkRetryable() { transaction.rowLocks.IsRetryable = true }

// GetRetryPlan returns the argument of BeginRetry after the transaction has failed.
func (transaction *Transaction) GetRetryPlan() *RetryPlan {
	transaction.recordFirstTimestamp()
	return transaction.rowLocks.GetRetryPlan()
}

// recordFirstTimestamp gives the row locks the timestamp of the first statement, or of a statement's first attempt.
func (transaction *Transaction) recordFirstTimestamp() {
	transaction.rowLocks.SetFirstTimestamp(cmp.Or(transaction.GetStartTimestamp(), transaction.lowerBound))
}

// BeginRetry starts a transaction that repeats a failed one, once it holds the row locks of that one's keys.
// The transaction should be short, like an autocommit statement.
//
// The retry of a transaction that called MarkRetryable and changed one row is speculative, with the
// rules of BeginSpeculative. It queues behind this client's other retries for that row, may join a commit group, and then reads uncommitted writes.
func (client *Client) BeginRetry(ctx context.Context, plan RetryPlan, checkSnapshot func(timestamp uint64) error) (*Transaction, error) {
	granted, err := client.queues.StartRetry(ctx, &plan, client.environment.Oracle.GetNewestTimestamp())
	if err != nil {
		return nil, err
	}
	if !plan.IsGroupable {
		return client.beginAfterLocks(ctx, plan)
	}
	var transaction *Transaction
	if group, isJoined := granted.Group.(*commitGroup); isJoined {
		transaction = client.joinGroup(group, checkSnapshot)
	} else if transaction, err = client.BeginSpeculative(ctx, checkSnapshot); err != nil {
		client.queues.ReleaseKeys(plan.RowKeys, nil)
		return nil, err
	}
	if state := transaction.speculation; state != nil && granted.Row != nil {
		state.key, state.pairs, state.conflictTimestamp = plan.RowKeys[0], granted.Row.Pairs, granted.Row.ConflictTimestamp
	}
	transaction.rowLocks.SetPlan(plan)
	return transaction, nil
}

// releaseKeys lets the next writers of the transaction's rows run.
func (transaction *Transaction) releaseKeys() {
	var row *locks.KnownRow
	if state := transaction.speculation; state.hasRead(transaction.rowLocks.Plan.RowKeys) && state.err == nil {
		row = &locks.KnownRow{Pairs: state.pairs, ConflictTimestamp: state.conflictTimestamp}
	}
	transaction.rowLocks.UnlockAll(row)
}

// planRetry returns a groupable plan, or an empty one.
func (transaction *Transaction) planRetry(writes buffer.Writes) RetryPlan {
	var plan RetryPlan
	var lastRow buffer.Write
	writes.Ascend(func(buffered buffer.Write) bool {
		if buffered.IsRow {
			plan.RowKeys, lastRow = append(plan.RowKeys, buffered.Key), buffered
		}
		return len(plan.RowKeys) <= 1
	})
	// A transaction that only locks a row returns rows before it commits, and the failure of an
	// insert could not be attributed to one member.
	plan.IsGroupable = transaction.rowLocks.IsRetryable && len(plan.RowKeys) == 1 && transaction.hasReadNoOtherKey(lastRow.Key) &&
		!lastRow.IsLock() && !lastRow.IsExpectedAbsent
	return plan
}

// planRetryAfter returns err, the result of committing writes. After a conflict with another
// writer, GetRetryPlan returns plan if that is groupable, and otherwise one that locks their keys.
func (transaction *Transaction) planRetryAfter(err error, plan RetryPlan, writes buffer.Writes) error {
	conflict, isConflict := errors.AsType[*ConflictError](err)
	switch holder := &transaction.rowLocks; {
	case !isConflict || conflict.Key == nil && !conflict.NeedsRowLocks:
	case plan.IsGroupable:
		holder.NextPlan = plan
	case conflict.NeedsReadLocks:
		holder.NextPlan = holder.Plan.MakeLockingPlan(writes, transaction.latestReads.ListUnlockedTables())
	default:
		holder.NextPlan = holder.Plan.MakeLockingPlan(writes, nil)
	}
	return err
}
