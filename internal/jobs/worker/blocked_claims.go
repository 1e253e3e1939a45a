package worker

import (
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
)

const (
	// A claim is blocked after an activityInterval with minBlockedBackoffCount failed requests and no checkpoint.
	minBlockedBackoffCount = 3
	// blockedJobDelay is how long the other jobs keep their slots after a job was blocked.
	blockedJobDelay = time.Minute
)

// isJobDelayed requires the mirror's mutex.
func (worker *worker) isJobDelayed(jobID uint64) bool {
	blockedUptime, isBlocked := worker.blockedUptimes[jobID]
	return isBlocked && worker.Runtime.GetUptime()-blockedUptime < blockedJobDelay
}

// yieldBlockedClaim ends the claim if another job needs its slot. That job must have progressed since it
// was last blocked itself, because two jobs could otherwise exchange a slot without end.
func (task *execution) yieldBlockedClaim() {
	worker, load := task.worker, &task.worker.load
	worker.Mirror.Lock()
	worker.blockedUptimes[task.id.jobID] = worker.Runtime.GetUptime()
	isSlotNeeded := slices.ContainsFunc(load.jobs, func(other *jobLoad) bool {
		_, isBlocked := worker.blockedUptimes[other.job.Record.Id]
		return !isBlocked && len(other.claimable) > 0 && len(worker.executions) >= load.getSlotCount(worker.Registration, other.claimable[0].Kind)
	})
	worker.Mirror.Unlock()
	if isSlotNeeded {
		// An error means that the claim has ended.
		_, _ = queue.CommitUntilKnown(task.context, worker.Runtime, worker.Metadata,
			[]metakv.Condition{metakv.RequireCreatedAt(task.claim.Key, task.claim.FencingToken)}, metakv.Delete(task.claim.Key))
	}
}
