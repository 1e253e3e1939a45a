package worker

import (
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/platform/concurrency"
)

// monitorClaim carries out the decisions of a takeover.ClaimMonitor until the claim ends.
func (task *Execution) monitorClaim() {
	worker := task.worker
	monitor := takeover.NewClaimMonitor(task.observeClaim())
	for concurrency.Sleep(task.context, worker.Runtime, takeover.ClaimObservationInterval) == nil {
		observation := task.observeClaim()
		decision := monitor.ObserveClaim(observation)
		if decision.ShouldReportActivity {
			task.commitIfClaimed(nil, metakv.PutWithLease(task.Claim.Key, []byte(worker.Registration.Name), worker.lease))
		}
		if decision.ShouldRevoke {
			task.revokeClaim(observation.Subtask)
		}
		if decision.IsBlocked && task.markJobBlocked() {
			task.commitIfClaimed(nil, metakv.Delete(task.Claim.Key))
		}
	}
}

func (task *Execution) observeClaim() takeover.ClaimObservation {
	observation := takeover.ClaimObservation{
		Uptime: task.worker.Runtime.GetUptime(), MessageCount: task.retryCounters.TransferredMessageCount.Load(), BackoffCount: task.retryCounters.BackoffCount.Load(),
	}
	task.worker.Mirror.ReadState(func(state *queue.State) {
		observation.Subtask, observation.OwnerTerm = state.GetJob(task.id.jobID).GetSubtask(task.id.subtaskID), state.Owner.CreateRevision
	})
	return observation
}

func (task *Execution) commitIfClaimed(conditions []metakv.Condition, operations ...metakv.Operation) {
	conditions = append(conditions, metakv.RequireCreatedAt(task.Claim.Key, task.Claim.FencingToken))
	// An error means that the claim has ended.
	_, _ = queue.CommitUntilKnown(task.context, task.worker.Runtime, task.worker.Metadata, conditions, operations...)
}

func (task *Execution) revokeClaim(subtask queue.Subtask) {
	name, key, record := task.worker.Registration.Name, queue.MakeSubtaskKey(task.id.jobID, task.id.subtaskID), subtask.Record.CloneVT()
	queue.AddSubtaskEvent(record, task.worker.Runtime.Now(), "revocation", "%s released subtask %d after %s and several owner changes without a checkpoint",
		name, record.Id, takeover.GetStallTimeout(record))
	takeover.RecordRevocation(record, name)
	task.commitIfClaimed([]metakv.Condition{metakv.RequireModifiedAt(key, subtask.ModRevision)}, metakv.Delete(task.Claim.Key), metakv.Put(key, queue.Encode(record)))
}

// markJobBlocked reports whether a job that is not blocked waits for the execution's slot.
func (task *Execution) markJobBlocked() (isSlotNeeded bool) {
	worker, load := task.worker, &task.worker.load
	worker.Mirror.Lock()
	defer worker.Mirror.Unlock()
	worker.blockedJobs.RecordBlock(task.id.jobID, worker.Runtime.GetUptime())
	return slices.ContainsFunc(load.jobs, func(other *jobLoad) bool {
		return worker.blockedJobs.CanTakeSlot(other.job.Record.Id) && len(other.claimable) > 0 &&
			len(worker.executions) >= load.getSlotCount(worker.Registration, other.claimable[0].Kind)
	})
}
