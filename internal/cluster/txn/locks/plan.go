package locks

// The first attempt of an autocommit statement on several rows takes no row locks, and its retry takes them before its snapshot.

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// DefaultTimeout is MySQL's default of innodb_lock_wait_timeout.
	DefaultTimeout = 50 * time.Second
	// A statement whose keys differ in each attempt locks spans after this many losses. A small one is cheap to repeat.
	largeSpanLossCount, smallSpanLossCount = 2, 6
	// A statement is the preferred victim of this many deadlocks, since no client notices its retry.
	maxYieldCount = 3
)

// RetryPlan says how to repeat a transaction. The zero value queues for nothing.
type RetryPlan struct {
	// IsGroupable marks a transaction that changes one row, and reads or writes no other. RowKeys then holds that row.
	IsGroupable bool
	RowKeys     [][]byte
	// LockTimeout is the limit of each wait for a row lock. 0 = DefaultTimeout.
	LockTimeout time.Duration
	// sequence orders the queues. It is 0 until the first retry. Later retries keep it, and the next two fields.
	sequence       uint64
	firstTimestamp uint64
	deadlockCount  int
	// locks are taken before the snapshot, unless IsGroupable is set.
	locks retryLocks
	// queuedDuration is the part of LockTimeout that has passed in this client's queue and in the attempt's earlier waits.
	queuedDuration time.Duration
}

// IsRetry is false in a first attempt.
func (plan *RetryPlan) IsRetry() bool { return plan.sequence != 0 }

// HasRetryLocks reports whether the attempt takes row locks before its snapshot.
func (plan *RetryPlan) HasRetryLocks() bool { return plan.locks.lossCount > 0 }

// MakeUngrouped returns a plan that locks the row of a groupable one before its snapshot.
func (plan *RetryPlan) MakeUngrouped() RetryPlan {
	ungrouped := *plan
	if plan.IsGroupable {
		ungrouped.IsGroupable, ungrouped.RowKeys, ungrouped.locks = false, nil, retryLocks{exclusiveKeys: plan.RowKeys, lossCount: 1}
	}
	return ungrouped
}

func (plan *RetryPlan) getLockTimeout() time.Duration {
	return cmp.Or(plan.LockTimeout, DefaultTimeout)
}

func (plan *RetryPlan) makeTimeoutError() error {
	lockWaitCounter.WithLabelValues("timeout").Inc()
	return fmt.Errorf("%w after timeout=%s", ErrTimeout, plan.getLockTimeout())
}

// MakeSharingPlan returns the plan of a retry that also shares sortedKeys.
func (plan *RetryPlan) MakeSharingPlan(sortedKeys [][]byte) RetryPlan {
	next := plan.locks
	next.sharedKeys, next.lossCount = buffer.SortDistinctKeys(slices.Concat(next.sharedKeys, sortedKeys)), max(next.lossCount, 1)
	return RetryPlan{locks: next}
}

// MakeLockingPlan returns the plan of the retry of an attempt that has lost with writes. Its spans
// cover the tables with readKeyspaceIDs, so that no other writer can change what it reads there.
func (plan *RetryPlan) MakeLockingPlan(writes buffer.Writes, readKeyspaceIDs []uint32) RetryPlan {
	next := chooseRetryLocks(plan.locks, writes)
	for _, keyspaceID := range readKeyspaceIDs {
		table := keys.MakeKeyspaceSpan(keyspaceID)
		next.spans = append(slices.DeleteFunc(next.spans, func(span *pb.Span) bool { return table.ContainsKey(span.StartKey) }), table)
	}
	slices.SortFunc(next.spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
	return RetryPlan{locks: next}
}

// retryLocks is what a retry locks. It is immutable.
type retryLocks struct {
	exclusiveKeys, sharedKeys [][]byte
	// spans has one element for each keyspace, which covers the exclusiveKeys of all attempts.
	spans []*pb.Span
	// lossCount counts the attempts that have lost to another writer.
	lossCount int
}

// chooseRetryLocks returns the locks of the retry of an attempt that has lost with writes, although it held previous.
func chooseRetryLocks(previous retryLocks, writes buffer.Writes) retryLocks {
	next := retryLocks{spans: slices.Clone(previous.spans), lossCount: previous.lossCount + 1}
	writes.Ascend(func(buffered buffer.Write) bool {
		if buffered.IsShared {
			next.sharedKeys = append(next.sharedKeys, buffered.Key)
		} else if buffered.IsConflictChecked() {
			next.exclusiveKeys = append(next.exclusiveKeys, buffered.Key)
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
	return next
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
	if lossCount := locks.lossCount + deadlockCount; lossCount < largeSpanLossCount || lossCount < smallSpanLossCount && len(locks.exclusiveKeys) <= operation.MaxSmallKeyCount {
		return append(requests, kvclient.LockRequest{Keys: locks.exclusiveKeys})
	}
	for _, span := range locks.spans {
		requests = append(requests, kvclient.LockRequest{Span: span})
	}
	return requests
}
