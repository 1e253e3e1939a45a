package multiraft

// Until a replica applies a split that it has acknowledged, its data and its log are one of the copies
// on which the children's quorums rest. A snapshot of the parent, or a removal from it, would delete that
// copy. Both therefore name the committed splits, and the replica first applies those that its log holds.

import (
	"slices"

	"rangefill/internal/rpc/pb"
)

// maxRecentSplitCount bounds AppliedState.RecentSplits.
const maxRecentSplitCount = 16

// recordSplit adds the last applied entry to RecentSplits, whose array the published state shares.
func (applied *AppliedState) recordSplit() {
	retained := applied.RecentSplits[max(0, len(applied.RecentSplits)+1-maxRecentSplitCount):]
	applied.RecentSplits = append(slices.Clip(retained), &pb.EntryPosition{Index: applied.Index, Term: applied.Term})
}

// commitUnappliedSplits starts to apply those of splits, the committed splits of the range, that
// the log holds. While it returns true, the replica's data must not be deleted.
func (replica *Replica) commitUnappliedSplits(splits []*pb.EntryPosition) (isSplitPending bool) {
	// A blocked or damaged replica applies nothing until a snapshot has replaced it.
	if !replica.isActive() || replica.applier.isBlocked || replica.snapshots.isDamaged() {
		return false
	}
	replica.processRaftOutput()
	for _, split := range slices.Backward(splits) {
		if split.Index <= replica.applied.Index {
			break
		}
		hasEntry, err := replica.log.HasEntry(split.Index, split.Term)
		if requireSuccess(err); !hasEntry {
			continue
		}
		if split.Index > replica.log.Record.CommitIndex && !replica.applier.isBusy && len(replica.syncWaiters) == 0 {
			replica.requests.failRequests(replica.makeNotLeaderError())
			replica.forceCommitIndex(split.Index)
		}
		replica.applier.isApplyDue = true
		replica.loadNode()
		replica.election.suspectLeader() // A removed replica then requests the statuses again.
		return true
	}
	return false
}
