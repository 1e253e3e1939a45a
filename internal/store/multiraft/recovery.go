package multiraft

// Without a proof, a restarted store cannot tell its own disk from a recent copy. Each of its
// replicas may then have forgotten a vote or an acknowledged entry, and is recovering until it has
// learned the term and the last log position of every other voter. A silent voter may hold the last
// copy of such an entry, so no timeout ends the wait: only an operator who accepts the loss of its store.

import (
	"log/slog"
	"maps"
	"slices"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
)

const (
	recoveryWarningTicks = 100
	// noSignOfLossID is no store's id. It is listed like a fenced store, for as long as no restart has found a sign of a lost write.
	noSignOfLossID = 0
)

// RestartProof states what a store's disk has provably not forgotten. The zero value proves nothing.
type RestartProof struct {
	// IsHistoryComplete means that the store has never forgotten anything, not even a whole replica.
	IsHistoryComplete bool
	// IsStateComplete means that the disk holds every vote and acknowledged entry of the previous process.
	IsStateComplete bool
	// HasNoSignOfLoss means that the disk is neither damaged nor known to be old. IsConfirmed means that
	// an operator has also stated that it is no copy. That covers the earlier restarts without a sign of loss too.
	HasNoSignOfLoss, IsConfirmed bool
	// HasNeverShownLoss is HasNoSignOfLoss for every start of the disk.
	HasNeverShownLoss bool
	// FencedStoreIDs lists the peers to which the previous process has sent nothing that the disk lacks.
	FencedStoreIDs []uint64
	// MinFenceVersions holds, per peer, the version since which it had kept all its fences when this process registered.
	MinFenceVersions []*pb.FenceVersion
}

// LogPosition is the last entry of a log.
type LogPosition struct{ Term, Index uint64 }

// IsBefore reports whether Raft considers other the more recent log.
func (position LogPosition) IsBefore(other LogPosition) bool {
	return position.Term < other.Term || position.Term == other.Term && position.Index < other.Index
}

// voterStatus is what a voter has reported since this replica began to recover.
type voterStatus struct {
	replicaID, storeID, term uint64
	position                 LogPosition
	// isRelayed marks a fenced status, which is older than the recovery.
	isRelayed bool
}

// recovery keeps a replica from contradicting a vote or an acknowledgement that it has forgotten.
type recovery struct {
	replica *Replica
	// isRecovering makes the replica ignore Raft's messages. Even an append from a leader is
	// unsafe, since the replica may have voted for that leader's successor.
	isRecovering bool
	// fencedStoreIDs were fenced at every restart that can have made the replica forget something.
	fencedStoreIDs []uint64
	startTick      uint64
	// newestDescriptor names the voters whose status the recovering replica needs.
	newestDescriptor *pb.RangeDescriptor
	// voterStatuses is kept until the replica's own log is as recent as all of them.
	voterStatuses []voterStatus
	// deferredMessage is the last message ignored while recovering.
	deferredMessage *receivedMessage
	// recoveredEpoch is that of the descriptor whose voters voterStatuses describes.
	recoveredEpoch       uint64
	lastFencedStatusTick uint64
}

func (core *Core) mayHaveForgotten() bool {
	return !core.config.Proof.IsHistoryComplete && !faults.IsDisabled(faults.OldDiskCheck)
}

// recoverAfterRestart applies the store's proofs. They cover only the previous process, so a recovery
// that it left unfinished keeps at most the fences that it had.
func (recovery *recovery) recoverAfterRestart(isLogIntact bool) {
	record, proof := recovery.replica.log.Record, recovery.replica.core.config.Proof
	if proof.HasNoSignOfLoss {
		proof.FencedStoreIDs = append(slices.Clip(proof.FencedStoreIDs), noSignOfLossID)
	}
	switch {
	case !isLogIntact && !faults.IsDisabled(faults.LogDamageCheck):
	case record.IsRecoveryUnfinished && proof.IsConfirmed && (slices.Contains(record.FencedStoreIds, noSignOfLossID) || faults.IsDisabled(faults.EarlierSignOfLoss)):
		recovery.saveRecoveryState()
		return
	case record.IsRecoveryUnfinished:
		recovery.fencedStoreIDs = slices.DeleteFunc(slices.Clone(record.FencedStoreIds), func(storeID uint64) bool {
			return !proof.IsStateComplete && !slices.Contains(proof.FencedStoreIDs, storeID)
		})
	case proof.IsStateComplete:
		return
	default:
		recovery.fencedStoreIDs = proof.FencedStoreIDs
	}
	if core := recovery.replica.core; proof.IsConfirmed || record.IsRecoveryUnfinished || core.mayHaveForgotten() {
		// Only this replica's log may show the loss.
		core.config.Proof.IsHistoryComplete = false
		core.config.Proof.HasNeverShownLoss = proof.HasNeverShownLoss && slices.Contains(recovery.fencedStoreIDs, noSignOfLossID)
	}
	recovery.startRecovery()
}

func (recovery *recovery) startRecovery() {
	core := recovery.replica.core
	if !core.mayHaveForgotten() {
		return
	}
	if core.config.Proof.HasNeverShownLoss && !slices.Contains(recovery.fencedStoreIDs, noSignOfLossID) {
		recovery.fencedStoreIDs = append(slices.Clip(recovery.fencedStoreIDs), noSignOfLossID)
	}
	recovery.collectStatusesUnder(recovery.replica.getDescriptor())
}

// collectStatusesUnder starts to collect the statuses of descriptor's voters.
func (recovery *recovery) collectStatusesUnder(descriptor *pb.RangeDescriptor) {
	replica := recovery.replica
	recovery.isRecovering, recovery.newestDescriptor, recovery.startTick = true, descriptor, replica.core.tick
	replica.core.Status.RecoveringCount.Add(1)
	recovery.saveRecoveryState()
	replica.unquiesce()
	replica.requestAllStatuses()
}

func (recovery *recovery) stopCollectingStatuses() {
	if recovery.isRecovering {
		recovery.isRecovering, recovery.newestDescriptor = false, nil
		recovery.replica.core.Status.RecoveringCount.Add(-1)
	}
}

func (recovery *recovery) cancelRecovery() {
	recovery.stopCollectingStatuses()
	recovery.voterStatuses, recovery.deferredMessage = nil, nil
	delete(recovery.replica.core.recoveringReplicas, recovery.replica)
}

// saveRecoveryState needs no sync. A recovery starts in the batch that loads or creates the replica,
// and the loss of its end only repeats it.
func (recovery *recovery) saveRecoveryState() {
	replica := recovery.replica
	record, isUnfinished := replica.log.Record, recovery.isRecovering || len(recovery.voterStatuses) > 0
	if isUnfinished {
		replica.core.recoveringReplicas[replica] = struct{}{}
	} else {
		delete(replica.core.recoveringReplicas, replica)
	}
	replica.log.SetRecoveryState(isUnfinished, record.MinVoteTerm, record.RecoveredIndex, recovery.fencedStoreIDs)
	requireSuccess(replica.log.Save(replica.core.storage))
}

func (recovery *recovery) deferUntilRecovered(message receivedMessage) {
	recovery.deferredMessage = &message
}

func (recovery *recovery) tickRecovery() {
	replica := recovery.replica
	if recovery.isRecovering {
		recovery.finishRecoveryIfComplete()
	}
	// Statuses are refreshed while they forbid a vote, because an unsynced entry may have vanished.
	if (recovery.isRecovering || replica.election.leaderID == 0 && len(recovery.voterStatuses) > 0 && replica.election.isLeaderSuspected) &&
		(replica.core.tick+replica.RangeID)%probeIntervalTicks == 0 {
		replica.requestAllStatuses()
	}
}

func (recovery *recovery) isStatusNeeded(member *pb.Replica) bool {
	switch {
	case member.Role == membership.Learner || !recovery.isOtherSurvivor(member):
		return false
	case recovery.isFenced(member) && !slices.ContainsFunc(recovery.voterStatuses, func(status voterStatus) bool {
		return status.replicaID == member.ReplicaId && !status.isRelayed
	}):
		return slices.ContainsFunc(recovery.newestDescriptor.Replicas, recovery.mayLearnerBeAhead)
	default:
		return !recovery.hasStatus(member)
	}
}

func (recovery *recovery) isOtherSurvivor(member *pb.Replica) bool {
	return member.ReplicaId != recovery.replica.ReplicaID && !recovery.replica.core.peers.isStoreLossAccepted(member.StoreId)
}

// isFenced reports whether either store's fence shows that member has received nothing that the replica must ask it about.
func (recovery *recovery) isFenced(member *pb.Replica) bool {
	return slices.Contains(recovery.fencedStoreIDs, member.StoreId) ||
		slices.ContainsFunc(recovery.voterStatuses, func(status voterStatus) bool { return status.replicaID == member.ReplicaId && status.isRelayed })
}

// mayLearnerBeAhead reports whether member is a learner that may have entries which no known log of a voter
// has. Before its demotion, or after a promotion that is unknown here, it may have committed them with
// this replica and a fenced voter. A fence then does not replace that voter's answer.
func (recovery *recovery) mayLearnerBeAhead(member *pb.Replica) bool {
	if member.Role != membership.Learner || !recovery.isOtherSurvivor(member) || recovery.isFenced(member) {
		return false
	}
	index := slices.IndexFunc(recovery.voterStatuses, func(status voterStatus) bool { return status.replicaID == member.ReplicaId })
	if index < 0 {
		return true
	}
	position := recovery.voterStatuses[index].position
	return recovery.replica.getLogPosition().IsBefore(position) && !slices.ContainsFunc(recovery.voterStatuses, func(status voterStatus) bool {
		return membership.IsVoter(recovery.newestDescriptor, status.replicaID) && !status.position.IsBefore(position)
	})
}

func (recovery *recovery) hasStatus(member *pb.Replica) bool {
	return slices.ContainsFunc(recovery.voterStatuses, func(status voterStatus) bool { return status.replicaID == member.ReplicaId })
}

// findSilentVoter returns a voter whose status the recovering replica still needs, or nil.
func (recovery *recovery) findSilentVoter() *pb.Replica {
	if index := slices.IndexFunc(recovery.newestDescriptor.Replicas, recovery.isStatusNeeded); index >= 0 {
		return recovery.newestDescriptor.Replicas[index]
	}
	return nil
}

// warnOfLongRecovery logs at most one line per store and recoveryWarningTicks.
func (recovery *recovery) warnOfLongRecovery() {
	core := recovery.replica.core
	if core.tick < max(recovery.startTick, core.lastWarningTick)+recoveryWarningTicks {
		return
	}
	core.lastWarningTick = core.tick
	core.config.Logger.Warn("restarted replicas cannot vote until they hear from a store; start it, or accept the loss of its disk with 'cluster remove-node'",
		slog.Int64("replica_count", core.Status.RecoveringCount.Load()), slog.Uint64("range_id", recovery.replica.RangeID),
		slog.Uint64("peer_store_id", recovery.findSilentVoter().GetStoreId()))
}

func (recovery *recovery) recordVoterStatus(message receivedMessage) {
	status := message.Status
	if !status.IsDestroyed {
		reported := voterStatus{message.FromReplicaId, message.sender.storeID, message.Term, LogPosition{message.LogTerm, message.Index}, false}
		position := slices.IndexFunc(recovery.voterStatuses, func(known voterStatus) bool { return known.replicaID == reported.replicaID })
		switch {
		case position >= 0 && !recovery.isRecovering && reported.position.IsBefore(recovery.voterStatuses[position].position):
			// The lost entries may have been the reason to discard a learner's status.
			recovery.voterStatuses = nil
			recovery.collectStatusesUnder(recovery.replica.getDescriptor())
		case position >= 0:
			recovery.voterStatuses[position] = reported
		case recovery.isRecovering:
			recovery.voterStatuses = append(recovery.voterStatuses, reported)
		}
	}
	if recovery.isRecovering {
		recovery.recordFencedStatuses(status.FencedStatuses)
		recovery.finishRecoveryIfComplete()
	}
}

func (recovery *recovery) finishRecoveryIfComplete() {
	replica := recovery.replica
	if recovery.findSilentVoter() != nil {
		recovery.warnOfLongRecovery()
		return
	}
	descriptor := recovery.newestDescriptor
	recovery.stopCollectingStatuses()
	recoveredIndex := replica.log.Record.RecoveredIndex
	for _, status := range recovery.voterStatuses {
		replica.raiseTerm(status.term)
		recoveredIndex = max(recoveredIndex, status.position.Index)
	}
	// A learner can hold an entry that every voter lost before syncing it. No quorum counted that
	// entry and the learner cannot campaign, so requiring it of a candidate would block every election.
	recovery.voterStatuses = slices.DeleteFunc(recovery.voterStatuses, func(status voterStatus) bool {
		return !membership.IsVoter(descriptor, status.replicaID)
	})
	recovery.recoveredEpoch = descriptor.Epoch
	replica.log.SetRecoveryState(true, replica.log.Record.Term+1, recoveredIndex, recovery.fencedStoreIDs)
	if recovery.dropSatisfiedStatuses(); len(recovery.voterStatuses) > 0 {
		replica.unquiesceLater() // Only a leader can complete the log.
	}
	replica.markDirty()
	if message := recovery.deferredMessage; message != nil {
		recovery.deferredMessage = nil
		replica.core.handleMessage(*message)
	}
}

// dropSatisfiedStatuses finishes the recovery once the replica's log is as recent as every reported one.
func (recovery *recovery) dropSatisfiedStatuses() {
	replica := recovery.replica
	if recovery.isRecovering || !replica.log.Record.IsRecoveryUnfinished {
		return
	}
	recovery.voterStatuses = slices.DeleteFunc(recovery.voterStatuses, func(status voterStatus) bool {
		return !replica.getLogPosition().IsBefore(status.position) || replica.core.peers.isStoreLossAccepted(status.storeID)
	})
	if len(recovery.voterStatuses) == 0 {
		recovery.voterStatuses = nil
		recovery.saveRecoveryState()
	}
}

// canVoteFor applies the restrictions that remain once all statuses have arrived, to other candidates and to the replica itself.
func (recovery *recovery) canVoteFor(term uint64, candidate LogPosition) bool {
	recovery.dropSatisfiedStatuses()
	return term >= recovery.replica.log.Record.MinVoteTerm &&
		!slices.ContainsFunc(recovery.voterStatuses, func(status voterStatus) bool { return candidate.IsBefore(status.position) })
}

// rejectLeaderAfterLogLoss ends the term of a leader that counts entries which this replica has
// lost. Raft cannot lower a follower's match index within a term.
func (recovery *recovery) rejectLeaderAfterLogLoss(leaderTerm uint64) {
	replica := recovery.replica
	replica.core.config.Logger.Debug("replica has lost acknowledged entries", slog.Uint64("range_id", replica.RangeID))
	replica.raiseTerm(leaderTerm + 1)
	replica.election.forgetLeader()
}

// adoptCommitIndex applies a membership change without a leader, since the election may depend on it. The
// voters may be waiting for a promoted learner with the longest log, or for the vote of a demoted voter with it.
func (recovery *recovery) adoptCommitIndex(status *pb.ReplicaStatus) {
	replica := recovery.replica
	record := replica.log.Record
	descriptor := replica.getDescriptor()
	if membership.IsVoter(descriptor, replica.ReplicaID) && status.Range.Epoch <= descriptor.Epoch || status.AppliedIndex <= record.CommitIndex ||
		replica.applier.isBusy || len(replica.syncWaiters) > 0 || replica.snapshots.isDamaged() {
		return
	}
	hasEntry, err := replica.log.HasEntry(status.AppliedIndex, status.AppliedTerm)
	if requireSuccess(err); hasEntry {
		replica.forceCommitIndex(status.AppliedIndex)
	}
}

// repeatRecoveryIfVoterLeft recovers again, under a newer descriptor, if the replica still requires
// the log of a member that can no longer campaign.
func (recovery *recovery) repeatRecoveryIfVoterLeft(descriptor *pb.RangeDescriptor) {
	if !recovery.isRecovering && descriptor.Epoch > recovery.recoveredEpoch && slices.ContainsFunc(recovery.voterStatuses, func(status voterStatus) bool {
		return !membership.IsVoter(descriptor, status.replicaID)
	}) {
		recovery.collectStatusesUnder(descriptor)
	}
}

// RecoveryReport names the ranges whose replica cannot vote freely yet, the stores that they wait for,
// all stores that do not answer, and the voters that wait for a snapshot from this store.
type RecoveryReport struct {
	RangeIDs, AwaitedStoreIDs, UnreachableStoreIDs []uint64
	LaggingVoters                                  []*pb.LaggingVoter
	// ApplyLagRangeIDs is pb.StoreStatistics.ApplyLagRangeIds.
	ApplyLagRangeIDs []uint64
}

func (core *Core) publishRecoveryReport() {
	report := RecoveryReport{LaggingVoters: core.collectLaggingVoters(), ApplyLagRangeIDs: core.listApplyLagRangeIDs()}
	awaited := map[uint64]struct{}{}
	for replica := range core.recoveringReplicas {
		report.RangeIDs = append(report.RangeIDs, replica.RangeID)
		if !replica.recovery.isRecovering {
			awaited[replica.recovery.voterStatuses[0].storeID] = struct{}{}
			continue
		}
		for _, member := range replica.recovery.newestDescriptor.Replicas {
			if replica.recovery.isStatusNeeded(member) {
				awaited[member.StoreId] = struct{}{}
			}
		}
	}
	for _, target := range core.peers.all {
		if target.isDead && !target.isLossAccepted {
			report.UnreachableStoreIDs = append(report.UnreachableStoreIDs, target.storeID)
		}
	}
	slices.Sort(report.RangeIDs)
	report.AwaitedStoreIDs = slices.Sorted(maps.Keys(awaited))
	core.Status.RecoveryReport.Store(&report)
	recoveringReplicaGauge.Set(float64(core.Status.RecoveringCount.Load()))
}
