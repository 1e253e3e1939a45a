package txn

// A version that puts another row at its key names that row's former key, so a row can be traced to its key in a snapshot. See journal/row-origins.md.

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// tracedKeyCount keys and their former keys fit into one response.
const tracedKeyCount = 256

// insertedOrigin is that of a row which the transaction has inserted. It is never modified.
var insertedOrigin = &pb.RowOrigin{}

// hasRowOrigins is false while a store may misread an origin. Delete with clusterversion.Oldest.
func (client *Client) hasRowOrigins() bool {
	return client.kv.Gate.IsEnabled(clusterversion.RowOrigins)
}

// GetRowOrigin returns the origin of the row that the transaction has under rowKey, or of an inserted row if rowKey is nil.
func (transaction *Transaction) GetRowOrigin(rowKey []byte) *pb.RowOrigin {
	if rowKey == nil {
		return insertedOrigin
	}
	if buffered, _ := transaction.findWrite(rowKey); buffered.origin != nil {
		return buffered.origin
	}
	return &pb.RowOrigin{FormerKey: bytes.Clone(rowKey)}
}

// SetRowOrigin follows the write of a row that has moved to rowKey or has replaced the row there. origin is the result of
// GetRowOrigin before any write of the row's previous key.
func (transaction *Transaction) SetRowOrigin(rowKey []byte, origin *pb.RowOrigin) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if transaction.writes == nil {
		return
	}
	if buffered, isPresent := transaction.writes.Get(write{key: rowKey}); isPresent {
		transaction.sizeBytes -= buffered.getSizeBytes()
		if buffered.origin = origin; bytes.Equal(origin.FormerKey, rowKey) {
			buffered.origin = nil
		}
		transaction.sizeBytes += buffered.getSizeBytes()
		transaction.writes.ReplaceOrInsert(buffered)
	}
}

// inheritOrigin returns the origin of a write that replaces previous, which is the zero value for a new key.
func (buffered write) inheritOrigin(previous write) *pb.RowOrigin {
	switch {
	case !buffered.isRow || buffered.operation != pb.Operation_OPERATION_PUT:
		return nil
	case buffered.isNewRow || buffered.isExpectedAbsent || previous.operation == pb.Operation_OPERATION_DELETE:
		return insertedOrigin
	default:
		return previous.origin
	}
}

// getStoredOrigin returns nil for an insert under an absent key, which a trace recognizes by a tombstone or by the snapshot.
func (buffered write) getStoredOrigin() *pb.RowOrigin {
	if len(buffered.origin.GetFormerKey()) > 0 && !faults.IsDisabled(faults.FormerKey) {
		return buffered.origin
	}
	if buffered.origin == nil || buffered.isNewRow || buffered.isExpectedAbsent || faults.IsDisabled(faults.ReplacementMark) {
		return nil
	}
	return insertedOrigin
}

// findReplacements returns, by key, the newest replacements in (startTimestamp, endTimestamp].
func (transaction *Transaction) findReplacements(ctx context.Context, startTimestamp, endTimestamp uint64, sortedKeys [][]byte) (map[string]*pb.Replacement, error) {
	byKey := map[string]*pb.Replacement{}
	if !transaction.client.hasRowOrigins() || endTimestamp <= startTimestamp {
		return byKey, nil
	}
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	replacements, err := transaction.client.kv.ListReplacements(ctx, startTimestamp, endTimestamp, sortedKeys)
	for _, replacement := range replacements {
		byKey[string(replacement.Key)] = replacement
	}
	return byKey, convertError(err)
}

// traceRows returns, for the latest stored row of each of sortedKeys, its key at snapshotTimestamp. That is nil, or a key which
// the snapshot lacks, if the row was inserted later. sortedKeys has at most tracedKeyCount elements.
func (transaction *Transaction) traceRows(ctx context.Context, snapshotTimestamp uint64, sortedKeys [][]byte) ([][]byte, error) {
	tracedKeys := slices.Clone(sortedKeys)
	// pending has the indexes of the unfinished traces, by the timestamp at which their rows had their tracedKeys.
	pending := map[uint64][]int{}
	for index := range sortedKeys {
		pending[transaction.identity.timestamp] = append(pending[transaction.identity.timestamp], index)
	}
	for len(pending) > 0 {
		timestamp := slices.Max(slices.Collect(maps.Keys(pending)))
		var requestedKeys [][]byte
		for _, index := range pending[timestamp] {
			requestedKeys = append(requestedKeys, tracedKeys[index])
		}
		replacements, err := transaction.findReplacements(ctx, snapshotTimestamp, timestamp, sortDistinctKeys(requestedKeys))
		if err != nil {
			return nil, err
		}
		for _, index := range pending[timestamp] {
			if replacement := replacements[string(tracedKeys[index])]; len(replacement.GetFormerKey()) > 0 {
				tracedKeys[index], pending[replacement.CommitTimestamp-1] = replacement.FormerKey, append(pending[replacement.CommitTimestamp-1], index)
			} else if replacement != nil {
				tracedKeys[index] = nil
			}
		}
		delete(pending, timestamp)
	}
	return tracedKeys, nil
}
