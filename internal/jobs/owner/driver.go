package owner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// waitReportDelay is how long a step waits before the job shows why.
	waitReportDelay = time.Second
	// MaxPageOperationCount and maxPageBytes limit one transaction of a paged write.
	MaxPageOperationCount = 512
	maxPageBytes          = 512 << 10
	// Concurrent pages share their round trips and syncs, but delay other writes to etcd.
	maxConcurrentPageCount = 8
	maxPanicCount          = 8
)

// ErrConflict means that the job or the election changed after the step read it.
var ErrConflict = errors.New("the job changed concurrently")

// errUnknownStep means that this binary does not implement a job's kind or step. The job waits for an owner that does.
var errUnknownStep = errors.New("unknown job kind or step")

// Driver advances one job, one step at a time. It is not safe for concurrent use.
type Driver struct {
	*Term
	JobID  uint64
	Logger *slog.Logger

	termContext context.Context

	// The mirror's mutex guards stepState and cancelStep.
	stepState  pb.JobState
	cancelStep context.CancelFunc

	// Job is the immutable record at modRevision: read at the start of a step, or written during it.
	Job         *pb.Job
	modRevision int64
	// Plan is nil until a step starts with Job.Plan set.
	Plan *queue.Plan
	// A new owner lacks the fields below, which only delays a decision.
	nextInspection time.Time
	stalls         takeover.StallMonitor
	hold           snapshotHold
	panicCount     int
}

// HasTermEnded tells a step whose context has ended that the next owner repeats it. Otherwise the job was paused or cancelled.
func (driver *Driver) HasTermEnded() bool { return driver.termContext.Err() != nil }

func (driver *Driver) runJob(ctx context.Context) {
	var backoff concurrency.Backoff
	driver.termContext = ctx
	stepStart := driver.Runtime.Now()
	for {
		stepContext, cancel := context.WithCancel(ctx)
		if !driver.startStep(ctx, cancel) {
			cancel()
			return
		}
		previous := driver.Job
		err := driver.runStep(stepContext)
		if failure := driver.convertToFailure(err); failure != nil && previous.State != pb.JobState_JOB_STATE_ROLLING_BACK {
			next := driver.Job.CloneVT()
			queue.StartRollback(next, driver.Runtime.Now(), failure)
			driver.Logger.Warn("rolling back", "cause", failure.Message)
			err = driver.WriteJob(stepContext, next, nil)
		}
		isInterrupted := stepContext.Err() != nil
		cancel()
		if driver.Job.Step != previous.Step || driver.Job.IsFinished() {
			now := driver.Runtime.Now()
			driver.Logger.Info("step finished", "step", previous.Step, "state", driver.Job.State, "duration", now.Sub(stepStart))
			stepStart = now
		}
		if err == nil || isInterrupted {
			backoff.Reset()
			continue
		}
		if !errors.Is(err, ErrConflict) && !errors.Is(err, catalog.ErrConflict) {
			driver.Logger.Warn("retrying step", "step", previous.Step, "error", err)
		}
		_ = backoff.Wait(ctx, driver.Runtime)
	}
}

// startStep reads the job once the mirror includes the driver's last write. It returns false if the
// job has finished or the term has ended.
func (driver *Driver) startStep(ctx context.Context, cancelStep context.CancelFunc) (isActive bool) {
	err := driver.Mirror.WaitForState(ctx, func(state *queue.State) bool {
		job := state.GetJob(driver.JobID)
		if isActive = job != nil; !isActive {
			return true
		}
		if job.ModRevision < driver.modRevision {
			return false
		}
		driver.Job, driver.modRevision = job.Record, job.ModRevision
		driver.stepState, driver.cancelStep = getEffectiveState(job.Record), cancelStep
		if job.Record.Plan != nil {
			driver.Plan = job.GetPlan()
		}
		return true
	})
	return isActive && err == nil && ctx.Err() == nil
}

func (driver *Driver) runStep(ctx context.Context) (err error) {
	defer func() {
		if value := recover(); value != nil {
			driver.Logger.Error("panic in step", "value", value, "stack", string(debug.Stack()))
			err = driver.countDefect(fmt.Errorf("panic: %v", value))
		}
	}()
	switch kind, isKnown := driver.Kinds[driver.Job.Kind]; {
	case driver.Job.State == pb.JobState_JOB_STATE_PAUSED:
		err = driver.supervisePause(ctx)
	case !isKnown:
		err = driver.RejectStep()
	case driver.Job.State == pb.JobState_JOB_STATE_ROLLING_BACK:
		err = kind.RollBackJob(ctx, driver)
	default:
		err = kind.AdvanceJob(ctx, driver)
	}
	if errors.Is(err, errUnknownStep) {
		return errors.Join(err, driver.SetWaitReason(ctx, err.Error()))
	}
	return err
}

// RejectStep returns the error for a step that the job's kind does not have.
func (driver *Driver) RejectStep() error {
	return fmt.Errorf("%w: kind=%s step=%s; upgrade %s", errUnknownStep, queue.FormatJobKind(driver.Job.Kind), driver.Job.Step, driver.Name)
}

// countDefect returns err, or the cause of a rollback once the job has had too many defects.
func (driver *Driver) countDefect(err error) error {
	if driver.panicCount++; driver.panicCount >= maxPanicCount {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "step %s failed %d times: %v", driver.Job.Step, maxPanicCount, err)
	}
	return err
}

// convertToFailure returns the cause of a rollback, or nil if err is transient.
func (driver *Driver) convertToFailure(err error) *pb.JobFailure {
	// A keyspace that vanishes while planning is retried: TRUNCATE may have replaced it.
	isDropped := pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED && driver.Job.Step != pb.JobStep_JOB_STEP_PLAN
	if isDropped || errors.Is(err, catalog.ErrTableNotFound) {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "table %s was dropped", driver.Job.TableName)
	}
	if errors.Is(err, metakv.ErrInvalidTransaction) {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_UNSUPPORTED_VALUE,
			"the definition of table %s is too large for an index build; shorten its comments and ENUM lists to 3 MiB (%v)", driver.Job.TableName, err)
	}
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST {
		err = driver.countDefect(err)
	}
	failure, _ := errors.AsType[*pb.JobFailure](err)
	return failure
}

// prepareWrite completes next and returns the transaction that stores it.
func (driver *Driver) prepareWrite(ctx context.Context, next *pb.Job) ([]metakv.Condition, []metakv.Operation, error) {
	now := driver.Runtime.Now()
	if next.OwnerTerm != driver.Claim.FencingToken {
		next.OwnerTerm = driver.Claim.FencingToken
		queue.AddJobEvent(next, now, "owner", "%s is the owner in term %d", driver.Name, next.OwnerTerm)
	}
	next.State = getEffectiveState(next)
	if next.Step != driver.Job.Step {
		next.WaitReason = ""
	}
	if next.IsFinished() {
		next.FinishedUnixMilliseconds, next.WaitReason = now.UnixMilli(), ""
		countFinishedJob(next)
	}
	// A rollback must fit in a transaction beside a table definition of any size.
	if next.IsFinished() || next.State == pb.JobState_JOB_STATE_ROLLING_BACK {
		if next.Plan = next.Plan.CloneVT(); next.Plan != nil {
			next.Plan.Table = nil
		}
	}
	if next.State == pb.JobState_JOB_STATE_ROLLING_BACK || next.State == pb.JobState_JOB_STATE_ROLLED_BACK {
		next.Indexes = next.CloneVT().Indexes
		for _, index := range next.Indexes {
			index.Comment = ""
		}
	}
	return driver.makeWriteConditions(), queue.MakeJobOperations(next), faults.Reach(ctx, "owner.before_write")
}

func (driver *Driver) makeWriteConditions() []metakv.Condition {
	return []metakv.Condition{
		metakv.RequireCreatedAt(driver.Claim.Key, driver.Claim.FencingToken),
		metakv.RequireModifiedAt(queue.MakeJobKey(driver.JobID), driver.modRevision),
	}
}

// WriteJob stores next together with the operations.
func (driver *Driver) WriteJob(ctx context.Context, next *pb.Job, conditions []metakv.Condition, operations ...metakv.Operation) error {
	jobConditions, jobOperations, err := driver.prepareWrite(ctx, next)
	if err != nil {
		return err
	}
	result, err := queue.CommitUntilKnown(ctx, driver.Runtime, driver.Metadata,
		append(jobConditions, conditions...), append(jobOperations, operations...)...)
	if err != nil {
		return err
	}
	if !result.IsApplied {
		return ErrConflict
	}
	driver.Job, driver.modRevision = next, result.Revision
	return nil
}

// WritePages stores the operations in as many transactions as they need, and returns those that fit
// in the transaction that activates them all.
func (driver *Driver) WritePages(ctx context.Context, operations []metakv.Operation) (lastPage []metakv.Operation, err error) {
	var pages [][]metakv.Operation
	for lastPage = operations; ; {
		count, sizeBytes := 0, 0
		for count < min(len(lastPage), MaxPageOperationCount) && sizeBytes < maxPageBytes {
			sizeBytes += len(lastPage[count].Value)
			count++
		}
		if count == len(lastPage) {
			break
		}
		pages, lastPage = append(pages, lastPage[:count]), lastPage[count:]
	}
	if len(pages) == 0 {
		return lastPage, nil
	}
	// The first page changes the job's revision, so a delayed page of an earlier attempt cannot replace one of this attempt.
	if err := driver.WriteJob(ctx, driver.Job.CloneVT(), nil, pages[0]...); err != nil {
		return nil, err
	}
	group, ctx := concurrency.NewGroup(ctx, driver.Runtime, maxConcurrentPageCount)
	for _, page := range pages[1:] {
		group.Go(func() error {
			result, err := queue.CommitUntilKnown(ctx, driver.Runtime, driver.Metadata, driver.makeWriteConditions(), page...)
			if err == nil && !result.IsApplied {
				return ErrConflict
			}
			return err
		})
	}
	return lastPage, group.Wait()
}

// PublishTable stores next and the operations in one transaction with table, the successor of the version current.
func (driver *Driver) PublishTable(ctx context.Context, current catalog.Table, table *pb.Table, next *pb.Job, conditions []metakv.Condition, operations ...metakv.Operation) error {
	return driver.PublishWith(ctx, next, func(jobConditions []metakv.Condition, jobOperations []metakv.Operation) (catalog.Table, error) {
		return driver.Catalog.PublishTable(ctx, current, table, append(jobConditions, conditions...), append(jobOperations, operations...)...)
	})
}

// PublishWith stores next through publish, which must commit its arguments in one transaction with a table version.
func (driver *Driver) PublishWith(ctx context.Context, next *pb.Job, publish func([]metakv.Condition, []metakv.Operation) (catalog.Table, error)) error {
	conditions, jobOperations, err := driver.prepareWrite(ctx, next)
	if err != nil {
		return err
	}
	published, err := publish(conditions, jobOperations)
	if err == nil {
		driver.Job, driver.modRevision = next, published.Revision
	}
	return err
}

// RunWithWaitReason calls wait, which must not use driver.Job, and shows reason if that takes long.
func (driver *Driver) RunWithWaitReason(ctx context.Context, reason string, wait func() error) error {
	return driver.RunWithChangingWaitReason(ctx, func(context.Context) string { return reason }, wait)
}

// RunWithChangingWaitReason is RunWithWaitReason with a reason that is read periodically.
func (driver *Driver) RunWithChangingWaitReason(ctx context.Context, getReason func(context.Context) string, wait func() error) error {
	timerContext, cancelTimer := context.WithCancel(ctx)
	group, _ := concurrency.NewGroup(ctx, driver.Runtime, 0)
	group.Go(func() error {
		for concurrency.Sleep(timerContext, driver.Runtime, waitReportDelay) == nil {
			stores, _ := driver.Cluster.ListStores(timerContext)
			// If this write fails, so does the step's next one.
			if reason := queue.JoinWaitReasons(getReason(timerContext), describeStoreFaults(stores)); timerContext.Err() != nil || driver.SetWaitReason(ctx, reason) != nil {
				break
			}
		}
		return nil
	})
	defer func() {
		cancelTimer()
		_ = group.Wait()
	}()
	return wait()
}

// SetWaitReason also records a change of owner, which would otherwise wait for the next step.
func (driver *Driver) SetWaitReason(ctx context.Context, reason string) error {
	if driver.Job.WaitReason == reason && driver.Job.OwnerTerm == driver.Claim.FencingToken {
		return nil
	}
	next := driver.Job.CloneVT()
	next.WaitReason = reason
	return driver.WriteJob(ctx, next, nil)
}

// MakeFinalRecord returns the job's record in finalState, with the totals of its subtasks instead of them.
func (driver *Driver) MakeFinalRecord(ctx context.Context, finalState pb.JobState) (final *pb.Job, err error) {
	waitErr := driver.Mirror.WaitForState(ctx, func(state *queue.State) bool {
		switch job := state.GetJob(driver.JobID); {
		case job == nil || job.ModRevision > driver.modRevision:
			err = ErrConflict
		case job.ModRevision == driver.modRevision:
			final = job.MakeSummary()
			final.State = finalState
		}
		return final != nil || err != nil
	})
	if final.GetState() == pb.JobState_JOB_STATE_ROLLED_BACK {
		queue.AddJobEvent(final, driver.Runtime.Now(), "rollback", "the rollback is complete")
	}
	return final, errors.Join(waitErr, err)
}

// FinishJob ends the job in finalState, in one transaction with the operations.
func (driver *Driver) FinishJob(ctx context.Context, finalState pb.JobState, operations ...metakv.Operation) error {
	final, err := driver.MakeFinalRecord(ctx, finalState)
	if err != nil {
		return err
	}
	return driver.WriteJob(ctx, final, nil, operations...)
}
