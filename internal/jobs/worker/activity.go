package worker

import (
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
)

// activityInterval exceeds maxCheckpointInterval, so that regular checkpoints need no report.
const activityInterval = 10 * time.Second

// reportActivity rewrites the claim after each interval with transfers but no checkpoint, which keeps the
// owner from revoking it unless another worker is faster. It also yields a blocked claim, and returns when the claim ends.
func (task *execution) reportActivity() {
	ctx, worker := task.context, task.worker
	getModRevision := func() (modRevision int64) {
		worker.Mirror.ReadState(func(state *queue.State) {
			modRevision = state.GetJob(task.id.jobID).GetSubtask(task.id.subtaskID).ModRevision
		})
		return modRevision
	}
	lastModRevision, reportedCount, lastBackoffCount := getModRevision(), uint64(0), uint64(0)
	for concurrency.Sleep(ctx, worker.Runtime, activityInterval) == nil {
		modRevision, messageCount := getModRevision(), task.retryCounters.TransferredMessageCount.Load()
		if modRevision == lastModRevision && messageCount != reportedCount {
			// An error means that the claim has ended.
			_, _ = queue.CommitUntilKnown(ctx, worker.Runtime, worker.Metadata,
				[]metakv.Condition{metakv.RequireCreatedAt(task.claim.Key, task.claim.FencingToken)},
				metakv.PutWithLease(task.claim.Key, []byte(worker.Registration.Name), worker.lease))
			reportedCount = messageCount
		}
		backoffCount := task.retryCounters.BackoffCount.Load()
		if modRevision == lastModRevision && backoffCount-lastBackoffCount >= minBlockedBackoffCount {
			task.yieldBlockedClaim()
		}
		lastModRevision, lastBackoffCount = modRevision, backoffCount
	}
}
