package kvclient

import (
	"context"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// unexpiredCheckTimeout limits the check of the secondary keys while the gateway may still record the outcome.
const unexpiredCheckTimeout = 250 * time.Millisecond

// verdict is what the secondary keys of a parallel commit show.
type verdict int

const (
	verdictPending verdict = iota
	verdictDecided
	// verdictIndexDropped means that all keys are staged, except those that can no longer be read.
	verdictIndexDropped
	// verdictUnknown means that a key is unavailable or may have lost its lock.
	verdictUnknown
)

// recoverTransaction decides a parallel commit from its locks, and records the outcome at the primary key,
// whose status is staged. The gateway may have acknowledged the commit if all locks are staged, so a
// rollback needs a key whose lock never can be.
func (client *Client) recoverTransaction(ctx context.Context, lock *pb.Lock, staged *pb.TransactionStatus) (*pb.TransactionStatus, error) {
	found, commitTimestamp, err := client.checkSecondaryKeys(ctx, lock.StartTimestamp, staged)
	request := &pb.ResolveRequest{StartTimestamp: lock.StartTimestamp, CommitTimestamp: commitTimestamp, PrimaryKey: lock.PrimaryKey}
	switch hasOperations := len(staged.SecondaryOperations) > 0; {
	case err != nil || found == verdictDecided || found == verdictIndexDropped && !hasOperations:
	case found == verdictPending || !staged.IsExpired || !hasOperations:
		return staged, nil
	case found == verdictIndexDropped:
		request.MinReadTimestamp, err = client.GetTimestamp(ctx)
	default:
		if request.MinReadTimestamp, err = client.publishForcedCommit(ctx, lock, staged); request.MinReadTimestamp == 0 {
			return staged, err
		}
	}
	if err != nil {
		return staged, err
	}
	response, err := client.SendForKey(ctx, lock.PrimaryKey, makeResolveRequest(request, [][]byte{lock.PrimaryKey}))
	return response.GetTransactionStatus(), err
}

// checkSecondaryKeys returns a commitTimestamp of 0 for a rollback.
func (client *Client) checkSecondaryKeys(ctx context.Context, startTimestamp uint64, staged *pb.TransactionStatus) (_ verdict, commitTimestamp uint64, _ error) {
	found, timeout := verdictDecided, unexpiredCheckTimeout
	if staged.IsExpired {
		timeout = minRangeOutageDuration
	}
	checkContext, cancel := client.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	for _, key := range staged.SecondaryKeys {
		// Without a current timestamp, the request rolls back no lock that exists.
		status, err := client.readStatus(checkContext, &pb.CheckTransactionRequest{
			PrimaryKey: key, StartTimestamp: startTimestamp, IsRollbackIfMissing: staged.IsExpired && !faults.IsDisabled(faults.SecondaryRollback),
		})
		switch {
		case status.GetStagedTimestamp() != 0 || faults.IsDisabled(faults.SecondaryCheck):
		case pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED:
			found = verdictIndexDropped
		case err != nil && checkContext.Err() != nil && ctx.Err() == nil:
			return verdictUnknown, staged.StagedTimestamp, nil
		case err != nil || status.GetState() == pb.TransactionState_TRANSACTION_STATE_PENDING && !staged.IsExpired:
			return verdictPending, 0, err
		case status.GetState() != pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK || len(staged.SecondaryOperations) == 0:
			return verdictDecided, status.GetCommitTimestamp(), nil
		default:
			// After an accepted loss, a missing lock proves nothing.
			if lossTimestamp, err := metakv.ReadLossTimestamp(ctx, client.metadata); err != nil || lossTimestamp > staged.StagedTimestamp {
				return verdictUnknown, staged.StagedTimestamp, err
			}
			return verdictDecided, 0, nil
		}
	}
	return found, staged.StagedTimestamp, nil
}
