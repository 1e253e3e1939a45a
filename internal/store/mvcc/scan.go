package mvcc

import (
	"bytes"
	"slices"
	"sort"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// rowScan fills the response of one Scan.
type rowScan struct {
	engine   *Engine
	view     View
	request  *pb.ScanRequest
	response *pb.KVResponse
	rowLimit int
	// keyCount includes the dead keys.
	keyCount, sizeBytes int
	// The pairs are allocated in batches that double in size, and buffer holds the bytes of one batch.
	batch  []pb.KeyValue
	buffer []byte
}

// Scan returns the first rows of a span in scan order, or the locks that block them. It skips the view's
// empty spans, and adds those that it finds.
func (engine *Engine) Scan(view View, request *pb.ScanRequest) (*pb.KVResponse, error) {
	view = view.AdmitForcedCommits(request.ForcedListTimestamp)
	if err := checkRead(view.State, request.Span, request.Timestamp); err != nil {
		return nil, err
	}
	scan := &rowScan{engine: engine, view: view, request: request, response: &pb.KVResponse{}, rowLimit: maxScanKeyCount}
	if request.PendingWrites != pb.PendingWrites_PENDING_WRITES_BLOCK {
		scan.view = view.assumeOutcomes(request.PendingWrites, request.Timestamp, request.LaterTransactions, &scan.response.HasPendingWrite)
	}
	if request.RowLimit > 0 {
		scan.rowLimit = min(scan.rowLimit, int(request.RowLimit))
	}
	for rest := request.Span; scan.response.RemainingSpan == nil && len(scan.response.Locks) == 0; {
		part := rest
		if view.EmptySpans != nil {
			part = view.EmptySpans.FindFirstPart(view.Index, rest, request.Timestamp, request.IsReverse)
		}
		if part.IsEmpty() {
			break
		}
		part, err := scan.limitToExpectedRows(part)
		if err == nil {
			err = scan.readSpan(part)
		}
		if err != nil {
			return nil, err
		}
		if rest = (&pb.Span{StartKey: part.EndKey, EndKey: request.Span.EndKey}); request.IsReverse {
			rest = &pb.Span{StartKey: request.Span.StartKey, EndKey: part.StartKey}
		}
	}
	return scan.response, nil
}

// limitToExpectedRows shortens span, in scan order, to whole blocks of base that probably fill the response. After a compaction,
// Pebble may hold only deletions there and beyond, and its iterator would step over all of them in search of a record.
func (scan *rowScan) limitToExpectedRows(span *pb.Span) (limited *pb.Span, err error) {
	segments, isReverse := rangestate.FindSegments(scan.view.State, span), scan.request.IsReverse
	if len(segments) == 0 {
		return span, nil
	}
	part := segments[0]
	if isReverse {
		part = segments[len(segments)-1]
	}
	// It doubles while the keys turn out to be dead.
	expectedKeyCount := int64(scan.rowLimit + scan.keyCount)
	boundary := part.Span.EndKey
	if isReverse {
		boundary = part.Span.StartKey
	}
	if part.File != nil {
		err = scan.engine.useFile(part.File, func(reader *segment.Reader) error {
			// The first block may have no row in span.
			first, end := reader.FindBlocks(span.Intersect(part.Span))
			count := 1 + sort.Search(max(end-first-1, 0), func(count int) bool {
				from := first + 1
				if isReverse {
					from = end - 1 - count
				}
				rowCount, _ := reader.MeasureBlocks(from, from+count)
				return rowCount > expectedKeyCount
			})
			if first+count < end && isReverse {
				boundary = bytes.Clone(reader.GetBlock(end - count).FirstKey)
			} else if first+count < end {
				boundary = bytes.Clone(reader.GetBlock(first + count).FirstKey)
			}
			return nil
		})
	}
	if limited = (&pb.Span{StartKey: span.StartKey, EndKey: boundary}); isReverse {
		limited = &pb.Span{StartKey: boundary, EndKey: span.EndKey}
	}
	if limited.ContainsSpan(span) {
		return span, err
	}
	return limited, err
}

// readSpan reads all of span, unless it sets the remaining span or the locks of the response.
func (scan *rowScan) readSpan(span *pb.Span) error {
	request := scan.request
	options := rowCursorOptions{span: span, timestamp: request.Timestamp, fields: projection{isPartial: request.IsKeysOnly}, laterTransactions: request.LaterTransactions}
	if !request.IsKeysOnly {
		options.admitLargeRow = scan.view.AdmitLargeResponse
	}
	if request.IsReverse {
		options.pattern = segment.ReverseScan
	}
	cursor, err := scan.engine.openRowCursor(scan.view, options)
	if err != nil {
		return err
	}
	defer cursor.close()
	gap := rowGap{initialKeyCount: scan.keyCount}
	for ; cursor.next(); scan.keyCount++ {
		pairCount := len(scan.response.Pairs)
		if pairCount == scan.rowLimit || scan.keyCount == maxScanKeyCount || scan.sizeBytes >= maxScanBytes {
			scan.endGap(&gap, cursor, cursor.key)
			scan.response.RemainingSpan = makeRemainingSpan(request, cursor.key)
			return nil
		}
		if cursor.isLocked() {
			scan.endGap(&gap, cursor, cursor.key)
			scan.response = &pb.KVResponse{Locks: cursor.delta.collectLocks(scan.rowLimit - pairCount)}
			return nil
		}
		if err := scan.addRow(cursor); err != nil {
			return err
		}
		if len(scan.response.Pairs) > pairCount {
			scan.endGap(&gap, cursor, scan.response.Pairs[pairCount].Key)
		}
	}
	if cursor.err == nil {
		scan.endGap(&gap, cursor, nil)
	}
	return cursor.err
}

// addRow adds the row of the cursor's key, if it has one.
func (scan *rowScan) addRow(cursor *rowCursor) error {
	if pairCount := len(scan.response.Pairs); len(scan.batch) == 0 {
		scan.batch = make([]pb.KeyValue, min(max(pairCount, 8), scan.rowLimit-pairCount))
		scan.buffer = make([]byte, 0, min(len(scan.batch)*(scan.sizeBytes/max(pairCount, 1)+8), maxScanBytes-scan.sizeBytes))
	}
	keyStart, valueStart := len(scan.buffer), len(scan.buffer)+len(cursor.key)
	buffer, exists, err := cursor.appendTuple(append(scan.buffer, cursor.key...))
	if err != nil || !exists {
		return err
	}
	pair := &scan.batch[0]
	pair.Key, pair.Value = buffer[keyStart:valueStart:valueStart], buffer[valueStart:len(buffer):len(buffer)]
	scan.response.Pairs, scan.batch = append(scan.response.Pairs, pair), scan.batch[1:]
	scan.buffer, scan.sizeBytes = buffer, scan.sizeBytes+len(buffer)-keyStart
	return nil
}

// makeRemainingSpan returns the part of the request's span from nextKey on, in scan order.
func makeRemainingSpan(request *pb.ScanRequest, nextKey []byte) *pb.Span {
	if request.IsReverse {
		return &pb.Span{StartKey: request.Span.StartKey, EndKey: keys.MakeSuccessor(nextKey)}
	}
	return &pb.Span{StartKey: bytes.Clone(nextKey), EndKey: request.Span.EndKey}
}

// rowGap is the part of a cursor's span since its last row.
type rowGap struct {
	// previousKey is that of the row, or nil at the start of the span.
	previousKey                       []byte
	initialKeyCount, initialStepCount int
}

// endGap ends gap before nextKey, or at the end of the cursor's span if that is nil, and starts the next one.
// It caches a gap that was costly, or that is all of one among several parts.
func (scan *rowScan) endGap(gap *rowGap, cursor *rowCursor, nextKey []byte) {
	if scan.view.EmptySpans == nil {
		return
	}
	previousKey, stepCount := gap.previousKey, cursor.delta.countSteps()
	isCostly := scan.keyCount-gap.initialKeyCount+stepCount-gap.initialStepCount >= scan.engine.MinEmptySpanCost
	*gap = rowGap{previousKey: nextKey, initialKeyCount: scan.keyCount + 1, initialStepCount: stepCount}
	if !isCostly && (previousKey != nil || nextKey != nil || cursor.span == scan.request.Span) || !scan.isBaseFinal() {
		return
	}
	lowerKey, upperKey := previousKey, nextKey
	if scan.request.IsReverse {
		lowerKey, upperKey = nextKey, previousKey
	}
	span := &pb.Span{StartKey: cursor.span.StartKey, EndKey: cursor.span.EndKey}
	if lowerKey != nil {
		span.StartKey = keys.MakeSuccessor(lowerKey)
	}
	if upperKey != nil {
		span.EndKey = upperKey
	}
	parts := []*pb.Span{span}
	if pending := cursor.delta.getPendingSpan(); pending != nil && span.Overlaps(pending) && !faults.IsDisabled(faults.EmptySpanPendingKeys) {
		parts = []*pb.Span{{StartKey: span.StartKey, EndKey: pending.StartKey}, {StartKey: pending.EndKey, EndKey: span.EndKey}}
	}
	for _, part := range parts {
		scan.view.EmptySpans.AddSpan(scan.view.Index, part.CloneVT(), scan.request.Timestamp)
	}
}

// isBaseFinal reports whether the read sees every row that base has or will get.
func (scan *rowScan) isBaseFinal() bool {
	state := scan.view.State
	return state.IsSealed && !slices.ContainsFunc(state.Segments, func(part *pb.Segment) bool { return part.Timestamp > scan.request.Timestamp })
}
