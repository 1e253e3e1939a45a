package replica

// Without a proof, a restarted store cannot tell its own disk from a recent copy. Each of its
// replicas may then have forgotten a vote or an acknowledged entry, and abstains until it has learned
// the term and the last log position of every other voter. A silent voter may hold the last copy of
// such an entry, so no timeout ends the wait: only an operator who accepts the loss of its store.
// The same status exchange tells a replica that it is obsolete.

import (
	"log/slog"
	"maps"
	"slices"

	"rangefill/internal/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// auditIntervalTicks separates the checks, one replica at a time, for replicas that were removed
	// without being told, members that lack their replica, and ranges that meta's directory lacks.
	auditIntervalTicks     = 10
	abstentionWarningTicks = 100
	locateIntervalTicks    = 2 * leaderTimeoutTicks
)

type logPosition struct{ term, index uint64 }

func (position logPosition) isBefore(other logPosition) bool {
	return position.term < other.term || position.term == other.term && position.index < other.index
}

// voterStatus is what a voter has reported since this replica began to recover.
type voterStatus struct {
	replicaID, storeID, term uint64
	position                 logPosition
}

type recoveryState struct {
	// isAbstaining makes the replica ignore Raft's messages. Even an append from a leader is
	// unsafe, since the replica may have voted for that leader's successor.
	isAbstaining      bool
	recoveryStartTick uint64
	// newestDescriptor names the voters whose status the abstaining replica needs.
	newestDescriptor *pb.RangeDescriptor
	// voterStatuses is kept until the replica's own log is as recent as all of them.
	voterStatuses []voterStatus
	// deferredMessage is the last message ignored while abstaining.
	deferredMessage *receivedMessage
	// canSkipFencedStores means that only the last restart can have made the replica forget something.
	canSkipFencedStores bool
	// recoveredEpoch is that of the descriptor whose voters voterStatuses describes.
	recoveredEpoch uint64
}

func (manager *Manager) mayHaveForgotten() bool {
	return !manager.config.IsHistoryComplete && !faults.IsDisabled(faults.OldDiskCheck)
}

// recoverAfterRestart applies the store's proofs. They cover only the previous process, and so say
// nothing about a recovery that it left unfinished.
func (replica *replica) recoverAfterRestart(isLogIntact bool) {
	isProofValid := isLogIntact && !replica.log.Record.IsRecoveryUnfinished
	if !isProofValid || !replica.manager.config.IsStateComplete {
		replica.canSkipFencedStores = isProofValid
		replica.startRecovery()
	}
}

func (replica *replica) startRecovery() {
	if replica.manager.mayHaveForgotten() {
		replica.abstainUnder(replica.getDescriptor())
	}
}

// saveRecoveryState needs no sync. A recovery starts in the batch that loads or creates the replica,
// and the loss of its end only repeats it.
func (replica *replica) saveRecoveryState() {
	record, isUnfinished := replica.log.Record, replica.isAbstaining || len(replica.voterStatuses) > 0
	if isUnfinished {
		replica.manager.recoveringReplicas[replica] = struct{}{}
	} else {
		delete(replica.manager.recoveringReplicas, replica)
	}
	replica.log.SetRecoveryState(isUnfinished, record.MinVoteTerm, record.RecoveredIndex)
	requireSuccess(replica.log.Save(replica.manager.batch))
}

func (replica *replica) cancelRecovery() {
	replica.endAbstention()
	replica.recoveryState = recoveryState{}
	delete(replica.manager.recoveringReplicas, replica)
}

func (replica *replica) getLogPosition() logPosition {
	return logPosition{replica.log.Record.LastTerm, replica.log.Record.LastIndex}
}

// recoveryReport names the ranges whose replica cannot vote freely yet, and the stores that they wait for.
type recoveryReport struct{ rangeIDs, awaitedStoreIDs []uint64 }

func (manager *Manager) publishRecoveryReport() {
	var report recoveryReport
	awaited := map[uint64]struct{}{}
	for replica := range manager.recoveringReplicas {
		report.rangeIDs = append(report.rangeIDs, replica.rangeID)
		if !replica.isAbstaining {
			awaited[replica.voterStatuses[0].storeID] = struct{}{}
			continue
		}
		for _, member := range replica.newestDescriptor.Replicas {
			if replica.isStatusNeeded(member) {
				awaited[member.StoreId] = struct{}{}
			}
		}
	}
	slices.Sort(report.rangeIDs)
	report.awaitedStoreIDs = slices.Sorted(maps.Keys(awaited))
	manager.recoveryReport.Store(&report)
}

// abstainUnder starts to collect the statuses of descriptor's voters.
func (replica *replica) abstainUnder(descriptor *pb.RangeDescriptor) {
	replica.isAbstaining, replica.newestDescriptor, replica.recoveryStartTick = true, descriptor, replica.manager.tick
	replica.manager.recoveringCount.Add(1)
	replica.saveRecoveryState()
	replica.wakeUp()
	replica.requestAllStatuses()
}

func (replica *replica) endAbstention() {
	if replica.isAbstaining {
		replica.isAbstaining, replica.newestDescriptor = false, nil
		replica.manager.recoveringCount.Add(-1)
	}
}

func (replica *replica) deferUntilRecovered(message receivedMessage) {
	replica.deferredMessage = &message
}

func (replica *replica) tickRecovery() {
	if replica.isAbstaining {
		replica.finishRecoveryIfComplete()
	}
	// Statuses are refreshed while they forbid a vote, because an unsynced entry may have vanished.
	if (replica.isAbstaining || replica.leaderID == 0 && len(replica.voterStatuses) > 0 && replica.isLeaderDoubted) &&
		(replica.manager.tick+replica.rangeID)%probeIntervalTicks == 0 {
		replica.requestAllStatuses()
	}
}

func (replica *replica) isStatusNeeded(member *pb.Replica) bool {
	manager := replica.manager
	return member.ReplicaId != replica.replicaID && member.Role != roleLearner && !manager.isLossAccepted(member.StoreId) &&
		(!replica.canSkipFencedStores || !slices.Contains(manager.config.FencedStoreIDs, member.StoreId)) &&
		!slices.ContainsFunc(replica.voterStatuses, func(status voterStatus) bool { return status.replicaID == member.ReplicaId })
}

// findSilentVoter returns a voter whose status the abstaining replica still needs, or nil.
func (replica *replica) findSilentVoter() *pb.Replica {
	if index := slices.IndexFunc(replica.newestDescriptor.Replicas, replica.isStatusNeeded); index >= 0 {
		return replica.newestDescriptor.Replicas[index]
	}
	return nil
}

// warnOfLongAbstention logs at most one line per store and abstentionWarningTicks.
func (replica *replica) warnOfLongAbstention() {
	manager := replica.manager
	if manager.tick < max(replica.recoveryStartTick, manager.lastWarningTick)+abstentionWarningTicks {
		return
	}
	manager.lastWarningTick = manager.tick
	manager.config.Logger.Warn("restarted replicas cannot vote until they hear from a store; start it, or accept the loss of its disk with 'cluster remove-node'",
		slog.Int("replica_count", manager.GetRecoveringCount()), slog.Uint64("range_id", replica.rangeID),
		slog.Uint64("peer_store_id", replica.findSilentVoter().GetStoreId()))
}

func (replica *replica) finishRecoveryIfComplete() {
	if replica.findSilentVoter() != nil {
		replica.warnOfLongAbstention()
		return
	}
	descriptor := replica.newestDescriptor
	replica.endAbstention()
	recoveredIndex := replica.log.Record.RecoveredIndex
	for _, status := range replica.voterStatuses {
		replica.raiseTerm(status.term)
		recoveredIndex = max(recoveredIndex, status.position.index)
	}
	// A learner can hold an entry that every voter lost before syncing it. No quorum counted that
	// entry and the learner cannot campaign, so requiring it of a candidate would block every election.
	replica.voterStatuses = slices.DeleteFunc(replica.voterStatuses, func(status voterStatus) bool {
		return !isVoter(descriptor, status.replicaID)
	})
	replica.recoveredEpoch = descriptor.Epoch
	replica.log.SetRecoveryState(true, replica.log.Record.Term+1, recoveredIndex)
	if replica.dropSatisfiedStatuses(); len(replica.voterStatuses) > 0 {
		replica.wakeUpLater() // Only a leader can complete the log.
	}
	replica.markDirty()
	if message := replica.deferredMessage; message != nil {
		replica.deferredMessage = nil
		replica.manager.handleMessage(*message)
	}
}

// dropSatisfiedStatuses finishes the recovery once the replica's log is as recent as every reported one.
func (replica *replica) dropSatisfiedStatuses() {
	if replica.isAbstaining || !replica.log.Record.IsRecoveryUnfinished {
		return
	}
	replica.voterStatuses = slices.DeleteFunc(replica.voterStatuses, func(status voterStatus) bool {
		return !replica.getLogPosition().isBefore(status.position) || replica.manager.isLossAccepted(status.storeID)
	})
	if len(replica.voterStatuses) == 0 {
		replica.voterStatuses = nil
		replica.saveRecoveryState()
	}
}

// canVoteFor applies the restrictions that remain after abstention, to other candidates and to the replica itself.
func (replica *replica) canVoteFor(term uint64, candidate logPosition) bool {
	replica.dropSatisfiedStatuses()
	return term >= replica.log.Record.MinVoteTerm &&
		!slices.ContainsFunc(replica.voterStatuses, func(status voterStatus) bool { return candidate.isBefore(status.position) })
}

// rejectLeaderAfterLogLoss ends the term of a leader that counts entries which this replica has
// lost. Raft cannot lower a follower's match index within a term.
func (replica *replica) rejectLeaderAfterLogLoss(leaderTerm uint64) {
	replica.manager.config.Logger.Debug("replica has lost acknowledged entries", slog.Uint64("range_id", replica.rangeID))
	replica.raiseTerm(leaderTerm + 1)
	replica.forgetLeader()
}

func (replica *replica) requestStatus(storeID, replicaID uint64) {
	replica.sendMessage(storeID, replicaID, &pb.RaftMessage{
		Kind: kindStatusRequest, Context: replica.startKey, CommitIndex: replica.log.Record.CommitIndex,
	})
}

func (replica *replica) requestAllStatuses() {
	descriptor := replica.getDescriptor()
	if replica.isAbstaining {
		descriptor = replica.newestDescriptor
	}
	for _, member := range descriptor.Replicas {
		if member.StoreId != replica.manager.config.StoreID && replica.manager.isStoreAlive(member.StoreId) {
			replica.requestStatus(member.StoreId, member.ReplicaId)
		}
	}
}

// locateGroup asks the stores that meta's directory names, in case all known members have moved.
func (replica *replica) locateGroup() {
	manager := replica.manager
	// In an outage that leaves many ranges without a quorum, only every tenth attempt reaches meta.
	hasQuorum := !replica.isAbstaining || replica.newestDescriptor.HasQuorum(func(member *pb.Replica) bool {
		return manager.isStoreAlive(member.StoreId) || manager.isLossAccepted(member.StoreId)
	})
	if manager.config.LocateStores == nil || !hasQuorum && replica.silentTicks/locateIntervalTicks%10 != 1 {
		return
	}
	manager.tasks.Go(func() {
		ctx, cancel := manager.withTickTimeout(manager.lifetime, requestTimeoutTicks)
		defer cancel()
		storeIDs := manager.config.LocateStores(ctx, replica.startKey)
		manager.events.postEvents(func() {
			for _, storeID := range storeIDs {
				if replica.isActive() && storeID != manager.config.StoreID {
					replica.requestStatus(storeID, 0)
				}
			}
		})
	})
}

func (manager *Manager) auditNextReplica() {
	if manager.tick%auditIntervalTicks != 0 {
		return
	}
	next, _ := manager.replicasByKey.Min()
	manager.replicasByKey.AscendGreaterOrEqual(&replica{startKey: append(slices.Clip(manager.auditKey), 0)}, func(candidate *replica) bool {
		next = candidate
		return false
	})
	if next == nil {
		return
	}
	manager.auditKey = next.startKey
	manager.reports.addReplica(next, true)
	switch {
	case next.isLeader.Load():
		next.wakeUpLater()
	case next.leaderID != 0:
		next.suspectLeader()
	default:
		next.requestAllStatuses()
	}
}

func (replica *replica) handleStatusRequest(request receivedMessage) {
	replica.processRaftOutput()
	record := replica.log.Record
	status := &pb.ReplicaStatus{
		Range: replica.getDescriptor(), IsLeader: replica.isLeader.Load(), MatchIndex: replica.getMatchIndex(request.FromReplicaId),
		AppliedIndex: replica.applied.index, AppliedTerm: replica.applied.term,
	}
	if status.IsLeader && request.CommitIndex < record.CommitIndex {
		replica.wakeUpLater()
	}
	replica.manager.sendReply(request, &pb.RaftMessage{
		Kind: kindStatusResponse, Term: record.Term, LogTerm: record.LastTerm, Index: record.LastIndex,
		Status: status, RequesterSessionId: request.sessionID,
	})
}

// describeMissingReplica returns the status of an addressee that is not on this store. One that has
// never existed here has an empty log.
func (manager *Manager) describeMissingReplica(message receivedMessage) *pb.ReplicaStatus {
	if other := manager.replicas[message.RangeId]; other != nil {
		return &pb.ReplicaStatus{Range: other.getDescriptor(), IsDestroyed: message.ToReplicaId < other.replicaID}
	}
	if _, isInstalling := manager.installs[message.RangeId]; isInstalling {
		return &pb.ReplicaStatus{}
	}
	tombstone := manager.readTombstone(message.RangeId)
	status := &pb.ReplicaStatus{Range: tombstone.GetSuccessor(), IsDestroyed: message.ToReplicaId < tombstone.GetMinReplicaId()}
	if message.Kind == kindStatusRequest {
		if holder := manager.findReplicaByKey(message.Context); holder != nil && holder.getDescriptor().Epoch > status.Range.GetEpoch() {
			status.Range = holder.getDescriptor()
		}
	}
	return status
}

func (replica *replica) handleStatusResponse(message receivedMessage) {
	status := message.Status
	if replica.isObsolete(status.GetRange()) {
		replica.collectAsGarbage(status.Range)
		return
	}
	if replica.isAbstaining && status.GetRange().GetRangeId() == replica.rangeID && status.Range.Epoch > replica.newestDescriptor.Epoch {
		replica.newestDescriptor = status.Range
		replica.requestAllStatuses()
	}
	if message.RequesterSessionId != replica.manager.sessionID || message.FromReplicaId == 0 {
		return
	}
	replica.processRaftOutput()
	record := replica.log.Record
	isCurrentLeader := status.IsLeader && message.Term >= record.Term
	// A log that ends in an earlier term may differ from the leader's below the match index.
	if isCurrentLeader && replica.isAbstaining && status.MatchIndex > 0 &&
		(status.MatchIndex > record.LastIndex || record.LastTerm != message.Term && status.MatchIndex > record.CommitIndex) {
		replica.rejectLeaderAfterLogLoss(message.Term)
	} else if isCurrentLeader && !replica.isLeader.Load() {
		replica.raiseTerm(message.Term)
		replica.lastSender.replicaID, replica.lastSender.storeID = message.FromReplicaId, message.sender.storeID
		replica.recordLeader(message.FromReplicaId, message.sender.storeID)
	} else if message.FromReplicaId == replica.leaderID && !replica.isLeader.Load() {
		replica.forgetLeader()
	} else if replica.leaderID == 0 && message.Term == 0 {
		replica.wakeUpLater() // A member has no replica, so the group needs a leader even without requests.
	}
	if replica.leaderID == 0 && status.Range.GetRangeId() == replica.rangeID {
		replica.adoptCommitIndex(status)
		replica.repeatRecoveryIfVoterLeft(status.Range)
	}
	replica.recordVoterStatus(message)
}

// adoptCommitIndex lets a learner apply its promotion without a leader. The voters may be waiting
// for it to campaign, because its log is the longest.
func (replica *replica) adoptCommitIndex(status *pb.ReplicaStatus) {
	record := replica.log.Record
	if findMember(replica.getDescriptor(), replica.replicaID).GetRole() != roleLearner || status.AppliedIndex <= record.CommitIndex ||
		replica.isBusy || len(replica.syncWaiters) > 0 || replica.isDamaged() {
		return
	}
	hasEntry, err := replica.log.HasEntry(status.AppliedIndex, status.AppliedTerm)
	if requireSuccess(err); hasEntry {
		replica.forceCommitIndex(status.AppliedIndex)
	}
}

// forceCommitIndex requires an idle replica with a synced log. Raft takes a commit index only from
// a leader or from storage, so the node is loaded again.
func (replica *replica) forceCommitIndex(index uint64) {
	replica.unloadNode()
	replica.log.SetHardState(replica.log.Record.Term, replica.log.Record.Vote, index)
	replica.loadNode()
	replica.suspectLeader()
}

// repeatRecoveryIfVoterLeft abstains again, under a newer descriptor, if the replica still requires
// the log of a member that can no longer campaign.
func (replica *replica) repeatRecoveryIfVoterLeft(descriptor *pb.RangeDescriptor) {
	if !replica.isAbstaining && descriptor.Epoch > replica.recoveredEpoch && slices.ContainsFunc(replica.voterStatuses, func(status voterStatus) bool {
		return !isVoter(descriptor, status.replicaID)
	}) {
		replica.abstainUnder(descriptor)
	}
}

func isVoter(descriptor *pb.RangeDescriptor, replicaID uint64) bool {
	member := findMember(descriptor, replicaID)
	return member != nil && member.Role != roleLearner
}

func (replica *replica) recordVoterStatus(message receivedMessage) {
	status := message.Status
	if !status.IsDestroyed {
		reported := voterStatus{message.FromReplicaId, message.sender.storeID, message.Term, logPosition{message.LogTerm, message.Index}}
		position := slices.IndexFunc(replica.voterStatuses, func(known voterStatus) bool { return known.replicaID == reported.replicaID })
		if position >= 0 {
			replica.voterStatuses[position] = reported
		} else if replica.isAbstaining {
			replica.voterStatuses = append(replica.voterStatuses, reported)
		}
	}
	if replica.isAbstaining {
		replica.finishRecoveryIfComplete()
	}
}

// isObsolete reports whether an applied descriptor proves that the replica was removed from its
// range, or that its range was merged into another.
func (replica *replica) isObsolete(evidence *pb.RangeDescriptor) bool {
	if evidence.GetEpoch() <= replica.getDescriptor().Epoch {
		return false
	}
	if evidence.RangeId == replica.rangeID {
		return isRemoved(evidence, replica.replicaID)
	}
	return evidence.Span.ContainsKey(replica.startKey)
}

// isNeededByMerge reports whether the replica is frozen and its left neighbour on this store has
// yet to apply the merge. Without it, that neighbour would need a snapshot.
func (replica *replica) isNeededByMerge() bool {
	left := replica.manager.findLeftNeighbour(replica.startKey)
	return replica.applied.freeze != nil && left != nil && left.getDescriptor().Epoch <= replica.applied.freeze.LeftEpoch
}

func (replica *replica) collectAsGarbage(evidence *pb.RangeDescriptor) {
	replica.runWhenIdle(func() {
		if replica.isDestroyed || !replica.isObsolete(evidence) {
			return
		}
		if replica.isNeededByMerge() {
			replica.manager.findLeftNeighbour(replica.startKey).suspectLeader()
			return
		}
		replica.destroy(evidence)
	})
}
