package worker

import (
	"cmp"
	"slices"
	"time"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/rpc/pb"
)

const (
	// assignmentTimeout is how long a subtask is left to the worker that it is assigned to, which may
	// have died without its lease expiring yet.
	assignmentTimeout = 200 * time.Millisecond
	// Under a row limit, a worker uses one slot per this many rows per second. More would only make
	// runs smaller.
	rowsPerSecondPerSlot = 50_000
	maxClaimsPerRequest  = 128
	// A subtask's record holds up to five keys, and a request must fit in metakv.MaxTransactionBytes.
	maxClaimRequestBytes = 1 << 20

	// minWorkPerResumption limits the share of a slot's time that subtasks which take turns spend on reaching their next_key.
	minWorkPerResumption = 4

	// The checkpoint interval grows with the number of claims, which bounds the write rate in etcd.
	checkpointIntervalPerClaim = 100 * time.Millisecond
	minCheckpointInterval      = time.Second
	maxCheckpointInterval      = 8 * time.Second
)

// clusterLoad summarizes the claims of all workers.
type clusterLoad struct {
	workers  []*pb.WorkerRegistration
	rowLimit uint64
	// slotBytes is the most memory that a claimed or claimable subtask asks for.
	slotBytes      uint64
	subtaskCount   int
	claimCount     int
	claimsByWorker map[string]int
	// onlyPlan is queue.State.GetOnlyPlan.
	onlyPlan *pb.JobPlan
	// claimLimits holds, by name, the slots that slow workers use. slowHosts is immutable.
	claimLimits map[string]int
	slowHosts   map[string]bool
	// jobs holds the running jobs, oldest first.
	jobs []*jobLoad
}

type jobLoad struct {
	job        *queue.Job
	claimCount int
	// claimable holds the pending subtasks whose inputs are ready.
	claimable []queue.Subtask
}

// getClaimLimit returns how many claims a worker may hold when it claims a subtask of the kind.
func (load *clusterLoad) getClaimLimit(registration *pb.WorkerRegistration, kind pb.SubtaskKind) int {
	if limit, isSlow := load.claimLimits[registration.Name]; isSlow {
		return limit
	}
	return load.getSlotCount(registration, kind)
}

// getSlotCount returns how many claims a worker may keep while it executes a subtask of the kind.
func (load *clusterLoad) getSlotCount(registration *pb.WorkerRegistration, kind pb.SubtaskKind) int {
	slotCount := load.onlyPlan.LimitSlots(registration, registration.CountSlots(load.slotBytes))
	if registration.IsSlotCountFixed {
		return int(slotCount)
	}
	workerCount := uint64(max(len(load.workers), 1))
	if scheduling := queue.GetScheduling(kind); load.rowLimit > 0 && scheduling.IsRowLimited && !scheduling.KeepsSlots {
		slotCount = min(load.rowLimit/workerCount/rowsPerSecondPerSlot+1, slotCount)
	}
	return int(slotCount)
}

func (load *clusterLoad) getCheckpointInterval() time.Duration {
	return min(max(time.Duration(load.claimCount)*checkpointIntervalPerClaim, minCheckpointInterval), maxCheckpointInterval)
}

// updateLoad recomputes the load and this worker's share of the row limit.
func (worker *worker) updateLoad(state *queue.State) {
	load := clusterLoad{workers: state.ListWorkers(), rowLimit: state.RowLimit, claimsByWorker: map[string]int{}, onlyPlan: state.GetOnlyPlan()}
	ownClaimCounts, claimCounts := map[pb.SubtaskKind]int{}, map[pb.SubtaskKind]int{}
	for _, job := range state.ListJobs() {
		if !job.HasRunningSubtasks() {
			continue
		}
		current, isReadyToIngest := &jobLoad{job: job}, job.IsReadyToIngest()
		if index := len(load.jobs); index < len(worker.load.jobs) {
			current.claimable = worker.load.jobs[index].claimable[:0]
		}
		for _, subtask := range job.GetSubtasks() {
			kind := subtask.Kind
			if subtask.FencingToken != 0 {
				current.claimCount++
				claimCounts[kind]++
				load.claimsByWorker[subtask.Holder]++
				if subtask.Lease == worker.lease {
					ownClaimCounts[kind]++
				}
			} else if subtask.IsPending() && queue.GetScheduling(kind).IsUrgent {
				current.claimable = slices.Insert(current.claimable, 0, subtask)
			} else if subtask.IsPending() && (!queue.GetScheduling(kind).NeedsFinalRuns || isReadyToIngest) {
				current.claimable = append(current.claimable, subtask)
			} else {
				continue
			}
			load.slotBytes = max(load.slotBytes, job.Record.Plan.GetSlotBytes(kind))
		}
		load.subtaskCount += len(job.GetSubtasks())
		load.claimCount += current.claimCount
		load.jobs = append(load.jobs, current)
	}
	load.limitSlowWorkers()
	worker.load = load
	for kind, limiter := range worker.limiters {
		limiter.setShare(worker.Runtime.Now(), load.rowLimit, ownClaimCounts[kind], claimCounts[kind])
	}
}

// selectClaims fills the free slots, each from the job with the fewest claims. hasDeferredSubtask
// is true if a slot stays free only because the subtasks are assigned to other workers.
func (worker *worker) selectClaims(state *queue.State) (requests []*claimRequest, hasDeferredSubtask bool) {
	usedSlotCount := len(worker.executions)
	for id := range worker.requestedClaims {
		if state.GetJob(id.jobID).GetSubtask(id.subtaskID).Lease != worker.lease {
			usedSlotCount++
		}
	}
	if usedSlotCount >= int(worker.Registration.SlotCount) {
		return nil, false
	}
	type candidateJob struct {
		*jobLoad
		candidates []queue.Subtask
		request    *claimRequest
	}
	var jobs []*candidateJob
	pendingSince := map[subtaskID]time.Time{}
	for _, job := range worker.load.jobs {
		candidates, hasDeferred := worker.listCandidates(job, usedSlotCount, pendingSince)
		hasDeferredSubtask = hasDeferredSubtask || hasDeferred
		request := &claimRequest{jobID: job.job.Record.Id, jobModRevision: job.job.ModRevision, stateRevision: state.Revision}
		jobs = append(jobs, &candidateJob{jobLoad: job, candidates: candidates, request: request})
	}
	worker.pendingSince = pendingSince
	for {
		jobs = slices.DeleteFunc(jobs, func(job *candidateJob) bool {
			return len(job.candidates) == 0 || len(job.request.subtasks) == maxClaimsPerRequest || job.request.recordBytes >= maxClaimRequestBytes ||
				usedSlotCount >= worker.load.getClaimLimit(worker.Registration, job.candidates[0].Record.Kind)
		})
		if len(jobs) == 0 {
			return requests, hasDeferredSubtask
		}
		preferredJobs := slices.DeleteFunc(slices.Clone(jobs), func(job *candidateJob) bool { return worker.isJobDelayed(job.request.jobID) })
		if len(preferredJobs) == 0 {
			preferredJobs = jobs
		}
		// Jobs with equal claim counts take turns: the subtraction wraps around for earlier ids.
		job := slices.MinFunc(preferredJobs, func(left, right *candidateJob) int {
			return cmp.Or(cmp.Compare(left.claimCount, right.claimCount),
				cmp.Compare(left.request.jobID-worker.lastJobID-1, right.request.jobID-worker.lastJobID-1))
		})
		if len(job.request.subtasks) == 0 {
			requests = append(requests, job.request)
		}
		job.request.subtasks = append(job.request.subtasks, job.candidates[0])
		job.request.recordBytes += job.candidates[0].Record.SizeVT()
		worker.requestedClaims[subtaskID{job.request.jobID, job.candidates[0].Record.Id}] = true
		job.candidates, worker.lastJobID = job.candidates[1:], job.request.jobID
		job.claimCount++
		usedSlotCount++
	}
}

// findAssignee returns the subtask's preferred worker if that is registered, and otherwise worker (id mod worker count).
func (load *clusterLoad) findAssignee(record *pb.Subtask) *pb.WorkerRegistration {
	if record.PreferredWorker != "" {
		index, isFound := slices.BinarySearchFunc(load.workers, record.PreferredWorker, func(other *pb.WorkerRegistration, name string) int { return cmp.Compare(other.Name, name) })
		if isFound {
			return load.workers[index]
		}
	}
	return load.workers[record.Id%uint64(len(load.workers))]
}

// listCandidates returns the subtasks of a job that this worker may claim, best first.
//
// All workers derive the same assignment from the queue, so they rarely request the same subtask. A
// subtask is assigned to the worker of findAssignee if that one has a free slot, and otherwise to
// one of those that have.
func (worker *worker) listCandidates(job *jobLoad, usedSlotCount int, pendingSince map[subtaskID]time.Time) (candidates []queue.Subtask, hasDeferred bool) {
	load, name, now := &worker.load, worker.Registration.Name, worker.Runtime.Now()
	if len(job.claimable) == 0 || len(load.workers) == 0 {
		return nil, false
	}
	kind := job.claimable[0].Record.Kind
	if usedSlotCount >= load.getClaimLimit(worker.Registration, kind) {
		return nil, false
	}
	hasFreeSlot := func(other *pb.WorkerRegistration) bool {
		return other.Name == name || load.claimsByWorker[other.Name] < load.getClaimLimit(other, kind)
	}
	idleWorkers := slices.DeleteFunc(slices.Clone(load.workers), func(other *pb.WorkerRegistration) bool { return !hasFreeSlot(other) })
	var foreign []queue.Subtask
	for _, subtask := range job.claimable {
		record := subtask.Record
		id := subtaskID{job.job.Record.Id, record.Id}
		if worker.requestedClaims[id] {
			continue
		}
		assignee := load.findAssignee(record)
		isOwn := assignee.Name == name
		if !hasFreeSlot(assignee) && len(idleWorkers) > 0 {
			assignee = idleWorkers[record.Id/uint64(len(load.workers))%uint64(len(idleWorkers))]
		}
		delay, isAllowed := takeover.GetReclaimDelay(record, name, load.workers, hasFreeSlot)
		if !isAllowed {
			continue
		}
		// A worker whose claim was interrupted gives the others the first chance.
		if assignee.Name != name || (record.Worker == name && len(idleWorkers) > 1) {
			delay = max(delay, assignmentTimeout)
		}
		if delay > 0 {
			since, isKnown := worker.pendingSince[id]
			if !isKnown || since.After(now) {
				since = now
			}
			if pendingSince[id] = since; now.Sub(since) < delay {
				hasDeferred = true
				continue
			}
		}
		if isOwn {
			candidates = append(candidates, subtask)
		} else {
			foreign = append(foreign, subtask)
		}
	}
	if len(foreign) > 0 {
		// Workers that become idle together do not yet see each other, so each starts elsewhere.
		start := worker.Runtime.Uint64() % uint64(len(foreign))
		candidates = slices.Concat(candidates, foreign[start:], foreign[:start])
	}
	return candidates, hasDeferred
}

// shouldYield reports whether an execution should release its claim at its next checkpoint. It
// counts the claim as released if so. Only a checkpoint with progress yields to another subtask, because
// two jobs could otherwise exchange a slot without end.
func (worker *worker) shouldYield(task *Execution, hasProgress bool) bool {
	worker.Mirror.Lock()
	defer worker.Mirror.Unlock()
	load, usedSlotCount := &worker.load, 0
	for _, other := range worker.executions {
		if !other.isYielding {
			usedSlotCount++
		}
	}
	position := slices.IndexFunc(load.jobs, func(job *jobLoad) bool { return job.job.Record.Id == task.id.jobID })
	if hasProgress {
		worker.blockedJobs.RecordProgress(task.id.jobID)
	}
	if task.isYielding || position < 0 {
		return task.isYielding
	}
	own, slotCount := load.jobs[position], load.getSlotCount(worker.Registration, task.kind)
	isOtherJobStarved := slices.ContainsFunc(load.jobs, func(other *jobLoad) bool {
		return other != own && len(other.claimable) > 0 && !worker.isJobDelayed(other.job.Record.Id) && (other.claimCount == 0 || other.claimCount+1 < own.claimCount)
	})
	isInputWaiting := queue.GetScheduling(task.kind).NeedsFinalRuns && len(own.claimable) > 0 && own.claimable[0].Record.Kind != task.kind
	hasWorked := hasProgress && worker.Runtime.GetUptime() >= task.minYieldUptime
	task.isYielding = usedSlotCount > slotCount || (usedSlotCount == slotCount && hasWorked && (isOtherJobStarved || isInputWaiting))
	return task.isYielding
}

// isJobDelayed requires the mirror's mutex.
func (worker *worker) isJobDelayed(jobID uint64) bool {
	return worker.blockedJobs.IsDelayed(jobID, worker.Runtime.GetUptime())
}
