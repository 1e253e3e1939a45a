package mvcc

import (
	"bytes"
	"slices"

	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
	"rangefill/internal/store/rangestate"
)

// foldDivisor bounds write amplification: a fold rewrites base once the old versions in delta
// number 1/foldDivisor of its rows.
const foldDivisor = 8

func (pass *collection) foldIfLarge() error {
	state := pass.view.State
	statistics := state.DeltaStatistics
	newCount := statistics.GetUncollectedCount() - estimateNewlyOldCount(statistics, state.SafePoint)
	oldCount := statistics.GetVersionCount() - min(newCount, statistics.GetVersionCount())
	// A prewrite compares with the timestamp of an empty segment too, so all replicas must keep it.
	hasNewSegment := slices.ContainsFunc(state.Segments, func(part *pb.Segment) bool { return part.Timestamp >= state.SafePoint })
	if !pass.options.IsFoldAllowed || hasNewSegment ||
		state.SafePoint <= statistics.GetCollectedSafePoint() || oldCount < pass.engine.MinFoldVersionCount {
		return nil
	}
	base, err := pass.engine.measureBase(state, state.Range.Span)
	if err != nil || oldCount < base.RowCount/foldDivisor {
		return err
	}
	return pass.foldDelta()
}

// foldDelta replaces base with the rows that are visible just below the safe point. Every older version
// in delta is then redundant. It stops at a lock below the safe point, whose outcome is unknown.
func (pass *collection) foldDelta() error {
	span, timestamp := pass.view.State.Range.Span, pass.view.State.SafePoint-1
	cursor, err := pass.engine.openUncheckedRowCursor(pass.view, &pb.ScanRequest{Span: span, Timestamp: timestamp})
	if err != nil {
		return err
	}
	defer cursor.close()
	var writer segment.Writer
	var fields [][]byte
	startKey := span.StartKey
	flush := func(endKey []byte) error {
		part := &pb.Segment{Span: &pb.Span{StartKey: startKey, EndKey: endKey}, Timestamp: timestamp}
		startKey = endKey
		defer writer.Reset()
		return pass.replaceSegment(part, &writer)
	}
	return runInUnits(pass.options.RunUnit, func() (hasMore bool, err error) {
		switch {
		case !cursor.next():
			if err := cursor.getError(); err != nil {
				return false, err
			}
			return false, flush(span.EndKey)
		case cursor.isLocked():
			return false, nil
		case !cursor.hasRow():
			return true, nil
		case cursor.isFromBase():
			fields = appendFields(fields[:0], cursor.base.rows, cursor.base.row)
		default:
			fields, err = keys.SplitTuple(fields[:0], cursor.delta.record.value)
		}
		if err == nil && writer.GetSizeBytes() >= pass.engine.foldedSegmentBytes {
			err = flush(bytes.Clone(cursor.getKey()))
		}
		if err != nil {
			return false, err
		}
		return true, writer.Add(cursor.getKey(), fields)
	})
}

func (pass *collection) replaceSegment(part *pb.Segment, writer *segment.Writer) (err error) {
	if writer.GetRowCount() > 0 {
		if part.File, err = pass.engine.files.WriteSegment(writer.Finish()); err != nil {
			return err
		}
	}
	return pass.commitChange(func(state *pb.RangeState) (*pb.RangeState, error) {
		if part.File != nil && !pass.engine.files.HasFile(0, part.File) {
			// The sweep deleted the file while the rewrite was waiting.
			return nil, ErrRangeChanged
		}
		return rangestate.ReplaceSegment(state, part), nil
	})
}
