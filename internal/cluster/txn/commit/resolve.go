package commit

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// resolvePrimary commits the primary key, or rolls it back if commitTimestamp is 0, and with it the
// following keys of the same range. It returns the actual commit timestamp, which is 0 after a rollback.
func (attempt *attempt) resolvePrimary(ctx context.Context, commitTimestamp uint64) (uint64, error) {
	// The client's cancellation must not turn a determinable outcome into an unknown one.
	ctx, cancel := attempt.Scope.MakeContext(context.WithoutCancel(ctx))
	defer cancel()
	response, keyCount, err := attempt.Scope.KV.SendForFirstKeys(ctx, attempt.keys[attempt.primaryIndex:], func(sentKeys [][]byte) *pb.KVRequest {
		return &pb.KVRequest{Request: &pb.KVRequest_Resolve{Resolve: &pb.ResolveRequest{
			StartTimestamp: attempt.getStartTimestamp(), CommitTimestamp: commitTimestamp, PrimaryKey: sentKeys[0], Keys: sentKeys,
		}}}
	})
	if err != nil {
		return 0, operation.MakeUnknownOutcomeError(err)
	}
	if state := response.TransactionStatus.GetState(); state == pb.TransactionState_TRANSACTION_STATE_PENDING {
		return 0, fmt.Errorf("%w: the primary key has state=%s", operation.ErrOutcomeUnknown, state)
	}
	attempt.minReadTimestamp = response.TransactionStatus.MinReadTimestamp
	clear(attempt.sendCounts[attempt.primaryIndex : attempt.primaryIndex+keyCount])
	return response.TransactionStatus.CommitTimestamp, nil
}

// startCleanup applies the outcome to the remaining locks in the background. If that fails, the
// next reader or the garbage collector does it.
func (attempt *attempt) startCleanup(ctx context.Context, commitTimestamp uint64) {
	committer, startTimestamp := attempt.committer, attempt.getStartTimestamp()
	// A cached outcome lacks minReadTimestamp, without which this client would redo no entry.
	if attempt.minReadTimestamp == 0 || faults.IsDisabled(faults.UncachedForcedOutcome) {
		committer.KV.RecordOutcome(startTimestamp, commitTimestamp)
	}
	var lockedKeys [][]byte
	for index, sendCount := range attempt.sendCounts {
		if sendCount > 0 {
			lockedKeys = append(lockedKeys, attempt.keys[index])
		}
	}
	if len(lockedKeys) == 0 {
		return
	}
	ctx, primaryKey, minReadTimestamp := context.WithoutCancel(ctx), attempt.getPrimaryKey(), attempt.minReadTimestamp
	// A lost rollback would block its keys until they expire, if the primary key was never locked.
	if commitTimestamp != 0 && len(lockedKeys) <= operation.MaxSmallKeyCount && attempt.minReadTimestamp == 0 {
		if faults.Reach(ctx, "txn.before_resolve_secondaries") == nil {
			attempt.recordStagedCommit(ctx, commitTimestamp)
			committer.KV.ResolveKeysLazily(ctx, &pb.ResolveRequest{StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp, Keys: lockedKeys[attempt.stagedKeyCount:]})
		}
		return
	}
	committer.cleanups.addCount(1)
	committer.Runtime.Go(func() {
		defer committer.cleanups.addCount(-1)
		err := faults.Reach(ctx, "txn.before_resolve_secondaries")
		for page := range slices.Chunk(lockedKeys, operation.PageKeyCount) {
			if err != nil {
				break
			}
			pageContext, cancel := committer.Runtime.WithTimeout(ctx, operation.Timeout)
			err = committer.KV.ResolveKeys(pageContext, &pb.ResolveRequest{
				StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp, PrimaryKey: primaryKey, Keys: page, MinReadTimestamp: minReadTimestamp,
			})
			cancel()
		}
		if err != nil {
			slog.Debug("failed to resolve a transaction's locks", "start_timestamp", startTimestamp, "error", err)
		}
	})
}

// WaitForCleanups returns once no lock is being resolved in the background, or ctx has ended.
func (committer *Committer) WaitForCleanups(ctx context.Context) {
	counter := committer.cleanups
	counter.condition.Lock()
	defer counter.condition.Unlock()
	_ = counter.condition.WaitUntil(ctx, func() bool { return counter.count == 0 })
}

// taskCounter tracks background tasks.
type taskCounter struct {
	condition *concurrency.Condition
	count     int
}

func (counter *taskCounter) addCount(delta int) {
	counter.condition.Lock()
	defer counter.condition.Unlock()
	if counter.count += delta; counter.count == 0 {
		counter.condition.Broadcast()
	}
}
