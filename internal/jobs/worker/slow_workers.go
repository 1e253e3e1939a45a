package worker

// Every worker derives the same limits for slow workers from the queue. They apply while only one job runs, without a row limit.
// See journal/workers-beside-stores.md.

import (
	"maps"
	"math"
	"slices"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

const (
	// From minWorkerSlowness, a worker is slow and not just unlucky. From minHostSlowness, its stores are spared too.
	minWorkerSlowness = 1.25
	minHostSlowness   = 1.5
)

// measureSlowness returns, by name, the time per row of each live worker that has finished a selected subtask, divided by the median.
func (load *clusterLoad) measureSlowness(job *queue.Job, kind pb.SubtaskKind, isOnlyBesideStores bool) map[string]float64 {
	type checkpointSum struct{ microseconds, rowCount uint64 }
	sums := make(map[string]checkpointSum, len(load.workers))
	for _, subtask := range job.GetSubtasks() {
		if record := subtask.Record; subtask.Kind == kind && subtask.IsDone() && (record.IsFinishedBesideStore || !isOnlyBesideStores) {
			sum := sums[record.FinishingWorker]
			sums[record.FinishingWorker] = checkpointSum{sum.microseconds + record.LastCheckpointMicroseconds, sum.rowCount + record.LastCheckpointRowCount}
		}
	}
	slowness := map[string]float64{}
	for _, registration := range load.workers {
		if sum := sums[registration.Name]; sum.rowCount > 0 {
			slowness[registration.Name] = float64(sum.microseconds) / float64(sum.rowCount)
		}
	}
	costs := slices.Sorted(maps.Values(slowness))
	for name := range slowness {
		slowness[name] /= costs[len(costs)/2]
	}
	return slowness
}

// limitSlowWorkers sets claimLimits and slowHosts.
func (load *clusterLoad) limitSlowWorkers() {
	if len(load.jobs) != 1 || len(load.jobs[0].claimable) == 0 || load.rowLimit > 0 {
		return
	}
	job := load.jobs[0]
	kind, totalSlotCount := job.claimable[0].Kind, 0
	for _, registration := range load.workers {
		totalSlotCount += load.getSlotCount(registration, kind)
	}
	// remainingRounds is in units of the typical duration of a subtask.
	remainingRounds := 1 + float64(len(job.claimable))/float64(totalSlotCount)
	// A scan shows the speed of its own machine, while an ingest mostly waits for others.
	workerSlowness, hostSlowness := load.measureSlowness(job.job, kind, false), load.measureSlowness(job.job, pb.SubtaskKind_SUBTASK_KIND_SCAN, true)
	load.claimLimits, load.slowHosts = map[string]int{}, map[string]bool{}
	for _, registration := range load.workers {
		share := 1.0
		// A worker's subtasks share its cores and its link. A slow one holds as many as it can finish while the others empty the queue.
		if slowness := workerSlowness[registration.Name]; slowness > minWorkerSlowness {
			share = min(share, remainingRounds/slowness)
		}
		// The stores of a slow machine must receive their replicas of the targets anyway, so its worker leaves the machine to them.
		if slowness := hostSlowness[registration.Name]; slowness > minHostSlowness {
			share, load.slowHosts[registration.Host] = min(share, 1/(slowness*slowness)), true
		}
		if share < 1 {
			load.claimLimits[registration.Name] = int(math.Ceil(share * float64(load.getSlotCount(registration, kind))))
		}
	}
}

// IsHostSlow reports whether the worker beside the stores on host has scanned much more slowly than the others.
func (task *Execution) IsHostSlow(host string) bool { return task.slowHosts[host] }
