package txn

import (
	"bytes"
	"cmp"
	"context"

	"rangefill/internal/rpc/pb"
)

// RetryPlan says how to repeat a transaction. The zero value queues for nothing.
type RetryPlan struct {
	// RowKeys are the ascending rows for which the retry queues.
	RowKeys [][]byte
	// IsGroupable marks a transaction that changes the row RowKeys[0], and reads or writes no other.
	IsGroupable bool
	// sequence orders the queues. It is 0 until the first retry, and later retries keep it.
	sequence uint64
	// priorityTimestamp orders reservations. Later retries keep it.
	priorityTimestamp uint64
	// reservation, if set, replaces RowKeys.
	reservation *reservation
	// lossCount counts the attempts that another writer's commit has failed. The start and the end of a reservation reset it.
	lossCount int
	// failedReservationCount counts the attempts that have lost although they had reserved whole ranges.
	failedReservationCount int
}

// GetRetryPlan returns the argument of BeginRetry after the transaction has failed.
func (transaction *Transaction) GetRetryPlan() *RetryPlan {
	plan := transaction.nextRetry
	plan.sequence, plan.priorityTimestamp = transaction.retry.sequence, transaction.getPriorityTimestamp()
	return &plan
}

// knownRow is the state of a row that the last holder of its key read and did not write. The next holder
// uses it as a speculative read, so that statements which change nothing do not wait for each other's reads.
type knownRow struct {
	pairs             []*pb.KeyValue
	conflictTimestamp uint64
}

// BeginRetry starts a transaction that repeats a failed one. It
// first queues behind this client's other retries for plan.RowKeys, and then at their leaders, so that a hot row serves them in
// order and they do not abort each other. The transaction should be short, like an autocommit statement.
//
// The retry of a transaction that called MarkRetryable and changed one row is speculative, with the
// rules of BeginSpeculative. It may also join a commit group, and then reads uncommitted writes.
func (client *Client) BeginRetry(ctx context.Context, plan RetryPlan, checkSnapshot func(timestamp uint64) error) (*Transaction, error) {
	if plan.sequence == 0 {
		plan.sequence = client.queues.lastSequence.Add(1)
	}
	plan.priorityTimestamp = cmp.Or(plan.priorityTimestamp, client.newestTimestamp.Load())
	granted, err := client.queues.acquireKeys(ctx, plan)
	if err != nil {
		return nil, err
	}
	var transaction *Transaction
	switch {
	case granted.group != nil:
		transaction = client.joinGroup(granted.group, checkSnapshot)
	case plan.IsGroupable:
		transaction, err = client.BeginSpeculative(ctx, checkSnapshot)
	default:
		transaction, err = client.beginAfterLocks(ctx, plan)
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
	if transaction.endReservation != nil {
		transaction.endReservation()
	}
	transaction.client.queues.releaseKeys(rowKeys, row)
	transaction.retry.RowKeys = nil
}
