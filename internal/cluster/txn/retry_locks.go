package txn

// The first attempt of an autocommit statement on several rows takes no row locks, and its retry takes them before its snapshot.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/google/btree"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// A statement whose keys differ in each attempt locks spans after this many losses. A small one is cheap to repeat.
	largeSpanLossCount, smallSpanLossCount = 2, 6
	// A statement is the preferred victim of this many deadlocks, since no client notices its retry.
	maxYieldCount = 3
)

// retryLocks is what a retry locks. It is immutable.
type retryLocks struct {
	exclusiveKeys, sharedKeys [][]byte
	// spans has one element for each keyspace, which covers the exclusiveKeys of all attempts.
	spans []*pb.Span
	// lossCount counts the attempts that have lost to another writer.
	lossCount int
}

// chooseRetryLocks returns the locks of the retry of an attempt that has lost with writes, although it held previous.
func chooseRetryLocks(previous retryLocks, writes *btree.BTreeG[write], canShare bool) retryLocks {
	next := retryLocks{spans: slices.Clone(previous.spans), lossCount: previous.lossCount + 1}
	writes.Ascend(func(buffered write) bool {
		if buffered.isShared && canShare {
			next.sharedKeys = append(next.sharedKeys, buffered.key)
		} else if buffered.isConflictChecked() {
			next.exclusiveKeys = append(next.exclusiveKeys, buffered.key)
		}
		return true
	})
	for remainingKeys := next.exclusiveKeys; len(remainingKeys) > 0; {
		keyspace := keys.MakeKeyspaceSpan(keys.GetKeyspaceID(remainingKeys[0]))
		keyCount, _ := slices.BinarySearchFunc(remainingKeys, keyspace.EndKey, bytes.Compare)
		span := &pb.Span{StartKey: remainingKeys[0], EndKey: keys.MakeSuccessor(remainingKeys[keyCount-1])}
		if index := slices.IndexFunc(next.spans, func(earlier *pb.Span) bool { return keyspace.ContainsKey(earlier.StartKey) }); index < 0 {
			next.spans = append(next.spans, span)
		} else {
			next.spans[index] = widenSpan(next.spans[index], span, keyspace)
		}
		remainingKeys = remainingKeys[keyCount:]
	}
	slices.SortFunc(next.spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
	return next
}

// addReadTables makes the spans cover the tables of records, so that no other writer can change their results.
func (locks *retryLocks) addReadTables(records []*ReadRecord) {
	for _, record := range records {
		table := keys.MakeKeyspaceSpan(record.TableKeyspaceID)
		locks.spans = append(slices.DeleteFunc(locks.spans, func(span *pb.Span) bool { return table.ContainsKey(span.StartKey) }), table)
	}
	slices.SortFunc(locks.spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
}

// widenSpan extends earlier to the bound of keyspace on each side on which written exceeds it, since the next attempt would exceed written too.
func widenSpan(earlier, written, keyspace *pb.Span) *pb.Span {
	widened := &pb.Span{StartKey: earlier.StartKey, EndKey: earlier.EndKey}
	if bytes.Compare(written.StartKey, earlier.StartKey) < 0 {
		widened.StartKey = keyspace.StartKey
	}
	if bytes.Compare(written.EndKey, earlier.EndKey) > 0 {
		widened.EndKey = keyspace.EndKey
	}
	return widened
}

// listRequests takes the number of deadlocks that the statement has lost. A span is granted at once, and so meets fewer than its keys do.
func (locks retryLocks) listRequests(deadlockCount int) []kvclient.LockRequest {
	requests := []kvclient.LockRequest{{Keys: locks.sharedKeys, Mode: pb.LockMode_LOCK_MODE_SHARED}}
	if lossCount := locks.lossCount + deadlockCount; lossCount < largeSpanLossCount || lossCount < smallSpanLossCount && len(locks.exclusiveKeys) <= maxSmallKeyCount {
		return append(requests, kvclient.LockRequest{Keys: locks.exclusiveKeys})
	}
	for _, span := range locks.spans {
		requests = append(requests, kvclient.LockRequest{Span: span})
	}
	return requests
}

// acquireRetryLocks starts again after a deadlock.
func (transaction *Transaction) acquireRetryLocks(ctx context.Context) error {
	for plan := &transaction.retry; ; plan.deadlockCount++ {
		var err error
		for _, request := range plan.locks.listRequests(plan.deadlockCount) {
			if err == nil && !request.IsEmpty() {
				_, err = transaction.acquireLocks(ctx, request)
			}
		}
		if !errors.Is(err, ErrDeadlock) {
			return err
		}
		transaction.unlockRows()
	}
}

// getDeadlockWeight returns pb.LockWaiter.Weight. As in InnoDB, the smaller transaction is the victim.
func (transaction *Transaction) getDeadlockWeight() uint64 {
	switch {
	case transaction.retry.deadlockCount >= maxYieldCount, transaction.locks != nil && len(transaction.locks.tableKeyspaceIDs) > 0:
		return math.MaxUint64
	case transaction.isRetryable || transaction.retry.locks.lossCount > 0:
		return 0
	case transaction.locks == nil:
		return 1
	default:
		return 1 + uint64(len(transaction.locks.rows))
	}
}

// getFirstTimestamp returns a timestamp of the first statement, or of a statement's first attempt.
func (transaction *Transaction) getFirstTimestamp() uint64 {
	return cmp.Or(transaction.retry.firstTimestamp, transaction.identity.timestamp, uint64(transaction.lowerBound))
}

// makeOperationContext returns the context of a read or a commit phase. An outage of one of its ranges releases the row locks of a retry.
func (transaction *Transaction) makeOperationContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if transaction.retry.locks.lossCount > 0 {
		ctx = kvclient.WithOutageHandler(ctx, transaction.handleOutage)
	}
	return transaction.client.runtime.WithTimeout(ctx, operationTimeout)
}
