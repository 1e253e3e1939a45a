package multiraft

// A leader answers a small transactional command once it has applied it to a batch. It publishes that batch only at the
// next tick, or as soon as anything waits for the state. The commands of a range that is mostly written thus share one
// iterator and one commit to Pebble, and most of its locks are never written. Everything else in the core
// sees one long ApplyTask. See journal/open-batches.md.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/platform/faults"
)

// openBatch holds the effects of entries that are applied and answered, but not published.
type openBatch struct {
	// isIdle is false while a task has the batch.
	isIdle  bool
	entries []*raftpb.Entry
	// applied is the state after entries.
	applied AppliedState
}

// hasIdleBatch reports whether only an open batch keeps the applier busy.
func (applier *applier) hasIdleBatch() bool {
	return applier.open != nil && applier.open.isIdle
}

// isPublicationDue reports whether anything but a proposal depends on the applied state.
func (applier *applier) isPublicationDue() bool {
	replica := applier.replica
	return applier.isApplyDue || !replica.IsLeader() ||
		len(applier.committedEntries)+len(applier.idleCallbacks)+len(replica.requests.readRounds)+len(replica.requests.watchers) > 0
}

// publishDueBatch ends the work of an iteration on a replica.
func (applier *applier) publishDueBatch() {
	if applier.hasIdleBatch() && applier.isPublicationDue() {
		applier.startDataApply(nil)
	}
}

// continueBatch gives task the open batch, if there is one, and decides whether task publishes.
func (applier *applier) continueBatch(task *ApplyTask) {
	entryCount := len(task.Entries)
	if open := applier.open; open != nil {
		task.Applied, open.isIdle = open.applied, false
		entryCount += len(open.entries)
	}
	task.KeepsBatchOpen = task.IsShort && task.Proposals != nil && entryCount < maxDeferredEntryCount && !applier.isPublicationDue()
}

// keepBatch takes the batch of a task that has applied all its entries.
func (applier *applier) keepBatch(task *ApplyTask) {
	if applier.open == nil {
		applier.open = new(openBatch)
		applier.scheduleApply(1)
	}
	*applier.open = openBatch{isIdle: true, entries: append(applier.open.entries, task.Entries...), applied: task.Applied}
	if applier.isPublicationDue() {
		applier.replica.markDirty()
	}
}

// endBatch returns the entries of the open batch, if there is one, followed by entries.
func (applier *applier) endBatch(entries []*raftpb.Entry) []*raftpb.Entry {
	if applier.open != nil {
		entries, applier.open = slices.Concat(applier.open.entries, entries), nil
	}
	return entries
}

// getReadableIndex returns the last index that a view reflects.
func (applier *applier) getReadableIndex() uint64 {
	if applier.open != nil && faults.IsDisabled(faults.OpenBatchWait) {
		return applier.open.applied.Index
	}
	return applier.replica.applied.Index
}

// startUnconfirmedRead finishes a ReadFromPresumedLeader once it would see every answered proposal.
func (queue *requestQueue) startUnconfirmedRead(read *Request) {
	if open := queue.replica.applier.open; open == nil {
		read.finishRequest(Result{})
	} else {
		queue.readRounds = append(queue.readRounds, &readRound{sentTick: queue.replica.core.tick, index: open.applied.Index, reads: []*Request{read}})
	}
}
