package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"rangefill/internal/backfill/entries"
	"rangefill/internal/backfill/queue"
	"rangefill/internal/backfill/sortrun"
	"rangefill/internal/block"
	"rangefill/internal/concurrency"
	"rangefill/internal/faults"
	"rangefill/internal/kvclient"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
)

const (
	// maxDefectCount is the number of consecutive defects of one subtask that roll its job back.
	maxDefectCount = 8
	// reportTimeout limits the attempt to record the rejections of a claim that has ended.
	reportTimeout = 2 * time.Second
)

var (
	// errClaimEnded stops an execution whose claim was released, has expired or was revoked.
	errClaimEnded = errors.New("the claim has ended")
	// errInputChanged makes an execution release its claim without a checkpoint.
	errInputChanged = errors.New("the subtask's span or input runs changed")
	// errDefect marks a panic or a failed invariant.
	errDefect = errors.New("internal error")
)

// slotBuffers is the memory of one slot, reused from one subtask to the next.
type slotBuffers struct {
	slotBytes uint64
	// file holds an encoded run, or the slices that a merge reads.
	file    []byte
	rows    block.Rows
	keys    block.Vector
	sorter  sortrun.Sorter
	builder sortrun.RunBuilder
	merger  sortrun.Merger
	run     sortrun.RunWriter
	runFile []byte
	segment segment.Writer
}

// freeUnusedBuffers frees the buffers that a subtask of the kind does not use.
func (buffers *slotBuffers) freeUnusedBuffers(kind pb.SubtaskKind) {
	switch kind {
	case pb.SubtaskKind_SUBTASK_KIND_INGEST:
		buffers.builder, buffers.runFile = sortrun.RunBuilder{}, nil
	case pb.SubtaskKind_SUBTASK_KIND_COMBINE:
		buffers.builder, buffers.segment = sortrun.RunBuilder{}, segment.Writer{}
	default:
		buffers.segment, buffers.runFile = segment.Writer{}, nil
	}
}

// execution is the work under one claim. The fields above subtask are constant.
type execution struct {
	worker *worker
	id     subtaskID
	kind   pb.SubtaskKind
	claim  *pb.Claim
	job    *pb.Job
	plan   *queue.Plan
	// context ends with the claim, and sessionContext with the lease.
	context, sessionContext context.Context
	cancel                  context.CancelFunc
	slotBytes               uint64
	buffers                 *slotBuffers

	// subtask is the last committed record, written at modRevision.
	subtask       *pb.Subtask
	modRevision   int64
	lastWriteTime time.Time
	// isYielding is guarded by the mirror's mutex.
	isYielding         bool
	checkpointStart    time.Time
	checkpointInterval time.Duration
	stageStart         time.Time
	encoder            *entries.Encoder
	runCount           int
	badCopies          map[runCopy]bool
	retryCounters      kvclient.Counters
}

func (task *execution) isClaimedIn(state *queue.State) bool {
	return state.GetJob(task.id.jobID).GetSubtask(task.id.subtaskID).FencingToken == task.claim.FencingToken
}

// run executes the subtask until the claim ends. A transient error repeats the work since the last
// checkpoint.
func (task *execution) run() {
	ctx, worker := task.context, task.worker
	logger := worker.Logger.With("job_id", task.id.jobID, "subtask_id", task.id.subtaskID, "fencing_token", task.claim.FencingToken)
	defer task.reportRejections()
	var backoff concurrency.Backoff
	for {
		err := task.runAttempt(ctx)
		failure, isFailure := errors.AsType[*pb.JobFailure](err)
		switch code := pb.GetErrorCode(err); {
		case ctx.Err() != nil || errors.Is(err, errClaimEnded):
			return
		case isFailure:
			err = task.failJob(ctx, failure)
		case code == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED:
			err = task.failJob(ctx, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "table %s was dropped or replaced", task.job.TableName))
		case code == pb.ErrorCode_ERROR_CODE_DISK_FULL:
			err = task.pauseJob(ctx, err)
		case errors.Is(err, errInputChanged) || code == pb.ErrorCode_ERROR_CODE_STALE_TOKEN || code == pb.ErrorCode_ERROR_CODE_SEALED:
			err = task.releaseClaim(ctx, func(*pb.Subtask) {})
		case errors.Is(err, errDefect) || code == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST:
			logger.Error("subtask failed", "error", err)
			err = task.reportDefect(ctx, err)
		}
		if err == nil || errors.Is(err, errClaimEnded) || backoff.Wait(ctx, worker.Runtime) != nil {
			return
		}
		logger.Warn("retrying subtask from its last checkpoint", "error", err)
	}
}

// runAttempt never returns nil: the last checkpoint of a subtask returns errClaimEnded.
func (task *execution) runAttempt(ctx context.Context) (err error) {
	defer func() {
		if value := recover(); value != nil {
			task.worker.Logger.Error("panic in subtask", "value", value, "stack", string(debug.Stack()))
			*task.buffers = slotBuffers{}
			err = fmt.Errorf("%w: panic: %v", errDefect, value)
		}
	}()
	task.buffers.freeUnusedBuffers(task.kind)
	if task.encoder, err = entries.NewEncoder(task.job.Plan.Table, task.job.Indexes); err != nil {
		return err
	}
	task.startCheckpoint()
	switch task.kind {
	case pb.SubtaskKind_SUBTASK_KIND_SCAN:
		return task.runScan(ctx)
	case pb.SubtaskKind_SUBTASK_KIND_COMBINE:
		return task.runCombine(ctx)
	case pb.SubtaskKind_SUBTASK_KIND_INGEST:
		return task.runIngest(ctx)
	default:
		return task.runValidate(ctx)
	}
}

func (task *execution) startCheckpoint() {
	task.checkpointStart = task.worker.Runtime.Now()
	task.stageStart = task.checkpointStart
	task.worker.Mirror.Lock()
	defer task.worker.Mirror.Unlock()
	task.checkpointInterval = task.worker.load.getCheckpointInterval()
}

// isCheckpointDue is also true after the clock has jumped backwards.
func (task *execution) isCheckpointDue() bool {
	elapsed := task.worker.Runtime.Now().Sub(task.checkpointStart)
	return elapsed >= task.checkpointInterval || elapsed < 0
}

// finishStage attributes the time since the previous stage to this one.
func (task *execution) finishStage(stage string) {
	now := task.worker.Runtime.Now()
	stageSecondsCounter.WithLabelValues(queue.FormatKind(task.kind), stage).Add(max(now.Sub(task.stageStart).Seconds(), 0))
	task.stageStart = now
}

// checkpoint describes the work from the subtask's next_key up to nextKey.
type checkpoint struct {
	nextKey []byte
	// rowCount counts table rows, for the rate.
	rowCount uint64
	// update, if set, records the output in the subtask.
	update     func(subtask *pb.Subtask)
	conditions []metakv.Condition
	operations []metakv.Operation
}

// commitCheckpoint returns nil if the checkpoint has committed and the claim continues. A checkpoint
// without progress shows the owner that the claim is waiting for the row limit, not stalled.
func (task *execution) commitCheckpoint(ctx context.Context, work checkpoint) error {
	phase := queue.FormatKind(task.kind)
	if err := faults.Reach(ctx, "worker."+phase+".before_checkpoint"); err != nil {
		return err
	}
	hasProgress := !bytes.Equal(work.nextKey, task.subtask.NextKey)
	isReleasing, err := task.commitSubtask(ctx, task.worker.shouldYield(task), work, func(subtask *pb.Subtask) {
		subtask.NextKey, subtask.DefectCount = work.nextKey, 0
		if hasProgress {
			subtask.Counters.CheckpointCount++
		}
		subtask.LastCheckpointRowCount = work.rowCount
		subtask.LastCheckpointMicroseconds = uint64(max(task.worker.Runtime.Now().Sub(task.checkpointStart).Microseconds(), 1))
		subtask.StartUnixMicroseconds = cmp.Or(subtask.StartUnixMicroseconds, task.checkpointStart.UnixMicro())
		subtask.LastCheckpointUnixMicroseconds = task.checkpointStart.UnixMicro() + int64(subtask.LastCheckpointMicroseconds)
		if work.update != nil {
			work.update(subtask)
		}
	})
	if err != nil {
		return err
	}
	checkpointRowsCounter.WithLabelValues(phase).Add(float64(work.rowCount))
	task.finishStage("checkpoint")
	if isReleasing {
		return errClaimEnded
	}
	task.startCheckpoint()
	return faults.Reach(ctx, "worker."+phase+".after_checkpoint")
}

// reportActivity shows the owner that a claim whose next checkpoint is far away is still reading.
func (task *execution) reportActivity(ctx context.Context) error {
	if elapsed := task.worker.Runtime.Now().Sub(task.lastWriteTime); 0 <= elapsed && elapsed < 2*maxCheckpointInterval {
		return nil
	}
	_, err := task.commitSubtask(ctx, false, checkpoint{}, func(*pb.Subtask) {})
	return err
}

// releaseClaim ends the claim without a checkpoint.
func (task *execution) releaseClaim(ctx context.Context, update func(*pb.Subtask), operations ...metakv.Operation) error {
	_, err := task.commitSubtask(ctx, true, checkpoint{operations: operations}, update)
	return err
}

// commitSubtask writes the updated subtask record, conditional on the claim. It releases the claim
// if asked to or if the subtask is done.
func (task *execution) commitSubtask(ctx context.Context, shouldRelease bool, work checkpoint, update func(*pb.Subtask)) (isReleased bool, err error) {
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	// The write that releases the claim must not be cancelled by its own effect.
	ctx, worker := task.sessionContext, task.worker
	subtaskKey := queue.MakeSubtaskKey(task.id.jobID, task.id.subtaskID)
	staleEpochCount := task.retryCounters.StaleEpochCount.Load()
	for {
		next := task.subtask.CloneVT()
		update(next)
		if bytes.Compare(next.NextKey, next.Span.EndKey) > 0 {
			return false, errInputChanged
		}
		next.Counters.StaleEpochRejectionCount += staleEpochCount
		next.WriteId = worker.Runtime.Uint64()
		operations := slices.Clone(work.operations)
		if isReleased = shouldRelease || next.IsDone(); isReleased {
			next.Worker = ""
			operations = append(operations, metakv.Delete(task.claim.Key))
		}
		operations = append(operations, metakv.Put(subtaskKey, queue.Encode(next)))
		conditions := append([]metakv.Condition{
			metakv.RequireCreatedAt(task.claim.Key, task.claim.FencingToken), metakv.RequireModifiedAt(subtaskKey, task.modRevision),
		}, work.conditions...)
		if faults.IsDisabled(faults.ConditionalCheckpoint) {
			conditions = nil
		}
		result, err := queue.CommitUntilKnown(ctx, worker.Runtime, worker.Metadata, conditions, operations...)
		if err != nil {
			return false, err
		}
		if result.IsApplied {
			task.subtask, task.modRevision = next, result.Revision
		} else if err := task.reloadSubtask(ctx, subtaskKey, next.WriteId); err != nil {
			return false, err
		}
		if task.subtask.WriteId == next.WriteId {
			task.lastWriteTime = worker.Runtime.Now()
			task.retryCounters.StaleEpochCount.Add(-staleEpochCount)
			return isReleased, nil
		}
	}
}

// reloadSubtask finds out why a write was not applied. It returns nil if an attempt with an unknown
// outcome was applied, or if the owner split the subtask and the claim is still live.
func (task *execution) reloadSubtask(ctx context.Context, subtaskKey string, writeID uint64) error {
	entry, err := task.worker.Metadata.Get(ctx, subtaskKey)
	if err != nil {
		return err
	}
	stored := &pb.Subtask{}
	if err := stored.UnmarshalVT(entry.Value); err != nil {
		return fmt.Errorf("%w: decode key %q: %w", errDefect, subtaskKey, err)
	}
	claim, err := task.worker.Metadata.Get(ctx, task.claim.Key)
	if err != nil {
		return err
	}
	if claim.CreateRevision != task.claim.FencingToken {
		if stored.WriteId != writeID {
			rejectedCheckpointsCounter.Inc()
			task.retryCounters.StaleTokenCount.Add(1)
		}
		return errClaimEnded
	}
	if entry.ModRevision == task.modRevision {
		// Only a condition on the input runs can have failed.
		return errInputChanged
	}
	task.subtask, task.modRevision = stored, entry.ModRevision
	return nil
}

// updateRunningJob changes the state of the job, which ends all its claims.
func (task *execution) updateRunningJob(ctx context.Context, update func(job *pb.Job)) error {
	return task.worker.jobs.UpdateJob(ctx, task.id.jobID, func(job *pb.Job) error {
		if job.State == pb.JobState_JOB_STATE_RUNNING {
			update(job)
		}
		return nil
	})
}

func (task *execution) failJob(ctx context.Context, failure *pb.JobFailure) error {
	return task.updateRunningJob(ctx, func(job *pb.Job) { queue.StartRollback(job, task.worker.Runtime.Now(), failure) })
}

func (task *execution) pauseJob(ctx context.Context, cause error) error {
	return task.updateRunningJob(ctx, func(job *pb.Job) {
		job.State, job.IsPausedByFullDisk = pb.JobState_JOB_STATE_PAUSED, true
		job.WaitReason = fmt.Sprintf("a disk is full; the job resumes once there is space (%v)", cause)
		queue.AddJobEvent(job, task.worker.Runtime.Now(), "pause", "%s", job.WaitReason)
	})
}

// reportDefect hands the subtask to another execution, or rolls the job back if all of them fail.
func (task *execution) reportDefect(ctx context.Context, cause error) error {
	if task.subtask.DefectCount+1 >= maxDefectCount {
		return task.failJob(ctx, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL,
			"%s subtask %d failed %d times: %v", queue.FormatKind(task.kind), task.id.subtaskID, maxDefectCount, cause))
	}
	return task.releaseClaim(ctx, func(subtask *pb.Subtask) {
		subtask.DefectCount++
		queue.AddSubtaskEvent(subtask, task.worker.Runtime.Now(), "error", "subtask %d on %s: %v", subtask.Id, task.worker.Registration.Name, cause)
	})
}

// reportRejections adds the rejections that no checkpoint has recorded to the job, best effort.
func (task *execution) reportRejections() {
	staleTokenCount, staleEpochCount := task.retryCounters.StaleTokenCount.Load(), task.retryCounters.StaleEpochCount.Load()
	if staleTokenCount == 0 {
		return
	}
	worker := task.worker
	ctx, cancel := worker.Runtime.WithTimeout(context.WithoutCancel(task.context), reportTimeout)
	defer cancel()
	message := fmt.Sprintf("%d writes of %s for subtask %d were rejected: fencing_token=%d is stale",
		staleTokenCount, worker.Registration.Name, task.id.subtaskID, task.claim.FencingToken)
	worker.Logger.Info(message, "job_id", task.id.jobID)
	_ = worker.jobs.UpdateJob(ctx, task.id.jobID, func(job *pb.Job) error {
		if !slices.ContainsFunc(job.Events, func(event *pb.JobEvent) bool { return event.Message == message }) {
			job.Counters.Add(&pb.JobCounters{StaleTokenRejectionCount: staleTokenCount, StaleEpochRejectionCount: staleEpochCount})
			queue.AddJobEvent(job, worker.Runtime.Now(), "rejection", "%s", message)
		}
		return nil
	})
}
