package owner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// waitReportDelay is how long a step waits before the job shows why.
	waitReportDelay = time.Second
	// The limits of one transaction of a paged write.
	maxPageOperationCount = 512
	maxPageBytes          = 512 << 10
	maxPanicCount         = 8
)

// errConflict means that the job or the election changed after the step read it.
var errConflict = errors.New("the job changed concurrently")

// driver advances one job, one step at a time.
type driver struct {
	*term
	jobID  uint64
	logger *slog.Logger

	// The mirror's mutex guards stepState, cancelStep and acceptedPlan.
	stepState  pb.JobState
	cancelStep context.CancelFunc
	// acceptedPlan has passed the space check, but may not be in the job's record yet.
	acceptedPlan *pb.JobPlan

	// job is the record at modRevision: read at the start of a step, or written during it.
	job         *pb.Job
	modRevision int64
	plan        *queue.Plan
	supervision supervisionTimers
	panicCount  int
}

func (driver *driver) runJob(ctx context.Context) {
	var backoff concurrency.Backoff
	stepStart := driver.Runtime.Now()
	for {
		stepContext, cancel := context.WithCancel(ctx)
		if !driver.startStep(ctx, cancel) {
			cancel()
			return
		}
		previous := driver.job
		err := driver.runStep(stepContext)
		if failure := driver.convertToFailure(err); failure != nil && previous.State != pb.JobState_JOB_STATE_ROLLING_BACK {
			next := driver.job.CloneVT()
			queue.StartRollback(next, driver.Runtime.Now(), failure)
			driver.logger.Warn("rolling back", "cause", failure.Message)
			err = driver.writeJob(stepContext, next, nil)
		}
		isInterrupted := stepContext.Err() != nil
		cancel()
		if driver.job.Step != previous.Step || driver.job.IsFinished() {
			now := driver.Runtime.Now()
			driver.logger.Info("step finished", "step", previous.Step, "state", driver.job.State, "duration", now.Sub(stepStart))
			stepStart = now
		}
		if err == nil || isInterrupted {
			backoff.Reset()
			continue
		}
		if !errors.Is(err, errConflict) && !errors.Is(err, catalog.ErrConflict) {
			driver.logger.Warn("retrying step", "step", previous.Step, "error", err)
		}
		_ = backoff.Wait(ctx, driver.Runtime)
	}
}

// startStep reads the job once the mirror includes the driver's last write. It returns false if the
// job has finished or the term has ended.
func (driver *driver) startStep(ctx context.Context, cancelStep context.CancelFunc) (isActive bool) {
	err := driver.Mirror.WaitForState(ctx, func(state *queue.State) bool {
		job := state.GetJob(driver.jobID)
		if isActive = job != nil; !isActive {
			return true
		}
		if job.ModRevision < driver.modRevision {
			return false
		}
		driver.job, driver.modRevision = job.Record, job.ModRevision
		driver.stepState, driver.cancelStep = getEffectiveState(job.Record), cancelStep
		if job.Record.Plan != nil {
			driver.plan = job.GetPlan()
		}
		return true
	})
	return isActive && err == nil && ctx.Err() == nil
}

func (driver *driver) runStep(ctx context.Context) (err error) {
	defer func() {
		if value := recover(); value != nil {
			driver.logger.Error("panic in step", "value", value, "stack", string(debug.Stack()))
			err = driver.countDefect(fmt.Errorf("panic: %v", value))
		}
	}()
	switch driver.job.State {
	case pb.JobState_JOB_STATE_ROLLING_BACK:
		return driver.rollBack(ctx)
	case pb.JobState_JOB_STATE_PAUSED:
		return driver.supervisePause(ctx)
	}
	switch driver.job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		return driver.planJob(ctx)
	case pb.JobStep_JOB_STEP_PUBLISH_WRITE_ONLY:
		return driver.publishWriteOnly(ctx)
	case pb.JobStep_JOB_STEP_CREATE_SUBTASKS:
		return driver.createBackfillSubtasks(ctx)
	case pb.JobStep_JOB_STEP_SEAL:
		return driver.sealIndexes(ctx)
	case pb.JobStep_JOB_STEP_CREATE_VALIDATION:
		return driver.createValidationSubtasks(ctx)
	default:
		return driver.superviseSubtasks(ctx)
	}
}

// countDefect returns err, or the cause of a rollback once the job has had too many defects.
func (driver *driver) countDefect(err error) error {
	if driver.panicCount++; driver.panicCount >= maxPanicCount {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "step %s failed %d times: %v", driver.job.Step, maxPanicCount, err)
	}
	return err
}

// convertToFailure returns the cause of a rollback, or nil if err is transient.
func (driver *driver) convertToFailure(err error) *pb.JobFailure {
	// A keyspace that vanishes while planning is retried: TRUNCATE may have replaced it.
	isDropped := pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED && driver.job.Step != pb.JobStep_JOB_STEP_PLAN
	if isDropped || errors.Is(err, catalog.ErrTableNotFound) {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "table %s was dropped", driver.job.TableName)
	}
	if errors.Is(err, metakv.ErrInvalidTransaction) {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_UNSUPPORTED_VALUE,
			"the definition of table %s is too large for an index build; shorten its comments and ENUM lists to 3 MiB (%v)", driver.job.TableName, err)
	}
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST {
		err = driver.countDefect(err)
	}
	failure, _ := errors.AsType[*pb.JobFailure](err)
	return failure
}

// prepareWrite completes next and returns the transaction that stores it.
func (driver *driver) prepareWrite(ctx context.Context, next *pb.Job) ([]metakv.Condition, []metakv.Operation, error) {
	now := driver.Runtime.Now()
	if next.OwnerTerm != driver.claim.FencingToken {
		next.OwnerTerm = driver.claim.FencingToken
		queue.AddJobEvent(next, now, "owner", "%s is the owner in term %d", driver.Name, next.OwnerTerm)
	}
	next.State = getEffectiveState(next)
	if next.Step != driver.job.Step {
		next.WaitReason = ""
	}
	if next.IsFinished() {
		next.FinishedUnixMilliseconds, next.WaitReason = now.UnixMilli(), ""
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
	conditions := []metakv.Condition{
		metakv.RequireCreatedAt(driver.claim.Key, driver.claim.FencingToken),
		metakv.RequireModifiedAt(queue.MakeJobKey(driver.jobID), driver.modRevision),
	}
	return conditions, queue.MakeJobOperations(next), faults.Reach(ctx, "owner.before_write")
}

// writeJob stores next together with the operations.
func (driver *driver) writeJob(ctx context.Context, next *pb.Job, conditions []metakv.Condition, operations ...metakv.Operation) error {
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
		return errConflict
	}
	driver.job, driver.modRevision = next, result.Revision
	return nil
}

// writePages stores the operations in as many transactions as they need, and returns those that fit
// in the transaction that activates them all.
func (driver *driver) writePages(ctx context.Context, operations []metakv.Operation) (lastPage []metakv.Operation, err error) {
	for {
		count, sizeBytes := 0, 0
		for count < min(len(operations), maxPageOperationCount) && sizeBytes < maxPageBytes {
			sizeBytes += len(operations[count].Value)
			count++
		}
		if count == len(operations) {
			return operations, nil
		}
		if err := driver.writeJob(ctx, driver.job.CloneVT(), nil, operations[:count]...); err != nil {
			return nil, err
		}
		operations = operations[count:]
	}
}

// addSubtasks stores the subtasks, and activates them in one transaction with the job's update.
func (driver *driver) addSubtasks(ctx context.Context, subtasks []*pb.Subtask, update func(next *pb.Job)) error {
	lastPage, err := driver.writePages(ctx, driver.numberSubtasks(subtasks))
	if err != nil {
		return err
	}
	next := driver.job.CloneVT()
	next.SubtaskCount += uint64(len(subtasks))
	update(next)
	return driver.writeJob(ctx, next, nil, lastPage...)
}

// numberSubtasks gives new subtasks the next ids and returns the operations that store them.
func (driver *driver) numberSubtasks(subtasks []*pb.Subtask) (operations []metakv.Operation) {
	for position, subtask := range subtasks {
		operations = append(operations, queue.PutNewSubtask(driver.jobID, driver.job.SubtaskCount+uint64(position)+1, subtask))
	}
	return operations
}

// publishJob stores next in one transaction with the next version of the table, in which the job's
// indexes have the states that they have in next.
func (driver *driver) publishJob(ctx context.Context, current catalog.Table, next *pb.Job, operations ...metakv.Operation) error {
	table := current.CloneVT()
	for _, index := range next.Indexes {
		position := slices.IndexFunc(table.Indexes, func(other *pb.Index) bool { return other.KeyspaceId == index.KeyspaceId })
		if position < 0 {
			table.Indexes = append(table.Indexes, index)
		} else {
			table.Indexes[position].State = index.State
		}
	}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *pb.Index) bool { return index.State == pb.IndexState_INDEX_STATE_ABSENT })
	conditions, jobOperations, err := driver.prepareWrite(ctx, next)
	if err != nil {
		return err
	}
	published, err := driver.catalog.PublishTable(ctx, current, table, conditions, append(jobOperations, operations...)...)
	if err == nil {
		driver.job, driver.modRevision = next, published.Revision
	}
	return err
}

// waitForSingleVersion returns the current version of the table once no gateway uses an older one.
func (driver *driver) waitForSingleVersion(ctx context.Context) (catalog.Table, error) {
	table, err := driver.catalog.GetTableByID(ctx, driver.job.TableId)
	if err != nil {
		return table, err
	}
	reason := fmt.Sprintf("an old transaction or an unreachable gateway holds a schema lease below version %d", table.Version)
	return table, driver.runWithWaitReason(ctx, reason, func() error {
		return driver.catalog.WaitForOlderLeases(ctx, table.TableId, table.Version)
	})
}

// runWithWaitReason calls wait, which must not use driver.job, and shows reason if that takes long.
func (driver *driver) runWithWaitReason(ctx context.Context, reason string, wait func() error) error {
	timerContext, cancelTimer := context.WithCancel(ctx)
	group, _ := concurrency.NewGroup(ctx, driver.Runtime, 0)
	group.Go(func() error {
		if concurrency.Sleep(timerContext, driver.Runtime, waitReportDelay) == nil {
			// If this fails, so does the step's next write.
			_ = driver.setWaitReason(ctx, reason)
		}
		return nil
	})
	defer func() {
		cancelTimer()
		_ = group.Wait()
	}()
	return wait()
}

// setWaitReason also records a change of owner, which would otherwise wait for the next step.
func (driver *driver) setWaitReason(ctx context.Context, reason string) error {
	if driver.job.WaitReason == reason && driver.job.OwnerTerm == driver.claim.FencingToken {
		return nil
	}
	next := driver.job.CloneVT()
	next.WaitReason = reason
	return driver.writeJob(ctx, next, nil)
}

// makeFinalRecord returns the job's record in a final state, with the totals of its subtasks.
func (driver *driver) makeFinalRecord(ctx context.Context, finalState pb.JobState) (final *pb.Job, err error) {
	waitErr := driver.Mirror.WaitForState(ctx, func(state *queue.State) bool {
		switch job := state.GetJob(driver.jobID); {
		case job == nil || job.ModRevision > driver.modRevision:
			err = errConflict
		case job.ModRevision == driver.modRevision:
			final = job.MakeSummary()
			final.State = finalState
		}
		return final != nil || err != nil
	})
	return final, errors.Join(waitErr, err)
}
