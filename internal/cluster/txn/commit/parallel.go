package commit

// A parallel commit takes its commit timestamp first, and then sends the prewrites of all ranges at once.
// Each leader that has served no read at or above that timestamp stages its locks. If all do, the
// transaction has committed, and otherwise it continues with the second of two phases.
// docs/transactions.md has the argument, and kvclient/recovery.go the part of other transactions.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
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

func (attempt *attempt) commitInParallel(ctx context.Context) (uint64, error) {
	// The client's cancellation must not turn a determinable outcome into an unknown one.
	ctx, cancel := attempt.Scope.MakeContext(context.WithoutCancel(ctx))
	defer cancel()
	issued, readSequence, err := attempt.takeEarlyTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	staged := &staging{commitTimestamp: issued.GetTimestamp(), readSequence: readSequence}
	if err := attempt.stageKeys(ctx, staged); err != nil {
		return 0, operation.ConvertError(err)
	}
	if staged.hasOrdinaryLock.Load() {
		return 0, errTimestampRefused
	}
	// Otherwise the release of the row locks flushes the lazy commit, for which the next writer waits.
	if attempt.stagedKeyCount = attempt.Plan.firstRangeKeyCount; !staged.hasWaiter.Load() {
		attempt.outcome.ReleasedKeys = attempt.keys[:attempt.stagedKeyCount]
	}
	stagedCommitCounter.Inc()
	return staged.commitTimestamp, nil
}

// stageKeys locks all keys, or returns errStagingStalled if that takes too long.
func (attempt *attempt) stageKeys(ctx context.Context, staged *staging) error {
	committer := attempt.committer
	timeout, startUptime := committer.stagingTimeout.getDuration(), committer.Runtime.GetUptime()
	stagingContext, cancel := committer.Runtime.WithTimeout(ctx, max(timeout, stagingRoundTripCount*committer.Oracle.GetMinRoundTrip()))
	defer cancel()
	switch err := attempt.prewritePage(stagingContext, 0, len(attempt.keys), staged); {
	case err == nil:
		committer.stagingTimeout.recordSuccess(committer.Runtime.GetUptime() - startUptime)
		return faults.Reach(ctx, "txn.after_staging")
	case errors.Is(err, errLocksExpired) || errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
		committer.stagingTimeout.recordExpiry(timeout)
		return errStagingStalled
	default:
		return err
	}
}

// stageRequest completes the prewrite of keys[first:end].
func (attempt *attempt) stageRequest(staged *staging, request *pb.KVRequest, first, end int) {
	if first == 0 && end <= attempt.lastRowIndex {
		// The rows' range has split, and a row cannot be redone.
		return
	}
	prewrite := request.GetPrewrite()
	prewrite.IsStaged, prewrite.CommitTimestamp, request.ReadSequence = true, staged.commitTimestamp, staged.readSequence
	if first == 0 {
		prewrite.SecondaryKeys, request.RowLockOwner = attempt.keys[end:], attempt.RowLockOwner
		for index := end; index < len(attempt.keys) && !faults.IsDisabled(faults.CommitRecord); index++ {
			prewrite.SecondaryOperations = append(prewrite.SecondaryOperations, byte(attempt.mutations[index].Operation))
		}
		if !faults.IsDisabled(faults.StagedPrimaryRollback) {
			attempt.decidingSendCount++
		}
	}
}

// recordStaging is given the response for keys[first:end], and its permanent failure, if any.
func (attempt *attempt) recordStaging(staged *staging, response *pb.KVResponse, first, end int, failure error) {
	switch {
	case failure != nil && first == 0 && end > attempt.lastRowIndex:
		attempt.decidingSendCount--
	case len(response.Locks) > 0:
	case response.TransactionStatus.GetStagedTimestamp() == 0:
		staged.hasOrdinaryLock.Store(true)
	case response.IsQueued:
		staged.hasWaiter.Store(true)
	}
}

// recordStagedCommit commits the staged keys of the primary key's range, if any. Until then the rows depend on the other ranges.
func (attempt *attempt) recordStagedCommit(ctx context.Context, commitTimestamp uint64) {
	if attempt.stagedKeyCount == 0 {
		return
	}
	committer := attempt.committer
	request := &pb.ResolveRequest{StartTimestamp: attempt.getStartTimestamp(), CommitTimestamp: commitTimestamp, Keys: attempt.keys[:attempt.stagedKeyCount]}
	ctx, cancel := committer.Runtime.WithTimeout(ctx, operation.Timeout)
	waitUntilDurable := committer.KV.StartDeferredResolve(ctx, request)
	committer.cleanups.addCount(1)
	committer.Runtime.Go(func() {
		defer committer.cleanups.addCount(-1)
		defer cancel()
		if err := waitUntilDurable(); err != nil {
			slog.Debug("failed to commit a transaction's staged rows", "start_timestamp", request.StartTimestamp, "error", err)
		}
	})
}

// makeUnstagedRequest follows the rollback of the primary key under stalledID. The result has the same mutations and a new id.
func (committer *Committer) makeUnstagedRequest(ctx context.Context, request Request, stalledID operation.TransactionID) (_ Request, err error) {
	stalledStagingCounter.Inc()
	ctx, cancel := request.Scope.MakeContext(ctx)
	defer cancel()
	if request.ID, err = request.Scope.WaitForID(ctx, committer.KV.GetTimestamp); err != nil {
		return request, fmt.Errorf("get a start timestamp: %w", err)
	}
	// An abandoned prewrite may still refer to the mutations.
	batch := *request.Batch
	batch.mutations = make([]*pb.Mutation, len(batch.keys))
	for index, sent := range request.mutations {
		mutation := sent.CloneVT()
		if !faults.IsDisabled(faults.RepeatedCommitConflict) {
			mutation.ConflictTimestamp = cmp.Or(sent.ConflictTimestamp, stalledID.GetTimestamp())
		}
		mutation.IgnoresSegment, batch.mutations[index] = sent.IgnoresSegment || sent.ConflictTimestamp == 0, mutation
	}
	request.Batch, request.BeginTime, request.EarlyTimestamp = &batch, committer.Runtime.Now(), TimestampRequest{}
	request.Plan, err = committer.PlanCommit(ctx, &batch, Constraints{HasApprovers: len(request.Approvers) > 0, hasStagingStalled: true})
	return request, err
}
