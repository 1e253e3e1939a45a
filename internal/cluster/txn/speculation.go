package txn

import (
	"bytes"
	"context"
	"fmt"

	"rangefill/internal/rpc/pb"
)

// speculation is the state of a transaction that has no snapshot yet. It may read one key, from a
// leader that has not confirmed its leadership. If it then writes that key, the prewrite verifies that
// the key has not changed, and the whole transaction takes effect at its commit timestamp. In every
// other case confirmSnapshot takes a snapshot and reads the key again.
type speculation struct {
	// checkSnapshot approves the timestamp of the snapshot.
	checkSnapshot func(timestamp uint64) error
	// key is nil until the read. pairs is its result.
	key               []byte
	pairs             []*pb.KeyValue
	conflictTimestamp uint64
	// earlyTimestamp is requested together with the row lock, so that the commit need not wait for the oracle.
	// A retry has none, because a commit group needs a timestamp from after its last member began.
	earlyTimestamp timestampRequest
	// earlyIdentity is requested instead by such a retry, so that approvals need not wait for the oracle. It is zero unless it follows the read's version.
	earlyIdentity identity
	// isQuery makes the read a current one. isConfirmed is set once that has succeeded.
	isQuery, isConfirmed bool
	// err is the first failure, after which the transaction can only fail.
	err error
}

// BeginSpeculative is Begin, without a request to the oracle, for a transaction that probably reads at
// most one row and writes it. When it takes a snapshot, it
// calls checkSnapshot, whose error fails the operation.
//
// The caller must reveal nothing that it has read, not even through an error, before Commit or Abort
// has returned, and must report their result.
func (client *Client) BeginSpeculative(ctx context.Context, checkSnapshot func(timestamp uint64) error) (*Transaction, error) {
	bound := lowerBound(client.newestTimestamp.Load())
	if bound == 0 {
		return client.Begin(ctx)
	}
	transaction := client.newTransaction()
	transaction.lowerBound, transaction.speculation = bound, &speculation{checkSnapshot: checkSnapshot}
	return transaction, nil
}

// BeginQuery is BeginSpeculative for a transaction that probably reads one row and writes nothing.
func (client *Client) BeginQuery(ctx context.Context, checkSnapshot func(timestamp uint64) error) (*Transaction, error) {
	transaction, err := client.BeginSpeculative(ctx, checkSnapshot)
	if err == nil && transaction.speculation != nil {
		transaction.speculation.isQuery = true
	}
	return transaction, err
}

// readCurrent reads a key without waiting for a timestamp. The timestamp that it requests meanwhile proves
// that the schema lease was still valid, and becomes the snapshot if the key is being written.
func (transaction *Transaction) readCurrent(ctx context.Context, state *speculation, key []byte) error {
	client := transaction.client
	if client.queues.hotRows.IsHot(key) {
		return transaction.confirmSnapshotLocked(ctx)
	}
	waitForTimestamp := client.kv.RequestTimestamp(ctx)
	response, err := client.kv.ReadCurrent(ctx, key)
	if err != nil {
		return convertError(err)
	}
	issued, err := client.receiveIdentity(ctx, waitForTimestamp)
	if err == nil {
		err = state.checkSnapshot(max(issued.timestamp, response.ConflictTimestamp))
	}
	switch {
	case err != nil:
		return err
	case response.NeedsTimestamp || len(response.Locks) > 0:
		transaction.setIdentity(issued)
		transaction.speculation = nil
		return nil
	default:
		state.isConfirmed = true
		return state.recordRead(key, response, nil)
	}
}

// confirmReads returns nil if what the transaction has read may be revealed.
func (transaction *Transaction) confirmReads(ctx context.Context) error {
	if state := transaction.speculation; state != nil && state.isConfirmed {
		return state.err
	}
	return transaction.confirmSnapshot(ctx)
}

func (state *speculation) recordRead(key []byte, response *pb.KVResponse, err error) error {
	if err != nil {
		state.err = convertError(err)
	} else if len(response.Locks) == 0 {
		state.key, state.pairs, state.conflictTimestamp = bytes.Clone(key), response.Pairs, response.ConflictTimestamp
	}
	return state.err
}

// hasRead accepts a nil state.
func (state *speculation) hasRead(sortedKeys [][]byte) bool {
	return state != nil && len(sortedKeys) == 1 && bytes.Equal(sortedKeys[0], state.key)
}

func (transaction *Transaction) findSpeculativeRead(sortedKeys [][]byte) (pairs []*pb.KeyValue, isRead bool) {
	transaction.snapshotMutex.Lock()
	defer transaction.snapshotMutex.Unlock()
	if !transaction.speculation.hasRead(sortedKeys) {
		return nil, false
	}
	return transaction.speculation.pairs, true
}

// readSpeculatively returns false if the keys must be read from the snapshot, which then exists.
func (transaction *Transaction) readSpeculatively(ctx context.Context, sortedKeys [][]byte) (pairs []*pb.KeyValue, isRead bool, err error) {
	transaction.snapshotMutex.Lock()
	defer transaction.snapshotMutex.Unlock()
	state := transaction.speculation
	if state != nil && state.err == nil && state.key == nil && len(sortedKeys) == 1 {
		if state.isQuery {
			state.err = transaction.readCurrent(ctx, state, sortedKeys[0])
			return state.pairs, state.isConfirmed, state.err
		}
		response, err := transaction.client.kv.ReadLatest(ctx, sortedKeys[0])
		if err := state.recordRead(sortedKeys[0], response, err); err != nil {
			return nil, false, err
		}
	}
	if state.hasRead(sortedKeys) {
		return state.pairs, true, nil
	}
	return nil, false, transaction.confirmSnapshotLocked(ctx)
}

// confirmSnapshot gives a speculative transaction a new snapshot. It returns a *ConflictError if that
// contradicts the read.
func (transaction *Transaction) confirmSnapshot(ctx context.Context) error {
	transaction.snapshotMutex.Lock()
	defer transaction.snapshotMutex.Unlock()
	return transaction.confirmSnapshotLocked(ctx)
}

func (transaction *Transaction) confirmSnapshotLocked(ctx context.Context) error {
	state := transaction.speculation
	if state == nil {
		return nil
	}
	if state.err == nil {
		state.err = transaction.compareWithSnapshot(ctx, state)
	}
	if state.err == nil {
		transaction.speculation = nil
	}
	return state.err
}

func (transaction *Transaction) compareWithSnapshot(ctx context.Context, state *speculation) error {
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	if err := transaction.takeSnapshot(ctx); err != nil {
		return err
	}
	if err := state.checkSnapshot(transaction.identity.timestamp); err != nil || state.key == nil {
		return err
	}
	pairs, err := transaction.client.kv.Get(ctx, transaction.identity.timestamp, [][]byte{state.key})
	if err != nil {
		return convertError(err)
	}
	if !hasEqualPairs(pairs, state.pairs) {
		return &ConflictError{Reason: fmt.Sprintf("key %x changed after it was read", state.key)}
	}
	return nil
}
