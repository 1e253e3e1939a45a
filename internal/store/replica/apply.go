package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// maxEntriesPerApply makes a replica with a backlog publish its progress regularly.
const maxEntriesPerApply = 256

// applyCommittedEntries applies administrative entries in place, and hands each run of data
// entries to a task.
func (replica *replica) applyCommittedEntries() {
	if replica.isApplyPausedForRepair() || replica.deferApply() {
		return
	}
	for len(replica.committedEntries) > 0 && !replica.isBusy && replica.isActive() {
		candidates := replica.committedEntries[:min(len(replica.committedEntries), maxEntriesPerApply)]
		dataCount := slices.IndexFunc(candidates, func(entry *raftpb.Entry) bool {
			return getEntryClass(entry.GetType(), entry.Data) == classAdmin
		})
		if dataCount < 0 {
			dataCount = len(candidates)
		}
		if dataCount > 0 {
			replica.startDataApply(replica.takeCommittedEntries(dataCount))
		} else if !replica.applyAdminEntry() {
			return
		}
	}
}

func (replica *replica) takeCommittedEntries(count int) []*raftpb.Entry {
	entries := replica.committedEntries[:count:count]
	if replica.committedEntries = replica.committedEntries[count:]; len(replica.committedEntries) == 0 {
		replica.committedEntries = nil
	}
	return entries
}

// isShortRun reports whether entries are at most maxCount small transactional commands.
func isShortRun(entries []*raftpb.Entry, maxCount int) bool {
	const maxEntryBytes = 4 << 10
	return len(entries) <= maxCount && !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return len(entry.Data) > maxEntryBytes || getEntryClass(entry.GetType(), entry.Data) != classTransactional
	})
}

func (replica *replica) startDataApply(entries []*raftpb.Entry) {
	manager := replica.manager
	tasks := &manager.backgroundWorkers.pendingTasks
	if replica.hasRequests() || replica.isLeader.Load() {
		tasks = &manager.urgentWorkers.pendingTasks
		if isShortRun(entries, maxInlineTaskCount) {
			tasks = &manager.shortTasks
		}
	}
	var proposals []*request
	if len(replica.proposals) > 0 {
		proposals = make([]*request, len(entries))
		for position, entry := range entries {
			proposals[position] = replica.takeProposal(entry.GetTerm(), getProposalID(entry.Data))
		}
	}
	replica.isBusy = true
	applied := replica.applied
	*tasks = append(*tasks, func() {
		if err := replica.applyDataEntries(&applied, entries, proposals); errors.Is(err, ErrDamaged) {
			manager.events.addEvents(func() { replica.blockApply(entries, proposals, err) })
			return
		} else if err != nil {
			manager.stop(fmt.Errorf("apply range_id=%d after index=%d: %w", replica.rangeID, applied.index, err))
			return
		}
		manager.events.addEvents(func() {
			replica.applied, replica.isReportDue = applied, true
			replica.acknowledgeApply(entries)
			replica.markIdle()
		})
	})
}

func (replica *replica) acknowledgeApply(entries []*raftpb.Entry) {
	replica.stepMessage(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
}

// applyDataEntries runs outside the event loop. proposals is nil or has one, possibly nil, element per entry.
func (replica *replica) applyDataEntries(applied *appliedState, entries []*raftpb.Entry, proposals []*request) error {
	manager := replica.manager
	batch := manager.config.DB.NewIndexedBatch()
	defer func() { _ = batch.Close() }()
	results := make([]requestResult, len(proposals))
	writeState := applied.writeProgress
	for position, entry := range entries {
		_, command, err := decodeCommand(entry.GetType(), entry.Data)
		if err != nil {
			return err
		}
		result := requestResult{index: entry.GetIndex()}
		if command != nil {
			if result.response, result.rejection, err = manager.applyDataCommand(batch, applied, command); err != nil {
				return err
			}
		}
		if getEntryClass(entry.GetType(), entry.Data) != classTransactional {
			writeState = applied.writeAll
			_ = faults.Reach(manager.lifetime, "replica.apply.before_commit")
		}
		if proposals != nil {
			results[position] = result
		}
		applied.index, applied.term = entry.GetIndex(), entry.GetTerm()
	}
	if err := writeState(batch); err != nil {
		return err
	}
	if err := replica.commitAndPublish(batch, *applied); err != nil {
		return err
	}
	for position, pending := range proposals {
		if pending != nil {
			pending.runCallback(results[position])
		}
	}
	return nil
}

func (manager *Manager) applyDataCommand(batch *pebble.Batch, applied *appliedState, command *pb.RaftCommand) (*pb.KVResponse, *pb.Error, error) {
	if rejection := rangestate.CheckEpoch(applied.state, command.Epoch); rejection != nil {
		return nil, rejection, nil
	}
	if applied.freeze != nil {
		return nil, makeFrozenError(applied.state.Range.RangeId), nil
	}
	state, response, err := manager.config.StateMachine.Apply(batch, applied.state, command.GetData())
	if err != nil {
		return nil, nil, err
	}
	applied.state = state
	return response, nil, nil
}

// commitAndPublish needs no sync: after a crash the entries are applied again from the log.
func (replica *replica) commitAndPublish(batch *pebble.Batch, applied appliedState) error {
	replica.viewMutex.Lock()
	defer replica.viewMutex.Unlock()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	replica.published = applied
	return nil
}
