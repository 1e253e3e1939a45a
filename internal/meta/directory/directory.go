// Package directory is a meta node's in-memory map from keys to ranges. The leader builds it from the
// stores' reports, and the followers copy its changes. It is only a hint.
//
// Invariants:
//   - Entries do not overlap. There may be holes.
//   - Of two overlapping reports the higher epoch wins; within one epoch, the higher term.
//   - Lookups read a published snapshot, so they never delay an update. A new directory must fill
//     while all clients retry their lookups.
package directory

import (
	"bytes"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// MaxPageLength limits the ranges that one Lookup returns.
const MaxPageLength = 4096

// Directory is safe for concurrent use.
type Directory struct {
	published atomic.Pointer[Snapshot]

	// mutex guards the fields below.
	mutex   sync.Mutex
	records recordTree
	index   rangeIndex
	buffer  entryBuffer
	// baseTime is the time of the first change.
	baseTime      time.Time
	loads         KeyspaceLoads
	version       uint64
	layoutVersion uint64
	changes       []change
	// obsoleteCount is the number of changes whose entry has been removed.
	obsoleteCount int
}

// New returns an empty directory.
func New() *Directory {
	directory := &Directory{
		records: makeRecordTree(),
		index:   rangeIndex{ranges: map[uint64]indexedRange{}},
		loads:   KeyspaceLoads{},
	}
	directory.publishSnapshot()
	return directory
}

// publishSnapshot makes all changes visible, as a copy-on-write clone. The caller holds the mutex.
func (directory *Directory) publishSnapshot() {
	if previous := directory.published.Load(); previous == nil || previous.Version != directory.version {
		directory.published.Store(&Snapshot{records: directory.records.cloneTree(), baseTime: directory.baseTime, Version: directory.version, LayoutVersion: directory.layoutVersion})
	}
}

// IsValid reports whether report has a range with a non-empty span inside a keyspace.
func IsValid(report *pb.RangeReport) bool {
	span := report.GetRoute().GetRange().GetSpan()
	return !span.IsEmpty() && len(span.StartKey) >= keys.PrefixLength &&
		bytes.Compare(span.EndKey, keys.AppendPrefix(make([]byte, 0, keys.PrefixLength), keys.GetKeyspaceID(span.StartKey)+1)) <= 0
}

// Update adds the reports that are not outdated. They must satisfy IsValid.
func (directory *Directory) Update(reports []*pb.RangeReport, now time.Time) {
	// The reports of a large, new keyspace must not keep heartbeats waiting.
	for page := range slices.Chunk(reports, MaxPageLength) {
		directory.mutex.Lock()
		for _, report := range page {
			directory.applyReport(report, now)
		}
		directory.publishSnapshot()
		directory.mutex.Unlock()
	}
}

// isNewer reports whether report adds to previous, which is of the same range and epoch.
func isNewer(report, previous *pb.RangeReport) bool {
	if report.Term != previous.Term {
		return report.Term > previous.Term
	}
	return report.Route.LeaderStoreId != 0 &&
		(report.Route.LeaderStoreId != previous.Route.LeaderStoreId || report.SizeBytes != previous.SizeBytes || report.RowCount != previous.RowCount)
}

func (directory *Directory) applyReport(report *pb.RangeReport, now time.Time) {
	descriptor := report.Route.Range
	if directory.version == 0 {
		directory.baseTime = now
	}
	if startKey := directory.index.getStartKey(descriptor.RangeId); len(startKey) > 0 {
		switch previous := directory.buffer.decodeRecord(directory.records.getRecord(startKey), directory.baseTime); {
		case previous.GetRange().Epoch < descriptor.Epoch:
		case previous.GetRange().Epoch > descriptor.Epoch || !isNewer(report, previous.Report):
			return
		case previous.GetRange().Span.EqualVT(descriptor.Span):
			if report.Route.LeaderStoreId == previous.Report.Route.LeaderStoreId {
				now = previous.ChangeTime
			}
			// The descriptor is the same, so the new entry takes the old one's position.
			directory.forgetEntry(previous)
			directory.insertEntry(&Entry{Report: report, ChangeTime: now})
			return
		}
	}
	overlaps := slices.Collect(directory.records.iterateBackward(descriptor.Span))
	if slices.ContainsFunc(overlaps, func(previous record) bool {
		return directory.buffer.decodeRecord(previous, directory.baseTime).GetRange().Epoch > descriptor.Epoch
	}) {
		return
	}
	for _, previous := range overlaps {
		directory.removeEntry(directory.buffer.decodeRecord(previous, directory.baseTime))
	}
	directory.layoutVersion++
	directory.insertEntry(&Entry{Report: report, ChangeTime: now})
}

func (directory *Directory) insertEntry(entry *Entry) {
	descriptor := entry.GetRange()
	directory.version++
	directory.records.replaceRecord(descriptor.Span.StartKey, encodeRecord(entry.Report, entry.ChangeTime.Sub(directory.baseTime)))
	directory.index.putRange(descriptor.RangeId, descriptor.Span.StartKey, directory.version)
	directory.loads.AddEntry(entry, 1)
	directory.recordChange(change{rangeID: descriptor.RangeId})
}

func (directory *Directory) removeEntry(entry *Entry) {
	directory.records.replaceRecord(entry.GetRange().Span.StartKey, nil)
	directory.index.deleteRange(entry.GetRange().RangeId)
	directory.layoutVersion++
	directory.forgetEntry(entry)
}

func (directory *Directory) forgetEntry(entry *Entry) {
	directory.version++
	directory.loads.AddEntry(entry, -1)
	directory.obsoleteCount++
}

// RemoveKeyspace forgets the ranges of a keyspace.
func (directory *Directory) RemoveKeyspace(keyspaceID uint32) {
	span := keys.MakeKeyspaceSpan(keyspaceID)
	for removedCount := MaxPageLength; removedCount == MaxPageLength; {
		directory.mutex.Lock()
		page := directory.TakeSnapshot().ListEntries(span.StartKey, span.EndKey, MaxPageLength)
		for _, entry := range page {
			directory.removeEntry(entry)
		}
		if removedCount = len(page); removedCount > 0 {
			directory.recordChange(change{droppedKeyspaceID: keyspaceID, isDrop: true})
		}
		directory.publishSnapshot()
		directory.mutex.Unlock()
	}
}

// Lookup returns the first limit ranges that overlap span in ascending order, or with isReverse the
// last ones in descending order. Limit 0 means MaxPageLength.
func (directory *Directory) Lookup(span *pb.Span, limit int, isReverse bool) []*pb.RangeReport {
	if span.IsEmpty() {
		return nil
	}
	if limit <= 0 || limit > MaxPageLength {
		limit = MaxPageLength
	}
	snapshot := directory.TakeSnapshot()
	records := snapshot.records.iterateForward(span.StartKey, span.EndKey)
	if isReverse {
		records = snapshot.records.iterateBackward(span)
	}
	page := snapshot.decodeRecords(records, limit)
	reports := make([]*pb.RangeReport, len(page))
	for index, entry := range page {
		reports[index] = entry.Report
	}
	return reports
}

// GetRangeCount returns the number of entries.
func (directory *Directory) GetRangeCount() int {
	return directory.TakeSnapshot().records.recordCount
}

// Snapshot is an immutable copy of a directory.
type Snapshot struct {
	records  recordTree
	baseTime time.Time
	// Version changes with every change of the directory, and LayoutVersion with every change of a descriptor.
	Version, LayoutVersion uint64
}

// TakeSnapshot returns the result of all finished updates, without waiting.
func (directory *Directory) TakeSnapshot() Snapshot {
	return *directory.published.Load()
}

func (snapshot Snapshot) decodeRecords(records iter.Seq[record], limit int) (entries []*Entry) {
	for encoded := range records {
		if entries = append(entries, new(entryBuffer).decodeRecord(encoded, snapshot.baseTime)); len(entries) == limit {
			break
		}
	}
	return entries
}

// ListEntries returns the first limit entries that overlap [startKey, endKey). A nil endKey is unbounded.
func (snapshot Snapshot) ListEntries(startKey, endKey []byte, limit int) []*Entry {
	return snapshot.decodeRecords(snapshot.records.iterateForward(startKey, endKey), limit)
}

// ListLastEntries returns the last limit entries that overlap span, in descending order.
func (snapshot Snapshot) ListLastEntries(span *pb.Span, limit int) []*Entry {
	return snapshot.decodeRecords(snapshot.records.iterateBackward(span), limit)
}

func (snapshot Snapshot) iterateSpan(span *pb.Span) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		var buffer entryBuffer
		for encoded := range snapshot.records.iterateForward(span.GetStartKey(), span.GetEndKey()) {
			if !yield(buffer.decodeRecord(encoded, snapshot.baseTime)) {
				return
			}
		}
	}
}

// IterateEntries yields all entries in key order. Each entry overwrites the previous one and its messages.
func (snapshot Snapshot) IterateEntries() iter.Seq[*Entry] {
	return snapshot.iterateSpan(nil)
}

// IterateKeyspace is IterateEntries for one keyspace.
func (snapshot Snapshot) IterateKeyspace(keyspaceID uint32) iter.Seq[*Entry] {
	return snapshot.iterateSpan(keys.MakeKeyspaceSpan(keyspaceID))
}

// ListHoles returns the first key of each part of a keyspace that no entry covers.
func (snapshot Snapshot) ListHoles(keyspaceID uint32) (startKeys [][]byte) {
	span := keys.MakeKeyspaceSpan(keyspaceID)
	nextKey := span.StartKey
	for entry := range snapshot.iterateSpan(span) {
		if !bytes.Equal(entry.GetRange().Span.StartKey, nextKey) {
			startKeys = append(startKeys, nextKey)
		}
		nextKey = entry.GetRange().Span.EndKey
	}
	if !bytes.Equal(nextKey, span.EndKey) {
		startKeys = append(startKeys, nextKey)
	}
	return startKeys
}
