// Package restore is the job that creates tables from a backup.
//
// Workers ingest the sorted rows into new keyspaces. One further job per table builds its indexes from those with
// the pipeline. The owner then adds all tables to the catalog.
//
// Invariants:
//   - Nothing is published until every row has passed its checksum and every keyspace is sealed.
//   - The transaction that publishes the first tables makes the job irreversible, so a rollback drops no published keyspace.
//   - A restore replaces no table and no account.
//   - A job for indexes fails its restore before it ends as rolled back, and ends before the restore does.
package restore

import (
	"cmp"
	"context"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Kind implements owner.Kind and worker.Kind.
type Kind struct {
	Sizing     sizing.Options
	selections queue.JobCache[*pb.BackupManifest]
}

// MakeJob returns a job for queue.Client.SubmitJob.
func MakeJob(details *pb.RestoreDetails) *pb.Job {
	target := cmp.Or(details.TargetTable, details.SourceTable, &pb.TableName{Database: "*", Name: "*"})
	return &pb.Job{Kind: pb.JobKind_JOB_KIND_RESTORE, TableName: target.Database + "." + target.Name, Details: &pb.Job_Restore{Restore: details}}
}

// AdvanceJob implements owner.Kind.
func (kind *Kind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	if driver.Job.Step == pb.JobStep_JOB_STEP_PLAN {
		return chooseBackup(ctx, driver)
	}
	selection, err := kind.getSelection(ctx, driver.Runtime, driver.Mirror, driver.Job)
	if err != nil {
		return err
	}
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_CREATE_SUBTASKS:
		return kind.prepareLoad(ctx, driver, selection)
	case pb.JobStep_JOB_STEP_BACKFILL:
		return superviseLoad(ctx, driver)
	case pb.JobStep_JOB_STEP_RESTORE_INDEXES:
		return superviseIndexJobs(ctx, driver, selection)
	case pb.JobStep_JOB_STEP_PUBLISH_TABLES:
		return publishSelection(ctx, driver, selection)
	default:
		return driver.RejectStep()
	}
}

// RollBackJob implements owner.Kind. It deletes the records of the keyspaces, whose tombstones exist since their creation.
func (*Kind) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	if err := cancelIndexJobs(ctx, driver); err != nil {
		return err
	}
	indexKeyspaceIDs, err := listIndexKeyspaces(ctx, driver)
	if err != nil {
		return err
	}
	var deletions []metakv.Operation
	for _, rowKeyspaceID := range driver.Job.GetRestore().KeyspaceIds {
		for _, keyspaceID := range append(indexKeyspaceIDs[rowKeyspaceID], rowKeyspaceID) {
			deletions = append(deletions, metakv.Delete(metakv.MakeKeyspaceKey(keyspaceID)))
		}
	}
	lastPage, err := driver.WritePages(ctx, deletions)
	if err != nil {
		return err
	}
	return driver.FinishJob(ctx, pb.JobState_JOB_STATE_ROLLED_BACK, lastPage...)
}

// RunSubtask implements worker.Kind.
func (kind *Kind) RunSubtask(ctx context.Context, task *worker.Execution) error {
	if task.Subtask.Kind != pb.SubtaskKind_SUBTASK_KIND_LOAD {
		return task.RejectSubtask()
	}
	selection, err := kind.getSelection(ctx, task.Runtime, task.Mirror, task.Job)
	if err != nil {
		return err
	}
	return backupformat.ConvertToFailure(loadSpan(ctx, task, selection))
}

func getCollection(job *pb.Job) backupformat.Collection {
	return backupformat.Collection{URL: job.GetRestore().Url}
}

func (kind *Kind) getSelection(ctx context.Context, runtime concurrency.Runtime, mirror *queue.Mirror, job *pb.Job) (*pb.BackupManifest, error) {
	selection, err := kind.selections.GetValue(ctx, runtime, mirror, job.Id, func() (*pb.BackupManifest, error) { return readSelection(ctx, job) })
	return selection, backupformat.ConvertToFailure(err)
}

// readSelection returns the part of the manifest that job restores, with the new names.
func readSelection(ctx context.Context, job *pb.Job) (*pb.BackupManifest, error) {
	details := job.GetRestore()
	manifest, err := getCollection(job).ReadManifest(ctx, backupformat.MakeManifestPath(details.Name))
	source, target := details.SourceTable, cmp.Or(details.TargetTable, details.SourceTable)
	if err != nil || source == nil {
		return manifest, err
	}
	manifest.Accounts, manifest.Views = nil, nil
	manifest.Databases = slices.DeleteFunc(manifest.Databases, func(database *pb.Database) bool { return !catalog.IsSameName(database.Name, source.Database) })
	manifest.Tables = slices.DeleteFunc(manifest.Tables, func(table *pb.BackupTable) bool {
		return !catalog.IsSameName(table.Definition.Database, source.Database) || !catalog.IsSameName(table.Definition.Name, source.Name)
	})
	if len(manifest.Tables) == 0 {
		return nil, backupformat.NewFailure("backup %s has no table %s.%s", details.Name, source.Database, source.Name)
	}
	// The related tables may have changed since the backup.
	manifest.Tables[0].Definition.ForeignKeys, manifest.Tables[0].Definition.ChildTables = nil, nil
	if definition := manifest.Tables[0].Definition; details.TargetTable != nil {
		// The target's database must exist, so that only SQL chooses new names of databases.
		manifest.Databases = slices.DeleteFunc(manifest.Databases, func(database *pb.Database) bool { return !catalog.IsSameName(database.Name, target.Database) })
		definition.Database, definition.Name = target.Database, target.Name
	}
	return manifest, nil
}
