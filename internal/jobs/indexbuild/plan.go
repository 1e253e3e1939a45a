package indexbuild

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// planJob samples the table, creates the index keyspaces and publishes delete_only with the plan.
func planJob(ctx context.Context, driver *owner.Driver, planner *pipeline.Planner) error {
	if err := faults.Reach(ctx, "owner.before_plan"); err != nil {
		return err
	}
	table, err := driver.Catalog.GetTableByID(ctx, driver.Job.TableId)
	if err != nil {
		return err
	}
	if table.IsOffline {
		return errors.Join(driver.SetWaitReason(ctx, "the table is offline during a bulk load"), catalog.ErrConflict)
	}
	if err := checkNewIndexes(table, driver.Job); err != nil {
		return err
	}
	indexes := driver.Job.CloneVT().Indexes
	var layout *sizing.Layout
	err = driver.RunWithWaitReason(ctx, "sampling the table", func() (err error) {
		if layout, err = planner.ChooseLayout(ctx, driver, &sizing.TableSampler{KV: driver.KV, Table: table.Table, Indexes: indexes}); err != nil {
			return err
		}
		return checkSampleUniqueness(ctx, driver, table.Table, indexes, layout.Sample)
	})
	if err != nil {
		return err
	}
	return pipeline.CreateTargets(ctx, driver, layout, func(plan *queue.Plan, operations []metakv.Operation) error {
		return publishDeleteOnly(ctx, driver, table, layout, plan, operations)
	})
}

// publishDeleteOnly commits the plan. Another job's schema change does not invalidate it.
func publishDeleteOnly(ctx context.Context, driver *owner.Driver, table catalog.Table, layout *sizing.Layout, plan *queue.Plan, operations []metakv.Operation) error {
	indexes := driver.Job.CloneVT().Indexes
	for position, keyspaceID := range plan.ListKeyspaceIDs() {
		indexes[position].KeyspaceId = keyspaceID
	}
	var backoff concurrency.Backoff
	for {
		current, err := schemachange.WaitForSingleVersion(ctx, driver)
		if err != nil {
			return err
		}
		if current.KeyspaceId != table.KeyspaceId {
			return catalog.ErrConflict
		}
		if err := checkNewIndexes(current, driver.Job); err != nil {
			return err
		}
		next := driver.Job.CloneVT()
		next.Step, next.Indexes, next.Plan = pb.JobStep_JOB_STEP_PUBLISH_WRITE_ONLY, indexes, layout.Plan
		next.Plan.Table = current.Table
		schemachange.SetIndexStates(next, pb.IndexState_INDEX_STATE_DELETE_ONLY)
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "planned about %d rows in %d partitions", next.Plan.EstimatedRowCount, len(plan.PartitionKeys))
		if err = schemachange.PublishJob(ctx, driver, current, next, operations...); !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		latest, readErr := driver.Catalog.GetTableByID(ctx, driver.Job.TableId)
		if readErr != nil || latest.Version == current.Version || backoff.Wait(ctx, driver.Runtime) != nil {
			return cmp.Or(readErr, err)
		}
	}
}

func checkNewIndexes(current catalog.Table, job *pb.Job) error {
	if current.Change != nil || current.SwitchTimestamp != job.SwitchTimestamp {
		return schemachange.MakeOutdatedFailure(job)
	}
	replaced, failure := schemachange.FindDroppedIndexes(current, job.TableName, job.ReplacedIndexes, job.Indexes)
	if failure != nil {
		return failure
	}
	table, indexes := current.CopyWithoutIndexes(replaced), job.Indexes
	for position, index := range indexes {
		hasSameName := func(other *pb.Index) bool { return strings.EqualFold(other.Name, index.Name) }
		if table.FindIndex(index.Name) != nil || slices.ContainsFunc(indexes[:position], hasSameName) {
			return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_EXISTS, "Duplicate key name '%s'", index.Name)
		}
	}
	if len(table.Indexes)+len(indexes) > pb.MaxIndexCount {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TOO_MANY_INDEXES, "Too many keys specified; max %d keys allowed", pb.MaxIndexCount)
	}
	return nil
}

// checkSampleUniqueness ends a build that is bound to fail before it rejects any write.
func checkSampleUniqueness(ctx context.Context, driver *owner.Driver, table *pb.Table, indexes []*pb.Index, sample *sizing.Sample) error {
	for position := range indexes {
		encoder, err := entries.NewEncoder(ctx, table, indexes[position:position+1])
		if err != nil {
			return err
		}
		finder := encoder.NewDuplicateFinder()
		finder.AddEntries(sample.Records[position])
		if err := finder.ConfirmDuplicates(ctx, driver.KV); err != nil {
			return err
		}
	}
	return nil
}
