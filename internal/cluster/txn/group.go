package txn

import (
	"bytes"
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/commit"
	"rangefill/internal/cluster/txn/locks"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// maxGroupDuration limits how long a group accepts members, from the end of its first one. Only a backlog reaches it.
	// Members run only in this time, so it must not be much shorter than a commit, or the backlog never drains.
	maxGroupDuration = 500 * time.Millisecond
	maxGroupBytes    = 32 << 20
)

// commitGroup merges queued retries of one hot row into one transaction. Its members run one after
// another on the same snapshot or speculative read, each on top of its predecessor's writes, and the
// last one commits them all. No member returns from Commit or Abort before that, so the group is equivalent
// to a serial execution of its members at its commit timestamp.
//
// A member reads only the hot row. Any other key would be older than the writes it has inherited,
// and the two would not form a snapshot. A member may have begun after the snapshot was taken: the
// commit fails if the row has changed since, and its timestamp is taken after the last member joined.
//
// Only the newest member accesses the fields until finished is set.
type commitGroup struct {
	creationTime time.Time
	// predecessor is the member that passed the key last. It does not change until finished is set.
	predecessor *Transaction
	// inherited holds the writes of the earlier members, and checks their timestamp checks.
	inherited buffer.Savepoint
	rowLocks  *locks.Set
	checks    []func(uint64) error
	approvers []commit.Approver

	finished concurrency.Event
	err      error
}

// joinGroup starts a member with its predecessor's writes, and with its snapshot or speculative read.
func (client *Client) joinGroup(group *commitGroup, checkSnapshot func(uint64) error) *Transaction {
	transaction, predecessor := client.newTransaction(), group.predecessor
	transaction.group, transaction.beginTime = group, predecessor.beginTime
	transaction.rowLocks.ReplaceSet(group.rowLocks)
	if !faults.IsDisabled(faults.GroupApproval) {
		transaction.approvers = group.approvers
	}
	if predecessor.speculation == nil {
		transaction.setID(predecessor.id)
	} else {
		state := *predecessor.speculation
		state.checkSnapshot = checkSnapshot
		transaction.lowerBound, transaction.speculation = predecessor.lowerBound, &state
	}
	transaction.RollbackTo(group.inherited)
	return transaction
}

// finishWrites commits writes, or has a later member of the transaction's group commit them, and
// releases the transaction's keys.
func (transaction *Transaction) finishWrites(ctx context.Context, writes buffer.Savepoint, checkTimestamp func(uint64) error) error {
	client, group := transaction.client, transaction.group
	defer transaction.releaseKeys()
	plan := transaction.planRetry(writes.Writes)
	canPass := plan.IsGroupable && len(transaction.rowLocks.Plan.RowKeys) == 1 && bytes.Equal(plan.RowKeys[0], transaction.rowLocks.Plan.RowKeys[0]) && writes.GetSizeBytes() < maxGroupBytes
	if group == nil && canPass {
		group = &commitGroup{creationTime: client.runtime.Now(), finished: client.runtime.NewEvent()}
	}
	if group == nil {
		return transaction.planRetryAfter(transaction.commitWrites(ctx, writes.Writes, checkTimestamp), plan, writes.Writes)
	}
	if group.inherited = writes; checkTimestamp != nil {
		group.checks = append(group.checks, checkTimestamp)
	}
	if canPass && client.runtime.Now().Sub(group.creationTime) < maxGroupDuration && transaction.passGroup(group) {
		transaction.rowLocks.Plan.RowKeys = nil
		transaction.rowLocks.ReplaceSet(nil)
		_ = group.finished.Wait(context.WithoutCancel(ctx))
		return transaction.planRetryAfter(group.getMemberError(plan.RowKeys[0]), plan, writes.Writes)
	}
	if transaction.group == nil {
		// No other transaction has joined.
		return transaction.planRetryAfter(transaction.commitWrites(ctx, writes.Writes, checkTimestamp), plan, writes.Writes)
	}
	// One member's cancellation must not fail the others.
	group.err = transaction.commitWrites(context.WithoutCancel(ctx), writes.Writes, group.checkTimestamp)
	group.finished.Set()
	return transaction.planRetryAfter(group.getMemberError(plan.RowKeys[0]), plan, writes.Writes)
}

// passGroup returns false if no retry waits for the row.
func (transaction *Transaction) passGroup(group *commitGroup) bool {
	requestApproval := transaction.prepareEarlyApproval(group)
	defer requestApproval()
	group.predecessor, group.rowLocks, group.approvers = transaction, transaction.rowLocks.GetSet(), transaction.approvers
	return transaction.client.queues.PassKey(transaction.rowLocks.Plan.RowKeys[0], group)
}

// getMemberError turns a failure into a conflict, even for the member that caused it: what that
// member wrote may depend on inherited writes, which are now never committed.
func (group *commitGroup) getMemberError(rowKey []byte) error {
	if group.err == nil || errors.Is(group.err, ErrOutcomeUnknown) {
		return group.err
	}
	return &ConflictError{Key: rowKey, Reason: "the commit of its group failed: " + group.err.Error()}
}

// leaveGroup finishes a member without its own writes. It returns a *ConflictError unless what the
// member has read was a snapshot and is committed.
func (transaction *Transaction) leaveGroup() error {
	plan, rowKey := transaction.rowLocks.Plan, transaction.rowLocks.Plan.RowKeys[0]
	if !transaction.hasReadNoOtherKey(rowKey) {
		plan = plan.MakeUngrouped()
	}
	// This member's approver would take the group's commit for its own.
	if !faults.IsDisabled(faults.ApprovalWithdrawal) {
		transaction.approvers = transaction.group.approvers
	}
	err := transaction.finishWrites(context.Background(), transaction.group.inherited, nil)
	if err == nil && plan.IsGroupable {
		return nil
	}
	transaction.rowLocks.NextPlan = plan
	return &ConflictError{Key: rowKey, Reason: "the transaction read uncommitted writes of its group"}
}

// hasReadNoOtherKey reports whether the transaction has read no key other than key.
func (transaction *Transaction) hasReadNoOtherKey(key []byte) bool {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	return !transaction.hasOtherReads && (transaction.readKey == nil || bytes.Equal(transaction.readKey, key))
}

func (group *commitGroup) checkTimestamp(commitTimestamp uint64) error {
	for _, check := range group.checks {
		if err := check(commitTimestamp); err != nil {
			return err
		}
	}
	return nil
}

// RequireApproval precedes Commit. The commit of a group needs the approval of every member whose writes it has.
func (transaction *Transaction) RequireApproval(approver commit.Approver) {
	transaction.approvers = append(transaction.approvers, approver)
}

// prepareEarlyApproval lets a member of group request its own approval while later members run. It must then call requestEarly.
func (transaction *Transaction) prepareEarlyApproval(group *commitGroup) (requestEarly func()) {
	state, last := transaction.speculation, len(transaction.approvers)-1
	if state == nil || state.earlyID.IsZero() || last != len(group.approvers) {
		return func() {}
	}
	// An approval repeats only the start timestamp, so the primary key must be final.
	expectedID := commit.PredictCommitID(state.earlyID, transaction.rowLocks.Plan.RowKeys[0])
	if expectedID == nil {
		return func() {}
	}
	requestApproval, isRequested := transaction.approvers[last], transaction.client.runtime.NewEvent()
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
