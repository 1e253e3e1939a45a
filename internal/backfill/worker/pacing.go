package worker

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/backfill/queue"
	"rangefill/internal/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	pacingInterval = 100 * time.Millisecond
	// unitsPerFullShare is the number of units of background work that a store with a build share of 1
	// admits at once. Each unit keeps about slotsPerUnit claims and coresPerUnit worker cores busy.
	unitsPerFullShare = 16
	slotsPerUnit      = 10
	coresPerUnit      = 3.5
)

// followStoreBudgets limits the claims and the cores to what the stores admit, while a job runs.
//
// Back-pressure alone slows all subtasks equally. They then finish reading together, and sort and
// write in one burst, which sets the foreground p99. See journal/admission.md.
func (worker *worker) followStoreBudgets(ctx context.Context) {
	defer worker.applyPacing(0)
	mirror := worker.Mirror
	hasRunningJob := func() bool {
		return slices.ContainsFunc(mirror.GetState().ListJobs(), func(job *queue.Job) bool { return job.Record.State != pb.JobState_JOB_STATE_PAUSED })
	}
	for ctx.Err() == nil {
		mirror.Lock()
		isRunning := hasRunningJob()
		mirror.Unlock()
		if !isRunning {
			worker.applyPacing(0)
			mirror.Lock()
			_ = mirror.WaitUntil(ctx, hasRunningJob)
			mirror.Unlock()
		}
		if stores, err := worker.Stores.ListStores(ctx); err == nil {
			worker.applyPacing(computeAdmittedUnitCount(stores))
		}
		_ = concurrency.Sleep(ctx, worker.Runtime, pacingInterval)
	}
}

func (worker *worker) applyPacing(unitCount float64) {
	mirror := worker.Mirror
	mirror.Lock()
	workerCount := max(len(worker.load.workers), 1)
	if slotCount := unitCount * slotsPerUnit; slotCount != worker.pacedSlotCount {
		worker.pacedSlotCount, worker.isChanged = slotCount, true
		mirror.Broadcast()
	}
	mirror.Unlock()
	worker.computeLimit.setMaxCount(worker.LimitCPU(unitCount * coresPerUnit / float64(workerCount)))
}

// computeAdmittedUnitCount returns how many units all stores admit at once, or 0 for no limit. A
// minority of pacing stores relies on back-pressure.
func computeAdmittedUnitCount(stores []*pb.StoreStatus) float64 {
	share, pacingStoreCount := pb.GetMedianBuildShare(stores)
	stores = slices.DeleteFunc(slices.Clone(stores), func(status *pb.StoreStatus) bool { return !status.Store.IsAlive })
	if 2*pacingStoreCount < len(stores) {
		return 0
	}
	return share * unitsPerFullShare * float64(len(stores))
}
