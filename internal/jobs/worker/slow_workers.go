package worker

import "math"

// minSlowness is the cost per row, relative to the mean, from which a worker is slow and not just unlucky.
const minSlowness = 1.25

// checkpointCost sums the last checkpoints of finished subtasks.
type checkpointCost struct{ microseconds, rowCount float64 }

// limitSlowWorkers returns clusterLoad.claimLimits if only one job runs.
//
// A worker's subtasks share its cores and its link, so each takes a time in proportion to their number. A slow worker holds as
// many as it can finish while the others empty the queue and finish theirs. Every worker derives the same limits from the queue.
func (load *clusterLoad) limitSlowWorkers() (claimLimits map[string]int) {
	if len(load.jobs) != 1 || len(load.jobs[0].claimable) == 0 || load.rowLimit > 0 {
		return nil
	}
	job := load.jobs[0]
	kind, costs := job.claimable[0].Kind, map[string]checkpointCost{}
	for _, subtask := range job.job.GetSubtasks() {
		if subtask.Kind != kind || subtask.Record.FinishingWorker == "" {
			continue
		}
		record := subtask.Record
		cost := costs[record.FinishingWorker]
		costs[record.FinishingWorker] = checkpointCost{cost.microseconds + float64(record.LastCheckpointMicroseconds), cost.rowCount + float64(record.LastCheckpointRowCount)}
	}
	var total checkpointCost
	totalSlotCount := 0
	for _, registration := range load.workers {
		cost := costs[registration.Name]
		total = checkpointCost{total.microseconds + cost.microseconds, total.rowCount + cost.rowCount}
		totalSlotCount += load.getSlotCount(registration, kind)
	}
	// remainingRounds is in units of the mean duration of a subtask.
	remainingRounds := 1 + float64(len(job.claimable))/float64(totalSlotCount)
	claimLimits = map[string]int{}
	for _, registration := range load.workers {
		cost := costs[registration.Name]
		if cost.rowCount == 0 {
			continue
		}
		if slowness := cost.microseconds / cost.rowCount / (total.microseconds / total.rowCount); slowness > max(remainingRounds, minSlowness) {
			claimLimits[registration.Name] = int(math.Ceil(float64(load.getSlotCount(registration, kind)) * remainingRounds / slowness))
		}
	}
	return claimLimits
}
