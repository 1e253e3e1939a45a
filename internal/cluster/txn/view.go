package txn

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/rpc/pb"
)

// View reads the stores at one timestamp, together with a transaction's own writes. The views
// of a transaction differ only if it is interactive.
type View struct {
	transaction *Transaction
	isSnapshot  bool
	// fixedTimestamp is set by ReuseTimestamp.
	fixedTimestamp uint64
	// forcedListTimestamp is set by OpenPastSnapshot.
	forcedListTimestamp uint64
}

// GetSnapshot returns the view that keeps the timestamp of its first read. No write may derive from it.
func (transaction *Transaction) GetSnapshot() View {
	return View{transaction: transaction, isSnapshot: true}
}

// fixSnapshot fixes the snapshot's timestamp even for a read of only buffered rows.
func (view View) fixSnapshot(ctx context.Context) (err error) {
	if view.isSnapshot && view.transaction.interactive != nil {
		_, err = view.GetTimestamp(ctx)
	}
	return err
}

// Get returns the value of key, taking the transaction's own writes into account.
func (view View) Get(ctx context.Context, key []byte) (value []byte, isFound bool, err error) {
	if err := view.fixSnapshot(ctx); err != nil {
		return nil, false, err
	}
	if buffered, isPresent := view.transaction.findChange(key); isPresent {
		view.recordPassedRow(key)
		return buffered.Value, buffered.Operation == pb.Operation_OPERATION_PUT, nil
	}
	pairs, err := view.readKeys(ctx, [][]byte{key})
	if err != nil || len(pairs) == 0 {
		return nil, false, err
	}
	return pairs[0].Value, true, nil
}

// BatchGet returns one value per key, in the same order: nil if the key does not exist, and
// otherwise not nil. Keys may repeat.
func (view View) BatchGet(ctx context.Context, requestedKeys [][]byte) ([][]byte, error) {
	if err := view.fixSnapshot(ctx); err != nil {
		return nil, err
	}
	values := make([][]byte, len(requestedKeys))
	var remoteIndexes []int
	var remoteKeys [][]byte
	for index, key := range requestedKeys {
		if buffered, isPresent := view.transaction.findChange(key); !isPresent {
			remoteIndexes, remoteKeys = append(remoteIndexes, index), append(remoteKeys, key)
		} else if view.recordPassedRow(key); buffered.Operation == pb.Operation_OPERATION_PUT {
			values[index] = makeNonNil(buffered.Value)
		}
	}
	slices.SortFunc(remoteKeys, bytes.Compare)
	pairs, err := view.readKeys(ctx, slices.CompactFunc(remoteKeys, bytes.Equal))
	if err != nil {
		return nil, err
	}
	for _, index := range remoteIndexes {
		if position, isFound := pb.FindPair(pairs, requestedKeys[index]); isFound {
			values[index] = makeNonNil(pairs[position].Value)
		}
	}
	return values, nil
}

func makeNonNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

func (view View) readKeys(ctx context.Context, sortedKeys [][]byte) ([]*pb.KeyValue, error) {
	if len(sortedKeys) == 0 {
		return nil, nil
	}
	transaction := view.transaction
	transaction.mutex.Lock()
	if transaction.readKey == nil {
		transaction.readKey = bytes.Clone(sortedKeys[0])
	}
	if len(sortedKeys) > 1 || !bytes.Equal(sortedKeys[0], transaction.readKey) {
		transaction.hasOtherReads = true
	}
	transaction.mutex.Unlock()
	if pairs, isRead := transaction.findSpeculativeRead(sortedKeys); isRead {
		return pairs, nil
	}
	ctx, cancel := transaction.scope.MakeContext(ctx)
	defer cancel()
	if pairs, isRead, err := transaction.readSpeculatively(ctx, sortedKeys); isRead || err != nil {
		return pairs, err
	}
	return view.readStoredKeys(ctx, sortedKeys)
}

func (transaction *Transaction) hasStatementRead() bool {
	transaction.snapshotMutex.Lock()
	defer transaction.snapshotMutex.Unlock()
	return transaction.interactive != nil && transaction.interactive.hasStatementRead
}

// readStoredKeys does not read a locked row again as the first read of a statement: CheckPassedRows fails if the row has changed.
func (view View) readStoredKeys(ctx context.Context, sortedKeys [][]byte) ([]*pb.KeyValue, error) {
	transaction := view.transaction
	if len(sortedKeys) == 1 && view == transaction.View && !transaction.hasStatementRead() {
		if pairs, isCached := transaction.findLockedRow(sortedKeys[0]); isCached {
			view.recordPassedRow(sortedKeys[0])
			return pairs, nil
		}
		if pairs, timestamp, isFound := transaction.useCurrentRow(sortedKeys[0]); isFound {
			transaction.recordStoredRead()
			transaction.cacheLockedRows(timestamp, sortedKeys, pairs)
			return pairs, nil
		}
	}
	transaction.recordStoredRead()
	timestamp, err := view.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	pairs, err := transaction.client.kv.GetInPast(ctx, timestamp, view.forcedListTimestamp, sortedKeys)
	if err != nil {
		return nil, operation.ConvertError(err)
	}
	if transaction.readSet.RecordKeys(sortedKeys, pairs); !view.isSnapshot {
		transaction.cacheLockedRows(timestamp, sortedKeys, pairs)
	}
	return pairs, nil
}

// findLockedRow returns the row as it was read, if the transaction has since then buffered a lock of it.
func (transaction *Transaction) findLockedRow(key []byte) (pairs []*pb.KeyValue, isCached bool) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	pairs, readTimestamp := transaction.rowLocks.GetCachedRow(key)
	if readTimestamp == 0 {
		return nil, false
	}
	buffered, isPresent := transaction.buffered.Get(key)
	return pairs, isPresent && buffered.ReadTimestamp <= readTimestamp
}

func (transaction *Transaction) cacheLockedRows(timestamp uint64, sortedKeys [][]byte, pairs []*pb.KeyValue) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	transaction.rowLocks.CacheRows(timestamp, sortedKeys, pairs)
}
