package multiraft

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
)

const (
	kindQuiesce         = pb.RaftMessageKind_RAFT_MESSAGE_KIND_QUIESCE
	kindStatusRequest   = pb.RaftMessageKind_RAFT_MESSAGE_KIND_STATUS_REQUEST
	kindStatusResponse  = pb.RaftMessageKind_RAFT_MESSAGE_KIND_STATUS_RESPONSE
	kindSnapshotRequest = pb.RaftMessageKind_RAFT_MESSAGE_KIND_SNAPSHOT_REQUEST
	kindLeaderRequest   = pb.RaftMessageKind_RAFT_MESSAGE_KIND_LEADER_REQUEST
	kindFencedStatus    = pb.RaftMessageKind_RAFT_MESSAGE_KIND_FENCED_STATUS

	// earlyMessageTicks is how long a missing replica may be about to result from a split or a
	// snapshot. After that the store asks for a snapshot.
	earlyMessageTicks    = 3
	maxEarlyMessageCount = 16
)

type receivedMessage struct {
	*pb.RaftMessage
	sender                   *peer
	sessionID, startSequence uint64
}

// earlyMessages are the messages for a replica that does not exist yet.
type earlyMessages struct {
	firstTick uint64
	messages  []receivedMessage
}

func (message receivedMessage) getRaftType() raftpb.MessageType {
	return raftpb.MessageType(message.RaftType)
}

func (peers *peerSet) sendReply(request receivedMessage, reply *pb.RaftMessage) {
	reply.RangeId, reply.FromReplicaId, reply.ToReplicaId = request.RangeId, request.ToReplicaId, request.FromReplicaId
	batch := peers.getOutgoingBatch(request.sender)
	batch.Messages = append(batch.Messages, reply)
}

// sendMessage addresses a message to a replica on a store, which must then show that it is alive.
func (replica *Replica) sendMessage(storeID, replicaID uint64, message *pb.RaftMessage) {
	if storeID == 0 {
		return
	}
	core := replica.core
	target := core.peers.getPeer(storeID)
	// An acknowledged append is followed by a commit index, but nothing follows a confirmed read.
	if raftpb.MessageType(message.RaftType) != raftpb.MsgHeartbeatResp {
		core.peers.expectReply(target)
	}
	if target.isDead && replica.IsLeader() {
		return
	}
	message.RangeId, message.FromReplicaId, message.ToReplicaId = replica.RangeID, replica.ReplicaID, replicaID
	batch := core.peers.getDeferredBatch(target)
	target.isBatchUrgent = target.isBatchUrgent || !message.IsDeferrable
	batch.Messages = append(batch.Messages, message)
}

func (core *Core) handleMessage(message receivedMessage) {
	replica := core.replicas[message.RangeId]
	switch {
	case message.Kind > kindFencedStatus: // A newer binary's message counts as lost.
	case replica == nil || replica.ReplicaID != message.ToReplicaId:
		core.handleMessageWithoutReplica(message)
	case replica.isInstalling:
	case message.Kind == kindStatusResponse:
		replica.handleStatusResponse(message)
	case message.Kind == kindStatusRequest || membership.IsRemoved(replica.getDescriptor(), message.FromReplicaId):
		replica.handleStatusRequest(message)
	case message.Kind == kindFencedStatus:
		replica.recovery.keepFencedStatuses(message.Status.GetFencedStatuses())
	case message.Kind == kindSnapshotRequest:
		if member := membership.FindMember(replica.getDescriptor(), message.FromReplicaId); member != nil {
			replica.snapshots.startSnapshot(member)
		}
	case message.Kind == kindLeaderRequest:
		replica.election.suspectLeader()
		replica.handleStatusRequest(message)
	case replica.recovery.isRecovering:
		replica.recovery.deferUntilRecovered(message)
	default:
		replica.lastSender.replicaID, replica.lastSender.storeID = message.FromReplicaId, message.sender.storeID
		replica.replication.handleProtocolMessage(message)
	}
}

func (core *Core) handleMessageWithoutReplica(message receivedMessage) {
	if message.Kind == kindStatusResponse || message.Kind == kindSnapshotRequest {
		return
	}
	if status := core.describeMissingReplica(message); status.IsDestroyed || message.Kind == kindStatusRequest {
		core.peers.sendReply(message, &pb.RaftMessage{Kind: kindStatusResponse, Status: status, RequesterSessionId: message.sessionID})
		return
	}
	early := core.earlyMessages[message.RangeId]
	if early == nil {
		early = &earlyMessages{firstTick: core.tick}
		core.earlyMessages[message.RangeId] = early
	}
	if len(early.messages) == maxEarlyMessageCount {
		early.messages = early.messages[1:]
	}
	early.messages = append(early.messages, message)
}

func (core *Core) replayEarlyMessages(rangeID uint64) {
	if early := core.earlyMessages[rangeID]; early != nil {
		delete(core.earlyMessages, rangeID)
		for _, message := range early.messages {
			core.handleMessage(message)
		}
	}
}

func (core *Core) expireEarlyMessages() {
	for _, rangeID := range slices.Sorted(maps.Keys(core.earlyMessages)) {
		if early := core.earlyMessages[rangeID]; core.tick > early.firstTick+earlyMessageTicks {
			delete(core.earlyMessages, rangeID)
			core.peers.sendReply(early.messages[len(early.messages)-1], &pb.RaftMessage{Kind: kindSnapshotRequest})
		}
	}
}
