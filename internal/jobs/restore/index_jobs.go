package restore

import (
	"context"
	"fmt"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

// maxIndexJobCount limits the tables whose indexes are built at once.
const maxIndexJobCount = 8

// makeKeyspacesKey returns the key of a pb.RestoreDetails with a table's keyspace of rows, and then those of its indexes.
func makeKeyspacesKey(restoreJobID uint64, rowKeyspaceID uint32) string {
	return fmt.Sprint(queue.MakeInputPrefix(restoreJobID), rowKeyspaceID)
}

// listIndexKeyspaces returns the keyspaces of each table's indexes, by the keyspace of its rows.
func listIndexKeyspaces(ctx context.Context, driver *owner.Driver) (map[uint32][]uint32, error) {
	entries, _, err := driver.Metadata.List(ctx, queue.MakeInputPrefix(driver.JobID))
	keyspaceIDs := map[uint32][]uint32{}
	for _, entry := range entries {
		record := new(pb.RestoreDetails)
		if record.UnmarshalVT(entry.Value) != nil || len(record.KeyspaceIds) == 0 {
			return nil, fmt.Errorf("key %q lists no keyspaces", entry.Key)
		}
		keyspaceIDs[record.KeyspaceIds[0]] = record.KeyspaceIds[1:]
	}
	return keyspaceIDs, err
}

// listIndexJobs returns the ids of the unfinished ones. Each is submitted together with a write of the restore, so
// the state misses none at the start of a step.
func listIndexJobs(state *queue.State, restoreJobID uint64) (jobIDs []uint64) {
	for _, job := range state.ListJobs() {
		if job.Record.GetRestoreIndexes().GetRestoreJobId() == restoreJobID {
			jobIDs = append(jobIDs, job.Record.Id)
		}
	}
	return jobIDs
}

func waitForIndexJobs(ctx context.Context, driver *owner.Driver, maxJobCount int) error {
	return driver.RunWithWaitReason(ctx, "jobs of the kind restore_indexes are building the indexes", func() error {
		return driver.Mirror.WaitForState(ctx, func(state *queue.State) bool { return len(listIndexJobs(state, driver.JobID)) <= maxJobCount })
	})
}

// superviseIndexJobs is JOB_STEP_RESTORE_INDEXES. It submits at most one job. If a job has failed, the write conflicts.
func superviseIndexJobs(ctx context.Context, driver *owner.Driver, selection *pb.BackupManifest) error {
	tableIndex := int(driver.Job.GetRestore().SubmittedTableCount)
	for tableIndex < len(selection.Tables) && len(selection.Tables[tableIndex].Definition.Indexes) == 0 {
		tableIndex++
	}
	if tableIndex == len(selection.Tables) {
		if err := waitForIndexJobs(ctx, driver, 0); err != nil {
			return err
		}
		next := driver.Job.CloneVT()
		next.Step = pb.JobStep_JOB_STEP_PUBLISH_TABLES
		return driver.WriteJob(ctx, next, nil)
	}
	if err := waitForIndexJobs(ctx, driver, maxIndexJobCount-1); err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.GetRestore().SubmittedTableCount = uint32(tableIndex + 1)
	definition := selection.Tables[tableIndex].Definition
	table := catalog.CopyForRestore(definition, next.GetRestore().KeyspaceIds[tableIndex], make([]uint32, len(definition.Indexes)))
	indexJob := &pb.Job{
		Kind: pb.JobKind_JOB_KIND_RESTORE_INDEXES, TableName: table.Database + "." + table.Name, Indexes: table.Indexes,
		Details: &pb.Job_RestoreIndexes{RestoreIndexes: &pb.RestoreIndexesDetails{RestoreJobId: driver.JobID, Table: table}},
	}
	conditions, operations, err := queue.NewClient(driver.Runtime, driver.Metadata).PrepareSubmission(ctx, nil, indexJob)
	if err != nil {
		return err
	}
	return driver.WriteJob(ctx, next, conditions, operations...)
}

func cancelIndexJobs(ctx context.Context, driver *owner.Driver) error {
	var jobIDs []uint64
	driver.Mirror.ReadState(func(state *queue.State) { jobIDs = listIndexJobs(state, driver.JobID) })
	for _, jobID := range jobIDs {
		// A job that has just succeeded makes the step repeat.
		if err := queue.NewClient(driver.Runtime, driver.Metadata).Cancel(ctx, jobID); err != nil {
			return err
		}
	}
	return waitForIndexJobs(ctx, driver, 0)
}
