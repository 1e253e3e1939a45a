// Package tablechange is the job of an ALTER TABLE that must read the table's rows. It publishes the new definition as the
// target of a pb.TableChange, fills the target's new keyspaces with the pipeline, validates it, and switches the table to it.
//
// Invariants:
//   - A row is read only after every transaction that can still commit enforces and maintains the target.
//   - Until the switch, no statement reads the target, and the job writes none of the table's own keyspaces.
//   - One transaction switches the table and finishes the job, after the seal and the validation.
package tablechange

import (
	"context"
	"errors"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Kind implements owner.Kind and worker.Kind.
type Kind struct {
	Planner *pipeline.Planner
	Sizing  sizing.Options
}

// AdvanceJob implements owner.Kind.
func (kind Kind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		return kind.planJob(ctx, driver)
	case pb.JobStep_JOB_STEP_PUBLISH_WRITE_ONLY:
		return publishState(ctx, driver, pb.IndexState_INDEX_STATE_WRITE_ONLY, pb.JobStep_JOB_STEP_CREATE_SUBTASKS)
	case pb.JobStep_JOB_STEP_CREATE_SUBTASKS:
		return schemachange.StartBackfill(ctx, driver)
	case pb.JobStep_JOB_STEP_BACKFILL:
		return superviseBackfill(ctx, driver)
	case pb.JobStep_JOB_STEP_SEAL:
		return sealTarget(ctx, driver)
	case pb.JobStep_JOB_STEP_CREATE_VALIDATION:
		return kind.startValidation(ctx, driver)
	case pb.JobStep_JOB_STEP_VALIDATE:
		return superviseValidation(ctx, driver)
	case pb.JobStep_JOB_STEP_SWITCH:
		return switchTable(ctx, driver)
	default:
		return driver.RejectStep()
	}
}

// RollBackJob implements owner.Kind. The version that drops the new keyspaces follows one in which no transaction writes them.
func (Kind) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	if err := faults.Reach(ctx, "owner.before_rollback"); err != nil {
		return err
	}
	if driver.Job.Step == pb.JobStep_JOB_STEP_PLAN {
		return finishRollback(ctx, driver)
	}
	table, err := schemachange.WaitForSingleVersion(ctx, driver)
	if errors.Is(err, catalog.ErrTableNotFound) || err == nil && table.Change.GetJobId() != driver.JobID {
		return finishRollback(ctx, driver)
	} else if err != nil {
		return err
	}
	if table.Change.State != pb.IndexState_INDEX_STATE_ABSENT {
		return publishState(ctx, driver, pb.IndexState_INDEX_STATE_ABSENT, driver.Job.Step)
	}
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
	if err != nil {
		return err
	}
	next := table.CloneVT()
	next.Change = nil
	return driver.PublishTable(ctx, table, next, final, nil)
}

func finishRollback(ctx context.Context, driver *owner.Driver) error {
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
	if err != nil {
		return err
	}
	final.Details = nil
	return driver.WriteJob(ctx, final, nil)
}

// RunSubtask implements worker.Kind.
func (Kind) RunSubtask(ctx context.Context, task *worker.Execution) error {
	conversion, err := newConversion(task.Job.Plan.Table)
	if err != nil {
		return err
	}
	switch task.Subtask.Kind {
	case pb.SubtaskKind_SUBTASK_KIND_VALIDATE:
		return runValidation(ctx, task, conversion)
	case pb.SubtaskKind_SUBTASK_KIND_COUNT:
		err = countRows(ctx, task)
	default:
		source := pipeline.TableSource{Encoder: newRecordEncoder(ctx, conversion), ReadsOneSnapshot: conversion.MayMergeRows()}
		err = pipeline.RunSubtask(ctx, task, source, &recordTarget{conversion: conversion})
	}
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT && conversion.MayMergeRows() {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_CANCELLED, "garbage collection passed the snapshot of job %d while it was paused or blocked; repeat the statement", task.Job.Id)
	}
	return err
}

func newConversion(table *pb.Table) (*rowcodec.Conversion, error) {
	conversion, err := rowcodec.NewConversion(table)
	if err != nil {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "table %s: %v", table.Name, err)
	}
	return conversion, nil
}
