package txn

import (
	"bytes"
	"context"

	"rangefill/internal/rpc/pb"
)

// RetryPlan says how to repeat a transaction. The zero value queues for nothing.
type RetryPlan struct {
	// RowKeys are the ascending rows for which the retry queues.
	RowKeys [][]byte
	// HotKey is the one among them that is most likely contended, or nil if there are none.
	HotKey []byte
	// IsGroupable marks a transaction that changes the row RowKeys[0], and reads or writes no other.
	IsGroupable bool
	// sequence orders the queues. It is 0 until the first retry, and later retries keep it.
	sequence uint64
}

// GetRetryPlan returns the argument of BeginRetry after the transaction has failed.
func (transaction *Transaction) GetRetryPlan() *RetryPlan {
	plan := transaction.nextRetry
	plan.sequence = transaction.retry.sequence
	return &plan
}

// knownRow is the state of a row as the last holder of its key read or committed it. The next holder
// uses it as a speculative read, so a busy row is never read and its cycle is one commit.
type knownRow struct {
	pairs             []*pb.KeyValue
	conflictTimestamp uint64
}

// BeginRetry starts a transaction that repeats a failed one. It
// first queues behind this client's other retries for plan.RowKeys, so that a hot row serves them in
// order and they do not abort each other. The transaction should be short, like an autocommit statement.
//
// The retry of a transaction that called MarkRetryable and changed one row is speculative, with the
// rules of BeginSpeculative. It may also join a commit group, and then reads uncommitted writes.
func (client *Client) BeginRetry(ctx context.Context, plan RetryPlan, checkSnapshot func(timestamp uint64) error) (*Transaction, error) {
	if plan.sequence == 0 {
		plan.sequence = client.queues.lastSequence.Add(1)
	}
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
		transaction, err = client.Begin(ctx)
	}
	if err != nil {
		client.queues.releaseKeys(plan.RowKeys, false, nil)
		return nil, err
	}
	if state := transaction.speculation; state != nil && granted.row != nil {
		state.key, state.pairs, state.conflictTimestamp = plan.RowKeys[0], granted.row.pairs, granted.row.conflictTimestamp
	}
	transaction.retry = plan
	return transaction, nil
}

// HoldRow makes this client's retries for a row wait until release is called.
func (client *Client) HoldRow(ctx context.Context, rowKey []byte) (release func(), err error) {
	plan := RetryPlan{RowKeys: [][]byte{rowKey}, sequence: client.queues.lastSequence.Add(1)}
	if _, err := client.queues.acquireKeys(ctx, plan); err != nil {
		return nil, err
	}
	return func() { client.queues.releaseKeys(plan.RowKeys, false, nil) }, nil
}

// checkHotRow fails the first attempt of a retryable transaction whose only read is a hot row.
func (transaction *Transaction) checkHotRow(sortedKeys [][]byte) error {
	if key := sortedKeys[0]; transaction.isRetryable && transaction.retry.sequence == 0 &&
		transaction.client.queues.hotRows.IsHot(key) && transaction.hasReadNoOtherKey(key) {
		key = bytes.Clone(key)
		transaction.nextRetry = RetryPlan{RowKeys: [][]byte{key}, HotKey: key, IsGroupable: true}
		return ErrHotRow
	}
	return nil
}

// releaseKeys lets the next retries run. After a commit, writes are those that were committed.
func (transaction *Transaction) releaseKeys(writes Savepoint) {
	rowKeys, state := transaction.retry.RowKeys, transaction.speculation
	var row *knownRow
	switch {
	case len(rowKeys) != 1:
	case transaction.commitTimestamp != 0 && writes.writes != nil:
		if written, isWritten := writes.writes.Get(write{key: rowKeys[0]}); isWritten && written.operation != pb.Operation_OPERATION_LOCK {
			row = &knownRow{conflictTimestamp: transaction.commitTimestamp + 1}
			if written.operation == pb.Operation_OPERATION_PUT {
				row.pairs = []*pb.KeyValue{{Key: written.key, Value: written.value}}
			}
		}
	case state != nil && state.err == nil && bytes.Equal(state.key, rowKeys[0]):
		row = &knownRow{pairs: state.pairs, conflictTimestamp: state.conflictTimestamp}
	}
	transaction.client.queues.releaseKeys(rowKeys, transaction.commitTimestamp != 0, row)
	transaction.retry.RowKeys = nil
}
