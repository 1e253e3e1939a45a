package locality

import (
	"slices"

	"rangefill/internal/rpc/pb"
)

// localBonus is the number of subtasks per slot by which a local worker may exceed the least loaded one.
const localBonus = 0.3

// Assigner chooses pb.Subtask.PreferredWorker for the subtasks of one phase, in proportion to the workers' slots.
type Assigner struct {
	workers []*pb.WorkerRegistration
	// loads holds the subtasks per slot of each worker, which a subtask raises by its element of increments.
	loads, increments []float64
}

// NewAssigner returns an Assigner for the job's subtasks of the kind.
func (topology *Topology) NewAssigner(plan *pb.JobPlan, kind pb.SubtaskKind) *Assigner {
	assigner := &Assigner{workers: topology.workers, loads: make([]float64, len(topology.workers))}
	for _, worker := range topology.workers {
		assigner.increments = append(assigner.increments, 1/float64(max(plan.LimitSlots(worker, worker.CountSlots(plan.GetSlotBytes(kind))), 1)))
	}
	return assigner
}

// AssignSubtask returns the name of a worker, preferably on one of hosts. The topology must have a worker.
func (assigner *Assigner) AssignSubtask(hosts ...string) string {
	var bestIndex int
	var bestLoad float64
	for index, worker := range assigner.workers {
		load := assigner.loads[index]
		if slices.Contains(hosts, worker.Host) {
			load -= localBonus + assigner.increments[index]
		}
		if index == 0 || load < bestLoad {
			bestIndex, bestLoad = index, load
		}
	}
	assigner.loads[bestIndex] += assigner.increments[bestIndex]
	return assigner.workers[bestIndex].Name
}
