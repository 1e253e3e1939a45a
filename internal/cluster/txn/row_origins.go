package txn

// A version that puts another row at its key names that row's former key, so a row can be traced to its key in a snapshot. See journal/row-origins.md.

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// tracedKeyCount keys and their former keys fit into one response.
	tracedKeyCount = 256
	// maxTracedMoveCount limits the sequential requests of one trace.
	maxTracedMoveCount = 64
)

// insertedOrigin is that of a row which the transaction has inserted. It is never modified.
var insertedOrigin = &pb.RowOrigin{}

// hasRowOrigins is false while a store may misread an origin. Delete with clusterversion.Oldest.
func (client *Client) hasRowOrigins() bool {
	return client.kv.Gate.IsEnabled(clusterversion.RowOrigins)
}

// GetRowOrigin returns the origin of the row that the transaction has under rowKey.
func (transaction *Transaction) GetRowOrigin(rowKey []byte) *pb.RowOrigin {
	if buffered, _ := transaction.findWrite(rowKey); buffered.origin != nil {
		return buffered.origin
	}
	return &pb.RowOrigin{FormerKey: bytes.Clone(rowKey)}
}

// SetRowOrigin follows the write of a row that has moved to rowKey. origin is the result of
// GetRowOrigin before any write of the row's previous key. An empty origin marks the row as inserted.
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
	if len(buffered.origin.GetFormerKey()) > 0 {
		if faults.IsDisabled(faults.FormerKey) {
			return nil
		}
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

// rowTrace follows one row back to a snapshot.
type rowTrace struct {
	// key is nil, or one that the snapshot lacks, if the row was inserted since the snapshot.
	key []byte
	// pendingTimestamp is one at which the row had key, or 0 once the trace has reached the snapshot.
	pendingTimestamp uint64
}

// traceRows follows the latest stored row of each of sortedKeys to snapshotTimestamp. A row with maxTracedMoveCount or more moves
// keeps a pendingTimestamp. sortedKeys has at most tracedKeyCount elements.
func (transaction *Transaction) traceRows(ctx context.Context, snapshotTimestamp uint64, sortedKeys [][]byte) ([]rowTrace, error) {
	traces := make([]rowTrace, len(sortedKeys))
	for index, key := range sortedKeys {
		traces[index] = rowTrace{key, transaction.identity.timestamp}
	}
	for range maxTracedMoveCount {
		pending := map[uint64][]*rowTrace{}
		for index, trace := range traces {
			if trace.pendingTimestamp != 0 {
				pending[trace.pendingTimestamp] = append(pending[trace.pendingTimestamp], &traces[index])
			}
		}
		if len(pending) == 0 {
			break
		}
		group, ctx := concurrency.NewGroup(ctx, transaction.client.runtime, validationParallelism)
		for _, timestamp := range slices.Sorted(maps.Keys(pending)) {
			group.Go(func() error { return transaction.advanceTraces(ctx, snapshotTimestamp, timestamp, pending[timestamp]) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	return traces, nil
}

// advanceTraces follows one move of each of traces, which have pendingTimestamp.
func (transaction *Transaction) advanceTraces(ctx context.Context, snapshotTimestamp, pendingTimestamp uint64, traces []*rowTrace) error {
	requestedKeys := make([][]byte, len(traces))
	for index, trace := range traces {
		requestedKeys[index] = trace.key
	}
	replacements, err := transaction.findReplacements(ctx, snapshotTimestamp, pendingTimestamp, sortDistinctKeys(requestedKeys))
	for _, trace := range traces {
		switch replacement := replacements[string(trace.key)]; {
		case replacement == nil:
			trace.pendingTimestamp = 0
		case len(replacement.FormerKey) == 0:
			*trace = rowTrace{}
		default:
			*trace = rowTrace{replacement.FormerKey, replacement.CommitTimestamp - 1}
		}
	}
	return err
}
