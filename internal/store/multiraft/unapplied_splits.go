package multiraft

import (
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftcommand"
)

// Until a replica applies a split that it has acknowledged, its data and its log are one of the copies
// on which the children's quorums rest. A snapshot of the parent, or a removal from it, would delete that
// log. Both therefore name the committed splits, and the replica first applies those that its log holds.

// splitInquiry collects the members that have named their splits to a replica whose range was merged away.
type splitInquiry struct{ answeredStoreIDs map[uint64]bool }

// recordSplit adds the last applied entry to RecentSplits, whose array the published state shares. The entry
// stands for the earlier splits of its term.
func (applied *AppliedState) recordSplit() {
	earlier := slices.DeleteFunc(slices.Clone(applied.RecentSplits), func(split *pb.EntryPosition) bool { return split.Term == applied.Term })
	applied.RecentSplits = slices.Concat(earlier, []*pb.EntryPosition{{Index: applied.Index, Term: applied.Term}})
}

// chooseLaterSplits returns the more recent of two values of one range's RecentSplits.
func chooseLaterSplits(first, second []*pb.EntryPosition) []*pb.EntryPosition {
	if len(first) == 0 || len(second) > 0 && second[len(second)-1].Index > first[len(first)-1].Index {
		return second
	}
	return first
}

// findCommittedIndex returns the last unapplied entry that splits prove committed, or 0. A leader only
// appends, so a committed entry implies all earlier entries of its term.
func (replica *Replica) findCommittedIndex(splits []*pb.EntryPosition) uint64 {
	appliedIndex := replica.applied.Index
	for _, split := range slices.Backward(splits) {
		if split.Index <= appliedIndex {
			break
		}
		index := appliedIndex + uint64(sort.Search(int(min(split.Index, replica.log.Record.LastIndex)-appliedIndex), func(offset int) bool {
			return replica.findTerm(appliedIndex+1+uint64(offset)) > split.Term
		}))
		if index > appliedIndex && replica.findTerm(index) == split.Term {
			return index
		}
	}
	return 0
}

// commitUnappliedSplits starts to apply the log up to the last of splits, the committed splits of the
// range. While it returns true, the replica's data must not be deleted.
func (replica *Replica) commitUnappliedSplits(splits []*pb.EntryPosition) (isSplitPending bool) {
	if !replica.isActive() {
		return false
	}
	replica.processRaftOutput()
	index := replica.findCommittedIndex(splits)
	if index == 0 {
		return false
	}
	if replica.applier.isBlocked {
		return replica.awaitSplitChildren(index)
	}
	if index > replica.log.Record.CommitIndex && !replica.applier.isBusy && len(replica.syncWaiters) == 0 {
		repairEndTick := replica.snapshots.repairEndTick
		replica.requests.failRequests(replica.makeNotLeaderError())
		replica.forceCommitIndex(index)
		replica.snapshots.repairEndTick = repairEndTick
	}
	replica.applier.isApplyDue, replica.applier.requiredIndex = true, max(index, replica.applier.requiredIndex)
	replica.loadNode()
	replica.election.suspectLeader() // A removed replica then requests the statuses again.
	return true
}

func isSplitEntry(entryType raftpb.EntryType, data []byte) bool {
	if raftcommand.GetClass(entryType, data) != raftcommand.ClassAdmin {
		return false
	}
	_, command, err := raftcommand.Decode(entryType, data)
	return err == nil && command.GetSplit() != nil
}

// listSplitCommands returns the unapplied splits up to lastIndex.
func (replica *Replica) listSplitCommands(lastIndex uint64) (commands []*pb.RaftCommand) {
	entries, err := replica.log.Entries(replica.applied.Index+1, lastIndex+1, math.MaxUint64)
	requireSuccess(err)
	for _, entry := range entries {
		if isSplitEntry(entry.GetType(), entry.Data) {
			_, command, err := raftcommand.Decode(entry.GetType(), entry.Data)
			requireSuccess(err)
			commands = append(commands, command)
		}
	}
	return commands
}

// awaitSplitOutcome reports whether an obsolete replica must first learn if a split in its log was committed.
// The range that has absorbed its own does not name those splits, but a former member's replica or tombstone does.
func (replica *Replica) awaitSplitOutcome(evidence *pb.RangeDescriptor) (isWaiting bool) {
	core, descriptor := replica.core, replica.getDescriptor()
	if evidence.RangeId == replica.RangeID || evidence.Span.ContainsSpan(descriptor.Span) || !replica.isActive() {
		return false
	}
	if replica.changes.splitInquiry == nil {
		if len(replica.listSplitCommands(replica.log.Record.LastIndex)) == 0 {
			return false
		}
		replica.changes.splitInquiry = &splitInquiry{map[uint64]bool{core.storeID: true}}
		replica.requestAllStatuses()
	}
	replica.election.suspectLeader() // The replica then repeats the requests.
	return slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool {
		return !replica.changes.splitInquiry.answeredStoreIDs[member.StoreId] && !core.peers.isStoreLossAccepted(member.StoreId)
	})
}

// recordSplitAnswer counts a status once the replica has applied all of its splits that the log holds.
func (replica *Replica) recordSplitAnswer(message receivedMessage) {
	if inquiry := replica.changes.splitInquiry; inquiry != nil && !replica.commitUnappliedSplits(message.Status.GetRecentSplits()) {
		inquiry.answeredStoreIDs[message.sender.storeID] = true
	}
}
