package replica

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const (
	// maxParkedTicks bounds the wait for an election, a leader transfer or a merge. After that the
	// client is better off trying another replica.
	maxParkedTicks = 6
	// readRetryTicks is the time after which an unconfirmed read index is requested again.
	readRetryTicks = 3
	// maxBacklogCount unapplied commands take a fraction of a client's timeout to apply.
	maxBacklogCount = 1024
)

// readRound is a batch of reads that share one confirmation of leadership.
type readRound struct {
	roundID  uint64
	sentTick uint64
	// index is 0 until the round is confirmed.
	index uint64
	// minIndex covers the uncommitted one-phase commits that the reads must see.
	minIndex uint64
	reads    []*request
}

// watcher is a caller that waits for a condition on a replica.
type watcher struct {
	done     <-chan struct{}
	evaluate func() (isSatisfied bool, rejection *pb.Error)
	finish   func(*pb.Error)
}

type requestQueues struct {
	// parkedRequests have not been passed to Raft.
	parkedRequests []*request
	// proposals are in log order.
	proposals  []*request
	readRounds []*readRound
	watchers   []watcher
}

func (queues *requestQueues) hasRequests() bool {
	return len(queues.parkedRequests)+len(queues.proposals)+len(queues.readRounds)+len(queues.watchers) > 0
}

func (replica *replica) deferRequest(pending *request) {
	manager := replica.manager
	pending.replica = replica
	manager.wasActive.Store(true)
	switch {
	case replica.isDestroyed:
		pending.rejectRequest(manager.makeMissingRangeError(replica.rangeID))
	case replica.isInstalling || manager.isDiskStalled.Load():
		pending.rejectRequest(replica.makeNotLeaderError())
	default:
		pending.startTick = manager.tick
		replica.parkedRequests = append(replica.parkedRequests, pending)
		replica.wakeUp()
		replica.markDirty()
	}
}

// advanceRequests passes the parked requests to Raft, as one append and one read round, and
// finishes the reads and watchers whose condition holds.
func (replica *replica) advanceRequests() {
	var entries []*raftpb.Entry
	var reads []*request
	replica.parkedRequests = slices.DeleteFunc(replica.parkedRequests, func(pending *request) bool {
		isReady, rejection := replica.admitRequest(pending)
		switch {
		case rejection != nil:
			pending.rejectRequest(rejection)
		case !isReady:
			return false
		case pending.mode == ReadFromPresumedLeader:
			pending.finishRequest(requestResult{})
		case pending.command == nil:
			reads = append(reads, pending)
		default:
			entries = append(entries, replica.makeEntry(pending))
		}
		return true
	})
	if len(entries) > 0 {
		replica.proposeEntries(entries)
	}
	if len(reads) > 0 {
		replica.startReadRound(reads)
	}
	replica.readRounds = slices.DeleteFunc(replica.readRounds, func(round *readRound) bool {
		if round.index == 0 || round.index > replica.applied.index {
			return false
		}
		for _, read := range round.reads {
			read.finishRequest(requestResult{})
		}
		return true
	})
	replica.watchers = slices.DeleteFunc(replica.watchers, func(waiting watcher) bool {
		if isClosed(waiting.done) {
			return true
		}
		isSatisfied, rejection := waiting.evaluate()
		if isSatisfied || rejection != nil {
			waiting.finish(rejection)
		}
		return isSatisfied || rejection != nil
	})
}

// admitRequest decides whether a request goes to Raft now, stays parked or is rejected.
func (replica *replica) admitRequest(pending *request) (isReady bool, rejection *pb.Error) {
	applied, command := &replica.applied, pending.command
	// An epoch above the replica's may become current through entries that it has yet to apply.
	if pending.epoch < applied.state.Range.Epoch && !isMergeDecision(command) {
		if rejection := rangestate.CheckEpoch(applied.state, pending.epoch); rejection != nil {
			return false, rejection
		}
	}
	if replica.leaderID != 0 && !replica.manager.isStoreAlive(replica.findStoreID(replica.leaderID)) {
		replica.forgetLeader()
	}
	isLeader := replica.isLeader.Load()
	switch {
	case applied.freeze != nil && command.GetUnfreeze() == nil && command.GetFreeze() == nil:
		return false, nil
	case replica.leaderID == 0:
		replica.campaignIfDue()
		return false, nil
	case !isLeader && pending.mode != ReadFromAnyReplica:
		replica.isLeaderDoubted = true
		return false, replica.makeNotLeaderError()
	case command == nil:
		return !replica.isAbstaining, nil
	case replica.transferEndTick != 0:
		return false, nil
	case replica.isOverloaded(command.GetData()):
		return false, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "range_id=%d has at least %d unapplied commands", replica.rangeID, maxBacklogCount)
	case replica.manager.isDiskFull.Load() && (command.GetData().GetPrewrite() != nil || command.GetData().GetIngest() != nil):
		return false, replica.handOverFromFullDisk(pending)
	case command.GetChangeReplicas() != nil:
		if applied.index < replica.pendingMembershipIndex {
			return false, nil
		}
		return true, checkExactEpoch(applied.state.Range, command.Epoch)
	default:
		rejection = replica.admitPrewrite(pending.epoch, command.GetData().GetPrewrite())
		return rejection == nil, rejection
	}
}

// isOverloaded bounds the unapplied log. Without it, clients time out and resend commands that are
// still queued, and the range never catches up. Commands that release locks are refused last.
func (replica *replica) isOverloaded(command *pb.DataCommand) bool {
	backlogCount := max(uint64(len(replica.proposals)), replica.log.Record.LastIndex-replica.applied.index)
	switch command.GetCommand().(type) {
	case *pb.DataCommand_Prewrite, *pb.DataCommand_ExtendLock:
		return backlogCount >= maxBacklogCount
	case *pb.DataCommand_Resolve, *pb.DataCommand_CheckTransaction:
		return backlogCount >= 2*maxBacklogCount
	default:
		return false
	}
}

// handOverFromFullDisk keeps a range writable while a quorum has space, and otherwise rejects the request.
func (replica *replica) handOverFromFullDisk(pending *request) *pb.Error {
	manager := replica.manager
	hasSpace := func(member *pb.Replica) bool {
		return member.ReplicaId != replica.replicaID && manager.isStoreAlive(member.StoreId) && !manager.getPeer(member.StoreId).isDiskFull
	}
	successor := replica.chooseSuccessor()
	// A request that has already waited for a transfer does not start another.
	if successor == nil || !replica.getDescriptor().HasQuorum(hasSpace) || manager.tick > pending.startTick+maxParkedTicks {
		return manager.makeDiskFullError()
	}
	replica.startTransfer(successor)
	return nil
}

func (replica *replica) makeEntry(pending *request) *raftpb.Entry {
	pending.proposalID, pending.term = replica.manager.allocateID(), replica.log.Record.Term
	setProposalID(pending.data, pending.proposalID)
	replica.proposals = append(replica.proposals, pending)
	if commandClass(pending.data[0]) == classAdmin {
		replica.sendCommitsEagerly()
	}
	next := pending.command.GetChangeReplicas()
	if next == nil {
		return &raftpb.Entry{Data: pending.data}
	}
	replica.pendingMembershipIndex = replica.log.Record.LastIndex + 1
	return makeMembershipEntry(replica.getDescriptor(), next, pending.data)
}

func makeMembershipEntry(current, next *pb.RangeDescriptor, command []byte) *raftpb.Entry {
	change := makeConfChange(current, next)
	change.Context = command
	data, err := proto.Marshal(change)
	requireSuccess(err)
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
}

// proposeEntries takes the entries of the last len(entries) proposals.
func (replica *replica) proposeEntries(entries []*raftpb.Entry) {
	proposalCounter.Add(float64(len(entries)))
	err := replica.loadNode().Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &replica.replicaID, Entries: entries})
	if err == nil {
		return
	}
	replica.pendingMembershipIndex = min(replica.pendingMembershipIndex, replica.log.Record.LastIndex)
	keptCount := len(replica.proposals) - len(entries)
	for _, dropped := range replica.proposals[keptCount:] {
		dropped.rejectRequest(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "range_id=%d: %v", replica.rangeID, err))
	}
	replica.proposals = slices.Delete(replica.proposals, keptCount, len(replica.proposals))
}

// takeProposal returns the local proposal of a committed entry, or nil. It rejects the proposals
// of earlier terms, which can no longer commit.
func (replica *replica) takeProposal(term, proposalID uint64) *request {
	for len(replica.proposals) > 0 {
		first := replica.proposals[0]
		if first.proposalID != proposalID && first.term >= term {
			break
		}
		replica.proposals[0] = nil
		replica.proposals = replica.proposals[1:]
		if first.proposalID == proposalID {
			return first
		}
		first.rejectRequest(replica.makeNotLeaderError())
	}
	return nil
}

func (replica *replica) startReadRound(reads []*request) {
	round := &readRound{roundID: replica.manager.allocateID(), sentTick: replica.manager.tick, reads: reads}
	replica.readRounds = append(replica.readRounds, round)
	readIndexCounter.Inc()
	token := binary.BigEndian.AppendUint64(nil, round.roundID)
	if replica.isLeader.Load() {
		replica.processRaftOutput()
		for _, read := range reads {
			round.minIndex = max(round.minIndex, replica.recordRead(replica.log.Record.Term, read.scope))
		}
		replica.loadNode().ReadIndex(token)
		replica.isStartingRead = true
		replica.processRaftOutput()
		replica.isStartingRead = false
		return
	}
	replica.sendMessage(replica.findStoreID(replica.leaderID), replica.leaderID,
		&pb.RaftMessage{RaftType: int32(raftpb.MsgReadIndex), Entries: []*pb.RaftEntry{{Data: token}}})
}

// confirmReads gives a read index to a round, and to the earlier rounds, for which it is late enough too.
func (replica *replica) confirmReads(token []byte, index uint64) {
	roundID := binary.BigEndian.Uint64(token)
	position := slices.IndexFunc(replica.readRounds, func(round *readRound) bool { return round.roundID == roundID })
	for _, round := range replica.readRounds[:position+1] {
		if round.index == 0 {
			round.index = max(index, round.minIndex)
		}
	}
	replica.markDirty()
}

// restartReads parks the unconfirmed reads again, and those that wait for an entry that may never commit.
func (replica *replica) restartReads() {
	replica.readRounds = slices.DeleteFunc(replica.readRounds, func(round *readRound) bool {
		isRestarted := round.index == 0 || round.index > replica.log.Record.CommitIndex
		if isRestarted {
			replica.parkedRequests = append(replica.parkedRequests, round.reads...)
		}
		return isRestarted
	})
	if len(replica.parkedRequests) > 0 {
		replica.markDirty()
	}
}

// expireRequests ends the waits that cannot succeed soon.
func (replica *replica) expireRequests() {
	tick := replica.manager.tick
	replica.readRounds = slices.DeleteFunc(replica.readRounds, func(round *readRound) bool {
		if tick <= round.sentTick+requestTimeoutTicks {
			return false
		}
		for _, read := range round.reads {
			read.rejectRequest(replica.manager.makeUnavailableError(context.DeadlineExceeded))
		}
		return true
	})
	// A leader's heartbeats repeat its unconfirmed rounds.
	if !replica.isLeader.Load() && slices.ContainsFunc(replica.readRounds, func(round *readRound) bool {
		return round.index == 0 && tick > round.sentTick+readRetryTicks
	}) {
		replica.restartReads()
	}
	replica.parkedRequests = slices.DeleteFunc(replica.parkedRequests, func(pending *request) bool {
		switch {
		case tick <= pending.startTick+maxParkedTicks:
			return false
		case replica.applied.freeze != nil:
			pending.rejectRequest(makeFrozenError(replica.rangeID))
		case replica.leaderID == 0 || replica.isAbstaining || tick > pending.startTick+peerTimeoutTicks:
			pending.rejectRequest(replica.makeNotLeaderError())
		default:
			return false
		}
		return true
	})
	replica.proposals = slices.DeleteFunc(replica.proposals, func(pending *request) bool {
		isExpired := tick > pending.startTick+requestTimeoutTicks || replica.leaderID == 0 && replica.silentTicks > readRetryTicks
		if isExpired {
			pending.rejectRequest(makeUnknownOutcomeError("no quorum"))
		}
		return isExpired
	})
}

// failRequests ends every wait. Each caller gets its own copy of rejection.
func (replica *replica) failRequests(rejection *pb.Error) {
	for _, pending := range replica.proposals {
		pending.rejectRequest(makeUnknownOutcomeError(rejection))
	}
	for _, round := range replica.readRounds {
		replica.parkedRequests = append(replica.parkedRequests, round.reads...)
	}
	for _, pending := range replica.parkedRequests {
		pending.rejectRequest(rejection.CloneVT())
	}
	for _, waiting := range replica.watchers {
		waiting.finish(rejection.CloneVT())
	}
	replica.requestQueues = requestQueues{}
}
