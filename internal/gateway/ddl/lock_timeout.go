package ddl

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

const pollsPerLockTimeout = 4

func (change *Change) waitForOpenWriters(ctx context.Context, tables ...catalog.Table) error {
	var tableIDs []uint64
	for _, table := range tables {
		tableIDs = append(tableIDs, table.TableId)
	}
	return change.Catalog.WaitForOpenWriters(ctx, tableIDs...)
}

// failBlockedJob starts the rollback of a job once it has waited LockTimeout for the same writers or table lock, and returns its failure.
// It returns nil when ctx ends.
func (change *Change) failBlockedJob(ctx context.Context, tableID, jobID uint64) (failure *pb.JobFailure) {
	var blockedVersion uint64
	var blockedTime time.Time
	for failure == nil && concurrency.Sleep(ctx, concurrency.System, change.LockTimeout/pollsPerLockTimeout) == nil {
		table, err := change.Catalog.GetTableByID(ctx, tableID)
		if err != nil {
			continue
		}
		hasWriters := change.Catalog.HasOlderWriters(ctx, table)
		if !hasWriters && catalog.FindLockConflict(ctx, table.Table) == nil {
			blockedVersion = 0
		} else if table.Version != blockedVersion {
			blockedVersion, blockedTime = table.Version, time.Now()
		}
		if blockedVersion == 0 || time.Since(blockedTime) < change.LockTimeout {
			continue
		}
		err = change.Jobs.UpdateJob(ctx, jobID, func(job *pb.Job) error {
			isScanning := slices.Contains([]pb.JobStep{pb.JobStep_JOB_STEP_BACKFILL, pb.JobStep_JOB_STEP_VALIDATE}, job.Step)
			isBlocked := hasWriters && !isScanning || job.Step == pb.JobStep_JOB_STEP_SWITCH
			if failure = job.Failure; isBlocked && failure == nil && !job.IsFinished() && !job.IsIrreversible && job.State != pb.JobState_JOB_STATE_PAUSED {
				failure = pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_CANCELLED, "Lock wait timeout exceeded; job %d is rolled back after it waited lock_wait_timeout=%s for table %s",
					jobID, change.LockTimeout, job.TableName)
				failure.ErrorCode = uint32(sqlerror.LockWaitTimeout)
				queue.StartRollback(job, time.Now(), failure)
			}
			return nil
		})
		if err != nil {
			failure = nil
		}
	}
	return failure
}

// isEnforced reports whether a gateway may still reject a row because of a job that is rolling back. It is true after an error.
func (change *Change) isEnforced(ctx context.Context, tableID, jobID uint64) bool {
	jobs, jobError := change.Jobs.ListActiveJobs(ctx, tableID)
	table, err := change.Catalog.GetTableByID(ctx, tableID)
	position := slices.IndexFunc(jobs, func(job *pb.Job) bool { return job.Id == jobID })
	if jobError != nil || err != nil || position < 0 {
		return true
	}
	isWritten := func(index *pb.Index) bool {
		return index.State > pb.IndexState_INDEX_STATE_DELETE_ONLY && slices.ContainsFunc(jobs[position].Indexes, index.HasSameKeyspace)
	}
	return table.Change.GetJobId() == jobID && table.Change.State > pb.IndexState_INDEX_STATE_DELETE_ONLY ||
		slices.ContainsFunc(table.Indexes, isWritten) || change.Catalog.WaitForGateways(ctx, tableID, table.Version) != nil
}

// waitForUnblockedJob is Jobs.Wait, but waits for a rollback that LockTimeout has caused or exceeded only while the job rejects rows.
func (change *Change) waitForUnblockedJob(ctx context.Context, tableID, jobID uint64) error {
	waitContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if failure := change.failBlockedJob(waitContext, tableID, jobID); failure != nil {
			for change.isEnforced(waitContext, tableID, jobID) {
				if concurrency.Sleep(waitContext, concurrency.System, change.LockTimeout/pollsPerLockTimeout) != nil {
					return
				}
			}
			cancel(failure)
		}
	}()
	err := change.Jobs.Wait(waitContext, jobID)
	if err != nil && waitContext.Err() != nil && ctx.Err() == nil {
		return context.Cause(waitContext)
	}
	return err
}
