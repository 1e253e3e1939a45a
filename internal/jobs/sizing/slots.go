package sizing

// The slices of a shuffle grow with the square of its subtasks, and each slot needs several subtasks. A job therefore uses only
// some slots of very many workers. See journal/workers-beside-stores.md.

import (
	"math"

	"rangefill/internal/rpc/pb"
)

const (
	// Up to unlimitedSlotCount slots, the slices cost little.
	unlimitedSlotCount     = 1024
	preferredSliceRowCount = 640
	subtasksPerLimitedSlot = 3
)

func countSlots(plan *pb.JobPlan, workers []*pb.WorkerRegistration, slotBytes uint64) (count uint64) {
	for _, worker := range workers {
		count += plan.LimitSlots(worker, worker.CountSlots(slotBytes))
	}
	return count
}

// getMaxSlotBytes returns the most memory per subtask that all workers allow.
func getMaxSlotBytes(workers []*pb.WorkerRegistration) uint64 {
	slotBytes := uint64(math.MaxUint64)
	for _, worker := range workers {
		slotBytes = min(slotBytes, worker.GetMaxSlotBytes())
	}
	return slotBytes
}

// chooseMaxWorkerSlotCount returns pb.JobPlan.MaxWorkerSlotCount for a plan that has its slot sizes.
func chooseMaxWorkerSlotCount(plan *pb.JobPlan, workers []*pb.WorkerRegistration) uint32 {
	subtaskCount := max(uint64(math.Sqrt(float64(plan.EstimatedRowCount)/preferredSliceRowCount)), plan.EstimatedRowCount/DefaultCheckpointRowLimit)
	maxSlotCount := max(subtaskCount/subtasksPerLimitedSlot, unlimitedSlotCount)
	if countSlots(plan, workers, plan.MergeSlotBytes) <= maxSlotCount {
		return 0
	}
	return uint32(divideRoundingUp(maxSlotCount, uint64(len(workers))))
}

// getSpareSlotBytes returns the most memory per merge with which no worker runs fewer merges than under the plan.
func getSpareSlotBytes(plan *pb.JobPlan, workers []*pb.WorkerRegistration) uint64 {
	slotBytes := getMaxSlotBytes(workers)
	for _, worker := range workers {
		usedCount := max(plan.LimitSlots(worker, worker.CountSlots(plan.MergeSlotBytes)), 1)
		slotBytes = min(slotBytes, uint64(worker.SlotCount)*worker.SlotBytes/usedCount)
	}
	return slotBytes
}
