package worker

import (
	"context"
	"fmt"
	"slices"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

// updateRunningJob changes the state of the job, which ends all its claims.
func (task *Execution) updateRunningJob(ctx context.Context, update func(job *pb.Job)) error {
	return task.worker.jobs.UpdateJob(ctx, task.id.jobID, func(job *pb.Job) error {
		if job.State == pb.JobState_JOB_STATE_RUNNING {
			update(job)
		}
		return nil
	})
}

func (task *Execution) failJob(ctx context.Context, failure *pb.JobFailure) error {
	return task.updateRunningJob(ctx, func(job *pb.Job) { queue.StartRollback(job, task.worker.Runtime.Now(), failure) })
}

func (task *Execution) pauseJob(ctx context.Context, cause error) error {
	return task.updateRunningJob(ctx, func(job *pb.Job) {
		job.State, job.IsPausedByFullDisk = pb.JobState_JOB_STATE_PAUSED, true
		job.WaitReason = fmt.Sprintf("a disk is full; the job resumes once there is space (%v)", cause)
		queue.AddJobEvent(job, task.worker.Runtime.Now(), "pause", "%s", job.WaitReason)
	})
}

// reportDefect hands the subtask to another execution, or rolls the job back if all of them fail.
func (task *Execution) reportDefect(ctx context.Context, cause error) error {
	if task.Subtask.DefectCount+1 >= maxDefectCount {
		return task.failJob(ctx, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL,
			"%s subtask %d failed %d times: %v", queue.FormatKind(task.kind), task.id.subtaskID, maxDefectCount, cause))
	}
	return task.ReleaseClaim(ctx, Checkpoint{Update: func(subtask *pb.Subtask) {
		subtask.DefectCount++
		queue.AddSubtaskEvent(subtask, task.worker.Runtime.Now(), "error", "subtask %d on %s: %v", subtask.Id, task.worker.Registration.Name, cause)
	}})
}

// reportRejections adds the rejections that no checkpoint has recorded to the job, best effort.
func (task *Execution) reportRejections() {
	staleTokenCount, staleEpochCount := task.retryCounters.StaleTokenCount.Load(), task.retryCounters.StaleEpochCount.Load()
	if staleTokenCount == 0 {
		return
	}
	worker := task.worker
	ctx, cancel := worker.Runtime.WithTimeout(context.WithoutCancel(task.context), reportTimeout)
	defer cancel()
	message := fmt.Sprintf("%d writes of %s for subtask %d were rejected: fencing_token=%d is stale",
		staleTokenCount, worker.Registration.Name, task.id.subtaskID, task.Claim.FencingToken)
	worker.Logger.Info(message, "job_id", task.id.jobID)
	_ = worker.jobs.UpdateJob(ctx, task.id.jobID, func(job *pb.Job) error {
		if !slices.ContainsFunc(job.Events, func(event *pb.JobEvent) bool { return event.Message == message }) {
			job.Counters.Add(&pb.JobCounters{StaleTokenRejectionCount: staleTokenCount, StaleEpochRejectionCount: staleEpochCount})
			queue.AddJobEvent(job, worker.Runtime.Now(), "rejection", "%s", message)
		}
		return nil
	})
}
