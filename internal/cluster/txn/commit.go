package txn

import (
	"cmp"
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/commit"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/platform/faults"
)

var commitCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_txn_commits_total",
	Help: "Commits of transactions with writes, by outcome.",
}, []string{"outcome"})

// Commit makes the writes durable and finishes the transaction, whatever it returns. Once all locks
// are held it calls checkTimestamp, if not nil, whose error aborts the commit and is returned.
//
// It returns a *ConflictError, a *KeyExistsError, an error that wraps ErrOutcomeUnknown, or another
// error. Only after ErrOutcomeUnknown may the transaction be committed.
func (transaction *Transaction) Commit(ctx context.Context, checkTimestamp func(commitTimestamp uint64) error) error {
	writes, wasRunning := transaction.markFinished()
	if !wasRunning {
		return ErrFinished
	}
	defer transaction.releaseSnapshot()
	if transaction.group != nil && !transaction.hasReadNoOtherKey(transaction.rowLocks.Plan.RowKeys[0]) {
		return transaction.leaveGroup()
	}
	if writes.GetSizeBytes() == 0 {
		// Statements that match no row must not wait for each other's snapshots.
		transaction.releaseKeys()
		return transaction.validateWithoutWrites(ctx)
	}
	queuedRowKeys := transaction.rowLocks.Plan.RowKeys
	err := transaction.finishWrites(ctx, writes, checkTimestamp)
	commitCounter.WithLabelValues(getOutcomeLabel(err)).Inc()
	if state, client := transaction.interactive, transaction.client; state != nil {
		client.starved.RecordOutcome(&transaction.latestReads, err, state.beginUptime, client.runtime.GetUptime())
	}
	if err == nil && len(queuedRowKeys) > 0 {
		transaction.client.queues.GetHotRows().RecordProgress(queuedRowKeys[0])
	}
	return err
}

// commitWrites validates what it can without locks, and then commits.
func (transaction *Transaction) commitWrites(ctx context.Context, writes buffer.Writes, checkTimestamp func(uint64) error) error {
	validator, err := transaction.finishReads(ctx, writes)
	if err != nil {
		return err
	}
	request := commit.Request{Scope: &transaction.scope, RowLockOwner: transaction.rowLocks.GetOwnerID(), Approvers: transaction.approvers, CheckTimestamp: checkTimestamp}
	if validator != nil {
		request.ValidateReads = validator.Validate
	}
	if err = transaction.completeRequest(ctx, &request, writes); err == nil {
		var outcome commit.Outcome
		outcome, err = transaction.client.committer.Commit(ctx, request)
		if transaction.id = cmp.Or(transaction.id, outcome.ID); outcome.ID != transaction.id {
			transaction.advanceID(outcome.ID)
		}
		transaction.commitTimestamp = outcome.CommitTimestamp
		transaction.rowLocks.RecordReleasedRows(outcome.ReleasedKeys)
	}
	if transaction.id.IsZero() && faults.IsDisabled(faults.TransactionIdentity) {
		transaction.client.kv.RecordOutcome(transaction.lowerBound, 0)
	}
	return err
}

// finishReads ends the last statement. It returns nil if no read needs a validation at the commit timestamp.
func (transaction *Transaction) finishReads(ctx context.Context, writes buffer.Writes) (*isolation.Validator, error) {
	reads := &transaction.latestReads
	if reads.FinishStatement(transaction.GetStartTimestamp(), writes); !reads.IsEmpty() && transaction.speculation != nil {
		// A speculative read that writes does not cover needs a timestamp to be compared with.
		err := transaction.confirmSnapshot(ctx)
		if reads.SetTimestamp(transaction.GetStartTimestamp()); err != nil {
			return nil, err
		}
	}
	reader := transaction.makeReader()
	commonTimestamp, err := reads.FindCommonTimestamp(ctx, reader, writes)
	if state := transaction.interactive; err == nil && state != nil {
		// A row that was read may have left its key after a timestamp that later statements have kept.
		latestReader := isolation.Reader{Scope: reader.Scope, Timestamp: max(reader.Timestamp, state.checkedTimestamp)}
		err = state.snapshotRows.CheckOverwrittenRows(ctx, latestReader, writes)
	}
	if err != nil {
		return nil, err
	}
	return isolation.NewValidator(reader, writes, reads, transaction.readSet, commonTimestamp), nil
}

// completeRequest adds the batch of writes, its protocol, and the id that this requires.
func (transaction *Transaction) completeRequest(ctx context.Context, request *commit.Request, writes buffer.Writes) (err error) {
	committer := transaction.client.committer
	if request.Batch, err = committer.NewBatch(writes, transaction.GetStartTimestamp()); err != nil {
		return err
	}
	ctx, cancel := transaction.scope.MakeContext(context.WithoutCancel(ctx))
	defer cancel()
	constraints := commit.Constraints{ValidatesReads: request.ValidateReads != nil, HasApprovers: len(request.Approvers) > 0}
	if request.Plan, err = committer.PlanCommit(ctx, request.Batch, constraints); err != nil {
		return err
	}
	request.EarlyTimestamp, err = transaction.endSpeculation(ctx, request.Batch, request.Plan)
	request.ID, request.IsIDSpare, request.BeginTime = transaction.id, transaction.isIDSpare, transaction.beginTime
	return err
}

// validateWithoutWrites is the commit of a transaction that has buffered nothing.
func (transaction *Transaction) validateWithoutWrites(ctx context.Context) error {
	if reads := &transaction.latestReads; transaction.interactive != nil && !reads.IsEmpty() {
		// Like a plain read, a transaction without an effect needs only to have seen one snapshot.
		reads.FinishStatement(transaction.GetStartTimestamp(), buffer.Writes{})
		_, err := reads.FindCommonTimestamp(ctx, transaction.makeReader(), buffer.Writes{})
		return err
	}
	if transaction.readSet == nil || !transaction.readSet.IsAlwaysValidated {
		return transaction.confirmReads(ctx)
	}
	return transaction.AdvanceSnapshot(ctx, func(uint64) error { return nil })
}

// GetCommitTimestamp follows a successful Commit. It returns 0 without writes, or if a group has committed them.
// After a lost response, it can precede the last timestamp that Commit has checked.
func (transaction *Transaction) GetCommitTimestamp() uint64 { return transaction.commitTimestamp }

func getOutcomeLabel(err error) string {
	switch {
	case err == nil:
		return "committed"
	case IsRetryable(err):
		return "conflict"
	case errors.Is(err, ErrOutcomeUnknown):
		return "unknown"
	default:
		return "aborted"
	}
}
