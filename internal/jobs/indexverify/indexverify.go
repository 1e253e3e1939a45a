// Package indexverify is the job that compares a public index with its table, and its client.
//
// A pass computes the entry that each row implies, and adds the hashes of the entries of both sides to small
// sketches. If those differ, they yield the hashes that only one side has, whose entries one more pass lists.
//
// Invariants:
//   - All passes of a result read one snapshot, at which the index is public.
//   - A digest covers exactly the keys below its subtask's checkpoint, with which it commits.
//   - Neither memory nor the number of passes grows with the table.
//   - It uses neither the vectorized encoder, nor the sort, nor the checksums of the index build.
package indexverify

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

// Kind implements owner.Kind and worker.Kind.
type Kind struct{ Sizing sizing.Options }

// AdvanceJob implements owner.Kind.
func (kind Kind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		table, err := getTableOfPublicIndex(ctx, driver.Catalog, driver.Job.TableId, driver.Job.Indexes[0])
		if err != nil {
			return err
		}
		timestamp, err := driver.KV.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		return kind.startPass(ctx, driver, table.Table, makeFirstPass(timestamp))
	case pb.JobStep_JOB_STEP_CREATE_VALIDATION:
		return kind.startPass(ctx, driver, driver.Job.Plan.Table, driver.Job.GetVerificationPass())
	case pb.JobStep_JOB_STEP_VALIDATE:
		return supervisePass(ctx, driver)
	default:
		return driver.RejectStep()
	}
}

// RollBackJob implements owner.Kind. A verification has nothing to undo.
func (Kind) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	return driver.FinishJob(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
}

func (kind Kind) startPass(ctx context.Context, driver *owner.Driver, table *pb.Table, pass *pb.VerificationPass) error {
	comparison, err := newComparison(driver.KV, table, driver.Job.Indexes[0])
	if err != nil {
		return err
	}
	workers, err := driver.WaitForWorkers(ctx)
	if err != nil {
		return err
	}
	var slotCount uint64
	for _, registration := range workers {
		slotCount += uint64(registration.SlotCount)
	}
	var subtasks []*pb.Subtask
	plan := &pb.JobPlan{Table: table, CheckpointRowLimit: cmp.Or(kind.Sizing.CheckpointRowLimit, sizing.DefaultCheckpointRowLimit)}
	err = driver.RunWithWaitReason(ctx, "sampling the table and the index", func() (err error) {
		subtasks, plan.EstimatedRowCount, err = comparison.planSubtasks(ctx, max(slotCount/2, 1), kind.Sizing)
		return err
	})
	if err != nil {
		return err
	}
	err = driver.AddSubtasks(ctx, subtasks, func(next *pb.Job) {
		next.Step, next.Plan, next.Details = pb.JobStep_JOB_STEP_VALIDATE, plan, &pb.Job_VerificationPass{VerificationPass: pass}
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "a pass at timestamp %d started with %d subtasks", pass.Timestamp, len(subtasks))
	})
	if err != nil {
		return err
	}
	return driver.HoldSnapshot(ctx, pass.Timestamp, nil)
}

func supervisePass(ctx context.Context, driver *owner.Driver) error {
	current, isDone, err := driver.WaitForSubtasks(ctx, pb.SubtaskKind_SUBTASK_KIND_VALIDATE)
	if err != nil {
		return err
	}
	if isDone {
		return evaluatePass(ctx, driver, current.Subtasks)
	}
	if err := driver.HoldSnapshot(ctx, driver.Job.GetVerificationPass().Timestamp, current.Subtasks); err != nil {
		return err
	}
	if err := driver.SuperviseClaims(ctx, current); err != nil {
		return err
	}
	return driver.SplitStragglers(ctx, current, func(ctx context.Context, subtask *pb.Subtask, minRowCount uint64) ([]byte, uint64) {
		return sizing.BisectKeys(ctx, driver.KV, subtask.GetRemainingSpan(), minRowCount)
	})
}

// evaluatePass finishes the job, or prepares its next pass.
func evaluatePass(ctx context.Context, driver *owner.Driver, subtasks []queue.Subtask) error {
	comparison, err := newComparison(driver.KV, driver.Job.Plan.Table, driver.Job.Indexes[0])
	if err != nil {
		return err
	}
	if err := owner.CheckTiling(subtasks, pb.SubtaskKind_SUBTASK_KIND_VALIDATE, comparison.listKeyspaceIDs()); err != nil {
		return err
	}
	digests, err := listDigests(ctx, driver, subtasks)
	if err != nil {
		return err
	}
	next, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_RUNNING)
	if err != nil {
		return err
	}
	switch pass, result, err := comparison.finishPass(ctx, driver.Job.GetVerificationPass(), digests); {
	case pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT:
		next.Step = pb.JobStep_JOB_STEP_PLAN
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "garbage collection has passed the snapshot, so the verification starts again")
	case err != nil:
		return err
	case pass != nil:
		next.Step, next.Details = pb.JobStep_JOB_STEP_CREATE_VALIDATION, &pb.Job_VerificationPass{VerificationPass: pass}
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "the index differs from the table; another pass looks for the entries")
	default:
		return finishJob(ctx, driver, comparison, result)
	}
	// The next pass reuses the ids of the subtasks, and counts its rows from 0.
	next.Counters.ScannedRowCount, next.Counters.ValidatedEntryCount = 0, 0
	return driver.WriteJob(ctx, next, nil, metakv.DeletePrefix(queue.MakeJobPartsPrefix(driver.JobID)))
}

// listDigests returns owner.ErrConflict if the stored digests are not those that the finished subtasks committed last.
func listDigests(ctx context.Context, driver *owner.Driver, subtasks []queue.Subtask) (digests []spanDigest, err error) {
	records, _, err := driver.Metadata.List(ctx, queue.MakeJobPartsPrefix(driver.JobID))
	if err != nil {
		return nil, err
	}
	recordsByKey := map[string]metakv.Entry{}
	for _, record := range records {
		recordsByKey[record.Key] = record
	}
	for _, subtask := range subtasks {
		record, digest := recordsByKey[queue.MakeResultKey(driver.JobID, subtask.Record.Id)], &pb.EntryDigest{}
		if record.ModRevision != subtask.ModRevision {
			return nil, owner.ErrConflict
		}
		if err := digest.UnmarshalVT(record.Value); err != nil {
			return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "decode key %q: %v", record.Key, err)
		}
		digests = append(digests, spanDigest{digest, subtask.Record.Span})
	}
	return digests, nil
}

func finishJob(ctx context.Context, driver *owner.Driver, comparison *comparison, result *pb.VerificationResult) error {
	err := driver.RunWithWaitReason(ctx, "a gateway has not yet learned the result", func() error { return comparison.recordResult(ctx, driver.Catalog, result) })
	if err != nil {
		return err
	}
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	if err != nil {
		return err
	}
	final.Details = &pb.Job_VerificationResult{VerificationResult: result}
	queue.AddJobEvent(final, driver.Runtime.Now(), "result", "is_verified=%t row_count=%d entry_count=%d", result.IsVerified, result.RowCount, result.EntryCount)
	return driver.WriteJob(ctx, final, nil)
}

// RunSubtask implements worker.Kind.
func (Kind) RunSubtask(ctx context.Context, task *worker.Execution) error {
	if task.Subtask.Kind != pb.SubtaskKind_SUBTASK_KIND_VALIDATE {
		return task.RejectSubtask()
	}
	comparison, err := newComparison(task.KV, task.Job.Plan.Table, task.Job.Indexes[0])
	if err != nil {
		return err
	}
	digest := newDigest(task.Job.GetVerificationPass())
	if !bytes.Equal(task.Subtask.NextKey, task.Subtask.Span.StartKey) {
		// If the digest is newer than task.Subtask, the next checkpoint cannot commit.
		record, err := task.Metadata.Get(ctx, queue.MakeResultKey(task.Job.Id, task.Subtask.Id))
		if err != nil || !record.Exists() {
			return cmp.Or(err, worker.ErrInputChanged)
		}
		if digest = new(pb.EntryDigest); digest.UnmarshalVT(record.Value) != nil {
			return fmt.Errorf("%w: key %q holds no digest", worker.ErrDefect, record.Key)
		}
	}
	for {
		if err := commitNextEntries(ctx, task, comparison, digest); err != nil {
			return err
		}
	}
}

// commitNextEntries extends digest by one checkpoint.
func commitNextEntries(ctx context.Context, task *worker.Execution, comparison *comparison, digest *pb.EntryDigest) error {
	span, previousCount := task.Subtask.GetRemainingSpan(), digest.EntryCount
	options := kvclient.ScanOptions{Span: span, RowLimit: task.Job.Plan.CheckpointRowLimit, Duration: task.GetTimeUntilCheckpoint()}
	nextKey, err := comparison.digestSpan(ctx, task.Job.GetVerificationPass(), digest, options)
	switch code := pb.GetErrorCode(err); {
	case code == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT:
		nextKey, digest.IsSnapshotLost = span.EndKey, true
	case code == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED:
		return makeDroppedFailure(comparison.index)
	case err != nil:
		return err
	}
	task.FinishStage("read")
	addedCount := digest.EntryCount - previousCount
	return task.CommitCheckpoint(ctx, worker.Checkpoint{
		NextKey: nextKey, RowCount: addedCount,
		Operations: []metakv.Operation{metakv.Put(queue.MakeResultKey(task.Job.Id, task.Subtask.Id), queue.Encode(digest))},
		Update: func(subtask *pb.Subtask) {
			if comparison.isTableSpan(span) {
				subtask.Counters.ScannedRowCount += addedCount
			} else {
				subtask.Counters.ValidatedEntryCount += addedCount
			}
		},
	})
}
