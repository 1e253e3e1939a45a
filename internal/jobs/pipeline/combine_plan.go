package pipeline

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

func makeCombineSubtask(plan *queue.Plan, inputs []queue.Run) *pb.Subtask {
	return &pb.Subtask{
		Kind: pb.SubtaskKind_SUBTASK_KIND_COMBINE, Span: plan.GetEntrySpan(),
		InputSpan: &pb.Span{StartKey: inputs[0].Record.Span.StartKey, EndKey: inputs[len(inputs)-1].Record.Span.EndKey},
	}
}

// planEarlyCombines returns a combine subtask for the runs of each finished scan subtask, if the scan
// is going to exceed mergeWidth runs. A slow scan writes a small run per checkpoint interval and
// leaves the workers idle, so these subtasks overlap it.
func planEarlyCombines(plan *queue.Plan, current *owner.Snapshot, mergeWidth uint64) (combines []*pb.Subtask) {
	var finishedSpans, combiningSpans []*pb.Span
	var scanCount, checkpointCount uint64
	for _, subtask := range current.Subtasks {
		switch record := subtask.Record; {
		case record.Kind == pb.SubtaskKind_SUBTASK_KIND_COMBINE && !record.IsDone():
			combiningSpans = append(combiningSpans, record.InputSpan)
		case record.Kind == pb.SubtaskKind_SUBTASK_KIND_SCAN && !record.IsRescan:
			if scanCount++; record.IsDone() {
				finishedSpans, checkpointCount = append(finishedSpans, record.Span), checkpointCount+record.Counters.CheckpointCount
			}
		}
	}
	if finishedCount := uint64(len(finishedSpans)); finishedCount == scanCount || checkpointCount*scanCount <= mergeWidth*finishedCount {
		return nil
	}
	findRun := func(key []byte) int {
		position, _ := slices.BinarySearchFunc(current.Runs, key, func(run queue.Run, key []byte) int { return bytes.Compare(run.Record.Span.StartKey, key) })
		return position
	}
	for _, span := range finishedSpans {
		inputs := current.Runs[findRun(span.StartKey):findRun(span.EndKey)]
		if len(inputs) > 1 && queue.AreRunsTiling(inputs, span) && !slices.ContainsFunc(combiningSpans, span.Overlaps) {
			combines = append(combines, makeCombineSubtask(plan, inputs[:min(len(inputs), queue.MaxCombineWidth)]))
		}
	}
	return combines
}

// createCombineSubtasks follows the scan. It groups just enough adjacent runs to get below the merge width.
func createCombineSubtasks(ctx context.Context, driver *owner.Driver, runs []queue.Run) error {
	if !queue.AreRunsTiling(runs, driver.Job.SourceSpan) {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "the %d runs of job %d overlap", len(runs), driver.JobID)
	}
	// The margin keeps the rescan of a lost run from needing another pass.
	targetCount := max(int(driver.Job.Plan.MaxMergeWidth)*15/16, 1)
	groupSize := min((len(runs)+targetCount-1)/targetCount, queue.MaxCombineWidth)
	excessCount := len(runs) - targetCount
	var subtasks []*pb.Subtask
	for group := range slices.Chunk(runs, groupSize) {
		if excessCount > 0 && len(group) > 1 {
			excessCount -= len(group) - 1
			subtasks = append(subtasks, makeCombineSubtask(driver.Plan, group))
		}
	}
	return driver.AddSubtasks(ctx, subtasks, func(next *pb.Job) {
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "%d subtasks combine %d runs in groups of %d", len(subtasks), len(runs), groupSize)
	})
}
