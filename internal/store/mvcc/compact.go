package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/encoding/packedrow"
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
	need, err := pass.estimateCompactionNeed()
	if need == noCompaction {
		return err
	}
	for _, span := range pass.listCompactionSpans() {
		// The outcome of a lock below the safe point is unknown, so its span must wait.
		if err := pass.compactSpan(span, need); errors.Is(err, errLocked) || errors.Is(err, syscall.ENOSPC) {
			pass.retained.IsCompactionPostponed = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

// compactionNeed is what the statistics of a range show about its spans.
type compactionNeed int

const (
	noCompaction compactionNeed = iota
	// compactionBySize means that the few changes matter only if they replace large rows.
	compactionBySize
	compactionBySizeOrCount
)

func (pass *collection) estimateCompactionNeed() (compactionNeed, error) {
	state := pass.view.State
	statistics := state.DeltaStatistics
	newCount := statistics.GetUncollectedCount() - estimateNewlyOldCount(statistics, state.SafePoint)
	oldCount := statistics.GetVersionCount() - min(newCount, statistics.GetVersionCount())
	// A prewrite compares with the timestamp of an empty segment too, so all replicas must keep it.
	hasNewSegment := slices.ContainsFunc(state.Segments, func(part *pb.Segment) bool { return part.Timestamp >= state.SafePoint })
	if hasNewSegment || state.SafePoint == 0 || oldCount == 0 {
		return noCompaction, nil
	}
	if oldCount >= pass.engine.MinCompactedVersionCount || statistics.SizeBytes >= minCompactedBytes {
		return compactionBySizeOrCount, nil
	}
	switch base, err := pass.engine.measureBase(state, state.Range.Span); {
	case err != nil:
		return noCompaction, err
	case statistics.RowCountChange < 0 && base.SizeBytes >= minCompactedBytes || oldCount*base.SizeBytes > minCompactedBytes*base.RowCount:
		return compactionBySizeOrCount, nil
	case base.SizeBytes >= minCompactedBytes:
		return compactionBySize, nil
	default:
		return noCompaction, nil
	}
}

func (pass *collection) compactSpan(span compactionSpan, need compactionNeed) error {
	changes, err := pass.measureChanges(span.Span)
	if err != nil || changes.RowCount == 0 {
		return err
	}
	base, err := pass.engine.measureBase(pass.view.State, span.Span)
	isWide, divisor := segment.IsWide(base.RowCount, base.SizeBytes), uint64(narrowCompactionDivisor)
	if isWide {
		divisor = wideCompactionDivisor
	}
	isDueByCount := need == compactionBySizeOrCount && changes.RowCount >= base.RowCount/divisor
	if err != nil || !isDueByCount && changes.SizeBytes+changes.largeRowBytes < max(base.SizeBytes/divisor, minCompactedBytes) {
		return err
	}
	if !pass.options.IsCompactionAllowed {
		return pass.shrinkSpan(span, base, changes)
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

// shrinkSpan rewrites a span although the store is short of space, if that frees a quarter of it. Otherwise it returns ENOSPC.
func (pass *collection) shrinkSpan(span compactionSpan, base Size, changes spanChanges) error {
	meanRowBytes := base.SizeBytes / max(base.RowCount, 1)
	addedBytes := max(changes.SizeBytes, changes.insertionCount*meanRowBytes)
	if max(changes.deletionCount*meanRowBytes, changes.largeRowBytes) <= addedBytes+base.SizeBytes/4 {
		return syscall.ENOSPC
	}
	for _, part := range span.segments {
		// A file that another range shares would remain.
		if share, err := pass.engine.MeasureFileShare(part); err != nil || share < 1 {
			return cmp.Or(err, error(syscall.ENOSPC))
		}
	}
	return pass.options.UseReserve(func() error { return pass.rewriteSpan(span.Span, int(2*pass.engine.segmentBytes)) })
}

// spanChanges describes the keys that a compaction would take from delta. SizeBytes counts their groups.
type spanChanges struct {
	Size
	insertionCount, deletionCount uint64
	// largeRowBytes is the size by which they shrink large rows.
	largeRowBytes uint64
}

func (pass *collection) measureChanges(span *pb.Span) (changes spanChanges, err error) {
	delta, err := openDeltaCursor(pass.view, span, pass.getCompactionTimestamp(), false)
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
				changes.deletionCount++
			} else if delta.record.isInsert {
				changes.insertionCount++
			}
			mainKeys.setFile(part.GetFile())
			shrinkageBytes, err := mainKeys.measureShrinkage(delta, part.GetTimestamp())
			if err != nil {
				return 0, false, err
			}
			changes.largeRowBytes += uint64(shrinkageBytes)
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

// measureReplacedBytes returns the bytes of a large row that change replaces. It is 0 for other keys.
func (source *fileCursor) measureReplacedBytes(key []byte, change *packedrow.Row) (int, error) {
	rowBytes, err := source.measureLargeRow(key)
	if rowBytes == 0 || change.Kind != packedrow.Patch {
		return rowBytes, err
	}
	replaced := fileCursor{engine: source.engine, fields: projection{isPartial: true}, file: source.file}
	defer replaced.setFile(nil)
	for index := range change.Fields {
		if change.IsSet(index) {
			replaced.fields.fieldIndexes = append(replaced.fields.fieldIndexes, uint32(index))
		}
	}
	row := replaced.fields.makeRow()
	err = replaced.mergeKey(&row, key)
	return row.GetSizeBytes(), err
}

// measureShrinkage returns the size by which the versions of delta's key above minTimestamp, which it may consume, shrink a large row.
func (source *fileCursor) measureShrinkage(delta *deltaCursor, minTimestamp uint64) (int, error) {
	if rowBytes, err := source.measureLargeRow(delta.key); rowBytes == 0 {
		return 0, err
	}
	var change packedrow.Row
	if err := delta.mergeVersions(&change, minTimestamp); err != nil {
		return 0, err
	}
	replacedBytes, err := source.measureReplacedBytes(delta.key, &change)
	return max(replacedBytes-change.GetSizeBytes(), 0), err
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
			if part.File, err = pass.engine.files.WriteSegment(pass.engine.finishFile(writer)); err != nil {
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
