package multiraft

// This file replaces Raft's clock, which would have to tick on every replica. A replica ticks only
// until it can quiesce: a leader until its live followers have everything, a follower while it needs
// a leader and has not heard from one. A group without requests may stay without a leader.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

const (
	heartbeatIntervalTicks = 2
	// leaderTimeoutTicks is the silence after which a follower gives up a leader on a live store.
	leaderTimeoutTicks = 30
	// quorumTimeoutTicks is the silence of a quorum after which a ticking leader steps down.
	quorumTimeoutTicks = 30
	// maxUnquiescesPerTick paces the work that a store's failure or return causes in idle groups,
	// so that groups with requests do not wait behind it.
	maxUnquiescesPerTick = 150
)

func (replica *Replica) unquiesce() {
	if replica.isTicking || replica.isDestroyed {
		return
	}
	replica.isTicking, replica.election.silentTicks = true, 0
	if !replica.isInTickList {
		replica.isInTickList = true
		replica.core.tickingReplicas = append(replica.core.tickingReplicas, replica)
	}
}

func (replica *Replica) quiesce() {
	replica.isTicking = false
}

// unquiesceLater makes a leader check its followers, and a follower its leader, when the store has time.
func (replica *Replica) unquiesceLater() {
	if !replica.isUnquiesceDeferred {
		replica.isUnquiesceDeferred = true
		replica.core.deferredUnquiesces = append(replica.core.deferredUnquiesces, replica)
	}
}

func (core *Core) unquiesceDeferredReplicas() {
	count := min(len(core.deferredUnquiesces), maxUnquiescesPerTick)
	for _, replica := range core.deferredUnquiesces[:count] {
		replica.isUnquiesceDeferred = false
		if replica.IsLeader() {
			// The announcement is repeated even to followers that were up to date, because a
			// restored disk may have lost the replica.
			replica.replication.quiescedIndex = 0
			replica.unquiesce()
		} else if replica.election.leaderID == 0 && !replica.election.isLeaderSuspected {
			replica.election.forgetLeader()
		}
	}
	core.deferredUnquiesces = slices.Delete(core.deferredUnquiesces, 0, count)
}

func (core *Core) tickReplicas() {
	for _, replica := range core.tickingReplicas {
		replica.handleTick()
	}
	core.tickingReplicas = slices.DeleteFunc(core.tickingReplicas, func(replica *Replica) bool {
		replica.isInTickList = replica.isTicking
		return !replica.isTicking
	})
	tickingReplicaGauge.Set(float64(len(core.tickingReplicas)))
}

func (replica *Replica) handleTick() {
	if !replica.isTicking || !replica.isActive() {
		return
	}
	replica.processRaftOutput()
	replica.markDirty()
	replica.election.silentTicks++
	replica.requests.expireRequests()
	replica.snapshots.cancelSnapshotsToDeadStores()
	replica.snapshots.tickRepair()
	if replica.IsLeader() {
		replica.tickLeader()
	} else {
		replica.tickFollower()
	}
}

func (replica *Replica) tickFollower() {
	replica.recovery.tickRecovery()
	if !replica.recovery.isRecovering && !replica.election.isLeaderSuspected && !replica.requests.hasRequests() &&
		!replica.changes.hasUnfinishedChange() && !replica.applier.isBlocked && len(replica.snapshots.outgoing) == 0 {
		replica.quiesce()
		return
	}
	if replica.election.leaderID != 0 && replica.election.silentTicks > leaderTimeoutTicks || replica.election.isLeaderStoreSuspected() {
		replica.election.forgetLeader()
	}
	if replica.election.leaderID != 0 {
		if replica.election.silentTicks%probeIntervalTicks == 2 {
			replica.requestStatus(replica.findStoreID(replica.election.leaderID), replica.election.leaderID)
		}
		return
	}
	if replica.requests.hasRequests() || replica.core.tick >= replica.election.idleCampaignTick {
		replica.election.campaignIfDue()
	}
	if replica.election.silentTicks%peerTimeoutTicks == 0 {
		replica.requestAllStatuses()
	}
	if replica.election.silentTicks%locateIntervalTicks == 0 {
		replica.locateGroup()
	}
}

func (replica *Replica) tickLeader() {
	core, record, descriptor := replica.core, replica.log.Record, replica.getDescriptor()
	if replica.applier.isBlocked || !descriptor.HasQuorum(func(member *pb.Replica) bool { return core.peers.isStoreAlive(member.StoreId) }) {
		// The first check marks all followers inactive, so the second one fails.
		replica.stepLocalMessage(raftpb.MsgCheckQuorum)
		replica.stepLocalMessage(raftpb.MsgCheckQuorum)
		return
	}
	if replica.election.transferEndTick != 0 && (core.tick >= replica.election.transferEndTick || replica.election.isTransferTargetSuspected()) {
		replica.election.transferEndTick = 0
		replica.loadNode().TransferLeader(replica.ReplicaID) // Aborts the transfer.
	}
	if replica.applier.isReportDue {
		replica.applier.isReportDue = false
		core.driver.ReportReplica(replica, false)
	}
	replica.election.handOverFromSlowStore()
	replica.election.transferFromLaggingLeader()
	replica.changes.finishAbandonedChange()
	isCaughtUp := replica.replication.inspectFollowers()
	if isCaughtUp && replica.applied.Index == record.LastIndex && !replica.requests.hasRequests() &&
		!replica.changes.hasUnfinishedChange() && replica.election.transferEndTick == 0 && len(replica.snapshots.outgoing) == 0 {
		replica.replication.quiesceGroup()
		return
	}
	if replica.election.silentTicks%quorumTimeoutTicks == 0 {
		replica.stepLocalMessage(raftpb.MsgCheckQuorum)
	}
	if replica.election.silentTicks%heartbeatIntervalTicks == 0 {
		replica.stepLocalMessage(raftpb.MsgBeat)
	}
}
