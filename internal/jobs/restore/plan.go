package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// The limits on the canonical bytes of a new range, which is then well below the size at which it would be split.
	minRangeBytes, maxRangeBytes = 4 << 20, 48 << 20
	rangesPerSlot                = 2
	maxSubtaskCount              = 8192
	sealParallelism              = 16
)

// chooseBackup is JOB_STEP_PLAN.
func chooseBackup(ctx context.Context, driver *owner.Driver) (err error) {
	next := driver.Job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_CREATE_SUBTASKS
	details := next.GetRestore()
	var selection *pb.BackupManifest
	err = driver.RunWithWaitReason(ctx, "reading the manifest", func() error {
		return backupformat.RunFirstRequests(ctx, driver.Runtime, func() (err error) {
			if details.Name, err = getCollection(next).ResolveName(ctx, details.Name); err == nil {
				selection, err = readSelection(ctx, next)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	err = driver.Catalog.RequireFeature(ctx, clusterversion.Feature{Name: "backup " + details.Name, MinVersion: clusterversion.Version(selection.ClusterVersion)})
	if errors.As(err, new(clusterversion.DisabledFeatureError)) {
		return backupformat.NewFailure("%v", err)
	} else if err != nil {
		return err
	}
	if err := checkTargets(ctx, driver.Catalog, selection, details.SourceTable == nil); err != nil {
		return err
	}
	return driver.WriteJob(ctx, next, nil)
}

// checkTargets fails the job if a name is taken or a database is missing.
func checkTargets(ctx context.Context, tables *catalog.Catalog, selection *pb.BackupManifest, requiresEmptyCluster bool) error {
	existing, err := tables.ListTables(ctx, "")
	if err != nil {
		return err
	}
	if requiresEmptyCluster && len(existing) > 0 {
		return backupformat.NewFailure("the cluster is not empty: table %s exists; restore into a new cluster, or name one table with --table", existing[0].GetQualifiedName())
	}
	views, err := tables.ListViews(ctx)
	if err != nil {
		return err
	}
	if requiresEmptyCluster && len(views) > 0 {
		return backupformat.NewFailure("the cluster is not empty: view %s.%s exists; restore into a new cluster, or name one table with --table", views[0].Database, views[0].Name)
	}
	databases, err := tables.ListDatabases(ctx)
	if err != nil {
		return err
	}
	databases = append(databases, selection.Databases...)
	for _, table := range selection.Tables {
		definition := table.Definition
		if slices.ContainsFunc(existing, func(other catalog.Table) bool {
			return catalog.IsSameName(other.Name, definition.Name) && catalog.IsSameName(other.Database, definition.Database)
		}) {
			return backupformat.NewFailure("table %s.%s exists; drop it, or choose another name with --as", definition.Database, definition.Name)
		}
		if !slices.ContainsFunc(databases, func(database *pb.Database) bool { return catalog.IsSameName(database.Name, definition.Database) }) {
			return backupformat.NewFailure("database %s does not exist; create it first", definition.Database)
		}
	}
	return nil
}

// listCutSuffixes divides a table between extents, into parts of at most partBytes or of one extent.
func listCutSuffixes(table *pb.BackupTable, partBytes uint64) (suffixes [][]byte) {
	var sizeBytes uint64
	for index, extent := range table.Extents {
		if sizeBytes += extent.CanonicalBytes; index > 0 && sizeBytes > partBytes {
			suffixes, sizeBytes = append(suffixes, table.Extents[index-1].EndSuffix), extent.CanonicalBytes
		}
	}
	return suffixes
}

// prepareLoad is JOB_STEP_CREATE_SUBTASKS. It creates the keyspaces of the rows, which belong to the job from then on.
func (kind *Kind) prepareLoad(ctx context.Context, driver *owner.Driver, selection *pb.BackupManifest) error {
	workers, err := driver.WaitForWorkers(ctx)
	if err != nil {
		return err
	}
	var slotCount, canonicalBytes uint64
	for _, registration := range workers {
		slotCount += uint64(registration.SlotCount)
	}
	plan := &pb.JobPlan{MergeSlotBytes: backupformat.SlotBytes, CheckpointRowLimit: cmp.Or(kind.Sizing.CheckpointRowLimit, sizing.DefaultCheckpointRowLimit)}
	for _, table := range selection.Tables {
		for _, extent := range table.Extents {
			canonicalBytes += extent.CanonicalBytes
			plan.EstimatedRowCount, plan.EstimatedIndexBytes = plan.EstimatedRowCount+extent.RowCount, plan.EstimatedIndexBytes+extent.SizeBytes
		}
	}
	rangeBytes := min(max(canonicalBytes/max(rangesPerSlot*slotCount, 1), minRangeBytes), maxRangeBytes)
	if err := createRowKeyspaces(ctx, driver, selection, rangeBytes); err != nil {
		return err
	}
	var subtasks []*pb.Subtask
	for index, keyspaceID := range driver.Job.GetRestore().KeyspaceIds {
		cutKeys := listCutSuffixes(selection.Tables[index], max(rangeBytes, canonicalBytes/maxSubtaskCount))
		for position, suffix := range cutKeys {
			cutKeys[position] = append(keys.AppendPrefix(nil, keyspaceID), suffix...)
		}
		subtasks = append(subtasks, owner.MakeSubtasks(pb.SubtaskKind_SUBTASK_KIND_LOAD, keys.MakeKeyspaceSpan(keyspaceID), cutKeys, 1)...)
	}
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return driver.AddSubtasks(ctx, subtasks, func(next *pb.Job) {
		next.Step, next.Plan, next.BarrierTimestamp = pb.JobStep_JOB_STEP_BACKFILL, plan, timestamp
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "the load of %d tables from backup %s started with %d subtasks", len(selection.Tables), next.GetRestore().Name, len(subtasks))
	})
}

func createRowKeyspaces(ctx context.Context, driver *owner.Driver, selection *pb.BackupManifest, rangeBytes uint64) error {
	return pipeline.RunWithKeyspaceLease(ctx, driver, func(lease metakv.LeaseID) error {
		for _, table := range selection.Tables[len(driver.Job.GetRestore().KeyspaceIds):] {
			keyspaceID, err := driver.Cluster.CreateKeyspace(ctx, lease, keys.AddShardBoundaries(listCutSuffixes(table, rangeBytes), table.Definition.ShardCount), false)
			if err != nil {
				return err
			}
			conditions, operations, err := pipeline.DetachKeyspaces(ctx, driver, keyspaceID)
			if err != nil {
				return err
			}
			next := driver.Job.CloneVT()
			next.GetRestore().KeyspaceIds = append(next.GetRestore().KeyspaceIds, keyspaceID)
			if err := driver.WriteJob(ctx, next, conditions, operations...); err != nil {
				return err
			}
		}
		return nil
	})
}

// superviseLoad is JOB_STEP_BACKFILL. It finally seals the rows.
func superviseLoad(ctx context.Context, driver *owner.Driver) error {
	current, isDone, err := driver.WaitForSubtasks(ctx, pb.SubtaskKind_SUBTASK_KIND_LOAD)
	if err != nil {
		return err
	}
	if !isDone {
		return driver.SuperviseClaims(ctx, current)
	}
	keyspaceIDs, loaded := driver.Job.GetRestore().KeyspaceIds, new(pb.JobCounters)
	if err := owner.CheckTiling(current.Subtasks, pb.SubtaskKind_SUBTASK_KIND_LOAD, keyspaceIDs); err != nil {
		return err
	}
	for _, subtask := range current.Subtasks {
		loaded.Add(subtask.Record.Counters)
	}
	if expectedCount := driver.Job.Plan.EstimatedRowCount; loaded.IngestedEntryCount != expectedCount {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "the restore has loaded %d rows (expected %d)", loaded.IngestedEntryCount, expectedCount)
	}
	err = driver.RunWithWaitReason(ctx, "a replica has not yet applied the seal", func() error {
		group, ctx := concurrency.NewGroup(ctx, driver.Runtime, sealParallelism)
		for _, keyspaceID := range keyspaceIDs {
			group.Go(func() error { return driver.KV.SealKeyspace(ctx, driver.Claim, keyspaceID) })
		}
		return group.Wait()
	})
	if err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_RESTORE_INDEXES
	return driver.WriteJob(ctx, next, nil)
}
