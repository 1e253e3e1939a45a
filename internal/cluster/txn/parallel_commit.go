package txn

import (
	"context"
	"sync/atomic"
	"time"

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
)

// staging is the state of the prewrites of a parallel commit.
type staging struct {
	commitTimestamp, readSequence uint64
	hasOrdinaryLock, hasWaiter    atomic.Bool
}

// EnableStaging lets a test create the staged locks that data of format 3 can hold. It is called before the first
// transaction. Staging saves an indexed write about 1.4 ms, but no product code may enable it: a row is then lost or
// unreadable together with a range of its index (journal/bug-parallel-commit.md).
func (client *Client) EnableStaging() { client.isStagingEnabled = true }

// canStage reports whether the transaction is small, and has all its rows among the keyCount keys of its first range.
func (commit *committer) canStage(keyCount int) bool {
	if !commit.transaction.client.isStagingEnabled {
		return false
	}
	if len(commit.keys) > maxSmallKeyCount || commit.lastRowIndex >= keyCount || commit.kv.HasStalledWithin(stallAvoidanceDuration) {
		return false
	}
	// A lock and its resolve take three times as long to apply as a one-phase commit, and a range applies serially.
	if commit.kv.IsLeaderBusy(commit.keys[0]) {
		return false
	}
	sizeBytes := 0
	for _, key := range commit.keys[1:] {
		sizeBytes += len(key)
	}
	return sizeBytes <= maxSecondaryKeyBytes
}

// stageKeys locks all keys, of which the first keyCount include the rows, and reports whether all locks are staged.
func (commit *committer) stageKeys(ctx context.Context, keyCount int, commitTimestamp, readSequence uint64) (isCommitted bool, err error) {
	state := &staging{commitTimestamp: commitTimestamp, readSequence: readSequence}
	commit.staging = state
	if err = commit.prewritePage(ctx, 0, len(commit.keys)); err == nil {
		err = faults.Reach(ctx, "txn.after_staging")
	}
	if commit.staging, commit.unlockedKeyCount = nil, 0; err != nil || state.hasOrdinaryLock.Load() {
		return false, err
	}
	// Otherwise the release of the row locks flushes the lazy commit, for which the next writer waits.
	if !state.hasWaiter.Load() {
		commit.transaction.locks.forgetRows(commit.keys[:keyCount])
	}
	return true, nil
}

// stageRequest completes the prewrite of keys[first:end].
func (commit *committer) stageRequest(request *pb.KVRequest, first, end int) {
	prewrite := request.GetPrewrite()
	prewrite.IsStaged, prewrite.CommitTimestamp, request.ReadSequence = true, commit.staging.commitTimestamp, commit.staging.readSequence
	if first == 0 {
		prewrite.SecondaryKeys, request.RowLockOwner = commit.keys[end:], commit.transaction.locks.ownerID
		if !faults.IsDisabled(faults.StagedPrimaryRollback) {
			commit.decidingSendCount++
		}
	}
}

// recordStaging is given the response for the keys from first on, and its permanent failure, if any.
func (commit *committer) recordStaging(response *pb.KVResponse, first int, failure error) {
	switch {
	case failure != nil && first == 0:
		commit.decidingSendCount--
	case len(response.Locks) > 0:
	case response.TransactionStatus.GetStagedTimestamp() == 0:
		commit.staging.hasOrdinaryLock.Store(true)
	case response.IsQueued:
		commit.staging.hasWaiter.Store(true)
	}
}
