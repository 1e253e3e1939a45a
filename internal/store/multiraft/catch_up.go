package multiraft

// A store that returns has missed entries in all its active ranges. Their leaders resume them a few at a time, so that
// reading and sending those entries does not delay statements. Withheld messages equal lost ones. See journal/failover.md.

import (
	"math"

	"rangefill/internal/rpc/pb"
)

const (
	// In each tick, a store releases catchUpFactor missed entries per proposal of the last tick, and at least minCatchUpCount.
	catchUpFactor   = 2
	minCatchUpCount = 128
	// A range releases them at once if a request has waited for its quorum for maxQuorumDelayTicks.
	maxQuorumDelayTicks = 3
)

// catchUpBudget belongs to the store.
type catchUpBudget struct {
	proposalCount int64
	// entryCount is negative after the release of a large backlog.
	entryCount int64
}

// refillBudget runs at each tick. A store without proposals has no limit.
func (budget *catchUpBudget) refillBudget() {
	refillCount := max(catchUpFactor*budget.proposalCount, minCatchUpCount)
	if budget.proposalCount == 0 {
		refillCount = math.MaxInt32
	}
	budget.proposalCount, budget.entryCount = 0, min(budget.entryCount+refillCount, refillCount)
}

// delayCatchUp runs at a leader's tick for a member that lacks missedCount entries. It reports whether the member must still wait for them.
func (replication *logReplication) delayCatchUp(member *pb.Replica, missedCount uint64) bool {
	core := replication.replica.core
	switch {
	case !core.peers.isStoreAlive(member.StoreId):
		replication.delayedReplicaID = member.ReplicaId
		if replication.needsMember(member) {
			replication.delayedReplicaID = 0
		}
		return true
	case replication.delayedReplicaID != member.ReplicaId:
		return false
	case core.catchUp.entryCount <= 0 && !replication.needsMember(member):
		replication.replica.recordLaggingVoter(member)
		return true
	}
	core.catchUp.entryCount -= int64(missedCount)
	replication.delayedReplicaID = 0
	return false
}

// needsMember reports whether the other members may be unable to form a quorum.
func (replication *logReplication) needsMember(delayed *pb.Replica) bool {
	replica := replication.replica
	core, requests := replica.core, &replica.requests
	return len(requests.proposals) > 0 && core.tick >= requests.proposals[0].startTick+maxQuorumDelayTicks ||
		len(requests.readRounds) > 0 && core.tick >= requests.readRounds[0].sentTick+maxQuorumDelayTicks ||
		!replica.getDescriptor().HasQuorum(func(member *pb.Replica) bool {
			return member.ReplicaId != delayed.ReplicaId && !core.peers.isStoreSuspected(member.StoreId)
		})
}
