package txn

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"rangefill/internal/cluster/txn/commit"
	"rangefill/internal/cluster/txn/operation"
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
	earlyTimestamp commit.TimestampRequest
	// earlyID is requested instead by such a retry, so that approvals need not wait for the oracle. It is zero unless it follows the read's version.
	earlyID operation.TransactionID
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
	bound := client.environment.Oracle.GetNewestTimestamp()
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
	if client.queues.GetHotRows().IsHot(key) {
		return transaction.confirmSnapshotLocked(ctx)
	}
	waitForTimestamp := client.kv.RequestTimestamp(ctx)
	response, err := client.kv.ReadCurrent(ctx, key)
	if err != nil {
		return operation.ConvertError(err)
	}
	issued, err := client.environment.Oracle.ReceiveID(ctx, waitForTimestamp)
	if err == nil {
		err = state.checkSnapshot(max(issued.GetTimestamp(), response.ConflictTimestamp))
	}
	switch {
	case err != nil:
		return err
	case response.NeedsTimestamp || len(response.Locks) > 0:
		transaction.setID(issued)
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
		state.err = operation.ConvertError(err)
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
	ctx, cancel := transaction.scope.MakeContext(ctx)
	defer cancel()
	if err := transaction.takeSnapshot(ctx); err != nil {
		return err
	}
	if err := state.checkSnapshot(transaction.GetStartTimestamp()); err != nil || state.key == nil {
		return err
	}
	pairs, err := transaction.client.kv.Get(ctx, transaction.GetStartTimestamp(), [][]byte{state.key})
	if err != nil {
		return operation.ConvertError(err)
	}
	if !hasEqualPairs(pairs, state.pairs) {
		return &ConflictError{Reason: fmt.Sprintf("key %x changed after it was read", state.key)}
	}
	return nil
}

func hasEqualPairs(left, right []*pb.KeyValue) bool {
	return slices.EqualFunc(left, right, (*pb.KeyValue).EqualVT)
}

// endSpeculation has the prewrite of batch verify a speculative read, or else takes a snapshot. It gives the transaction an id if plan
// needs one. Otherwise the commit timestamp serves as both, and earlyTimestamp may be the request for it.
func (transaction *Transaction) endSpeculation(ctx context.Context, batch *commit.Batch, plan commit.Plan) (earlyTimestamp commit.TimestampRequest, _ error) {
	state := transaction.speculation
	if state == nil || state.err != nil || plan.NeedsSnapshot() || state.key != nil && !batch.VerifyRead(state.key, state.conflictTimestamp) {
		return earlyTimestamp, transaction.confirmSnapshot(ctx)
	}
	if transaction.speculation = nil; plan.NeedsID() || !state.earlyID.IsZero() {
		return earlyTimestamp, transaction.takeID(ctx, state)
	}
	if state.isEarlyTimestampUsable(ctx) {
		earlyTimestamp = state.earlyTimestamp
	}
	return earlyTimestamp, nil
}

// isEarlyTimestampUsable reports whether the timestamp that was requested with the read is above the version that was read.
func (state *speculation) isEarlyTimestampUsable(ctx context.Context) bool {
	if state.earlyTimestamp.Wait == nil {
		return false
	}
	timestamp, err := state.earlyTimestamp.Wait(ctx)
	return err == nil && timestamp >= state.conflictTimestamp
}

// takeID waits for the oracle only if no issued timestamp will do.
func (transaction *Transaction) takeID(ctx context.Context, state *speculation) error {
	client := transaction.client
	if !state.earlyID.IsZero() {
		transaction.setID(state.earlyID)
		return nil
	}
	if state.isEarlyTimestampUsable(ctx) {
		issued, err := client.environment.Oracle.ReceiveID(ctx, state.earlyTimestamp.Wait)
		if err == nil {
			transaction.setID(issued)
		}
		return err
	}
	if transaction.rowLocks.IsRetryable && !transaction.rowLocks.Plan.IsRetry() {
		if spare, isFound := client.committer.TakeSpareID(state.conflictTimestamp); isFound {
			transaction.setID(spare)
			transaction.isIDSpare = true
			return nil
		}
	}
	if err := transaction.takeSnapshot(ctx); err != nil {
		return err
	}
	return state.checkSnapshot(transaction.GetStartTimestamp())
}
