// Package worker claims subtasks and commits their checkpoints. A Kind does their work.
//
// Invariants:
//   - A worker keeps no durable state, and executes only claims that the queue shows under its lease.
//   - A subtask has at most one checkpoint of uncommitted work: nothing is read or written for the
//     next checkpoint until the previous one has committed.
//   - A checkpoint commits only after its output is stored, and only while its claim is live.
//   - A subtask uses a bounded share of the worker's memory, whatever the table or key size.
package worker

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// A scheduling pass visits every subtask, and every worker's checkpoints change the queue. The
// changes of other workers are therefore collected for an interval, unless it is below the minimum.
const (
	passIntervalPerSubtask = 10 * time.Microsecond
	minPassInterval        = 10 * time.Millisecond
)

// StoreLister reports the stores of the cluster. Its answer is shared and may be slightly out of date.
// Of the statistics, it has only IsDiskStalled, IsDiskFull and IsDiskSlow.
type StoreLister interface {
	ListStores(ctx context.Context) ([]*pb.StoreStatus, error)
}

// Kind is the workers' part of a kind of job.
type Kind interface {
	// RunSubtask works from task.Subtask.NextKey on, and calls task.CommitCheckpoint until that fails. It never returns
	// nil: the last checkpoint returns ErrClaimEnded. A *pb.JobFailure rolls the job back, and after a transient
	// error RunSubtask is called again.
	RunSubtask(ctx context.Context, task *Execution) error
}

// Config holds the dependencies and settings of a worker.
type Config struct {
	Kinds          map[pb.JobKind]Kind
	Runtime        concurrency.Runtime
	Metadata       metakv.Store
	Mirror         *queue.Mirror
	KV             *kvclient.Client
	Stores         StoreLister
	Logger         *slog.Logger
	Registration   *pb.WorkerRegistration
	ForwardingMode ForwardingMode
	// BulkLimits may be nil, for limits that this worker shares with no other process.
	BulkLimits *bulklimit.Limits
	// OnRegistered, if set, is called once the owner can plan with this worker.
	OnRegistered func()
}

type worker struct {
	Config
	lease          metakv.LeaseID
	jobs           *queue.Client
	limits         StageLimits
	sequenceNumber atomic.Uint64

	// The mirror's mutex guards the fields below.
	executions []*Execution
	freeSlots  []*slot
	// requestedClaims holds the subtasks of unfinished claim requests.
	requestedClaims map[subtaskID]bool
	// pendingSince holds when a subtask that is assigned to another worker was first seen pending.
	pendingSince map[subtaskID]time.Time
	lastJobID    uint64
	blockedJobs  takeover.BlockedJobs
	// isChanged is set when the fields above need another scheduling pass.
	isChanged bool
	load      clusterLoad
	limiters  map[pb.SubtaskKind]*rateLimiter
}

type subtaskID struct{ jobID, subtaskID uint64 }

// Run registers a worker under lease and executes subtasks until ctx ends. The claims end when the
// caller revokes the lease.
func Run(ctx context.Context, config Config, lease metakv.LeaseID) error {
	if config.BulkLimits == nil {
		config.BulkLimits = bulklimit.NewPrivate(config.Runtime)
		config.BulkLimits.Cores.SetSlotCount(1)
	}
	transferCount := countTransfers(config.Registration.SlotCount, 0, 1)
	worker := &worker{
		Config: config, lease: lease, jobs: queue.NewClient(config.Runtime, config.Metadata),
		limits: StageLimits{
			Fetch: newStageLimit(config.Runtime, transferCount), Cores: config.BulkLimits.Cores, Write: newStageLimit(config.Runtime, transferCount),
		},
		limiters:        makeLimiters(),
		requestedClaims: map[subtaskID]bool{}, blockedJobs: takeover.BlockedJobs{}, isChanged: true,
	}
	worker.sequenceNumber.Store(config.Runtime.Uint64())
	revision, err := worker.writeRegistration(ctx)
	if err != nil {
		return err
	}
	if config.OnRegistered != nil {
		config.OnRegistered()
	}
	group, ctx := concurrency.NewGroup(ctx, config.Runtime, 0)
	group.Go(func() error { return worker.maintainRegistration(ctx, revision) })
	worker.scheduleUntilDone(ctx, group)
	return group.Wait()
}

// writeRegistration replaces the registration of an earlier process with the same name.
func (worker *worker) writeRegistration(ctx context.Context) (revision int64, err error) {
	registration := metakv.PutWithLease(queue.MakeWorkerKey(worker.Registration.Name), queue.Encode(worker.Registration), worker.lease)
	result, err := queue.CommitUntilKnown(ctx, worker.Runtime, worker.Metadata, nil, registration)
	return result.Revision, err
}

// maintainRegistration registers again whenever the key is deleted after revision. A delayed
// request of an earlier process attaches the key to a lease that then expires.
func (worker *worker) maintainRegistration(ctx context.Context, revision int64) (err error) {
	isDeleted := func(state *queue.State) bool {
		return state.Revision > revision && !state.HasWorker(worker.Registration.Name)
	}
	for err == nil && worker.Mirror.WaitForState(ctx, isDeleted) == nil {
		revision, err = worker.writeRegistration(ctx)
	}
	return err
}

func (worker *worker) scheduleUntilDone(ctx context.Context, group *concurrency.Group) {
	mirror := worker.Mirror
	for ctx.Err() == nil {
		mirror.Lock()
		state := mirror.GetState()
		worker.isChanged = false
		worker.updateLoad(state)
		tasks := worker.reconcileExecutions(ctx, state)
		requests, hasDeferredSubtask := worker.selectClaims(state)
		version, passInterval := state.Version, time.Duration(worker.load.subtaskCount)*passIntervalPerSubtask
		mirror.Unlock()

		for _, task := range tasks {
			group.Go(func() error { worker.executeSubtask(task); return nil })
			group.Go(func() error { task.monitorClaim(); return nil })
		}
		for _, request := range requests {
			group.Go(func() error { worker.requestClaims(ctx, request); return nil })
		}

		waitContext, cancel := ctx, context.CancelFunc(func() {})
		if hasDeferredSubtask {
			waitContext, cancel = worker.Runtime.WithTimeout(ctx, assignmentTimeout/2)
		}
		mirror.Lock()
		if passInterval >= minPassInterval {
			pauseContext, cancelPause := worker.Runtime.WithTimeout(waitContext, passInterval)
			_ = mirror.WaitUntil(pauseContext, func() bool { return worker.isChanged })
			cancelPause()
		}
		_ = mirror.WaitUntil(waitContext, func() bool { return worker.isChanged || mirror.GetState().Version != version })
		mirror.Unlock()
		cancel()
	}
}

// reconcileExecutions cancels the executions whose claims have ended, and returns new executions for
// the claims under this worker's lease. Starting from the mirror makes the outcome of a claim
// request irrelevant.
func (worker *worker) reconcileExecutions(ctx context.Context, state *queue.State) (started []*Execution) {
	for _, task := range worker.executions {
		if !task.isClaimedIn(state) {
			task.cancel()
		}
	}
	jobs := state.ListJobs()
	if !slices.ContainsFunc(jobs, func(job *queue.Job) bool { return job.Record.Kind != pb.JobKind_JOB_KIND_BINLOG }) {
		worker.freeSlots = nil
		clear(worker.blockedJobs)
	}
	for _, job := range jobs {
		for _, subtask := range job.GetSubtasks() {
			if subtask.Lease != worker.lease || len(worker.executions) >= int(worker.Registration.SlotCount) {
				continue
			}
			id := subtaskID{job.Record.Id, subtask.Record.Id}
			isStarted := func(task *Execution) bool { return task.id == id && task.Claim.FencingToken == subtask.FencingToken }
			if !slices.ContainsFunc(worker.executions, isStarted) {
				started = append(started, worker.newExecution(ctx, job, subtask))
			}
		}
	}
	activeSubtasksGauge.Set(float64(len(worker.executions)))
	return started
}

func (worker *worker) newExecution(ctx context.Context, job *queue.Job, subtask queue.Subtask) *Execution {
	task := &Execution{
		Config: &worker.Config, worker: worker, id: subtaskID{job.Record.Id, subtask.Record.Id}, kind: subtask.Record.Kind,
		Job: job.Record, Plan: job.GetPlan(), Subtask: subtask.Record, modRevision: subtask.ModRevision,
		Claim: &pb.Claim{Key: queue.MakeClaimKey(job.Record.Id, subtask.Record.Id), FencingToken: subtask.FencingToken},
		slot:  &slot{}, SessionContext: ctx, SlotBytes: min(job.Record.Plan.GetSlotBytes(subtask.Record.Kind), worker.Registration.GetMaxSlotBytes()), Limits: worker.limits,
	}
	task.context, task.cancel = context.WithCancel(kvclient.WithCounters(ctx, &task.retryCounters))
	// Buffers that have grown for a larger slot would break the budget.
	for _, free := range worker.freeSlots {
		if free.sizeBytes > task.SlotBytes {
			*free = slot{}
		}
	}
	if count := len(worker.freeSlots); count > 0 {
		task.slot, worker.freeSlots = worker.freeSlots[count-1], worker.freeSlots[:count-1]
	}
	task.slot.sizeBytes = task.SlotBytes
	spareCount := max(int(worker.Registration.CountSlots(task.SlotBytes))-len(worker.executions)-1, 0)
	worker.freeSlots = slices.Delete(worker.freeSlots, min(spareCount, len(worker.freeSlots)), len(worker.freeSlots))
	worker.executions = append(worker.executions, task)
	return task
}

// executeSubtask runs one claim, and frees its slot once the mirror shows that the claim has ended.
func (worker *worker) executeSubtask(task *Execution) {
	task.run()
	mirror := worker.Mirror
	mirror.Lock()
	defer mirror.Unlock()
	_ = mirror.WaitUntil(task.context, func() bool { return !task.isClaimedIn(mirror.GetState()) })
	task.cancel()
	worker.executions = slices.DeleteFunc(worker.executions, func(other *Execution) bool { return other == task })
	worker.freeSlots = append(worker.freeSlots, task.slot)
	worker.isChanged = true
	mirror.Broadcast()
}

// claimRequest claims subtasks of one job in one transaction.
type claimRequest struct {
	jobID          uint64
	jobModRevision int64
	// stateRevision is the revision at which the subtasks were pending.
	stateRevision int64
	subtasks      []queue.Subtask
	recordBytes   int
}

func (worker *worker) requestClaims(ctx context.Context, request *claimRequest) {
	name, now := worker.Registration.Name, worker.Runtime.Now()
	conditions := []metakv.Condition{metakv.RequireModifiedAt(queue.MakeJobKey(request.jobID), request.jobModRevision)}
	var operations []metakv.Operation
	for _, subtask := range request.subtasks {
		record := subtask.Record.CloneVT()
		if record.Worker != "" {
			record.Counters.InterruptedClaimCount++
			queue.AddSubtaskEvent(record, now, "expiry", "the claim of %s on %s subtask %d ended by expiry, revocation or a pause; %s redoes the work since the last checkpoint",
				record.Worker, queue.FormatKind(record.Kind), record.Id, name)
		} else {
			queue.AddSubtaskEvent(record, now, queue.ClaimEventKind, "%s claimed %s subtask %d", name, queue.FormatKind(record.Kind), record.Id)
		}
		record.Worker = name
		claimKey, subtaskKey := queue.MakeClaimKey(request.jobID, record.Id), queue.MakeSubtaskKey(request.jobID, record.Id)
		conditions = append(conditions, metakv.RequireAbsent(claimKey), metakv.RequireModifiedAt(subtaskKey, subtask.ModRevision))
		operations = append(operations, metakv.PutWithLease(claimKey, []byte(name), worker.lease), metakv.Put(subtaskKey, queue.Encode(record)))
	}
	var result metakv.CommitResult
	err := faults.Reach(ctx, "worker.before_claim")
	if err == nil {
		result, err = queue.CommitUntilKnown(ctx, worker.Runtime, worker.Metadata, conditions, operations...)
	}
	if err != nil {
		if concurrency.Sleep(ctx, worker.Runtime, assignmentTimeout) == nil {
			worker.Logger.Warn("a claim request failed", "job_id", request.jobID, "subtask_count", len(request.subtasks), "error", err)
		}
	} else if !result.IsApplied {
		claimConflictsCounter.Inc()
	}

	mirror := worker.Mirror
	mirror.Lock()
	defer mirror.Unlock()
	if err == nil {
		// A failed condition means that the queue changed after stateRevision.
		awaitedRevision := request.stateRevision + 1
		if result.IsApplied {
			awaitedRevision = result.Revision
		}
		_ = mirror.WaitUntil(ctx, func() bool { return mirror.GetState().Revision >= awaitedRevision })
	}
	for _, subtask := range request.subtasks {
		delete(worker.requestedClaims, subtaskID{request.jobID, subtask.Record.Id})
	}
	worker.isChanged = true
	mirror.Broadcast()
}
