package txn

import "context"

// IsSnapshotPinned reports whether an earlier read or write keeps the snapshot from advancing.
func (transaction *Transaction) IsSnapshotPinned() bool { return transaction.isSnapshotPinned }

// LockMatchedRows is LockRows for rows that a statement has found by other reads, and has not yet written. If
// it returns true, the snapshot has advanced, and the caller must discard all reads since IsSnapshotPinned was false.
// It is not for a serializable transaction, whose read set would keep those reads.
func (transaction *Transaction) LockMatchedRows(ctx context.Context, rowKeys [][]byte, checkSnapshot func(timestamp uint64) error) (hasAdvanced bool, err error) {
	previous, wasPinned := transaction.identity, transaction.isSnapshotPinned
	transaction.isSnapshotPinned = false
	err = transaction.LockRows(ctx, rowKeys, checkSnapshot)
	hasAdvanced = transaction.identity != previous
	transaction.isSnapshotPinned = wasPinned && !hasAdvanced
	return hasAdvanced, err
}
