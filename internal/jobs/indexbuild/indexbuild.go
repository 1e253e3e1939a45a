// Package indexbuild is the job of CREATE INDEX. It takes indexes through their schema states, and fills them
// with the pipeline from one scan of their table.
//
// Invariants:
//   - The scan starts only after every transaction that can still commit maintains the indexes.
//   - One transaction makes the indexes public and finishes the job, after the seal and the validation.
package indexbuild

import (
	"context"
	"time"

	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// rollbackSealTimeout keeps an unavailable range from blocking a rollback.
const rollbackSealTimeout = time.Second

// Kind implements owner.Kind and worker.Kind.
type Kind struct{ Planner *pipeline.Planner }

// AdvanceJob implements owner.Kind.
func (kind Kind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		return planJob(ctx, driver, kind.Planner)
	case pb.JobStep_JOB_STEP_PUBLISH_WRITE_ONLY:
		return publishWriteOnly(ctx, driver)
	case pb.JobStep_JOB_STEP_CREATE_SUBTASKS:
		return schemachange.StartBackfill(ctx, driver)
	case pb.JobStep_JOB_STEP_BACKFILL:
		return pipeline.SuperviseTableSubtasks(ctx, driver)
	case pb.JobStep_JOB_STEP_SEAL:
		return sealIndexes(ctx, driver)
	case pb.JobStep_JOB_STEP_CREATE_VALIDATION:
		return createValidationSubtasks(ctx, driver)
	case pb.JobStep_JOB_STEP_VALIDATE:
		return superviseValidation(ctx, driver)
	default:
		return driver.RejectStep()
	}
}

// RollBackJob implements owner.Kind. The claims ended when the job left the running state.
func (Kind) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	if err := faults.Reach(ctx, "owner.before_rollback"); err != nil {
		return err
	}
	if driver.Job.Step == pb.JobStep_JOB_STEP_PLAN {
		return driver.FinishJob(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
	}
	return schemachange.Removal{FinalState: pb.JobState_JOB_STATE_ROLLED_BACK, BeforeVersion: stopIngest}.AdvanceRemoval(ctx, driver)
}

// stopIngest only avoids wasted work: the keyspaces are never read and their ids never reused.
func stopIngest(ctx context.Context, driver *owner.Driver, _ *pb.Table, _ []*pb.Index, state pb.IndexState) error {
	if step := driver.Job.Step; state == pb.IndexState_INDEX_STATE_WRITE_ONLY && (step == pb.JobStep_JOB_STEP_BACKFILL || step == pb.JobStep_JOB_STEP_SEAL) {
		sealContext, cancel := driver.Runtime.WithTimeout(ctx, rollbackSealTimeout)
		defer cancel()
		_ = pipeline.SealTargets(sealContext, driver)
	}
	return nil
}

// RunSubtask implements worker.Kind.
func (Kind) RunSubtask(ctx context.Context, task *worker.Execution) error {
	encoder, err := entries.NewEncoder(ctx, task.Job.Plan.Table, task.Job.Indexes)
	if err != nil {
		return err
	}
	if task.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_VALIDATE {
		return schemachange.ValidateUniqueness(ctx, task, encoder)
	}
	return pipeline.RunSubtask(ctx, task, pipeline.TableSource{Encoder: encoder}, indexTarget{encoder, task.KV})
}
