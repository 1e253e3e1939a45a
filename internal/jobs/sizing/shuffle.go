package sizing

// A job with more runs than one merge can read partitions in two levels. Its scans write coarse runs, whose slices
// hold many partitions, and combines turn groups of those into runs with a slice per partition. See journal/two-level-shuffle.md.

import (
	"math"

	"rangefill/internal/rpc/pb"
)

const (
	// The cost per key of a merge rises steeply above preferredCombinedRunCount sources.
	preferredCombinedRunCount = 1024
	// A combine fetches about this many coarse slices of each input per checkpoint.
	coarseSlicesPerCheckpoint = 8
	// The upload of a stripe, with its syncs, costs about as much as fetchesPerUpload requests of a merge.
	fetchesPerUpload = 4
	minStripeBytes   = 1 << 20
	// Runs are enlarged up to maxRunSizeFactor times if they would exceed maxRunShare of the merge width, and then take enlargedRunShare of it.
	maxRunSizeFactor              = 4
	maxRunShare, enlargedRunShare = 0.75, 0.6
)

// enlargeRuns raises the plan's default checkpoint limit if that saves the second level. A crash then repeats more work.
func enlargeRuns(plan *pb.JobPlan, maxSlotBytes uint64) {
	rowCount, mergeWidth := float64(plan.EstimatedRowCount), float64(getMergeWidth(maxSlotBytes))
	rowLimit := uint64(rowCount / min(enlargedRunShare*mergeWidth, maxSubtaskCount) / fillFactor)
	capacity, _ := GetRunCapacity(maxSlotBytes, plan)
	if rowCount/(fillFactor*DefaultCheckpointRowLimit) > maxRunShare*mergeWidth && rowLimit <= min(capacity, maxRunSizeFactor*DefaultCheckpointRowLimit) {
		plan.CheckpointRowLimit, plan.ScanIntervalFactor = rowLimit, uint32(divideRoundingUp(rowLimit, DefaultCheckpointRowLimit))
	}
}

// GetCombinedRunCounts returns how many runs the combines should leave, and the most that keeps a margin below the merge width.
func GetCombinedRunCounts(plan *pb.JobPlan) (preferredCount, maxCount int) {
	maxCount = max(int(plan.MaxMergeWidth)/2, 1)
	return min(preferredCombinedRunCount, maxCount), maxCount
}

// ChoosePartitionsPerSlice returns the pb.RunPart.PartitionsPerSlice of a coarse run. A partition fills about one
// checkpoint, of which each combine has an equal share.
func ChoosePartitionsPerSlice(plan *pb.JobPlan) uint32 {
	combineCount, _ := GetCombinedRunCounts(plan)
	return uint32(max(combineCount/coarseSlicesPerCheckpoint, 2))
}

// ChooseStripeCount returns the number of stripes per run that minimizes the cost of all uploads and fetches. See journal/striped-runs.md.
func (layout *Layout) ChooseStripeCount(stores []*pb.StoreStatus) int {
	liveCount := 0.0
	for _, status := range stores {
		if status.Store.IsAlive {
			liveCount++
		}
	}
	return max(min(int(math.Sqrt(liveCount/fetchesPerUpload)), int(layout.runBytes/minStripeBytes)/(len(layout.ScanKeys)+1)), 1)
}
