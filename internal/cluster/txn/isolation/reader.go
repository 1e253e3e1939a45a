// Package isolation records what a transaction has read, and validates it. A commit checks only the keys that it writes.
//
// SnapshotRows has the plain reads of REPEATABLE READ, Records its writes and locking reads, and ReadSet all reads of SERIALIZABLE.
//
// Invariants:
//   - A write that may derive from a plain read conflicts with every commit of its row since the snapshot (journal/lost-updates.md).
//   - The recorded reads of committed transactions have a serial order (journal/serial-order.md).
//   - A validation reads no clock, and relies on no row lock.
package isolation

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// MaxPageRowCount is the size of the largest scan request of a transaction.
	MaxPageRowCount = 8192
	// maxReadSetBytes limits the recorded reads: their keys, and ReadOverheadBytes for each.
	maxReadSetBytes = 16 << 20
	// ReadOverheadBytes is the memory of a recorded read without its keys.
	ReadOverheadBytes     = 128
	validationParallelism = 32
)

// ErrRowChanged means that a buffered row has a commit since its read, so the transaction could not commit.
var ErrRowChanged = &operation.ConflictError{Reason: "another transaction has changed a row that this one has written or locked"}

// Reader repeats the reads of a transaction.
type Reader struct {
	*operation.Scope
	// Timestamp is that of the transaction's last statement, and the start timestamp of its locks.
	Timestamp uint64
}

// CheckUnchanged returns conflict if one of buffered, which it reorders, has a commit between its read and reader.Timestamp.
func (reader Reader) CheckUnchanged(ctx context.Context, buffered []buffer.Write, conflict *operation.ConflictError) error {
	buffered = slices.DeleteFunc(buffered, func(checked buffer.Write) bool { return checked.ReadTimestamp >= reader.Timestamp })
	if len(buffered) == 0 {
		return nil
	}
	slices.SortFunc(buffered, func(left, right buffer.Write) int { return bytes.Compare(left.Key, right.Key) })
	var sortedKeys [][]byte
	var timestamps []uint64
	keysByTimestamp := map[uint64][][]byte{}
	for _, checked := range buffered {
		if keysByTimestamp[checked.ReadTimestamp] == nil {
			timestamps = append(timestamps, checked.ReadTimestamp)
		}
		sortedKeys, keysByTimestamp[checked.ReadTimestamp] = append(sortedKeys, checked.Key), append(keysByTimestamp[checked.ReadTimestamp], checked.Key)
	}
	// One batch from the oldest timestamp usually decides.
	if isUnchanged, err := reader.HasNoCommitSince(ctx, slices.Min(timestamps), sortedKeys, false); isUnchanged || err != nil {
		return err
	}
	group, ctx := concurrency.NewGroup(ctx, reader.Runtime, validationParallelism)
	for _, timestamp := range timestamps {
		group.Go(func() error {
			if isUnchanged, err := reader.HasNoCommitSince(ctx, timestamp, keysByTimestamp[timestamp], false); isUnchanged || err != nil {
				return err
			}
			return conflict
		})
	}
	return group.Wait()
}

// HasNoCommitSince reports whether none of sortedKeys was written or locked between timestamp and reader.Timestamp.
func (reader Reader) HasNoCommitSince(ctx context.Context, timestamp uint64, sortedKeys [][]byte, includesShares bool) (bool, error) {
	for page := range slices.Chunk(sortedKeys, operation.PageKeyCount) {
		pageContext, cancel := reader.MakeContext(ctx)
		isUnchanged, err := reader.KV.HasNoCommitBetween(pageContext, timestamp, reader.Timestamp, page, includesShares)
		if cancel(); !isUnchanged {
			return false, operation.ConvertError(err)
		}
	}
	return true, nil
}

// VisitChangedRows calls visit for each of sortedKeys that has a row at reader.Timestamp, and another one or none at earlierTimestamp.
func (reader Reader) VisitChangedRows(ctx context.Context, sortedKeys [][]byte, earlierTimestamp uint64, visit func(rowKey, tuple []byte) error) error {
	if isUnchanged, err := reader.HasNoCommitSince(ctx, earlierTimestamp, sortedKeys, false); isUnchanged || err != nil {
		return err
	}
	comparison := readComparison{Reader: reader}
	for page := range slices.Chunk(sortedKeys, comparedKeyCount) {
		pairs, _, err := comparison.readRows(ctx, reader.Timestamp, page)
		if err != nil {
			return operation.ConvertError(err)
		}
		earlierPairs, _, err := comparison.readRows(ctx, earlierTimestamp, page)
		for position := 0; position < len(pairs) && err == nil; position++ {
			pair := pairs[position]
			if index, isFound := pb.FindPair(earlierPairs, pair.Key); !isFound || !bytes.Equal(pair.Value, earlierPairs[index].Value) {
				err = visit(pair.Key, pair.Value)
			}
		}
		if err != nil {
			return operation.ConvertError(err)
		}
	}
	return nil
}
