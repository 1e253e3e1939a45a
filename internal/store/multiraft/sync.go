package multiraft

// Ordinary appends become durable through the WAL, and everything else through Pebble's
// write-ahead log. Each has its own syncer, so that an append never waits for a sync of applied data.

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftcommand"
)

const (
	// diskStallTicks is the duration of a sync after which the store falls silent, so that its
	// peers replace its leaders.
	diskStallTicks = 20
	// maxSavedLogsPerIteration spreads a checkpoint over iterations.
	maxSavedLogsPerIteration = 16
)

// SyncTarget is a file whose writes a sync makes durable.
type SyncTarget int

// The targets of a sync.
const (
	SyncWAL SyncTarget = iota
	SyncDatabase
)

// syncer batches the syncs of one target.
type syncer struct {
	target SyncTarget
	// callbacks wait for a sync that has not started yet.
	callbacks []func()
	isUrgent  bool
	// running holds the callbacks of the sync in progress.
	running       []func()
	waitTickCount int
}

// checkpointState tracks a checkpoint, which saves to Pebble the logs that depend on
// a retired file of the WAL, so that the file can be reused.
type checkpointState struct {
	// replicasInWAL have used the WAL since their last checkpoint.
	replicasInWAL []*Replica
	// unsavedCount of those, from the first, belong to the running checkpoint.
	unsavedCount    int
	isCheckpointDue bool
}

// runAfterSync calls callback in the event loop once all writes to the file so far are durable.
// Callbacks run in order. Unless one is urgent, the sync waits for the deferral timer.
func (syncer *syncer) runAfterSync(isUrgent bool, callback func()) {
	syncer.callbacks = append(syncer.callbacks, callback)
	syncer.isUrgent = syncer.isUrgent || isUrgent
}

func (core *Core) requestSync(syncer *syncer) {
	syncer.isUrgent = syncer.isUrgent || core.isDeferralOver && len(syncer.callbacks) > 0
	if syncer.isUrgent && len(syncer.running) == 0 {
		syncer.running, syncer.callbacks, syncer.isUrgent = syncer.callbacks, syncer.running, false
		core.driver.StartSync(syncer.target)
	}
}

// FinishSync reports the end of Driver.StartSync.
func (core *Core) FinishSync(target SyncTarget) {
	syncer := &core.walSyncer
	if target == SyncDatabase {
		syncer = &core.databaseSyncer
	}
	syncer.waitTickCount = 0
	core.Status.IsDiskStalled.Store(core.isSyncOverdue())
	for _, callback := range syncer.running {
		callback()
	}
	syncer.running = slices.Delete(syncer.running, 0, len(syncer.running))
}

// RunAfterDatabaseSync calls callback once everything committed to the database so far is durable.
func (core *Core) RunAfterDatabaseSync(isUrgent bool, callback func()) {
	core.databaseSyncer.runAfterSync(isUrgent, callback)
}

func (core *Core) isSyncOverdue() bool {
	return max(core.walSyncer.waitTickCount, core.databaseSyncer.waitTickCount) >= diskStallTicks
}

func (syncer *syncer) countWaitTick() {
	if len(syncer.running) > 0 {
		syncer.waitTickCount++
	}
}

// detectDiskStall runs once per tick. While it returns true, the core's time stands still.
func (core *Core) detectDiskStall() (isStalled bool) {
	core.walSyncer.countWaitTick()
	core.databaseSyncer.countWaitTick()
	if isStalled = core.isSyncOverdue(); isStalled && !core.Status.IsDiskStalled.Swap(true) {
		core.config.Logger.Warn("disk sync is stalled; the store stops serving until it completes",
			slog.Int("wal_sync_ticks", core.walSyncer.waitTickCount), slog.Int("database_sync_ticks", core.databaseSyncer.waitTickCount))
		for _, replica := range core.tickingReplicas {
			replica.requests.failRequests(core.MakeStallError())
		}
	}
	return isStalled
}

// StartCheckpoint reports that the WAL has retired a file.
func (core *Core) StartCheckpoint() {
	core.isCheckpointDue, core.unsavedCount = true, len(core.replicasInWAL)
}

func (core *Core) advanceCheckpoint() {
	if !core.isCheckpointDue {
		return
	}
	count := min(core.unsavedCount, maxSavedLogsPerIteration)
	for _, replica := range core.replicasInWAL[:count] {
		replica.isInWAL = false
		if replica.isActive() && !replica.log.IsSaved() {
			requireSuccess(replica.log.Save(core.storage))
			replica.replication.evictEntries()
		}
	}
	clear(core.replicasInWAL[:count])
	core.replicasInWAL = core.replicasInWAL[count:]
	if core.unsavedCount -= count; core.unsavedCount > 0 {
		return
	}
	core.isCheckpointDue = false
	core.databaseSyncer.runAfterSync(true, core.driver.RecycleWALFile)
}

// getIngestedFile returns the file of an ingest entry, or nil.
func getIngestedFile(entryType raftpb.EntryType, data []byte) *pb.FileReference {
	if raftcommand.GetClass(entryType, data) != raftcommand.ClassIngest {
		return nil
	}
	_, command, err := raftcommand.Decode(entryType, data)
	requireSuccess(err)
	return command.GetData().GetIngest().GetFile()
}

// appendEntries returns the syncer that makes the entries and the hard state durable.
func (replica *Replica) appendEntries(entries []*raftpb.Entry) *syncer {
	core := replica.core
	for _, entry := range entries {
		if file := getIngestedFile(entry.GetType(), entry.Data); file != nil {
			replica.log.AddFile(entry.GetIndex(), file.Name)
		}
		if entry.GetType() != raftpb.EntryNormal {
			replica.changes.pendingMembershipIndex = entry.GetIndex()
		}
	}
	core.Status.WasActive.Store(true)
	isInWAL, err := core.storage.AppendToLog(replica.log, entries)
	requireSuccess(err)
	if replica.requests.timestampCache != nil {
		replica.requests.timestampCache.RecordAppend(replica.log.Record.LastIndex)
	}
	if !isInWAL {
		return &core.databaseSyncer
	}
	if !replica.isInWAL {
		replica.isInWAL = true
		core.replicasInWAL = append(core.replicasInWAL, replica)
	}
	return &core.walSyncer
}

// syncWaiter holds Raft's messages until a sync, and all earlier ones of the replica, have finished.
type syncWaiter struct {
	isSynced bool
	node     *raft.RawNode
	messages []*raftpb.Message
}

// deliverAfterSync delivers acknowledgements and votes once all the replica's writes are durable.
// requiredSyncer is nil if there are no new writes.
func (replica *Replica) deliverAfterSync(messages []*raftpb.Message, requiredSyncer *syncer) {
	if requiredSyncer == nil && len(messages) == 0 {
		return
	}
	waiter := &syncWaiter{isSynced: requiredSyncer == nil, node: replica.node, messages: messages}
	replica.syncWaiters = append(replica.syncWaiters, waiter)
	if requiredSyncer != nil {
		requiredSyncer.runAfterSync(!replica.replication.isFollowingLazily, func() {
			waiter.isSynced = true
			replica.deliverSyncedMessages()
		})
	} else if len(replica.syncWaiters) == 1 {
		replica.deliverSyncedMessages()
	}
}

func (replica *Replica) deliverSyncedMessages() {
	for len(replica.syncWaiters) > 0 && replica.syncWaiters[0].isSynced {
		waiter := replica.syncWaiters[0]
		if replica.syncWaiters = slices.Delete(replica.syncWaiters, 0, 1); waiter.node != replica.node {
			continue
		}
		for _, message := range waiter.messages {
			if message.GetTo() == replica.ReplicaID {
				replica.stepMessage(message)
			} else {
				replica.replication.sendRaftMessage(message)
			}
		}
	}
}
