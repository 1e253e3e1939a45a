package worker

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

func (task *execution) startCheckpoint() {
	task.checkpointStart = task.worker.Runtime.Now()
	task.stageStart = task.checkpointStart
	task.worker.Mirror.Lock()
	defer task.worker.Mirror.Unlock()
	task.checkpointInterval = task.worker.load.getCheckpointInterval()
}

// isCheckpointDue is also true after the clock has jumped backwards.
func (task *execution) isCheckpointDue() bool {
	elapsed := task.worker.Runtime.Now().Sub(task.checkpointStart)
	return elapsed >= task.checkpointInterval || elapsed < 0
}

// finishStage attributes the time since the previous stage to this one.
func (task *execution) finishStage(stage string) {
	now := task.worker.Runtime.Now()
	stageSecondsCounter.WithLabelValues(queue.FormatKind(task.kind), stage).Add(max(now.Sub(task.stageStart).Seconds(), 0))
	task.stageStart = now
}

// checkpoint describes the work from the subtask's next_key up to nextKey.
type checkpoint struct {
	nextKey []byte
	// rowCount counts table rows, for the rate.
	rowCount uint64
	// update, if set, records the output in the subtask.
	update     func(subtask *pb.Subtask)
	conditions []metakv.Condition
	operations []metakv.Operation
}

// commitCheckpoint returns nil if the checkpoint has committed and the claim continues. A checkpoint
// without progress shows the owner that the claim is waiting for the row limit, not stalled.
func (task *execution) commitCheckpoint(ctx context.Context, work checkpoint) error {
	phase := queue.FormatKind(task.kind)
	if err := faults.Reach(ctx, "worker."+phase+".before_checkpoint"); err != nil {
		return err
	}
	hasProgress := !bytes.Equal(work.nextKey, task.subtask.NextKey)
	isReleasing, err := task.commitSubtask(ctx, task.worker.shouldYield(task, hasProgress), work, func(subtask *pb.Subtask) {
		subtask.NextKey, subtask.DefectCount = work.nextKey, 0
		if hasProgress {
			subtask.Counters.CheckpointCount++
		}
		subtask.LastCheckpointRowCount = work.rowCount
		subtask.LastCheckpointMicroseconds = uint64(max(task.worker.Runtime.Now().Sub(task.checkpointStart).Microseconds(), 1))
		subtask.StartUnixMicroseconds = cmp.Or(subtask.StartUnixMicroseconds, task.checkpointStart.UnixMicro())
		subtask.LastCheckpointUnixMicroseconds = task.checkpointStart.UnixMicro() + int64(subtask.LastCheckpointMicroseconds)
		if work.update != nil {
			work.update(subtask)
		}
	})
	if err != nil {
		return err
	}
	checkpointRowsCounter.WithLabelValues(phase).Add(float64(work.rowCount))
	task.finishStage("checkpoint")
	if isReleasing {
		return errClaimEnded
	}
	task.startCheckpoint()
	return faults.Reach(ctx, "worker."+phase+".after_checkpoint")
}

// releaseClaim ends the claim without a checkpoint.
func (task *execution) releaseClaim(ctx context.Context, update func(*pb.Subtask)) error {
	_, err := task.commitSubtask(ctx, true, checkpoint{}, update)
	return err
}

// commitSubtask writes the updated subtask record, conditional on the claim. It releases the claim
// if asked to or if the subtask is done.
func (task *execution) commitSubtask(ctx context.Context, shouldRelease bool, work checkpoint, update func(*pb.Subtask)) (isReleased bool, err error) {
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	// The write that releases the claim must not be cancelled by its own effect.
	ctx, worker := task.sessionContext, task.worker
	subtaskKey := queue.MakeSubtaskKey(task.id.jobID, task.id.subtaskID)
	staleEpochCount, startKey := task.retryCounters.StaleEpochCount.Load(), task.subtask.NextKey
	for {
		next := task.subtask.CloneVT()
		update(next)
		// A reloaded record has another next_key if this work repeats a checkpoint whose outcome was unknown.
		if bytes.Compare(next.NextKey, next.Span.EndKey) > 0 || !bytes.Equal(task.subtask.NextKey, startKey) {
			return false, errInputChanged
		}
		next.Counters.StaleEpochRejectionCount += staleEpochCount
		next.WriteId = worker.Runtime.Uint64()
		operations := slices.Clone(work.operations)
		if isReleased = shouldRelease || next.IsDone(); isReleased {
			next.Worker = ""
			operations = append(operations, metakv.Delete(task.claim.Key))
		}
		operations = append(operations, metakv.Put(subtaskKey, queue.Encode(next)))
		conditions := append([]metakv.Condition{
			metakv.RequireCreatedAt(task.claim.Key, task.claim.FencingToken), metakv.RequireModifiedAt(subtaskKey, task.modRevision),
		}, work.conditions...)
		if faults.IsDisabled(faults.ConditionalCheckpoint) {
			conditions = nil
		}
		task.unrecordedCopies = nil
		result, err := queue.CommitUntilKnown(ctx, worker.Runtime, worker.Metadata, conditions, operations...)
		if err != nil {
			return false, err
		}
		if result.IsApplied {
			task.subtask, task.modRevision = next, result.Revision
		} else if err := task.reloadSubtask(ctx, subtaskKey, next.WriteId); err != nil {
			return false, err
		}
		if task.subtask.WriteId == next.WriteId {
			task.retryCounters.StaleEpochCount.Add(-staleEpochCount)
			return isReleased, nil
		}
	}
}

// reloadSubtask finds out why a write was not applied. It returns nil if an attempt with an unknown
// outcome was applied, or if the owner split the subtask and the claim is still live.
func (task *execution) reloadSubtask(ctx context.Context, subtaskKey string, writeID uint64) error {
	entry, err := task.worker.Metadata.Get(ctx, subtaskKey)
	if err != nil {
		return err
	}
	stored := &pb.Subtask{}
	if err := stored.UnmarshalVT(entry.Value); err != nil {
		return fmt.Errorf("%w: decode key %q: %w", errDefect, subtaskKey, err)
	}
	claim, err := task.worker.Metadata.Get(ctx, task.claim.Key)
	if err != nil {
		return err
	}
	if claim.CreateRevision != task.claim.FencingToken {
		if stored.WriteId != writeID {
			rejectedCheckpointsCounter.Inc()
			task.retryCounters.StaleTokenCount.Add(1)
		}
		return errClaimEnded
	}
	if entry.ModRevision == task.modRevision {
		// Only a condition on the input runs can have failed.
		return errInputChanged
	}
	task.subtask, task.modRevision = stored, entry.ModRevision
	return nil
}
