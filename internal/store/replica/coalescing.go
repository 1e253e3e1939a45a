package replica

// Every frame and every sync costs system calls and wakeups. A quorum of three needs only one
// follower, so a leader hurries only the follower that answered first last time. The other one's
// appends, syncs and acknowledgements join urgent work, or wait for a short timer. A read asks
// the second follower only if the first has not answered by then. See journal/raft-coalescing.md.

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// deferralsPerTick makes the deferral period 4 ms at the default tick.
	deferralsPerTick = 25
	// A follower that nobody waits for applies once per tick, unless it has more or larger entries.
	maxDeferredEntryCount = 64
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
	// isApplyDue ends the deferral of committed entries.
	isApplyDue bool
}

// deferralState belongs to the event loop.
type deferralState struct {
	deferralTimer  *time.Timer
	isTimerRunning bool
	isDeferralOver bool
	// recentReaders have withheld a heartbeat since the timer last fired, and earlierReaders before that.
	recentReaders  []withheldRead
	earlierReaders []withheldRead
}

type withheldRead struct {
	replica *replica
	roundID uint64
}

// isDeferrable reports whether a leader's message is not needed for a quorum while all goes well.
func (replica *replica) isDeferrable(followerID uint64) bool {
	descriptor := replica.getDescriptor()
	return replica.urgentFollowerID != 0 && replica.urgentFollowerID != followerID && len(descriptor.Replicas) == 3 && !isMoving(descriptor) &&
		replica.manager.tick > replica.eagerCommitEndTick && replica.transferEndTick == 0
}

// recordFollowerResponse makes the first follower to answer the urgent one.
func (replica *replica) recordFollowerResponse(message receivedMessage) {
	if message.getRaftType() == raftpb.MsgHeartbeatResp {
		if replica.urgentFollowerID == 0 {
			replica.urgentFollowerID = message.FromReplicaId
		}
	} else if !message.IsRejection && message.Index > replica.highestAcknowledgedIndex {
		replica.urgentFollowerID, replica.highestAcknowledgedIndex = message.FromReplicaId, message.Index
	}
}

// endDeferral makes the current iteration send and sync everything, and repeats the reads that
// their urgent follower has left unconfirmed for a whole period.
func (manager *Manager) endDeferral() {
	manager.isTimerRunning, manager.isDeferralOver = false, true
	for _, read := range manager.earlierReaders {
		replica := read.replica
		for _, round := range replica.readRounds {
			if round.roundID == read.roundID && round.index == 0 && replica.isLeader.Load() {
				replica.urgentFollowerID = 0
				replica.stepLocalMessage(raftpb.MsgBeat)
			}
		}
	}
	clear(manager.earlierReaders)
	manager.earlierReaders, manager.recentReaders = manager.recentReaders, manager.earlierReaders[:0]
}

func (manager *Manager) scheduleDeferredWork() {
	manager.isDeferralOver = false
	if !manager.isTimerRunning && len(manager.peersWithBatch)+len(manager.walSyncer.callbacks)+len(manager.databaseSyncer.callbacks)+
		len(manager.recentReaders)+len(manager.earlierReaders) > 0 {
		manager.isTimerRunning = true
		manager.deferralTimer.Reset(manager.config.TickInterval / deferralsPerTick)
	}
}

// deferApply reports whether the committed entries wait for the next tick. A transaction's lock and
// commit then share one batch.
func (replica *replica) deferApply() bool {
	if len(replica.committedEntries) == 0 {
		replica.isApplyDue = false
	}
	if replica.isApplyDue || replica.isLeader.Load() || replica.hasRequests() || !isShortRun(replica.committedEntries, maxDeferredEntryCount) {
		return false
	}
	if len(replica.committedEntries) > 0 {
		replica.wakeUp()
	}
	return true
}
