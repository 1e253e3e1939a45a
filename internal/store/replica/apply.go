package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftcommand"
	"rangefill/internal/store/rangestate"
)

// maxApplyBatchBytes ends a task between two entries. The effects of an entry can be a thousand times its
// size, and Pebble panics at a batch of 4 GiB.
const maxApplyBatchBytes = 4 << 20

// runApplyTask runs outside the event loop.
func (manager *Manager) runApplyTask(task *multiraft.ApplyTask) {
	results, err := manager.applyDataEntries(task)
	if err != nil && !errors.Is(err, ErrDamaged) {
		manager.stopWithCause(fmt.Errorf("apply range_id=%d after index=%d: %w", task.Replica.RangeID, task.Applied.Index, err))
		return
	}
	if finishTask := func() { task.Finish(err) }; task.IsShort || task.Proposals == nil {
		manager.events.addEvents(finishTask)
	} else {
		// Another worker applies the range's next entries while this one answers.
		manager.events.postEvents(finishTask)
	}
	for position, result := range results {
		if pending := task.Proposals[position]; pending != nil {
			pending.Client.FinishAfterApply(result)
		}
	}
}

// applyDataEntries applies a prefix of the entries, and returns their results unless task.Proposals is nil.
func (manager *Manager) applyDataEntries(task *multiraft.ApplyTask) ([]multiraft.Result, error) {
	applied, proposals := &task.Applied, task.Proposals
	batch := manager.config.DB.NewIndexedBatch()
	defer func() { _ = batch.Close() }()
	endRun := func() error { return nil }
	if len(task.Entries) > 1 {
		endRun = sync.OnceValue(manager.config.StateMachine.BeginRun(batch))
		defer func() { _ = endRun() }()
	}
	results := make([]multiraft.Result, len(proposals))
	initialIndex, initialState, writeState := applied.Index, applied.State, applied.WriteProgress
	prewrites := make([]*pb.PrewriteRequest, 0, 16)
	for position, entry := range task.Entries {
		command, err := task.GetCommand(position)
		if err != nil {
			return nil, err
		}
		result := multiraft.Result{Index: entry.GetIndex()}
		if command != nil {
			if result.Response, result.Rejection, err = manager.applyDataCommand(batch, applied, command); err != nil {
				return nil, err
			}
		}
		if prewrite := command.GetData().GetPrewrite(); prewrite != nil {
			prewrites = append(prewrites, prewrite)
		}
		if raftcommand.GetClass(entry.GetType(), entry.Data) != raftcommand.ClassTransactional {
			writeState = applied.WriteAll
			_ = faults.Reach(manager.lifetime, "replica.apply.before_commit")
		}
		if proposals != nil {
			results[position] = result
		}
		applied.Index, applied.Term = entry.GetIndex(), entry.GetTerm()
		if batch.Len() >= maxApplyBatchBytes {
			results = results[:min(len(results), position+1)]
			break
		}
	}
	if !rangestate.DiffersOnlyInStatistics(initialState, applied.State) && !faults.IsDisabled(faults.DurableRangeState) {
		writeState = applied.WriteAll
	}
	if err := errors.Join(endRun(), writeState(batch)); err != nil {
		return nil, err
	}
	task.Replica.RecentWrites.AppendEntries(manager.runtime, initialIndex, applied.Index, prewrites)
	task.Replica.EmptySpans.RecordWrites(initialIndex, applied.Index, prewrites)
	return results, commitAndPublish(task.Replica, batch, *applied)
}

func (manager *Manager) applyDataCommand(batch *pebble.Batch, applied *multiraft.AppliedState, command *pb.RaftCommand) (*pb.KVResponse, *pb.Error, error) {
	if rejection := rangestate.CheckEpoch(applied.State, command.Epoch); rejection != nil {
		return nil, rejection, nil
	}
	if applied.Freeze != nil {
		return nil, multiraft.MakeFrozenError(applied.State.Range.RangeId), nil
	}
	state, response, err := manager.config.StateMachine.Apply(batch, applied.State, command.GetData())
	if err != nil {
		return nil, nil, err
	}
	applied.State = state
	return response, nil, nil
}

func commitAndPublish(replica *multiraft.Replica, batch *pebble.Batch, applied multiraft.AppliedState) error {
	return replica.CommitAndPublish(applied, func() error { return batch.Commit(pebble.NoSync) })
}

// RewriteLocally implements Ranges.
func (manager *Manager) RewriteLocally(ctx context.Context, rangeID uint64, rewrite func(*pebble.Batch, *pb.RangeState) (*pb.RangeState, error)) error {
	replica := manager.registry.FindReplica(rangeID)
	if replica == nil {
		return manager.registry.MakeMissingRangeError(rangeID)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	// The wait ignores ctx, because a caller that left would never release the replica.
	if rejection := manager.waitInLoop(context.WithoutCancel(ctx), replica.AcquireStateMachine); rejection != nil {
		return rejection
	}
	defer manager.events.postEvents(replica.ReleaseStateMachine)
	applied := replica.GetPublishedState()
	batch := manager.config.DB.NewIndexedBatch()
	defer func() { _ = batch.Close() }()
	state, err := rewrite(batch, applied.State)
	if err != nil {
		return err
	}
	applied.State = state
	if err := applied.WriteAll(batch); err != nil {
		return err
	}
	return commitAndPublish(replica, batch, applied)
}
