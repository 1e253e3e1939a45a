package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/commit"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/cluster/txn/locks"
	"rangefill/internal/cluster/txn/operation"
)

// Transaction buffers its writes until Commit. It is safe for concurrent
// use. It keeps the values and entry keys passed to it; returned slices must not be modified.
type Transaction struct {
	// View reads at the start timestamp, which each statement of an interactive transaction advances.
	View
	client *Client
	scope  operation.Scope
	id     operation.TransactionID
	// isIDSpare is set if id was issued before the transaction began.
	isIDSpare bool
	// lowerBound precedes the snapshot that a speculative transaction has yet to take. It is usually the id of another transaction.
	lowerBound uint64
	beginTime  time.Time
	// interactive is set by BeginInteractive, and readSet by BeginSerializable.
	interactive *interactiveState
	readSet     *isolation.ReadSet
	latestReads isolation.Records
	// group is set if the transaction has inherited the writes of earlier members.
	group *commitGroup
	// approvers include those of the earlier members of the group.
	approvers []commit.Approver
	// snapshotMutex guards speculation, which is nil once the transaction has a snapshot.
	snapshotMutex sync.Mutex
	speculation   *speculation

	// mutex guards the following fields while several goroutines read or write.
	mutex      sync.Mutex
	buffered   buffer.Buffer
	rowLocks   locks.Holder
	isFinished bool
	// readKey is the first key that was read from the snapshot; hasOtherReads covers all other keys.
	readKey       []byte
	hasOtherReads bool
	// commitTimestamp is 0 until this transaction's own protocol has committed.
	commitTimestamp uint64
}

// GetStartTimestamp returns the timestamp of the snapshot, or 0 while a speculative transaction has none.
func (transaction *Transaction) GetStartTimestamp() uint64 { return transaction.id.GetTimestamp() }

// GetMinTimestamp returns an issued timestamp at or below that at which the transaction reads.
func (transaction *Transaction) GetMinTimestamp() uint64 {
	if transaction.interactive != nil {
		return transaction.interactive.minTimestamp
	}
	return cmp.Or(transaction.GetStartTimestamp(), transaction.lowerBound)
}

func (transaction *Transaction) takeSnapshot(ctx context.Context) error {
	issued, err := transaction.scope.WaitForID(ctx, transaction.client.kv.GetTimestamp)
	if err != nil {
		return fmt.Errorf("get a start timestamp: %w", err)
	}
	transaction.setID(issued)
	return nil
}

func (transaction *Transaction) setID(issued operation.TransactionID) {
	client := transaction.client
	client.mutex.Lock()
	defer client.mutex.Unlock()
	transaction.id, client.active[transaction] = issued, issued.GetTimestamp()
}

// advanceID requires that the transaction has sent no write. The reader hold stays at its first timestamp.
func (transaction *Transaction) advanceID(issued operation.TransactionID) {
	transaction.recordFirstTimestamp()
	transaction.id, transaction.beginTime = issued, transaction.client.runtime.Now()
}

func (transaction *Transaction) makeReader() isolation.Reader {
	return isolation.Reader{Scope: &transaction.scope, Timestamp: transaction.GetStartTimestamp()}
}

// markFinished returns the buffered writes, or false if the transaction was already finished.
func (transaction *Transaction) markFinished() (buffer.Savepoint, bool) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	wasFinished := transaction.isFinished
	transaction.isFinished = true
	return transaction.buffered.TakeWrites(), !wasFinished
}

func (transaction *Transaction) releaseSnapshot() {
	client := transaction.client
	client.mutex.Lock()
	defer client.mutex.Unlock()
	delete(client.active, transaction)
}

// Rollback discards the writes and releases the snapshot. After Commit it has no effect.
func (transaction *Transaction) Rollback() {
	_ = transaction.Abort(nil)
}

// Abort is Rollback for a transaction that failed with cause. It returns cause, or a *ConflictError
// if the transaction is speculative or in a commit group and what it has read turns out to be invalid.
func (transaction *Transaction) Abort(cause error) error {
	if _, wasRunning := transaction.markFinished(); !wasRunning {
		return cause
	}
	defer transaction.releaseSnapshot()
	if transaction.group != nil {
		return cmp.Or(transaction.leaveGroup(), cause)
	}
	transaction.releaseKeys()
	if cause != nil && !IsRetryable(cause) && !errors.Is(cause, context.Canceled) {
		cause = cmp.Or(transaction.confirmReads(context.Background()), cause)
	}
	return cause
}
