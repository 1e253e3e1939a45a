package queue

import (
	"context"

	"rangefill/internal/rpc/pb"
)

// PendingSpace is the disk space that accepted builds have yet to use.
type PendingSpace struct {
	// IndexBytes covers one replica of the indexes, and TemporaryBytes all copies of the runs.
	IndexBytes, TemporaryBytes uint64
}

// AddJob adds the unwritten part of plan, which is nil if job has not passed the space check.
func (space *PendingSpace) AddJob(job *Job, plan *pb.JobPlan) {
	if plan == nil || job.Record.Step > pb.JobStep_JOB_STEP_BACKFILL || job.Record.State == pb.JobState_JOB_STATE_ROLLING_BACK {
		return
	}
	getUnwrittenBytes := func(totalBytes, writtenRowCount uint64) uint64 {
		return uint64(float64(totalBytes) * max(1-float64(writtenRowCount)/float64(max(plan.EstimatedRowCount, 1)), 0))
	}
	counters := job.MakeSummary().Counters
	space.IndexBytes += getUnwrittenBytes(plan.EstimatedIndexBytes, counters.GetIngestedEntryCount()/job.Record.CountTargets())
	space.TemporaryBytes += uint64(plan.GetRunCopyCount()) * getUnwrittenBytes(plan.EstimatedRunBytes, counters.GetScannedRowCount())
}

// GetPendingSpace sums the pending space of all active jobs.
func (client *Client) GetPendingSpace(ctx context.Context) (space PendingSpace, err error) {
	state, err := client.readState(ctx, statusPrefix)
	if err != nil {
		return space, err
	}
	for _, job := range state.ListJobs() {
		space.AddJob(job, job.Record.Plan)
	}
	return space, nil
}
