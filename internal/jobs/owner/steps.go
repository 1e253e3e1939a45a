package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// rollbackSealTimeout keeps an unavailable range from blocking a rollback.
const rollbackSealTimeout = time.Second

func setIndexStates(job *pb.Job, state pb.IndexState) {
	for _, index := range job.Indexes {
		index.State = state
	}
}

func (driver *driver) publishWriteOnly(ctx context.Context) error {
	table, err := driver.waitForSingleVersion(ctx)
	if err != nil {
		return err
	}
	next := driver.job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_CREATE_SUBTASKS
	setIndexStates(next, pb.IndexState_INDEX_STATE_WRITE_ONLY)
	return driver.publishJob(ctx, table, next)
}

// createBackfillSubtasks takes the barrier timestamp, after which every transaction maintains the
// indexes, and writes the scan and ingest subtasks.
func (driver *driver) createBackfillSubtasks(ctx context.Context) error {
	table, err := driver.waitForSingleVersion(ctx)
	if err != nil {
		return err
	}
	barrierTimestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	// Rows above the last key are written after the barrier, so appends cannot prolong the scan.
	tableSpan := keys.MakeKeyspaceSpan(table.KeyspaceId)
	var lastKey []byte
	err = driver.runWithWaitReason(ctx, "the table's last range is unavailable or locked by a transaction", func() (err error) {
		lastKey, err = driver.KV.GetLastKey(ctx, tableSpan, barrierTimestamp)
		return err
	})
	if err != nil {
		return err
	}
	tableSpan.EndKey = tableSpan.StartKey
	if lastKey != nil {
		tableSpan.EndKey = keys.MakeSuccessor(lastKey)
	}
	subtasks := makeSubtasks(pb.SubtaskKind_SUBTASK_KIND_SCAN, tableSpan, driver.plan.ScanKeys, 1)
	scanCount := len(subtasks)
	for _, index := range driver.job.Indexes {
		subtasks = append(subtasks, driver.makeIndexSubtasks(pb.SubtaskKind_SUBTASK_KIND_INGEST, index)...)
	}
	return driver.addSubtasks(ctx, subtasks, func(next *pb.Job) {
		next.Step, next.BarrierTimestamp, next.TableSpan = pb.JobStep_JOB_STEP_BACKFILL, barrierTimestamp, tableSpan
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "scan started with %d scan and %d ingest subtasks", scanCount, len(subtasks)-scanCount)
	})
}

func (driver *driver) makeIndexSubtasks(kind pb.SubtaskKind, index *pb.Index) []*pb.Subtask {
	return interleaveSubtasks(makeSubtasks(kind, keys.MakeKeyspaceSpan(index.KeyspaceId), driver.plan.PartitionKeys, int(driver.job.Plan.PartitionsPerSubtask)))
}

// interleaveSubtasks orders subtasks so that workers advance through several regions of the index at
// once. The cost per entry differs between regions, so in key order the rate so far would not predict
// the remaining time.
func interleaveSubtasks(subtasks []*pb.Subtask) (interleaved []*pb.Subtask) {
	const regionCount = 7
	regionLength := (len(subtasks) + regionCount - 1) / regionCount
	for offset := range regionLength {
		for position := offset; position < len(subtasks); position += regionLength {
			interleaved = append(interleaved, subtasks[position])
		}
	}
	return interleaved
}

// makeSubtasks cuts span at every stride-th of the ascending cutKeys that lie inside it.
func makeSubtasks(kind pb.SubtaskKind, span *pb.Span, cutKeys [][]byte, stride int) (subtasks []*pb.Subtask) {
	cutKeys = selectInteriorKeys(cutKeys, span)
	for position, startKey := stride-1, span.StartKey; bytes.Compare(startKey, span.EndKey) < 0; position += stride {
		endKey := span.EndKey
		if position < len(cutKeys) {
			endKey = cutKeys[position]
		}
		subtasks = append(subtasks, &pb.Subtask{Kind: kind, Span: &pb.Span{StartKey: startKey, EndKey: endKey}})
		startKey = endKey
	}
	return subtasks
}

// selectInteriorKeys returns the ascending keys that are in span and above its start.
func selectInteriorKeys(sortedKeys [][]byte, span *pb.Span) [][]byte {
	first, _ := slices.BinarySearchFunc(sortedKeys, keys.MakeSuccessor(span.StartKey), bytes.Compare)
	end, _ := slices.BinarySearchFunc(sortedKeys, span.EndKey, bytes.Compare)
	return sortedKeys[first:max(first, end)]
}

// checkTiling fails unless the checkpoints of the kind cover every key of the indexes exactly once.
func checkTiling(subtasks []queue.Subtask, kind pb.SubtaskKind, indexes []*pb.Index) error {
	var spans []*pb.Span
	for _, subtask := range subtasks {
		if subtask.Record.Kind == kind {
			spans = append(spans, &pb.Span{StartKey: subtask.Record.Span.StartKey, EndKey: subtask.Record.NextKey})
		}
	}
	slices.SortFunc(spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
	for _, index := range indexes {
		indexSpan := keys.MakeKeyspaceSpan(index.KeyspaceId)
		nextKey := indexSpan.StartKey
		for _, span := range spans {
			if !indexSpan.ContainsKey(span.StartKey) {
				continue
			}
			if !bytes.Equal(span.StartKey, nextKey) {
				break
			}
			nextKey = span.EndKey
		}
		if !bytes.Equal(nextKey, indexSpan.EndKey) {
			return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL,
				"the %s checkpoints of index %q have a gap or an overlap at key %x", queue.FormatKind(kind), index.Name, nextKey)
		}
	}
	return nil
}

func selectUniqueIndexes(job *pb.Job) []*pb.Index {
	return slices.DeleteFunc(slices.Clone(job.Indexes), func(index *pb.Index) bool { return !index.IsUnique })
}

func (driver *driver) sealKeyspaces(ctx context.Context, indexes []*pb.Index) error {
	for _, index := range indexes {
		if err := driver.KV.SealKeyspace(ctx, driver.claim, index.KeyspaceId); err != nil {
			return err
		}
	}
	return nil
}

// sealIndexes ends all ingest durably, and then makes the indexes public or starts their validation.
func (driver *driver) sealIndexes(ctx context.Context) error {
	if err := faults.Reach(ctx, "owner.before_seal"); err != nil {
		return err
	}
	indexes := driver.job.Indexes
	err := driver.runWithWaitReason(ctx, "a replica of an index range has not yet applied the seal", func() error { return driver.sealKeyspaces(ctx, indexes) })
	if err != nil {
		return err
	}
	if len(selectUniqueIndexes(driver.job)) == 0 {
		return driver.publishPublic(ctx)
	}
	table, err := driver.waitForSingleVersion(ctx)
	if err != nil {
		return err
	}
	next := driver.job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_CREATE_VALIDATION
	for _, index := range selectUniqueIndexes(next) {
		index.State = pb.IndexState_INDEX_STATE_VALIDATING
	}
	return driver.publishJob(ctx, table, next)
}

func (driver *driver) createValidationSubtasks(ctx context.Context) error {
	if _, err := driver.waitForSingleVersion(ctx); err != nil {
		return err
	}
	var subtasks []*pb.Subtask
	for _, index := range selectUniqueIndexes(driver.job) {
		subtasks = append(subtasks, driver.makeIndexSubtasks(pb.SubtaskKind_SUBTASK_KIND_VALIDATE, index)...)
	}
	return driver.addSubtasks(ctx, subtasks, func(next *pb.Job) {
		next.Step = pb.JobStep_JOB_STEP_VALIDATE
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "validation started with %d subtasks", len(subtasks))
	})
}

// publishPublic makes the indexes public, the job done and its runs garbage in one transaction.
func (driver *driver) publishPublic(ctx context.Context) error {
	table, err := driver.waitForSingleVersion(ctx)
	if err != nil {
		return err
	}
	final, err := driver.makeFinalRecord(ctx, pb.JobState_JOB_STATE_PUBLIC)
	if err != nil {
		return err
	}
	setIndexStates(final, pb.IndexState_INDEX_STATE_PUBLIC)
	queue.AddJobEvent(final, driver.Runtime.Now(), "phase", "public in schema version %d", table.Version+1)
	if err := faults.Reach(ctx, "owner.before_publish"); err != nil {
		return err
	}
	finishedJobsCounter.WithLabelValues("public").Inc()
	return driver.publishJob(ctx, table, final)
}

// rollBack takes the job's indexes one schema state back. The claims ended when the job left the
// running state. The last version drops the keyspaces and the runs.
func (driver *driver) rollBack(ctx context.Context) error {
	if err := faults.Reach(ctx, "owner.before_rollback"); err != nil {
		return err
	}
	if driver.job.Step == pb.JobStep_JOB_STEP_PLAN && !driver.job.IsDrop {
		return driver.finishRollback(ctx, nil, nil)
	}
	table, err := driver.waitForSingleVersion(ctx)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return driver.finishRollback(ctx, nil, nil)
	} else if err != nil {
		return err
	}
	next := driver.job.CloneVT()
	if next.IsDrop && next.Step == pb.JobStep_JOB_STEP_PLAN {
		index, failure := findDroppableIndex(table, next.TableName, next.Indexes[0])
		if failure.GetKind() == pb.FailureKind_FAILURE_KIND_INDEX_REQUIRED {
			if err := driver.waitForEarlierBuilds(ctx, table); err != nil {
				return err
			}
		}
		if failure != nil {
			return driver.finishRollback(ctx, nil, failure)
		}
		next.Step, next.Indexes[0] = pb.JobStep_JOB_STEP_DROP, index.CloneVT()
	}
	highestState := pb.IndexState_INDEX_STATE_ABSENT
	for _, index := range table.Indexes {
		if slices.ContainsFunc(next.Indexes, func(other *pb.Index) bool { return other.KeyspaceId == index.KeyspaceId }) {
			highestState = max(highestState, index.State)
		}
	}
	switch highestState {
	case pb.IndexState_INDEX_STATE_ABSENT:
		return driver.finishRollback(ctx, nil, nil)
	case pb.IndexState_INDEX_STATE_DELETE_ONLY:
		if next.IsDrop {
			if err := driver.resolveStagedRows(ctx, table.Table, next.Indexes[0].KeyspaceId); err != nil {
				return err
			}
		}
		return driver.finishRollback(ctx, &table, nil)
	case pb.IndexState_INDEX_STATE_WRITE_ONLY:
		if next.Step == pb.JobStep_JOB_STEP_BACKFILL || next.Step == pb.JobStep_JOB_STEP_SEAL {
			// The seal only stops wasted ingest: the keyspaces are never read and their ids never reused.
			sealContext, cancel := driver.Runtime.WithTimeout(ctx, rollbackSealTimeout)
			_ = driver.sealKeyspaces(sealContext, next.Indexes)
			cancel()
		}
		setIndexStates(next, pb.IndexState_INDEX_STATE_DELETE_ONLY)
	default:
		setIndexStates(next, pb.IndexState_INDEX_STATE_WRITE_ONLY)
	}
	next.WaitReason = ""
	return driver.publishJob(ctx, table, next)
}

// waitForEarlierBuilds returns once the earlier builds on table have finished, with errConflict if table is outdated.
func (driver *driver) waitForEarlierBuilds(ctx context.Context, table catalog.Table) error {
	client := queue.NewClient(driver.Runtime, driver.Metadata)
	jobs, err := client.ListActiveJobs(ctx, table.TableId)
	if err != nil {
		return err
	}
	for _, job := range jobs {
		if job.Id < driver.jobID && !job.IsDrop {
			reason := fmt.Sprintf("job %d may add another index on the AUTO_INCREMENT column", job.Id)
			return errors.Join(errConflict, driver.runWithWaitReason(ctx, reason, func() error { return client.Wait(ctx, job.Id) }))
		}
	}
	current, err := driver.catalog.GetTableByID(ctx, table.TableId)
	if err == nil && current.Version != table.Version {
		return errConflict
	}
	return err
}

// findDroppableIndex repeats the checks of DROP INDEX, since the table may have changed while the job waited.
func findDroppableIndex(table catalog.Table, tableName string, submitted *pb.Index) (*pb.Index, *pb.JobFailure) {
	if !strings.EqualFold(table.GetQualifiedName(), tableName) {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "a concurrent statement renamed table %s to %s; nothing was dropped", tableName, table.GetQualifiedName())
	}
	index := table.FindSameIndex(submitted)
	if index == nil && table.FindIndex(submitted.Name).GetState() == pb.IndexState_INDEX_STATE_PUBLIC {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "a concurrent statement gave the name %q to another index; nothing was dropped", submitted.Name)
	} else if index == nil {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_NOT_FOUND, "table %s has no index %q", table.GetQualifiedName(), submitted.Name)
	}
	remaining := table.CloneVT()
	remaining.Indexes = slices.DeleteFunc(remaining.Indexes, func(other *pb.Index) bool { return other.KeyspaceId == index.KeyspaceId })
	if table.IsAutoIncrementIndexed() && !remaining.IsAutoIncrementIndexed() {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_REQUIRED, "index %q is the last key of the AUTO_INCREMENT column", index.Name)
	}
	return index, nil
}

// finishRollback ends the job, and removes its indexes from table if that is set.
func (driver *driver) finishRollback(ctx context.Context, table *catalog.Table, failure *pb.JobFailure) error {
	final, err := driver.makeFinalRecord(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
	if err != nil {
		return err
	}
	if failure != nil {
		final.Failure = failure
	}
	setIndexStates(final, pb.IndexState_INDEX_STATE_ABSENT)
	queue.AddJobEvent(final, driver.Runtime.Now(), "rollback", "the rollback is complete")
	if !final.IsDrop {
		finishedJobsCounter.WithLabelValues("rolled_back").Inc()
	}
	if table == nil {
		return driver.writeJob(ctx, final, nil)
	}
	return driver.publishJob(ctx, *table, final)
}
