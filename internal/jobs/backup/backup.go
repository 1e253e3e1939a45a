// Package backup is the job that copies one snapshot of all tables to a backupformat.Collection.
//
// The owner protects the snapshot and writes its definitions to a plan file. Workers scan spans of the tables into
// data files. The owner then joins the plan and the checkpoints into the manifest.
//
// Invariants:
//   - The snapshot's timestamp is issued after all keyspaces are protected, and the protection lasts until the last checkpoint.
//   - No two writes of a file use the same name, also in copies of a cluster. A data file counts only if a checkpoint names it.
//   - The backups of a cluster to one URL run in the order of their jobs.
//   - No backup refers to a file from before a full one that precedes it by name, of whichever cluster.
//   - The manifest is written last, and only if the checkpoints cover every key of every table exactly once.
//   - No file is deleted that a manifest names, or that a deposed owner could still name in one.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

const planSuffix, dataSuffix = ".plan", ".data"

// Kind implements owner.Kind and worker.Kind.
type Kind struct {
	Sizing sizing.Options
	plans  queue.JobCache[*pb.BackupManifest]
}

// MakeJob returns a job for queue.Client.SubmitJob.
func MakeJob(url string, isIncremental bool) *pb.Job {
	return &pb.Job{Kind: pb.JobKind_JOB_KIND_BACKUP, TableName: "*.*", Details: &pb.Job_Backup{Backup: &pb.BackupDetails{Url: url, IsIncremental: isIncremental}}}
}

// AdvanceJob implements owner.Kind.
func (kind *Kind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		if err := waitForEarlierBackups(ctx, driver); err != nil {
			return err
		}
		return protectAllKeyspaces(ctx, driver)
	case pb.JobStep_JOB_STEP_CREATE_SUBTASKS:
		return kind.planSnapshot(ctx, driver)
	case pb.JobStep_JOB_STEP_BACKFILL:
		return superviseScans(ctx, driver)
	case pb.JobStep_JOB_STEP_SEAL:
		return backupformat.ConvertToFailure(finishBackup(ctx, driver))
	default:
		return driver.RejectStep()
	}
}

func superviseScans(ctx context.Context, driver *owner.Driver) error {
	current, isDone, err := driver.WaitForSubtasks(ctx, pb.SubtaskKind_SUBTASK_KIND_PROBE, pb.SubtaskKind_SUBTASK_KIND_SCAN)
	if err != nil {
		return err
	}
	var records []*pb.Subtask
	for _, subtask := range current.Subtasks {
		records = append(records, subtask.Record)
	}
	if err := extendProtection(ctx, driver, records); err != nil {
		return err
	}
	if isDone {
		next := driver.Job.CloneVT()
		next.Step = pb.JobStep_JOB_STEP_SEAL
		return driver.WriteJob(ctx, next, nil, releaseProtection(driver.JobID))
	}
	if err := driver.SuperviseClaims(ctx, current); err != nil {
		return err
	}
	return driver.SplitStragglers(ctx, current, func(ctx context.Context, subtask *pb.Subtask, minRowCount uint64) ([]byte, uint64) {
		return sizing.BisectKeys(ctx, driver.KV, subtask.GetRemainingSpan(), minRowCount)
	})
}

// RollBackJob implements owner.Kind. From JOB_STEP_SEAL on, the manifest may exist or yet appear, so the files stay.
func (*Kind) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	if step := driver.Job.Step; step != pb.JobStep_JOB_STEP_PLAN && step != pb.JobStep_JOB_STEP_SEAL {
		deleteUnfinishedBackup(ctx, driver)
	}
	return driver.FinishJob(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
}

// RunSubtask implements worker.Kind.
func (kind *Kind) RunSubtask(ctx context.Context, task *worker.Execution) error {
	details := task.Job.GetBackup()
	plan, err := kind.plans.GetValue(ctx, task.Runtime, task.Mirror, task.Job.Id, func() (*pb.BackupManifest, error) {
		return getCollection(task.Job).ReadManifest(ctx, makePlanPath(details.Name, details.Timestamp))
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return skipFinishedBackup(ctx, task, err)
	case err != nil:
		return backupformat.ConvertToFailure(err)
	case task.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_PROBE:
		return task.CommitCheckpoint(ctx, worker.Checkpoint{NextKey: task.Subtask.Span.EndKey})
	case task.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_SCAN:
		return backupformat.ConvertToFailure(copySpan(ctx, task, plan))
	default:
		return task.RejectSubtask()
	}
}

// skipFinishedBackup ends a subtask without a plan. If this cluster is a copy, the original may have finished the backup since.
func skipFinishedBackup(ctx context.Context, task *worker.Execution, planErr error) error {
	isFinished, err := hasManifest(ctx, getCollection(task.Job), task.Job.GetBackup().Name)
	if err != nil {
		return backupformat.ConvertToFailure(err)
	}
	if !isFinished {
		return makeUnsharedFailure(task.Job, task.Registration.Name, planErr)
	}
	return task.CommitCheckpoint(ctx, worker.Checkpoint{NextKey: task.Subtask.Span.EndKey})
}

func getCollection(job *pb.Job) backupformat.Collection {
	return backupformat.Collection{URL: job.GetBackup().Url}
}

// makePlanPath differs for each attempt at the plan, because each has its own snapshot.
func makePlanPath(name string, timestamp uint64) string {
	return path.Join(name, fmt.Sprintf("%d%s", timestamp, planSuffix))
}

func makeUnsharedFailure(job *pb.Job, workerName string, cause error) error {
	return backupformat.NewFailure("all workers must share %s, but %s lacks a file that another has written: %v", job.GetBackup().Url, workerName, cause)
}
