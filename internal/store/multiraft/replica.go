package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/raftlog"
)

// Replica is one member of a range's Raft group. It connects the Raft state machine to the log, and
// to the parts that each decide one matter.
type Replica struct {
	// RangeID and ReplicaID are constant.
	RangeID, ReplicaID uint64
	core               *Core
	startKey           []byte
	publication

	// applied follows published, which an ApplyTask changes first.
	applied AppliedState
	log     *raftlog.Log
	// node is nil until the group first has work, and on an idle follower.
	node *raft.RawNode
	// mayHaveOutput is set by loadNode, through which node gets all its input.
	mayHaveOutput bool
	syncWaiters   []*syncWaiter
	// lastSender locates a member that this replica's descriptor does not list yet.
	lastSender struct{ replicaID, storeID uint64 }

	// isInstalling suspends the replica while a snapshot replaces it.
	isInstalling bool
	isDestroyed  bool
	isTicking    bool
	// These mean that the replica is in dirtyReplicas, tickingReplicas, deferredUnquiesces, replicasInWAL and idleFollowers.
	isDirty, isInTickList, isUnquiesceDeferred, isInWAL, isUnloadScheduled bool

	election    election
	replication logReplication
	recovery    recovery
	requests    requestQueue
	applier     applier
	changes     rangeChanges
	snapshots   snapshotTransfers
}

func (core *Core) newReplica(log *raftlog.Log, applied AppliedState) *Replica {
	descriptor := applied.State.Range
	created := &Replica{
		core: core, RangeID: descriptor.RangeId, ReplicaID: log.Record.ReplicaId,
		startKey: descriptor.Span.StartKey, publication: publication{published: applied}, applied: applied, log: log,
	}
	created.election.replica, created.replication.replica, created.recovery.replica, created.requests.replica = created, created, created, created
	created.applier.replica, created.changes.replica, created.snapshots.replica = created, created, created
	// The last vote is the best guess at the leader.
	created.leaderStoreHint.Store(created.findStoreID(log.Record.Vote))
	created.reportedTerm.Store(log.Record.Term)
	return created
}

func (replica *Replica) getDescriptor() *pb.RangeDescriptor {
	return replica.applied.State.Range
}

func (replica *Replica) getLogPosition() LogPosition {
	return LogPosition{replica.log.Record.LastTerm, replica.log.Record.LastIndex}
}

// findTerm returns the term of an entry, or 0 if it has been truncated.
func (replica *Replica) findTerm(index uint64) uint64 {
	if index < replica.log.Record.TruncatedIndex {
		return 0
	}
	term, err := replica.log.Term(index)
	requireSuccess(err)
	return term
}

// findStoreID returns the store of a member, or 0.
func (replica *Replica) findStoreID(replicaID uint64) uint64 {
	if member := membership.FindMember(replica.getDescriptor(), replicaID); member != nil {
		return member.StoreId
	}
	if replica.lastSender.replicaID == replicaID {
		return replica.lastSender.storeID
	}
	return 0
}

// markDirty schedules processPendingWork for the current iteration.
func (replica *Replica) markDirty() {
	if !replica.isDirty {
		replica.isDirty = true
		replica.core.dirtyReplicas = append(replica.core.dirtyReplicas, replica)
	}
}

// raftStorage adds the replica's membership to its log.
type raftStorage struct {
	*raftlog.Log
	replica *Replica
}

// InitialState implements raft.Storage.
func (storage raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	record := storage.Record
	hardState := &raftpb.HardState{Term: new(record.Term), Vote: new(record.Vote), Commit: new(record.CommitIndex)}
	return hardState, membership.MakeConfState(storage.replica.getDescriptor()), nil
}

// Snapshot implements raft.Storage. Snapshots bypass Raft: see startSnapshot.
func (raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// loadNode returns the Raft state machine, and schedules the processing of its output.
func (replica *Replica) loadNode() *raft.RawNode {
	replica.markDirty()
	if replica.mayHaveOutput = true; replica.node != nil {
		return replica.node
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: replica.ReplicaID,
		// Raft's own clock is never advanced: see ticks.go.
		ElectionTick:              2,
		HeartbeatTick:             1,
		Storage:                   raftStorage{replica.log, replica},
		Applied:                   replica.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             512 << 10,
		MaxCommittedSizePerReady:  16 << 20,
		MaxUncommittedEntriesSize: 64 << 20,
		MaxInflightMsgs:           128,
		MaxInflightBytes:          8 << 20,
		PreVote:                   true,
		Logger:                    raftLogger{replica},
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
	})
	requireSuccess(err)
	replica.node = node
	return node
}

// unloadNode discards Raft's memory, and with it the responses that wait for a sync.
func (replica *Replica) unloadNode() {
	if replica.isLeader.Swap(false) {
		replica.core.Status.LeaderCount.Add(-1)
	}
	replica.node, replica.election, replica.replication = nil, election{replica: replica}, logReplication{replica: replica}
	replica.applier.committedEntries, replica.applier.isBlocked, replica.snapshots.repairEndTick = nil, false, 0
}

// forceCommitIndex requires an idle replica with a synced log. Raft takes a commit index only from
// a leader or from storage, so the node is loaded again.
func (replica *Replica) forceCommitIndex(index uint64) {
	replica.unloadNode()
	replica.log.SetHardState(replica.log.Record.Term, replica.log.Record.Vote, index)
	replica.loadNode()
	replica.election.suspectLeader()
}

// stepMessage ignores Raft's errors, which report a response from a removed member.
func (replica *Replica) stepMessage(message *raftpb.Message) {
	_ = replica.loadNode().Step(message)
	replica.core.scratchMessage = raftpb.Message{}
}

// stepLocalMessage injects a message that Raft would send to itself on a tick.
func (replica *Replica) stepLocalMessage(messageType raftpb.MessageType) {
	replica.stepMessage(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

// raiseTerm makes the replica a follower without a leader if term is above its own.
func (replica *Replica) raiseTerm(term uint64) {
	if term > replica.log.Record.Term {
		// A follower ignores MsgUnreachable after it has adopted the term.
		replica.stepMessage(&raftpb.Message{Type: raftpb.MsgUnreachable.Enum(), From: new(raft.LocalAppendThread), Term: &term})
		replica.processRaftOutput()
	}
}

// processPendingWork runs once per iteration for each replica that an event has touched.
func (replica *Replica) processPendingWork() {
	for replica.isActive() {
		replica.processRaftOutput()
		replica.applier.applyCommittedEntries()
		if !replica.isActive() {
			break
		}
		replica.requests.advanceRequests()
		if !replica.hasRaftOutput() {
			replica.recovery.dropSatisfiedStatuses()
			replica.replication.truncateLog()
			replica.assertInvariants()
			break
		}
	}
	replica.isDirty, replica.replication.isProbingFollower = false, false
}

func (replica *Replica) isActive() bool {
	return !replica.isDestroyed && !replica.isInstalling
}

// hasRaftOutput avoids most calls of HasReady, which allocates.
func (replica *Replica) hasRaftOutput() bool {
	replica.mayHaveOutput = replica.mayHaveOutput && replica.node != nil && replica.node.HasReady()
	return replica.mayHaveOutput
}

// processRaftOutput brings the log and the replica's role up to date with the messages stepped so far.
func (replica *Replica) processRaftOutput() {
	for replica.hasRaftOutput() {
		ready := replica.node.Ready()
		isSaveRequired := false
		if hardState := ready.HardState; !raft.IsEmptyHardState(hardState) {
			if hardState.GetTerm() != replica.log.Record.Term {
				replica.reportedTerm.Store(hardState.GetTerm())
			}
			isSaveRequired = replica.log.SetHardState(hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit())
		}
		var requiredSyncer *syncer
		if isSaveRequired || len(ready.Entries) > 0 {
			requiredSyncer = replica.appendEntries(ready.Entries)
		}
		if ready.SoftState != nil {
			replica.election.handleRoleChange(ready.SoftState)
		}
		for _, read := range ready.ReadStates {
			replica.requests.confirmReads(read.RequestCtx, replica.election.clampReadIndex(read.Index))
		}
		for _, message := range ready.Messages {
			switch {
			case message.GetType() == raftpb.MsgVote:
				// Raft would elect the candidate on the other votes alone. After a crash that loses its
				// term, it could lead that term again and give other entries the same positions.
				replica.deliverAfterSync([]*raftpb.Message{message}, requiredSyncer)
			case message.GetTo() == raft.LocalAppendThread:
				replica.deliverAfterSync(message.Responses, requiredSyncer)
			case message.GetTo() == raft.LocalApplyThread:
				replica.applier.addCommittedEntries(message.Entries)
			default:
				replica.replication.sendRaftMessage(message)
			}
		}
	}
}

// ListLogFiles returns the segment files that the log needs. The result is valid until the event ends.
func (replica *Replica) ListLogFiles() []*pb.LogFile {
	return replica.log.Record.Files
}
