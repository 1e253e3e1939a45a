package worker

import (
	"context"
	"slices"

	"rangefill/internal/cluster/pacing"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

// followBudget limits the claims and the cores to the cluster's budget, while a job runs.
//
// Back-pressure from the stores alone slows all subtasks equally. They then finish reading together,
// and sort and write in one burst, which sets the foreground p99. See journal/admission.md.
func (worker *worker) followBudget(ctx context.Context) {
	mirror := worker.Mirror
	hasRunningJob := func() bool {
		return slices.ContainsFunc(mirror.GetState().ListJobs(), func(job *queue.Job) bool { return job.Record.State != pb.JobState_JOB_STATE_PAUSED })
	}
	for ctx.Err() == nil {
		mirror.Lock()
		_ = mirror.WaitUntil(ctx, hasRunningJob)
		mirror.Unlock()
		pacing.FollowBudget(ctx, worker.Runtime, worker.PollBudget, func(budget pacing.Budget) bool {
			worker.applyBudget(budget)
			mirror.Lock()
			defer mirror.Unlock()
			return hasRunningJob()
		})
		worker.applyBudget(pacing.Unlimited)
	}
}

func (worker *worker) applyBudget(budget pacing.Budget) {
	if budget == pacing.Paused {
		// A pause is too short to release claims for. The running sorts keep their threads, so that they end before the probe measures.
		worker.limits.Compute.SetSlotCount(0)
		return
	}
	mirror, share := worker.Mirror, budget.GetShare()
	mirror.Lock()
	if share != worker.pacedShare {
		worker.pacedShare, worker.isChanged = share, true
		mirror.Broadcast()
	}
	mirror.Unlock()
	worker.limits.Compute.SetSlotCount(worker.LimitCPU(share))
}
