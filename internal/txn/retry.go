package txn

import (
	"bytes"
	"context"
	"errors"
	"time"

	"rangefill/internal/rpc/pb"
)

// rowSnapshot is the snapshot of a retry that holds one row's key. If that retry writes nothing, the
// next one uses it, so that statements which match no row do not wait for each other's reads.
type rowSnapshot struct {
	startTimestamp uint64
	beginTime      time.Time
	// lastSequence is that of the last retry that began before the snapshot was taken.
	lastSequence uint64
	// pairs is the result of reading the row, if isRead.
	pairs  []*pb.KeyValue
	isRead bool
}

// BeginRetry starts a transaction that repeats one that failed with cause. After a ConflictError it
// first queues behind this client's other retries for the same rows, so that a hot row serves them in
// order and they do not abort each other. The transaction should be short, like an autocommit statement.
//
// The retry of a transaction that called MarkRetryable and changed one row may join a commit group,
// and then reads uncommitted writes. The caller must reveal nothing that it has read, not even
// through an error, before Commit or Abort has returned, and must report their result.
func (client *Client) BeginRetry(ctx context.Context, cause error) (*Transaction, error) {
	var plan retryPlan
	if conflict, isConflict := errors.AsType[*ConflictError](cause); isConflict {
		plan = conflict.retry
	}
	if plan.sequence == 0 && cause != nil {
		plan.sequence = client.queues.lastSequence.Add(1)
	}
	granted, err := client.queues.acquireKeys(ctx, plan)
	switch {
	case err != nil:
		return nil, err
	case granted.group != nil:
		transaction := client.beginAt(granted.group.startTimestamp, granted.group.beginTime)
		transaction.retry, transaction.group = plan, granted.group
		transaction.RollbackTo(granted.group.inherited)
		return transaction, nil
	case granted.snapshot != nil:
		transaction := client.beginAt(granted.snapshot.startTimestamp, granted.snapshot.beginTime)
		transaction.retry, transaction.rowSnapshot = plan, granted.snapshot
		return transaction, nil
	}
	lastSequence := client.queues.lastSequence.Load()
	transaction, err := client.Begin(ctx)
	if err != nil {
		client.queues.releaseKeys(plan.RowKeys, false, nil)
		return nil, err
	}
	if transaction.retry = plan; plan.IsGroupable {
		transaction.rowSnapshot = &rowSnapshot{startTimestamp: transaction.startTimestamp, beginTime: transaction.beginTime, lastSequence: lastSequence}
	}
	return transaction, nil
}

// beginAt starts a transaction at the snapshot of the previous holder of its row.
func (client *Client) beginAt(startTimestamp uint64, beginTime time.Time) *Transaction {
	transaction := &Transaction{client: client, startTimestamp: startTimestamp, beginTime: beginTime}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.active[transaction] = startTimestamp
	return transaction
}

// readRow calls read, which reads key alone, unless the row is hot or its value is known.
func (transaction *Transaction) readRow(key []byte, read func() ([]*pb.KeyValue, error)) ([]*pb.KeyValue, error) {
	if transaction.isRetryable && transaction.retry.sequence == 0 && transaction.client.queues.hotRows.IsHot(key) && transaction.hasReadNoOtherKey(key) {
		return nil, Contention{RowKeys: [][]byte{bytes.Clone(key)}, IsGroupable: true}.MakeConflict()
	}
	transaction.mutex.Lock()
	snapshot := transaction.rowSnapshot
	isQueuedRow := snapshot != nil && bytes.Equal(key, transaction.retry.RowKeys[0])
	isKnown := isQueuedRow && snapshot.isRead
	transaction.mutex.Unlock()
	if isKnown {
		return snapshot.pairs, nil
	}
	pairs, err := read()
	if err == nil && isQueuedRow {
		transaction.mutex.Lock()
		defer transaction.mutex.Unlock()
		if !snapshot.isRead {
			snapshot.pairs, snapshot.isRead = pairs, true
		}
	}
	return pairs, err
}
