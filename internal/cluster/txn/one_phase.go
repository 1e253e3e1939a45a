package txn

import (
	"bytes"
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/rpc/pb"
)

// A one-phase commit locks only its secondary keys, which are those outside the range of its primary
// key. It then takes its commit timestamp, and one log entry checks and commits all other keys. If the
// leader refuses that timestamp (package timestampcache), the transaction continues in two phases.

var onePhaseCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_txn_one_phase_attempts_total",
	Help: "One-phase and parallel commits, by whether they committed, were staged, stalled or continued in two phases.",
}, []string{"outcome"})

var stagedCommitCounter, stalledStagingCounter = onePhaseCounter.WithLabelValues("staged"), onePhaseCounter.WithLabelValues("staging_stalled")

var onePhaseCommitCounter, onePhaseFallbackCounter = onePhaseCounter.WithLabelValues("committed"), onePhaseCounter.WithLabelValues("two_phases")

func (commit *committer) needsTwoPhases() bool {
	hasSeveralPages := commit.findPageEnd(0, len(commit.keys)) < len(commit.keys)
	return commit.primaryIndex != 0 || hasSeveralPages || commit.transaction.reads != nil || len(commit.gaps) > 0 || len(commit.order.records) > 0
}

// tryOnePhase returns the commit timestamp, or 0 and no error if the transaction needs two phases.
// The transaction then has its start timestamp.
func (commit *committer) tryOnePhase(ctx context.Context, checkTimestamp func(uint64) error) (uint64, error) {
	transaction := commit.transaction
	// The client's cancellation must not turn a determinable outcome into an unknown one.
	ctx, cancel := transaction.makeOperationContext(context.WithoutCancel(ctx))
	defer cancel()
	if commit.needsTwoPhases() {
		return 0, transaction.confirmSnapshot(ctx)
	}
	keyCount, err := commit.kv.CountFirstKeys(ctx, kvclient.KeyOperation{
		Keys: commit.keys, GetValueBytes: func(index int) int { return len(commit.mutations[index].Value) },
	})
	if err != nil {
		return 0, convertError(err)
	}
	isParallel := keyCount < len(commit.keys) && commit.canStage(keyCount)
	locksFirst := keyCount < len(commit.keys) && !isParallel
	state, err := commit.endSpeculation(ctx, locksFirst)
	if err != nil {
		return 0, err
	}
	if state == nil {
		commit.requestApprovals(transaction.identity.timestamp)
	}
	if locksFirst {
		if err := commit.prewritePage(ctx, keyCount, len(commit.keys)); err != nil {
			return 0, convertError(err)
		}
		commit.unlockedKeyCount = keyCount
	}
	requested, isUsable := state.getEarlyTimestamp(ctx)
	if !isUsable {
		requested = transaction.client.requestCommitTimestamp(ctx, commit.keys[0])
	}
	issued, err := commit.receiveCommitTimestamp(ctx, requested.waitForTimestamp, checkTimestamp)
	if err != nil {
		return 0, err
	}
	if state != nil {
		transaction.setIdentity(issued)
	} else if locksFirst {
		transaction.client.spares.addTimestamp(spareTimestamp{issued, transaction.client.runtime.GetUptime()})
	}
	commitTimestamp, sendRequests := issued.timestamp, commit.sendOnePhaseRequest
	if isParallel {
		sendRequests = commit.stageKeys
	}
	isCommitted, err := sendRequests(ctx, keyCount, commitTimestamp, requested.readSequence)
	switch {
	case err != nil:
		return 0, convertError(err)
	case !isCommitted:
		onePhaseFallbackCounter.Inc()
		return 0, nil
	case isParallel:
		stagedCommitCounter.Inc()
		return commitTimestamp, nil
	default:
		onePhaseCommitCounter.Inc()
		return commitTimestamp, nil
	}
}

// timestampRequest is a request for the timestamp of a commit whose rows are not locked.
type timestampRequest struct {
	// readSequence was known before the request.
	readSequence     uint64
	waitForTimestamp kvclient.TimestampWaiter
}

func (client *Client) requestCommitTimestamp(ctx context.Context, rowKey []byte) timestampRequest {
	readSequence := client.kv.GetReadSequence(rowKey)
	return timestampRequest{readSequence, client.kv.RequestTimestamp(ctx)}
}

// getEarlyTimestamp returns the request that accompanied the read, if its timestamp is above the version that was read.
func (state *speculation) getEarlyTimestamp(ctx context.Context) (_ timestampRequest, isUsable bool) {
	if state == nil || state.earlyTimestamp.waitForTimestamp == nil {
		return timestampRequest{}, false
	}
	timestamp, err := state.earlyTimestamp.waitForTimestamp(ctx)
	return state.earlyTimestamp, err == nil && timestamp >= state.conflictTimestamp
}

// endSpeculation has the prewrite verify a speculative read. It returns nil if the transaction then has its
// start timestamp. Otherwise the commit timestamp serves as both.
func (commit *committer) endSpeculation(ctx context.Context, needsStartTimestamp bool) (*speculation, error) {
	transaction, state := commit.transaction, commit.transaction.speculation
	if state == nil || state.err != nil {
		return nil, transaction.confirmSnapshot(ctx)
	}
	if state.key != nil {
		index, isWritten := slices.BinarySearchFunc(commit.keys, state.key, bytes.Compare)
		// An insert can fail before the read is verified, and its key may depend on that read.
		if !isWritten || slices.ContainsFunc(commit.mutations, (*pb.Mutation).GetIsExpectedAbsent) {
			return nil, transaction.confirmSnapshot(ctx)
		}
		commit.mutations[index].ConflictTimestamp = state.conflictTimestamp
	}
	if transaction.speculation = nil; !needsStartTimestamp && state.earlyIdentity.timestamp == 0 {
		return state, nil
	}
	return nil, transaction.takeStartTimestamp(ctx, state)
}

// sendOnePhaseRequest sends the first keyCount keys. Without an error, false leaves the outcome open.
func (commit *committer) sendOnePhaseRequest(ctx context.Context, keyCount int, commitTimestamp, readSequence uint64) (isCommitted bool, err error) {
	response, _, err := commit.kv.SendForFirstKeys(ctx, commit.keys[:keyCount], func(sentKeys [][]byte) *pb.KVRequest {
		commit.decidingSendCount++
		request := &pb.PrewriteRequest{
			StartTimestamp: commit.transaction.identity.timestamp, PrimaryKey: commit.keys[0], CommitTimestamp: commitTimestamp,
			ExpiryTimestamp: commit.transaction.client.makeLockExpiry(commitTimestamp), Mutations: commit.mutations[:len(sentKeys)],
		}
		if len(sentKeys) < keyCount {
			// The range has split.
			request.CommitTimestamp = 0
		}
		sent := &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: request}, ReadSequence: readSequence, RowLockOwner: commit.transaction.locks.getOwnerID()}
		commit.addRowLockCheck(sent, 0, len(sentKeys))
		return sent
	})
	if response.GetTransactionStatus().GetState() == pb.TransactionState_TRANSACTION_STATE_COMMITTED {
		commit.transaction.recordReleasedRows(commit.keys[:keyCount])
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
		if err != nil && ctx.Err() != nil && commit.decidingSendCount > 0 {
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
	commit.decidingSendCount--
	return false, err
}
