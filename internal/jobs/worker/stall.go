package worker

import (
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
)

// minMissedTermCount is the number of owner changes after which a worker no longer leaves a revocation to the owner.
const minMissedTermCount = 2

// revokeClaimIfUnsupervised ends the claim if it exceeds its stall timeout across several terms, since each new
// owner restarts that timeout. It returns when the claim ends.
func (task *execution) revokeClaimIfUnsupervised() {
	ctx, worker := task.context, task.worker
	var subtask queue.Subtask
	var checkpointUptime time.Duration
	var ownerTerm int64
	for missedTermCount := 0; concurrency.Sleep(ctx, worker.Runtime, activityInterval) == nil; {
		worker.Mirror.ReadState(func(state *queue.State) {
			if current := state.GetJob(task.id.jobID).GetSubtask(task.id.subtaskID); current.ModRevision != subtask.ModRevision {
				subtask, checkpointUptime, missedTermCount = current, worker.Runtime.GetUptime(), 0
			} else if state.Owner.Exists() && state.Owner.CreateRevision != ownerTerm {
				missedTermCount++
			}
			ownerTerm = state.Owner.CreateRevision
		})
		if missedTermCount < minMissedTermCount || subtask.Record == nil || worker.Runtime.GetUptime()-checkpointUptime < queue.GetStallTimeout(subtask.Record) {
			continue
		}
		key, record := queue.MakeSubtaskKey(task.id.jobID, task.id.subtaskID), subtask.Record.CloneVT()
		queue.AddSubtaskEvent(record, worker.Runtime.Now(), "revocation", "%s released subtask %d after %s and %d owner changes without a checkpoint",
			worker.Registration.Name, record.Id, queue.GetStallTimeout(record), missedTermCount)
		queue.RecordRevocation(record, worker.Registration.Name)
		// An error means that the claim has ended.
		_, _ = queue.CommitUntilKnown(ctx, worker.Runtime, worker.Metadata,
			[]metakv.Condition{metakv.RequireModifiedAt(key, subtask.ModRevision), metakv.RequireCreatedAt(task.claim.Key, task.claim.FencingToken)},
			metakv.Delete(task.claim.Key), metakv.Put(key, queue.Encode(record)))
	}
}
