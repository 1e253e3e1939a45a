package multiraft

// Replicas exchange statuses outside Raft, which needs no leader and no loaded Raft state. A status
// tells a recovering replica what it may have forgotten, a follower who leads, and a removed replica
// that it is obsolete.

import (
	"slices"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
)

const (
	// auditIntervalTicks separates the checks, one replica at a time, for replicas that were removed
	// without being told, members that lack their replica, and ranges that meta's directory lacks.
	auditIntervalTicks  = 10
	locateIntervalTicks = 2 * leaderTimeoutTicks
)

func (replica *Replica) requestStatus(storeID, replicaID uint64) {
	replica.sendMessage(storeID, replicaID, &pb.RaftMessage{
		Kind: kindStatusRequest, Context: replica.startKey, CommitIndex: replica.log.Record.CommitIndex,
	})
}

func (replica *Replica) requestAllStatuses() {
	descriptor := replica.getDescriptor()
	if replica.recovery.isRecovering && replica.changes.splitInquiry == nil {
		descriptor = replica.recovery.newestDescriptor
	}
	for _, member := range descriptor.Replicas {
		if member.StoreId != replica.core.config.StoreID && replica.core.peers.isStoreAlive(member.StoreId) {
			replica.requestStatus(member.StoreId, member.ReplicaId)
		}
	}
}

// locateGroup asks the stores that meta's directory names, in case all known members have moved.
func (replica *Replica) locateGroup() {
	core := replica.core
	// In an outage that leaves many ranges without a quorum, only every tenth attempt reaches meta.
	hasQuorum := !replica.recovery.isRecovering || replica.recovery.newestDescriptor.HasQuorum(func(member *pb.Replica) bool {
		return core.peers.isStoreAlive(member.StoreId) || core.peers.isStoreLossAccepted(member.StoreId)
	})
	if hasQuorum || replica.election.silentTicks/locateIntervalTicks%10 == 1 {
		core.driver.LocateStores(replica, replica.startKey)
	}
}

// RequestStatuses asks the stores that Driver.LocateStores has found about the replica's range.
func (replica *Replica) RequestStatuses(storeIDs []uint64) {
	for _, storeID := range storeIDs {
		if replica.isActive() && storeID != replica.core.config.StoreID {
			replica.requestStatus(storeID, 0)
		}
	}
}

func (core *Core) auditNextReplica() {
	if core.tick%auditIntervalTicks != 0 {
		return
	}
	next, _ := core.replicasByKey.Min()
	core.replicasByKey.AscendGreaterOrEqual(&Replica{startKey: append(slices.Clip(core.auditKey), 0)}, func(candidate *Replica) bool {
		next = candidate
		return false
	})
	if next == nil {
		return
	}
	core.auditKey = next.startKey
	next.recovery.dropUnneededFencedStatuses()
	core.driver.ReportReplica(next, true)
	switch {
	case next.IsLeader():
		next.unquiesceLater()
	case next.election.leaderID != 0:
		next.election.suspectLeader()
	default:
		next.requestAllStatuses()
	}
}

func (replica *Replica) handleStatusRequest(request receivedMessage) {
	if replica.processRaftOutput(); replica.applier.hasUnappliedMembershipChange() {
		// The applied descriptor could hide a voter from a recovering requester, which asks again.
		if replica.applier.isBlocked {
			replica.core.peers.sendReply(request, &pb.RaftMessage{Kind: kindSnapshotRequest})
		}
		return
	}
	record := replica.log.Record
	status := &pb.ReplicaStatus{
		Range: replica.getDescriptor(), IsLeader: replica.IsLeader(), MatchIndex: replica.replication.getMatchIndex(request.FromReplicaId),
		AppliedIndex: replica.applied.Index, AppliedTerm: replica.applied.Term, FencedStatuses: record.RelayedStatuses,
		RecentSplits: replica.applied.RecentSplits,
	}
	if status.IsLeader && request.CommitIndex < record.CommitIndex {
		replica.unquiesceLater()
	}
	replica.core.peers.sendReply(request, &pb.RaftMessage{
		Kind: kindStatusResponse, Term: record.Term, LogTerm: record.LastTerm, Index: record.LastIndex,
		Status: status, RequesterSessionId: request.sessionID,
	})
}

// describeMissingReplica returns the status of an addressee that is not on this store. One that has
// never existed here has an empty log.
func (core *Core) describeMissingReplica(message receivedMessage) *pb.ReplicaStatus {
	if other := core.replicas[message.RangeId]; other != nil {
		return &pb.ReplicaStatus{Range: other.getDescriptor(), IsDestroyed: message.ToReplicaId < other.ReplicaID, RecentSplits: other.applied.RecentSplits}
	}
	if _, isInstalling := core.installs[message.RangeId]; isInstalling {
		return &pb.ReplicaStatus{}
	}
	tombstone := core.readTombstone(message.RangeId)
	status := &pb.ReplicaStatus{Range: tombstone.GetSuccessor(), IsDestroyed: message.ToReplicaId < tombstone.GetMinReplicaId(), RecentSplits: tombstone.GetRecentSplits()}
	if message.Kind == kindStatusRequest {
		if holder := core.FindReplicaByKey(message.Context); holder != nil && holder.getDescriptor().Epoch > status.Range.GetEpoch() {
			status.Range = holder.getDescriptor()
		}
	}
	return status
}

func (replica *Replica) handleStatusResponse(message receivedMessage) {
	status := message.Status
	if replica.recordSplitAnswer(message); replica.isObsolete(status.GetRange()) {
		if !replica.commitUnappliedSplits(status.RecentSplits) {
			replica.collectAsGarbage(status.Range, status.RecentSplits)
		}
		return
	}
	if status.GetIsDestroyed() {
		replica.recordRemovedVoter(message.sender.storeID)
	}
	if replica.recovery.isRecovering && status.GetRange().GetRangeId() == replica.RangeID && status.Range.Epoch > replica.recovery.newestDescriptor.Epoch {
		replica.recovery.newestDescriptor = status.Range
		replica.requestAllStatuses()
	}
	if message.RequesterSessionId != replica.core.sessionID || message.FromReplicaId == 0 {
		return
	}
	replica.processRaftOutput()
	record := replica.log.Record
	isCurrentLeader := status.IsLeader && message.Term >= record.Term
	// A log that ends in an earlier term may differ from the leader's below the match index.
	if isCurrentLeader && replica.recovery.isRecovering && status.MatchIndex > 0 &&
		(status.MatchIndex > record.LastIndex || record.LastTerm != message.Term && status.MatchIndex > record.CommitIndex) {
		replica.recovery.rejectLeaderAfterLogLoss(message.Term)
	} else if isCurrentLeader && !replica.IsLeader() {
		replica.raiseTerm(message.Term)
		replica.lastSender.replicaID, replica.lastSender.storeID = message.FromReplicaId, message.sender.storeID
		replica.election.recordLeader(message.FromReplicaId, message.sender.storeID)
	} else if message.FromReplicaId == replica.election.leaderID && !replica.IsLeader() {
		replica.election.forgetLeader()
	} else if replica.election.leaderID == 0 && message.Term == 0 {
		replica.unquiesceLater() // A member has no replica, so the group needs a leader even without requests.
	}
	if replica.election.leaderID == 0 && status.Range.GetRangeId() == replica.RangeID {
		replica.recovery.adoptCommitIndex(status)
		replica.recovery.repeatRecoveryIfVoterLeft(status.Range)
	}
	replica.recovery.recordVoterStatus(message)
}

// isObsolete reports whether an applied descriptor proves that the replica was removed from its
// range, or that its range was merged into another.
func (replica *Replica) isObsolete(evidence *pb.RangeDescriptor) bool {
	if evidence.GetEpoch() <= replica.getDescriptor().Epoch {
		return false
	}
	if evidence.RangeId == replica.RangeID {
		return membership.IsRemoved(evidence, replica.ReplicaID)
	}
	return evidence.Span.ContainsKey(replica.startKey)
}

func (replica *Replica) collectAsGarbage(evidence *pb.RangeDescriptor, splits []*pb.EntryPosition) {
	replica.applier.runWhenIdle(func() {
		if replica.isDestroyed || !replica.isObsolete(evidence) || replica.awaitSplitOutcome(evidence) {
			return
		}
		if replica.changes.isNeededByMerge() {
			replica.core.findLeftNeighbour(replica.startKey).election.suspectLeader()
			return
		}
		replica.destroy(evidence, splits...)
		replica.core.driver.ReportReplica(replica, false)
	})
}
