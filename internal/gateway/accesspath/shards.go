package accesspath

import (
	"bytes"
	"slices"

	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/rpc/pb"
)

// maxShardSpanCount limits the spans that result from repeating a list of values in every shard.
const maxShardSpanCount = 100_000

// distributeSpans replaces each span, which is in the first shard, with one for each shard that may have its keys. It returns path.
func (path *Path) distributeSpans() *Path {
	keyspace := path.Key.Keyspace
	if keyspace.ShardCount == 0 {
		return path
	}
	// Twice the limit allows for gaps between the values.
	if len(path.Spans) == 1 && path.NeedsMerge() && 0 < path.RowLimit && path.RowLimit < int64(keyspace.ShardCount)*keycodec.ShardBlockLength/2 {
		path.Spans = keyspace.SplitLeadingValues(path.Spans[0], 2*uint64(path.RowLimit), path.IsReverse)
	}
	mergedCount := 1
	if !path.IsUniqueLookup {
		mergedCount += len(path.Spans) * int(keyspace.ShardCount) / maxShardSpanCount
	}
	var spans []*pb.Span
	for merged := range slices.Chunk(path.Spans, mergedCount) {
		spans = keyspace.AppendShardSpans(spans, &pb.Span{StartKey: merged[0].StartKey, EndKey: merged[len(merged)-1].EndKey})
	}
	path.Spans = spans
	return path
}

// HaveSameValues reports whether two spans of the path differ only in their shards.
func (path *Path) HaveSameValues(left, right *pb.Span) bool {
	return bytes.Equal(path.Key.Keyspace.TrimPrefix(left.StartKey), path.Key.Keyspace.TrimPrefix(right.StartKey))
}

// NeedsMerge reports whether the order of the path requires a merge of the spans that have the same values.
func (path *Path) NeedsMerge() bool { return path.IsOrdered && path.Key.Keyspace.ShardCount > 1 }

// FollowsSpanOrder reports whether the path reads one span after another, each in ascending order.
func (path *Path) FollowsSpanOrder() bool { return !path.IsReverse && !path.NeedsMerge() }
