package txn

// A transaction of one page locks only its secondary keys, which are those outside the range of its primary
// key. It then takes its commit timestamp, and one log entry checks and commits all other keys. If the
// leader refuses that timestamp (package timestampcache), the transaction continues in two phases.

import (
	"bytes"
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

var onePhaseCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_txn_one_phase_attempts_total",
	Help: "One-phase commit requests, by whether they committed or the transaction continued in two phases.",
}, []string{"outcome"})

var onePhaseCommitCounter, onePhaseFallbackCounter = onePhaseCounter.WithLabelValues("committed"), onePhaseCounter.WithLabelValues("two_phases")

// tryOnePhase returns the commit timestamp, or 0 and no error if the transaction needs two phases.
// The transaction then has its start timestamp.
func (commit *committer) tryOnePhase(ctx context.Context, checkTimestamp func(uint64) error) (uint64, error) {
	transaction := commit.transaction
	// The client's cancellation must not turn a determinable outcome into an unknown one.
	ctx, cancel := transaction.client.runtime.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
	defer cancel()
	if commit.primaryIndex != 0 || len(commit.keys) > pageKeyCount || transaction.reads != nil {
		return 0, transaction.confirmSnapshot(ctx)
	}
	keyCount, err := commit.kv.CountFirstKeys(ctx, kvclient.KeyOperation{
		Keys: commit.keys, GetValueBytes: func(index int) int { return len(commit.mutations[index].Value) },
	})
	if err != nil {
		return 0, convertError(err)
	}
	hasSecondaryKeys := keyCount < len(commit.keys)
	hasStartTimestamp, err := commit.endSpeculation(ctx, hasSecondaryKeys)
	if err != nil {
		return 0, err
	}
	if hasSecondaryKeys {
		if err := commit.prewritePage(ctx, keyCount, len(commit.keys)); err != nil {
			return 0, convertError(err)
		}
		commit.unlockedKeyCount = keyCount
	}
	readSequence := commit.kv.GetReadSequence(commit.keys[0])
	issued, err := commit.issueCommitTimestamp(ctx, checkTimestamp)
	if err != nil {
		return 0, err
	}
	if !hasStartTimestamp {
		transaction.setIdentity(issued)
	} else if hasSecondaryKeys {
		defer transaction.client.addSpareIdentity(issued)
	}
	commitTimestamp := issued.timestamp
	isCommitted, err := commit.sendOnePhaseRequest(ctx, keyCount, commitTimestamp, readSequence)
	switch {
	case err != nil:
		return 0, convertError(err)
	case !isCommitted:
		onePhaseFallbackCounter.Inc()
		return 0, nil
	default:
		onePhaseCommitCounter.Inc()
		transaction.locks.forgetRows(commit.keys[:keyCount])
		return commitTimestamp, nil
	}
}

// endSpeculation has the prewrite verify a speculative read. If no lock needs a start timestamp
// earlier, it returns false, and the commit timestamp serves as both.
func (commit *committer) endSpeculation(ctx context.Context, hasSecondaryKeys bool) (hasStartTimestamp bool, err error) {
	transaction, state := commit.transaction, commit.transaction.speculation
	if state == nil || state.err != nil {
		return true, transaction.confirmSnapshot(ctx)
	}
	if state.key != nil {
		index, isWritten := slices.BinarySearchFunc(commit.keys, state.key, bytes.Compare)
		// An insert can fail before the read is verified, and its key may depend on that read.
		if !isWritten || slices.ContainsFunc(commit.mutations, (*pb.Mutation).GetIsExpectedAbsent) {
			return true, transaction.confirmSnapshot(ctx)
		}
		commit.mutations[index].ConflictTimestamp = state.conflictTimestamp
	}
	transaction.speculation = nil
	if !hasSecondaryKeys {
		return false, nil
	}
	if len(commit.keys) <= maxSmallKeyCount {
		if spare, isFound := transaction.client.takeSpareIdentity(state.conflictTimestamp); isFound {
			commit.hasSpareTimestamp = true
			transaction.setIdentity(spare)
			return true, nil
		}
	}
	if err := transaction.takeSnapshot(ctx); err != nil {
		return false, err
	}
	return true, state.checkSnapshot(transaction.identity.timestamp)
}

// sendOnePhaseRequest sends the first keyCount keys. Without an error, false leaves the outcome open.
func (commit *committer) sendOnePhaseRequest(ctx context.Context, keyCount int, commitTimestamp, readSequence uint64) (isCommitted bool, err error) {
	response, _, err := commit.kv.SendForFirstKeys(ctx, commit.keys[:keyCount], func(sentKeys [][]byte) *pb.KVRequest {
		commit.onePhaseSendCount++
		request := &pb.PrewriteRequest{
			StartTimestamp: commit.transaction.identity.timestamp, PrimaryKey: commit.keys[0], CommitTimestamp: commitTimestamp,
			ExpiryTimestamp: keys.AddDuration(commitTimestamp, lockTTL), Mutations: commit.mutations[:len(sentKeys)],
		}
		if len(sentKeys) < keyCount {
			// The range has split.
			request.CommitTimestamp = 0
		}
		return &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: request}, RowLockOwner: commit.transaction.locks.ownerID, ReadSequence: readSequence}
	})
	if response.GetTransactionStatus().GetState() == pb.TransactionState_TRANSACTION_STATE_COMMITTED {
		return true, nil
	}
	switch pb.GetErrorCode(err) {
	case pb.ErrorCode_ERROR_CODE_STALE_COMMIT_TIMESTAMP:
		return false, nil
	case pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT:
		// The range has not looked for the transaction, so a duplicate of this request may have committed it.
		return false, err
	case pb.ErrorCode_ERROR_CODE_INVALID_REQUEST:
	default:
		if err != nil && ctx.Err() != nil && commit.onePhaseSendCount > 0 {
			return false, makeUnknownOutcomeError(err)
		}
		if err != nil {
			return false, err
		}
		if err = getPrewriteError(response); err == nil {
			return false, nil
		}
	}
	// The last request has failed for a reason that is permanent.
	commit.onePhaseSendCount--
	return false, err
}
