package worker

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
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
	subtask     *pb.Subtask
	modRevision int64
	// isYielding is guarded by the mirror's mutex.
	isYielding         bool
	checkpointStart    time.Time
	checkpointInterval time.Duration
	stageStart         time.Time
	encoder            *entries.Encoder
	// maxScanRowCount limits one read of a scan, after the entries of a chunk did not fit in memory. 0 = no limit.
	maxScanRowCount uint64
	runCount        int
	badCopies       map[runCopy]bool
	// unrecordedCopies may exist on their stores, but no write to meta has named them.
	unrecordedCopies []runCopy
	// runRevisions maps the key of each input run to the revision at which its copies were listed.
	runRevisions  map[string]int64
	retryCounters kvclient.Counters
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
		task.deleteUnrecordedCopies()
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
		case errors.Is(err, errDefect) || errors.Is(err, metakv.ErrInvalidTransaction) || code == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST:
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
	if task.encoder, err = entries.NewEncoder(ctx, task.job.Plan.Table, task.job.Indexes); err != nil {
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
