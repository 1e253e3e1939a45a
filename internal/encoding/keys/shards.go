package keys

import (
	"bytes"
	"slices"

	"rangefill/internal/rpc/pb"
)

// In a sharded keyspace, the byte after the keyspace id is a shard index. A shard count of 0 means that there is no such byte.
const (
	ShardedPrefixLength = PrefixLength + 1
	MaxShardCount       = 256
)

// MakeShardSpan returns the span of one shard. The spans of all shards tile the keyspace, which is its own only shard if shardCount is 0.
func MakeShardSpan(keyspaceID, shardIndex, shardCount uint32) *pb.Span {
	span := MakeKeyspaceSpan(keyspaceID)
	if shardIndex > 0 {
		span.StartKey = append(span.StartKey, byte(shardIndex))
	}
	if shardIndex+1 < shardCount {
		span.EndKey = append(AppendPrefix(nil, keyspaceID), byte(shardIndex+1))
	}
	return span
}

// FindShard returns the index of the shard whose span contains key.
func FindShard(key []byte, shardCount uint32) uint32 {
	if len(key) < ShardedPrefixLength || shardCount == 0 {
		return 0
	}
	return min(uint32(key[PrefixLength]), shardCount-1)
}

// AddShardBoundaries returns splitSuffixes, which are keys without the keyspace id, and the boundaries between the shards, ascending.
func AddShardBoundaries(splitSuffixes [][]byte, shardCount uint32) [][]byte {
	merged := slices.Clone(splitSuffixes)
	for shardIndex := uint32(1); shardIndex < shardCount; shardIndex++ {
		merged = append(merged, []byte{byte(shardIndex)})
	}
	slices.SortFunc(merged, bytes.Compare)
	return slices.CompactFunc(merged, bytes.Equal)
}
