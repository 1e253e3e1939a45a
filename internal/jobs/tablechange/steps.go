package tablechange

import (
	"cmp"
	"context"
	"math"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// getSourceTable returns the only version in use, if the job's change, which is not yet published, applies to it.
func getSourceTable(ctx context.Context, driver *owner.Driver) (catalog.Table, error) {
	table, err := schemachange.WaitForSingleVersion(ctx, driver)
	if err == nil && (table.CheckReplaceable() != nil || table.HashDefinition() != driver.Job.GetTableChange().SourceHash) {
		err = schemachange.MakeOutdatedFailure(driver.Job)
	}
	return table, err
}

// planJob publishes the change, after it has created the new keyspaces, if any.
func (kind Kind) planJob(ctx context.Context, driver *owner.Driver) error {
	table, err := getSourceTable(ctx, driver)
	if err = cmp.Or(err, faults.Reach(ctx, "owner.before_plan")); err != nil {
		return err
	}
	planned := table.CloneVT()
	planned.Change = driver.Job.GetTableChange().CloneVT()
	if len(planned.ListNewKeys()) == 0 {
		planned.Change.State = pb.IndexState_INDEX_STATE_VALIDATING
		return publishChange(ctx, driver, planned.Change, &pb.JobPlan{}, pb.JobStep_JOB_STEP_CREATE_VALIDATION)
	}
	for _, index := range planned.Change.ListNewIndexes() {
		// The sample must tell entries from rows.
		index.KeyspaceId = math.MaxUint32
	}
	conversion, err := newConversion(planned)
	if err != nil {
		return err
	}
	var layout *sizing.Layout
	err = driver.RunWithWaitReason(ctx, "sampling the table", func() (err error) {
		layout, err = kind.Planner.ChooseLayout(ctx, driver, newSampler(ctx, driver.KV, conversion))
		return err
	})
	if err != nil {
		return err
	}
	return pipeline.CreateTargets(ctx, driver, layout, func(plan *queue.Plan, operations []metakv.Operation) error {
		change, keyspaceIDs := planned.Change, plan.ListKeyspaceIDs()
		if planned.IsRewriting() {
			change.Target.KeyspaceId, keyspaceIDs = keyspaceIDs[0], keyspaceIDs[1:]
		}
		for position, index := range change.ListNewIndexes() {
			index.KeyspaceId = keyspaceIDs[position]
		}
		if change.State = pb.IndexState_INDEX_STATE_DELETE_ONLY; faults.IsDisabled(faults.RewriteDeleteOnly) {
			change.State = pb.IndexState_INDEX_STATE_WRITE_ONLY
		}
		return publishChange(ctx, driver, change, layout.Plan, pb.JobStep_JOB_STEP_PUBLISH_WRITE_ONLY, operations...)
	})
}

func publishChange(ctx context.Context, driver *owner.Driver, change *pb.TableChange, plan *pb.JobPlan, nextStep pb.JobStep, operations ...metakv.Operation) error {
	table, err := getSourceTable(ctx, driver)
	if err != nil {
		return err
	}
	plan.Table, change.JobId = table.CloneVT(), driver.JobID
	plan.Table.Change = change
	next := driver.Job.CloneVT()
	next.Step, next.Plan, next.Details = nextStep, plan, nil
	queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "planned %d new keyspaces", len(plan.Table.ListNewKeys()))
	return driver.PublishTable(ctx, table, plan.Table, next, nil, operations...)
}

// getChangingTable returns the only version in use. After an old copy of etcd was accepted, that may lack the job's change.
func getChangingTable(ctx context.Context, driver *owner.Driver) (catalog.Table, error) {
	table, err := schemachange.WaitForSingleVersion(ctx, driver)
	if err == nil && table.Change.GetJobId() != driver.JobID {
		err = schemachange.MakeOutdatedFailure(driver.Job)
	}
	return table, err
}

func publishState(ctx context.Context, driver *owner.Driver, state pb.IndexState, nextStep pb.JobStep) error {
	table, err := getChangingTable(ctx, driver)
	if err == nil && state != pb.IndexState_INDEX_STATE_ABSENT {
		err = faults.Reach(ctx, "owner.before_change_state")
	}
	if err != nil {
		return err
	}
	nextTable, nextJob := table.CloneVT(), driver.Job.CloneVT()
	nextTable.Change.State, nextJob.Step, nextJob.WaitReason = state, nextStep, ""
	return driver.PublishTable(ctx, table, nextTable, nextJob, nil)
}

func superviseBackfill(ctx context.Context, driver *owner.Driver) error {
	conversion, err := newConversion(driver.Job.Plan.Table)
	if err == nil && conversion.MayMergeRows() {
		var current *owner.Snapshot
		if current, _, err = driver.WaitForSubtasks(ctx); err == nil {
			err = driver.HoldSnapshot(ctx, driver.Job.BarrierTimestamp, current.Subtasks)
		}
	}
	if err != nil {
		return err
	}
	return pipeline.SuperviseTableSubtasks(ctx, driver)
}

func sealTarget(ctx context.Context, driver *owner.Driver) error {
	if err := faults.Reach(ctx, "owner.before_seal"); err != nil {
		return err
	}
	if err := driver.RunWithWaitReason(ctx, "a replica has not yet applied the seal", func() error { return pipeline.SealTargets(ctx, driver) }); err != nil {
		return err
	}
	return publishState(ctx, driver, pb.IndexState_INDEX_STATE_VALIDATING, pb.JobStep_JOB_STEP_CREATE_VALIDATION)
}

// startSwitch follows the validation.
func startSwitch(ctx context.Context, driver *owner.Driver) error {
	readableTimestamp, err := schemachange.WaitForOlderSnapshots(ctx, driver)
	if err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.Step, next.ReadableTimestamp = pb.JobStep_JOB_STEP_SWITCH, readableTimestamp
	return driver.WriteJob(ctx, next, nil)
}

// switchTable repeats the switch while transactions outlast its pause.
func switchTable(ctx context.Context, driver *owner.Driver) error {
	var pause catalog.Pause
	for {
		failureCount := pause.FailureCount
		if err := attemptSwitch(ctx, driver, &pause); pause.FailureCount == failureCount {
			return err
		}
		if err := driver.SetWaitReason(ctx, pause.DescribeFailure()); err != nil {
			return err
		}
	}
}

func attemptSwitch(ctx context.Context, driver *owner.Driver, pause *catalog.Pause) error {
	table, err := getChangingTable(ctx, driver)
	if err != nil {
		return err
	}
	if conflict := catalog.FindLockConflict(ctx, table.Table); conflict != nil {
		return cmp.Or(driver.RunWithWaitReason(ctx, conflict.Error(), func() error { return driver.Catalog.WaitForUnlock(ctx, conflict) }), catalog.ErrConflict)
	}
	if _, err := driver.Catalog.PrepareSwitch(ctx, table); err != nil {
		return err
	}
	if table, err = getChangingTable(ctx, driver); err != nil {
		return err
	}
	if table.HashDefinition() != table.Change.SourceHash {
		return schemachange.MakeOutdatedFailure(driver.Job)
	}
	conversion, err := newConversion(table.Table)
	if err == nil && pause.FailureCount > 0 {
		// The wait for older leases may have replaced the reason.
		err = driver.SetWaitReason(ctx, pause.DescribeFailure())
	}
	if err != nil {
		return err
	}
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	if err = cmp.Or(err, faults.Reach(ctx, "owner.before_publish")); err != nil {
		return err
	}
	queue.AddJobEvent(final, driver.Runtime.Now(), "phase", "switched to the new definition")
	tableSwitch := catalog.Switch{Change: table.Change, MinIndexTimestamp: final.ReadableTimestamp}
	if table.IsRewriting() || conversion.MayRejectRows() || len(table.Change.ListUnvalidatedForeignKeys()) > 0 {
		tableSwitch.MinRowTimestamp = final.ReadableTimestamp
	}
	return driver.PublishWith(ctx, final, func(conditions []metakv.Condition, operations []metakv.Operation) (catalog.Table, error) {
		tableSwitch.Conditions, tableSwitch.Operations = conditions, operations
		return driver.Catalog.SwitchTable(ctx, table, tableSwitch, pause)
	})
}
