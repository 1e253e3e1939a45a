package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/raftcommand"
)

// MaxBacklogCount unapplied commands take a fraction of a client's timeout to apply. They include
// those being replicated, of which a range with 50,000 writes/s and round trips of 20 ms has 1,000.
const MaxBacklogCount = 8192

// isBatchIncomplete reports whether the parked proposals of a busy range wait until they are an eighth as many
// as those in flight. The range then needs about nine appends and syncs in each
// round trip. No timer is needed, because the proposals in flight finish. See journal/hot-ranges.md.
func (queue *requestQueue) isBatchIncomplete() bool {
	const maxBatchCount = 64
	return len(queue.parkedRequests) < min(len(queue.proposals)/8, maxBatchCount) && queue.replica.IsLeader()
}

// isOverloaded bounds the unapplied log. Without it, clients time out and resend commands that are
// still queued, and the range never catches up. Commands that release locks are refused last.
func (queue *requestQueue) isOverloaded(command *pb.DataCommand) bool {
	backlogCount := max(uint64(len(queue.proposals)), queue.replica.log.Record.LastIndex-queue.replica.applied.Index)
	switch command.GetCommand().(type) {
	case *pb.DataCommand_Prewrite, *pb.DataCommand_ExtendLock:
		return backlogCount+uint64(len(queue.window.throttled)) >= MaxBacklogCount
	case *pb.DataCommand_Resolve, *pb.DataCommand_CheckTransaction:
		return backlogCount >= 2*MaxBacklogCount
	default:
		return false
	}
}

// handOverFromFullDisk keeps a range writable while a quorum has space, and otherwise rejects the request.
func (queue *requestQueue) handOverFromFullDisk(pending *Request) *pb.Error {
	replica := queue.replica
	core := replica.core
	hasSpace := func(member *pb.Replica) bool {
		return member.ReplicaId != replica.ReplicaID && core.peers.isStoreAlive(member.StoreId) && !core.peers.getPeer(member.StoreId).isDiskFull
	}
	successor := replica.election.chooseSuccessor()
	if successor == nil || !replica.getDescriptor().HasQuorum(hasSpace) {
		return core.makeDiskFullError()
	}
	// A request that has already waited for a transfer does not start another, but the client's retry does.
	if core.tick > pending.startTick+maxParkedTicks {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the disk of store_id=%d is full, and no other store has taken over range_id=%d", core.storeID, replica.RangeID)
	}
	replica.election.startTransfer(successor)
	return nil
}

func (queue *requestQueue) makeEntry(pending *Request) *raftpb.Entry {
	replica := queue.replica
	pending.proposalID, pending.term = replica.core.allocateID(), replica.log.Record.Term
	raftcommand.SetProposalID(pending.data, pending.proposalID)
	queue.proposals = append(queue.proposals, pending)
	queue.window.recordProposal(pending, replica.core.tick)
	if pending.GetClass() == raftcommand.ClassAdmin || pending.Command.GetData().GetSeal() != nil {
		replica.replication.sendCommitsEagerly()
	}
	next := pending.Command.GetChangeReplicas()
	if next == nil {
		return &raftpb.Entry{Data: pending.data}
	}
	replica.changes.pendingMembershipIndex = replica.log.Record.LastIndex + 1
	return makeMembershipEntry(replica.getDescriptor(), next, pending.data)
}

func makeMembershipEntry(current, next *pb.RangeDescriptor, command []byte) *raftpb.Entry {
	change := membership.MakeConfChange(current, next)
	change.Context = command
	data, err := proto.Marshal(change)
	requireSuccess(err)
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
}

// proposeEntries takes the entries of the last len(entries) proposals.
func (queue *requestQueue) proposeEntries(entries []*raftpb.Entry) {
	replica := queue.replica
	proposalCounter.Add(float64(len(entries)))
	err := replica.loadNode().Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &replica.ReplicaID, Entries: entries})
	if err == nil {
		return
	}
	replica.changes.pendingMembershipIndex = min(replica.changes.pendingMembershipIndex, replica.log.Record.LastIndex)
	keptCount := len(queue.proposals) - len(entries)
	for _, dropped := range queue.proposals[keptCount:] {
		dropped.rejectRequest(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "range_id=%d: %v", replica.RangeID, err))
	}
	queue.proposals = slices.Delete(queue.proposals, keptCount, len(queue.proposals))
}

// takeProposal returns the local proposal of a committed entry, or nil. It rejects the proposals
// of earlier terms, which can no longer commit.
func (queue *requestQueue) takeProposal(term, proposalID uint64) *Request {
	for len(queue.proposals) > 0 {
		first := queue.proposals[0]
		if first.proposalID != proposalID && first.term >= term {
			break
		}
		queue.proposals[0] = nil
		queue.proposals = queue.proposals[1:]
		if first.proposalID == proposalID {
			queue.window.recordCommit(first, queue.replica.core.tick)
			return first
		}
		first.rejectRequest(queue.replica.makeNotLeaderError())
	}
	return nil
}
