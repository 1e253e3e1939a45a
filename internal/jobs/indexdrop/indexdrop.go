// Package indexdrop is the job of DROP INDEX. It takes indexes back through their schema states.
//
// Invariant: the job is irreversible. It fails only before its first schema version.
package indexdrop

import (
	"context"
	"errors"
	"fmt"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

var removal = schemachange.Removal{
	FinalState: pb.JobState_JOB_STATE_SUCCEEDED,
	BeforeVersion: func(ctx context.Context, driver *owner.Driver, table *pb.Table, indexes []*pb.Index, state pb.IndexState) error {
		if state != pb.IndexState_INDEX_STATE_DELETE_ONLY {
			return nil
		}
		return resolveStagedRows(ctx, driver, table, indexes)
	},
}

// Kind implements owner.Kind and worker.Kind.
type Kind struct{}

// AdvanceJob implements owner.Kind.
func (Kind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	if err := faults.Reach(ctx, "owner.before_rollback"); err != nil {
		return err
	}
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		return startRemoval(ctx, driver)
	case pb.JobStep_JOB_STEP_DROP:
		return advanceRemoval(ctx, driver)
	default:
		return driver.RejectStep()
	}
}

// RollBackJob implements owner.Kind. A drop has no rollback.
func (Kind) RollBackJob(_ context.Context, driver *owner.Driver) error { return driver.RejectStep() }

// RunSubtask implements worker.Kind. A drop has no subtasks.
func (Kind) RunSubtask(_ context.Context, task *worker.Execution) error { return task.RejectSubtask() }

// startRemoval finds the indexes that the statement named, and takes them one state back. A failure to do so ends the job.
func startRemoval(ctx context.Context, driver *owner.Driver) error {
	table, err := schemachange.WaitForSingleVersion(ctx, driver)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return driver.FinishJob(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	} else if err != nil {
		return err
	}
	indexes, failure := schemachange.FindDroppedIndexes(table, driver.Job.TableName, driver.Job.Indexes, nil)
	if failure.GetKind() == pb.FailureKind_FAILURE_KIND_INDEX_REQUIRED {
		if err := waitForEarlierBuilds(ctx, driver, table); err != nil {
			return err
		}
	}
	if failure == nil {
		next := driver.Job.CloneVT()
		next.Step, next.WaitReason, next.Indexes = pb.JobStep_JOB_STEP_DROP, "", indexes
		err := removal.PublishPreviousState(ctx, driver, table, next)
		if errors.Is(err, metakv.ErrInvalidTransaction) {
			failure = pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_UNSUPPORTED_VALUE, "the drop exceeds a limit of meta on table %s; nothing was dropped (%v)", driver.Job.TableName, err)
		} else if failure, _ = errors.AsType[*pb.JobFailure](err); failure == nil {
			return err
		}
	}
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
	if err != nil {
		return err
	}
	final.Failure = failure
	return driver.WriteJob(ctx, final, nil)
}

// waitForEarlierBuilds returns once the earlier builds on table have finished, with owner.ErrConflict if table is outdated.
func waitForEarlierBuilds(ctx context.Context, driver *owner.Driver, table catalog.Table) error {
	client := queue.NewClient(driver.Runtime, driver.Metadata)
	jobs, err := client.ListActiveJobs(ctx, table.TableId)
	if err != nil {
		return err
	}
	for _, job := range jobs {
		if job.Id < driver.JobID && job.Kind == pb.JobKind_JOB_KIND_INDEX_BUILD {
			reason := fmt.Sprintf("job %d may add another index on the AUTO_INCREMENT column", job.Id)
			return errors.Join(owner.ErrConflict, driver.RunWithWaitReason(ctx, reason, func() error { return client.Wait(ctx, job.Id) }))
		}
	}
	current, err := driver.Catalog.GetTableByID(ctx, table.TableId)
	if err == nil && current.Version != table.Version {
		return owner.ErrConflict
	}
	return err
}
