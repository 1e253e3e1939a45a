package multiraft

// A store is suspected well before it counts as dead. That only lets its followers elect another leader for the
// ranges that have a request, and only if a majority of the voters suspects it. Idle ranges, snapshots and
// a leader's own quorum check wait for peerTimeoutTicks. See journal/failover.md.

import "time"

func (core *Core) convertTicks(tickCount uint64) time.Duration {
	return time.Duration(tickCount) * core.config.TickInterval
}

// getSilence returns a lower bound on the time for which target has owed an echo.
func (peers *peerSet) getSilence(target *peer) time.Duration {
	if target.expectedEchoTick == 0 {
		return 0
	}
	return peers.core.convertTicks(max(peers.core.tick-target.expectedEchoTick, 1) - 1)
}

// isStoreSuspected is also true for a dead store.
func (peers *peerSet) isStoreSuspected(storeID uint64) bool {
	target := peers.byStoreID[storeID]
	return target != nil && (target.isDead || peers.getSilence(target) >= target.timeout.GetDuration(peers.core.convertTicks(peers.core.tick)))
}

// recordEcho ends the silence of sender, and adapts its timeout unless it was dead.
func (peers *peerSet) recordEcho(sender *peer) {
	if !sender.isDead {
		sender.timeout.RecordDelay(peers.getSilence(sender), peers.core.convertTicks(peers.core.tick))
	}
	sender.expectedEchoTick = 0
}

func (election *election) isLeaderStoreSuspected() bool {
	return election.leaderID != 0 && election.replica.core.peers.isStoreSuspected(election.replica.findStoreID(election.leaderID))
}

// isTransferTargetSuspected lets a leader resume its proposals before transferTimeoutTicks.
func (election *election) isTransferTargetSuspected() bool {
	replica := election.replica
	targetID := replica.node.BasicStatus().LeadTransferee
	return targetID != 0 && replica.core.peers.isStoreSuspected(replica.findStoreID(targetID))
}

// probeLeaderStore starts the failure detector for the store of the leader that a client has bypassed.
func (election *election) probeLeaderStore() {
	if peers, storeID := &election.replica.core.peers, election.replica.findStoreID(election.leaderID); storeID != 0 {
		peers.expectReply(peers.getPeer(storeID))
	}
}

// releasePreVote answers a candidate that has noticed the leader's failure before this replica.
func (election *election) releasePreVote() {
	if core := election.replica.core; election.deferredPreVote != nil {
		core.releasedPreVotes, election.deferredPreVote = append(core.releasedPreVotes, *election.deferredPreVote), nil
	}
}

func (core *Core) handleReleasedPreVotes() {
	messages := core.releasedPreVotes
	core.releasedPreVotes = nil
	for _, message := range messages {
		if message.sessionID == message.sender.sessionID {
			core.handleMessage(message)
		}
	}
}
