package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// MaxTransactionBytes limits the buffered writes of a transaction: keys, values, and
	// writeOverheadBytes for each key.
	MaxTransactionBytes = 1 << 30
	writeOverheadBytes  = 128
	bufferDegree        = 16
)

// write is a buffered mutation.
type write struct {
	key, value       []byte
	operation        pb.Operation
	isExpectedAbsent bool
	isRow            bool
	// isNewRow is as in pb.Mutation.
	isNewRow bool
	// isNewEntry marks an index entry that the transaction has added, and that did not exist before it.
	isNewEntry bool
	// isRowCopy marks a write of WriteRowCopy.
	isRowCopy bool
	// isShared marks a lock of ShareRows.
	isShared bool
	// isReplacement marks a row that follows the transaction's deletion of another one with its key. Delete with clusterversion.NoRowOrigins.
	isReplacement bool
	// changedIndexes, unless nil, lists the only fields in which value differs from the stored row.
	changedIndexes []int
	// readTimestamp is that of the oldest read from which the write may derive, or 0 in a speculative transaction.
	readTimestamp uint64
	// exclusiveTimestamp is the transaction's timestamp at the first write or lock of the key that was not shared.
	exclusiveTimestamp uint64
}

// isConflictChecked is false for an index entry, which conflicts only if its row does.
func (buffered write) isConflictChecked() bool {
	return buffered.isRow || buffered.operation == pb.Operation_OPERATION_LOCK
}

func (buffered write) getSizeBytes() int {
	return len(buffered.key) + len(buffered.value) + writeOverheadBytes
}

// Transaction buffers its writes until Commit. It is safe for concurrent
// use. It keeps the values and entry keys passed to it; returned slices must not be modified.
type Transaction struct {
	// View reads at the start timestamp, which each statement of an interactive transaction advances.
	View
	client   *Client
	identity identity
	// hasSpareIdentity is set if identity was issued before the transaction began.
	hasSpareIdentity bool
	// interactive is set by BeginInteractive.
	interactive *interactiveState
	latestReads latestReads
	// reads is set by BeginSerializable. mutex guards its fields.
	reads *readSet
	// lowerBound is set if the transaction began speculatively.
	lowerBound lowerBound
	beginTime  time.Time
	// retry is the plan of BeginRetry. The transaction holds its keys.
	retry RetryPlan
	// nextRetry is set by a failure that another attempt can avoid by queueing.
	nextRetry RetryPlan
	// renewedLocks is set while the leases of the transaction's row locks need renewal.
	renewedLocks atomic.Pointer[rowLocks]
	// group is set if the transaction has inherited the writes of earlier members.
	group       *commitGroup
	isRetryable bool
	// approvers include those of the earlier members of the group.
	approvers []Approver
	// extendedPrimaryKey is set while the transaction's locks need extension.
	extendedPrimaryKey atomic.Pointer[[]byte]
	// snapshotMutex guards speculation, which is nil once the transaction has a snapshot.
	snapshotMutex sync.Mutex
	speculation   *speculation

	mutex sync.Mutex
	// writes is nil until the first write.
	writes     *btree.BTreeG[write]
	sizeBytes  int
	isFinished bool
	// replacedBytes is the total size of the writes that later ones have replaced.
	replacedBytes int
	// changedFieldBytes is the total size of the fields that Update has changed, which patches copy.
	changedFieldBytes atomic.Int64
	// existingRowKeys lists, in the order of their first write or lock, the rows of writes that are not new. It repeats a row that ceases to be shared.
	existingRowKeys [][]byte
	// readKey is the first key that was read from the snapshot; hasOtherReads covers all other keys.
	readKey       []byte
	hasOtherReads bool
	// locks is nil until the first request for a row lock.
	locks    *rowLocks
	overlays indexOverlays
	// commitTimestamp is 0 until this transaction's own protocol has committed.
	commitTimestamp uint64
}

// MarkRetryable declares that the transaction writes, and that the caller retries a conflict with
// BeginRetry. A first attempt then fails with ErrHotRow if it locks a hot row.
func (transaction *Transaction) MarkRetryable() { transaction.isRetryable = true }

// HasWrites reports whether Commit has anything to do.
func (transaction *Transaction) HasWrites() bool { return transaction.GetSizeBytes() > 0 }

// GetSizeBytes returns the size of the buffered writes.
func (transaction *Transaction) GetSizeBytes() int {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	return transaction.sizeBytes
}

// Put writes a row.
func (transaction *Transaction) Put(key, value []byte) error {
	return transaction.addWrite(write{key: key, value: value, operation: pb.Operation_OPERATION_PUT, isRow: true})
}

// PutNewRow is Put for a row that the caller knows to be absent.
func (transaction *Transaction) PutNewRow(key, value []byte) error {
	return transaction.addWrite(write{key: key, value: value, operation: pb.Operation_OPERATION_PUT, isRow: true, isNewRow: true})
}

// Insert writes a row that must not exist, without reading it. Insert returns a *KeyExistsError if
// the transaction has written the row, and Commit does if it exists in the store.
func (transaction *Transaction) Insert(key, value []byte) error {
	return transaction.addWrite(write{key: key, value: value, operation: pb.Operation_OPERATION_PUT, isRow: true, isExpectedAbsent: true})
}

// Delete removes a row.
func (transaction *Transaction) Delete(key []byte) error {
	return transaction.addWrite(write{key: key, operation: pb.Operation_OPERATION_DELETE, isRow: true})
}

// Lock makes the transaction conflict with every concurrent writer of a row, without changing it.
func (transaction *Transaction) Lock(key []byte) error {
	return transaction.addWrite(write{key: key, operation: pb.Operation_OPERATION_LOCK, isRow: true})
}

// PutEntry adds an index entry that its row did not have. The transaction must also write that row.
func (transaction *Transaction) PutEntry(key []byte) error {
	return transaction.addWrite(write{key: key, operation: pb.Operation_OPERATION_PUT, isNewEntry: true})
}

// DeleteEntry writes the tombstone of an index entry, whether or not the entry exists.
func (transaction *Transaction) DeleteEntry(key []byte) error {
	return transaction.addWrite(write{key: key, operation: pb.Operation_OPERATION_DELETE})
}

// WriteRowCopy writes a whole row, or its tombstone if value is nil, to the keyspace that a rewrite fills. As for an
// index entry, the transaction must also write the original row, which detects the conflicts.
func (transaction *Transaction) WriteRowCopy(key, value []byte) error {
	if value == nil {
		return transaction.addWrite(write{key: key, operation: pb.Operation_OPERATION_DELETE, isRowCopy: true})
	}
	return transaction.addWrite(write{key: key, value: value, operation: pb.Operation_OPERATION_PUT, isRowCopy: true})
}

// LockEntry is Lock for a key of an index, such as a unique guard.
func (transaction *Transaction) LockEntry(key []byte) error {
	return transaction.addWrite(write{key: key, operation: pb.Operation_OPERATION_LOCK})
}

func (transaction *Transaction) addWrite(added write) error {
	if len(added.key) > keys.MaxKeyBytes {
		return fmt.Errorf("%w: the key has %d bytes (limit %d)", ErrTooLarge, len(added.key), keys.MaxKeyBytes)
	}
	if len(added.value) > keys.MaxRestoredValueBytes {
		return fmt.Errorf("%w: the row has %d bytes (limit %d)", ErrTooLarge, len(added.value), keys.MaxRestoredValueBytes)
	}
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if transaction.isFinished {
		return ErrFinished
	}
	if transaction.writes == nil {
		transaction.writes = newWriteBuffer()
	}
	previous, isPresent := transaction.writes.Get(added)
	added.isReplacement = added.isRow && (previous.isReplacement || previous.operation == pb.Operation_OPERATION_DELETE)
	sizeBytes := transaction.sizeBytes + added.getSizeBytes()
	added.readTimestamp = transaction.getReadTimestamp(added, previous)
	added.exclusiveTimestamp = cmp.Or(added.exclusiveTimestamp, transaction.identity.timestamp)
	isFirstInMode := !isPresent || previous.isShared && !added.isShared
	if !isFirstInMode {
		switch added.exclusiveTimestamp = previous.exclusiveTimestamp; {
		case added.operation == pb.Operation_OPERATION_LOCK:
			if added.readTimestamp < previous.readTimestamp {
				previous.readTimestamp = added.readTimestamp
				transaction.writes.ReplaceOrInsert(previous)
			}
			return nil
		case previous.isNewEntry && added.operation == pb.Operation_OPERATION_DELETE:
			// No snapshot has the entry, so it needs no tombstone. A hot row's group then writes two entries.
			transaction.writes.Delete(previous)
			transaction.sizeBytes -= previous.getSizeBytes()
			transaction.replacedBytes += previous.getSizeBytes()
			return nil
		case added.isExpectedAbsent && previous.operation == pb.Operation_OPERATION_PUT:
			return &KeyExistsError{Key: added.key}
		case previous.operation != pb.Operation_OPERATION_LOCK:
			// The expectation concerns the store, so only the first write of a key decides it.
			added.isExpectedAbsent, added.isNewEntry, added.isNewRow = previous.isExpectedAbsent, previous.isNewEntry, previous.isNewRow
			added.changedIndexes = uniteChangedIndexes(previous.changedIndexes, added.changedIndexes)
		}
		sizeBytes -= previous.getSizeBytes()
	}
	if sizeBytes > MaxTransactionBytes {
		return fmt.Errorf("%w: the transaction writes more than %d bytes; split it into smaller transactions", ErrTooLarge, MaxTransactionBytes)
	}
	if isPresent {
		added.key = previous.key
		transaction.replacedBytes += previous.getSizeBytes()
	} else if added.isRow {
		// The key may be part of a page of a scan.
		added.key = bytes.Clone(added.key)
	}
	transaction.writes.ReplaceOrInsert(added)
	if added.isRow && isFirstInMode && !added.isNewRow && !added.isExpectedAbsent {
		transaction.existingRowKeys = append(transaction.existingRowKeys, added.key)
	}
	if added.isRow && added.operation != pb.Operation_OPERATION_LOCK && transaction.interactive != nil {
		transaction.overlays.changedRowKeys = append(transaction.overlays.changedRowKeys, added.key)
	}
	transaction.sizeBytes = sizeBytes
	return nil
}

// bufferFreeList is empty and shared, which saves each buffer the allocation of its own.
var bufferFreeList = btree.NewFreeListG[write](0)

func newWriteBuffer() *btree.BTreeG[write] {
	return btree.NewWithFreeListG(bufferDegree, isWriteBefore, bufferFreeList)
}

func isWriteBefore(left, right write) bool { return bytes.Compare(left.key, right.key) < 0 }

// Savepoint is a state of a transaction's writes. Taking one costs O(1). The zero value is its beginning.
type Savepoint struct {
	writes           *btree.BTreeG[write]
	sizeBytes        int
	existingRowCount int
	replacedBytes    int
	rowChangeCount   int
}

// CreateSavepoint returns the current state of the writes.
func (transaction *Transaction) CreateSavepoint() Savepoint {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if transaction.writes == nil {
		return Savepoint{}
	}
	return Savepoint{
		writes: transaction.writes.Clone(), sizeBytes: transaction.sizeBytes,
		existingRowCount: len(transaction.existingRowKeys), replacedBytes: transaction.replacedBytes, rowChangeCount: len(transaction.overlays.changedRowKeys),
	}
}

// GetRetainedBytes bounds the size of the writes that only savepoints keep. They are given from the newest to the oldest.
func (transaction *Transaction) GetRetainedBytes(savepoints iter.Seq[Savepoint]) (sizeBytes int) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	laterReplacedBytes := transaction.replacedBytes
	for savepoint := range savepoints {
		if savepoint.writes != nil {
			sizeBytes += min(savepoint.sizeBytes, laterReplacedBytes-savepoint.replacedBytes)
			laterReplacedBytes = savepoint.replacedBytes
		}
	}
	return sizeBytes
}

// RollbackTo discards the writes since savepoint, which stays valid.
func (transaction *Transaction) RollbackTo(savepoint Savepoint) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if savepoint.writes == nil && transaction.group != nil {
		savepoint = transaction.group.inherited
	}
	transaction.writes, transaction.sizeBytes = nil, savepoint.sizeBytes
	if savepoint.writes != nil {
		transaction.writes = savepoint.writes.Clone()
		transaction.overlays.recordRollback(savepoint.rowChangeCount)
	} else {
		transaction.overlays = indexOverlays{}
	}
	transaction.existingRowKeys = transaction.existingRowKeys[:savepoint.existingRowCount]
}

// RollbackKeepingLocks is RollbackTo, except that the existing rows which were written or locked since savepoint
// stay locked: later writes may derive from what was read there. It is not called concurrently with another method.
func (transaction *Transaction) RollbackKeepingLocks(savepoint Savepoint) error {
	rowKeys, discarded := slices.Clone(transaction.existingRowKeys[savepoint.existingRowCount:]), transaction.writes
	transaction.RollbackTo(savepoint)
	for _, key := range rowKeys {
		previous, _ := discarded.Get(write{key: key})
		lock := write{
			key: key, operation: pb.Operation_OPERATION_LOCK, isRow: true,
			isShared: previous.isShared, readTimestamp: previous.readTimestamp, exclusiveTimestamp: previous.exclusiveTimestamp,
		}
		if err := transaction.addWrite(lock); err != nil {
			return err
		}
	}
	return nil
}

// findWrite returns the buffered put or delete of key.
func (transaction *Transaction) findWrite(key []byte) (write, bool) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if transaction.writes == nil {
		return write{}, false
	}
	buffered, isPresent := transaction.writes.Get(write{key: key})
	return buffered, isPresent && buffered.operation != pb.Operation_OPERATION_LOCK
}

// convertError turns the rejections that a new transaction would not meet into a ConflictError.
func convertError(err error) error {
	switch pb.GetErrorCode(err) {
	case pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED:
		return &ConflictError{Reason: "a table or index was dropped during the transaction"}
	case pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT:
		return &ConflictError{Reason: "the transaction's snapshot is older than the garbage-collection safe point or than a forced commit"}
	case pb.ErrorCode_ERROR_CODE_ROW_LOCKED:
		return &ConflictError{Reason: "another transaction holds the row lock of one of this one's rows", needsRowLocks: true}
	default:
		return err
	}
}

// markFinished returns the buffered writes, or false if the transaction was already finished.
func (transaction *Transaction) markFinished() (Savepoint, bool) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	writes, wasFinished := Savepoint{writes: transaction.writes, sizeBytes: transaction.sizeBytes}, transaction.isFinished
	transaction.writes, transaction.sizeBytes, transaction.isFinished = nil, 0, true
	return writes, !wasFinished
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
