package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const (
	// A span is compacted once delta has changed 1/divisor of its rows. A wide one usually needs only a
	// new patch file, so it can afford that more often. See journal/row-patches.md.
	narrowCompactionDivisor = 8
	wideCompactionDivisor   = 32
	// From minCompactedBytes on, few versions of large rows are worth a compaction too.
	minCompactedBytes = 1 << 20
	// A block exceeds maxOrdinaryBlockBytes only by its last row.
	maxOrdinaryBlockBytes = 64 << 10
)

var compactionCounts = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_store_compactions_total",
	Help: "Compactions of delta into base, by the kind of file that they wrote.",
}, []string{"file"})

var writerPool = sync.Pool{New: func() any { return new(segment.Writer) }}

// compactionSpan is the unit of compaction: one large segment, or adjacent small ones and gaps.
type compactionSpan struct {
	*pb.Span
	// segments are those with a file.
	segments  []*pb.Segment
	fileBytes uint64
}

// listCompactionSpans tiles the range.
func (pass *collection) listCompactionSpans() (spans []compactionSpan) {
	bounds := pass.view.State.Range.Span
	position := bounds.StartKey
	extendTo := func(endKey []byte, part *pb.Segment) {
		if bytes.Equal(position, endKey) {
			return
		}
		if len(spans) == 0 || spans[len(spans)-1].fileBytes+part.GetFile().GetSizeBytes() > pass.engine.segmentBytes/4 {
			spans = append(spans, compactionSpan{Span: &pb.Span{StartKey: position}})
		}
		last := &spans[len(spans)-1]
		if last.EndKey, position = endKey, endKey; part != nil {
			last.segments, last.fileBytes = append(last.segments, part), last.fileBytes+part.File.SizeBytes
		}
	}
	for _, part := range listVisibleSegments(pass.view.State, bounds, pass.getCompactionTimestamp()) {
		extendTo(part.Span.StartKey, nil)
		extendTo(part.Span.EndKey, part)
	}
	extendTo(bounds.EndKey, nil)
	return spans
}

func (pass *collection) getCompactionTimestamp() uint64 { return pass.view.State.SafePoint - 1 }

// compactDelta replaces the base of each span that has changed enough with the rows that are visible
// just below the safe point. Every older version in that span of delta is then redundant.
func (pass *collection) compactDelta() error {
	if isDue, err := pass.mayNeedCompaction(); !isDue {
		return err
	}
	if !pass.options.IsCompactionAllowed {
		pass.retained.IsCompactionPostponed = true
		return nil
	}
	for _, span := range pass.listCompactionSpans() {
		// The outcome of a lock below the safe point is unknown, so its span must wait.
		if err := pass.compactSpan(span); errors.Is(err, errLocked) {
			pass.retained.IsCompactionPostponed = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (pass *collection) mayNeedCompaction() (bool, error) {
	state := pass.view.State
	statistics := state.DeltaStatistics
	newCount := statistics.GetUncollectedCount() - estimateNewlyOldCount(statistics, state.SafePoint)
	oldCount := statistics.GetVersionCount() - min(newCount, statistics.GetVersionCount())
	// A prewrite compares with the timestamp of an empty segment too, so all replicas must keep it.
	hasNewSegment := slices.ContainsFunc(state.Segments, func(part *pb.Segment) bool { return part.Timestamp >= state.SafePoint })
	if hasNewSegment || state.SafePoint == 0 || oldCount == 0 {
		return false, nil
	}
	if oldCount >= pass.engine.MinCompactedVersionCount || statistics.SizeBytes >= minCompactedBytes {
		return true, nil
	}
	base, err := pass.engine.measureBase(state, state.Range.Span)
	mayHideLargeRows := statistics.RowCountChange < 0 && base.SizeBytes >= minCompactedBytes
	return err == nil && (mayHideLargeRows || oldCount*base.SizeBytes > minCompactedBytes*base.RowCount), err
}

func (pass *collection) compactSpan(span compactionSpan) error {
	changes, err := pass.measureChanges(span.Span)
	if err != nil || changes.RowCount == 0 {
		return err
	}
	base, err := pass.engine.measureBase(pass.view.State, span.Span)
	isWide, divisor := segment.IsWide(base.RowCount, base.SizeBytes), uint64(narrowCompactionDivisor)
	if isWide {
		divisor = wideCompactionDivisor
	}
	if err != nil || changes.RowCount < base.RowCount/divisor && changes.SizeBytes < max(base.SizeBytes/divisor, minCompactedBytes) {
		return err
	}
	// A segment cannot grow, because its file may have rows outside its span.
	if isWide && span.segments[0].Span.ContainsSpan(span.Span) {
		if err := pass.patchSegment(span.segments[0], base.SizeBytes/pass.engine.rewriteDivisor); !errors.Is(err, errRewriteNeeded) {
			return countCompaction("patch", err)
		}
	}
	maxFileBytes := pass.engine.segmentBytes
	if span.fileBytes+changes.SizeBytes < maxFileBytes*3/2 {
		// A segment that has grown a little is not cut into a full one and a tiny one.
		maxFileBytes *= 2
	}
	return countCompaction("main", pass.rewriteSpan(span.Span, int(maxFileBytes)))
}

// countCompaction returns err, and counts a compaction if that is nil.
func countCompaction(fileKind string, err error) error {
	if err == nil {
		compactionCounts.WithLabelValues(fileKind).Inc()
	}
	return err
}

// measureChanges counts the keys that a compaction would take from delta, and the bytes of their groups and of the large rows that they delete.
func (pass *collection) measureChanges(span *pb.Span) (changes Size, err error) {
	delta, err := openDeltaCursor(pass.view.Reader, span, pass.getCompactionTimestamp(), false)
	if err != nil {
		return changes, err
	}
	defer delta.close()
	mainKeys := fileCursor{engine: pass.engine, fields: keysOnly}
	defer mainKeys.setFile(nil)
	err = runInUnits(pass.options.RunUnit, func() (int, bool, error) {
		if !delta.isValid {
			return 0, false, delta.err
		}
		if delta.record.isLock {
			return 0, false, errLocked
		}
		if part := rangestate.FindSegment(pass.view.State, delta.key); !isCompacted(part) || delta.timestamp > part.Timestamp {
			changes.RowCount++
			changes.SizeBytes += delta.record.getGroupBytes()
			if delta.record.operation == pb.Operation_OPERATION_DELETE {
				mainKeys.setFile(part.GetFile())
				rowBytes, err := mainKeys.measureLargeRow(delta.key)
				if err != nil {
					return 0, false, err
				}
				changes.SizeBytes += uint64(rowBytes)
			}
		}
		delta.next()
		return 0, true, nil
	})
	return changes, err
}

// measureLargeRow estimates from the block index the size of a row that is much larger than a block. It is 0 for other keys.
func (source *fileCursor) measureLargeRow(key []byte) (sizeBytes int, err error) {
	if isOpen, err := source.openFile(); !isOpen {
		return 0, err
	}
	reader := source.handle.GetSegmentReader()
	if index, isFound := reader.FindBlock(key); isFound {
		if found := reader.GetBlock(index); found.Length > maxOrdinaryBlockBytes && bytes.Equal(found.LastKey, key) {
			return found.Length, nil
		}
	}
	return 0, nil
}

// rewriteSpan writes new main files.
func (pass *collection) rewriteSpan(span *pb.Span, maxFileBytes int) error {
	cursor, err := pass.engine.openRowCursor(pass.view, rowCursorOptions{span: span, timestamp: pass.getCompactionTimestamp(), pattern: segment.BulkScan})
	if err != nil {
		return err
	}
	defer cursor.close()
	writer, startKey := writerPool.Get().(*segment.Writer), span.StartKey
	defer writerPool.Put(writer)
	writer.Reset()
	finishSegment := func(endKey []byte) (err error) {
		part := &pb.Segment{Span: &pb.Span{StartKey: startKey, EndKey: endKey}, Timestamp: cursor.timestamp}
		if writer.GetRowCount() > 0 {
			if part.File, err = pass.engine.files.WriteSegment(writer.Finish()); err != nil {
				return err
			}
		}
		startKey = endKey
		writer.Reset()
		return pass.replaceSegment(part)
	}
	err = cursor.visitRows(pass.options.RunUnit, func() error {
		if writer.GetSizeBytes() >= maxFileBytes {
			if err := finishSegment(bytes.Clone(cursor.key)); err != nil {
				return err
			}
		}
		return writer.Add(cursor.key, cursor.row.Fields)
	})
	if err != nil {
		return err
	}
	return pass.options.RunUnit(func() error { return finishSegment(span.EndKey) })
}

func (pass *collection) replaceSegment(part *pb.Segment) error {
	return pass.commitChange(func(state *pb.RangeState) (*pb.RangeState, error) {
		for _, file := range []*pb.FileReference{part.File, part.PatchFile} {
			if file != nil && !pass.engine.files.HasFile(0, file) {
				// The sweep deleted the file while the rewrite was waiting.
				return nil, ErrRangeChanged
			}
		}
		return rangestate.ReplaceSegment(state, part), nil
	})
}
