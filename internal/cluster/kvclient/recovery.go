package kvclient

import (
	"context"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// recoverTransaction decides a parallel commit from its locks, and records the outcome at the primary key,
// whose status is staged. The gateway may have acknowledged the commit if all locks are staged, so a
// rollback needs a key whose lock never can be.
func (client *Client) recoverTransaction(ctx context.Context, lock *pb.Lock, staged *pb.TransactionStatus) (*pb.TransactionStatus, error) {
	commitTimestamp := staged.StagedTimestamp
	for _, key := range staged.SecondaryKeys {
		// Without a current timestamp, the request rolls back no lock that exists.
		status, err := client.readStatus(ctx, &pb.CheckTransactionRequest{
			PrimaryKey: key, StartTimestamp: lock.StartTimestamp, IsRollbackIfMissing: staged.IsExpired && !faults.IsDisabled(faults.SecondaryRollback),
		})
		// The key of a dropped index may have been staged, and no longer matters if it was not.
		if status.GetStagedTimestamp() != 0 || pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED || faults.IsDisabled(faults.SecondaryCheck) {
			continue
		}
		if err != nil || status.GetState() == pb.TransactionState_TRANSACTION_STATE_PENDING && !staged.IsExpired {
			return staged, err
		}
		commitTimestamp = status.GetCommitTimestamp()
		break
	}
	response, err := client.SendForKey(ctx, lock.PrimaryKey, makeResolveRequest(
		&pb.ResolveRequest{StartTimestamp: lock.StartTimestamp, CommitTimestamp: commitTimestamp, PrimaryKey: lock.PrimaryKey}, [][]byte{lock.PrimaryKey}))
	return response.GetTransactionStatus(), err
}
