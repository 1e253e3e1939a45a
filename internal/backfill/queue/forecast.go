package queue

import (
	"cmp"
	"slices"

	"rangefill/internal/rpc/pb"
)

// The approximate costs of a row in later phases, relative to earlier ones (journal/build-sizing.md).
const (
	// ingestCostFactor is relative to a scan without its reads, which wide rows can make much longer.
	ingestCostFactor = 1.6
	// validateCostFactor is relative to an ingest.
	validateCostFactor = 0.3
)

// measureCheckpoints returns the seconds per row of the whole cluster over the latest checkpoints,
// and the share of that time in which scans did not read. It returns 0 if there is no measurement.
// It uses only durations, so it compares no clocks of different nodes.
func (job *Job) measureCheckpoints(claimCount int) (secondsPerRow, processingShare float64) {
	measured := slices.DeleteFunc(slices.Clone(job.GetSubtasks()), func(subtask Subtask) bool {
		return subtask.Record.LastCheckpointMicroseconds == 0
	})
	slices.SortFunc(measured, func(left, right Subtask) int { return cmp.Compare(right.ModRevision, left.ModRevision) })
	var rowCount, microseconds, readMicroseconds float64
	for _, subtask := range measured[:min(len(measured), 2*claimCount)] {
		if subtask.Record.Kind == measured[0].Record.Kind {
			rowCount += float64(subtask.Record.LastCheckpointRowCount)
			microseconds += float64(subtask.Record.LastCheckpointMicroseconds)
			readMicroseconds += float64(subtask.Record.LastReadMicroseconds)
		}
	}
	if rowCount == 0 {
		return 0, 0
	}
	return microseconds / 1e6 / rowCount / float64(claimCount), max(1-readMicroseconds/microseconds, 0)
}

// fillForecast sets the progress, the rate and the remaining time.
func (job *Job) fillForecast(status *JobStatus, rowLimit uint64, hasValidation bool) {
	countRemaining := func(doneCount uint64) float64 { return float64(status.RowsTotal - min(doneCount, status.RowsTotal)) }
	scanRows, ingestRows, validateRows, phaseCount := countRemaining(status.RowsScanned), countRemaining(status.RowsIngested), 0.0, 2.0
	if hasValidation {
		validateRows, phaseCount = countRemaining(status.RowsValidated), 3
	}
	if job.Record.State == pb.JobState_JOB_STATE_PUBLIC {
		status.Progress = 1
	} else if status.RowsTotal > 0 {
		status.Progress = 1 - (scanRows+ingestRows+validateRows)/(phaseCount*float64(status.RowsTotal))
	}
	currentCost, processingShare := job.measureCheckpoints(len(status.ActiveSubtasks))
	if currentCost == 0 {
		return
	}
	ingestCost := currentCost * min(ingestCostFactor*processingShare, 1)
	validateCost := ingestCost * validateCostFactor
	if status.Phase == "validate" {
		validateCost = currentCost
	} else if rowLimit > 0 {
		limitCost := 1 / float64(rowLimit)
		if currentCost < 1.25*limitCost {
			// The limit sets the pace, and it does not apply to validation.
			currentCost, validateCost = limitCost, 0
		}
		ingestCost = max(min(ingestCost, currentCost), limitCost)
	}
	status.RowsPerSecond = 1 / currentCost
	status.ETASeconds = scanRows*currentCost + ingestRows*ingestCost + validateRows*validateCost
}
