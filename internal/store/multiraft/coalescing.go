package multiraft

// Every frame and every sync costs system calls and wakeups. A quorum of three needs only one
// follower, so a leader hurries only the follower that answered first last time. The other one's
// appends, syncs and acknowledgements join urgent work, or wait for a short timer. A read asks
// the second follower only if the first has not answered by then. See journal/raft-coalescing.md.

import (
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/store/membership"
)

// coalescingState belongs to a replica.
type coalescingState struct {
	// urgentFollowerID is the follower on which a leader relies. 0 = all of them.
	urgentFollowerID uint64
	// highestAcknowledgedIndex tells the first acknowledgement of an entry from the second.
	highestAcknowledgedIndex uint64
	// isFollowingLazily means that the leader's last append was deferrable.
	isFollowingLazily bool
	isStartingRead    bool
}

// deferralState belongs to the store.
type deferralState struct {
	isTimerRunning bool
	isDeferralOver bool
	// recentReaders have withheld a heartbeat since the timer last fired, and earlierReaders before that.
	recentReaders  []withheldRead
	earlierReaders []withheldRead
}

type withheldRead struct {
	replica *Replica
	roundID uint64
}

// isDeferrable reports whether a leader's message is not needed for a quorum while all goes well.
func (replication *logReplication) isDeferrable(followerID uint64) bool {
	replica := replication.replica
	descriptor := replica.getDescriptor()
	return replication.urgentFollowerID != 0 && replication.urgentFollowerID != followerID && len(descriptor.Replicas) == 3 && !membership.IsMoving(descriptor) &&
		replica.core.tick > replication.eagerCommitEndTick && replica.election.transferEndTick == 0
}

// recordFollowerResponse makes the first follower to answer the urgent one.
func (replication *logReplication) recordFollowerResponse(message receivedMessage) {
	if message.getRaftType() == raftpb.MsgHeartbeatResp {
		if replication.urgentFollowerID == 0 {
			replication.urgentFollowerID = message.FromReplicaId
		}
	} else if !message.IsRejection && message.Index > replication.highestAcknowledgedIndex {
		replication.urgentFollowerID, replication.highestAcknowledgedIndex = message.FromReplicaId, message.Index
	}
}

// EndDeferral makes the current iteration send and sync everything, and repeats the reads that
// their urgent follower has left unconfirmed for a whole period.
func (core *Core) EndDeferral() {
	core.isTimerRunning, core.isDeferralOver = false, true
	for _, read := range core.earlierReaders {
		replica := read.replica
		for _, round := range replica.requests.readRounds {
			if round.roundID == read.roundID && round.index == 0 && replica.IsLeader() {
				replica.replication.urgentFollowerID = 0
				replica.stepLocalMessage(raftpb.MsgBeat)
			}
		}
	}
	clear(core.earlierReaders)
	core.earlierReaders, core.recentReaders = core.recentReaders, core.earlierReaders[:0]
}

func (core *Core) scheduleDeferredWork() {
	core.isDeferralOver = false
	if !core.isTimerRunning && len(core.peers.peersWithBatch)+len(core.walSyncer.callbacks)+len(core.databaseSyncer.callbacks)+
		len(core.recentReaders)+len(core.earlierReaders) > 0 {
		core.isTimerRunning = true
		core.driver.StartDeferralTimer()
	}
}
