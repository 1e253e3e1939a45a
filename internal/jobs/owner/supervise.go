package owner

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/rpc/pb"
)

const (
	SupervisionInterval = time.Second
	// A job that a full disk paused is resumed once no disk is full, and otherwise tried again
	// periodically, because the replicas may have moved.
	minDiskPause       = 2 * time.Second
	maxDiskPause       = 30 * time.Second
	maxNamedStoreCount = 3
)

// Snapshot is a copy of a job's part of the queue.
type Snapshot struct {
	Subtasks  []queue.Subtask
	Runs      []queue.Run
	rowLimit  uint64
	idleSlots int
	workers   []*pb.WorkerRegistration
}

// WaitForSubtasks is WaitForSnapshot for the end of all subtasks of kinds. isDone reports whether they have ended in current.
func (driver *Driver) WaitForSubtasks(ctx context.Context, kinds ...pb.SubtaskKind) (current *Snapshot, isDone bool, err error) {
	current, err = driver.WaitForSnapshot(ctx, func(job *queue.Job) bool {
		isDone = !slices.ContainsFunc(kinds, job.HasUnfinished)
		return isDone
	})
	return current, isDone, err
}

// WaitForSnapshot returns once needsOwner is true, or when SuperviseClaims is due. needsOwner runs under the
// mirror's mutex, and its last call sees the state that is returned.
func (driver *Driver) WaitForSnapshot(ctx context.Context, needsOwner func(job *queue.Job) bool) (*Snapshot, error) {
	isObsolete := false
	inspect := func(state *queue.State) bool {
		job := state.GetJob(driver.JobID)
		isObsolete = job == nil || job.ModRevision != driver.modRevision
		return isObsolete || needsOwner(job)
	}
	now := driver.Runtime.Now()
	if driver.nextInspection.IsZero() || driver.nextInspection.After(now.Add(SupervisionInterval)) {
		driver.nextInspection = now.Add(SupervisionInterval)
	}
	waitContext, cancel := driver.Runtime.WithTimeout(ctx, driver.nextInspection.Sub(now))
	_ = driver.Mirror.WaitForState(waitContext, inspect)
	cancel()
	current := &Snapshot{}
	driver.Mirror.ReadState(func(state *queue.State) {
		if inspect(state); isObsolete {
			return
		}
		job := state.GetJob(driver.JobID)
		current.Subtasks, current.Runs = slices.Clone(job.GetSubtasks()), job.GetRuns()
		current.rowLimit, current.idleSlots, current.workers = state.RowLimit, countIdleSlots(state), state.ListWorkers()
	})
	if isObsolete {
		return nil, ErrConflict
	}
	return current, ctx.Err()
}

// SuperviseClaims follows each WaitForSnapshot that leaves the kind nothing to do. It revokes stalled claims,
// notices a dropped table, and shows which stores slow the job.
func (driver *Driver) SuperviseClaims(ctx context.Context, current *Snapshot) error {
	driver.nextInspection = time.Time{}
	if err := driver.checkTableExists(ctx); err != nil {
		return err
	}
	if err := driver.revokeStalledClaims(ctx, current); err != nil {
		return err
	}
	stores, err := driver.Cluster.ListStores(ctx)
	if err != nil {
		return err
	}
	return driver.SetWaitReason(ctx, describeSlowStores(stores))
}

func (driver *Driver) checkTableExists(ctx context.Context) (err error) {
	if driver.Job.TableId != 0 {
		_, err = driver.Catalog.GetTableByID(ctx, driver.Job.TableId)
	}
	return err
}

// WaitForWorkers returns the live workers, once there is one.
func (driver *Driver) WaitForWorkers(ctx context.Context) (workers []*pb.WorkerRegistration, err error) {
	err = driver.Mirror.WaitForState(ctx, func(state *queue.State) bool {
		workers = state.ListWorkers()
		return len(workers) > 0
	})
	return workers, err
}

func countIdleSlots(state *queue.State) (count int) {
	var slotBytes uint64
	for _, job := range state.ListJobs() {
		isReadyToIngest := job.Record.SubtaskCount > 0 && job.IsReadyToIngest()
		for _, subtask := range job.GetSubtasks() {
			isClaimable := job.Record.State == pb.JobState_JOB_STATE_RUNNING && subtask.IsPending() &&
				(isReadyToIngest || !queue.GetScheduling(subtask.Kind).NeedsFinalRuns)
			if subtask.FencingToken != 0 || isClaimable {
				count--
				slotBytes = max(slotBytes, job.Record.Plan.GetSlotBytes(subtask.Record.Kind))
			}
		}
	}
	plan := state.GetOnlyPlan()
	for _, worker := range state.ListWorkers() {
		count += int(plan.LimitSlots(worker, worker.CountSlots(slotBytes)))
	}
	return count
}

func (driver *Driver) revokeStalledClaims(ctx context.Context, current *Snapshot) error {
	now := driver.Runtime.Now()
	var conditions []metakv.Condition
	var operations []metakv.Operation
	var example queue.Subtask
	var revokedCount, recordBytes int
	for _, subtask := range driver.stalls.FindStalledClaims(current.Subtasks, current.workers, now) {
		if len(operations) >= MaxPageOperationCount || recordBytes >= maxPageBytes {
			break
		}
		record := subtask.Record.CloneVT()
		takeover.RecordRevocation(record, subtask.Holder)
		subtaskKey, claimKey := queue.MakeSubtaskKey(driver.JobID, record.Id), queue.MakeClaimKey(driver.JobID, record.Id)
		conditions = append(conditions, metakv.RequireModifiedAt(subtaskKey, subtask.ModRevision), metakv.RequireCreatedAt(claimKey, subtask.FencingToken))
		operations = append(operations, metakv.Delete(claimKey), metakv.Put(subtaskKey, queue.Encode(record)))
		example, revokedCount, recordBytes = subtask, revokedCount+1, recordBytes+record.SizeVT()
	}
	if len(operations) == 0 {
		return nil
	}
	next := driver.Job.CloneVT()
	queue.AddJobEvent(next, now, "revocation", "revoked %d claims without progress for %s, such as that of %s on subtask %d",
		revokedCount, takeover.GetStallTimeout(example.Record), example.Holder, example.Record.Id)
	if err := driver.WriteJob(ctx, next, conditions, operations...); err != nil {
		return err
	}
	revokedClaimsCounter.Add(float64(revokedCount))
	return nil
}

// supervisePause notices a dropped table, and resumes a job that a full disk paused.
func (driver *Driver) supervisePause(ctx context.Context) error {
	for pauseDuration := time.Duration(0); ; pauseDuration += SupervisionInterval {
		waitContext, cancel := driver.Runtime.WithTimeout(ctx, SupervisionInterval)
		err := driver.Mirror.WaitForState(waitContext, func(state *queue.State) bool {
			job := state.GetJob(driver.JobID)
			return job == nil || job.ModRevision != driver.modRevision
		})
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if err := driver.checkTableExists(ctx); err != nil {
			return err
		}
		if !driver.Job.IsPausedByFullDisk || pauseDuration < minDiskPause {
			continue
		}
		stores, err := driver.Cluster.ListStores(ctx)
		if err != nil {
			return err
		}
		isFull := func(status *pb.StoreStatus) bool { return status.Store.IsAlive && status.Statistics.GetIsDiskFull() }
		if pauseDuration >= maxDiskPause || !slices.ContainsFunc(stores, isFull) {
			next := driver.Job.CloneVT()
			queue.ResumeJob(next, driver.Runtime.Now(), "trying again after a full disk")
			return driver.WriteJob(ctx, next, nil)
		}
	}
}
