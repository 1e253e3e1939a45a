package pipeline

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

func makeCombineSubtask(plan *queue.Plan, inputs []queue.Run) *pb.Subtask {
	return &pb.Subtask{
		Kind: pb.SubtaskKind_SUBTASK_KIND_COMBINE, Span: plan.GetEntrySpan(),
		InputSpan: &pb.Span{StartKey: inputs[0].Record.Span.StartKey, EndKey: inputs[len(inputs)-1].Record.Span.EndKey},
	}
}

// scanForecast extrapolates the runs that the scans have written, including those that are combined by now.
type scanForecast struct {
	writtenRunCount, remainingRunCount int
	claimCount                         int
	isDone                             bool
}

func makeScanForecast(plan *pb.JobPlan, subtasks []queue.Subtask) scanForecast {
	forecast, rowCount := scanForecast{isDone: true}, uint64(0)
	for _, subtask := range subtasks {
		if subtask.FencingToken != 0 {
			forecast.claimCount++
		}
		if record := subtask.Record; record.Kind == pb.SubtaskKind_SUBTASK_KIND_SCAN {
			if forecast.isDone = forecast.isDone && record.IsDone(); !record.IsRescan {
				forecast.writtenRunCount += int(record.Counters.GetCheckpointCount())
				rowCount += record.Counters.GetScannedRowCount()
			}
		}
	}
	if !forecast.isDone && 0 < rowCount && rowCount < plan.EstimatedRowCount {
		forecast.remainingRunCount = int(uint64(forecast.writtenRunCount) * (plan.EstimatedRowCount - rowCount) / rowCount)
	}
	return forecast
}

// needsCombine reports whether the runs are going to exceed the merge width. A slow scan writes a small run per
// checkpoint interval, which no plan predicts. The first runs of any scan are small too.
func (forecast scanForecast) needsCombine(plan *pb.JobPlan) bool {
	mergeWidth := int(plan.MaxMergeWidth)
	return !forecast.isDone && forecast.writtenRunCount > mergeWidth/2 && forecast.writtenRunCount+forecast.remainingRunCount > mergeWidth
}

// chooseCombineWidth returns the number of inputs of the next combine subtasks. It falls towards the end of the
// scan, so that the slots finish together.
func (forecast scanForecast) chooseCombineWidth(plan *pb.JobPlan) int {
	getWidth := func(outputCount int) int {
		return min(max((forecast.writtenRunCount+forecast.remainingRunCount-1)/outputCount+1, 2), queue.MaxCombineWidth)
	}
	preferredCount, maxCount := sizing.GetCombinedRunCounts(plan)
	return min(max(2*forecast.remainingRunCount/max(forecast.claimCount, 1), getWidth(maxCount)), getWidth(preferredCount))
}

// planCombines returns a combine subtask for every width adjacent coarse runs that have none, and for fewer if
// no further run can join them.
func planCombines(plan *queue.Plan, sourceSpan *pb.Span, current *owner.Snapshot, width int) (combines []*pb.Subtask) {
	runs := current.Runs
	isInput := make([]bool, len(runs))
	for index, run := range runs {
		isInput[index] = run.IsCoarse() || len(run.Record.Parts) == 0
	}
	findRun := func(key []byte) int {
		position, _ := slices.BinarySearchFunc(runs, key, func(run queue.Run, key []byte) int { return bytes.Compare(run.Record.Span.StartKey, key) })
		return position
	}
	for _, subtask := range current.Subtasks {
		if record := subtask.Record; record.Kind == pb.SubtaskKind_SUBTASK_KIND_COMBINE && !record.IsDone() {
			clear(isInput[findRun(record.InputSpan.StartKey):findRun(record.InputSpan.EndKey)])
		}
	}
	hasGapBefore := func(index int) bool {
		gap := pb.Span{StartKey: sourceSpan.StartKey, EndKey: sourceSpan.EndKey}
		if index > 0 {
			gap.StartKey = runs[index-1].Record.Span.EndKey
		}
		if index < len(runs) {
			gap.EndKey = runs[index].Record.Span.StartKey
		}
		return !gap.IsEmpty()
	}
	var end int
	for start := 0; start < len(runs); start = end {
		if end = start + 1; !isInput[start] {
			continue
		}
		for end < min(start+width, len(runs)) && isInput[end] && !hasGapBefore(end) {
			end++
		}
		if isComplete := end-start == width || !hasGapBefore(start) && !hasGapBefore(end); isComplete && slices.ContainsFunc(runs[start:end], queue.Run.IsCoarse) {
			combines = append(combines, makeCombineSubtask(plan, runs[start:end]))
		}
	}
	return combines
}

// startCoarseRuns makes all further runs of the scans coarse.
func startCoarseRuns(ctx context.Context, driver *owner.Driver, forecast scanForecast) error {
	next := driver.Job.CloneVT()
	next.Plan.PartitionsPerSlice = sizing.ChoosePartitionsPerSlice(next.Plan)
	queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "the remaining %d of about %d runs will be combined",
		forecast.remainingRunCount, forecast.writtenRunCount+forecast.remainingRunCount)
	return driver.WriteJob(ctx, next, nil)
}

// createCombineSubtasks follows the scan if too many runs remain although none is coarse. It groups just enough
// adjacent runs to get below the merge width.
func createCombineSubtasks(ctx context.Context, driver *owner.Driver, runs []queue.Run) error {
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
