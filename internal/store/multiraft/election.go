package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
)

const (
	// The pause after a campaign doubles from minCampaignTicks up to maxCampaignTicks, with jitter.
	minCampaignTicks = 2
	maxCampaignTicks = 12
	// transferTimeoutTicks bounds the time for which a leader transfer blocks proposals.
	transferTimeoutTicks = 10
)

// election tracks a replica's leader, and decides when it campaigns, votes and transfers leadership.
type election struct {
	replica *Replica
	role    raft.StateType
	// leaderID is the leader that this replica believes in. 0 = none.
	leaderID uint64
	// silentTicks counts a follower's ticks since it heard from a leader, and a leader's since it unquiesced.
	silentTicks int
	// isLeaderSuspected keeps a follower ticking until it hears from a leader.
	isLeaderSuspected bool
	campaignCount     int32
	nextCampaignTick  uint64
	// idleCampaignTick further delays a campaign for which no request waits.
	idleCampaignTick uint64
	// deferredPreVote is the latest pre-vote since the last message of the leader, or nil.
	deferredPreVote *receivedMessage
	// transferEndTick is 0 unless this leader is handing over.
	transferEndTick uint64
	// nextHandOverTick is the earliest tick of a transfer because the store is slow.
	nextHandOverTick uint64
	// termStartIndex is the first index of this leader's term.
	termStartIndex uint64
	// laggingReplicaIDs holds the members whose latest message had HasApplyLag.
	laggingReplicaIDs []uint64
}

func (election *election) handleRoleChange(state *raft.SoftState) {
	replica := election.replica
	wasLeader, isLeader := election.role == raft.StateLeader, state.RaftState == raft.StateLeader
	election.role = state.RaftState
	replica.replication.coalescingState = coalescingState{}
	if state.Lead == raft.None {
		election.leaderID = 0
	} else {
		election.recordLeader(state.Lead, replica.findStoreID(state.Lead))
	}
	if state.RaftState == raft.StateCandidate {
		// A real vote needs two syncs, so it gets more time than a pre-vote.
		election.postponeCampaign(2)
		election.suspectLeader()
	}
	if wasLeader == isLeader {
		return
	}
	replica.isLeader.Store(isLeader)
	election.transferEndTick, election.silentTicks, replica.changes.abandonedTicks = 0, 0, 0
	if isLeader {
		election.nextHandOverTick = 0
		replica.core.Status.LeaderCount.Add(1)
		election.termStartIndex, replica.changes.pendingMembershipIndex = replica.log.Record.LastIndex, replica.log.Record.LastIndex
		replica.core.driver.ReportReplica(replica, true)
		electionCounter.Inc()
		replica.requests.prepareTimestampCache()
		replica.unquiesce()
	} else {
		replica.core.Status.LeaderCount.Add(-1)
		if election.leaderID == 0 {
			election.postponeCampaign(2)
			election.suspectLeader()
		}
	}
}

// clampReadIndex raises a leader's readIndex to termStartIndex. With a single voter, Raft answers
// before the term's first entry commits, from a commit index that a restart may have lowered.
func (election *election) clampReadIndex(readIndex uint64) uint64 {
	return max(readIndex, election.termStartIndex)
}

// recordLeader records a sign of life from a leader.
func (election *election) recordLeader(leaderID, storeID uint64) {
	if election.leaderID != leaderID {
		election.leaderID = leaderID
		election.replica.leaderStoreHint.Store(storeID)
		election.replica.requests.restartReads()
	}
	election.silentTicks, election.campaignCount, election.nextCampaignTick, election.isLeaderSuspected = 0, 0, 0, false
	election.deferredPreVote = nil
}

// suspectLeader makes a follower check at its next tick that the group has a leader.
func (election *election) suspectLeader() {
	election.isLeaderSuspected = !election.replica.IsLeader()
	election.replica.unquiesce()
}

// forgetLeader schedules a campaign. The survivors of a failure start at different ticks.
func (election *election) forgetLeader() {
	replica := election.replica
	election.leaderID = 0
	election.suspectLeader()
	election.releasePreVote()
	members := replica.getDescriptor().Replicas
	var rank uint64
	for offset := range uint64(len(members)) {
		member := members[(replica.RangeID+offset)%uint64(len(members))]
		if member.ReplicaId == replica.ReplicaID {
			break
		}
		if member.Role != membership.Learner && !replica.core.peers.isStoreSuspected(member.StoreId) {
			rank++
		}
	}
	election.idleCampaignTick = replica.core.tick + rank*2*minCampaignTicks
}

func (election *election) postponeCampaign(factor int) {
	pauseTicks := factor * min(minCampaignTicks<<min(election.campaignCount/2, 8), maxCampaignTicks)
	election.nextCampaignTick = election.replica.core.tick + uint64(pauseTicks+election.replica.core.random.IntN(pauseTicks+1))
}

func (election *election) canCampaign() bool {
	replica := election.replica
	record := replica.log.Record
	return membership.IsVoter(replica.getDescriptor(), replica.ReplicaID) && !replica.core.isStopping && !replica.applier.isBlocked &&
		!replica.recovery.isRecovering && replica.recovery.canVoteFor(record.Term+1, LogPosition{record.LastTerm, record.LastIndex})
}

// campaignIfDue starts a pre-vote if the replica knows no leader and has not just tried. A replica
// that may not campaign unquiesces the other members, which could otherwise stay idle for ever.
func (election *election) campaignIfDue() {
	replica := election.replica
	if election.leaderID != 0 || replica.core.tick < election.nextCampaignTick || replica.recovery.isRecovering {
		return
	}
	election.postponeCampaign(1)
	election.campaignCount++
	election.suspectLeader()
	if election.canCampaign() && !election.shouldDelegateCampaign() {
		_ = replica.loadNode().Campaign()
		return
	}
	for _, member := range replica.getDescriptor().Replicas {
		if member.ReplicaId != replica.ReplicaID {
			replica.sendMessage(member.StoreId, member.ReplicaId, &pb.RaftMessage{Kind: kindLeaderRequest})
		}
	}
}

// admitVoteRequest reports whether Raft may decide on a vote or a pre-vote.
func (election *election) admitVoteRequest(message receivedMessage) bool {
	replica := election.replica
	replica.processRaftOutput()
	record := replica.log.Record
	isPreVote := message.getRaftType() == raftpb.MsgPreVote
	if isPreVote && election.leaderID != 0 && election.leaderID != message.FromReplicaId && !election.isLeaderStoreSuspected() {
		// A working leader is not disturbed. The candidate learns of it, or a follower checks on it.
		if replica.IsLeader() {
			replica.handleStatusRequest(message)
		} else {
			election.deferredPreVote = new(message)
			election.suspectLeader()
			replica.requestStatus(replica.findStoreID(election.leaderID), election.leaderID)
		}
		return false
	}
	candidate, own := LogPosition{message.LogTerm, message.Index}, LogPosition{record.LastTerm, record.LastIndex}
	if !replica.recovery.canVoteFor(message.Term, candidate) {
		responseType := raftpb.MsgVoteResp
		if isPreVote {
			responseType = raftpb.MsgPreVoteResp
		}
		replica.core.peers.sendReply(message, &pb.RaftMessage{RaftType: int32(responseType), Term: record.Term, IsRejection: true})
		election.suspectLeader()
		return false
	}
	if isPreVote && election.role == raft.StatePreCandidate && election.campaignCount == 1 &&
		candidate == own && message.Term == record.Term+1 && message.FromReplicaId > replica.ReplicaID {
		return false // Of two simultaneous first campaigns, only one may pass, or the vote splits.
	}
	if message.Term <= record.Term {
		return true
	}
	election.leaderID = 0
	election.suspectLeader()
	switch isBehind := candidate.IsBefore(own); {
	case isPreVote && isBehind:
		election.campaignIfDue() // Of two survivors, only this one can win.
	case isPreVote:
		election.nextCampaignTick = max(election.nextCampaignTick, replica.core.tick+minCampaignTicks)
	case !isBehind:
		election.postponeCampaign(2)
	}
	return true
}

// startTransfer hands leadership to a voter once it has the whole log.
func (election *election) startTransfer(target *pb.Replica) {
	replica := election.replica
	// Raft ignores a repeated request, so a new deadline would let a lost transfer block proposals for ever.
	if election.transferEndTick == 0 {
		election.transferEndTick = replica.core.tick + transferTimeoutTicks
	}
	replica.replication.isProbingFollower = true
	replica.loadNode().TransferLeader(target.ReplicaId)
	replica.unquiesce()
}

// chooseSuccessor returns the live voter with the longest log that is not leaving, or nil. It prefers those that canTakeOver.
func (election *election) chooseSuccessor() (successor *pb.Replica) {
	replica := election.replica
	members := replica.getDescriptor().Replicas
	for _, position := range replica.core.random.Perm(len(members)) {
		member := members[position]
		if member.ReplicaId != replica.ReplicaID && (member.Role == membership.Voter || member.Role == membership.Incoming) &&
			replica.core.peers.isStoreAlive(member.StoreId) &&
			(successor == nil || election.isBetterSuccessor(member.ReplicaId, successor.ReplicaId)) {
			successor = member
		}
	}
	return successor
}

func (election *election) isBetterSuccessor(replicaID, otherID uint64) bool {
	if canTakeOver := election.canTakeOver(replicaID); canTakeOver != election.canTakeOver(otherID) {
		return canTakeOver
	}
	return election.replica.replication.getMatchIndex(replicaID) > election.replica.replication.getMatchIndex(otherID)
}

// canTakeOver reports whether a member is not suspected, has no apply lag and needs no snapshot.
func (election *election) canTakeOver(replicaID uint64) bool {
	replica := election.replica
	return !replica.core.peers.isStoreSuspected(replica.findStoreID(replicaID)) && !slices.Contains(election.laggingReplicaIDs, replicaID) &&
		replica.replication.getMatchIndex(replicaID) >= replica.log.Record.TruncatedIndex
}

// ChooseSuccessor returns the member to which a leader should hand over, or nil.
func (replica *Replica) ChooseSuccessor() *pb.Replica {
	return replica.election.chooseSuccessor()
}

// MakeTransferCondition returns a condition that starts a transfer of leadership, and holds once target leads.
func (replica *Replica) MakeTransferCondition(target *pb.Replica) Condition {
	election, isStarted := &replica.election, false
	return func() (bool, *pb.Error) {
		switch isLeader := replica.IsLeader(); {
		case election.leaderID == target.ReplicaId:
			return true, nil
		case isLeader && !isStarted:
			isStarted = true
			election.startTransfer(target)
		case isLeader && election.transferEndTick == 0:
			return false, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d did not take over range_id=%d", target.StoreId, replica.RangeID)
		case !isLeader && election.leaderID != 0:
			return false, replica.makeNotLeaderError()
		}
		return false, nil
	}
}

// HandOverLeadership stops this store from campaigning and starts to transfer its leaders. It
// returns the number of leaders that have a live successor.
func (core *Core) HandOverLeadership() (leaderCount int) {
	core.isStopping = true
	for _, replica := range core.ListReplicas() {
		if !replica.IsLeader() {
			continue
		}
		if successor := replica.election.chooseSuccessor(); successor != nil {
			leaderCount++
			if replica.election.transferEndTick == 0 {
				replica.election.startTransfer(successor)
			}
		}
	}
	return leaderCount
}
