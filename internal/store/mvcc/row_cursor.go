package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// resolveRow is the read rule. It merges the versions of one key into row, newest first, until one is
// not a patch: those in delta above baseTimestamp, then base, then the rest of delta. The key has a row
// if row.Kind becomes Whole.
func resolveRow(row *packedrow.Row, delta versionCursor, baseTimestamp uint64, mergeBase func() error) error {
	err := delta.mergeVersions(row, baseTimestamp)
	if err == nil && row.Kind == packedrow.Patch {
		err = mergeBase()
	}
	if err != nil || row.Kind != packedrow.Patch {
		return err
	}
	return delta.mergeVersions(row, 0)
}

// resolveKey is resolveRow with a lookup of key in part, which may be nil.
func (cursors *segmentCursors) resolveKey(row *packedrow.Row, delta versionCursor, part *pb.Segment, key []byte) error {
	return resolveRow(row, delta, part.GetTimestamp(), func() error {
		if cursors.setSegment(part); part.GetPatchFile() != nil && !row.HasProjection() {
			cursors.prefetchRow(key)
		}
		return errors.Join(cursors.patches.mergeKey(row, key), cursors.rows.mergeKey(row, key))
	})
}

// isVisible reports whether a possibly nil segment has rows at timestamp.
func isVisible(part *pb.Segment, timestamp uint64) bool {
	return part.GetFile() != nil && part.Timestamp <= timestamp
}

// isCompacted reports whether a possibly nil segment includes the effect of every version of delta up
// to its timestamp. An ingested segment, which has a fencing token, does not.
func isCompacted(part *pb.Segment) bool { return part != nil && part.FencingToken == 0 }

func findVisibleSegment(state *pb.RangeState, key []byte, timestamp uint64) *pb.Segment {
	if part := rangestate.FindSegment(state, key); isVisible(part, timestamp) {
		return part
	}
	return nil
}

func listVisibleSegments(state *pb.RangeState, span *pb.Span, timestamp uint64) []*pb.Segment {
	return slices.DeleteFunc(rangestate.ClipSegments(state, span), func(part *pb.Segment) bool { return !isVisible(part, timestamp) })
}

// rowCursorOptions describe a scan.
type rowCursorOptions struct {
	span      *pb.Span
	timestamp uint64
	pattern   segment.AccessPattern
	fields    projection
	// areChangesOnly leaves out the segments' main files.
	areChangesOnly    bool
	laterTransactions []uint64
	// admitLargeRow, if set, is called before a row of more than maxScanBytes may be loaded.
	admitLargeRow func() error
}

// rowCursor stops at every key of a span that is in delta, a patch file or a main file.
type rowCursor struct {
	rowCursorOptions
	segmentCursors
	delta *deltaCursor
	// pendingSegments are clipped and in scan order.
	pendingSegments []*pb.Segment
	// segmentTimestamp is that of the segment of segmentCursors.
	segmentTimestamp uint64
	// newestDeltaTimestamp is that of the newest version of the key that readRow has read, if isAtDelta.
	newestDeltaTimestamp uint64

	key                             []byte
	isAtDelta, isAtPatches, isAtRow bool
	row                             packedrow.Row
	err                             error
}

func (engine *Engine) openRowCursor(view View, options rowCursorOptions) (*rowCursor, error) {
	delta, err := openDeltaCursor(view, options.span, options.timestamp, options.pattern == segment.ReverseScan, options.laterTransactions...)
	if err != nil {
		return nil, err
	}
	delta.merger.admitLargeRow = options.admitLargeRow
	segments := listVisibleSegments(view.State, options.span, options.timestamp)
	if delta.isReverse {
		slices.Reverse(segments)
	}
	return &rowCursor{
		rowCursorOptions: options, segmentCursors: engine.makeSegmentCursors(options.fields),
		delta: delta, pendingSegments: segments, row: options.fields.makeRow(),
	}, nil
}

func (cursor *rowCursor) close() {
	cursor.segmentCursors.close()
	cursor.delta.close()
}

// next moves to the first or the next key. It returns false at the end and after a failure, which sets err.
func (cursor *rowCursor) next() bool {
	if cursor.err = cursor.advanceSources(); cursor.err != nil {
		return false
	}
	cursor.key = cursor.rows.getKey()
	cursor.isAtRow, cursor.isAtPatches, cursor.isAtDelta = cursor.key != nil, false, false
	if cursor.patches.isValid {
		cursor.isAtPatches = cursor.offerKey(cursor.patches.getKey())
	}
	if cursor.delta.isValid {
		cursor.isAtDelta = cursor.offerKey(cursor.delta.key)
	}
	return cursor.key != nil
}

// offerKey makes key the current one, unless that precedes it in scan order.
func (cursor *rowCursor) offerKey(key []byte) (isCurrent bool) {
	order := bytes.Compare(key, cursor.key)
	if cursor.key == nil || order != 0 && order > 0 == cursor.delta.isReverse {
		cursor.key, cursor.isAtRow, cursor.isAtPatches = key, false, false
		return true
	}
	return order == 0
}

func (cursor *rowCursor) advanceSources() (err error) {
	if cursor.isAtDelta {
		cursor.delta.next()
	}
	if err = cursor.delta.err; err == nil && cursor.isAtRow {
		err = cursor.rows.next()
	}
	if err == nil && cursor.isAtPatches {
		err = cursor.patches.next()
	}
	for err == nil && !cursor.rows.isValid && !cursor.patches.isValid && len(cursor.pendingSegments) > 0 {
		part := cursor.pendingSegments[0]
		cursor.pendingSegments, cursor.segmentTimestamp = cursor.pendingSegments[1:], part.Timestamp
		cursor.setSegment(part)
		if err := cursor.admitLargeBlocks(part.Span); err != nil {
			return err
		}
		if err = cursor.patches.startSpan(part.Span, cursor.pattern); err == nil && !cursor.areChangesOnly {
			err = cursor.rows.startSpan(part.Span, cursor.pattern)
		}
	}
	return err
}

// admitLargeBlocks calls admitLargeRow if the files of the current segment have such a row in span.
func (cursor *rowCursor) admitLargeBlocks(span *pb.Span) error {
	for _, source := range []*fileCursor{&cursor.patches, &cursor.rows} {
		if cursor.admitLargeRow == nil || source.file == nil {
			continue
		}
		if _, err := source.openFile(); err != nil {
			return err
		}
		if source.handle.GetSegmentReader().HasBlockAbove(maxScanBytes, span) {
			return cursor.admitLargeRow()
		}
	}
	return nil
}

func (cursor *rowCursor) isLocked() bool {
	return cursor.isAtDelta && cursor.delta.record.isLock
}

// readRow sets row to that of the current key, which must not be locked. Call it at most once per key.
func (cursor *rowCursor) readRow() (exists bool, err error) {
	row := &cursor.row
	var delta *deltaCursor
	if row.Reset(); cursor.isAtDelta {
		delta, cursor.newestDeltaTimestamp = cursor.delta, cursor.delta.timestamp
	}
	err = resolveRow(row, delta, cursor.segmentTimestamp, func() (err error) {
		if cursor.isAtPatches {
			err = cursor.patches.mergeRow(row)
		}
		if err == nil && cursor.isAtRow {
			err = cursor.rows.mergeRow(row)
		}
		return err
	})
	return err == nil && row.Kind == packedrow.Whole, err
}

// appendTuple is readRow for a caller that needs only the tuple, which is empty under a projection.
// A narrow row in one layer is not assembled first.
func (cursor *rowCursor) appendTuple(destination []byte) (_ []byte, exists bool, err error) {
	switch version := &cursor.delta.record; {
	case cursor.fields.isPartial || cursor.isAtPatches:
	case !cursor.isAtDelta:
		if tuple, isNarrow, err := cursor.rows.cursor.AppendNarrowTuple(destination); isNarrow {
			return tuple, err == nil, classifyFileError(cursor.rows.file, err)
		}
	case version.operation == pb.Operation_OPERATION_PUT && !version.isPacked && (!cursor.isAtRow || cursor.delta.timestamp > cursor.segmentTimestamp):
		return append(destination, version.value...), true, nil
	}
	if exists, err = cursor.readRow(); exists && !cursor.fields.isPartial {
		destination = cursor.row.AppendTuple(destination)
	}
	return destination, exists, err
}
