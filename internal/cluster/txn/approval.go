package txn

// A transaction that runs for another process names its commit to that process, and sends no request that can
// commit until it has that process's approval. The other process can then decide the outcome without this one:
// it stops approving, and resolves the last commit that it has approved. See journal/commit-approval.md.

import (
	"cmp"
	"context"
	"fmt"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Approver requests the approval of a commit without blocking, on any goroutine. waitForApproval returns an error unless it is granted.
type Approver func(id *pb.CommitID) (waitForApproval func(context.Context) error)

// RequireApproval precedes Commit. The commit of a group needs the approval of every member whose writes it has.
func (transaction *Transaction) RequireApproval(approver Approver) {
	transaction.approvers = append(transaction.approvers, approver)
}

// prepareEarlyApproval lets a member of group request its own approval while later members run. It must then call requestEarly.
func (transaction *Transaction) prepareEarlyApproval(group *commitGroup) (requestEarly func()) {
	state, last := transaction.speculation, len(transaction.approvers)-1
	// An approval repeats only the start timestamp, so the primary key must be final.
	if state == nil || state.earlyIdentity.timestamp == 0 || last != len(group.approvers) || len(transaction.retry.RowKeys[0]) > maxPrimaryKeyBytes {
		return func() {}
	}
	requestApproval, isRequested := transaction.approvers[last], transaction.client.runtime.NewEvent()
	expectedID := &pb.CommitID{PrimaryKey: transaction.retry.RowKeys[0], StartTimestamp: state.earlyIdentity.timestamp}
	var waitForApproval func(context.Context) error
	transaction.approvers[last] = func(id *pb.CommitID) func(context.Context) error {
		if _ = isRequested.Wait(context.Background()); id.EqualVT(expectedID) || faults.IsDisabled(faults.EarlyApprovalCheck) {
			return waitForApproval
		}
		// A later member has taken a snapshot.
		return requestApproval(id)
	}
	return func() {
		waitForApproval = requestApproval(expectedID)
		isRequested.Set()
	}
}

// requestApprovals has no effect after its first call, since a commit that is not staged keeps its start timestamp.
func (commit *committer) requestApprovals(startTimestamp uint64) {
	if approvers := commit.transaction.approvers; len(commit.approvalWaiters) < len(approvers) {
		id := &pb.CommitID{PrimaryKey: commit.keys[commit.primaryIndex], StartTimestamp: startTimestamp}
		for _, requestApproval := range approvers {
			commit.approvalWaiters = append(commit.approvalWaiters, requestApproval(id))
		}
	}
}

// waitForApprovals is given the commit timestamp, which is also the start timestamp of a transaction that has none.
func (commit *committer) waitForApprovals(ctx context.Context, issued identity) (err error) {
	commit.requestApprovals(cmp.Or(commit.transaction.identity, issued).timestamp)
	if faults.IsDisabled(faults.CommitApproval) {
		return nil
	}
	for _, waitForApproval := range commit.approvalWaiters {
		// Every waiter runs, so that one failed commit ends all statements of an unresponsive process.
		if cause := waitForApproval(ctx); cause != nil {
			err = &ConflictError{Reason: "the commit was not approved: " + cause.Error()}
		}
	}
	return err
}

// ResolveCommit rolls an approved commit back unless it has committed. Its error wraps ErrOutcomeUnknown.
func (client *Client) ResolveCommit(ctx context.Context, id *pb.CommitID) (isCommitted bool, err error) {
	ctx, cancel := client.runtime.WithTimeout(ctx, operationTimeout)
	defer cancel()
	request := &pb.KVRequest{Request: &pb.KVRequest_Resolve{Resolve: &pb.ResolveRequest{
		StartTimestamp: id.StartTimestamp, PrimaryKey: id.PrimaryKey, Keys: [][]byte{id.PrimaryKey},
	}}}
	if faults.IsDisabled(faults.ApprovedCommitRollback) {
		request.Request = &pb.KVRequest_CheckTransaction{CheckTransaction: &pb.CheckTransactionRequest{PrimaryKey: id.PrimaryKey, StartTimestamp: id.StartTimestamp}}
	}
	response, err := client.kv.SendForKey(ctx, id.PrimaryKey, request)
	if err != nil {
		return false, makeUnknownOutcomeError(fmt.Errorf("resolve start_timestamp=%d: %w", id.StartTimestamp, err))
	}
	return response.TransactionStatus.GetCommitTimestamp() != 0, nil
}
