package txn

// The holder of a hot row's key passes the row's state to the next one, which uses it as its speculative read. That saves
// a round trip, but takes no row lock, so a writer on another gateway can fail the commit. See journal/hot-rows.md.

import (
	"context"
	"time"

	"github.com/google/btree"
	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// After a commit without a row lock has failed, no committed state of that row is passed on for contentionDuration.
	contentionDuration  = time.Second
	contentionSlotCount = 64
)

// knownRow is the state of a row that the last holder of its key has read or committed.
type knownRow struct {
	pairs             []*pb.KeyValue
	conflictTimestamp uint64
	// waitForIdentity, if set, returns a timestamp that only the next holder may use.
	waitForIdentity kvclient.TimestampWaiter
}

func getContentionSlot(key []byte) uint64 { return xxh3.Hash(key) % contentionSlotCount }

// prepareKnownRow follows the arrival of the commit timestamp.
func (transaction *Transaction) prepareKnownRow(ctx context.Context) {
	if rowKeys := transaction.retry.RowKeys; len(rowKeys) == 1 && transaction.client.queues.canPassCommittedRow(rowKeys[0]) {
		transaction.committedRow = &knownRow{waitForIdentity: transaction.client.kv.RequestTimestamp(ctx)}
	}
}

func (set *keyQueues) canPassCommittedRow(heldKey []byte) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return len(set.queues[string(heldKey)].waiters) > 0 && int64(set.runtime.GetUptime()) >= set.contentionEndUptimes[getContentionSlot(heldKey)].Load()
}

// completeKnownRow follows the commit of writes, even one that has failed.
func (transaction *Transaction) completeKnownRow(writes *btree.BTreeG[write]) {
	queues, rowKeys, row := transaction.client.queues, transaction.retry.RowKeys, transaction.committedRow
	if transaction.committedRow = nil; len(rowKeys) != 1 {
		return
	}
	if transaction.commitTimestamp == 0 && transaction.locks == nil {
		queues.contentionEndUptimes[getContentionSlot(rowKeys[0])].Store(int64(queues.runtime.GetUptime() + contentionDuration))
	}
	written, isWritten := writes.Get(write{key: rowKeys[0]})
	if row == nil || transaction.commitTimestamp == 0 || !isWritten || written.operation != pb.Operation_OPERATION_PUT {
		return
	}
	row.pairs, transaction.committedRow = []*pb.KeyValue{{Key: written.key, Value: written.value}}, row
	if !faults.IsDisabled(faults.KnownRowConflict) {
		row.conflictTimestamp = transaction.commitTimestamp + 1
	}
}

// findKnownRow returns nil if the next holder of the transaction's key must read the row.
func (transaction *Transaction) findKnownRow() *knownRow {
	if state := transaction.speculation; state.hasRead(transaction.retry.RowKeys) && state.err == nil {
		return &knownRow{pairs: state.pairs, conflictTimestamp: state.conflictTimestamp}
	}
	return transaction.committedRow
}

// adoptKnownRow makes row, unless it is nil, the read of a speculative retry.
func (transaction *Transaction) adoptKnownRow(ctx context.Context, row *knownRow) {
	if state := transaction.speculation; state != nil && row != nil {
		if state.key, state.pairs, state.conflictTimestamp = transaction.retry.RowKeys[0], row.pairs, row.conflictTimestamp; row.waitForIdentity != nil {
			transaction.receiveEarlyIdentity(ctx, row.waitForIdentity)
		}
	}
}

// receiveEarlyIdentity follows the speculative read of a retry. Its failure fails the commit.
func (transaction *Transaction) receiveEarlyIdentity(ctx context.Context, waitForTimestamp kvclient.TimestampWaiter) {
	state := transaction.speculation
	issued, err := transaction.waitForIdentity(ctx, waitForTimestamp)
	if state.err = err; err == nil && issued.timestamp >= state.conflictTimestamp {
		state.earlyIdentity = issued
	}
}
