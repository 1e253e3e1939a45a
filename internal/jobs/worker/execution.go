package worker

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/locality"
	"rangefill/internal/jobs/queue"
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
	// ErrClaimEnded stops an execution whose claim was released, has expired or was revoked.
	ErrClaimEnded = errors.New("the claim has ended")
	// ErrInputChanged makes an execution release its claim without a checkpoint.
	ErrInputChanged = errors.New("the subtask's span or input runs changed")
	// ErrDefect marks a panic or a failed invariant.
	ErrDefect = errors.New("internal error")
)

// Execution is the work under one claim. The fields above Subtask are constant while a Kind uses it.
type Execution struct {
	*Config
	Job   *pb.Job
	Plan  *queue.Plan
	Claim *pb.Claim
	// SlotBytes is the memory that the subtask may use.
	SlotBytes uint64
	Limits    StageLimits
	// SessionContext ends with the worker's lease, and context with the claim.
	SessionContext, context context.Context
	cancel                  context.CancelFunc
	worker                  *worker
	id                      subtaskID
	kind                    pb.SubtaskKind
	slot                    *slot

	// SharedHost is the worker's host if that had a live store when the claim started, and other stores had other hosts.
	SharedHost  string
	workerCount int
	slowHosts   map[string]bool
	// Subtask is the last committed record, written at modRevision.
	Subtask     *pb.Subtask
	modRevision int64
	// isYielding is guarded by the mirror's mutex.
	isYielding bool
	// minYieldUptime is set by RecordResumption.
	minYieldUptime     time.Duration
	checkpointStart    time.Time
	checkpointInterval time.Duration
	stageStart         time.Time
	claimState         any
	retryCounters      kvclient.Counters
}

// slot is the memory of one subtask at a time.
type slot struct {
	sizeBytes uint64
	buffers   any
}

// GetSlotBuffers returns the Buffers that the previous subtask of the execution's slot used, or else zero ones.
func GetSlotBuffers[Buffers any](task *Execution) *Buffers {
	return loadOrCreate[Buffers](&task.slot.buffers)
}

// NextSequenceNumber returns consecutive numbers to the executions of one worker. The first is random.
func (task *Execution) NextSequenceNumber() uint64 { return task.worker.sequenceNumber.Add(1) }

// GetClaimState returns the State that all attempts of one claim share. It starts as the zero value.
func GetClaimState[State any](task *Execution) *State { return loadOrCreate[State](&task.claimState) }

func loadOrCreate[Value any](stored *any) *Value {
	value, isStored := (*stored).(*Value)
	if !isStored {
		value = new(Value)
		*stored = value
	}
	return value
}

func (task *Execution) isClaimedIn(state *queue.State) bool {
	return state.GetJob(task.id.jobID).GetSubtask(task.id.subtaskID).FencingToken == task.Claim.FencingToken
}

// run executes the subtask until the claim ends. A transient error repeats the work since the last
// checkpoint.
func (task *Execution) run() {
	ctx, worker := task.context, task.worker
	logger := worker.Logger.With("job_id", task.id.jobID, "subtask_id", task.id.subtaskID, "fencing_token", task.Claim.FencingToken)
	defer task.reportRejections()
	task.readTopology(ctx)
	task.resizeTransferLimits(ctx)
	var backoff concurrency.Backoff
	for {
		err := task.runAttempt(ctx)
		failure, isFailure := errors.AsType[*pb.JobFailure](err)
		switch code := pb.GetErrorCode(err); {
		case ctx.Err() != nil || errors.Is(err, ErrClaimEnded):
			return
		case isFailure:
			err = task.failJob(ctx, failure)
		case code == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED:
			err = task.failJob(ctx, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "table %s was dropped or replaced", task.Job.TableName))
		case code == pb.ErrorCode_ERROR_CODE_DISK_FULL:
			err = task.pauseJob(ctx, err)
		case errors.Is(err, ErrInputChanged) || code == pb.ErrorCode_ERROR_CODE_STALE_TOKEN || code == pb.ErrorCode_ERROR_CODE_SEALED:
			err = task.ReleaseClaim(ctx, Checkpoint{Update: func(*pb.Subtask) {}})
		case errors.Is(err, ErrDefect) || errors.Is(err, metakv.ErrInvalidTransaction) || code == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST:
			logger.Error("subtask failed", "error", err)
			err = task.reportDefect(ctx, err)
		}
		if err == nil || errors.Is(err, ErrClaimEnded) || backoff.Wait(ctx, worker.Runtime) != nil {
			return
		}
		logger.Warn("retrying subtask from its last checkpoint", "error", err)
	}
}

// readTopology also makes the worker's scans prefer the stores on its host.
func (task *Execution) readTopology(ctx context.Context) {
	// After a failure, the list is empty.
	stores, _ := task.Stores.ListStores(ctx)
	task.Mirror.Lock()
	workers := task.worker.load.workers
	task.slowHosts = task.worker.load.slowHosts
	task.Mirror.Unlock()
	topology, host := locality.NewTopology(stores, workers), task.Registration.Host
	if task.workerCount = len(workers); topology.IsSharedHost(host) {
		task.SharedHost = host
		task.KV.SetLocalStores(func(storeID uint64) bool { return topology.GetSharedHost(storeID) == host })
	}
}

// runAttempt never returns nil: the last checkpoint of a subtask returns ErrClaimEnded.
func (task *Execution) runAttempt(ctx context.Context) (err error) {
	defer func() {
		if value := recover(); value != nil {
			task.worker.Logger.Error("panic in subtask", "value", value, "stack", string(debug.Stack()))
			task.slot.buffers = nil
			err = fmt.Errorf("%w: panic: %v", ErrDefect, value)
		}
	}()
	kind, isKnown := task.Kinds[task.Job.Kind]
	if !isKnown {
		return task.RejectSubtask()
	}
	task.startCheckpoint()
	return kind.RunSubtask(ctx, task)
}

// RejectSubtask returns the error for a subtask that this binary cannot execute.
func (task *Execution) RejectSubtask() error {
	return fmt.Errorf("%w: unknown subtask: job_kind=%s subtask_kind=%s", ErrDefect, queue.FormatJobKind(task.Job.Kind), queue.FormatKind(task.kind))
}
