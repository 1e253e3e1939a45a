package multiraft

import (
	"cmp"
	"slices"

	"rangefill/internal/rpc/pb"
)

// snapshotRetryTicks exceeds the pause between a failed snapshot and the next attempt.
const snapshotRetryTicks = 20

// snapshotTarget is a voter that needs a snapshot from sender.
type snapshotTarget struct {
	sender             *Replica
	replicaID, storeID uint64
	// removalEpoch is sender's epoch when the voter reported its own removal, or 0.
	removalEpoch uint64
}

func (target snapshotTarget) canFollowLog() bool {
	matchIndex := target.sender.replication.getMatchIndex(target.replicaID)
	return matchIndex > target.sender.log.Record.TruncatedIndex && !target.sender.isBehindOnExhaustedDisk(target.storeID, matchIndex)
}

// recordLaggingVoter notes that target needs a snapshot or disk space, unless it is a learner.
func (replica *Replica) recordLaggingVoter(target *pb.Replica) {
	if target.Role != pb.ReplicaRole_REPLICA_ROLE_LEARNER {
		replica.core.snapshotTicks[snapshotTarget{replica, target.ReplicaId, target.StoreId, 0}] = replica.core.tick
	}
}

// recordRemovedVoter notes that a member of the replica's outdated descriptor no longer exists. That counts as
// a lag while the replica knows no leader and no later descriptor, because meta may know none either.
func (replica *Replica) recordRemovedVoter(storeID uint64) {
	descriptor := replica.getDescriptor()
	if member := descriptor.FindReplica(storeID); member != nil {
		replica.core.snapshotTicks[snapshotTarget{replica, member.ReplicaId, storeID, descriptor.Epoch}] = replica.core.tick
	}
}

// collectLaggingVoters returns the voters that wait for a snapshot from this store, and forgets the others.
func (core *Core) collectLaggingVoters() (voters []*pb.LaggingVoter) {
	for target, lastTick := range core.snapshotTicks {
		sender := target.sender
		if target.removalEpoch != 0 {
			if !sender.isActive() || sender.getDescriptor().Epoch != target.removalEpoch || sender.election.leaderID != 0 {
				delete(core.snapshotTicks, target)
				continue
			}
		} else if sender.isActive() && sender.snapshots.findOutgoing(target.replicaID) != nil {
			core.snapshotTicks[target] = core.tick
		} else if !sender.isActive() || core.tick > lastTick+snapshotRetryTicks || target.canFollowLog() {
			delete(core.snapshotTicks, target)
			continue
		}
		// The snapshot of a recovering replica may wait for the removal of a store, which must not wait for it in turn.
		if !sender.recovery.isRecovering {
			voters = append(voters, &pb.LaggingVoter{RangeId: sender.RangeID, StoreId: target.storeID})
		}
	}
	slices.SortFunc(voters, func(left, right *pb.LaggingVoter) int {
		return cmp.Or(cmp.Compare(left.RangeId, right.RangeId), cmp.Compare(left.StoreId, right.StoreId))
	})
	return voters
}
