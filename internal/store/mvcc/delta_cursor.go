package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// maxStepCount is the number of iterator steps that cost about as much as one seek.
const maxStepCount = 4

// versionCursor is at a record of one key, or past the last.
type versionCursor interface {
	// mergeVersions consumes the key's versions above minTimestamp, for as long as row is a patch.
	mergeVersions(row *packedrow.Row, minTimestamp uint64) error
}

// keyCursor visits the records of single keys, newest first. Its seeks use the Bloom filters.
// After a failure every method returns false and err is set.
type keyCursor struct {
	iterator     *pebble.Iterator
	merger       recordMerger
	key, seekKey []byte
	isValid      bool
	timestamp    uint64
	record       record
	err          error
	// run is set if the cursor belongs to one.
	run *applyRun
}

var keyCursorOptions = pebble.IterOptions{LowerBound: []byte{markerPrefix}, UpperBound: []byte{versionPrefix + 1}, UseL6Filters: true}

var keyCursorPool = sync.Pool{New: func() any { return new(keyCursor) }}

func openKeyCursor(reader pebble.Reader) (*keyCursor, error) {
	iterator, err := reader.NewIter(&keyCursorOptions)
	cursor := keyCursorPool.Get().(*keyCursor)
	cursor.iterator, cursor.merger.reader = iterator, reader
	return cursor, err
}

// refreshBatchView makes the cursor of a batch see the writes since it was opened.
func (cursor *keyCursor) refreshBatchView() {
	cursor.iterator.SetOptions(&keyCursorOptions)
}

// close recycles the cursor.
func (cursor *keyCursor) close() error {
	cursor.merger.close()
	err := errors.Join(cursor.err, cursor.iterator.Close())
	*cursor = keyCursor{seekKey: cursor.seekKey}
	keyCursorPool.Put(cursor)
	return err
}

// seek moves to the newest record of key at or below timestamp.
func (cursor *keyCursor) seek(key []byte, timestamp uint64) bool {
	if cursor.err == nil {
		cursor.err = cursor.run.writeDeferredLock(key)
	}
	cursor.key, cursor.seekKey = key, appendPhysicalKey(cursor.seekKey[:0], versionPrefix, key, timestamp)
	return cursor.err == nil && cursor.loadKey(cursor.iterator.SeekPrefixGE(cursor.seekKey))
}

func (cursor *keyCursor) next() bool {
	return cursor.loadKey(cursor.iterator.Next())
}

func (cursor *keyCursor) loadKey(isValid bool) bool {
	if cursor.isValid = isValid; !isValid {
		cursor.err = cursor.iterator.Error()
		return false
	}
	cursor.timestamp = getTimestamp(cursor.iterator.Key())
	cursor.err = cursor.record.readValue(cursor.iterator)
	return cursor.err == nil
}

func (cursor *keyCursor) mergeVersions(row *packedrow.Row, minTimestamp uint64) error {
	for cursor.err == nil && cursor.isValid && row.Kind == packedrow.Patch && cursor.timestamp > minTimestamp {
		if cursor.record.changesValue() {
			if err := cursor.merger.mergeRecord(row, cursor.key, &cursor.record); err != nil || row.Kind != packedrow.Patch {
				return err
			}
		}
		cursor.next()
	}
	return cursor.err
}

// seekTransaction moves to the lock or the version that a transaction wrote on key.
func (cursor *keyCursor) seekTransaction(key []byte, startTimestamp uint64) bool {
	for isValid := cursor.seek(key, math.MaxUint64); isValid && cursor.timestamp >= startTimestamp; isValid = cursor.next() {
		if cursor.record.startTimestamp == startTimestamp {
			return true
		}
	}
	return false
}

// isRolledBack invalidates the cursor's position. It seeks only if the range has rolled back a
// transaction that is at least as new.
func (cursor *keyCursor) isRolledBack(state *pb.RangeState, key []byte, startTimestamp uint64) (bool, error) {
	if cursor.err != nil || startTimestamp > state.DeltaStatistics.GetNewestRollbackTimestamp() {
		return false, cursor.err
	}
	cursor.seekKey = appendPhysicalKey(cursor.seekKey[:0], markerPrefix, key, startTimestamp)
	if !cursor.iterator.SeekPrefixGE(cursor.seekKey) {
		return false, cursor.iterator.Error()
	}
	return hasMarker(cursor.iterator, markerRolledBack)
}

// readExtendedExpiry returns the expiry in a key's markerExtended, or 0. It invalidates the cursor's position.
func (cursor *keyCursor) readExtendedExpiry(key []byte, startTimestamp uint64) (uint64, error) {
	cursor.seekKey = appendPhysicalKey(cursor.seekKey[:0], markerPrefix, key, startTimestamp)
	if !cursor.iterator.SeekPrefixGE(cursor.seekKey) {
		return 0, cursor.iterator.Error()
	}
	value, err := cursor.iterator.ValueAndErr()
	if len(value) != 1+timestampLength || value[0] != markerExtended {
		return 0, err
	}
	return binary.BigEndian.Uint64(value[1:]), err
}

func hasMarker(iterator *pebble.Iterator, marker byte) (bool, error) {
	value, err := iterator.ValueAndErr()
	return len(value) == 1 && value[0] == marker, err
}

// deltaCursor visits, for each key of a span, the newest lock or version at or below a timestamp
// that changes the key's value. Deletions are included. After a failure isValid is false and err is set.
type deltaCursor struct {
	iterator      *pebble.Iterator
	merger        recordMerger
	readTimestamp uint64
	isReverse     bool
	// laterTransactions holds the start timestamps of the locks that are skipped.
	laterTransactions []uint64
	findCommit        CommitFinder
	// prefix is the Pebble key of the current key without a timestamp.
	prefix  []byte
	seekKey []byte
	// isPastKey means that mergeVersions has consumed all records of the current key.
	isPastKey bool
	// These are the prefixes of the first and the last key so far, in scan order, with a lock that changes its value or a
	// record above readTimestamp. A later read may find a row there.
	firstPendingPrefix, lastPendingPrefix []byte

	isValid   bool
	key       []byte
	timestamp uint64
	record    record
	err       error
}

// openDeltaCursor returns a cursor at the first key in scan order.
func openDeltaCursor(view View, span *pb.Span, timestamp uint64, isReverse bool, laterTransactions ...uint64) (*deltaCursor, error) {
	iterator, err := openIterator(view.Reader, versionPrefix, span)
	if err != nil {
		return nil, err
	}
	cursor := &deltaCursor{
		iterator: iterator, merger: recordMerger{reader: view.Reader}, readTimestamp: timestamp, isReverse: isReverse,
		laterTransactions: laterTransactions, findCommit: view.FindCommit,
	}
	if isReverse {
		cursor.findBackward(iterator.Last())
	} else {
		cursor.findForward(iterator.First())
	}
	return cursor, nil
}

func (cursor *deltaCursor) close() {
	cursor.merger.close()
	_ = cursor.iterator.Close()
}

// seek moves a forward cursor to the first key at or after key.
func (cursor *deltaCursor) seek(key []byte) {
	if cursor.err == nil {
		cursor.seekKey = appendBound(cursor.seekKey[:0], versionPrefix, key)
		cursor.findForward(cursor.iterator.SeekGE(cursor.seekKey))
	}
}

func (cursor *deltaCursor) next() {
	switch {
	case cursor.isReverse:
		cursor.findBackward(cursor.iterator.SeekLT(cursor.prefix))
	case cursor.isPastKey:
		cursor.findForward(cursor.iterator.Valid())
	default:
		cursor.findForward(cursor.iterator.NextPrefix())
	}
}

// mergeVersions accepts a nil cursor, which has no versions. It invalidates timestamp and record.
func (cursor *deltaCursor) mergeVersions(row *packedrow.Row, minTimestamp uint64) error {
	for cursor != nil && !cursor.isPastKey && row.Kind == packedrow.Patch && cursor.timestamp > minTimestamp {
		if err := cursor.merger.mergeRecord(row, cursor.key, &cursor.record); err != nil || row.Kind != packedrow.Patch {
			return err
		}
		cursor.isPastKey = !cursor.iterator.Next() || !cursor.isAtCurrentKey() || !cursor.findVisibleRecord()
		if err := errors.Join(cursor.err, cursor.iterator.Error()); err != nil {
			return err
		}
	}
	return nil
}

func (cursor *deltaCursor) isAtCurrentKey() bool {
	return bytes.Equal(trimTimestamp(cursor.iterator.Key()), cursor.prefix)
}

// findForward starts at the newest record of a key.
func (cursor *deltaCursor) findForward(isValid bool) {
	for isValid {
		cursor.prefix = append(cursor.prefix[:0], trimTimestamp(cursor.iterator.Key())...)
		if cursor.findVisibleRecord() {
			return
		}
		isValid = cursor.err == nil && cursor.iterator.Valid()
	}
	cursor.markExhausted()
}

// findBackward starts at the oldest record of a key.
func (cursor *deltaCursor) findBackward(isValid bool) {
	for isValid {
		cursor.prefix = append(cursor.prefix[:0], trimTimestamp(cursor.iterator.Key())...)
		if cursor.iterator.SeekGE(cursor.prefix) && cursor.findVisibleRecord() {
			return
		}
		isValid = cursor.err == nil && cursor.iterator.Error() == nil && cursor.iterator.SeekLT(cursor.prefix)
	}
	cursor.markExhausted()
}

func (cursor *deltaCursor) markExhausted() {
	cursor.isValid, cursor.err = false, errors.Join(cursor.err, cursor.iterator.Error())
}

// findVisibleRecord starts at a record of the current key. If it returns false, the
// iterator is past that key.
func (cursor *deltaCursor) findVisibleRecord() bool {
	iterator := cursor.iterator
	for stepCount := 1; ; stepCount++ {
		cursor.timestamp = getTimestamp(iterator.Key())
		if cursor.timestamp > cursor.readTimestamp {
			cursor.markPending()
		} else {
			if cursor.err = cursor.record.readValue(iterator); cursor.err != nil {
				return false
			}
			if cursor.record.isLock && cursor.record.changesValue() {
				cursor.markPending()
			}
			cursor.key = appendLogicalKey(cursor.key[:0], iterator.Key())
			if commitTimestamp := cursor.record.findCommit(cursor.key, cursor.findCommit); commitTimestamp != 0 {
				cursor.record.isLock, cursor.timestamp = false, commitTimestamp
			}
			if cursor.timestamp <= cursor.readTimestamp && cursor.record.changesValue() && !cursor.record.isLockOf(cursor.laterTransactions) {
				cursor.isValid, cursor.isPastKey = true, false
				return true
			}
		}
		var isValid bool
		if cursor.timestamp > cursor.readTimestamp && stepCount > maxStepCount {
			cursor.seekKey = appendTimestamp(append(cursor.seekKey[:0], cursor.prefix...), cursor.readTimestamp)
			isValid = iterator.SeekGE(cursor.seekKey)
		} else {
			isValid = iterator.Next()
		}
		if !isValid || !cursor.isAtCurrentKey() {
			return false
		}
	}
}

func (cursor *deltaCursor) markPending() {
	if cursor.firstPendingPrefix == nil {
		cursor.firstPendingPrefix = bytes.Clone(cursor.prefix)
	}
	cursor.lastPendingPrefix = append(cursor.lastPendingPrefix[:0], cursor.prefix...)
}

// getPendingSpan returns a span with every key that markPending has seen, or nil if there is none.
func (cursor *deltaCursor) getPendingSpan() *pb.Span {
	lower, upper := cursor.firstPendingPrefix, cursor.lastPendingPrefix
	if lower == nil {
		return nil
	} else if cursor.isReverse {
		lower, upper = upper, lower
	}
	return &pb.Span{StartKey: appendLogicalKey(nil, appendTimestamp(lower, 0)), EndKey: append(appendLogicalKey(nil, appendTimestamp(upper, 0)), 0)}
}

// countSteps includes the steps over the keys that Pebble has deleted and not yet compacted.
func (cursor *deltaCursor) countSteps() int {
	statistics := cursor.iterator.Stats()
	return statistics.ForwardStepCount[pebble.InternalIterCall] + statistics.ReverseStepCount[pebble.InternalIterCall]
}

// collectLocks returns the locks among the next visitLimit keys, from the current one on. Each lock of the first
// transaction extends that limit, because its locks may yield no rows and one outcome resolves them all.
func (cursor *deltaCursor) collectLocks(visitLimit int) (locks []*pb.Lock) {
	for visitCount, extendedLimit := 0, visitLimit; cursor.isValid && visitCount < extendedLimit && len(locks) < maxLockCount; visitCount++ {
		switch {
		case !cursor.record.isLock:
		case len(locks) == 0 || cursor.record.startTimestamp == locks[0].StartTimestamp:
			locks, extendedLimit = append(locks, cursor.record.makeLock(cursor.key)), max(extendedLimit, visitCount+maxLockCount)
		case visitCount < visitLimit:
			locks = append(locks, cursor.record.makeLock(cursor.key))
		}
		cursor.next()
	}
	return locks
}

func (entry *record) isLockOf(startTimestamps []uint64) bool {
	return entry.isLock && slices.Contains(startTimestamps, entry.startTimestamp)
}

// findCommit returns 0 unless the record is a lock whose commit timestamp find, which may be nil, knows.
func (entry *record) findCommit(key []byte, find CommitFinder) (commitTimestamp uint64) {
	if entry.isLock && find != nil {
		commitTimestamp = find(key, entry.startTimestamp)
	}
	if commitTimestamp != 0 && faults.IsDisabled(faults.KnownCommitTimestamp) {
		return entry.startTimestamp
	}
	return commitTimestamp
}
