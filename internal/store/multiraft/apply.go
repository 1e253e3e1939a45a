package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftcommand"
)

const (
	// maxEntriesPerApply makes a replica with a backlog publish its progress regularly.
	maxEntriesPerApply = 1024
	maxShortEntryCount = 16
	// A follower that nobody waits for applies after applyDeferralTicks, unless it has more or larger entries.
	// By then it has also learned that the resolves of their locks are committed.
	applyDeferralTicks    = 4
	maxDeferredEntryCount = 64
)

// ApplyTask is a run of committed data commands. Until Finish, its executor has exclusive write
// access to the replica's state machine.
type ApplyTask struct {
	Replica *Replica
	// Applied is the state before the entries. The executor advances and publishes it.
	Applied AppliedState
	Entries []*raftpb.Entry
	// Proposals is nil or has one, possibly nil, element per entry.
	Proposals []*Request
	// IsUrgent means that a client may be waiting, and IsShort that the commands are few and small.
	IsUrgent, IsShort bool
}

// GetCommand returns the command of the entry at position, or nil if it is empty.
func (task *ApplyTask) GetCommand(position int) (*pb.RaftCommand, error) {
	// The range's state would retain parts of the other classes, which their proposers own.
	if task.Proposals != nil && task.Proposals[position] != nil && task.Proposals[position].GetClass() == raftcommand.ClassTransactional {
		return task.Proposals[position].Command, nil
	}
	_, command, err := raftcommand.Decode(task.Entries[position].GetType(), task.Entries[position].Data)
	return command, err
}

// Finish reports that the entries up to Applied.Index are applied and that the executor answers their proposals
// or, if damage is not nil, that damaged data has prevented all of that. A later task gets the remaining entries.
func (task *ApplyTask) Finish(damage error) {
	applier := &task.Replica.applier
	if damage != nil {
		applier.blockApply(task.Entries, task.Proposals, damage)
		return
	}
	appliedCount := int(task.Applied.Index - task.Replica.applied.Index)
	if appliedCount < len(task.Entries) {
		requests := &task.Replica.requests
		proposals := slices.Concat(task.Proposals[min(appliedCount, len(task.Proposals)):], requests.proposals)
		requests.proposals = slices.DeleteFunc(proposals, func(pending *Request) bool { return pending == nil })
		applier.committedEntries, applier.isApplyDue = slices.Concat(task.Entries[appliedCount:], applier.committedEntries), true
	}
	task.Replica.applied, applier.isReportDue = task.Applied, true
	applier.acknowledgeApply(task.Entries[:appliedCount])
	applier.markIdle()
}

// applier orders all writes to a replica's state machine.
type applier struct {
	replica *Replica
	// committedEntries wait for the task that has set isBusy.
	committedEntries []*raftpb.Entry
	idleCallbacks    []func()
	// requiredIndex must be applied before a snapshot may replace the replica.
	requiredIndex uint64
	// isBusy gives one task outside the event loop exclusive write access to the state machine.
	isBusy bool
	// isBlocked means that the log holds a merge whose right replica is missing, or a command that
	// needs damaged data.
	isBlocked bool
	// isApplyDue ends the deferral of committed entries.
	isApplyDue bool
	// isDeferred means that the replica is in Core.deferredApplies.
	isDeferred bool
	// isReportDue means that the data has changed since the last tick.
	isReportDue bool
	lag         applyLag
}

// runWhenIdle calls callback once no task writes the state machine. The replica may have been destroyed by then.
func (applier *applier) runWhenIdle(callback func()) {
	if !applier.isBusy {
		callback()
		return
	}
	applier.idleCallbacks = append(applier.idleCallbacks, callback)
}

func (applier *applier) markIdle() {
	applier.isBusy = false
	applier.replica.markDirty()
	callbacks := applier.idleCallbacks
	applier.idleCallbacks = nil
	for _, callback := range callbacks {
		applier.runWhenIdle(callback)
	}
}

// applyCommittedEntries applies administrative entries in place, and hands each run of data
// entries to a task.
func (applier *applier) applyCommittedEntries() {
	if applier.isApplyPausedForRepair() || applier.deferApply() {
		return
	}
	for len(applier.committedEntries) > 0 && !applier.isBusy && applier.replica.isActive() {
		candidates := applier.committedEntries[:min(len(applier.committedEntries), maxEntriesPerApply)]
		dataCount := slices.IndexFunc(candidates, func(entry *raftpb.Entry) bool {
			return raftcommand.GetClass(entry.GetType(), entry.Data) == raftcommand.ClassAdmin
		})
		if dataCount < 0 {
			dataCount = len(candidates)
		}
		if dataCount > 0 {
			applier.startDataApply(applier.takeCommittedEntries(dataCount))
		} else if !applier.replica.changes.applyAdminEntry() {
			return
		}
	}
}

func (applier *applier) addCommittedEntries(entries []*raftpb.Entry) {
	applier.committedEntries = append(applier.committedEntries, entries...)
	applier.replica.trackApplyLag()
	applier.isApplyDue = applier.isApplyDue || !isShortRun(entries, maxDeferredEntryCount)
}

// deferApply reports whether the committed entries wait for a later tick. A transaction's lock and
// commit then share one batch.
func (applier *applier) deferApply() bool {
	replica := applier.replica
	if len(applier.committedEntries) == 0 {
		applier.isApplyDue = false
	}
	if applier.isApplyDue || replica.IsLeader() || replica.requests.hasRequests() || len(applier.committedEntries) > maxDeferredEntryCount {
		return false
	}
	if core := replica.core; len(applier.committedEntries) > 0 && !applier.isDeferred {
		due := &core.deferredApplies[core.tick%applyDeferralTicks]
		*due, applier.isDeferred = append(*due, replica), true
	}
	return true
}

func (core *Core) startDeferredApplies() {
	due := &core.deferredApplies[core.tick%applyDeferralTicks]
	for _, replica := range *due {
		replica.applier.isDeferred, replica.applier.isApplyDue = false, true
		replica.markDirty()
	}
	*due = slices.Delete(*due, 0, len(*due))
}

func (applier *applier) hasUnappliedMembershipChange() bool {
	return slices.ContainsFunc(applier.committedEntries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
}

func (applier *applier) takeCommittedEntries(count int) []*raftpb.Entry {
	entries := applier.committedEntries[:count:count]
	applier.replica.assertFollowsAppliedIndex(entries[0])
	if applier.committedEntries = applier.committedEntries[count:]; len(applier.committedEntries) == 0 {
		applier.committedEntries = nil
	}
	return entries
}

// isShortRun reports whether entries are at most maxCount small transactional commands.
func isShortRun(entries []*raftpb.Entry, maxCount int) bool {
	const maxEntryBytes = 4 << 10
	return len(entries) <= maxCount && !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return len(entry.Data) > maxEntryBytes || raftcommand.GetClass(entry.GetType(), entry.Data) != raftcommand.ClassTransactional
	})
}

func (applier *applier) startDataApply(entries []*raftpb.Entry) {
	replica := applier.replica
	task := &ApplyTask{
		Replica: replica, Applied: replica.applied, Entries: entries,
		IsUrgent: replica.requests.hasRequests() || replica.IsLeader(), IsShort: isShortRun(entries, maxShortEntryCount),
	}
	if len(replica.requests.proposals) > 0 {
		task.Proposals = make([]*Request, len(entries))
		for position, entry := range entries {
			task.Proposals[position] = replica.requests.takeProposal(entry.GetTerm(), raftcommand.GetProposalID(entry.Data))
		}
	}
	applier.isBusy = true
	replica.core.driver.StartApply(task)
}

func (applier *applier) acknowledgeApply(entries []*raftpb.Entry) {
	message := &applier.replica.core.scratchMessage
	*message = raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries}
	applier.replica.stepMessage(message)
}

// blockApply puts back the entries that could not be applied to damaged data.
func (applier *applier) blockApply(entries []*raftpb.Entry, proposals []*Request, cause error) {
	for _, pending := range proposals {
		if pending != nil {
			pending.rejectRequest(MakeUnknownOutcomeError(cause))
		}
	}
	applier.committedEntries, applier.isBlocked = slices.Concat(entries, applier.committedEntries), true
	applier.replica.snapshots.startRepair(cause)
	applier.markIdle()
}

func (applier *applier) isApplyPausedForRepair() bool {
	replica := applier.replica
	return replica.snapshots.isDamaged() && (applier.isBlocked || !replica.IsLeader() && replica.applied.Index >= applier.requiredIndex)
}

// AcquireStateMachine calls finish with nil once the caller has exclusive write access to the state
// machine. The caller must then call ReleaseStateMachine.
func (replica *Replica) AcquireStateMachine(finish func(*pb.Error)) {
	replica.applier.runWhenIdle(func() {
		if replica.isDestroyed {
			finish(replica.core.MakeMissingRangeError(replica.RangeID))
			return
		}
		replica.applier.isBusy = true
		finish(nil)
	})
}

// ReleaseStateMachine adopts the state that the caller of AcquireStateMachine has published.
func (replica *Replica) ReleaseStateMachine() {
	replica.applied = replica.GetPublishedState()
	replica.applier.markIdle()
	if replica.IsLeader() {
		replica.core.driver.ReportReplica(replica, false)
	}
}

// MakeAppliedCondition returns a condition that holds once the replica has applied index.
func (replica *Replica) MakeAppliedCondition(index uint64) Condition {
	return func() (bool, *pb.Error) { return replica.applied.Index >= index, nil }
}
