package keycodec

// The shard of a key is a hash of the encoded parts that identify it: the declared parts of a unique key without NULL, and
// otherwise the primary key. Duplicates therefore share a shard and are adjacent, and the entries of a frequent value do not.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// ShardBlockLength is the number of consecutive integers that share a shard, from a multiple of it on. It lets a short
// range be read from few shards, and keeps the inserts of one moment in few batches. journal/sharded-keys.md compares other lengths.
const ShardBlockLength = 16

// computeShard ignores the lowest bits of the last byte. In a string, that byte is a terminator.
func (keyspace *Keyspace) computeShard(encodedParts []byte) byte {
	last := len(encodedParts) - 1
	return byte(xxh3.HashSeed(encodedParts[:last], uint64(encodedParts[last])/ShardBlockLength) % uint64(keyspace.ShardCount))
}

// assignShard sets the shard index of a well-formed key.
func (keyspace *Keyspace) assignShard(key []byte) {
	if keyspace.ShardCount == 0 {
		return
	}
	start, end := keyspace.prefixLength, len(key)
	if keyspace.Table != nil {
		var hasNull bool
		if end, hasNull, _ = skipParts(key, start, keyspace.Parts); hasNull || !keyspace.IsUnique {
			start = end
			end, _, _ = skipParts(key, start, keyspace.Table.Parts)
		}
	}
	key[keys.PrefixLength] = keyspace.computeShard(key[start:end])
}

// TrimPrefix returns the bytes by which the keys of all shards are ordered like their values.
func (keyspace *Keyspace) TrimPrefix(key []byte) []byte {
	return key[min(len(key), keyspace.prefixLength):]
}

// AppendShardSpans appends span once for each shard that may have a key in it. span.StartKey starts with the result of AppendPrefix.
func (keyspace *Keyspace) AppendShardSpans(spans []*pb.Span, span *pb.Span) []*pb.Span {
	if keyspace.ShardCount == 0 {
		return append(spans, span)
	}
	shardIndexes := keyspace.listShardsOfNarrowSpan(span)
	if shardIndexes == nil {
		for shardIndex := range keyspace.ShardCount {
			shardIndexes = append(shardIndexes, byte(shardIndex))
		}
	}
	hasEnd := bytes.HasPrefix(span.EndKey, span.StartKey[:keys.ShardedPrefixLength])
	for _, shardIndex := range shardIndexes {
		moved := span.CloneVT()
		if moved.StartKey[keys.PrefixLength] = shardIndex; hasEnd {
			moved.EndKey[keys.PrefixLength] = shardIndex
		} else {
			moved.EndKey = keys.MakeSpanEnd(moved.StartKey[:keys.ShardedPrefixLength])
		}
		spans = append(spans, moved)
	}
	return spans
}

// listShardsOfNarrowSpan returns nil unless span is within one value of a unique key, or within a few blocks of its last part.
func (keyspace *Keyspace) listShardsOfNarrowSpan(span *pb.Span) (shardIndexes []byte) {
	end, hasNull, err := skipParts(span.StartKey, keyspace.prefixLength, keyspace.Parts)
	if err != nil || hasNull || !keyspace.IsUnique {
		return nil
	}
	block, width := bytes.Clone(span.StartKey[:end]), keyspace.Parts[len(keyspace.Parts)-1].format.Width
	for range keyspace.ShardCount {
		if shardIndexes = append(shardIndexes, keyspace.computeShard(block[keyspace.prefixLength:])); width > 0 {
			block[end-1] |= ShardBlockLength - 1
		}
		blockEnd := keys.MakeSpanEnd(block)
		if bytes.Compare(blockEnd, span.EndKey) >= 0 {
			slices.Sort(shardIndexes)
			return slices.Compact(shardIndexes)
		}
		if len(blockEnd) <= end-width {
			break
		}
		clear(block[copy(block, blockEnd):])
	}
	return nil
}

// SplitLeadingValues cuts span after the first valueCount integers of a unique key's last part, in reading order. Those are in
// few shards, and may be all that a LIMIT needs. It returns span alone if its bound is not a complete value of such a key.
func (keyspace *Keyspace) SplitLeadingValues(span *pb.Span, valueCount uint64, isReverse bool) []*pb.Span {
	bound := span.StartKey
	if isReverse {
		bound, valueCount = span.EndKey, -valueCount
	}
	end, hasNull, err := skipParts(bound, keyspace.prefixLength, keyspace.Parts)
	if err == nil && !hasNull && keyspace.IsUnique && keyspace.Parts[len(keyspace.Parts)-1].format.Width == wordBytes {
		cutKey := binary.BigEndian.AppendUint64(bytes.Clone(bound[:end-wordBytes]), binary.BigEndian.Uint64(bound[end-wordBytes:])+valueCount)
		if span.ContainsKey(cutKey) && !bytes.Equal(cutKey, span.StartKey) {
			return []*pb.Span{{StartKey: span.StartKey, EndKey: cutKey}, {StartKey: cutKey, EndKey: span.EndKey}}
		}
	}
	return []*pb.Span{span}
}
