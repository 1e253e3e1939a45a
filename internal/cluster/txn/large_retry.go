package txn

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/platform/concurrency"
)

const (
	// The row locks of a retry with more rows would expire before its commit.
	maxLargeRetryRowCount = 16384
	rowLockParallelism    = 64
)

// planLargeRetry has the retry lock all existing rows of the transaction. With only the conflicting
// one locked, each attempt would lose to a writer of another.
func (transaction *Transaction) planLargeRetry() {
	if count := len(transaction.existingRowKeys); count > 0 && count <= maxLargeRetryRowCount {
		rowKeys := slices.SortedFunc(slices.Values(transaction.existingRowKeys), bytes.Compare)
		transaction.nextRetry.RowKeys, transaction.nextRetry.otherRowKeys = rowKeys[:1], rowKeys[1:]
	}
}

// lockRowsConcurrently takes the row locks of sortedKeys, which follow the rows that are already locked.
// It can deadlock with a transaction that has another first row, until a row lock expires.
func (transaction *Transaction) lockRowsConcurrently(ctx context.Context, sortedKeys [][]byte) error {
	if len(sortedKeys) == 0 {
		return nil
	}
	// lockRow then changes no field.
	for _, key := range sortedKeys {
		transaction.locks.rows = append(transaction.locks.rows, &lockedRow{key: key})
	}
	group, ctx := concurrency.NewGroup(ctx, transaction.client.runtime, rowLockParallelism)
	for _, key := range sortedKeys {
		group.Go(func() error {
			_, err := transaction.lockRow(ctx, key)
			return err
		})
	}
	return convertError(group.Wait())
}
