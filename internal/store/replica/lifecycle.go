package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

const (
	// A new range starts as if from a snapshot, so that its index is above that of a missing replica.
	initialIndex = 10
	initialTerm  = 5
	// maxCreatedRangesPerEvent keeps the event loop responsive while a large keyspace is created.
	maxCreatedRangesPerEvent = 256
	// maxPointDeletionCount is the number of keys above which a span is cleared by a range deletion.
	maxPointDeletionCount = 256
	walLossMessage        = "the WAL has lost applied log entries"
)

type marshaler interface{ MarshalVT() ([]byte, error) }

func writeMessage(writer raftlog.Writer, key []byte, message marshaler) error {
	value, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return writer.Set(key, value, nil)
}

func (applied *appliedState) makeRecord() *pb.ReplicaRecord {
	return &pb.ReplicaRecord{State: applied.state, Merge: applied.merge, Freeze: applied.freeze}
}

// writeProgress saves what a transactional command changes.
func (applied *appliedState) writeProgress(writer raftlog.Writer) error {
	record := &pb.AppliedRecord{Index: applied.index, Term: applied.term, DeltaStatistics: applied.state.DeltaStatistics}
	return writeMessage(writer, raftlog.MakeRecordKey(applied.state.Range.RangeId, raftlog.AppliedRecordKind), record)
}

func (applied *appliedState) writeAll(writer raftlog.Writer) error {
	key := raftlog.MakeRecordKey(applied.state.Range.RangeId, raftlog.ReplicaRecordKind)
	return errors.Join(writeMessage(writer, key, applied.makeRecord()), applied.writeProgress(writer))
}

// visitPairs calls visit, in key order, until it returns an error.
func visitPairs(reader pebble.Reader, span pebble.KeyRange, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = err == nil && iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

func makePrefixSpan(prefix byte) pebble.KeyRange {
	return pebble.KeyRange{Start: []byte{prefix}, End: []byte{prefix + 1}}
}

func (manager *Manager) loadReplicas() error {
	db := manager.config.DB
	err := visitPairs(db, makePrefixSpan(raftlog.DroppedKeyspacePrefix), func(key, _ []byte) error {
		manager.droppedKeyspaces[binary.BigEndian.Uint32(key[1:])] = struct{}{}
		return nil
	})
	if err != nil {
		return err
	}
	var logRecord *pb.LogRecord
	var record *pb.ReplicaRecord
	err = visitPairs(db, makePrefixSpan(raftlog.RecordPrefix), func(key, value []byte) error {
		switch raftlog.GetRecordKind(key) {
		case raftlog.LogRecordKind:
			logRecord, record = &pb.LogRecord{}, nil
			return logRecord.UnmarshalVT(value)
		case raftlog.ReplicaRecordKind:
			record = &pb.ReplicaRecord{}
			return errors.Join(record.UnmarshalVT(value), replicaRecordSchema.checkKnownFields(value))
		default:
		}
		progress := &pb.AppliedRecord{}
		if err := progress.UnmarshalVT(value); err != nil || logRecord == nil || record == nil {
			return errors.Join(fmt.Errorf("incomplete replica records at key %x", key), err)
		}
		record.State.DeltaStatistics = progress.DeltaStatistics
		log := raftlog.New(db, record.State.Range.RangeId, logRecord)
		logRecord = nil
		manager.registerReplica(manager.newReplica(log, appliedState{record.State, record.Merge, record.Freeze, progress.Index, progress.Term}))
		return nil
	})
	if err != nil {
		return err
	}
	return manager.replayWAL()
}

// replayWAL completes the logs in Pebble, restarts their replicas and empties the WAL.
func (manager *Manager) replayWAL() error {
	err := manager.wal.Replay(func(entry raftlog.WALEntry) {
		if loaded := manager.replicas[entry.RangeID]; loaded != nil {
			loaded.log.Replay(entry)
		}
	})
	if err != nil {
		return err
	}
	for _, loaded := range manager.replicas {
		isLogIntact := loaded.applied.index <= loaded.log.Record.LastIndex
		if err := loaded.restoreLog(); err != nil {
			return err
		}
		loaded.recoverAfterRestart(isLogIntact)
	}
	if err := errors.Join(manager.batch.Commit(pebble.NoSync), manager.wal.SyncDatabase()); err != nil {
		return err
	}
	manager.batch.Reset()
	for _, loaded := range manager.replicas {
		loaded.log.EvictEntries(math.MaxUint64)
		if loaded.log.Record.CommitIndex > loaded.applied.index {
			loaded.loadNode()
		}
	}
	return manager.wal.Start()
}

// restoreLog saves the replayed entries. A WAL that is damaged, or older than Pebble, may end
// before the applied index. The replica then recovers like one on an old disk.
func (replica *replica) restoreLog() (err error) {
	manager, applied, record := replica.manager, replica.applied, replica.log.Record
	if applied.index < record.TruncatedIndex {
		return fmt.Errorf("range_id=%d: applied index=%d precedes the log {%v}", replica.rangeID, applied.index, record)
	}
	replica.log.SetHardState(record.Term, record.Vote, max(record.CommitIndex, min(applied.index, record.LastIndex)))
	if !replica.log.IsSaved() {
		err = replica.log.Save(manager.batch)
	}
	if err == nil && applied.index > record.LastIndex {
		manager.config.Logger.Warn(walLossMessage, slog.Uint64("range_id", replica.rangeID),
			slog.Uint64("last_index", record.LastIndex), slog.Uint64("applied_index", applied.index))
		replica.log, err = replica.log.Restore(manager.batch, applied.index, applied.term)
	}
	return err
}

// writeNewReplica writes the first state of this store's replica of a new range.
func (manager *Manager) writeNewReplica(state *pb.RangeState, preferredLeaderID uint64) *replica {
	log := raftlog.New(manager.config.DB, state.Range.RangeId, &pb.LogRecord{
		ReplicaId: state.Range.FindReplica(manager.config.StoreID).ReplicaId,
		// Nobody campaigns in initialTerm, so the vote is only a hint.
		Term: initialTerm, Vote: preferredLeaderID, CommitIndex: initialIndex,
		TruncatedIndex: initialIndex, TruncatedTerm: initialTerm, LastIndex: initialIndex, LastTerm: initialTerm,
	})
	applied := appliedState{state: state, index: initialIndex, term: initialTerm}
	requireSuccess(errors.Join(log.Save(manager.batch), applied.writeAll(manager.batch)))
	return manager.newReplica(log, applied)
}

func (manager *Manager) isKeyspaceDropped(key []byte) bool {
	_, isDropped := manager.droppedKeyspaces[keys.GetKeyspaceID(key)]
	return isDropped
}

func (manager *Manager) isBeingInstalled(descriptor *pb.RangeDescriptor) bool {
	for _, span := range manager.installs {
		if span.Overlaps(descriptor.Span) {
			return true
		}
	}
	return false
}

func (manager *Manager) createRanges(ctx context.Context, request *pb.CreateRangesRequest) *pb.Error {
	storeID := manager.config.StoreID
	if request.StoreId != storeID {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "store_id=%d (expected %d)", request.StoreId, storeID)
	}
	for _, route := range request.Routes {
		if span := route.Range.GetSpan(); span.IsEmpty() || len(span.StartKey) < keys.PrefixLength || route.Range.FindReplica(storeID) == nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "descriptor {%v} needs a span and a replica on store_id=%d", route.Range, storeID)
		}
	}
	for routes := range slices.Chunk(request.Routes, maxCreatedRangesPerEvent) {
		rejection := manager.runInLoop(ctx, func() *pb.Error {
			for _, route := range routes {
				manager.createRange(route, request)
			}
			return nil
		})
		if rejection != nil {
			return rejection
		}
	}
	return manager.syncDatabase(ctx)
}

func (manager *Manager) createRange(route *pb.RangeRoute, request *pb.CreateRangesRequest) {
	descriptor := route.Range
	if manager.replicas[descriptor.RangeId] != nil || manager.isKeyspaceDropped(descriptor.Span.StartKey) ||
		manager.isBeingInstalled(descriptor) || len(manager.listOverlappingReplicas(descriptor.Span, 1)) > 0 ||
		manager.readTombstone(descriptor.RangeId) != nil {
		return
	}
	created := manager.writeNewReplica(&pb.RangeState{Range: descriptor, IsSealed: request.IsSealed}, descriptor.FindReplica(route.LeaderStoreId).GetReplicaId())
	manager.registerReplica(created)
	if request.ProcessId == 0 || request.ProcessId != manager.config.ProcessID {
		created.startRecovery() // The range may be older than this process, whose predecessor may have had it.
	}
	manager.replayEarlyMessages(descriptor.RangeId)
}

// clearSpan deletes the Pebble data of a logical span.
func (manager *Manager) clearSpan(batch *pebble.Batch, span *pb.Span) error {
	errTooManyKeys := errors.New("too many keys for point deletions")
	for _, physicalSpan := range manager.config.StateMachine.GetPhysicalSpans(span) {
		keyCount := 0
		err := visitPairs(manager.config.DB, physicalSpan, func(key, _ []byte) error {
			if keyCount++; keyCount > maxPointDeletionCount {
				return errTooManyKeys
			}
			return batch.Delete(key, nil)
		})
		if errors.Is(err, errTooManyKeys) {
			err = batch.DeleteRange(physicalSpan.Start, physicalSpan.End, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeRemoval replaces the replica's log and records with a tombstone. successor is the evidence
// that the replica is obsolete, or nil if its keyspace was dropped.
func (replica *replica) writeRemoval(writer raftlog.Writer, successor *pb.RangeDescriptor) error {
	tombstone := &pb.RangeTombstone{MinReplicaId: math.MaxUint64, StartKey: replica.startKey, Successor: successor}
	if successor.GetRangeId() == replica.rangeID {
		tombstone.MinReplicaId = replica.replicaID + 1
	}
	return errors.Join(
		replica.log.Destroy(writer),
		writer.Delete(raftlog.MakeRecordKey(replica.rangeID, raftlog.ReplicaRecordKind), nil),
		writer.Delete(raftlog.MakeRecordKey(replica.rangeID, raftlog.AppliedRecordKind), nil),
		writeMessage(writer, raftlog.MakeTombstoneKey(replica.rangeID), tombstone),
	)
}

// hideFromViews makes new views fail.
func (replica *replica) hideFromViews() {
	replica.viewMutex.Lock()
	defer replica.viewMutex.Unlock()
	replica.isHidden = true
}

// unloadNode discards Raft's memory, and with it the responses that wait for a sync.
func (replica *replica) unloadNode() {
	if replica.isLeader.Swap(false) {
		replica.manager.leaderCount.Add(-1)
	}
	replica.node, replica.role, replica.committedEntries = nil, 0, nil
	replica.electionState, replica.isApplyBlocked, replica.repairEndTick = electionState{}, false, 0
}

// finishRemoval ends a replica whose removal has been committed.
func (replica *replica) finishRemoval() {
	manager := replica.manager
	replica.isDestroyed = true
	replica.unloadNode()
	replica.cancelRecovery()
	replica.fallAsleep()
	manager.unregisterReplica(replica)
	for _, snapshot := range replica.snapshots {
		snapshot.cancel()
	}
	if replica.hasRequests() {
		replica.failRequests(manager.makeMissingRangeError(replica.rangeID))
	}
}

// destroy deletes an idle replica with its data.
func (replica *replica) destroy(successor *pb.RangeDescriptor) {
	manager := replica.manager
	replica.hideFromViews()
	requireSuccess(errors.Join(replica.writeRemoval(manager.batch, successor), manager.clearSpan(manager.batch, replica.getDescriptor().Span)))
	manager.commitBatch()
	replica.finishRemoval()
	rangeEventCounter.WithLabelValues("replica_destroyed").Inc()
}

// dropKeyspace destroys the replicas of a keyspace, a few per event. The caller must repeat it
// after a crash, which meta does while the store reports the keyspace.
func (manager *Manager) dropKeyspace(ctx context.Context, keyspaceID uint32) *pb.Error {
	span := keys.MakeKeyspaceSpan(keyspaceID)
	for {
		isDone, err := callLoop(ctx, manager, func(finish func(bool)) {
			if !manager.isKeyspaceDropped(span.StartKey) {
				manager.droppedKeyspaces[keyspaceID] = struct{}{}
				requireSuccess(manager.batch.Set(raftlog.MakeDroppedKeyspaceKey(keyspaceID), nil, nil))
			}
			remaining := manager.listOverlappingReplicas(span, maxCreatedRangesPerEvent/4)
			pendingCount := len(remaining)
			if pendingCount == 0 {
				finish(true)
			}
			for _, replica := range remaining {
				replica.runWhenIdle(func() {
					if !replica.isDestroyed {
						replica.destroy(nil)
					}
					if pendingCount--; pendingCount == 0 {
						finish(false)
					}
				})
			}
		})
		if err != nil {
			return manager.makeUnavailableError(err)
		}
		if isDone {
			return nil
		}
	}
}

// HandOverLeadership stops this store from campaigning and transfers its leaders, for a graceful
// stop. It returns when none is left that has a live successor, or when ctx ends.
func (manager *Manager) HandOverLeadership(ctx context.Context) {
	for ctx.Err() == nil {
		remainingCount, err := callLoop(ctx, manager, func(finish func(int)) {
			manager.isStopping = true
			leaderCount := 0
			for replica := range maps.Values(manager.replicas) {
				if !replica.isLeader.Load() {
					continue
				}
				if successor := replica.chooseSuccessor(); successor != nil {
					leaderCount++
					if replica.transferEndTick == 0 {
						replica.startTransfer(successor)
					}
				}
			}
			finish(leaderCount)
		})
		if err != nil || remainingCount == 0 {
			return
		}
		manager.sleepTicks(ctx, 1)
	}
}

func (manager *Manager) sleepTicks(ctx context.Context, tickCount int) {
	ctx, cancel := manager.withTickTimeout(ctx, tickCount)
	defer cancel()
	<-ctx.Done()
}
