package member

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
)

const progressInterval = 5 * time.Millisecond

// The indexes of the counters in a progressRecord.
const (
	runIDCounter = iota
	sequenceCounter
	logIndexCounter
	nextRunIDCounter
)

// The indexes of the terms in a progressRecord.
const (
	logTermCounter = iota
	voteCounter
	unprovedStartCounter
)

// progressRecord shows how far the member's latest process on this boot of the machine has come. A restore
// of the disk does not change it.
type progressRecord struct {
	counters, terms *node.SharedCounters
	// isDurable means that the record is on a second device, and also covers earlier boots.
	isDurable bool
}

func newPrivateProgressRecord() progressRecord {
	return progressRecord{counters: new(node.SharedCounters), terms: new(node.SharedCounters)}
}

// mapProgressRecord returns a record in private memory, which proves nothing, if there is no shared memory.
func (member *Member) mapProgressRecord() (record progressRecord, unmap func()) {
	counters, unmapCounters, err := node.MapSyncCounters(member.config.SyncRecordDirectory, member.config.Directory, "meta "+member.config.Directory)
	if err == nil {
		var unmapTerms func()
		if record.terms, unmapTerms, err = node.MapSyncCounters(member.config.SyncRecordDirectory, member.config.Directory, "meta terms "+member.config.Directory); err == nil {
			record.counters, record.isDurable = counters, member.config.SyncRecordDirectory != ""
			return record, func() {
				unmapCounters()
				unmapTerms()
			}
		}
		progressRecord{counters: counters}.revokeProof()
		unmapCounters()
	}
	member.config.Logger.Warn("cannot use shared memory; after a restart the node may have to wait for all other meta nodes", "error", err)
	return newPrivateProgressRecord(), func() {}
}

// isReachedBy reports whether the disk has everything that the recorded process may have acknowledged.
func (record progressRecord) isReachedBy(current identity, log logPosition, vote uint64) bool {
	runID := current.findRunID(current.Sequence)
	return runID != 0 && (runID == record.counters[runIDCounter].Load() || runID == record.counters[nextRunIDCounter].Load()) && !record.isAheadOf(current, log, vote)
}

func (record progressRecord) isAheadOf(current identity, log logPosition, vote uint64) bool {
	return current.Sequence < record.counters[sequenceCounter].Load() || vote < record.terms[voteCounter].Load() ||
		cmp.Or(cmp.Compare(log.Term, record.terms[logTermCounter].Load()), cmp.Compare(log.Index, record.counters[logIndexCounter].Load())) < 0
}

// encodeVote returns a number that rises with each term, and with the vote in it. It is 0 for an empty state.
func encodeVote(state *raftpb.HardState) uint64 {
	return 2*state.GetTerm() + min(state.GetVote(), 1)
}

// setCounter makes each change durable before the next, so a power loss leaves a state that a crash could.
func (record progressRecord) setCounter(counters *node.SharedCounters, index int, value uint64) {
	if counters[index].Swap(value) == value || !record.isDurable {
		return
	}
	if err := counters.Flush(); err != nil {
		panic(err) // As etcd does after a failed sync of its log.
	}
}

// recordLog ignores zero arguments. The index precedes its term, so the disk reaches the record after a crash between them.
func (record progressRecord) recordLog(end logPosition, vote uint64) {
	if end.Index != 0 {
		record.setCounter(record.counters, logIndexCounter, end.Index)
		record.setCounter(record.terms, logTermCounter, end.Term)
	}
	if vote != 0 {
		record.setCounter(record.terms, voteCounter, vote)
	}
}

func (record progressRecord) revokeProof() { record.announceRun(identity{}, 0) }

// trackLog records each write to the log of server, which has not started. The log of a disk without
// a proof may lower the record, which therefore proves no disk until recordProgress runs.
func (record progressRecord) trackLog(server *etcdserver.EtcdServer, isProvedCurrent bool) {
	if !isProvedCurrent {
		record.revokeProof()
	}
	log := getEtcdField[storage.Storage](server, "r", "storage")
	*log = trackedLog{*log, record}
}

// trackedLog updates record before etcd acknowledges an entry or sends a vote.
type trackedLog struct {
	storage.Storage
	record progressRecord
}

func (log trackedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if err := log.Storage.Save(state, entries); err != nil {
		return err
	}
	var last *raftpb.Entry
	if len(entries) > 0 {
		last = entries[len(entries)-1]
	}
	log.record.recordLog(logPosition{Term: last.GetTerm(), Index: last.GetIndex()}, encodeVote(state))
	return nil
}

// announceRun keeps the proof of the disk with current valid if the process crashes directly before or after it writes nextRunID.
func (record progressRecord) announceRun(current identity, nextRunID uint64) {
	record.setCounter(record.counters, runIDCounter, current.findRunID(current.Sequence))
	record.setCounter(record.counters, nextRunIDCounter, nextRunID)
}

// recordProgress runs until ctx ends. The disk was proved current, or the member has caught up with a leader.
func (member *Member) recordProgress(ctx context.Context, record progressRecord) {
	for err := error(nil); err == nil; err = concurrency.Sleep(ctx, concurrency.System, progressInterval) {
		current := member.identity.getIdentity()
		record.recordUnprovedStart(member.hasUnmarkedResumption())
		record.setCounter(record.counters, sequenceCounter, current.Sequence)
		record.announceRun(current, 0)
	}
}
