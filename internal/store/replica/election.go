package replica

// This file replaces Raft's clock, which would have to tick on every replica. A replica ticks only
// while it is awake: a leader until its live followers have everything, a follower while it needs
// a leader and has not heard from one. A group without requests may stay without a leader.

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"rangefill/internal/rpc/pb"
)

const (
	heartbeatIntervalTicks = 2
	// leaderTimeoutTicks is the silence after which a follower gives up a leader on a live store.
	leaderTimeoutTicks = 30
	// quorumTimeoutTicks is the silence of a quorum after which an awake leader steps down.
	quorumTimeoutTicks = 30
	// The pause after a campaign doubles from minCampaignTicks up to maxCampaignTicks, with jitter.
	minCampaignTicks = 2
	maxCampaignTicks = 12
	// transferTimeoutTicks bounds the time for which a leader transfer blocks proposals.
	transferTimeoutTicks = 10
	// maxDeferredWakesPerTick paces the work that a store's failure or return causes in idle groups,
	// so that groups with requests do not wait behind it.
	maxDeferredWakesPerTick = 150
	// abandonedMoveTicks is the time after which a leader finishes or undoes a move that nobody drives.
	abandonedMoveTicks = 30
)

type electionState struct {
	// leaderID is the leader that this replica believes in. 0 = none.
	leaderID uint64
	// silentTicks counts a follower's ticks since it heard from a leader, and a leader's since it woke.
	silentTicks int
	// isLeaderDoubted keeps a follower awake until it hears from a leader.
	isLeaderDoubted  bool
	campaignCount    int
	nextCampaignTick uint64
	// idleCampaignTick further delays a campaign for which no request waits.
	idleCampaignTick uint64
	// transferEndTick is 0 unless this leader is handing over.
	transferEndTick uint64
	// termStartIndex is the first index of this leader's term.
	termStartIndex uint64
	// pendingMembershipIndex is the index that this leader must apply before it changes the membership.
	pendingMembershipIndex uint64
	// quiescedIndex is the commit index of the last quiescence announcement.
	quiescedIndex uint64
	isQuiescing   bool
	// Appends without entries are sent only while isProbingFollower or until eagerCommitEndTick.
	isProbingFollower  bool
	eagerCommitEndTick uint64
	lastProbeTick      uint64
	abandonedTicks     int
}

func (replica *replica) wakeUp() {
	if !replica.isAwake && !replica.isDestroyed {
		replica.isAwake, replica.silentTicks = true, 0
		replica.manager.awakeReplicas[replica] = struct{}{}
	}
}

// wakeUpLater makes a leader check its followers, and a follower its leader, when the store has time.
func (replica *replica) wakeUpLater() {
	if !replica.isWakeDeferred {
		replica.isWakeDeferred = true
		replica.manager.deferredWakes = append(replica.manager.deferredWakes, replica)
	}
}

func (manager *Manager) wakeDeferredReplicas() {
	wakeCount := min(len(manager.deferredWakes), maxDeferredWakesPerTick)
	for _, replica := range manager.deferredWakes[:wakeCount] {
		replica.isWakeDeferred = false
		if replica.isLeader.Load() {
			// The announcement is repeated even to followers that were up to date, because a
			// restored disk may have lost the replica.
			replica.quiescedIndex = 0
			replica.wakeUp()
		} else if replica.leaderID == 0 && !replica.isLeaderDoubted {
			replica.forgetLeader()
		}
	}
	manager.deferredWakes = slices.Delete(manager.deferredWakes, 0, wakeCount)
}

func (replica *replica) fallAsleep() {
	replica.isAwake = false
	delete(replica.manager.awakeReplicas, replica)
}

// sendCommitsEagerly makes followers apply without waiting for a tick, for a caller that waits for them.
func (replica *replica) sendCommitsEagerly() {
	replica.eagerCommitEndTick = replica.manager.tick + 2
	replica.wakeUp()
}

func (replica *replica) handleRoleChange(state *raft.SoftState) {
	wasLeader, isLeader := replica.role == raft.StateLeader, state.RaftState == raft.StateLeader
	replica.role = state.RaftState
	replica.coalescingState = coalescingState{}
	if state.Lead == raft.None {
		replica.leaderID = 0
	} else {
		replica.recordLeader(state.Lead, replica.findStoreID(state.Lead))
	}
	if state.RaftState == raft.StateCandidate {
		// A real vote needs two syncs, so it gets more time than a pre-vote.
		replica.postponeCampaign(2)
		replica.suspectLeader()
	}
	if wasLeader == isLeader {
		return
	}
	replica.isLeader.Store(isLeader)
	replica.transferEndTick, replica.silentTicks, replica.abandonedTicks = 0, 0, 0
	if isLeader {
		replica.manager.leaderCount.Add(1)
		replica.termStartIndex, replica.pendingMembershipIndex = replica.log.Record.LastIndex, replica.log.Record.LastIndex
		replica.manager.reports.addReplica(replica, true)
		electionCounter.Inc()
		replica.wakeUp()
	} else {
		replica.manager.leaderCount.Add(-1)
		if replica.leaderID == 0 {
			replica.postponeCampaign(2)
			replica.suspectLeader()
		}
	}
}

// recordLeader records a sign of life from a leader.
func (replica *replica) recordLeader(leaderID, storeID uint64) {
	if replica.leaderID != leaderID {
		replica.leaderID = leaderID
		replica.leaderStoreHint.Store(storeID)
		replica.restartReads()
	}
	replica.silentTicks, replica.campaignCount, replica.nextCampaignTick, replica.isLeaderDoubted = 0, 0, 0, false
}

// suspectLeader makes a follower check at its next tick that the group has a leader.
func (replica *replica) suspectLeader() {
	replica.isLeaderDoubted = !replica.isLeader.Load()
	replica.wakeUp()
}

// forgetLeader schedules a campaign. The survivors of a failure start at different ticks.
func (replica *replica) forgetLeader() {
	replica.leaderID = 0
	replica.suspectLeader()
	members := replica.getDescriptor().Replicas
	var rank uint64
	for offset := range uint64(len(members)) {
		member := members[(replica.rangeID+offset)%uint64(len(members))]
		if member.ReplicaId == replica.replicaID {
			break
		}
		if member.Role != roleLearner && replica.manager.isStoreAlive(member.StoreId) {
			rank++
		}
	}
	replica.idleCampaignTick = replica.manager.tick + rank*2*minCampaignTicks
}

func (replica *replica) postponeCampaign(factor int) {
	pauseTicks := factor * min(minCampaignTicks<<min(replica.campaignCount/2, 8), maxCampaignTicks)
	replica.nextCampaignTick = replica.manager.tick + uint64(pauseTicks+rand.IntN(pauseTicks+1))
}

func (replica *replica) canCampaign() bool {
	record := replica.log.Record
	return isVoter(replica.getDescriptor(), replica.replicaID) && !replica.manager.isStopping && !replica.isApplyBlocked &&
		!replica.isAbstaining && replica.canVoteFor(record.Term+1, logPosition{record.LastTerm, record.LastIndex})
}

// campaignIfDue starts a pre-vote if the replica knows no leader and has not just tried. A replica
// that may not campaign wakes the other members, which could otherwise stay idle for ever.
func (replica *replica) campaignIfDue() {
	if replica.leaderID != 0 || replica.manager.tick < replica.nextCampaignTick || replica.isAbstaining {
		return
	}
	replica.postponeCampaign(1)
	replica.campaignCount++
	replica.suspectLeader()
	if replica.canCampaign() {
		_ = replica.loadNode().Campaign()
		return
	}
	for _, member := range replica.getDescriptor().Replicas {
		if member.ReplicaId != replica.replicaID {
			replica.sendMessage(member.StoreId, member.ReplicaId, &pb.RaftMessage{Kind: kindLeaderRequest})
		}
	}
}

// admitVoteRequest reports whether Raft may decide on a vote or a pre-vote.
func (replica *replica) admitVoteRequest(message receivedMessage) bool {
	replica.processRaftOutput()
	record := replica.log.Record
	isPreVote := message.getRaftType() == raftpb.MsgPreVote
	if isPreVote && replica.leaderID != 0 && replica.leaderID != message.FromReplicaId {
		// A working leader is not disturbed. The candidate learns of it, or a follower checks on it.
		if replica.isLeader.Load() {
			replica.handleStatusRequest(message)
		} else {
			replica.suspectLeader()
			replica.requestStatus(replica.findStoreID(replica.leaderID), replica.leaderID)
		}
		return false
	}
	candidate, own := logPosition{message.LogTerm, message.Index}, logPosition{record.LastTerm, record.LastIndex}
	if !replica.canVoteFor(message.Term, candidate) {
		responseType := raftpb.MsgVoteResp
		if isPreVote {
			responseType = raftpb.MsgPreVoteResp
		}
		replica.manager.sendReply(message, &pb.RaftMessage{RaftType: int32(responseType), Term: record.Term, IsRejection: true})
		replica.suspectLeader()
		return false
	}
	if isPreVote && replica.role == raft.StatePreCandidate && replica.campaignCount == 1 &&
		candidate == own && message.Term == record.Term+1 && message.FromReplicaId > replica.replicaID {
		return false // Of two simultaneous first campaigns, only one may pass, or the vote splits.
	}
	if message.Term <= record.Term {
		return true
	}
	replica.leaderID = 0
	replica.suspectLeader()
	if !candidate.isBefore(own) {
		if isPreVote {
			replica.nextCampaignTick = max(replica.nextCampaignTick, replica.manager.tick+minCampaignTicks)
		} else {
			replica.postponeCampaign(2)
		}
	}
	return true
}

// hasUnfinishedChange reports whether the range needs a leader even without requests.
func (replica *replica) hasUnfinishedChange() bool {
	return replica.applied.merge != nil || replica.applied.freeze != nil || isMoving(replica.getDescriptor()) || replica.isDamaged()
}

func (replica *replica) handleTick() {
	if !replica.isActive() {
		return
	}
	replica.processRaftOutput()
	replica.markDirty()
	replica.silentTicks++
	replica.isApplyDue = true
	replica.expireRequests()
	replica.cancelSnapshotsToDeadStores()
	replica.tickRepair()
	if replica.isLeader.Load() {
		replica.tickLeader()
	} else {
		replica.tickFollower()
	}
}

func (replica *replica) tickFollower() {
	replica.tickRecovery()
	if !replica.isAbstaining && !replica.isLeaderDoubted && !replica.hasRequests() &&
		!replica.hasUnfinishedChange() && !replica.isApplyBlocked && len(replica.snapshots) == 0 {
		replica.fallAsleep()
		return
	}
	if replica.leaderID != 0 &&
		(replica.silentTicks > leaderTimeoutTicks || !replica.manager.isStoreAlive(replica.findStoreID(replica.leaderID))) {
		replica.forgetLeader()
	}
	if replica.leaderID != 0 {
		if replica.silentTicks%probeIntervalTicks == 2 {
			replica.requestStatus(replica.findStoreID(replica.leaderID), replica.leaderID)
		}
		return
	}
	if replica.hasRequests() || replica.manager.tick >= replica.idleCampaignTick {
		replica.campaignIfDue()
	}
	if replica.silentTicks%peerTimeoutTicks == 0 {
		replica.requestAllStatuses()
	}
	if replica.silentTicks%locateIntervalTicks == 0 {
		replica.locateGroup()
	}
}

func (replica *replica) tickLeader() {
	manager, record, descriptor := replica.manager, replica.log.Record, replica.getDescriptor()
	if replica.isApplyBlocked || !descriptor.HasQuorum(func(member *pb.Replica) bool { return manager.isStoreAlive(member.StoreId) }) {
		// The first check marks all followers inactive, so the second one fails.
		replica.stepLocalMessage(raftpb.MsgCheckQuorum)
		replica.stepLocalMessage(raftpb.MsgCheckQuorum)
		return
	}
	if replica.transferEndTick != 0 && manager.tick >= replica.transferEndTick {
		replica.transferEndTick = 0
		replica.node.TransferLeader(replica.replicaID) // Aborts the transfer.
	}
	if replica.isReportDue {
		replica.isReportDue = false
		manager.reports.addReplica(replica, false)
	}
	replica.finishAbandonedChange()
	isCaughtUp := replica.inspectFollowers()
	if isCaughtUp && replica.applied.index == record.LastIndex && !replica.hasRequests() &&
		!replica.hasUnfinishedChange() && replica.transferEndTick == 0 && len(replica.snapshots) == 0 {
		replica.quiesceGroup()
		return
	}
	if replica.silentTicks%quorumTimeoutTicks == 0 {
		replica.stepLocalMessage(raftpb.MsgCheckQuorum)
	}
	if replica.silentTicks%heartbeatIntervalTicks == 0 {
		replica.stepLocalMessage(raftpb.MsgBeat)
	}
}

// inspectFollowers updates truncatableIndex, starts the snapshots that followers need, and reports
// whether every live follower has the whole log.
func (replica *replica) inspectFollowers() (isCaughtUp bool) {
	record := replica.log.Record
	isCaughtUp = true
	previousIndex := replica.truncatableIndex
	replica.truncatableIndex = record.CommitIndex
	replica.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := findMember(replica.getDescriptor(), replicaID)
		if member == nil || replica.manager.isLossAccepted(member.StoreId) {
			return
		}
		replica.truncatableIndex = min(replica.truncatableIndex, progress.Match)
		if progress.Match == record.LastIndex || !replica.manager.isStoreAlive(member.StoreId) {
			return
		}
		isCaughtUp = false
		if progress.Next <= record.TruncatedIndex {
			replica.startSnapshot(member)
		}
	})
	if replica.truncatableIndex > previousIndex {
		replica.quiescedIndex = 0
	}
	return isCaughtUp
}

// getMatchIndex returns the last index that a member has acknowledged to this leader, or 0.
func (replica *replica) getMatchIndex(replicaID uint64) (matchIndex uint64) {
	if replica.isLeader.Load() {
		replica.node.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if memberID == replicaID {
				matchIndex = progress.Match
			}
		})
	}
	return matchIndex
}

// quiesceGroup announces the commit index to the live followers, which have the whole log. If the
// announcement is lost, a follower applies later than it could.
func (replica *replica) quiesceGroup() {
	record := replica.log.Record
	replica.fallAsleep()
	if replica.quiescedIndex == record.CommitIndex {
		return
	}
	replica.quiescedIndex = record.CommitIndex
	for _, member := range replica.getDescriptor().Replicas {
		if member.ReplicaId != replica.replicaID && replica.manager.isStoreAlive(member.StoreId) {
			target := replica.manager.getPeer(member.StoreId)
			batch := replica.manager.getOutgoingBatch(target)
			batch.Messages = append(batch.Messages, &pb.RaftMessage{
				RangeId: replica.rangeID, FromReplicaId: replica.replicaID, ToReplicaId: member.ReplicaId,
				Kind: kindQuiesce, RaftType: int32(raftpb.MsgHeartbeat), Term: record.Term, LogTerm: replica.findTerm(record.CommitIndex),
				CommitIndex: record.CommitIndex, TruncatableIndex: replica.truncatableIndex,
			})
		}
	}
}

// startTransfer hands leadership to a voter once it has the whole log.
func (replica *replica) startTransfer(target *pb.Replica) {
	replica.transferEndTick = replica.manager.tick + transferTimeoutTicks
	replica.isProbingFollower = true
	replica.loadNode().TransferLeader(target.ReplicaId)
	replica.wakeUp()
}

// chooseSuccessor returns the live voter with the longest log that is not leaving, or nil.
func (replica *replica) chooseSuccessor() (successor *pb.Replica) {
	members := replica.getDescriptor().Replicas
	for _, position := range rand.Perm(len(members)) {
		member := members[position]
		if member.ReplicaId != replica.replicaID && (member.Role == roleVoter || member.Role == roleIncoming) &&
			replica.manager.isStoreAlive(member.StoreId) &&
			(successor == nil || replica.getMatchIndex(member.ReplicaId) > replica.getMatchIndex(successor.ReplicaId)) {
			successor = member
		}
	}
	return successor
}
