package restore

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const spaceCheckInterval = 5 * time.Second

// IndexKind implements owner.Kind and worker.Kind for JOB_KIND_RESTORE_INDEXES. No transaction writes the table, so it needs no schema states.
type IndexKind struct{ Planner *pipeline.Planner }

// AdvanceJob implements owner.Kind.
func (kind IndexKind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		return kind.planIndexes(ctx, driver)
	case pb.JobStep_JOB_STEP_CREATE_SUBTASKS:
		timestamp, err := driver.KV.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		return pipeline.StartTableSubtasks(ctx, driver, driver.Job.GetRestoreIndexes().Table, timestamp)
	case pb.JobStep_JOB_STEP_BACKFILL:
		return pipeline.SuperviseSubtasks(ctx, driver, func(ctx context.Context, scan *pb.Subtask, minRowCount uint64) ([]byte, uint64) {
			return sizing.BisectKeys(ctx, driver.KV, scan.GetRemainingSpan(), minRowCount)
		})
	case pb.JobStep_JOB_STEP_SEAL:
		if err := driver.RunWithWaitReason(ctx, "a replica has not yet applied the seal", func() error { return pipeline.SealTargets(ctx, driver) }); err != nil {
			return err
		}
		return finishIndexJob(ctx, driver, pb.JobState_JOB_STATE_SUCCEEDED)
	default:
		return driver.RejectStep()
	}
}

// planIndexes gives the new keyspaces to the restore, which publishes or drops them.
func (kind IndexKind) planIndexes(ctx context.Context, driver *owner.Driver) error {
	next := driver.Job.CloneVT()
	details := next.GetRestoreIndexes()
	encoder, err := newIndexEncoder(ctx, details.Table, next.Indexes)
	if err != nil {
		return err
	}
	layout, err := kind.Planner.ChooseLayout(ctx, driver, &sizing.TableSampler{KV: driver.KV, Table: details.Table, Indexes: next.Indexes, Encoder: encoder})
	if failure, _ := errors.AsType[*pb.JobFailure](err); failure.GetKind() == pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE {
		// A refusal would discard the rows that the restore has loaded.
		return errors.Join(driver.SetWaitReason(ctx, failure.Message), concurrency.Sleep(ctx, driver.Runtime, spaceCheckInterval))
	}
	if err != nil {
		return err
	}
	return pipeline.CreateTargets(ctx, driver, layout, func(plan *queue.Plan, planOperations []metakv.Operation) error {
		conditions, operations, err := pipeline.DetachKeyspaces(ctx, driver, plan.ListKeyspaceIDs()...)
		if err != nil {
			return err
		}
		record := &pb.RestoreDetails{KeyspaceIds: []uint32{details.Table.KeyspaceId}}
		for position, keyspaceID := range plan.ListKeyspaceIDs() {
			next.Indexes[position].KeyspaceId, record.KeyspaceIds = keyspaceID, append(record.KeyspaceIds, keyspaceID)
		}
		next.Step, next.Plan = pb.JobStep_JOB_STEP_CREATE_SUBTASKS, layout.Plan
		operations = append(operations, metakv.Put(makeKeyspacesKey(details.RestoreJobId, details.Table.KeyspaceId), queue.Encode(record)))
		return driver.WriteJob(ctx, next, conditions, append(operations, planOperations...)...)
	})
}

// RollBackJob implements owner.Kind.
func (IndexKind) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	failure := pb.NewJobFailure(driver.Job.Failure.GetKind(), "build the indexes of %s: %s", driver.Job.TableName, driver.Job.Failure.GetMessage())
	err := queue.NewClient(driver.Runtime, driver.Metadata).UpdateJob(ctx, driver.Job.GetRestoreIndexes().RestoreJobId, func(restore *pb.Job) error {
		if !restore.IsFinished() {
			queue.StartRollback(restore, driver.Runtime.Now(), failure)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return finishIndexJob(ctx, driver, pb.JobState_JOB_STATE_ROLLED_BACK)
}

func finishIndexJob(ctx context.Context, driver *owner.Driver, finalState pb.JobState) error {
	final, err := driver.MakeFinalRecord(ctx, finalState)
	if err != nil {
		return err
	}
	final.GetRestoreIndexes().Table = nil
	return driver.WriteJob(ctx, final, nil)
}

// RunSubtask implements worker.Kind.
func (IndexKind) RunSubtask(ctx context.Context, task *worker.Execution) error {
	encoder, err := newIndexEncoder(ctx, task.Job.GetRestoreIndexes().Table, task.Job.Indexes)
	if err != nil {
		return err
	}
	return pipeline.RunSubtask(ctx, task, pipeline.TableSource{Encoder: encoder}, uncheckedTarget{})
}

// uncheckedTarget implements pipeline.Target and pipeline.Checker. It accepts duplicates, which must not make a backup
// useless. Only an unverified index can have had any, and it is unverified again after the restore.
type uncheckedTarget struct{}

func (uncheckedTarget) GetKey(entry []byte) []byte { return entry }

func (uncheckedTarget) WriteRecords(writer *segment.Writer, sorted *block.Vector) error {
	return writer.AddKeys(sorted)
}

func (target uncheckedTarget) NewChecker() pipeline.Checker { return target }
func (uncheckedTarget) AddRecords(*block.Vector)            {}
func (uncheckedTarget) CheckRecords(context.Context) error  { return nil }
