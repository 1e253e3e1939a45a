package mvcc

// ScanVersions reads the changes of an interval of timestamps. See journal/version-reads.md.

import (
	"bytes"
	"errors"
	"math"
	"time"

	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
	"rangefill/internal/store/recentwrites"
)

const (
	// maxSearchedRecordCount ends a page that has to search delta for its keys.
	maxSearchedRecordCount = 256 << 10
	// versionOverheadBytes is about the encoded size of a pb.RowVersion without its key and rows.
	versionOverheadBytes = 32
)

// VersionLimits end a page, once it has at least one key.
type VersionLimits struct {
	MaxBytes int
	// The row before a version may be in base, so a page can take a read of the disk for each key. It ends at EndUptime.
	GetUptime func() time.Duration
	EndUptime time.Duration
}

// ScanVersions returns the first versions of a span. Rejections are *pb.Error values.
// It ignores the range's minimum read timestamp, since a forced commit can only have missed index entries.
func (engine *Engine) ScanVersions(view View, request *pb.ScanVersionsRequest, limits VersionLimits) (_ *pb.VersionPage, err error) {
	if rejection := rangestate.CheckSpan(view.State, request.Span); rejection != nil {
		return nil, rejection
	}
	if rejection := rangestate.CheckTimestamp(view.State, request.FromTimestamp); rejection != nil {
		return nil, rejection
	}
	selection, isLogged, err := selectRecentKeys(view, request, limits.GetUptime())
	page := &pb.VersionPage{}
	if err == nil && !isLogged {
		selection.Keys, page.RemainingSpan, err = searchChangedKeys(view, request)
	}
	if err != nil || len(selection.Keys) == 0 {
		return page, err
	}
	cursor, err := openKeyCursor(view.Reader)
	if err != nil {
		return nil, err
	}
	scan := &versionScan{view: view, request: request, cursor: cursor, base: engine.makeSegmentCursors(projection{}), page: page, remainingBytes: limits.MaxBytes}
	defer func() {
		scan.base.close()
		err = errors.Join(err, cursor.close())
	}()
	var newestTimestamps []uint64
	for index, key := range selection.Keys {
		isFull := index > 0 && (scan.remainingBytes <= 0 || len(page.Locks) == maxLockCount || limits.GetUptime() >= limits.EndUptime)
		if !isFull {
			newestTimestamps = append(newestTimestamps, scan.seekKey(key))
			if err := scan.readVersions(key); err != nil {
				return nil, err
			}
		}
		if isFull || page.RemainingTimestamp != 0 {
			page.RemainingSpan = &pb.Span{StartKey: key, EndKey: request.Span.EndKey}
			break
		}
	}
	if isLogged {
		view.RecentWrites.RecordNewest(selection, newestTimestamps)
	}
	return page, nil
}

// selectRecentKeys starts the replica's log of written keys, and returns false until that can serve the request.
func selectRecentKeys(view View, request *pb.ScanVersionsRequest, uptime time.Duration) (_ recentwrites.Selection, isLogged bool, _ error) {
	log := view.RecentWrites
	if log == nil {
		return recentwrites.Selection{}, false, nil
	}
	if log.Activate(view.Index, uptime) {
		lockedKeys, isComplete, err := listLockedKeys(view)
		if err != nil {
			return recentwrites.Selection{}, false, err
		}
		if isComplete {
			log.Initialize(view.Index, view.State.DeltaStatistics.GetNewestUncollectedTimestamp(), lockedKeys)
		}
	}
	selection, isLogged := log.SelectKeys(view.Index, request.FromTimestamp, request.Span)
	return selection, isLogged, nil
}

// listLockedKeys gives up at the size of a page, because every page of a large transaction would repeat the attempt.
func listLockedKeys(view View) (lockedKeys [][]byte, isComplete bool, err error) {
	markers, err := openIterator(view.Reader, markerPrefix, view.State.Range.Span)
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, markers.Close()) }()
	sizeBytes := 0
	for isValid := markers.First(); isValid && !faults.IsDisabled(faults.RecentWriteLocks); isValid = markers.Next() {
		isLocked, err := hasMarker(markers, markerLocked)
		if err != nil || sizeBytes > maxScanBytes {
			return nil, false, err
		}
		if isLocked {
			lockedKeys, sizeBytes = append(lockedKeys, appendLogicalKey(nil, markers.Key())), sizeBytes+len(markers.Key())+recentwrites.EntryOverheadBytes
		}
	}
	return lockedKeys, true, nil
}

// searchChangedKeys returns the first keys of the span that have a lock or a version in the interval, and the part that it has not searched.
func searchChangedKeys(view View, request *pb.ScanVersionsRequest) (changedKeys [][]byte, remainingSpan *pb.Span, err error) {
	iterator, err := openIterator(view.Reader, versionPrefix, request.Span)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var newest record
	var prefix []byte
	for isValid, recordCount, sizeBytes := iterator.First(), 0, 0; isValid; recordCount++ {
		physicalKey := iterator.Key()
		timestamp, isNewest := getTimestamp(physicalKey), !bytes.Equal(trimTimestamp(physicalKey), prefix)
		if isNewest {
			if recordCount >= maxSearchedRecordCount || len(changedKeys) == maxScanKeyCount || sizeBytes > maxScanBytes {
				return changedKeys, &pb.Span{StartKey: appendLogicalKey(nil, physicalKey), EndKey: request.Span.EndKey}, nil
			}
			if err := newest.readValue(iterator); err != nil {
				return nil, nil, err
			}
			prefix = append(prefix[:0], trimTimestamp(physicalKey)...)
		}
		if timestamp > request.ToTimestamp {
			isValid = iterator.Next()
			continue
		}
		if timestamp > request.FromTimestamp || isNewest && newest.isLock {
			changedKeys, sizeBytes = append(changedKeys, appendLogicalKey(nil, physicalKey)), sizeBytes+len(physicalKey)
		}
		isValid = iterator.NextPrefix()
	}
	return changedKeys, nil, nil
}

// versionScan fills one page.
type versionScan struct {
	view           View
	request        *pb.ScanVersionsRequest
	cursor         *keyCursor
	base           segmentCursors
	row            packedrow.Row
	page           *pb.VersionPage
	remainingBytes int
}

// seekKey moves to the newest version of key, which may be a committed lock, and adds any other lock that matters to the page.
// It returns the argument of recentwrites.Log.RecordNewest.
func (scan *versionScan) seekKey(key []byte) (newestTimestamp uint64) {
	cursor, toTimestamp := scan.cursor, scan.request.ToTimestamp
	if !cursor.seek(key, math.MaxUint64) {
		if cursor.err != nil {
			return recentwrites.UnknownTimestamp
		}
		return 0
	}
	lock := &cursor.record
	if !lock.isLock {
		return cursor.timestamp
	}
	if commitTimestamp := lock.findCommit(key, scan.view.FindCommit); commitTimestamp != 0 {
		lock.isLock, cursor.timestamp = false, commitTimestamp
		return commitTimestamp
	}
	// A staged transaction commits at its staged timestamp or later.
	mayCommit := lock.changesValue() && max(lock.startTimestamp, lock.stagedTimestamp) <= toTimestamp && !lock.isLockOf(scan.request.LaterTransactions)
	if mayCommit && !faults.IsDisabled(faults.VersionReadLocks) {
		scan.page.Locks = append(scan.page.Locks, lock.makeLock(key))
	}
	cursor.next()
	return recentwrites.UnknownTimestamp
}

// readVersions continues from seekKey. The row before each version is the row after the next older one.
func (scan *versionScan) readVersions(key []byte) error {
	cursor, page := scan.cursor, scan.page
	var newer *pb.RowVersion
	for {
		for cursor.isValid && cursor.err == nil && (cursor.timestamp > scan.request.ToTimestamp || !cursor.record.changesValue()) {
			cursor.next()
		}
		if cursor.err != nil {
			return cursor.err
		}
		if !cursor.isValid || cursor.timestamp <= scan.request.FromTimestamp {
			break
		}
		version := &pb.RowVersion{Key: key, CommitTimestamp: cursor.timestamp, StartTimestamp: cursor.record.startTimestamp}
		storedTimestamp := getTimestamp(cursor.iterator.Key())
		var err error
		if version.After, err = scan.readRow(key, version.CommitTimestamp); err != nil {
			return err
		}
		if newer != nil {
			if newer.Before = version.After; scan.remainingBytes <= 0 {
				page.RemainingTimestamp = version.CommitTimestamp
				return nil
			}
		}
		page.Versions, newer = append(page.Versions, version), version
		scan.remainingBytes -= versionOverheadBytes + len(key) + 2*len(version.After)
		// The read of a patch has passed older versions.
		if cursor.isValid && getTimestamp(cursor.iterator.Key()) == storedTimestamp {
			cursor.next()
		} else {
			cursor.seek(key, storedTimestamp-1)
		}
	}
	if newer == nil {
		return nil
	}
	var err error
	newer.Before, err = scan.readRow(key, newer.CommitTimestamp-1)
	scan.remainingBytes -= max(len(newer.Before)-len(newer.After), 0)
	return err
}

// readRow returns the tuple of key at timestamp, or nil. The cursor is at its newest version up to timestamp.
func (scan *versionScan) readRow(key []byte, timestamp uint64) ([]byte, error) {
	scan.row.Reset()
	if err := scan.base.resolveKey(&scan.row, scan.cursor, findVisibleSegment(scan.view.State, key, timestamp), key); err != nil || scan.row.Kind != packedrow.Whole {
		return nil, err
	}
	return scan.row.AppendTuple([]byte{}), nil
}
