package commit

// A transaction that runs for another process names its commit to that process, and sends no request that can
// commit until it has that process's approval. The other process can then decide the outcome without this one:
// it stops approving, and resolves the last commit that it has approved. See journal/commit-approval.md.

import (
	"context"
	"fmt"

	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Approver requests the approval of a commit without blocking, on any goroutine. waitForApproval returns an error unless it is granted.
type Approver func(id *pb.CommitID) (waitForApproval func(context.Context) error)

// PredictCommitID returns what a transaction with id asks its approvers to approve, if rowKey is its only row. It returns nil if that depends on its other keys.
func PredictCommitID(id operation.TransactionID, rowKey []byte) *pb.CommitID {
	if len(rowKey) > maxPrimaryKeyBytes {
		return nil
	}
	return &pb.CommitID{PrimaryKey: rowKey, StartTimestamp: id.GetTimestamp()}
}

// requestApprovals has no effect after its first call, since a commit that is not staged keeps its start timestamp.
func (attempt *attempt) requestApprovals(id operation.TransactionID) {
	if approvers := attempt.Approvers; len(attempt.approvalWaiters) < len(approvers) {
		commitID := &pb.CommitID{PrimaryKey: attempt.getPrimaryKey(), StartTimestamp: id.GetTimestamp()}
		for _, requestApproval := range approvers {
			attempt.approvalWaiters = append(attempt.approvalWaiters, requestApproval(commitID))
		}
	}
}

func (attempt *attempt) waitForApprovals(ctx context.Context, id operation.TransactionID) (err error) {
	attempt.requestApprovals(id)
	if faults.IsDisabled(faults.CommitApproval) {
		return nil
	}
	for _, waitForApproval := range attempt.approvalWaiters {
		// Every waiter runs, so that one failed commit ends all statements of an unresponsive process.
		if cause := waitForApproval(ctx); cause != nil {
			err = &operation.ConflictError{Reason: "the commit was not approved: " + cause.Error()}
		}
	}
	return err
}

// ResolveCommit rolls an approved commit back unless it has committed. Its error wraps operation.ErrOutcomeUnknown.
func (committer *Committer) ResolveCommit(ctx context.Context, id *pb.CommitID) (isCommitted bool, err error) {
	ctx, cancel := committer.Runtime.WithTimeout(ctx, operation.Timeout)
	defer cancel()
	request := &pb.KVRequest{Request: &pb.KVRequest_Resolve{Resolve: &pb.ResolveRequest{
		StartTimestamp: id.StartTimestamp, PrimaryKey: id.PrimaryKey, Keys: [][]byte{id.PrimaryKey},
	}}}
	if faults.IsDisabled(faults.ApprovedCommitRollback) {
		request.Request = &pb.KVRequest_CheckTransaction{CheckTransaction: &pb.CheckTransactionRequest{PrimaryKey: id.PrimaryKey, StartTimestamp: id.StartTimestamp}}
	}
	response, err := committer.KV.SendForKey(ctx, id.PrimaryKey, request)
	if err != nil {
		return false, operation.MakeUnknownOutcomeError(fmt.Errorf("resolve start_timestamp=%d: %w", id.StartTimestamp, err))
	}
	return response.TransactionStatus.GetCommitTimestamp() != 0, nil
}
