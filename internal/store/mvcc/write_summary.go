package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/rpc/pb"
)

const (
	maxWriteSummaryCount = 2048
	summaryBucketCount   = 128
	// A summary ends when its locks exceed maxSummaryLockBytes. Of a lock above maxCachedLockBytes it keeps only the key.
	maxSummaryLockBytes = 64 << 10
	maxCachedLockBytes  = 512
	// The scan that starts a summary passes up to one tombstone per version, and blocks the range meanwhile.
	maxScannedMarkerCount = 32 << 10
)

// writeSummary holds all locks of a range, and upper bounds of its keys' newest versions. With it, most
// prewrites and commits of locks need no seek. It changes the outcome of no command. See journal/statement-cpu.md.
// A summary belongs to the goroutine that applies its range's commands.
type writeSummary struct {
	// descriptor is replaced by every split, merge and snapshot. Otherwise only commands add records or remove locks.
	descriptor *pb.RangeDescriptor
	// The summary starts when commandCount reaches nextStartCount, which doubles with each attempt.
	commandCount, nextStartCount int
	// locks maps each locked key to its encoded record, or to nil. The map is nil unless the summary has started.
	locks     map[string][]byte
	lockBytes int
	// newestTimestamps is indexed by the hash of a key.
	newestTimestamps []uint64
}

// findWriteSummary starts the summary of a range that has had several commands. It must precede the command's writes.
func (writer *commandWriter) findWriteSummary() (*writeSummary, error) {
	summaries, descriptor := writer.engine.writeSummaries, writer.state.Range
	cached, _ := summaries.Get(descriptor.RangeId)
	summary, _ := cached.(*writeSummary)
	if summary == nil || summary.descriptor != descriptor {
		summary = &writeSummary{descriptor: descriptor, nextStartCount: writer.engine.minSummarizedCommandCount}
		summaries.Add(descriptor.RangeId, summary)
	}
	var err error
	if summary.commandCount++; summary.locks == nil && summary.commandCount >= summary.nextStartCount &&
		writer.state.DeltaStatistics.GetVersionCount() <= maxScannedMarkerCount {
		summary.commandCount, summary.nextStartCount = 0, 2*summary.nextStartCount
		err = summary.loadLocks(writer)
	}
	return summary, err
}

func (summary *writeSummary) loadLocks(writer *commandWriter) error {
	iterator, err := openIterator(writer.batch, markerPrefix, summary.descriptor.Span)
	if err != nil {
		return err
	}
	// NewestUncollectedTimestamp never falls, not even in a collection.
	summary.newestTimestamps = slices.Repeat([]uint64{writer.state.DeltaStatistics.GetNewestUncollectedTimestamp()}, summaryBucketCount)
	summary.locks, summary.lockBytes = map[string][]byte{}, 0
	if run := writer.cursor.run; run != nil {
		for key := range run.lockIndexes {
			summary.addLock([]byte(key), nil)
		}
	}
	markerCount := 0
	for isValid := iterator.First(); isValid && err == nil && summary.locks != nil; isValid = iterator.Next() {
		var isLocked bool
		if isLocked, err = hasMarker(iterator, markerLocked); isLocked {
			summary.addLock(appendLogicalKey(nil, iterator.Key()), nil)
		}
		if markerCount++; markerCount > maxScannedMarkerCount {
			summary.locks = nil
		}
	}
	return errors.Join(err, iterator.Error(), iterator.Close())
}

func (summary *writeSummary) addLock(key, encodedRecord []byte) {
	if len(encodedRecord) > maxCachedLockBytes {
		encodedRecord = nil
	}
	if summary.lockBytes += len(key) + len(encodedRecord); summary.lockBytes > maxSummaryLockBytes {
		summary.locks = nil
	}
	if summary.locks != nil {
		summary.locks[string(key)] = bytes.Clone(encodedRecord)
	}
}

func (summary *writeSummary) removeLock(key []byte) {
	if encodedRecord, isLocked := summary.locks[string(key)]; isLocked {
		summary.lockBytes -= len(key) + len(encodedRecord)
		delete(summary.locks, string(key))
	}
}

func (summary *writeSummary) addVersion(key []byte, commitTimestamp uint64) {
	if summary.locks != nil {
		newest := summary.findNewestTimestamp(key)
		*newest = max(*newest, commitTimestamp)
	}
}

func (summary *writeSummary) findNewestTimestamp(key []byte) *uint64 {
	return &summary.newestTimestamps[xxh3.Hash(key)%summaryBucketCount]
}

// isUnchangedSince returns true only if key has no lock, and no version at or above timestamp.
func (summary *writeSummary) isUnchangedSince(key []byte, timestamp uint64) bool {
	_, isLocked := summary.locks[string(key)]
	return summary.locks != nil && !isLocked && *summary.findNewestTimestamp(key) < timestamp
}

// findLock returns a transaction's lock on key if it is cached. Its expiry may be outdated.
func (summary *writeSummary) findLock(key []byte, startTimestamp uint64) (lock record, isFound bool) {
	isFound = lock.decodeValue(summary.locks[string(key)]) && lock.startTimestamp == startTimestamp
	return lock, isFound
}
