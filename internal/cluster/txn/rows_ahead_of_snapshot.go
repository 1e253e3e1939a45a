package txn

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// VisitRowsAheadOfSnapshot calls visit with the stored version of each row of a keyspace that the transaction
// has written since the last successful call, and of which its snapshot has another version or none.
func (transaction *Transaction) VisitRowsAheadOfSnapshot(ctx context.Context, keyspaceID uint32, visit func(rowKey, tuple []byte) error) error {
	state, overlays := transaction.interactive, &transaction.overlays
	if state == nil || state.snapshotTimestamp == 0 || len(overlays.changedRowKeys) == overlays.visitedCounts[keyspaceID] {
		return nil
	}
	var rowKeys [][]byte
	for _, rowKey := range overlays.changedRowKeys[overlays.visitedCounts[keyspaceID]:] {
		if keys.GetKeyspaceID(rowKey) != keyspaceID {
			continue
		}
		if buffered, isPresent := transaction.findWrite(rowKey); isPresent && !buffered.isNewRow && buffered.exclusiveTimestamp > state.snapshotTimestamp {
			rowKeys = append(rowKeys, rowKey)
		}
	}
	rowKeys = sortDistinctKeys(rowKeys)
	isUnchanged, err := transaction.hasNoCommitSince(ctx, state.snapshotTimestamp, rowKeys, false)
	if err == nil && !isUnchanged {
		err = transaction.visitChangedRows(ctx, rowKeys, transaction.identity.timestamp, state.snapshotTimestamp, func(row *pb.KeyValue, _ []byte) error {
			return visit(row.Key, row.Value)
		})
	}
	if err != nil {
		return err
	}
	if overlays.visitedCounts == nil {
		overlays.visitedCounts = map[uint32]int{}
	}
	overlays.visitedCounts[keyspaceID] = len(overlays.changedRowKeys)
	return nil
}

// HasWritten reports whether the transaction has put or deleted key.
func (transaction *Transaction) HasWritten(key []byte) bool {
	_, isPresent := transaction.findWrite(key)
	return isPresent
}

// visitChangedRows calls visit for each of sortedKeys that has a row at timestamp, and another one or none, which is nil, at otherTimestamp.
func (transaction *Transaction) visitChangedRows(ctx context.Context, sortedKeys [][]byte, timestamp, otherTimestamp uint64, visit func(row *pb.KeyValue, otherTuple []byte) error) error {
	comparison := readComparison{transaction: transaction}
	for page := range slices.Chunk(sortedKeys, comparedKeyCount) {
		pairs, _, err := comparison.readRows(ctx, timestamp, page)
		if err != nil {
			return convertError(err)
		}
		otherPairs, _, err := comparison.readRows(ctx, otherTimestamp, page)
		for position := 0; position < len(pairs) && err == nil; position++ {
			if index, isFound := findPair(otherPairs, pairs[position].Key); !isFound {
				err = visit(pairs[position], nil)
			} else if !bytes.Equal(pairs[position].Value, otherPairs[index].Value) {
				err = visit(pairs[position], makeNonNil(otherPairs[index].Value))
			}
		}
		if err != nil {
			return convertError(err)
		}
	}
	return nil
}
