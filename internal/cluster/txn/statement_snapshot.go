package txn

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"rangefill/internal/rpc/pb"
)

// getReadTimestamp is the start timestamp unless RefreshReads has passed it.
func (transaction *Transaction) getReadTimestamp() uint64 {
	return max(transaction.identity.timestamp, transaction.refreshedTimestamp)
}

// RefreshReads moves later reads to a new snapshot, subject to checkSnapshot. The commit still conflicts
// with every write since the start timestamp, which includes those since any later read. It is for a
// transaction of Begin, and is not called concurrently with another method or while an Iterator is in use.
func (transaction *Transaction) RefreshReads(ctx context.Context, checkSnapshot func(timestamp uint64) error) error {
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	issued, err := transaction.client.issueIdentity(ctx)
	if err != nil {
		return fmt.Errorf("get a read timestamp: %w", err)
	}
	if err := checkSnapshot(issued.timestamp); err != nil {
		return err
	}
	transaction.refreshedTimestamp = issued.timestamp
	for _, row := range transaction.locks.rows {
		row.pairs, row.isRead = nil, false
	}
	return nil
}

type rowsAtTimestamp struct {
	timestamp uint64
	rowKeys   [][]byte
}

func (transaction *Transaction) recordRefreshedWrite(rowKey []byte) {
	recorded := transaction.refreshedWrites
	if len(recorded) == 0 || recorded[len(recorded)-1].timestamp != transaction.refreshedTimestamp {
		recorded = append(recorded, rowsAtTimestamp{timestamp: transaction.refreshedTimestamp})
	}
	last := &recorded[len(recorded)-1]
	last.rowKeys, transaction.refreshedWrites = append(last.rowKeys, rowKey), recorded
}

// listKeysToCheck returns the buffered keys in span, or none while the transaction reads at its start timestamp.
func (transaction *Transaction) listKeysToCheck(span *pb.Span, isLocksOnly bool) (sortedKeys [][]byte) {
	if transaction.getReadTimestamp() == transaction.identity.timestamp {
		return nil
	}
	if writes := transaction.CreateSavepoint().writes; writes != nil {
		writes.AscendRange(write{key: span.StartKey}, write{key: span.EndKey}, func(buffered write) bool {
			if !isLocksOnly || buffered.operation == pb.Operation_OPERATION_LOCK {
				sortedKeys = append(sortedKeys, buffered.key)
			}
			return true
		})
	}
	return sortedKeys
}

// CheckLockedEntries returns a *ConflictError if a commit that the transaction can read conflicts with a LockEntry in span.
func (transaction *Transaction) CheckLockedEntries(ctx context.Context, span *pb.Span) error {
	lockedKeys := transaction.listKeysToCheck(span, true)
	if len(lockedKeys) == 0 {
		return nil
	}
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	isUnchanged, err := transaction.client.kv.HasNoCommitBetween(ctx, transaction.identity.timestamp, transaction.getReadTimestamp(), lockedKeys)
	if err == nil && !isUnchanged {
		return &ConflictError{Reason: "another transaction has stored a unique value that this one has written"}
	}
	return convertError(err)
}

// CheckWrittenRows returns a *ConflictError if a row in span that the transaction has written or locked
// differs between its start, that write and its read timestamp. The commit would fail, and until then an
// index of those rows would combine the entries of both writers.
func (transaction *Transaction) CheckWrittenRows(ctx context.Context, span *pb.Span) error {
	rowKeys := transaction.listKeysToCheck(span, false)
	if len(rowKeys) == 0 {
		return nil
	}
	for _, rows := range append(transaction.refreshedWrites, rowsAtTimestamp{transaction.refreshedTimestamp, rowKeys}) {
		if err := transaction.checkUnchanged(ctx, rows); err != nil {
			return err
		}
	}
	transaction.refreshedWrites = nil
	return nil
}

// checkUnchanged compares rows with the start timestamp, except those whose write was rolled back.
func (transaction *Transaction) checkUnchanged(ctx context.Context, rows rowsAtTimestamp) error {
	rowKeys := slices.CompactFunc(slices.SortedFunc(slices.Values(rows.rowKeys), bytes.Compare), bytes.Equal)
	rowKeys = slices.DeleteFunc(rowKeys, func(key []byte) bool { return !transaction.writes.Has(write{key: key}) })
	if len(rowKeys) == 0 || rows.timestamp <= transaction.identity.timestamp {
		return nil
	}
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	expectedPairs, err := transaction.client.kv.Get(ctx, transaction.identity.timestamp, rowKeys)
	if err != nil {
		return convertError(err)
	}
	pairs, err := transaction.client.kv.Get(ctx, rows.timestamp, rowKeys)
	if err == nil && !hasEqualPairs(pairs, expectedPairs) {
		return &ConflictError{Reason: "another transaction has changed a row that this one has written or locked"}
	}
	return convertError(err)
}
