package worker

import (
	"cmp"
	"context"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

// SplitSubtask ends the subtask at the first of the ascending cutKeys, and adds one from each of them.
func (task *Execution) SplitSubtask(ctx context.Context, cutKeys [][]byte) error {
	jobKey := queue.MakeJobKey(task.id.jobID)
	entry, err := task.worker.Metadata.Get(ctx, jobKey)
	job := &pb.Job{}
	if err = cmp.Or(err, job.UnmarshalVT(entry.Value)); err != nil {
		return err
	}
	// The second condition keeps a write that is repeated after a split by the owner from using the old end.
	work := Checkpoint{Conditions: []metakv.Condition{
		metakv.RequireModifiedAt(jobKey, entry.ModRevision), metakv.RequireModifiedAt(queue.MakeSubtaskKey(task.id.jobID, task.id.subtaskID), task.modRevision),
	}}
	bounds := append(slices.Clone(cutKeys), task.Subtask.Span.EndKey)
	for position, startKey := range cutKeys {
		job.SubtaskCount++
		work.Operations = append(work.Operations, queue.PutNewSubtask(task.id.jobID, job.SubtaskCount,
			&pb.Subtask{Kind: task.kind, Span: &pb.Span{StartKey: startKey, EndKey: bounds[position+1]}}))
	}
	queue.AddJobEvent(job, task.worker.Runtime.Now(), "split", "split a large partition of subtask %d into %d pieces", task.id.subtaskID, len(bounds))
	work.Operations = append(work.Operations, queue.MakeJobOperations(job)...)
	_, err = task.commitSubtask(ctx, false, work, func(subtask *pb.Subtask) { subtask.Span.EndKey = cutKeys[0] })
	return err
}
