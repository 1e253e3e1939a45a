package worker

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

func (task *Execution) startCheckpoint() {
	task.checkpointStart = task.worker.Runtime.Now()
	task.stageStart = task.checkpointStart
	task.worker.Mirror.Lock()
	defer task.worker.Mirror.Unlock()
	task.checkpointInterval = task.worker.load.getCheckpointInterval()
}

// IsCheckpointDue reports whether the checkpoint interval has passed, or the clock has jumped backwards.
func (task *Execution) IsCheckpointDue() bool {
	elapsed := task.worker.Runtime.Now().Sub(task.checkpointStart)
	return elapsed >= task.checkpointInterval || elapsed < 0
}

// GetCheckpointAge returns the time since the previous checkpoint.
func (task *Execution) GetCheckpointAge() time.Duration {
	return max(task.Runtime.Now().Sub(task.checkpointStart), 0)
}

// GetTimeUntilCheckpoint returns at least a millisecond.
func (task *Execution) GetTimeUntilCheckpoint() time.Duration {
	return max(task.checkpointInterval-task.GetCheckpointAge(), time.Millisecond)
}

// PostponeCheckpoint makes the next checkpoint due later by delay.
func (task *Execution) PostponeCheckpoint(delay time.Duration) { task.checkpointInterval += delay }

// RecordResumption reports the time that an attempt took to reach its next_key, which the next claim would repeat. That does not
// count towards the checkpoint, and the claim yields to no other subtask before it has worked for a multiple of it.
func (task *Execution) RecordResumption(duration time.Duration) {
	task.PostponeCheckpoint(duration)
	task.minYieldUptime = task.Runtime.GetUptime() + minWorkPerResumption*duration
}

// FinishStage attributes the time since the previous stage to this one.
func (task *Execution) FinishStage(stage string) {
	now := task.worker.Runtime.Now()
	stageSecondsCounter.WithLabelValues(queue.FormatKind(task.kind), stage).Add(max(now.Sub(task.stageStart).Seconds(), 0))
	task.stageStart = now
}

// Checkpoint describes the work from the subtask's next_key up to NextKey.
type Checkpoint struct {
	NextKey []byte
	// RowCount counts source rows, for the rate.
	RowCount uint64
	// Update, if set, records the output in the subtask. It may be called again on another copy.
	Update func(subtask *pb.Subtask)
	// Operations commit with the checkpoint. If one of Conditions fails, the result is ErrInputChanged.
	Conditions []metakv.Condition
	Operations []metakv.Operation
	// BeforeCommit, if set, is called before each request that may commit the checkpoint.
	BeforeCommit func()
}

// CommitCheckpoint returns nil if the checkpoint has committed and the claim continues. A checkpoint
// without progress shows the owner that the claim is waiting for the row limit, not stalled.
func (task *Execution) CommitCheckpoint(ctx context.Context, work Checkpoint) error {
	phase := queue.FormatKind(task.kind)
	if err := faults.Reach(ctx, "worker."+phase+".before_checkpoint"); err != nil {
		return err
	}
	hasProgress := !bytes.Equal(work.NextKey, task.Subtask.NextKey)
	isReleasing, err := task.commitSubtask(ctx, task.worker.shouldYield(task, hasProgress), work, func(subtask *pb.Subtask) {
		subtask.NextKey, subtask.DefectCount = work.NextKey, 0
		if hasProgress {
			subtask.Counters.CheckpointCount++
		}
		subtask.LastCheckpointRowCount = work.RowCount
		subtask.LastCheckpointMicroseconds = uint64(max(task.worker.Runtime.Now().Sub(task.checkpointStart).Microseconds(), 1))
		subtask.StartUnixMicroseconds = cmp.Or(subtask.StartUnixMicroseconds, task.checkpointStart.UnixMicro())
		subtask.LastCheckpointUnixMicroseconds = task.checkpointStart.UnixMicro() + int64(subtask.LastCheckpointMicroseconds)
		if work.Update != nil {
			work.Update(subtask)
		}
	})
	if err != nil {
		return err
	}
	checkpointRowsCounter.WithLabelValues(phase).Add(float64(work.RowCount))
	task.FinishStage("checkpoint")
	if isReleasing {
		return ErrClaimEnded
	}
	task.startCheckpoint()
	return faults.Reach(ctx, "worker."+phase+".after_checkpoint")
}

// ReleaseClaim ends the claim without progress. It commits the Update, which must be set, the Conditions and the Operations of work.
func (task *Execution) ReleaseClaim(ctx context.Context, work Checkpoint) error {
	_, err := task.commitSubtask(ctx, true, work, work.Update)
	return err
}

// commitSubtask writes the updated subtask record, conditional on the claim. It releases the claim
// if asked to or if the subtask is done.
func (task *Execution) commitSubtask(ctx context.Context, shouldRelease bool, work Checkpoint, update func(*pb.Subtask)) (isReleased bool, err error) {
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	// The write that releases the claim must not be cancelled by its own effect.
	ctx, worker := task.SessionContext, task.worker
	subtaskKey := queue.MakeSubtaskKey(task.id.jobID, task.id.subtaskID)
	staleEpochCount, startKey := task.retryCounters.StaleEpochCount.Load(), task.Subtask.NextKey
	for {
		next := task.Subtask.CloneVT()
		update(next)
		// A reloaded record has another next_key if this work repeats a checkpoint whose outcome was unknown.
		if bytes.Compare(next.NextKey, next.Span.EndKey) > 0 || !bytes.Equal(task.Subtask.NextKey, startKey) {
			return false, ErrInputChanged
		}
		next.Counters.StaleEpochRejectionCount += staleEpochCount
		next.WriteId = worker.Runtime.Uint64()
		operations := slices.Clone(work.Operations)
		if next.IsDone() {
			next.PreferredWorker, next.FinishingWorker, next.IsFinishedBesideStore = "", worker.Registration.Name, task.SharedHost != ""
		}
		if isReleased = shouldRelease || next.IsDone(); isReleased {
			next.Worker = ""
			operations = append(operations, metakv.Delete(task.Claim.Key))
		}
		operations = append(operations, metakv.Put(subtaskKey, queue.Encode(next)))
		conditions := append([]metakv.Condition{
			metakv.RequireCreatedAt(task.Claim.Key, task.Claim.FencingToken), metakv.RequireModifiedAt(subtaskKey, task.modRevision),
		}, work.Conditions...)
		if faults.IsDisabled(faults.ConditionalCheckpoint) {
			conditions = nil
		}
		if work.BeforeCommit != nil {
			work.BeforeCommit()
		}
		result, err := queue.CommitUntilKnown(ctx, worker.Runtime, worker.Metadata, conditions, operations...)
		if err != nil {
			return false, err
		}
		if result.IsApplied {
			task.Subtask, task.modRevision = next, result.Revision
		} else if err := task.reloadSubtask(ctx, subtaskKey, next.WriteId); err != nil {
			return false, err
		}
		if task.Subtask.WriteId == next.WriteId {
			task.retryCounters.StaleEpochCount.Add(-staleEpochCount)
			return isReleased, nil
		}
	}
}

// reloadSubtask finds out why a write was not applied. It returns nil if an attempt with an unknown
// outcome was applied, or if the owner split the subtask and the claim is still live.
func (task *Execution) reloadSubtask(ctx context.Context, subtaskKey string, writeID uint64) error {
	entry, err := task.worker.Metadata.Get(ctx, subtaskKey)
	if err != nil {
		return err
	}
	stored := &pb.Subtask{}
	if err := stored.UnmarshalVT(entry.Value); err != nil {
		return fmt.Errorf("%w: decode key %q: %w", ErrDefect, subtaskKey, err)
	}
	claim, err := task.worker.Metadata.Get(ctx, task.Claim.Key)
	if err != nil {
		return err
	}
	if claim.CreateRevision != task.Claim.FencingToken {
		if stored.WriteId != writeID {
			rejectedCheckpointsCounter.Inc()
			task.retryCounters.StaleTokenCount.Add(1)
		}
		return ErrClaimEnded
	}
	if entry.ModRevision == task.modRevision {
		// Only a condition on the input runs can have failed.
		return ErrInputChanged
	}
	task.Subtask, task.modRevision = stored, entry.ModRevision
	return nil
}
