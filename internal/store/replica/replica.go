package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// appliedState is a replica's state machine at one log index, apart from its Pebble data.
type appliedState struct {
	state  *pb.RangeState
	merge  *pb.MergeState
	freeze *pb.FreezeState
	index  uint64
	term   uint64
}

// replica is one member of a range's Raft group.
type replica struct {
	manager   *Manager
	rangeID   uint64
	replicaID uint64
	startKey  []byte

	// leaderStoreHint and reportedTerm copy event-loop state for routes and reports.
	leaderStoreHint atomic.Uint64
	reportedTerm    atomic.Uint64
	isLeader        atomic.Bool

	// viewMutex makes a commit to Pebble and the change of published atomic for views.
	viewMutex sync.Mutex
	published appliedState
	// isHidden refuses views, because the data is being replaced or has been deleted.
	isHidden bool
	// formerEndKey is the end of the span before the last split.
	formerEndKey []byte
	// sealTarget is an index at which the range is sealed and has that epoch.
	sealTarget struct{ epoch, index uint64 }
	// lastReportedSize belongs to the caller of CollectReports.
	lastReportedSize uint64

	// The remaining fields belong to the event loop.

	// applied follows published, which an applier changes first.
	applied appliedState
	log     *raftlog.Log
	// node is nil until the group first has work.
	node        *raft.RawNode
	role        raft.StateType
	syncWaiters []*syncWaiter
	// isInWAL means that the replica is in replicasInWAL.
	isInWAL bool
	// lastSender locates a member that this replica's descriptor does not list yet.
	lastSender struct{ replicaID, storeID uint64 }
	// truncatableIndex is the index up to which no member needs the log.
	truncatableIndex uint64

	// committedEntries wait for the task that has set isBusy.
	committedEntries []*raftpb.Entry
	// isBusy gives one task outside the event loop exclusive write access to the state machine.
	isBusy        bool
	idleCallbacks []func()
	// isInstalling suspends the replica while a snapshot replaces it.
	isInstalling bool
	// isApplyBlocked means that the log holds a merge whose right replica is missing, or a
	// command that needs damaged data.
	isApplyBlocked bool
	isDestroyed    bool
	isDirty        bool
	isAwake        bool
	isWakeDeferred bool
	// isReportDue means that the data has changed since the last tick.
	isReportDue bool
	// repairEndTick is 0 unless the replica is damaged and asks for a snapshot.
	repairEndTick uint64
	// isChanging means that a split, merge, move or transfer of the range runs on this store.
	isChanging bool

	electionState
	coalescingState
	recoveryState
	requestQueues
	tracker *leaderTracker
	// snapshots holds the snapshots being sent, by the receiver's replica id.
	snapshots map[uint64]*outgoingSnapshot
	// snapshotFailureCount and snapshotError describe the failures since the current move began.
	snapshotFailureCount int
	snapshotError        *pb.Error
}

func (manager *Manager) newReplica(log *raftlog.Log, applied appliedState) *replica {
	descriptor := applied.state.Range
	created := &replica{
		manager: manager, rangeID: descriptor.RangeId, replicaID: log.Record.ReplicaId,
		startKey: descriptor.Span.StartKey, published: applied, applied: applied, log: log,
	}
	// The last vote is the best guess at the leader.
	created.leaderStoreHint.Store(created.findStoreID(log.Record.Vote))
	created.reportedTerm.Store(log.Record.Term)
	return created
}

func (replica *replica) getDescriptor() *pb.RangeDescriptor {
	return replica.applied.state.Range
}

// getPublishedState may be called from any goroutine.
func (replica *replica) getPublishedState() appliedState {
	replica.viewMutex.Lock()
	defer replica.viewMutex.Unlock()
	return replica.published
}

// findStoreID returns the store of a member, or 0.
func (replica *replica) findStoreID(replicaID uint64) uint64 {
	if member := findMember(replica.getDescriptor(), replicaID); member != nil {
		return member.StoreId
	}
	if replica.lastSender.replicaID == replicaID {
		return replica.lastSender.storeID
	}
	return 0
}

// markDirty schedules processPendingWork for the current iteration.
func (replica *replica) markDirty() {
	if !replica.isDirty {
		replica.isDirty = true
		replica.manager.dirtyReplicas = append(replica.manager.dirtyReplicas, replica)
	}
}

// runWhenIdle calls callback once no task writes the state machine. The replica may have been destroyed by then.
func (replica *replica) runWhenIdle(callback func()) {
	if !replica.isBusy {
		callback()
		return
	}
	replica.idleCallbacks = append(replica.idleCallbacks, callback)
}

func (replica *replica) markIdle() {
	replica.isBusy = false
	replica.markDirty()
	callbacks := replica.idleCallbacks
	replica.idleCallbacks = nil
	for _, callback := range callbacks {
		replica.runWhenIdle(callback)
	}
}

// raftStorage adds the replica's membership to its log.
type raftStorage struct {
	*raftlog.Log
	replica *replica
}

// InitialState implements raft.Storage.
func (storage raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	record := storage.Record
	hardState := &raftpb.HardState{Term: new(record.Term), Vote: new(record.Vote), Commit: new(record.CommitIndex)}
	return hardState, makeConfState(storage.replica.getDescriptor()), nil
}

// Snapshot implements raft.Storage. Snapshots bypass Raft: see startSnapshot.
func (raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// loadNode returns the Raft state machine, and schedules the processing of its output.
func (replica *replica) loadNode() *raft.RawNode {
	replica.markDirty()
	if replica.node != nil {
		return replica.node
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: replica.replicaID,
		// Raft's own clock is never advanced: see election.go.
		ElectionTick:              2,
		HeartbeatTick:             1,
		Storage:                   raftStorage{replica.log, replica},
		Applied:                   replica.applied.index,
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

// stepMessage ignores Raft's errors, which report a response from a removed member.
func (replica *replica) stepMessage(message *raftpb.Message) {
	_ = replica.loadNode().Step(message)
}

// stepLocalMessage injects a message that Raft would send to itself on a tick.
func (replica *replica) stepLocalMessage(messageType raftpb.MessageType) {
	replica.stepMessage(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

// raiseTerm makes the replica a follower without a leader if term is above its own.
func (replica *replica) raiseTerm(term uint64) {
	if term > replica.log.Record.Term {
		// A follower ignores MsgUnreachable after it has adopted the term.
		replica.stepMessage(&raftpb.Message{Type: raftpb.MsgUnreachable.Enum(), From: new(raft.LocalAppendThread), Term: &term})
		replica.processRaftOutput()
	}
}

// processPendingWork runs once per iteration for each replica that an event has touched.
func (replica *replica) processPendingWork() {
	for replica.isActive() {
		replica.processRaftOutput()
		replica.applyCommittedEntries()
		if !replica.isActive() {
			break
		}
		replica.advanceRequests()
		if replica.node == nil || !replica.node.HasReady() {
			replica.dropSatisfiedStatuses()
			replica.truncateLog()
			break
		}
	}
	replica.isDirty, replica.isProbingFollower = false, false
}

func (replica *replica) isActive() bool {
	return !replica.isDestroyed && !replica.isInstalling
}

// processRaftOutput brings the log and the replica's role up to date with the messages stepped so far.
func (replica *replica) processRaftOutput() {
	for replica.node != nil && replica.node.HasReady() {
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
			replica.handleRoleChange(ready.SoftState)
		}
		for _, read := range ready.ReadStates {
			replica.confirmReads(read.RequestCtx, replica.clampReadIndex(read.Index))
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				replica.deliverAfterSync(message.Responses, requiredSyncer)
			case raft.LocalApplyThread:
				replica.committedEntries = append(replica.committedEntries, message.Entries...)
			default:
				replica.sendRaftMessage(message)
			}
		}
	}
}

// clampReadIndex raises a leader's readIndex to termStartIndex. With a single voter, Raft answers
// before the term's first entry commits, from a commit index that a restart may have lowered.
func (replica *replica) clampReadIndex(readIndex uint64) uint64 {
	return max(readIndex, replica.termStartIndex)
}

// appendEntries returns the syncer that makes the entries and the hard state durable.
func (replica *replica) appendEntries(entries []*raftpb.Entry) *syncer {
	manager := replica.manager
	for _, entry := range entries {
		if file := getIngestedFile(entry.GetType(), entry.Data); file != nil {
			replica.log.AddFile(entry.GetIndex(), file.Name)
		}
		if entry.GetType() != raftpb.EntryNormal {
			replica.pendingMembershipIndex = entry.GetIndex()
		}
	}
	manager.wasActive.Store(true)
	isInWAL, err := replica.log.Append(manager.batch, manager.wal, entries)
	requireSuccess(err)
	if replica.tracker != nil {
		replica.tracker.RecordAppend(replica.log.Record.LastIndex)
	}
	if !isInWAL {
		return &manager.databaseSyncer
	}
	if !replica.isInWAL {
		replica.isInWAL = true
		manager.replicasInWAL = append(manager.replicasInWAL, replica)
	}
	return &manager.walSyncer
}

// deliverAfterSync delivers acknowledgements and votes once all the replica's writes are durable.
// requiredSyncer is nil if there are no new writes.
func (replica *replica) deliverAfterSync(responses []*raftpb.Message, requiredSyncer *syncer) {
	node := replica.node
	deliverResponses := func() {
		if replica.node != node {
			return
		}
		for _, response := range responses {
			if response.GetTo() == replica.replicaID {
				replica.stepMessage(response)
			} else {
				replica.sendRaftMessage(response)
			}
		}
	}
	switch {
	case requiredSyncer != nil:
		replica.runAfterSync(requiredSyncer, deliverResponses)
	case len(replica.syncWaiters) > 0:
		replica.runAfterSync(&replica.manager.walSyncer, deliverResponses)
	default:
		deliverResponses()
	}
}

// truncateLog deletes applied entries that no member needs.
func (replica *replica) truncateLog() {
	// A deletion from Pebble waits for a batch, or for the end of the log.
	const minStoredEntryCount = 32
	record := replica.log.Record
	index := min(replica.truncatableIndex, replica.applied.index)
	if record.SizeBytes > replica.manager.config.MaxLogBytes && len(replica.snapshots) == 0 ||
		record.SizeBytes > 8*replica.manager.config.MaxLogBytes {
		// Half of the log remains for followers that are only slightly behind.
		index = max(index, min(replica.applied.index, (record.TruncatedIndex+record.LastIndex+1)/2))
	} else if replica.log.HasStoredEntries() && index < min(record.TruncatedIndex+minStoredEntryCount, record.LastIndex) {
		index = 0
	}
	requireSuccess(replica.log.Truncate(replica.manager.batch, index))
	replica.evictEntries()
}

func (replica *replica) evictEntries() {
	if replica.log.CanEvict(replica.applied.index, replica.quiescedIndex == replica.applied.index) {
		replica.manager.commitBatch()
		replica.log.EvictEntries(replica.applied.index)
	}
}

func findMember(descriptor *pb.RangeDescriptor, replicaID uint64) *pb.Replica {
	index := slices.IndexFunc(descriptor.GetReplicas(), func(member *pb.Replica) bool { return member.ReplicaId == replicaID })
	if index < 0 {
		return nil
	}
	return descriptor.Replicas[index]
}

// raftLogger discards Raft's narration, which would be a line per election of every range.
type raftLogger struct{ replica *replica }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (logger raftLogger) Error(values ...any) { logger.Errorf("%s", fmt.Sprint(values...)) }
func (logger raftLogger) Fatal(values ...any) { logger.Panic(values...) }
func (logger raftLogger) Panic(values ...any) { logger.Panicf("%s", fmt.Sprint(values...)) }

func (logger raftLogger) Errorf(format string, values ...any) {
	logger.replica.manager.config.Logger.Error(fmt.Sprintf(format, values...), slog.Uint64("range_id", logger.replica.rangeID))
}

func (logger raftLogger) Fatalf(format string, values ...any) { logger.Panicf(format, values...) }

func (logger raftLogger) Panicf(format string, values ...any) {
	panic(fmt.Sprintf("raft: store_id=%d, range_id=%d: %s", logger.replica.manager.config.StoreID, logger.replica.rangeID, fmt.Sprintf(format, values...)))
}
