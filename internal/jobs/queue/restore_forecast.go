package queue

import (
	"fmt"
	"slices"

	"rangefill/internal/rpc/pb"
)

const (
	// loadProgressShare is the share of a restore's progress that loading the rows takes. The indexes take the rest.
	loadProgressShare = 0.5
	// maxRestoreProgress leaves a share for sealing the indexes and publishing the tables.
	maxRestoreProgress = 0.99
)

func (job *Job) isRestoringIndexes() bool {
	return job.Record.Step == pb.JobStep_JOB_STEP_RESTORE_INDEXES && !job.Record.IsFinished()
}

// listIndexJobStatuses reports the unfinished restore_indexes jobs of a restore.
func (job *Job) listIndexJobStatuses(environment statusEnvironment) (statuses []*JobStatus) {
	for _, other := range environment.activeJobs {
		if other.Record.GetRestoreIndexes().GetRestoreJobId() == job.Record.Id {
			statuses = append(statuses, other.makeStatus(environment))
		}
	}
	return statuses
}

// fillRestoreForecast is fillForecast for a restore. The rate and the remaining time are those of the load, and then of the index jobs.
func (job *Job) fillRestoreForecast(status *JobStatus, environment statusEnvironment) {
	job.fillCopyForecast(status, environment, pb.SubtaskKind_SUBTASK_KIND_LOAD)
	if job.Record.State == pb.JobState_JOB_STATE_SUCCEEDED {
		return
	}
	switch job.Record.Step {
	case pb.JobStep_JOB_STEP_RESTORE_INDEXES:
		details := job.Record.GetRestore()
		status.RowsPerSecond, status.ETASeconds = 0, 0
		finishedTableCount, isETAKnown := float64(details.GetSubmittedTableCount()), int(details.GetSubmittedTableCount()) == len(details.GetKeyspaceIds())
		for _, indexJob := range job.listIndexJobStatuses(environment) {
			finishedTableCount -= 1 - indexJob.Progress
			status.RowsPerSecond += indexJob.RowsPerSecond
			status.ETASeconds, isETAKnown = max(status.ETASeconds, indexJob.ETASeconds), isETAKnown && indexJob.ETASeconds > 0
		}
		if !isETAKnown {
			status.ETASeconds = 0
		}
		indexProgress := max(finishedTableCount, 0) / float64(max(len(details.GetKeyspaceIds()), 1))
		status.Progress = min(loadProgressShare+(1-loadProgressShare)*indexProgress, maxRestoreProgress)
	case pb.JobStep_JOB_STEP_PUBLISH_TABLES:
		status.Progress, status.RowsPerSecond, status.ETASeconds = maxRestoreProgress, 0, 0
	default:
		status.Progress *= loadProgressShare
	}
}

// describeIndexJobs returns the wait reason of a restore, which names a paused job if there is one. It is empty without jobs.
func describeIndexJobs(indexJobs []*JobStatus) string {
	if len(indexJobs) == 0 {
		return ""
	}
	indexJob := indexJobs[max(slices.IndexFunc(indexJobs, func(status *JobStatus) bool { return status.State == "paused" }), 0)]
	return JoinWaitReasons(fmt.Sprintf("job %d (%s of %s) is %s", indexJob.ID, indexJob.Kind, indexJob.Table, indexJob.State), indexJob.WaitReason)
}
