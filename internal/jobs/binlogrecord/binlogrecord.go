// Package binlogrecord is the job that records the binlog. The owner polls the stores for the versions of each interval of timestamps,
// and appends them as MySQL's events. It has no subtask, so it takes no slot from other jobs. See journal/binlog-recording.md.
//
// Invariants:
//   - The log's head is the only checkpoint. An interval is published whole or not at all, so any owner can continue after it.
//   - The job's protection is never above the head's resolved timestamp, and is never created again. An interval is published only
//     if the protection still exists after its versions were read.
//   - Rows are encoded with the definitions that the log's own schema changes have given their tables.
//   - Every write of the settings is conditional on those that named the job.
package binlogrecord

import (
	"cmp"
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// creationTTL is how long the keyspace of an unfinished log outlives its owner.
const creationTTL = 15 * time.Second

// Kind implements owner.Kind and worker.Kind. Tests lower its limits; 0 selects a default.
type Kind struct {
	// SortMemoryBytes is the size of the versions above which an interval is sorted in temporary files.
	SortMemoryBytes int
	// MaxBulkBytes is the size of an imported or restored table above which the log has a gap instead of its rows.
	MaxBulkBytes uint64
}

// RunSubtask implements worker.Kind. The job has no subtasks.
func (Kind) RunSubtask(_ context.Context, task *worker.Execution) error { return task.RejectSubtask() }

// AdvanceJob implements owner.Kind.
func (kind Kind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	settings, err := binlog.ReadSettings(ctx, driver.Metadata)
	switch {
	case err != nil:
		return err
	case settings.JobId != driver.JobID:
		return driver.FinishJob(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	case settings.Failure != "":
		return makeFailure("%s", settings.Failure)
	}
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		return protectHistory(ctx, driver, settings)
	case pb.JobStep_JOB_STEP_CREATE_LOG:
		return withTransactions(ctx, driver, func(transactions *txn.Client) error {
			return createLog(ctx, driver, transactions, settings)
		})
	case pb.JobStep_JOB_STEP_RECORD:
		return withTransactions(ctx, driver, func(transactions *txn.Client) error { return kind.recordLog(ctx, driver, transactions, settings) })
	default:
		return driver.RejectStep()
	}
}

// RollBackJob implements owner.Kind. The log stays readable up to its end, where its readers get the cause.
func (Kind) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	settings, err := binlog.ReadSettings(ctx, driver.Metadata)
	if err != nil {
		return err
	}
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
	if err != nil {
		return err
	}
	if settings.JobId != driver.JobID {
		return driver.WriteJob(ctx, final, nil)
	}
	settings.Failure = cmp.Or(settings.Failure, final.Failure.GetMessage())
	return driver.WriteJob(ctx, final, []metakv.Condition{settings.IsUnchanged}, binlog.PutSettings(settings.BinlogSettings), catalog.ReleaseSchemaChanges())
}

func makeFailure(format string, arguments ...any) error {
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_BINLOG, format, arguments...)
}

// withTransactions calls use with a client that runs until use returns.
func withTransactions(ctx context.Context, driver *owner.Driver, use func(*txn.Client) error) error {
	transactions, group := txn.NewClient(driver.KV, driver.Metadata), concurrency.NewWaitGroup(driver.Runtime)
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { transactions.Run(ctx) })
	return use(transactions)
}

// putProtection keeps the versions above timestamp until the job is too far behind.
func putProtection(settings binlog.Settings, timestamp uint64) metakv.Operation {
	return metakv.Put(metakv.MakeProtectionKey(settings.JobId), queue.Encode(&pb.Protection{
		JobId: settings.JobId, Timestamp: timestamp, ExpiryTimestamp: keys.AddDuration(timestamp, settings.GetMaxLag()), CoversAllKeyspaces: true, IsAdvancing: true,
	}))
}

// protectHistory is JOB_STEP_PLAN. The log can start only at a timestamp and a revision that follow this write.
func protectHistory(ctx context.Context, driver *owner.Driver, settings binlog.Settings) error {
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_CREATE_LOG
	return driver.WriteJob(ctx, next, []metakv.Condition{settings.IsUnchanged}, putProtection(settings, timestamp), catalog.RetainSchemaChanges(0))
}

// createLog is JOB_STEP_CREATE_LOG. Its last write makes the gateways replication sources.
func createLog(ctx context.Context, driver *owner.Driver, transactions *txn.Client, settings binlog.Settings) error {
	if settings.OriginTimestamp != 0 {
		if err := binlog.WaitForUnusedFileIndex(ctx, driver.KV); err != nil {
			return err
		}
	}
	session, err := metakv.NewSession(ctx, driver.Runtime, driver.Metadata, creationTTL)
	if err != nil {
		return err
	}
	// If this fails, the lease expires.
	defer func() { _ = session.Close(ctx) }()
	const reason = "creating the log's range, which needs live stores as a new table does"
	if err := driver.RunWithWaitReason(ctx, reason, func() (err error) {
		settings.KeyspaceId, err = driver.Cluster.CreateKeyspace(ctx, session.GetLease(), nil, true)
		return err
	}); err != nil {
		return errors.Join(err, driver.SetWaitReason(ctx, reason))
	}
	records, schemaRevision, err := driver.Metadata.List(ctx, metakv.MakeKeyspaceKey(settings.KeyspaceId))
	if err != nil || len(records) == 0 {
		return cmp.Or(err, owner.ErrConflict)
	}
	// Every schema change up to schemaRevision has an earlier timestamp.
	if settings.StartTimestamp, err = driver.KV.GetTimestamp(ctx); err != nil {
		return err
	}
	settings.OriginTimestamp = cmp.Or(settings.OriginTimestamp, settings.StartTimestamp)
	if err := binlog.CreateLog(ctx, transactions, settings.BinlogSettings, schemaRevision); err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_RECORD
	return driver.WriteJob(ctx, next, []metakv.Condition{settings.IsUnchanged, metakv.RequireModifiedAt(records[0].Key, records[0].ModRevision)},
		append(metakv.AdoptKeyspace(settings.KeyspaceId), binlog.PutSettings(settings.BinlogSettings))...)
}
