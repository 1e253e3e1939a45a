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
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// MaxPageLength limits the ranges that one Lookup returns.
const MaxPageLength = 4096

// item orders the tree. Most comparisons need only keyPrefix, which is in the tree's own memory.
type item struct {
	keyPrefix [2]uint64
	startKey  []byte
	entry     *Entry
}

func makeItem(startKey []byte, entry *Entry) item {
	var padded [16]byte
	copy(padded[:], startKey)
	return item{[2]uint64{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}, startKey, entry}
}

func isItemLess(left, right item) bool {
	switch {
	case left.keyPrefix[0] != right.keyPrefix[0]:
		return left.keyPrefix[0] < right.keyPrefix[0]
	case left.keyPrefix[1] != right.keyPrefix[1]:
		return left.keyPrefix[1] < right.keyPrefix[1]
	default:
		return bytes.Compare(left.startKey, right.startKey) < 0
	}
}

// Directory is safe for concurrent use.
type Directory struct {
	published atomic.Pointer[Snapshot]

	// mutex guards the fields below.
	mutex         sync.Mutex
	entries       *btree.BTreeG[item]
	entriesByID   map[uint64]*Entry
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
		entries:     btree.NewG(16, isItemLess),
		entriesByID: map[uint64]*Entry{},
		loads:       KeyspaceLoads{},
	}
	directory.publishSnapshot()
	return directory
}

// publishSnapshot makes all changes visible, as a copy-on-write clone. The caller holds the mutex.
func (directory *Directory) publishSnapshot() {
	if previous := directory.published.Load(); previous == nil || previous.Version != directory.version {
		directory.published.Store(&Snapshot{entries: directory.entries.Clone(), Version: directory.version, LayoutVersion: directory.layoutVersion})
	}
}

// IsValid reports whether report has a range with a non-empty span inside a keyspace.
func IsValid(report *pb.RangeReport) bool {
	span := report.GetRoute().GetRange().GetSpan()
	return !span.IsEmpty() && len(span.StartKey) >= keys.PrefixLength
}

// Update adds the reports that are not outdated, and keeps them. They must satisfy IsValid.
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
	// Every replica reports to a new directory, so most reports end here, without a tree search.
	if previous := directory.entriesByID[descriptor.RangeId]; previous != nil && previous.GetRange().Epoch >= descriptor.Epoch {
		if previous.GetRange().Epoch > descriptor.Epoch || !isNewer(report, previous.Report) {
			return
		}
		if report.Route.LeaderStoreId == previous.Report.Route.LeaderStoreId {
			now = previous.ChangeTime
		}
		// The descriptor is the same, so the new entry takes the old one's position.
		directory.forgetEntry(previous)
		directory.insertEntry(newEntry(report, now))
		return
	}
	var overlaps []*Entry
	for previous := range iterateBackward(directory.entries, descriptor.Span) {
		if previous.GetRange().Epoch > descriptor.Epoch {
			return
		}
		overlaps = append(overlaps, previous)
	}
	for _, previous := range overlaps {
		directory.removeEntry(previous)
	}
	directory.layoutVersion++
	directory.insertEntry(newEntry(report, now))
}

func (directory *Directory) insertEntry(entry *Entry) {
	descriptor := entry.GetRange()
	directory.entries.ReplaceOrInsert(makeItem(descriptor.Span.StartKey, entry))
	directory.entriesByID[descriptor.RangeId] = entry
	directory.adjustLoads(entry, 1)
	directory.recordChange(change{entry: entry})
}

func (directory *Directory) removeEntry(entry *Entry) {
	directory.entries.Delete(makeItem(entry.GetRange().Span.StartKey, nil))
	delete(directory.entriesByID, entry.GetRange().RangeId)
	directory.layoutVersion++
	directory.forgetEntry(entry)
}

func (directory *Directory) forgetEntry(entry *Entry) {
	directory.adjustLoads(entry, -1)
	entry.isRemoved = true
	directory.obsoleteCount++
}

func (directory *Directory) adjustLoads(entry *Entry, delta int) {
	directory.version++
	directory.loads.AddEntry(entry, delta)
}

// RemoveKeyspace forgets the ranges of a keyspace.
func (directory *Directory) RemoveKeyspace(keyspaceID uint32) {
	span := keys.MakeKeyspaceSpan(keyspaceID)
	for removedCount := MaxPageLength; removedCount == MaxPageLength; {
		directory.mutex.Lock()
		page := collectPage(iterateForward(directory.entries, span), MaxPageLength)
		for _, entry := range page {
			directory.removeEntry(entry)
		}
		if removedCount = len(page); removedCount > 0 {
			directory.recordChange(change{droppedKeyspaceID: keyspaceID})
		}
		directory.publishSnapshot()
		directory.mutex.Unlock()
	}
}

func iterateForward(entries *btree.BTreeG[item], span *pb.Span) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		first := makeItem(span.StartKey, nil)
		entries.DescendLessOrEqual(first, func(candidate item) bool {
			if candidate.entry.GetRange().Span.ContainsKey(span.StartKey) {
				first = candidate
			}
			return false
		})
		entries.AscendRange(first, makeItem(span.EndKey, nil), func(next item) bool { return yield(next.entry) })
	}
}

func iterateBackward(entries *btree.BTreeG[item], span *pb.Span) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		end := makeItem(span.EndKey, nil)
		entries.DescendLessOrEqual(end, func(next item) bool {
			return !isItemLess(next, end) || next.entry.GetRange().Span.Overlaps(span) && yield(next.entry)
		})
	}
}

func collectPage(entries iter.Seq[*Entry], limit int) (page []*Entry) {
	for entry := range entries {
		if page = append(page, entry); len(page) == limit {
			break
		}
	}
	return page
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
	iterate := iterateForward
	if isReverse {
		iterate = iterateBackward
	}
	page := collectPage(iterate(directory.TakeSnapshot().entries, span), limit)
	reports := make([]*pb.RangeReport, len(page))
	for index, entry := range page {
		reports[index] = entry.Report
	}
	return reports
}

// GetRangeCount returns the number of entries.
func (directory *Directory) GetRangeCount() int {
	return directory.TakeSnapshot().entries.Len()
}

// Snapshot is an immutable copy of a directory.
type Snapshot struct {
	entries *btree.BTreeG[item]
	// Version changes with every change of the directory, and LayoutVersion with every change of a descriptor.
	Version, LayoutVersion uint64
}

// TakeSnapshot returns the result of all finished updates, without waiting.
func (directory *Directory) TakeSnapshot() Snapshot {
	return *directory.published.Load()
}

// IterateEntries yields all entries in key order.
func (snapshot Snapshot) IterateEntries() iter.Seq[*Entry] {
	return snapshot.IterateFromKey(nil)
}

// IterateFromKey yields the entries that start at or after startKey, in key order.
func (snapshot Snapshot) IterateFromKey(startKey []byte) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		snapshot.entries.AscendGreaterOrEqual(makeItem(startKey, nil), func(next item) bool { return yield(next.entry) })
	}
}

// FindLastEntry returns the last entry that overlaps span, or nil.
func (snapshot Snapshot) FindLastEntry(span *pb.Span) *Entry {
	for entry := range iterateBackward(snapshot.entries, span) {
		return entry
	}
	return nil
}

// IterateKeyspace yields the entries of a keyspace in key order.
func (snapshot Snapshot) IterateKeyspace(keyspaceID uint32) iter.Seq[*Entry] {
	return iterateForward(snapshot.entries, keys.MakeKeyspaceSpan(keyspaceID))
}

// ListHoles returns the first key of each part of a keyspace that no entry covers.
func (snapshot Snapshot) ListHoles(keyspaceID uint32) (startKeys [][]byte) {
	span := keys.MakeKeyspaceSpan(keyspaceID)
	nextKey := span.StartKey
	for entry := range iterateForward(snapshot.entries, span) {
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
