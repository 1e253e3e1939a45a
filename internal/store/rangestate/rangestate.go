// Package rangestate implements the transitions of pb.RangeState: ingest, seal, split and merge.
// It performs no I/O and reads no clock.
//
// Invariants:
//   - No function modifies its arguments. A rejected command returns the state unchanged.
//   - Segments are ordered, disjoint, non-empty and within the range's span.
//   - While a range is unsealed, the (fencing_token, sequence) pair of a key never decreases.
//   - A sealed key stays sealed, and the safe point of a key never decreases.
package rangestate

import (
	"bytes"
	"slices"
	"sort"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Copy returns a shallow copy of state, whose fields the caller may replace.
func Copy(state *pb.RangeState) *pb.RangeState {
	return &pb.RangeState{
		Range:            state.Range,
		Segments:         state.Segments,
		IsSealed:         state.IsSealed,
		SafePoint:        state.SafePoint,
		MinReadTimestamp: state.MinReadTimestamp,
		DeltaStatistics:  state.DeltaStatistics,
	}
}

// DiffersOnlyInStatistics reports whether next is a Copy of state in which at most DeltaStatistics was replaced.
func DiffersOnlyInStatistics(state, next *pb.RangeState) bool {
	hasSameSegments := len(state.Segments) == len(next.Segments) && (len(state.Segments) == 0 || &state.Segments[0] == &next.Segments[0])
	return hasSameSegments && state.Range == next.Range && state.IsSealed == next.IsSealed &&
		state.SafePoint == next.SafePoint && state.MinReadTimestamp == next.MinReadTimestamp
}

// CheckEpoch returns ERROR_CODE_STALE_EPOCH, without routes, unless epoch is the range's.
func CheckEpoch(state *pb.RangeState, epoch uint64) *pb.Error {
	if epoch == state.Range.Epoch || faults.IsDisabled(faults.EpochCheck) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_EPOCH, "range_id=%d: epoch=%d (expected %d)",
		state.Range.RangeId, epoch, state.Range.Epoch)
}

// CheckSpan returns ERROR_CODE_INVALID_REQUEST unless span is non-empty and within the range.
func CheckSpan(state *pb.RangeState, span *pb.Span) *pb.Error {
	if !span.IsEmpty() && (state.Range.Span.ContainsSpan(span) || faults.IsDisabled(faults.EpochCheck)) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "span=%s is empty or outside range_id=%d with span=%s",
		span.FormatHex(), state.Range.RangeId, state.Range.Span.FormatHex())
}

// CheckKey returns ERROR_CODE_INVALID_REQUEST unless key is within the range.
func CheckKey(state *pb.RangeState, key []byte) *pb.Error {
	if state.Range.Span.ContainsKey(key) || faults.IsDisabled(faults.EpochCheck) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "key=%x is outside range_id=%d with span=%s",
		key, state.Range.RangeId, state.Range.Span.FormatHex())
}

// CheckTimestamp returns ERROR_CODE_BELOW_SAFE_POINT if versions visible at timestamp may be collected.
func CheckTimestamp(state *pb.RangeState, timestamp uint64) *pb.Error {
	if timestamp >= state.SafePoint {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, "range_id=%d: timestamp=%d (expected >= %d)",
		state.Range.RangeId, timestamp, state.SafePoint)
}

// Ingest replaces the base of segment.Span with segment. The caller has checked the epoch.
func Ingest(state *pb.RangeState, segment *pb.Segment) (*pb.RangeState, *pb.Error) {
	if rejection := CheckSpan(state, segment.Span); rejection != nil {
		return state, rejection
	}
	if state.IsSealed && !faults.IsDisabled(faults.Seal) {
		return state, pb.NewError(pb.ErrorCode_ERROR_CODE_SEALED, "range_id=%d is sealed", state.Range.RangeId)
	}
	overlapped := FindSegments(state, segment.Span)
	if rejection := checkFence(overlapped, segment); rejection != nil {
		return state, rejection
	}
	next := ReplaceSegment(state, segment)
	if faults.IsDisabled(faults.SpanReplacement) {
		for _, previous := range overlapped {
			if previous.File != nil {
				next = ReplaceSegment(next, previous)
			}
		}
	}
	return next, nil
}

// checkFence prefers STALE_TOKEN, which stops the sender, to STALE_SEQUENCE, which it retries.
func checkFence(overlapped []*pb.Segment, segment *pb.Segment) *pb.Error {
	if faults.IsDisabled(faults.Fence) {
		return nil
	}
	var rejection *pb.Error
	for _, fence := range overlapped {
		if fence.FencingToken > segment.FencingToken {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_TOKEN, "span=%s: fencing_token=%d (expected >= %d)",
				fence.Span.FormatHex(), segment.FencingToken, fence.FencingToken)
		}
		if fence.FencingToken == segment.FencingToken && fence.Sequence >= segment.Sequence {
			rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_SEQUENCE, "span=%s: sequence=%d (expected > %d)",
				fence.Span.FormatHex(), segment.Sequence, fence.Sequence)
		}
	}
	return rejection
}

// ReplaceSegment assigns the part of segment.Span within the range to segment, ignoring fence and seal.
func ReplaceSegment(state *pb.RangeState, segment *pb.Segment) *pb.RangeState {
	bounds := state.Range.Span
	span := segment.Span.Intersect(bounds)
	if span.IsEmpty() {
		return state
	}
	next := Copy(state)
	next.Segments = slices.Concat(
		ClipSegments(state, &pb.Span{StartKey: bounds.StartKey, EndKey: span.StartKey}),
		[]*pb.Segment{clipSegment(segment, span)},
		ClipSegments(state, &pb.Span{StartKey: span.EndKey, EndKey: bounds.EndKey}),
	)
	return next
}

// Seal makes the range refuse ingest and permits its garbage collection.
func Seal(state *pb.RangeState) *pb.RangeState {
	if state.IsSealed {
		return state
	}
	next := Copy(state)
	next.IsSealed = true
	return next
}

// IsCollectable reports whether the range may collect garbage. Until it is sealed, an ingest may
// still add an entry that only a tombstone in delta hides.
func IsCollectable(state *pb.RangeState) bool {
	return state.IsSealed || faults.IsDisabled(faults.GarbageCollectionHold)
}

// CheckReadTimestamp is CheckTimestamp for a read, which must also follow the range's forced commits.
func CheckReadTimestamp(state *pb.RangeState, timestamp uint64) *pb.Error {
	if timestamp >= state.MinReadTimestamp || faults.IsDisabled(faults.MinReadTimestamp) {
		return CheckTimestamp(state, timestamp)
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, "range_id=%d: timestamp=%d (expected >= min_read_timestamp=%d)",
		state.Range.RangeId, timestamp, state.MinReadTimestamp)
}

// AdvanceMinReadTimestamp raises the bound of CheckReadTimestamp.
func AdvanceMinReadTimestamp(state *pb.RangeState, timestamp uint64) *pb.RangeState {
	if timestamp <= state.MinReadTimestamp {
		return state
	}
	next := Copy(state)
	next.MinReadTimestamp = timestamp
	return next
}

// MakeFinalStatus is pb.MakeFinalStatus for a transaction with a key in the range.
func MakeFinalStatus(state *pb.RangeState, commitTimestamp uint64) *pb.TransactionStatus {
	status := pb.MakeFinalStatus(commitTimestamp)
	if commitTimestamp != 0 && commitTimestamp < state.MinReadTimestamp {
		status.MinReadTimestamp = state.MinReadTimestamp
	}
	return status
}

// AdvanceSafePoint raises the safe point of a collectable range.
func AdvanceSafePoint(state *pb.RangeState, safePoint uint64) *pb.RangeState {
	if safePoint <= state.SafePoint || !IsCollectable(state) {
		return state
	}
	next := Copy(state)
	next.SafePoint = safePoint
	return next
}

// FindSegments returns the segments that overlap span, unclipped. The result aliases state.Segments.
func FindSegments(state *pb.RangeState, span *pb.Span) []*pb.Segment {
	if span.IsEmpty() {
		return nil
	}
	segments := state.Segments[searchSegments(state.Segments, span.StartKey):]
	return segments[:sort.Search(len(segments), func(index int) bool {
		return bytes.Compare(segments[index].Span.StartKey, span.EndKey) >= 0
	})]
}

// FindSegment returns the segment that contains key, or nil.
func FindSegment(state *pb.RangeState, key []byte) *pb.Segment {
	index := searchSegments(state.Segments, key)
	if index == len(state.Segments) || !state.Segments[index].Span.ContainsKey(key) {
		return nil
	}
	return state.Segments[index]
}

// searchSegments returns the index of the first segment that ends after key.
func searchSegments(segments []*pb.Segment, key []byte) int {
	return sort.Search(len(segments), func(index int) bool {
		return bytes.Compare(segments[index].Span.EndKey, key) > 0
	})
}

// ClipSegments returns a new slice with the parts of the segments within span.
func ClipSegments(state *pb.RangeState, span *pb.Span) []*pb.Segment {
	segments := slices.Clone(FindSegments(state, span))
	if len(segments) > 0 {
		segments[0] = clipSegment(segments[0], span)
		segments[len(segments)-1] = clipSegment(segments[len(segments)-1], span)
	}
	return segments
}

func clipSegment(segment *pb.Segment, span *pb.Span) *pb.Segment {
	if span.ContainsSpan(segment.Span) {
		return segment
	}
	return copySegment(segment, segment.Span.Intersect(span))
}

func copySegment(segment *pb.Segment, span *pb.Span) *pb.Segment {
	return &pb.Segment{
		Span:         span,
		File:         segment.File,
		PatchFile:    segment.PatchFile,
		Timestamp:    segment.Timestamp,
		FencingToken: segment.FencingToken,
		Sequence:     segment.Sequence,
	}
}
