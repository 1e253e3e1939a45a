package multiraft

import (
	"errors"
	"fmt"
	"log/slog"
	"math"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

const (
	// A new range starts as if from a snapshot, so that its index is above that of a missing replica.
	initialIndex = 10
	initialTerm  = 5
	// maxDestroyedReplicasPerEvent keeps the event loop responsive while a large keyspace is dropped.
	maxDestroyedReplicasPerEvent = 64
)

// LoadReplica adds a stored replica. The caller loads all replicas and dropped keyspaces, passes the
// WAL's entries to ReplayEntry, calls FinishLoading, and syncs the database before the first iteration.
func (core *Core) LoadReplica(record *pb.LogRecord, applied AppliedState) {
	core.registerReplica(core.newReplica(core.storage.OpenLog(applied.State.Range.RangeId, record), applied))
}

// LoadDroppedKeyspace adds a keyspace that is stored as dropped.
func (core *Core) LoadDroppedKeyspace(keyspaceID uint32) {
	core.droppedKeyspaces[keyspaceID] = struct{}{}
}

// ReplayEntry completes a loaded log from the WAL.
func (core *Core) ReplayEntry(entry raftlog.WALEntry) {
	if loaded := core.replicas[entry.RangeID]; loaded != nil {
		loaded.log.Replay(entry)
	}
}

// FinishLoading saves the replayed entries in the database, and starts the recovery of the replicas.
func (core *Core) FinishLoading() (err error) {
	defer catchFailure(&err)
	replicas := core.ListReplicas()
	core.limitUnsavedEntries(replicas)
	for _, loaded := range replicas {
		isLogIntact := loaded.applied.Index <= loaded.log.Record.LastIndex
		requireSuccess(loaded.restoreLog())
		loaded.recovery.recoverAfterRestart(isLogIntact)
	}
	core.commitBatch()
	for _, loaded := range replicas {
		loaded.log.EvictEntries(math.MaxUint64)
		if loaded.log.Record.CommitIndex > loaded.applied.Index {
			loaded.loadNode()
		}
		if loaded.log.Record.LastIndex > loaded.log.Record.CommitIndex {
			// The entries may include a split that meta's directory shows, so that no request would cause an election.
			loaded.unquiesceLater()
		}
	}
	core.publishRecoveryReport()
	return nil
}

// restoreLog saves the replayed entries. A WAL that is damaged, or older than Pebble, may end
// before the applied index. The replica then recovers like one on an old disk.
func (replica *Replica) restoreLog() (err error) {
	core, applied, record := replica.core, replica.applied, replica.log.Record
	if applied.Index < record.TruncatedIndex {
		return fmt.Errorf("range_id=%d: applied index=%d precedes the log {%v}", replica.RangeID, applied.Index, record)
	}
	replica.log.SetHardState(record.Term, record.Vote, max(record.CommitIndex, min(applied.Index, record.LastIndex)))
	if !replica.log.IsSaved() {
		err = replica.log.Save(core.storage)
	}
	if err == nil && applied.Index > record.LastIndex {
		core.config.Logger.Warn("the WAL has lost applied log entries", slog.Uint64("range_id", replica.RangeID),
			slog.Uint64("last_index", record.LastIndex), slog.Uint64("applied_index", applied.Index))
		replica.log, err = replica.log.Restore(core.storage, applied.Index, applied.Term)
	}
	return err
}

// writeNewReplica writes the first state of this store's replica of a new range.
func (core *Core) writeNewReplica(state *pb.RangeState, preferredLeaderID uint64) *Replica {
	return core.writeReplicaAt(state, LogPosition{initialTerm, initialIndex}, preferredLeaderID)
}

func (core *Core) writeReplicaAt(state *pb.RangeState, position LogPosition, preferredLeaderID uint64) *Replica {
	log := core.storage.OpenLog(state.Range.RangeId, &pb.LogRecord{
		ReplicaId: state.Range.FindReplica(core.config.StoreID).ReplicaId,
		// Nobody campaigns in initialTerm, so the vote is only a hint.
		Term: initialTerm, Vote: preferredLeaderID, CommitIndex: position.Index,
		TruncatedIndex: position.Index, TruncatedTerm: position.Term, LastIndex: position.Index, LastTerm: position.Term,
	})
	applied := AppliedState{State: state, Index: position.Index, Term: position.Term}
	requireSuccess(errors.Join(log.Save(core.storage), applied.WriteAll(core.storage)))
	return core.newReplica(log, applied)
}

func (core *Core) isKeyspaceDropped(key []byte) bool {
	_, isDropped := core.droppedKeyspaces[keys.GetKeyspaceID(key)]
	return isDropped
}

func (core *Core) isBeingInstalled(descriptor *pb.RangeDescriptor) bool {
	for _, span := range core.installs {
		if span.Overlaps(descriptor.Span) {
			return true
		}
	}
	return false
}

func (core *Core) readTombstone(rangeID uint64) *pb.RangeTombstone {
	tombstone, err := core.storage.ReadTombstone(rangeID)
	requireSuccess(err)
	return tombstone
}

// CreateRange creates this store's replica of a new, empty range, unless the store has ever held one.
func (core *Core) CreateRange(route *pb.RangeRoute, request *pb.CreateRangesRequest) {
	descriptor := route.Range
	if retained, _ := core.findRetainedSpans(descriptor.Span); len(retained) > 0 || core.replicas[descriptor.RangeId] != nil || core.isKeyspaceDropped(descriptor.Span.StartKey) ||
		core.isBeingInstalled(descriptor) || len(core.ListOverlappingReplicas(descriptor.Span, 1)) > 0 ||
		core.readTombstone(descriptor.RangeId) != nil {
		return
	}
	created := core.writeNewReplica(&pb.RangeState{Range: descriptor, IsSealed: request.IsSealed}, descriptor.FindReplica(route.LeaderStoreId).GetReplicaId())
	core.registerReplica(created)
	if request.ProcessId == 0 || request.ProcessId != core.config.ProcessID {
		created.recovery.startRecovery() // The range may be older than this process, whose predecessor may have had it.
	}
	// The meta leader that knows the range may fail before its followers have copied it.
	core.driver.ReportReplica(created, true)
	core.replayEarlyMessages(descriptor.RangeId)
}

// writeRemoval replaces the replica's log and records with a tombstone. successor is the evidence
// that the replica is obsolete, or nil if its keyspace was dropped. splits, which may be nil, came with it.
func (replica *Replica) writeRemoval(writer raftlog.Writer, successor *pb.RangeDescriptor, splits ...*pb.EntryPosition) error {
	tombstone := &pb.RangeTombstone{MinReplicaId: math.MaxUint64, StartKey: replica.startKey, Successor: successor}
	tombstone.RecentSplits = chooseLaterSplits(replica.applied.RecentSplits, splits)
	if successor.GetRangeId() == replica.RangeID {
		tombstone.MinReplicaId = replica.ReplicaID + 1
	}
	return errors.Join(
		replica.log.Destroy(writer),
		writer.Delete(raftlog.MakeRecordKey(replica.RangeID, raftlog.ReplicaRecordKind), nil),
		writer.Delete(raftlog.MakeRecordKey(replica.RangeID, raftlog.AppliedRecordKind), nil),
		writeMessage(writer, raftlog.MakeTombstoneKey(replica.RangeID), tombstone),
	)
}

// finishRemoval ends a replica whose removal has been committed.
func (replica *Replica) finishRemoval() {
	core := replica.core
	replica.isDestroyed = true
	replica.unloadNode()
	replica.recovery.cancelRecovery()
	replica.quiesce()
	core.unregisterReplica(replica)
	for _, snapshot := range replica.snapshots.outgoing {
		snapshot.cancel()
	}
	if replica.requests.hasRequests() {
		replica.requests.failRequests(core.MakeMissingRangeError(replica.RangeID))
	}
}

// destroy deletes an idle replica with its data, except for the keys after successor's span.
func (replica *Replica) destroy(successor *pb.RangeDescriptor, splits ...*pb.EntryPosition) {
	core, span := replica.core, replica.getDescriptor().Span
	if successor != nil {
		core.replaceRetainedSpans(span, replica.retainKeysFrom(core.storage, successor.Span.EndKey)...)
		span = span.Intersect(successor.Span)
	}
	replica.hideFromViews()
	requireSuccess(errors.Join(replica.writeRemoval(core.storage, successor, splits...), core.storage.ClearSpan(span)))
	core.commitBatch()
	replica.finishRemoval()
	rangeEventCounter.WithLabelValues("replica_destroyed").Inc()
}

// DropKeyspace marks a keyspace as dropped and destroys some of its replicas. The caller repeats it until isDone.
func (core *Core) DropKeyspace(keyspaceID uint32, finish func(isDone bool)) {
	span := keys.MakeKeyspaceSpan(keyspaceID)
	if !core.isKeyspaceDropped(span.StartKey) {
		core.droppedKeyspaces[keyspaceID] = struct{}{}
		requireSuccess(core.storage.Set(raftlog.MakeDroppedKeyspaceKey(keyspaceID), nil, nil))
	}
	core.deleteRetainedData(span)
	remaining := core.ListOverlappingReplicas(span, maxDestroyedReplicasPerEvent)
	pendingCount := len(remaining)
	if pendingCount == 0 {
		finish(true)
	}
	for _, replica := range remaining {
		replica.applier.runWhenIdle(func() {
			if !replica.isDestroyed {
				replica.destroy(nil)
			}
			if pendingCount--; pendingCount == 0 {
				finish(false)
			}
		})
	}
}
