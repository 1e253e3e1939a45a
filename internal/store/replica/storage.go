package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftcommand"
	"rangefill/internal/store/raftlog"
)

// A span with more keys or value bytes is cleared by a range deletion, for which Pebble deletes whole tables.
const (
	maxPointDeletionCount = 256
	maxPointDeletionBytes = 1 << 20
)

// storage implements multiraft.Storage.
type storage struct {
	// Batch is the pending batch, which belongs to the event loop.
	*pebble.Batch
	db           *pebble.DB
	wal          *raftlog.WAL
	stateMachine StateMachine
	// isDatabaseDamaged is as in Config.
	isDatabaseDamaged  func() bool
	rangeDeletionCount atomic.Uint64
}

func (storage *storage) CommitBatch() error {
	if storage.Empty() {
		return nil
	}
	committed := storage.Batch
	storage.Batch = storage.db.NewBatch()
	return errors.Join(committed.Commit(pebble.NoSync), committed.Close())
}

func (storage *storage) OpenLog(rangeID uint64, record *pb.LogRecord) *raftlog.Log {
	return raftlog.New(storage.db, rangeID, record)
}

func (storage *storage) AppendToLog(log *raftlog.Log, entries []*raftpb.Entry) (isInWAL bool, err error) {
	return log.Append(storage.Batch, storage.wal, entries)
}

func (storage *storage) HasFile(file *pb.FileReference) bool {
	return storage.stateMachine.HasFile(file)
}

func (storage *storage) ReadTombstone(rangeID uint64) (*pb.RangeTombstone, error) {
	value, closer, err := storage.db.Get(raftlog.MakeTombstoneKey(rangeID))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil //nolint:nilnil // The getters of a nil tombstone permit every replica.
	}
	if err != nil {
		return nil, err
	}
	tombstone := &pb.RangeTombstone{}
	return tombstone, errors.Join(tombstone.UnmarshalVT(value), closer.Close())
}

func (storage *storage) ClearSpan(span *pb.Span) error {
	return storage.clearSpanInBatch(storage.Batch, span)
}

// clearSpanInBatch deletes the Pebble data of a logical span.
func (storage *storage) clearSpanInBatch(batch *pebble.Batch, span *pb.Span) error {
	errTooManyKeys := errors.New("too many keys for point deletions")
	for _, physicalSpan := range storage.stateMachine.GetPhysicalSpans(span) {
		if storage.isDatabaseDamaged != nil && storage.isDatabaseDamaged() {
			// A read of the damage would end the process.
			if err := storage.deleteRange(batch, physicalSpan); err != nil {
				return err
			}
			continue
		}
		keyCount, valueBytes := 0, 0
		err := visitPairs(storage.db, physicalSpan, func(key, value []byte) error {
			keyCount, valueBytes = keyCount+1, valueBytes+len(value)
			if keyCount > maxPointDeletionCount || valueBytes > maxPointDeletionBytes {
				return errTooManyKeys
			}
			return batch.Delete(key, nil)
		})
		if errors.Is(err, errTooManyKeys) {
			err = storage.deleteRange(batch, physicalSpan)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (storage *storage) deleteRange(batch *pebble.Batch, span pebble.KeyRange) error {
	storage.rangeDeletionCount.Add(1)
	return batch.DeleteRange(span.Start, span.End, nil)
}

// GetRangeDeletionCount returns the number of range deletions that this process has added to batches of Pebble.
func (manager *Manager) GetRangeDeletionCount() uint64 {
	return manager.storage.rangeDeletionCount.Load()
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

func (storage *storage) loadReplicas(core *multiraft.Core) error {
	db := storage.db
	err := visitPairs(db, makePrefixSpan(raftlog.DroppedKeyspacePrefix), func(key, _ []byte) error {
		core.LoadDroppedKeyspace(binary.BigEndian.Uint32(key[1:]))
		return nil
	})
	if err != nil {
		return err
	}
	err = visitPairs(db, raftlog.GetRetainedSpanKeyRange(), func(_, value []byte) error {
		retained := &pb.RetainedSpan{}
		err := retained.UnmarshalVT(value)
		if err == nil {
			core.LoadRetainedSpan(retained)
		}
		return err
	})
	if err != nil {
		return err
	}
	err = visitPairs(db, makePrefixSpan(raftlog.PeerTimestampPrefix), func(key, value []byte) error {
		return core.LoadPeerTimestamp(binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(value))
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
			return errors.Join(record.UnmarshalVT(value), raftcommand.CheckReplicaRecord(record))
		default:
		}
		progress := &pb.AppliedRecord{}
		if err := progress.UnmarshalVT(value); err != nil || logRecord == nil || record == nil {
			return errors.Join(fmt.Errorf("incomplete replica records at key %x", key), err)
		}
		record.State.DeltaStatistics = progress.DeltaStatistics
		core.LoadReplica(logRecord, multiraft.AppliedState{
			State: record.State, Merge: record.Merge, Freeze: record.Freeze, Index: progress.Index, Term: progress.Term, RecentSplits: record.RecentSplits,
		})
		logRecord = nil
		return nil
	})
	if err != nil {
		return err
	}
	if err := storage.wal.Replay(core.ReplayEntry); err != nil {
		return err
	}
	if err := core.FinishLoading(); err != nil {
		return err
	}
	return storage.wal.Start()
}
