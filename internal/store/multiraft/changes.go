package multiraft

import (
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
)

const (
	// abandonedMoveTicks is the time after which a leader finishes or undoes a move that nobody drives.
	abandonedMoveTicks = 30
	// maxSnapshotFailureCount is the number of failed snapshots after which a move is undone.
	maxSnapshotFailureCount = 8
)

// rangeChanges applies a replica's splits, merges and membership changes, and notices those that have
// lost their coordinator. A coordinator is a client of the core: it proposes the steps and waits.
type rangeChanges struct {
	replica *Replica
	// pendingMembershipIndex is the index that this leader must apply before it changes the membership.
	pendingMembershipIndex uint64
	// isChanging means that a coordinator of a split, merge, move or transfer runs on this store.
	isChanging     bool
	abandonedTicks int32
	splitInquiry   *splitInquiry
	childInquiry   *childInquiry
}

// BeginChange admits one coordinator at a time. The exclusion only avoids wasted work: the commands
// are validated when they are applied.
func (replica *Replica) BeginChange() *pb.Error {
	if replica.changes.isChanging {
		return MakeBusyError(replica.RangeID)
	}
	// What the coordinator leaves unfinished is abandoned at once.
	replica.changes.isChanging, replica.changes.abandonedTicks = true, abandonedMoveTicks
	replica.snapshots.failureCount, replica.snapshots.lastError = 0, nil
	return nil
}

// EndChange reports the end of the coordinator that BeginChange or Driver.FinishAbandonedChange started.
func (replica *Replica) EndChange() {
	replica.changes.isChanging = false
}

// hasUnfinishedChange reports whether the range needs a leader even without requests.
func (changes *rangeChanges) hasUnfinishedChange() bool {
	replica := changes.replica
	return replica.applied.Merge != nil || replica.applied.Freeze != nil || membership.IsMoving(replica.getDescriptor()) || replica.snapshots.isDamaged()
}

// finishAbandonedChange makes a leader abort a merge, or end a move, that nobody is driving.
func (changes *rangeChanges) finishAbandonedChange() {
	switch applied := changes.replica.applied; {
	case changes.isChanging:
	case applied.Merge == nil && !membership.IsMoving(applied.State.Range):
		changes.abandonedTicks = 0
	case applied.Merge == nil && changes.abandonedTicks < abandonedMoveTicks:
		changes.abandonedTicks++
	default:
		changes.isChanging, changes.abandonedTicks = true, 0
		changes.replica.core.driver.FinishAbandonedChange(changes.replica, applied)
	}
}

// MakePromotionCondition returns a condition that holds once the learners that next promotes have
// the log up to index. It rejects unless they, and a quorum of next, are alive.
func (replica *Replica) MakePromotionCondition(next *pb.RangeDescriptor, index uint64) Condition {
	isAlive := func(member *pb.Replica) bool { return replica.core.peers.isStoreAlive(member.StoreId) }
	return func() (bool, *pb.Error) {
		if !replica.IsLeader() {
			return false, replica.makeNotLeaderError()
		}
		if failure := replica.snapshots.lastError; replica.snapshots.failureCount >= maxSnapshotFailureCount || failure.GetCode() == pb.ErrorCode_ERROR_CODE_DISK_FULL {
			return false, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "snapshot of range_id=%d: %v", replica.RangeID, failure)
		}
		isCaughtUp := true
		for _, member := range next.Replicas {
			if member.Role == membership.Incoming && (!isAlive(member) || !next.HasQuorum(isAlive)) {
				return false, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "move of range_id=%d to store_id=%d: a required store is unreachable", replica.RangeID, member.StoreId)
			}
			isCaughtUp = isCaughtUp && (member.Role != membership.Incoming || replica.replication.getMatchIndex(member.ReplicaId) >= index)
		}
		return isCaughtUp, nil
	}
}

// isNeededByMerge reports whether the replica is frozen and its left neighbour on this store has
// yet to apply the merge. Without it, that neighbour would need a snapshot.
func (changes *rangeChanges) isNeededByMerge() bool {
	replica := changes.replica
	left := replica.core.findLeftNeighbour(replica.startKey)
	freeze := replica.applied.Freeze
	if freeze == nil || left == nil || left.getDescriptor().Epoch > freeze.LeftEpoch {
		return false
	}
	// An abort keeps the left epoch. MergeId is the index of the merge's first entry in the left log.
	hasMergeEnded := left.RangeID == freeze.LeftRangeId && left.applied.Index >= freeze.MergeId && left.applied.Merge.GetMergeId() != freeze.MergeId
	return !hasMergeEnded && !faults.IsDisabled(faults.FrozenReplicaRetention)
}
