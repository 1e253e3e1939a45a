// Package commit makes a batch of mutations durable. PlanCommit chooses a protocol, and Commit runs it. Neither knows what
// the transaction has read. The primary key here is the key that records the outcome, not that of SQL. See docs/transactions.md.
//
// Invariants:
//   - A transaction is committed if its primary key, always in a table, is committed. A parallel
//     commit is also committed once all its keys are staged.
//   - Each key is locked before the commit timestamp is taken, or its leader confirms that no read has passed that timestamp.
//   - A start timestamp names at most one commit, and no outcome is recorded without one.
//   - A prewrite waits only for older transactions, and for no row lock.
//   - Commit returns an error other than operation.ErrOutcomeUnknown only if the transaction can never commit.
package commit

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/concurrency"
)

// Request describes a commit. Nothing modifies it.
type Request struct {
	*Batch
	// Plan is the result of PlanCommit for Batch.
	Plan  Plan
	Scope *operation.Scope
	// ID may be zero unless Plan.NeedsID. The commit timestamp then serves as both. IsIDSpare marks one of TakeSpareID.
	ID        operation.TransactionID
	IsIDSpare bool
	// BeginTime is about that of the request for ID.
	BeginTime time.Time
	// EarlyTimestamp, unless zero, replaces the first request for a commit timestamp. It requires a zero ID.
	EarlyTimestamp TimestampRequest
	// RowLockOwner is 0 without row locks.
	RowLockOwner uint64
	Approvers    []Approver
	// CheckTimestamp, unless nil, is called with each candidate for the commit timestamp. Its error aborts the commit.
	CheckTimestamp func(commitTimestamp uint64) error
	// ValidateReads is the same, but runs while all keys are locked. It may return operation.ErrTimestampRejected a bounded number of times.
	ValidateReads func(ctx context.Context, commitTimestamp uint64) error
}

// Outcome is valid whatever the error of Commit.
type Outcome struct {
	// ID is that of the last attempt. It is zero if no write was sent.
	ID operation.TransactionID
	// CommitTimestamp is 0 unless keys are known to be committed. After a lost response, it can precede the last checked timestamp.
	CommitTimestamp uint64
	// ReleasedKeys are those whose row locks their leader has released.
	ReleasedKeys [][]byte
}

// Committer commits the transactions of one client. It is safe for concurrent use.
type Committer struct {
	*operation.Environment
	links *gc.LinkRecorder
	// cleanups counts the asynchronous commits and rollbacks of secondary keys.
	cleanups       *taskCounter
	spares         spareIDs
	stagingTimeout stagingTimeout
}

// NewCommitter returns a committer. Its owner calls ExtendLocks in each operation.MaintenanceInterval.
func NewCommitter(environment *operation.Environment, metadata metakv.Store) *Committer {
	runtime := environment.Runtime
	return &Committer{Environment: environment, links: gc.NewLinkRecorder(runtime, metadata), cleanups: &taskCounter{condition: concurrency.NewCondition(runtime)}}
}

// Commit returns an *operation.ConflictError, an *operation.KeyExistsError, an error that wraps operation.ErrOutcomeUnknown, or another error.
func (committer *Committer) Commit(ctx context.Context, request Request) (Outcome, error) {
	outcome, err := committer.runAttempt(ctx, request)
	if !errors.Is(err, errStagingStalled) {
		return outcome, err
	}
	if request, err = committer.makeUnstagedRequest(ctx, request, outcome.ID); err != nil {
		return outcome, err
	}
	return committer.runAttempt(ctx, request)
}

// attempt is the state of the requests that are sent under one start timestamp.
type attempt struct {
	Request
	committer *Committer
	outcome   Outcome
	// primaryLock is set together with outcome.ID.
	primaryLock operation.PrimaryLock
	// sendCounts counts, by key, the prewrites that may have locked it.
	sendCounts []int32
	// decidingSendCount counts the one-phase requests, and the staged ones of the primary key, that may have succeeded.
	decidingSendCount int
	// approvalWaiters is filled by requestApprovals.
	approvalWaiters []func(context.Context) error
	// stagedKeyCount is the number of keys in the primary key's range, once all locks are staged.
	stagedKeyCount int
	// minReadTimestamp is that of the primary key's final status.
	minReadTimestamp uint64
}

func (committer *Committer) runAttempt(ctx context.Context, request Request) (Outcome, error) {
	attempt := &attempt{Request: request, committer: committer, sendCounts: make([]int32, len(request.keys))}
	if attempt.outcome.ID = request.ID; request.Plan.protocol == sharesOnly {
		_, err := attempt.takeValidatedTimestamp(ctx)
		return attempt.outcome, err
	}
	attempt.setID(request.ID)
	defer request.Scope.ExtendedLock.Store(nil)
	commitTimestamp, err := attempt.runProtocol(ctx)
	if err != nil && attempt.decidingSendCount > 0 && !errors.Is(err, operation.ErrOutcomeUnknown) {
		// Only a rollback of the primary key excludes that an earlier request has committed, or still will.
		var resolveErr error
		if commitTimestamp, resolveErr = attempt.resolvePrimary(ctx, 0); commitTimestamp != 0 || resolveErr != nil {
			err = resolveErr
		}
	}
	if !errors.Is(err, operation.ErrOutcomeUnknown) && !attempt.outcome.ID.IsZero() {
		attempt.outcome.CommitTimestamp = commitTimestamp
		attempt.startCleanup(ctx, commitTimestamp)
	}
	return attempt.outcome, err
}

// errTimestampRefused means that a leader has served a read at or above the commit timestamp. The outcome is open.
var errTimestampRefused = errors.New("a leader has refused the commit timestamp")

// runProtocol returns the commit timestamp, or 0 and an error.
func (attempt *attempt) runProtocol(ctx context.Context) (commitTimestamp uint64, err error) {
	// unlockedKeyCount is the number of first keys that have no lock after a refusal.
	unlockedKeyCount := 0
	switch attempt.Plan.protocol {
	case twoPhase:
		return attempt.commitInTwoPhases(ctx)
	case parallel:
		commitTimestamp, err = attempt.commitInParallel(ctx)
	default:
		commitTimestamp, err = attempt.commitInOnePhase(ctx)
		unlockedKeyCount = attempt.Plan.firstRangeKeyCount
	}
	if errors.Is(err, errTimestampRefused) {
		refusalCounter.Inc()
		return attempt.continueInTwoPhases(ctx, keyInterval{0, unlockedKeyCount})
	}
	return commitTimestamp, err
}

func (attempt *attempt) setID(id operation.TransactionID) {
	attempt.outcome.ID, attempt.primaryLock = id, operation.PrimaryLock{Key: attempt.getPrimaryKey(), StartTimestamp: id.GetTimestamp()}
}

func (attempt *attempt) getStartTimestamp() uint64 { return attempt.outcome.ID.GetTimestamp() }

var attemptCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_txn_one_phase_attempts_total",
	Help: "One-phase and parallel commits, by whether they committed, were staged, stalled or continued in two phases.",
}, []string{"outcome"})

var (
	onePhaseCommitCounter, refusalCounter      = attemptCounter.WithLabelValues("committed"), attemptCounter.WithLabelValues("two_phases")
	stagedCommitCounter, stalledStagingCounter = attemptCounter.WithLabelValues("staged"), attemptCounter.WithLabelValues("staging_stalled")
)
