package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// A parallel commit takes its commit timestamp first, and then sends the prewrites of all ranges at once.
// Each leader that has served no read at or above that timestamp stages its locks. If all do, the
// transaction has committed, and otherwise it continues with the second of two phases.
// docs/transactions.md has the argument, and kvclient/recovery.go the part of other transactions.

const (
	// maxSecondaryKeyBytes bounds the list of keys in the primary lock.
	maxSecondaryKeyBytes = 4 << 10
	// A staged row is unreadable while a range of its entries is unavailable, so no row is staged
	// for stallAvoidanceDuration after a sign of that.
	stallAvoidanceDuration = time.Second
	// For the same reason, a gateway rolls its rows back if staging takes minStagingTimeout and stagingRoundTripCount round trips.
	minStagingTimeout     = 250 * time.Millisecond
	stagingRoundTripCount = 20
	// That timeout grows up to maxStagingTimeout while it expires, because repeating a commit that was merely slow adds load.
	maxStagingTimeout = 2 * time.Second
)

var errStagingStalled = errors.New("the prewrites of a parallel commit have timed out or expired")

// stagingTimeout is safe for concurrent use. The zero value is minStagingTimeout.
type stagingTimeout struct{ excess atomic.Int64 }

func (timeout *stagingTimeout) getDuration() time.Duration {
	return minStagingTimeout + time.Duration(timeout.excess.Load())
}

// recordExpiry doubles the timeout once, however many commits have used the value expired.
func (timeout *stagingTimeout) recordExpiry(expired time.Duration) {
	timeout.excess.CompareAndSwap(int64(expired-minStagingTimeout), int64(min(2*expired, maxStagingTimeout)-minStagingTimeout))
}

// recordSuccess shrinks the timeout after a staging that took under a quarter of it.
func (timeout *stagingTimeout) recordSuccess(duration time.Duration) {
	const shrinkDivisor = 16
	if excess := timeout.excess.Load(); excess > 0 && 4*duration < timeout.getDuration() {
		timeout.excess.CompareAndSwap(excess, max(excess-int64(timeout.getDuration())/shrinkDivisor, 0))
	}
}

// staging is the state of the prewrites of a parallel commit.
type staging struct {
	commitTimestamp, readSequence uint64
	hasOrdinaryLock, hasWaiter    atomic.Bool
}

// canStage reports whether the transaction is small, and has all its rows among the keyCount keys of its first range.
func (commit *committer) canStage(keyCount int) bool {
	if commit.hasStagingStalled || commit.hasRowCopy || !commit.kv.Gate.IsEnabled(clusterversion.ParallelCommits) {
		return false
	}
	// An approver rolls the primary key back without a look at the other locks.
	if len(commit.transaction.approvers) > 0 && !faults.IsDisabled(faults.UnstagedApproval) {
		return false
	}
	if len(commit.keys) > maxSmallKeyCount || commit.lastRowIndex >= keyCount || commit.kv.HasStalledWithin(stallAvoidanceDuration) {
		return false
	}
	// A lock and its resolve take three times as long to apply as a one-phase commit, and a range applies serially.
	if commit.kv.IsLeaderBusy(commit.keys[0]) {
		return false
	}
	// A forced commit could follow a writer of a shared row, which has missed its entries.
	if len(commit.shares) > 0 {
		return false
	}
	// The same holds for a row that it only locks, whose staged lock stops no reader. With a guard it could add a duplicate.
	if slices.ContainsFunc(commit.mutations, isLock) && !faults.IsDisabled(faults.CommitRecord) {
		return false
	}
	sizeBytes := 0
	for _, key := range commit.keys[1:] {
		sizeBytes += len(key)
	}
	return sizeBytes <= maxSecondaryKeyBytes
}

func isLock(mutation *pb.Mutation) bool { return mutation.Operation == pb.Operation_OPERATION_LOCK }

// stageKeys locks all keys, of which the first keyCount include the rows, and reports whether all locks are staged.
func (commit *committer) stageKeys(ctx context.Context, keyCount int, commitTimestamp, readSequence uint64) (isCommitted bool, err error) {
	state := &staging{commitTimestamp: commitTimestamp, readSequence: readSequence}
	commit.staging = state
	client := commit.transaction.client
	timeout, startUptime := client.stagingTimeout.getDuration(), client.runtime.GetUptime()
	stagingContext, cancel := client.runtime.WithTimeout(ctx, max(timeout, stagingRoundTripCount*client.GetMinRoundTrip()))
	defer cancel()
	if err = commit.prewritePage(stagingContext, 0, len(commit.keys)); err == nil {
		client.stagingTimeout.recordSuccess(client.runtime.GetUptime() - startUptime)
		err = faults.Reach(ctx, "txn.after_staging")
	} else if errors.Is(err, errLocksExpired) || errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		client.stagingTimeout.recordExpiry(timeout)
		err = errStagingStalled
	}
	if commit.staging, commit.unlockedKeyCount = nil, 0; err != nil || state.hasOrdinaryLock.Load() {
		return false, err
	}
	// Otherwise the release of the row locks flushes the lazy commit, for which the next writer waits.
	if !state.hasWaiter.Load() {
		commit.transaction.recordReleasedRows(commit.keys[:keyCount])
	}
	commit.stagedKeyCount = keyCount
	return true, nil
}

// recordStagedCommit commits the staged keys of the primary key's range, if any. Until then the rows depend on the other ranges.
func (commit *committer) recordStagedCommit(ctx context.Context, commitTimestamp uint64) {
	if commit.stagedKeyCount == 0 {
		return
	}
	client := commit.transaction.client
	request := &pb.ResolveRequest{StartTimestamp: commit.transaction.identity.timestamp, CommitTimestamp: commitTimestamp, Keys: commit.keys[:commit.stagedKeyCount]}
	ctx, cancel := client.runtime.WithTimeout(ctx, operationTimeout)
	waitUntilDurable := client.kv.StartDeferredResolve(ctx, request)
	client.cleanups.addCount(1)
	client.runtime.Go(func() {
		defer client.cleanups.addCount(-1)
		defer cancel()
		if err := waitUntilDurable(); err != nil {
			slog.Debug("failed to commit a transaction's staged rows", "start_timestamp", request.StartTimestamp, "error", err)
		}
	})
}

// repeatWithoutStaging follows the rollback of the primary key. It commits the same mutations under a new start timestamp.
func (commit *committer) repeatWithoutStaging(ctx context.Context, checkTimestamp func(uint64) error) error {
	transaction := commit.transaction
	stalledStagingCounter.Inc()
	oracleContext, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	issued, err := transaction.waitForIdentity(oracleContext, commit.kv.GetTimestamp)
	if err != nil {
		return fmt.Errorf("get a start timestamp: %w", err)
	}
	for index, sent := range commit.mutations {
		// An abandoned request may still refer to sent.
		mutation := sent.CloneVT()
		if !faults.IsDisabled(faults.RepeatedCommitConflict) {
			mutation.ConflictTimestamp = cmp.Or(sent.ConflictTimestamp, transaction.identity.timestamp)
		}
		mutation.IgnoresSegment, commit.mutations[index] = sent.IgnoresSegment || sent.ConflictTimestamp == 0, mutation
	}
	transaction.advanceIdentity(issued)
	clear(commit.sendCounts)
	commit.hasStagingStalled, commit.decidingSendCount, commit.unlockedKeyCount = true, 0, len(commit.keys)
	return commit.runProtocol(ctx, checkTimestamp)
}

// stageRequest completes the prewrite of keys[first:end].
func (commit *committer) stageRequest(request *pb.KVRequest, first, end int) {
	if first == 0 && end <= commit.lastRowIndex {
		// The rows' range has split, and a row cannot be redone.
		return
	}
	prewrite := request.GetPrewrite()
	prewrite.IsStaged, prewrite.CommitTimestamp, request.ReadSequence = true, commit.staging.commitTimestamp, commit.staging.readSequence
	if first == 0 {
		prewrite.SecondaryKeys, request.RowLockOwner = commit.keys[end:], commit.transaction.locks.getOwnerID()
		for index := end; index < len(commit.keys) && !faults.IsDisabled(faults.CommitRecord); index++ {
			prewrite.SecondaryOperations = append(prewrite.SecondaryOperations, byte(commit.mutations[index].Operation))
		}
		if !faults.IsDisabled(faults.StagedPrimaryRollback) {
			commit.decidingSendCount++
		}
	}
}

// recordStaging is given the response for keys[first:end], and its permanent failure, if any.
func (commit *committer) recordStaging(response *pb.KVResponse, first, end int, failure error) {
	switch {
	case failure != nil && first == 0 && end > commit.lastRowIndex:
		commit.decidingSendCount--
	case len(response.Locks) > 0:
	case response.TransactionStatus.GetStagedTimestamp() == 0:
		commit.staging.hasOrdinaryLock.Store(true)
	case response.IsQueued:
		commit.staging.hasWaiter.Store(true)
	}
}
