package ddl

import (
	"context"
	"errors"
	"slices"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	pollsPerLockTimeout    = 4
	hiddenDropPollInterval = 250 * time.Millisecond
	briefWaitDuration      = 250 * time.Millisecond
	// maxWriterWaitCount keeps overlapping writers from starving a drop.
	maxWriterWaitCount = 3
)

func (change *Change) waitForOpenWriters(ctx context.Context, tables ...catalog.Table) error {
	var tableIDs []uint64
	for _, table := range tables {
		tableIDs = append(tableIDs, table.TableId)
	}
	return change.Catalog.WaitForOpenWriters(ctx, tableIDs...)
}

// waitForLaterWriters repeats waitForOpenWriters until one wait is brief, since a writer may have begun during a long one.
func (change *Change) waitForLaterWriters(ctx context.Context, table *pb.Table) error {
	for range maxWriterWaitCount {
		startTime := time.Now()
		if err := change.Catalog.WaitForOpenWriters(ctx, table.TableId); err != nil || time.Since(startTime) < briefWaitDuration {
			return err
		}
	}
	return nil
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

// waitUntilUnenforced returns once no gateway rejects a row because of a job that is rolling back, or with the error of ctx.
func (change *Change) waitUntilUnenforced(ctx context.Context, tableID, jobID uint64) error {
	if isEnabled, _ := change.Catalog.IsFeatureEnabled(ctx, clusterversion.IgnoredRollbacks); isEnabled {
		// The margin covers the rates of the gateways' clocks.
		return concurrency.Sleep(ctx, concurrency.System, queue.RollbackNoticeDelay*9/8)
	}
	for change.isEnforced(ctx, tableID, jobID) {
		if err := concurrency.Sleep(ctx, concurrency.System, change.LockTimeout/pollsPerLockTimeout); err != nil {
			return err
		}
	}
	return nil
}

// waitForUnblockedJob is Jobs.Wait, but waits for a rollback that LockTimeout has caused or exceeded only while the job rejects rows.
func (change *Change) waitForUnblockedJob(ctx context.Context, tableID, jobID uint64) error {
	waitContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if failure := change.failBlockedJob(waitContext, tableID, jobID); failure != nil && change.waitUntilUnenforced(waitContext, tableID, jobID) == nil {
			cancel(failure)
		}
	}()
	err := change.Jobs.Wait(waitContext, jobID)
	if err != nil && waitContext.Err() != nil && ctx.Err() == nil {
		return context.Cause(waitContext)
	}
	return err
}

func mayIndexRejectRows(table *pb.Table, index *pb.Index) bool {
	if index.GetState() != pb.IndexState_INDEX_STATE_PUBLIC {
		return true
	}
	encoder, err := rowcodec.NewIndexEncoder(table, index)
	return err != nil || encoder.MayRejectRow()
}

// awaitDrop runs drop, which submits the removal of public indexes and waits for it. That cannot be undone. If none of the indexes
// can reject a row, the statement thus succeeds after LockTimeout or KILL QUERY, as soon as they are not public. The job continues.
func (change *Change) awaitDrop(ctx context.Context, table *pb.Table, indexes []*pb.Index, drop func(context.Context) error) error {
	mayRejectRows := func(index *pb.Index) bool { return mayIndexRejectRows(table, index) }
	if slices.ContainsFunc(indexes, func(index *pb.Index) bool {
		return index.GetState() == pb.IndexState_INDEX_STATE_PUBLIC && mayRejectRows(index)
	}) {
		if err := change.waitForLaterWriters(ctx, table); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	change.mayHaveJob = true
	errHidden := errors.New("the indexes are no longer public")
	waitContext, cancel := change.delayInterruption(ctx)
	defer cancel(nil)
	if change.LockTimeout > 0 && !slices.ContainsFunc(indexes, mayRejectRows) {
		go func() {
			timeoutContext, cancelTimeout := context.WithTimeout(ctx, change.LockTimeout)
			defer cancelTimeout()
			defer context.AfterFunc(waitContext, cancelTimeout)()
			for <-timeoutContext.Done(); concurrency.Sleep(waitContext, concurrency.System, hiddenDropPollInterval) == nil; {
				if change.areHiddenByDrop(waitContext, table.TableId, indexes) {
					cancel(errHidden)
				}
			}
		}()
	}
	err := change.awaitJob(func() error { return drop(waitContext) })
	if err != nil && errors.Is(context.Cause(waitContext), errHidden) {
		return nil
	}
	return err
}

// areHiddenByDrop reports whether only open writers delay the removal of indexes, which no new transaction can read. It is false after an error.
func (change *Change) areHiddenByDrop(ctx context.Context, tableID uint64, indexes []*pb.Index) bool {
	table, err := change.Catalog.GetTableByID(ctx, tableID)
	isPublic := func(index *pb.Index) bool {
		return table.FindSameIndex(index).GetState() == pb.IndexState_INDEX_STATE_PUBLIC
	}
	return err == nil && !slices.ContainsFunc(indexes, isPublic) && change.Catalog.HasOlderWriters(ctx, table) && change.Catalog.WaitForGateways(ctx, tableID, table.Version) == nil
}
