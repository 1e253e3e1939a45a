package binlogrecord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// An interval ends in the past, since a commit that reaches its leader after the poll has to take another timestamp. The delay is
	// closingDelayFactor times the duration of an interval's recording, which also grows when the stores are slow, within these limits.
	closingDelayFactor               = 4
	minClosingDelay, maxClosingDelay = 150 * time.Millisecond, 750 * time.Millisecond
	// Polls are pollIntervalPerReplica apart for each replica of a store, within these limits.
	pollIntervalPerReplica           = 50 * time.Microsecond
	minPollInterval, maxPollInterval = 100 * time.Millisecond, time.Second
	// maxIdleDuration is how far the head stays behind while nothing is written.
	maxIdleDuration = 250 * time.Millisecond
	// checkpointInterval separates the advances of the protection, and the purges.
	checkpointInterval = 2 * time.Second
	// A backlog is read in intervals from minIntervalLength to maxIntervalLength, whose versions take about targetIntervalBytes.
	// Each costs a pass over the delta of the changed ranges, so they are as long as the temporary files allow.
	minIntervalLength, maxIntervalLength = 2 * time.Second, 24 * time.Hour
	targetIntervalBytes                  = 1 << 30
	// maxIntervalBytes bounds those files, unless an interval of minIntervalLength exceeds it.
	maxIntervalBytes       = 3 * targetIntervalBytes
	defaultSortMemoryBytes = 64 << 20
	defaultMaxBulkBytes    = 1 << 30
)

// recorder is JOB_STEP_RECORD, until the first error.
type recorder struct {
	Kind
	driver   *owner.Driver
	settings binlog.Settings
	writer   *binlog.Writer
	versions *kvclient.VersionReader
	tables   *tableSet
	// resolvedTimestamp and schemaRevision are ahead of the head's while nothing is written.
	resolvedTimestamp uint64
	schemaRevision    int64
	// prunedRevision is the schema revision of the last checkpoint.
	prunedRevision int64
	// recentTimestamp was issued at recentUptime, and oldTimestamp at least maxClosingDelay ago.
	recentTimestamp, oldTimestamp uint64
	recentUptime                  time.Duration
	// meanDuration is a moving average of the time that an interval takes.
	meanDuration   time.Duration
	intervalLength time.Duration
	// intervalBytes and rowCount describe the current interval.
	intervalBytes, rowCount             int
	checkpointUptime, publicationUptime time.Duration
}

func (kind Kind) recordLog(ctx context.Context, driver *owner.Driver, transactions *txn.Client, settings binlog.Settings) error {
	kind.SortMemoryBytes, kind.MaxBulkBytes = cmp.Or(kind.SortMemoryBytes, defaultSortMemoryBytes), cmp.Or(kind.MaxBulkBytes, defaultMaxBulkBytes)
	job := &recorder{Kind: kind, driver: driver, settings: settings, versions: driver.KV.NewVersionReader(), intervalLength: minIntervalLength}
	// A read of an unavailable range has no timeout, but must not outlast the log.
	group, groupContext := concurrency.NewGroup(ctx, driver.Runtime, 0)
	group.Go(func() error { return superviseLog(groupContext, driver) })
	recordError := job.recordIntervals(groupContext, transactions)
	group.Go(func() error { return recordError })
	err := group.Wait()
	if errors.Is(err, catalog.ErrSchemaChangeOmitted) {
		return makeFailure("%s", err)
	}
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED {
		// The next attempt finds the schema change that has dropped it, so the engine must not fail the job.
		return fmt.Errorf("%w: %s", owner.ErrConflict, err.Error())
	}
	if _, isFailure := errors.AsType[*pb.JobFailure](err); isFailure || ctx.Err() != nil || errors.Is(err, owner.ErrConflict) {
		return err
	}
	reason := "retrying after an error: " + err.Error()
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_DISK_FULL {
		reason = "a disk is full. Dropped tables keep their space until the log has recorded the drop, so add space or run `rangefill binlog disable`"
	}
	return errors.Join(err, driver.SetWaitReason(ctx, reason))
}

// recordIntervals never returns nil.
func (job *recorder) recordIntervals(ctx context.Context, transactions *txn.Client) (err error) {
	driver := job.driver
	if job.writer, err = binlog.OpenWriter(ctx, driver.KV, transactions, job.settings.BinlogSettings, driver.Claim.FencingToken); err != nil {
		return err
	}
	head := job.writer.GetHead()
	job.resolvedTimestamp, job.schemaRevision = head.ResolvedTimestamp, head.SchemaRevision
	defer reportProgress(nil)
	reportProgress(head)
	definitions, err := driver.Catalog.ListTablesAtRevision(ctx, head.SchemaRevision)
	if err != nil {
		return err
	}
	if job.tables, err = newTableSet(job.settings.Options.TablePatterns, definitions); err != nil {
		return err
	}
	for {
		startUptime := driver.Runtime.GetUptime()
		hasBacklog, err := job.recordInterval(ctx)
		job.meanDuration += (min(driver.Runtime.GetUptime()-startUptime, maxClosingDelay) - job.meanDuration) / 8
		if err == nil && startUptime-job.checkpointUptime >= checkpointInterval {
			err = job.commitCheckpoint(ctx)
		}
		if err == nil && !hasBacklog {
			pollInterval := min(max(time.Duration(job.versions.CountReplicasPerStore())*pollIntervalPerReplica, minPollInterval), maxPollInterval)
			err = concurrency.Sleep(ctx, driver.Runtime, startUptime+pollInterval-driver.Runtime.GetUptime())
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
}

// chooseIntervalEnd returns a timestamp that the oracle has passed.
func (job *recorder) chooseIntervalEnd(ctx context.Context) (endTimestamp uint64, hasBacklog bool, _ error) {
	timestamp, err := job.driver.KV.GetTimestamp(ctx)
	if err != nil {
		return 0, false, err
	}
	if uptime := job.driver.Runtime.GetUptime(); uptime-job.recentUptime >= maxClosingDelay {
		job.oldTimestamp, job.recentTimestamp, job.recentUptime = job.recentTimestamp, timestamp, uptime
	}
	closingDelay := min(max(closingDelayFactor*job.meanDuration, minClosingDelay), maxClosingDelay)
	// After a backward jump of its clock, the oracle advances only its counter.
	endTimestamp = max(keys.AddDuration(timestamp, -closingDelay), job.oldTimestamp)
	limit := keys.AddDuration(job.resolvedTimestamp, job.intervalLength)
	return min(endTimestamp, limit), limit < endTimestamp, nil
}

// recordInterval appends and publishes the next interval.
func (job *recorder) recordInterval(ctx context.Context) (hasBacklog bool, err error) {
	var changes []catalog.SchemaChange
	listChanges := func() (err error) {
		changes, _, err = job.driver.Catalog.ReadSchemaChanges(ctx, job.schemaRevision)
		return err
	}
	if faults.IsDisabled(faults.BinlogSchemaOrder) {
		err = listChanges()
	}
	endTimestamp, hasBacklog, timestampError := job.chooseIntervalEnd(ctx)
	if err = cmp.Or(err, timestampError); err != nil || endTimestamp <= job.resolvedTimestamp {
		return false, err
	}
	// A commit up to endTimestamp has used a definition that etcd had before that timestamp was issued.
	if !faults.IsDisabled(faults.BinlogSchemaOrder) {
		if err := listChanges(); err != nil {
			return false, err
		}
	}
	job.intervalBytes, job.rowCount = 0, 0
	minTimestamp := job.resolvedTimestamp + 1
	for _, change := range changes {
		if change.Timestamp > endTimestamp {
			break
		}
		// A change has its timestamp before its commit, so the log may already be past that. No row has been committed under it then.
		if err := job.appendCommits(ctx, change.Timestamp); err != nil {
			return false, err
		}
		if err := job.appendSchemaChange(ctx, change.SchemaChange, max(job.resolvedTimestamp, minTimestamp)); err != nil {
			return false, err
		}
		job.schemaRevision = change.Revision
	}
	if err := job.appendCommits(ctx, endTimestamp); err != nil {
		return false, err
	}
	if job.intervalBytes > targetIntervalBytes || !hasBacklog {
		job.intervalLength = max(job.intervalLength/2, minIntervalLength)
	} else if job.intervalBytes < targetIntervalBytes/2 {
		job.intervalLength = min(2*job.intervalLength, maxIntervalLength)
	}
	return hasBacklog, job.publishInterval(ctx)
}

func (job *recorder) publishInterval(ctx context.Context) (err error) {
	previous := job.writer.GetHead()
	uptime := job.driver.Runtime.GetUptime()
	if !job.writer.HasUnpublishedTransactions() && uptime-job.publicationUptime < maxIdleDuration {
		return nil
	}
	job.publicationUptime = uptime
	if job.settings, err = checkSettings(ctx, job.driver); err != nil {
		return err
	}
	if err := job.writer.Publish(ctx, job.resolvedTimestamp, job.schemaRevision, job.settings.GetRetention()); err != nil {
		return err
	}
	reportProgress(job.writer.GetHead())
	transactionCounter.Add(float64(job.writer.GetHead().NextTransactionNumber - previous.NextTransactionNumber))
	rowCounter.Add(float64(job.rowCount))
	return job.driver.SetWaitReason(ctx, "")
}

// checkSettings fails unless the log may continue with what has been read so far.
func checkSettings(ctx context.Context, driver *owner.Driver) (binlog.Settings, error) {
	settings, err := binlog.ReadSettings(ctx, driver.Metadata)
	switch {
	case err != nil:
	case settings.JobId != driver.JobID:
		err = fmt.Errorf("%w: the binlog was disabled", owner.ErrConflict)
	case settings.Failure != "":
		err = makeFailure("%s", settings.Failure)
	}
	return settings, err
}

// superviseLog returns once the log has ended.
func superviseLog(ctx context.Context, driver *owner.Driver) error {
	for {
		if err := concurrency.Sleep(ctx, driver.Runtime, checkpointInterval); err != nil {
			return err
		}
		if _, err := checkSettings(ctx, driver); err != nil {
			return err
		}
	}
}

// commitCheckpoint releases the history and the schema changes that the published log has passed, and the files beyond the retention.
func (job *recorder) commitCheckpoint(ctx context.Context) error {
	driver, head := job.driver, job.writer.GetHead()
	job.checkpointUptime = driver.Runtime.GetUptime()
	// If a condition fails, the next checkSettings or the end of the term shows why.
	_, err := queue.CommitUntilKnown(ctx, driver.Runtime, driver.Metadata,
		[]metakv.Condition{metakv.RequireCreatedAt(driver.Claim.Key, driver.Claim.FencingToken), metakv.RequireModifiedAt(job.settings.Protection.Key, job.settings.Protection.ModRevision)},
		putProtection(job.settings, head.ResolvedTimestamp), catalog.RetainSchemaChanges(head.SchemaRevision))
	// Each interval lists the records that remain, which the garbage collector would delete much later.
	if err == nil && head.SchemaRevision > job.prunedRevision {
		job.prunedRevision, err = head.SchemaRevision, driver.Catalog.PruneSchemaLog(ctx)
	}
	if err != nil {
		return err
	}
	hasMore, err := job.writer.PurgeFiles(ctx, keys.AddDuration(head.ResolvedTimestamp, -job.settings.GetRetention()))
	if hasMore {
		job.checkpointUptime -= checkpointInterval
	}
	return err
}
