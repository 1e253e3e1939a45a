package txn

import (
	"cmp"
	"context"
	"iter"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/rpc/pb"
)

// MaxTransactionBytes limits the buffered writes of a transaction.
const MaxTransactionBytes = buffer.MaxSizeBytes

// Put writes a row.
func (transaction *Transaction) Put(key, value []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Value: value, Operation: pb.Operation_OPERATION_PUT, IsRow: true})
}

// PutNewRow is Put for a row that the caller knows to be absent.
func (transaction *Transaction) PutNewRow(key, value []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Value: value, Operation: pb.Operation_OPERATION_PUT, IsRow: true, IsNewRow: true})
}

// Update is Put for a row that the transaction has read as readFields. value is the tuple of fields.
func (transaction *Transaction) Update(key, value []byte, readFields, fields [][]byte) error {
	return transaction.addWrite(buffer.MakeUpdate(key, value, readFields, fields))
}

// Insert writes a row that must not exist, without reading it. Insert returns a *KeyExistsError if
// the transaction has written the row, and Commit does if it exists in the store.
func (transaction *Transaction) Insert(key, value []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Value: value, Operation: pb.Operation_OPERATION_PUT, IsRow: true, IsExpectedAbsent: true})
}

// Delete removes a row.
func (transaction *Transaction) Delete(key []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Operation: pb.Operation_OPERATION_DELETE, IsRow: true})
}

// Lock makes the transaction conflict with every concurrent writer of a row, without changing it.
func (transaction *Transaction) Lock(key []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Operation: pb.Operation_OPERATION_LOCK, IsRow: true})
}

// LockReadRow is Lock for a locking read, whose result depends on no earlier read of the snapshot.
func (transaction *Transaction) LockReadRow(key []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Operation: pb.Operation_OPERATION_LOCK, IsRow: true, ReadTimestamp: transaction.getStatementTimestamp()})
}

// ShareRows follows the current statement's read of rowKeys. The transaction then conflicts with every concurrent one that writes
// or locks one of those rows, but not with one that shares it. LockRows with IsShared should precede the read, so that one of them waits instead.
func (transaction *Transaction) ShareRows(ctx context.Context, rowKeys [][]byte) error {
	if len(rowKeys) == 0 {
		return nil
	}
	err := transaction.confirmSnapshot(ctx)
	for index := 0; index < len(rowKeys) && err == nil; index++ {
		err = transaction.addWrite(buffer.Write{
			Key: rowKeys[index], Operation: pb.Operation_OPERATION_LOCK, IsRow: true, IsShared: true, ReadTimestamp: transaction.getStatementTimestamp(),
		})
	}
	return err
}

// PutEntry adds an index entry that its row did not have. The transaction must also write that row.
func (transaction *Transaction) PutEntry(key []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Operation: pb.Operation_OPERATION_PUT, IsNewEntry: true})
}

// DeleteEntry writes the tombstone of an index entry, whether or not the entry exists.
func (transaction *Transaction) DeleteEntry(key []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Operation: pb.Operation_OPERATION_DELETE})
}

// WriteRowCopy writes a whole row, or its tombstone if value is nil, to the keyspace that a rewrite fills. As for an
// index entry, the transaction must also write the original row, which detects the conflicts.
func (transaction *Transaction) WriteRowCopy(key, value []byte) error {
	if value == nil {
		return transaction.addWrite(buffer.Write{Key: key, Operation: pb.Operation_OPERATION_DELETE, IsRowCopy: true})
	}
	return transaction.addWrite(buffer.Write{Key: key, Value: value, Operation: pb.Operation_OPERATION_PUT, IsRowCopy: true})
}

// LockEntry is Lock for a key of an index, such as a unique guard.
func (transaction *Transaction) LockEntry(key []byte) error {
	return transaction.addWrite(buffer.Write{Key: key, Operation: pb.Operation_OPERATION_LOCK})
}

// addWrite dates added. A ReadTimestamp of 0 means that it may derive from any read of its key.
func (transaction *Transaction) addWrite(added buffer.Write) error {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if transaction.isFinished {
		return ErrFinished
	}
	timestamp := transaction.GetStartTimestamp()
	if transaction.interactive != nil {
		transaction.interactive.current.hasWrite = true
	}
	if state := transaction.interactive; state != nil && added.IsRow && added.ReadTimestamp == 0 {
		added.ReadTimestamp = min(transaction.getStatementTimestamp(), cmp.Or(state.snapshotRows.FindRead(added.Key), timestamp))
	}
	added.ReadTimestamp, added.ExclusiveTimestamp = min(cmp.Or(added.ReadTimestamp, timestamp), timestamp), cmp.Or(added.ExclusiveTimestamp, timestamp)
	return transaction.buffered.Add(added)
}

// HasWrites reports whether Commit has anything to do.
func (transaction *Transaction) HasWrites() bool { return transaction.GetSizeBytes() > 0 }

// GetSizeBytes returns the size of the buffered writes.
func (transaction *Transaction) GetSizeBytes() int {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	return transaction.buffered.GetSizeBytes()
}

// GetMemoryBytes returns GetSizeBytes plus the memory that Commit will allocate. A caller that charges it with
// each write never has to refuse the commit.
func (transaction *Transaction) GetMemoryBytes() int {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	return transaction.buffered.GetMemoryBytes()
}

// findChange returns the buffered put or deletion of key.
func (transaction *Transaction) findChange(key []byte) (buffer.Write, bool) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	return transaction.buffered.FindChange(key)
}

// HasWritten reports whether the transaction has put or deleted key.
func (transaction *Transaction) HasWritten(key []byte) bool {
	_, isPresent := transaction.findChange(key)
	return isPresent
}

// CreateSavepoint returns the current state of the writes.
func (transaction *Transaction) CreateSavepoint() buffer.Savepoint {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	return transaction.buffered.CreateSavepoint()
}

// GetRetainedBytes is buffer.Buffer.GetRetainedBytes.
func (transaction *Transaction) GetRetainedBytes(savepoints iter.Seq[buffer.Savepoint]) int {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	return transaction.buffered.GetRetainedBytes(savepoints)
}

// RollbackTo discards the writes since savepoint, which stays valid.
func (transaction *Transaction) RollbackTo(savepoint buffer.Savepoint) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if savepoint.IsBeginning() && transaction.group != nil {
		savepoint = transaction.group.inherited
	}
	transaction.buffered.RollbackTo(savepoint)
}

// RollbackKeepingLocks is RollbackTo, except that the existing rows which were written or locked since savepoint
// stay locked: later writes may derive from what was read there. It is not called concurrently with another method.
func (transaction *Transaction) RollbackKeepingLocks(savepoint buffer.Savepoint) error {
	rowLocks := transaction.buffered.ListLocksSince(savepoint)
	transaction.RollbackTo(savepoint)
	for _, lock := range rowLocks {
		if err := transaction.addWrite(lock); err != nil {
			return err
		}
	}
	return nil
}
