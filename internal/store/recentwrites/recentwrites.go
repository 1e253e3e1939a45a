// Package recentwrites lists, in memory, the keys that a replica has written lately. Delta is ordered by key, so a read of the newest
// versions would otherwise pass all of it. A log is active only while such reads recur. The package performs no I/O.
//
// Invariant: take a view at an index from startIndex to lastIndex of an active log. If a key has a version above floorTimestamp
// there, or a lock that may become one, then it has an entry whose newest timestamp is unknown or not below that version's.
package recentwrites

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// idleTimeout after its last read, a log ends at the next write.
	idleTimeout = 10 * time.Second
	// MaxBytes ends a log whose reader has fallen behind.
	MaxBytes = 64 << 20
	// EntryOverheadBytes is the memory of an entry without its key.
	EntryOverheadBytes = 56
	// UnknownTimestamp is the newest timestamp of a key that is locked, or that no read has visited since its write.
	UnknownTimestamp = math.MaxUint64
)

type entry struct {
	key []byte
	// index is that of a Raft entry at or after the write.
	index           uint64
	newestTimestamp uint64
}

// Log belongs to one replica, and is safe for concurrent use. The zero value is inactive.
type Log struct {
	mutex     sync.Mutex
	lastIndex uint64
	// active is nil while the log is inactive.
	active *activeLog
}

type activeLog struct {
	startIndex uint64
	// floorTimestamp is UnknownTimestamp until Initialize.
	floorTimestamp uint64
	endUptime      time.Duration
	entries        []*entry
	sizeBytes      int
}

func (active *activeLog) addKey(key []byte, index uint64) {
	active.entries = append(active.entries, &entry{key: key, index: index, newestTimestamp: UnknownTimestamp})
	active.sizeBytes += len(key) + EntryOverheadBytes
}

// advanceIndex ends the log if the replica has reached index by other means than AppendEntries, such as a merge or a snapshot.
func (log *Log) advanceIndex(index uint64) {
	if log.lastIndex != index && !faults.IsDisabled(faults.RecentWriteGaps) {
		log.active = nil
	}
	log.lastIndex = index
}

// AppendEntries records the prewrites of the Raft entries after previousIndex and up to lastIndex, before any view has them.
// Every lock and every version begins with a prewrite of its key.
func (log *Log) AppendEntries(runtime concurrency.Runtime, previousIndex, lastIndex uint64, prewrites []*pb.PrewriteRequest) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.advanceIndex(previousIndex)
	log.lastIndex = lastIndex
	active := log.active
	if active == nil {
		return
	}
	for _, prewrite := range prewrites {
		for _, mutation := range prewrite.Mutations {
			if mutation.Operation != pb.Operation_OPERATION_LOCK {
				active.addKey(bytes.Clone(mutation.Key), lastIndex)
			}
		}
	}
	if active.sizeBytes > MaxBytes || runtime.GetUptime() > active.endUptime {
		log.active = nil
	}
}

// Activate keeps the log active for another idleTimeout. It reports whether the caller should call Initialize with its view at index.
func (log *Log) Activate(index uint64, uptime time.Duration) (needsInitialization bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.advanceIndex(max(index, log.lastIndex))
	if log.active == nil {
		log.active = &activeLog{startIndex: log.lastIndex, floorTimestamp: UnknownTimestamp}
	}
	log.active.endUptime = uptime + idleTimeout
	return log.active.floorTimestamp == UnknownTimestamp && log.coversIndex(index)
}

func (log *Log) coversIndex(index uint64) bool {
	return log.active != nil && log.active.startIndex <= index && index <= log.lastIndex
}

// Initialize makes the log usable. The view at index has no version above newestTimestamp, and no lock but those of lockedKeys.
func (log *Log) Initialize(index, newestTimestamp uint64, lockedKeys [][]byte) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if active := log.active; log.coversIndex(index) && active.floorTimestamp == UnknownTimestamp {
		active.startIndex, active.floorTimestamp = index, newestTimestamp
		for _, key := range lockedKeys {
			active.addKey(key, index)
		}
	}
}

// pruneEntries raises the floor to fromTimestamp, if the log can serve a read above that from the view at index.
func (log *Log) pruneEntries(index, fromTimestamp uint64) (isUsable bool) {
	active := log.active
	if !log.coversIndex(index) || active.floorTimestamp == UnknownTimestamp || fromTimestamp < active.floorTimestamp && !faults.IsDisabled(faults.RecentWriteFloor) {
		return false
	}
	active.floorTimestamp = fromTimestamp
	active.entries = slices.DeleteFunc(active.entries, func(written *entry) bool {
		if written.newestTimestamp <= fromTimestamp {
			active.sizeBytes -= len(written.key) + EntryOverheadBytes
		}
		return written.newestTimestamp <= fromTimestamp
	})
	if len(active.entries) == 0 {
		active.entries = nil
	}
	return true
}

// IsUnchanged reports whether the log proves that the replica, at index, has no lock and no version above fromTimestamp.
func (log *Log) IsUnchanged(index, fromTimestamp uint64, uptime time.Duration) bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if !log.pruneEntries(index, fromTimestamp) {
		return false
	}
	log.active.endUptime = uptime + idleTimeout
	return len(log.active.entries) == 0
}

// Selection holds the keys of a span that may have a lock, or a version above some timestamp, in one view.
type Selection struct {
	// Keys are ascending and distinct.
	Keys    [][]byte
	entries []*entry
}

// SelectKeys returns false if the log does not cover the view at index, or does not reach back to fromTimestamp.
func (log *Log) SelectKeys(index, fromTimestamp uint64, span *pb.Span) (selection Selection, isUsable bool) {
	log.mutex.Lock()
	if isUsable = log.pruneEntries(index, fromTimestamp); isUsable {
		selection.entries = slices.Clone(log.active.entries)
	}
	log.mutex.Unlock()
	selection.entries = slices.DeleteFunc(selection.entries, func(written *entry) bool { return written.index > index || !span.ContainsKey(written.key) })
	slices.SortFunc(selection.entries, func(left, right *entry) int { return bytes.Compare(left.key, right.key) })
	for position, written := range selection.entries {
		if position == 0 || !bytes.Equal(written.key, selection.entries[position-1].key) {
			selection.Keys = append(selection.Keys, written.key)
		}
	}
	return selection, isUsable
}

// RecordNewest takes the timestamp of the newest version, in the selection's view, of each of its first keys.
// A later read above that timestamp skips the key, unless it is written again.
func (log *Log) RecordNewest(selection Selection, newestTimestamps []uint64) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	keyIndex := 0
	for _, written := range selection.entries {
		if !bytes.Equal(written.key, selection.Keys[keyIndex]) {
			keyIndex++
		}
		if keyIndex == len(newestTimestamps) {
			return
		}
		written.newestTimestamp = min(written.newestTimestamp, newestTimestamps[keyIndex])
	}
}
