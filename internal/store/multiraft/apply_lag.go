package multiraft

// A follower acknowledges entries before it applies them, so it completes a quorum whatever its apply lag. As
// a leader it would answer nothing until it has applied them all. See journal/bugs/apply_lag_delays_failover.md.

import (
	"slices"
)

const (
	// maxApplyLagTicks is the time within which a replica must apply a committed entry, or else it is lagging.
	maxApplyLagTicks = 20
	// A lagging replica asks its peers to campaign in place of its first delegatedCampaignCount campaigns.
	delegatedCampaignCount = 3
	// The lagging replicas of a store accept entries until they cache laggingCacheFactor*Config.MaxLogBytes in total.
	laggingCacheFactor = 4
)

// applyLag measures the time that a replica takes to apply one sampled commit index after another.
type applyLag struct {
	sampledIndex, sampledTick uint64
	// isLagging is set until a sample is applied within maxApplyLagTicks.
	isLagging bool
	// isTracked means that the replica is in Core.applyingReplicas.
	isTracked bool
}

// applyLagState belongs to the store.
type applyLagState struct {
	// applyingReplicas have had unapplied committed entries since the last tick.
	applyingReplicas []*Replica
	// laggingCacheBytes is the size of the lagging replicas' cached entries at the last tick.
	laggingCacheBytes uint64
}

func (replica *Replica) trackApplyLag() {
	if lag := &replica.applier.lag; !lag.isTracked {
		lag.isTracked, lag.sampledTick = true, replica.core.tick
		replica.core.applyingReplicas = append(replica.core.applyingReplicas, replica)
	}
}

// measureApplyLags runs at each tick. It ignores a replica that waits for a repair, whose entries no apply would free.
func (core *Core) measureApplyLags() {
	core.laggingCacheBytes = 0
	core.applyingReplicas = slices.DeleteFunc(core.applyingReplicas, func(replica *Replica) bool {
		applier, lag := &replica.applier, &replica.applier.lag
		isOverdue := core.tick > lag.sampledTick+maxApplyLagTicks
		switch {
		case !replica.isActive() || len(applier.committedEntries) == 0 && (!applier.isBusy || replica.applied.Index >= replica.log.Record.CommitIndex):
			*lag = applyLag{}
		case applier.isBlocked || replica.snapshots.isDamaged():
			lag.isLagging = false
		case replica.applied.Index >= lag.sampledIndex:
			lag.sampledIndex, lag.sampledTick, lag.isLagging = replica.log.Record.CommitIndex, core.tick, isOverdue
		case isOverdue:
			lag.isLagging = true
		}
		if lag.isLagging {
			core.laggingCacheBytes += replica.log.GetCachedBytes()
		}
		return !lag.isTracked
	})
}

// listApplyLagRangeIDs returns the ranges of the lagging replicas in ascending order.
func (core *Core) listApplyLagRangeIDs() (rangeIDs []uint64) {
	for _, replica := range core.applyingReplicas {
		if replica.applier.lag.isLagging {
			rangeIDs = append(rangeIDs, replica.RangeID)
		}
	}
	slices.Sort(rangeIDs)
	return rangeIDs
}

// isApplyBacklogFull reports whether a follower must drop appended entries. The leader resends them, or sends a snapshot.
func (replica *Replica) isApplyBacklogFull() bool {
	return replica.applier.lag.isLagging && replica.core.laggingCacheBytes > laggingCacheFactor*replica.core.config.MaxLogBytes
}

func (election *election) recordApplyLag(replicaID uint64, hasApplyLag bool) {
	election.laggingReplicaIDs = slices.DeleteFunc(election.laggingReplicaIDs, func(laggingID uint64) bool { return laggingID == replicaID })
	if hasApplyLag {
		election.laggingReplicaIDs = append(election.laggingReplicaIDs, replicaID)
	}
}

// shouldDelegateCampaign is false after delegatedCampaignCount attempts, because the replica may have the only complete log.
func (election *election) shouldDelegateCampaign() bool {
	return election.replica.applier.lag.isLagging && election.campaignCount <= delegatedCampaignCount
}

// hasInheritedApplyLag reports whether a lagging leader has yet to apply the entries of earlier terms.
func (election *election) hasInheritedApplyLag() bool {
	replica := election.replica
	return replica.applier.lag.isLagging && replica.IsLeader() && replica.applied.Index < election.termStartIndex
}

// transferFromLaggingLeader runs at a leader's tick. A successor that is lagging too ignores the transfer.
func (election *election) transferFromLaggingLeader() {
	if !election.hasInheritedApplyLag() || election.transferEndTick != 0 {
		return
	}
	if successor := election.chooseSuccessor(); successor != nil && election.replica.replication.getMatchIndex(successor.ReplicaId) >= election.termStartIndex {
		election.startTransfer(successor)
	}
}
