package commit

// A one-phase commit locks only its secondary keys, which are those outside the range of its primary
// key. It then takes its commit timestamp, and one log entry checks and commits all other keys. If the
// leader refuses that timestamp (package timestampcache), the transaction continues in two phases.

import (
	"context"

	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/rpc/pb"
)

func (attempt *attempt) commitInOnePhase(ctx context.Context) (uint64, error) {
	// The client's cancellation must not turn a determinable outcome into an unknown one.
	ctx, cancel := attempt.Scope.MakeContext(context.WithoutCancel(ctx))
	defer cancel()
	if !attempt.ID.IsZero() {
		attempt.requestApprovals(attempt.ID)
	}
	keyCount, hasSecondaries := attempt.Plan.firstRangeKeyCount, attempt.Plan.protocol == secondariesFirst
	if hasSecondaries {
		if err := attempt.prewritePage(ctx, keyCount, len(attempt.keys), nil); err != nil {
			return 0, operation.ConvertError(err)
		}
	}
	issued, readSequence, err := attempt.takeEarlyTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	if hasSecondaries {
		attempt.committer.spares.addID(spareID{issued, attempt.Scope.Runtime.GetUptime()})
	}
	if err := attempt.sendOnePhaseRequest(ctx, keyCount, issued.GetTimestamp(), readSequence); err != nil {
		return 0, operation.ConvertError(err)
	}
	onePhaseCommitCounter.Inc()
	return issued.GetTimestamp(), nil
}

// sendOnePhaseRequest sends the first keyCount keys.
func (attempt *attempt) sendOnePhaseRequest(ctx context.Context, keyCount int, commitTimestamp, readSequence uint64) error {
	response, _, err := attempt.Scope.KV.SendForFirstKeys(ctx, attempt.keys[:keyCount], func(sentKeys [][]byte) *pb.KVRequest {
		attempt.decidingSendCount++
		request := &pb.PrewriteRequest{
			StartTimestamp: attempt.getStartTimestamp(), PrimaryKey: attempt.keys[0], CommitTimestamp: commitTimestamp,
			ExpiryTimestamp: attempt.committer.makeLockExpiry(commitTimestamp), Mutations: attempt.mutations[:len(sentKeys)],
		}
		if len(sentKeys) < keyCount {
			// The range has split.
			request.CommitTimestamp = 0
		}
		sent := &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: request}, ReadSequence: readSequence, RowLockOwner: attempt.RowLockOwner}
		attempt.addRowLockCheck(sent, 0, len(sentKeys))
		return sent
	})
	if response.GetTransactionStatus().GetState() == pb.TransactionState_TRANSACTION_STATE_COMMITTED {
		attempt.outcome.ReleasedKeys = attempt.keys[:keyCount]
		return nil
	}
	switch pb.GetErrorCode(err) {
	case pb.ErrorCode_ERROR_CODE_STALE_COMMIT_TIMESTAMP:
		return errTimestampRefused
	case pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT:
		// The range has not looked for the transaction, so a duplicate of this request may have committed it.
		return err
	case pb.ErrorCode_ERROR_CODE_INVALID_REQUEST:
	default:
		if err != nil && ctx.Err() != nil && attempt.decidingSendCount > 0 {
			return operation.MakeUnknownOutcomeError(err)
		}
		if err != nil {
			return err
		}
		if err = getPrewriteError(response); err == nil {
			return errTimestampRefused
		}
	}
	// The last request has failed for a reason that is permanent.
	attempt.decidingSendCount--
	return err
}
