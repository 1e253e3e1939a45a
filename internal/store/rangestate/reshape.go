package rangestate

import (
	"bytes"
	"slices"

	"rangefill/internal/rpc/pb"
)

// Split returns one state per descriptor. The descriptors' spans must tile the span of state.
// The results share segment files.
func Split(state *pb.RangeState, descriptors []*pb.RangeDescriptor) []*pb.RangeState {
	statistics := divideStatistics(state.DeltaStatistics, uint64(len(descriptors)))
	states := make([]*pb.RangeState, len(descriptors))
	for index, descriptor := range descriptors {
		part := Copy(state)
		part.Range = descriptor
		part.Segments = ClipSegments(state, descriptor.Span)
		part.DeltaStatistics = statistics
		states[index] = part
	}
	return states
}

// Merge returns the state of descriptor, whose span is the union of two adjacent ranges.
//
// The result is sealed if either range is: a keyspace is sealed only after its last valid ingest,
// and a merge must not reopen a sealed span to a delayed one.
func Merge(left, right *pb.RangeState, descriptor *pb.RangeDescriptor) *pb.RangeState {
	segments := slices.Concat(left.Segments, right.Segments)
	if boundary := len(left.Segments); boundary > 0 && boundary < len(segments) {
		if joined := joinSegments(segments[boundary-1], segments[boundary]); joined != nil {
			segments = slices.Replace(segments, boundary-1, boundary+1, joined)
		}
	}
	return &pb.RangeState{
		Range:            descriptor,
		Segments:         segments,
		IsSealed:         left.IsSealed || right.IsSealed,
		SafePoint:        max(left.SafePoint, right.SafePoint),
		MinReadTimestamp: max(left.MinReadTimestamp, right.MinReadTimestamp),
		DeltaStatistics:  AddStatistics(left.DeltaStatistics, right.DeltaStatistics),
	}
}

// joinSegments reverses the clipping of a split. It returns nil if the segments are unrelated.
func joinSegments(left, right *pb.Segment) *pb.Segment {
	if !bytes.Equal(left.Span.EndKey, right.Span.StartKey) || !copySegment(left, right.Span).EqualVT(right) {
		return nil
	}
	return copySegment(left, &pb.Span{StartKey: left.Span.StartKey, EndKey: right.Span.EndKey})
}

// AddStatistics returns the statistics of two sets of versions together. Either may be nil.
// The collection progress is that of current.
func AddStatistics(current, added *pb.DeltaStatistics) *pb.DeltaStatistics {
	oldestTimestamp := current.GetOldestUncollectedTimestamp()
	if current.GetUncollectedCount() == 0 {
		oldestTimestamp = added.GetOldestUncollectedTimestamp()
	} else if added.GetUncollectedCount() > 0 {
		oldestTimestamp = min(oldestTimestamp, added.OldestUncollectedTimestamp)
	}
	return &pb.DeltaStatistics{
		SizeBytes:                  current.GetSizeBytes() + added.GetSizeBytes(),
		VersionCount:               current.GetVersionCount() + added.GetVersionCount(),
		RowCountChange:             current.GetRowCountChange() + added.GetRowCountChange(),
		UncollectedCount:           current.GetUncollectedCount() + added.GetUncollectedCount(),
		OldestUncollectedTimestamp: oldestTimestamp,
		NewestUncollectedTimestamp: max(current.GetNewestUncollectedTimestamp(), added.GetNewestUncollectedTimestamp()),
		CollectedSafePoint:         current.GetCollectedSafePoint(),
		IsRecountNeeded:            current.GetIsRecountNeeded() || added.GetIsRecountNeeded(),
		IsCompactionPostponed:      current.GetIsCompactionPostponed() || added.GetIsCompactionPostponed(),
		RewriteId:                  current.GetRewriteId(),
		NewestRollbackTimestamp:    max(current.GetNewestRollbackTimestamp(), added.GetNewestRollbackTimestamp()),
		NewestShareTimestamp:       max(current.GetNewestShareTimestamp(), added.GetNewestShareTimestamp()),
	}
}

func divideStatistics(statistics *pb.DeltaStatistics, partCount uint64) *pb.DeltaStatistics {
	if statistics.GetVersionCount() == 0 && statistics.GetUncollectedCount() == 0 {
		return statistics
	}
	// Rounding up keeps the count of a part that may hold versions above zero.
	divide := func(total uint64) uint64 { return (total + partCount - 1) / partCount }
	part := statistics.CloneVT()
	part.SizeBytes = divide(part.SizeBytes)
	part.VersionCount = divide(part.VersionCount)
	part.UncollectedCount = divide(part.UncollectedCount)
	part.RowCountChange /= int64(partCount)
	part.IsRecountNeeded = true
	return part
}
