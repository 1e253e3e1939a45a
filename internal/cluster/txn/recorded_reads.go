package txn

import (
	"context"
	"slices"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/rpc/pb"
)

// BeginSerializable starts a transaction whose Commit, if it has writes, returns a *ConflictError unless all
// its reads have the same result at the commit timestamp. retry is nil in the first attempt.
func (client *Client) BeginSerializable(ctx context.Context, retry *RetryPlan) (transaction *Transaction, err error) {
	if retry == nil {
		transaction, err = client.Begin(ctx)
	} else {
		// Speculative reads and those of a commit group are not recorded.
		transaction, err = client.BeginRetry(ctx, retry.MakeUngrouped(), nil)
	}
	if err == nil {
		transaction.readSet = isolation.NewReadSet()
	}
	return transaction, err
}

// RequireLatestReads makes a serializable transaction validate its reads even if it writes nothing: a write
// or a locking read of it may have missed a row that was committed after the snapshot.
func (transaction *Transaction) RequireLatestReads() { transaction.readSet.IsAlwaysValidated = true }

// AdvanceSnapshot moves a serializable transaction to a new snapshot, subject to checkSnapshot. It returns a *ConflictError
// unless its reads have the same results there.
func (transaction *Transaction) AdvanceSnapshot(ctx context.Context, checkSnapshot func(timestamp uint64) error) error {
	ctx, cancel := transaction.scope.MakeContext(ctx)
	defer cancel()
	issued, err := transaction.client.environment.Oracle.IssueID(ctx)
	if err == nil {
		err = checkSnapshot(issued.GetTimestamp())
	}
	if err == nil {
		err = transaction.readSet.Validate(ctx, transaction.makeReader(), issued.GetTimestamp(), transaction.client.kv.PrepareLockedRetry)
	}
	if err == nil {
		transaction.advanceID(issued)
	}
	return err
}

// AddReadRecord makes record part of the current statement. It is not called concurrently with another method.
func (transaction *Transaction) AddReadRecord(record *isolation.ReadRecord) {
	transaction.latestReads.AddRecord(record, transaction.getStatementTimestamp())
}

// GetReadRecords returns the records of the writes and locking reads. They are not used concurrently with a method of the transaction.
func (transaction *Transaction) GetReadRecords() *isolation.Records { return &transaction.latestReads }

// DiscardReadRecords follows a rollback of all writes. The commit then validates no earlier read, except for the rows that stay locked.
func (transaction *Transaction) DiscardReadRecords() {
	transaction.latestReads = isolation.Records{MinSerialTimestamp: transaction.latestReads.MinSerialTimestamp}
}

// GetSnapshotRows returns the record of the plain reads of an interactive transaction.
func (transaction *Transaction) GetSnapshotRows() *isolation.SnapshotRows {
	return &transaction.interactive.snapshotRows
}

// RecordSnapshotRow is isolation.SnapshotRows.RecordRow. It returns false unless the transaction is interactive.
func (transaction *Transaction) RecordSnapshotRow(rowKey []byte) (needsFurtherRows bool) {
	return transaction.interactive != nil && transaction.interactive.snapshotRows.RecordRow(rowKey, transaction.HasWritten(rowKey))
}

// GetReadSetBytes returns the memory that the recorded reads, the row locks and the index overlays occupy.
func (transaction *Transaction) GetReadSetBytes() int {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	sizeBytes := transaction.readSet.GetSizeBytes()
	if sizeBytes > 0 {
		return sizeBytes
	}
	if transaction.interactive != nil {
		sizeBytes = transaction.interactive.snapshotRows.GetSizeBytes()
	}
	return sizeBytes + transaction.latestReads.GetSizeBytes() + transaction.buffered.GetOverlayBytes() + transaction.rowLocks.GetRowCount()*isolation.ReadOverheadBytes
}

// CheckLockedEntries returns a *ConflictError if a commit that the transaction can read conflicts with a LockEntry in span.
func (transaction *Transaction) CheckLockedEntries(ctx context.Context, span *pb.Span) error {
	var guards []buffer.Write
	transaction.CreateSavepoint().AscendSpan(span, func(buffered buffer.Write) bool {
		if buffered.IsLock() {
			guards = append(guards, buffered)
		}
		return true
	})
	return transaction.makeReader().CheckUnchanged(ctx, guards, &ConflictError{Reason: "another transaction has stored a unique value that this one has written"})
}

// CheckDuplicate precedes the report of a duplicate. rowKey is that of the existing row, and entries are its index
// entries. It returns a *ConflictError if locks that wait would have prevented the duplicate: another
// transaction has changed a row that this one has locked, or has added the row to a gap that this one has read.
func (transaction *Transaction) CheckDuplicate(ctx context.Context, rowKey []byte, entries [][]byte) error {
	if transaction.interactive == nil {
		return nil
	}
	transaction.mutex.Lock()
	lockedRows := transaction.buffered.ListExistingRows(transaction.latestReads.GetCheckedEdgeCount())
	transaction.mutex.Unlock()
	if err := transaction.makeReader().CheckUnchanged(ctx, lockedRows, isolation.ErrRowChanged); err != nil || transaction.HasWritten(rowKey) {
		return err
	}
	return transaction.latestReads.CheckDuplicate(ctx, transaction.makeReader(), append(slices.Clip(entries), rowKey))
}

// VisitRowsAheadOfSnapshot calls visit with the stored version of each row of a keyspace that the transaction
// has written since the last successful call, and of which its snapshot has another version or none.
func (transaction *Transaction) VisitRowsAheadOfSnapshot(ctx context.Context, keyspaceID uint32, visit func(rowKey, tuple []byte) error) error {
	state := transaction.interactive
	if state == nil || state.snapshotRows.Timestamp == 0 {
		return nil
	}
	var rowKeys [][]byte
	for _, buffered := range transaction.buffered.ListUnvisitedRows(keyspaceID) {
		if !buffered.IsNewRow && buffered.ExclusiveTimestamp > state.snapshotRows.Timestamp {
			rowKeys = append(rowKeys, buffered.Key)
		}
	}
	err := transaction.makeReader().VisitChangedRows(ctx, buffer.SortDistinctKeys(rowKeys), state.snapshotRows.Timestamp, visit)
	if err == nil {
		transaction.buffered.MarkRowsVisited(keyspaceID)
	}
	return err
}
