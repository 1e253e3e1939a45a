package indexbuild

import (
	"context"
	"slices"

	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

func publishWriteOnly(ctx context.Context, driver *owner.Driver) error {
	table, err := schemachange.WaitForSingleVersion(ctx, driver)
	if err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_CREATE_SUBTASKS
	schemachange.SetIndexStates(next, pb.IndexState_INDEX_STATE_WRITE_ONLY)
	return schemachange.PublishJob(ctx, driver, table, next)
}

func selectUniqueIndexes(job *pb.Job) []*pb.Index {
	return slices.DeleteFunc(slices.Clone(job.Indexes), func(index *pb.Index) bool { return !index.IsUnique })
}

func listUniqueKeyspaceIDs(job *pb.Job) (keyspaceIDs []uint32) {
	for _, index := range selectUniqueIndexes(job) {
		keyspaceIDs = append(keyspaceIDs, index.KeyspaceId)
	}
	return keyspaceIDs
}

// sealIndexes ends all ingest durably, and then makes the indexes public or starts their validation.
func sealIndexes(ctx context.Context, driver *owner.Driver) error {
	if err := faults.Reach(ctx, "owner.before_seal"); err != nil {
		return err
	}
	err := driver.RunWithWaitReason(ctx, "a replica of an index range has not yet applied the seal", func() error { return pipeline.SealTargets(ctx, driver) })
	if err != nil {
		return err
	}
	if len(selectUniqueIndexes(driver.Job)) == 0 {
		return publishPublic(ctx, driver)
	}
	table, err := schemachange.WaitForSingleVersion(ctx, driver)
	if err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_CREATE_VALIDATION
	for _, index := range selectUniqueIndexes(next) {
		index.State = pb.IndexState_INDEX_STATE_VALIDATING
	}
	return schemachange.PublishJob(ctx, driver, table, next)
}

func createValidationSubtasks(ctx context.Context, driver *owner.Driver) error {
	if _, err := schemachange.WaitForSingleVersion(ctx, driver); err != nil {
		return err
	}
	subtasks := pipeline.MakeTargetSubtasks(driver, pb.SubtaskKind_SUBTASK_KIND_VALIDATE, listUniqueKeyspaceIDs(driver.Job))
	return driver.AddSubtasks(ctx, subtasks, func(next *pb.Job) {
		next.Step = pb.JobStep_JOB_STEP_VALIDATE
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "validation started with %d subtasks", len(subtasks))
	})
}

func superviseValidation(ctx context.Context, driver *owner.Driver) error {
	current, isDone, err := driver.WaitForSubtasks(ctx, pb.SubtaskKind_SUBTASK_KIND_VALIDATE)
	if err != nil {
		return err
	}
	if isDone {
		if err := owner.CheckTiling(current.Subtasks, pb.SubtaskKind_SUBTASK_KIND_VALIDATE, listUniqueKeyspaceIDs(driver.Job)); err != nil {
			return err
		}
		return publishPublic(ctx, driver)
	}
	if err := driver.SuperviseClaims(ctx, current); err != nil {
		return err
	}
	return driver.SplitStragglers(ctx, current, func(_ context.Context, subtask *pb.Subtask, _ uint64) ([]byte, uint64) {
		return pipeline.BisectPartitions(driver, subtask)
	})
}

// publishPublic makes the indexes public, the job done and its runs garbage in one transaction.
func publishPublic(ctx context.Context, driver *owner.Driver) (err error) {
	var readableTimestamp uint64
	isReplacement := len(driver.Job.ReplacedIndexes) > 0
	if isReplacement {
		if readableTimestamp, err = schemachange.WaitForOlderSnapshots(ctx, driver); err != nil {
			return err
		}
	}
	table, err := schemachange.WaitForSingleVersion(ctx, driver)
	if err != nil {
		return err
	}
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	if err != nil {
		return err
	}
	schemachange.SetIndexStates(final, pb.IndexState_INDEX_STATE_PUBLIC)
	queue.AddJobEvent(final, driver.Runtime.Now(), "phase", "public in schema version %d", table.Version+1)
	if err := faults.Reach(ctx, "owner.before_publish"); err != nil {
		return err
	}
	if isReplacement {
		return publishReplacement(ctx, driver, table, final, readableTimestamp)
	}
	return schemachange.PublishJob(ctx, driver, table, final)
}
