// Package raftlog stores the Raft logs of all replicas of a store, and defines the keys that
// replication uses in the store's Pebble database.
//
// A log is a prefix in Pebble and a suffix in memory, which the store's WAL makes durable. Most
// entries are truncated before they ever reach Pebble. See journal/raft-log-storage.md.
//
// Invariants:
//   - A Log is used by one goroutine. Its methods write to the caller's batch, which the caller
//     commits, in order, before it evicts the written entries.
//   - Pebble holds exactly the entries after the saved truncated_index, up to the saved last_index.
//   - An entry goes to the WAL only if it follows an entry of its own term. Such a pair is the
//     same in every log, so a replay needs no order between the WAL and Pebble.
//   - The first append to a Log goes to Pebble. Its sync covers the split or the snapshot that made the log.
//   - truncated_index <= commit_index <= last_index.
//   - A membership change is stored with the commit index known at that time. Otherwise a restarted
//     replica could campaign in a configuration that is two changes old.
package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

const (
	// entryHeaderLength covers the term and the type that precede an entry's data.
	entryHeaderLength = 9
	// maxCachedBytes limits the applied entries that one log keeps in memory for slow followers.
	maxCachedBytes = 256 << 10
)

// Writer receives the changes of a log. *pebble.Batch implements it.
type Writer interface {
	Set(key, value []byte, options *pebble.WriteOptions) error
	Delete(key []byte, options *pebble.WriteOptions) error
}

// Log is the Raft log and hard state of one replica. It implements the log methods of raft.Storage.
type Log struct {
	// Record is read-only outside this package.
	Record  *pb.LogRecord
	reader  pebble.Reader
	rangeID uint64
	// lastTermIndex is an index from which all entries have the last term.
	lastTermIndex uint64
	// storedIndex is the last_index of the saved record. The later entries are in cache.
	storedIndex uint64
	// canUseWAL is false while Pebble lacks something that the next append must make durable.
	canUseWAL bool
	// cache is a suffix of the log.
	cache       []*raftpb.Entry
	cachedBytes int
}

// New returns the log that record describes.
func New(reader pebble.Reader, rangeID uint64, record *pb.LogRecord) *Log {
	return &Log{Record: record, reader: reader, rangeID: rangeID, lastTermIndex: record.LastIndex, storedIndex: record.LastIndex}
}

func (log *Log) panicf(format string, values ...any) {
	panic(fmt.Sprintf("log of range_id=%d {%v}: %s", log.rangeID, log.Record, fmt.Sprintf(format, values...)))
}

// Replay appends an entry from the WAL if it continues the log.
func (log *Log) Replay(replayed WALEntry) {
	if entries := []*raftpb.Entry{replayed.Entry}; replayed.ReplicaID == log.Record.ReplicaId && log.isContinuedBy(entries) {
		log.cacheEntries(entries)
	}
}

func (log *Log) isContinuedBy(entries []*raftpb.Entry) bool {
	return len(entries) > 0 && entries[0].GetIndex() == log.Record.LastIndex+1 && !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetTerm() != log.Record.LastTerm || entry.GetType() != raftpb.EntryNormal
	})
}

// FirstIndex implements raft.Storage.
func (log *Log) FirstIndex() (uint64, error) { return log.Record.TruncatedIndex + 1, nil }

// LastIndex implements raft.Storage.
func (log *Log) LastIndex() (uint64, error) { return log.Record.LastIndex, nil }

// Term implements raft.Storage.
func (log *Log) Term(index uint64) (uint64, error) {
	record := log.Record
	switch {
	case index < record.TruncatedIndex:
		return 0, raft.ErrCompacted
	case index > record.LastIndex:
		return 0, raft.ErrUnavailable
	case index == record.TruncatedIndex:
		return record.TruncatedTerm, nil
	case index >= log.lastTermIndex || record.TruncatedTerm == record.LastTerm:
		return record.LastTerm, nil
	}
	var term uint64
	err := log.visitEntries(index, index+1, func(entry *raftpb.Entry) bool {
		term = entry.GetTerm()
		return false
	})
	return term, err
}

// HasEntry reports whether the log holds, or was last truncated at, the entry (index, term).
func (log *Log) HasEntry(index, term uint64) (bool, error) {
	actualTerm, err := log.Term(index)
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return false, nil
	}
	return actualTerm == term, err
}

// Entries implements raft.Storage.
func (log *Log) Entries(firstIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	if firstIndex <= log.Record.TruncatedIndex {
		return nil, raft.ErrCompacted
	}
	if endIndex > log.Record.LastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	entries := make([]*raftpb.Entry, 0, min(endIndex-firstIndex, 64))
	var totalBytes uint64
	err := log.visitEntries(firstIndex, endIndex, func(entry *raftpb.Entry) bool {
		// Raft measures an entry by its protobuf size, which this overhead bounds.
		const maxEntryOverheadBytes = 32
		if totalBytes += uint64(len(entry.Data)) + maxEntryOverheadBytes; totalBytes > maxBytes && len(entries) > 0 {
			return false
		}
		entries = append(entries, entry)
		return true
	})
	return entries, err
}

// visitEntries calls visit for the entries [firstIndex, endIndex) of the log until it returns false.
func (log *Log) visitEntries(firstIndex, endIndex uint64, visit func(*raftpb.Entry) bool) (err error) {
	index, firstCachedIndex := firstIndex, log.Record.LastIndex+1-uint64(len(log.cache))
	if storedEndIndex := min(endIndex, firstCachedIndex); index < storedEndIndex {
		var iterator *pebble.Iterator
		iterator, err = log.reader.NewIter(&pebble.IterOptions{
			LowerBound: makeEntryKey(log.rangeID, index), UpperBound: makeEntryKey(log.rangeID, storedEndIndex),
		})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, iterator.Close()) }()
		for iterator.First(); index < storedEndIndex; iterator.Next() {
			if !iterator.Valid() || !bytes.Equal(iterator.Key(), makeEntryKey(log.rangeID, index)) || len(iterator.Value()) < entryHeaderLength {
				return fmt.Errorf("missing log entry: range_id=%d, index=%d", log.rangeID, index)
			}
			if !visit(decodeEntry(index, iterator.Value())) {
				return nil
			}
			index++
		}
	}
	for index < endIndex && visit(log.cache[index-firstCachedIndex]) {
		index++
	}
	return nil
}

func decodeEntry(index uint64, value []byte) *raftpb.Entry {
	return &raftpb.Entry{
		Index: &index,
		Term:  new(binary.BigEndian.Uint64(value)),
		Type:  raftpb.EntryType(value[entryHeaderLength-1]).Enum(),
		Data:  slices.Clone(value[entryHeaderLength:]),
	}
}

// SetHardState changes the hard state in memory, and reports whether it must be saved and synced.
// A new commit index alone need not be.
func (log *Log) SetHardState(term, vote, commitIndex uint64) (isSaveRequired bool) {
	record := log.Record
	if term < record.Term {
		log.panicf("term=%d decreases", term)
	}
	isSaveRequired = term != record.Term || vote != record.Vote
	record.Term, record.Vote, record.CommitIndex = term, vote, commitIndex
	log.canUseWAL = log.canUseWAL && !isSaveRequired
	return isSaveRequired
}

// SetRecoveryState changes in memory what the replica may have forgotten. Save makes it persistent.
func (log *Log) SetRecoveryState(isUnfinished bool, minVoteTerm, recoveredIndex uint64, fencedStoreIDs []uint64) {
	if log.Record.FencedStoreIds = nil; isUnfinished {
		log.Record.FencedStoreIds = fencedStoreIDs
	}
	log.Record.IsRecoveryUnfinished, log.Record.MinVoteTerm, log.Record.RecoveredIndex = isUnfinished, minVoteTerm, recoveredIndex
}

// SaveRelayedStatuses replaces those of the record, and calls Save.
func (log *Log) SaveRelayedStatuses(writer Writer, statuses []*pb.FencedStatus) error {
	log.Record.RelayedStatuses = statuses
	return log.Save(writer)
}

// AddFile keeps a file referenced until index is truncated. It takes effect with the next Append.
func (log *Log) AddFile(index uint64, name string) {
	log.Record.Files = append(log.Record.Files, &pb.LogFile{Index: index, Name: name})
	log.canUseWAL = false
}

// Append writes consecutive entries in place of any at or after the first one's index. It also saves
// a changed term or vote. If isInWAL, a sync of wal makes the change durable once all
// earlier ones are. Otherwise a sync of writer's database does.
func (log *Log) Append(writer Writer, wal *WAL, entries []*raftpb.Entry) (isInWAL bool, err error) {
	record := log.Record
	if log.canUseWAL && log.isContinuedBy(entries) {
		wal.addEntries(log.rangeID, record.ReplicaId, entries)
		log.cacheEntries(entries)
		return true, nil
	}
	log.canUseWAL = true
	if len(entries) > 0 {
		first, last := entries[0], entries[len(entries)-1]
		if first.GetIndex() <= record.TruncatedIndex || first.GetIndex() > record.LastIndex+1 {
			log.panicf("append at index=%d is outside the log", first.GetIndex())
		}
		if first.GetIndex() <= record.LastIndex || last.GetTerm() != record.LastTerm {
			log.lastTermIndex = last.GetIndex()
		}
		if err := log.deleteEntries(writer, last.GetIndex()+1, record.LastIndex); err != nil {
			return false, err
		}
		for len(log.cache) > 0 && log.cache[len(log.cache)-1].GetIndex() >= first.GetIndex() {
			log.cachedBytes -= len(log.cache[len(log.cache)-1].Data)
			log.cache = log.cache[:len(log.cache)-1]
		}
		log.storedIndex = min(log.storedIndex, first.GetIndex()-1)
		log.cacheEntries(entries)
	}
	return false, log.Save(writer)
}

func (log *Log) cacheEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		log.Record.SizeBytes += uint64(entryHeaderLength + len(entry.Data))
		log.cachedBytes += len(entry.Data)
		log.Record.LastIndex, log.Record.LastTerm = entry.GetIndex(), entry.GetTerm()
	}
	log.cache = append(log.cache, entries...)
}

// HasStoredEntries reports whether a truncation has to write to Pebble.
func (log *Log) HasStoredEntries() bool {
	return log.storedIndex > log.Record.TruncatedIndex
}

// IsSaved reports whether the log is independent of the WAL, once the written batches are synced.
func (log *Log) IsSaved() bool {
	return log.storedIndex == log.Record.LastIndex
}

// GetCachedBytes returns the size of the entries in memory, which include all that Save would write.
func (log *Log) GetCachedBytes() uint64 {
	return uint64(log.cachedBytes)
}

// Truncate deletes the entries up to index, which the caller has applied.
func (log *Log) Truncate(writer Writer, index uint64) error {
	record := log.Record
	if index <= record.TruncatedIndex {
		return nil
	}
	term, err := log.Term(index)
	if err != nil {
		return err
	}
	hasStoredEntries := log.HasStoredEntries()
	if err := log.deleteEntries(writer, record.TruncatedIndex+1, index); err != nil {
		return err
	}
	log.dropCachedEntries(index)
	record.SizeBytes = record.SizeBytes / (record.LastIndex - record.TruncatedIndex) * (record.LastIndex - index)
	record.TruncatedIndex, record.TruncatedTerm = index, term
	record.CommitIndex = max(record.CommitIndex, index)
	if !hasStoredEntries && len(record.Files) == 0 {
		return nil
	}
	record.Files = slices.DeleteFunc(record.Files, func(file *pb.LogFile) bool { return file.Index <= index })
	log.storedIndex = max(log.storedIndex, index)
	return log.saveRecord(writer)
}

// Restore returns the log that follows a snapshot at the committed entry (index, term). Entries
// after index survive if the log holds that entry. The receiver must be saved, and is unchanged.
func (log *Log) Restore(writer Writer, index, term uint64) (*Log, error) {
	restored := New(log.reader, log.rangeID, log.Record.CloneVT())
	record := restored.Record
	hasEntry, err := log.HasEntry(index, term)
	if err != nil {
		return nil, err
	}
	if hasEntry {
		return restored, restored.Truncate(writer, index)
	}
	if err := log.deleteEntries(writer, record.TruncatedIndex+1, record.LastIndex); err != nil {
		return nil, err
	}
	if term > record.Term {
		record.Term, record.Vote = term, raft.None
	}
	record.CommitIndex, record.TruncatedIndex, record.LastIndex = index, index, index
	record.TruncatedTerm, record.LastTerm = term, term
	record.SizeBytes, record.Files, restored.lastTermIndex, restored.storedIndex = 0, nil, index, index
	return restored, restored.Save(writer)
}

// Destroy deletes the entries and the record.
func (log *Log) Destroy(writer Writer) error {
	if err := log.deleteEntries(writer, log.Record.TruncatedIndex+1, log.Record.LastIndex); err != nil {
		return err
	}
	return writer.Delete(MakeRecordKey(log.rangeID, LogRecordKind), nil)
}

// Save writes the record, and the entries that Pebble lacks.
func (log *Log) Save(writer Writer) error {
	var value []byte
	for _, entry := range log.cache {
		if entry.GetIndex() <= log.storedIndex {
			continue
		}
		value = append(binary.BigEndian.AppendUint64(value[:0], entry.GetTerm()), byte(entry.GetType()))
		value = append(value, entry.Data...)
		if err := writer.Set(makeEntryKey(log.rangeID, entry.GetIndex()), value, nil); err != nil {
			return err
		}
	}
	log.storedIndex = log.Record.LastIndex
	return log.saveRecord(writer)
}

// saveRecord describes the log up to storedIndex, whose term is that of all later entries.
func (log *Log) saveRecord(writer Writer) error {
	record := log.Record
	if record.TruncatedIndex > min(record.CommitIndex, log.storedIndex) || max(record.CommitIndex, log.storedIndex) > record.LastIndex {
		log.panicf("commit_index or stored_index=%d is outside the log", log.storedIndex)
	}
	lastIndex, commitIndex := record.LastIndex, record.CommitIndex
	record.LastIndex, record.CommitIndex = log.storedIndex, min(commitIndex, log.storedIndex)
	value, err := record.MarshalVT()
	if record.LastIndex, record.CommitIndex = lastIndex, commitIndex; err != nil {
		return err
	}
	return writer.Set(MakeRecordKey(log.rangeID, LogRecordKind), value, nil)
}

// CanEvict reports whether EvictEntries would free memory. Unless isIdle, a small cache is kept.
func (log *Log) CanEvict(index uint64, isIdle bool) bool {
	return (isIdle || log.cachedBytes > maxCachedBytes) && len(log.cache) > 0 && log.cache[0].GetIndex() <= min(index, log.storedIndex)
}

// EvictEntries drops the saved entries up to index from memory. Their batch must have been committed.
func (log *Log) EvictEntries(index uint64) {
	log.dropCachedEntries(min(index, log.storedIndex))
}

func (log *Log) dropCachedEntries(index uint64) {
	for len(log.cache) > 0 && log.cache[0].GetIndex() <= index {
		log.cachedBytes -= len(log.cache[0].Data)
		log.cache[0] = nil
		log.cache = log.cache[1:]
	}
	if len(log.cache) == 0 {
		log.cache = nil
	}
}

// deleteEntries uses point deletions, because every range deletion makes Pebble refragment the
// memtable's tombstones for the next read.
func (log *Log) deleteEntries(writer Writer, firstIndex, lastIndex uint64) error {
	for index := firstIndex; index <= min(lastIndex, log.storedIndex); index++ {
		if err := writer.Delete(makeEntryKey(log.rangeID, index), nil); err != nil {
			return err
		}
	}
	return nil
}
