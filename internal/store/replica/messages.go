package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/readtracker"
)

const (
	kindQuiesce         = pb.RaftMessageKind_RAFT_MESSAGE_KIND_QUIESCE
	kindStatusRequest   = pb.RaftMessageKind_RAFT_MESSAGE_KIND_STATUS_REQUEST
	kindStatusResponse  = pb.RaftMessageKind_RAFT_MESSAGE_KIND_STATUS_RESPONSE
	kindSnapshotRequest = pb.RaftMessageKind_RAFT_MESSAGE_KIND_SNAPSHOT_REQUEST
	kindLeaderRequest   = pb.RaftMessageKind_RAFT_MESSAGE_KIND_LEADER_REQUEST

	// earlyMessageTicks is how long a missing replica may be about to result from a split or a
	// snapshot. After that the store asks for a snapshot.
	earlyMessageTicks    = 3
	maxEarlyMessageCount = 16
	fetchTimeoutTicks    = 300
)

type receivedMessage struct {
	*pb.RaftMessage
	sender    *peer
	sessionID uint64
}

// earlyMessages are the messages for a replica that does not exist yet.
type earlyMessages struct {
	firstTick uint64
	messages  []receivedMessage
}

func (message receivedMessage) getRaftType() raftpb.MessageType {
	return raftpb.MessageType(message.RaftType)
}

func (manager *Manager) sendReply(request receivedMessage, reply *pb.RaftMessage) {
	reply.RangeId, reply.FromReplicaId, reply.ToReplicaId = request.RangeId, request.ToReplicaId, request.FromReplicaId
	batch := manager.getOutgoingBatch(request.sender)
	batch.Messages = append(batch.Messages, reply)
}

// sendMessage addresses a message to a replica on a store, which must then show that it is alive.
func (replica *replica) sendMessage(storeID, replicaID uint64, message *pb.RaftMessage) {
	if storeID == 0 {
		return
	}
	manager := replica.manager
	target := manager.getPeer(storeID)
	// An acknowledged append is followed by a commit index, but nothing follows a confirmed read.
	if raftpb.MessageType(message.RaftType) != raftpb.MsgHeartbeatResp {
		manager.expectReply(target)
	}
	if target.isDead && replica.isLeader.Load() {
		return
	}
	message.RangeId, message.FromReplicaId, message.ToReplicaId = replica.rangeID, replica.replicaID, replicaID
	batch := manager.getDeferredBatch(target)
	target.isBatchUrgent = target.isBatchUrgent || !message.IsDeferrable
	batch.Messages = append(batch.Messages, message)
}

func (replica *replica) sendRaftMessage(message *raftpb.Message) {
	manager, isDeferrable := replica.manager, false
	switch message.GetType() {
	case raftpb.MsgApp:
		if len(message.Entries) == 0 && !replica.isProbingFollower && manager.tick > replica.eagerCommitEndTick {
			return // The next append or tick carries the commit index. This halves the messages per proposal.
		}
		isDeferrable = replica.isDeferrable(message.GetTo())
	case raftpb.MsgAppResp:
		isDeferrable = replica.isFollowingLazily
	case raftpb.MsgHeartbeat:
		if replica.isStartingRead && replica.isDeferrable(message.GetTo()) {
			manager.recentReaders = append(manager.recentReaders, withheldRead{replica, replica.readRounds[len(replica.readRounds)-1].roundID})
			return
		}
		message.LogTerm = new(replica.findTerm(message.GetCommit()))
	case raftpb.MsgHeartbeatResp:
		if replica.isQuiescing {
			return
		}
	case raftpb.MsgReadIndexResp:
		message.Index = new(max(replica.clampReadIndex(message.GetIndex()), replica.recordRead(message.GetTerm(), readtracker.UnknownScope)))
	default:
	}
	encoded := &pb.RaftMessage{
		RaftType: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(),
		Index: message.GetIndex(), CommitIndex: message.GetCommit(), IsRejection: message.GetReject(),
		RejectionHint: message.GetRejectHint(), Context: message.Context, TruncatableIndex: replica.truncatableIndex,
		IsDeferrable: isDeferrable,
	}
	for _, entry := range message.Entries {
		encoded.Entries = append(encoded.Entries, &pb.RaftEntry{
			Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data,
		})
	}
	replica.sendMessage(replica.findStoreID(message.GetTo()), message.GetTo(), encoded)
}

// decodeRaftMessage returns the message with its first entryCount entries. The result points into message.
func decodeRaftMessage(message *pb.RaftMessage, entryCount int) *raftpb.Message {
	decoded := &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.RaftType), To: &message.ToReplicaId, From: &message.FromReplicaId,
		Term: &message.Term, LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.CommitIndex,
		Reject: &message.IsRejection, RejectHint: &message.RejectionHint, Context: message.Context,
	}
	for _, entry := range message.Entries[:entryCount] {
		decoded.Entries = append(decoded.Entries, &raftpb.Entry{
			Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
		})
	}
	return decoded
}

func (manager *Manager) handleMessage(message receivedMessage) {
	replica := manager.replicas[message.RangeId]
	switch {
	case message.Kind > kindLeaderRequest: // A newer binary's message counts as lost.
	case replica == nil || replica.replicaID != message.ToReplicaId:
		manager.handleMessageWithoutReplica(message)
	case replica.isInstalling:
	case message.Kind == kindStatusResponse:
		replica.handleStatusResponse(message)
	case message.Kind == kindStatusRequest || isRemoved(replica.getDescriptor(), message.FromReplicaId):
		replica.handleStatusRequest(message)
	case message.Kind == kindSnapshotRequest:
		if member := findMember(replica.getDescriptor(), message.FromReplicaId); member != nil {
			replica.startSnapshot(member)
		}
	case message.Kind == kindLeaderRequest:
		replica.suspectLeader()
		replica.handleStatusRequest(message)
	case replica.isAbstaining:
		replica.deferUntilRecovered(message)
	default:
		replica.lastSender.replicaID, replica.lastSender.storeID = message.FromReplicaId, message.sender.storeID
		replica.handleProtocolMessage(message)
	}
}

// isRemoved reports whether replicaID was a member before descriptor and no longer is.
func isRemoved(descriptor *pb.RangeDescriptor, replicaID uint64) bool {
	return replicaID < descriptor.NextReplicaId && findMember(descriptor, replicaID) == nil
}

func (manager *Manager) handleMessageWithoutReplica(message receivedMessage) {
	if message.Kind == kindStatusResponse || message.Kind == kindSnapshotRequest {
		return
	}
	if status := manager.describeMissingReplica(message); status.IsDestroyed || message.Kind == kindStatusRequest {
		manager.sendReply(message, &pb.RaftMessage{Kind: kindStatusResponse, Status: status, RequesterSessionId: message.sessionID})
		return
	}
	early := manager.earlyMessages[message.RangeId]
	if early == nil {
		early = &earlyMessages{firstTick: manager.tick}
		manager.earlyMessages[message.RangeId] = early
	}
	if len(early.messages) == maxEarlyMessageCount {
		early.messages = early.messages[1:]
	}
	early.messages = append(early.messages, message)
}

func (manager *Manager) replayEarlyMessages(rangeID uint64) {
	if early := manager.earlyMessages[rangeID]; early != nil {
		delete(manager.earlyMessages, rangeID)
		for _, message := range early.messages {
			manager.handleMessage(message)
		}
	}
}

func (manager *Manager) expireEarlyMessages() {
	for rangeID, early := range manager.earlyMessages {
		if manager.tick > early.firstTick+earlyMessageTicks {
			delete(manager.earlyMessages, rangeID)
			manager.sendReply(early.messages[len(early.messages)-1], &pb.RaftMessage{Kind: kindSnapshotRequest})
		}
	}
}

func (replica *replica) handleProtocolMessage(message receivedMessage) {
	entryCount := len(message.Entries)
	switch messageType := message.getRaftType(); messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if !replica.handleLeaderMessage(message) {
			return
		}
		if messageType == raftpb.MsgApp {
			entryCount = replica.countAppendableEntries(message)
			replica.isFollowingLazily = message.IsDeferrable
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !replica.admitVoteRequest(message) {
			return
		}
		replica.isFollowingLazily = false
	case raftpb.MsgTimeoutNow:
		if replica.processRaftOutput(); !replica.canCampaign() {
			return
		}
	case raftpb.MsgReadIndex:
		if !replica.isLeader.Load() {
			replica.handleStatusRequest(message)
			return
		}
		replica.sendCommitsEagerly()
	case raftpb.MsgReadIndexResp:
		replica.confirmReads(message.Entries[0].Data, message.Index)
		return
	case raftpb.MsgHeartbeatResp:
		// An empty append detects lost entries. Reads, whose heartbeats have a context, cause one per tick.
		if len(message.Context) == 0 || replica.lastProbeTick != replica.manager.tick {
			replica.isProbingFollower, replica.lastProbeTick = true, replica.manager.tick
		}
		replica.recordFollowerResponse(message)
	case raftpb.MsgAppResp:
		replica.isProbingFollower = replica.isProbingFollower || message.IsRejection
		replica.recordFollowerResponse(message)
	default:
	}
	replica.stepMessage(decodeRaftMessage(message.RaftMessage, entryCount))
}

// handleLeaderMessage notes an append or a heartbeat, and reports whether Raft must see it.
func (replica *replica) handleLeaderMessage(message receivedMessage) bool {
	record := replica.log.Record
	isHeartbeat := message.getRaftType() == raftpb.MsgHeartbeat
	if isHeartbeat || message.Term != record.Term {
		replica.processRaftOutput()
	}
	if message.Term < record.Term {
		return true
	}
	if isHeartbeat && !replica.verifyCommitIndex(message.RaftMessage) {
		replica.rejectLeaderAfterLogLoss(message.Term)
		return false
	}
	replica.recordLeader(message.FromReplicaId, message.sender.storeID)
	if replica.isApplyBlocked {
		replica.manager.sendReply(message, &pb.RaftMessage{Kind: kindSnapshotRequest})
	}
	replica.truncatableIndex = message.TruncatableIndex
	if message.Kind != kindQuiesce {
		return true
	}
	replica.quiescedIndex, replica.isApplyDue = message.CommitIndex, true
	replica.markDirty()
	if message.Term > record.Term || message.CommitIndex > record.CommitIndex {
		replica.stepMessage(decodeRaftMessage(message.RaftMessage, 0))
		replica.isQuiescing = true
		replica.processRaftOutput()
		replica.isQuiescing = false
	}
	return false
}

// verifyCommitIndex reports whether the log still has the entry that a heartbeat commits. Raft trusts
// the follower's earlier acknowledgement, but an old disk may hold another entry at that index.
// A commit index that cannot be verified is removed from the heartbeat.
func (replica *replica) verifyCommitIndex(heartbeat *pb.RaftMessage) bool {
	switch record := replica.log.Record; {
	case heartbeat.CommitIndex > record.LastIndex:
		return false
	case heartbeat.CommitIndex <= record.CommitIndex || faults.IsDisabled(faults.HeartbeatLogCheck):
		return true
	case heartbeat.LogTerm == 0:
		heartbeat.CommitIndex = record.CommitIndex
		return true
	default:
		return replica.findTerm(heartbeat.CommitIndex) == heartbeat.LogTerm
	}
}

// findTerm returns the term of an entry, or 0 if it has been truncated.
func (replica *replica) findTerm(index uint64) uint64 {
	if index < replica.log.Record.TruncatedIndex {
		return 0
	}
	term, err := replica.log.Term(index)
	requireSuccess(err)
	return term
}

// countAppendableEntries returns the number of entries before the first ingest whose file is
// missing. It fetches the missing files, and the message is handled again when the first arrives.
func (replica *replica) countAppendableEntries(message receivedMessage) int {
	manager := replica.manager
	entryCount := len(message.Entries)
	for position, entry := range message.Entries {
		file := getIngestedFile(raftpb.EntryType(entry.Type), entry.Data)
		if file == nil || entry.Index <= replica.log.Record.CommitIndex || manager.config.StateMachine.HasFile(file) {
			continue
		}
		entryCount = min(entryCount, position)
		if manager.fileFetches[file.Name] == nil {
			manager.fileFetches[file.Name] = map[uint64]receivedMessage{}
			storeIDs := append([]uint64{message.sender.storeID}, replica.listOtherStores(message.sender.storeID)...)
			manager.tasks.Go(func() { manager.fetchFile(file, storeIDs) })
		}
		manager.fileFetches[file.Name][replica.rangeID] = message
	}
	return entryCount
}

// listOtherStores returns the stores of the members apart from this one and excludedStoreID.
func (replica *replica) listOtherStores(excludedStoreID uint64) []uint64 {
	var storeIDs []uint64
	for _, member := range replica.getPublishedState().state.Range.Replicas {
		if member.ReplicaId != replica.replicaID && member.StoreId != excludedStoreID {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	return storeIDs
}

func (manager *Manager) fetchFile(file *pb.FileReference, storeIDs []uint64) {
	ctx, cancel := manager.withTickTimeout(manager.lifetime, fetchTimeoutTicks)
	defer cancel()
	err := faults.Reach(ctx, "replica.ingest.before_fetch")
	if err == nil {
		err = manager.config.StateMachine.FetchFile(ctx, file, storeIDs)
	}
	if err != nil {
		manager.config.Logger.Debug("cannot fetch an ingested file", slog.String("file", file.Name), slog.Any("error", err))
		// The leader resends the entry; this pause bounds the rate of attempts.
		manager.sleepTicks(ctx, 1)
	}
	manager.events.postEvents(func() {
		waiting := manager.fileFetches[file.Name]
		delete(manager.fileFetches, file.Name)
		if err == nil {
			for _, message := range waiting {
				manager.handleMessage(message)
			}
		}
	})
}
