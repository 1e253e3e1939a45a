// Package raftlog stores the Raft logs of all replicas of a store in its Pebble database, and
// defines the keys that replication uses there.
//
// Invariants:
//   - A Log is used by one goroutine. Its methods write to the caller's batch, which the caller
//     commits, in order, before Raft reads the written entries back.
//   - The stored entries are exactly those after truncated_index. An ordinary append does not save
//     the record, so Load takes the end of the log from the entries.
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
	// isRecordChanged means that the next append must save the record.
	isRecordChanged bool
	// cache is a suffix of the log.
	cache       []*raftpb.Entry
	cachedBytes int
}

// New returns the log that record describes.
func New(reader pebble.Reader, rangeID uint64, record *pb.LogRecord) *Log {
	return &Log{Record: record, reader: reader, rangeID: rangeID, lastTermIndex: record.LastIndex}
}

// Load returns the log of a stored record. It moves the bounds of iterator, which reads from reader.
func Load(reader pebble.Reader, iterator *pebble.Iterator, rangeID uint64, record *pb.LogRecord) (*Log, error) {
	iterator.SetBounds(makeEntryKey(rangeID, record.LastIndex+1), makeEntryKey(rangeID+1, 0))
	if iterator.Last() {
		key, value := iterator.Key(), iterator.Value()
		lastIndex := binary.BigEndian.Uint64(key[len(key)-8:])
		record.SizeBytes += (lastIndex - record.LastIndex) * uint64(len(value))
		record.LastIndex, record.LastTerm = lastIndex, binary.BigEndian.Uint64(value)
	}
	return New(reader, rangeID, record), iterator.Error()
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
	isSaveRequired = term != record.Term || vote != record.Vote
	record.Term, record.Vote, record.CommitIndex = term, vote, commitIndex
	log.isRecordChanged = log.isRecordChanged || isSaveRequired
	return isSaveRequired
}

// AddFile keeps a file referenced until index is truncated. It takes effect with the next Append.
func (log *Log) AddFile(index uint64, name string) {
	log.Record.Files = append(log.Record.Files, &pb.LogFile{Index: index, Name: name})
	log.isRecordChanged = true
}

// Append writes consecutive entries in place of any at or after the first one's index. It also saves
// a changed term or vote.
func (log *Log) Append(writer Writer, entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return log.Save(writer)
	}
	record := log.Record
	first, last := entries[0], entries[len(entries)-1]
	if first.GetIndex() <= record.LastIndex || last.GetTerm() != record.LastTerm {
		log.lastTermIndex, log.isRecordChanged = last.GetIndex(), true
	}
	if err := log.deleteEntries(writer, last.GetIndex()+1, record.LastIndex); err != nil {
		return err
	}
	for len(log.cache) > 0 && log.cache[len(log.cache)-1].GetIndex() >= first.GetIndex() {
		log.cachedBytes -= len(log.cache[len(log.cache)-1].Data)
		log.cache = log.cache[:len(log.cache)-1]
	}
	var value []byte
	for _, entry := range entries {
		value = slices.Grow(value[:0], entryHeaderLength+len(entry.Data))
		value = append(binary.BigEndian.AppendUint64(value, entry.GetTerm()), byte(entry.GetType()))
		value = append(value, entry.Data...)
		if err := writer.Set(makeEntryKey(log.rangeID, entry.GetIndex()), value, nil); err != nil {
			return err
		}
		record.SizeBytes += uint64(len(value))
		log.cachedBytes += len(entry.Data)
		log.isRecordChanged = log.isRecordChanged || entry.GetType() != raftpb.EntryNormal
	}
	log.cache = append(log.cache, entries...)
	record.LastIndex, record.LastTerm = last.GetIndex(), last.GetTerm()
	if !log.isRecordChanged {
		return nil
	}
	return log.Save(writer)
}

// Truncate deletes the entries up to index, which the caller has applied, and saves the record.
func (log *Log) Truncate(writer Writer, index uint64) error {
	record := log.Record
	if index <= record.TruncatedIndex {
		return nil
	}
	term, err := log.Term(index)
	if err != nil {
		return err
	}
	if err := log.deleteEntries(writer, record.TruncatedIndex+1, index); err != nil {
		return err
	}
	log.EvictEntries(index)
	record.SizeBytes = record.SizeBytes / (record.LastIndex - record.TruncatedIndex) * (record.LastIndex - index)
	record.TruncatedIndex, record.TruncatedTerm = index, term
	record.CommitIndex = max(record.CommitIndex, index)
	record.Files = slices.DeleteFunc(record.Files, func(file *pb.LogFile) bool { return file.Index <= index })
	return log.Save(writer)
}

// Restore returns the log that follows a snapshot at the committed entry (index, term). Entries
// after index survive if the log holds that entry. The receiver is unchanged.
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
	record.SizeBytes, record.Files, restored.lastTermIndex = 0, nil, index
	return restored, restored.Save(writer)
}

// Destroy deletes the entries and the record.
func (log *Log) Destroy(writer Writer) error {
	if err := log.deleteEntries(writer, log.Record.TruncatedIndex+1, log.Record.LastIndex); err != nil {
		return err
	}
	return writer.Delete(MakeRecordKey(log.rangeID, LogRecordKind), nil)
}

// Save writes the record.
func (log *Log) Save(writer Writer) error {
	log.isRecordChanged = false
	value, err := log.Record.MarshalVT()
	if err != nil {
		return err
	}
	return writer.Set(MakeRecordKey(log.rangeID, LogRecordKind), value, nil)
}

// EvictEntries drops the entries up to index from memory. Their batch must have been committed.
func (log *Log) EvictEntries(index uint64) {
	for len(log.cache) > 0 && log.cache[0].GetIndex() <= index {
		log.cachedBytes -= len(log.cache[0].Data)
		log.cache[0] = nil
		log.cache = log.cache[1:]
	}
	if len(log.cache) == 0 {
		log.cache = nil
	}
}

// TrimCache evicts the entries up to appliedIndex if the cache is over its limit.
func (log *Log) TrimCache(appliedIndex uint64) {
	if log.cachedBytes > maxCachedBytes {
		log.EvictEntries(appliedIndex)
	}
}

// deleteEntries uses point deletions, because every range deletion makes Pebble refragment the
// memtable's tombstones for the next read.
func (log *Log) deleteEntries(writer Writer, firstIndex, lastIndex uint64) error {
	for index := firstIndex; index <= lastIndex; index++ {
		if err := writer.Delete(makeEntryKey(log.rangeID, index), nil); err != nil {
			return err
		}
	}
	return nil
}
