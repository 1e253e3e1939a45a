package keycodec

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

var integerPart = &Part{format: PartFormat{Width: wordBytes}}

func encodeWord(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func makeShardedTable(shardCount uint32, parts ...*Part) *Keyspace {
	return NewKeyspace(KeyFormat{KeyspaceID: 0xff, ShardCount: shardCount, IsUnique: true, Parts: parts})
}

func TestShardsKeepTheirStoredValues(t *testing.T) {
	var shardIndexes []byte
	for _, value := range []uint64{0, 15, 16, 1 << 63} {
		shardIndexes = append(shardIndexes, makeShardedTable(251, integerPart).AppendKey(nil, [][]byte{encodeWord(value)}, nil)[keys.PrefixLength])
	}
	for _, length := range []int{0, 3, 12, 100, 200, 3000} {
		shardIndexes = append(shardIndexes, makeShardedTable(251, &Part{}).AppendKey(nil, [][]byte{slices.Repeat([]byte("a"), length)}, nil)[keys.PrefixLength])
	}
	require.Equal(t, "d9d99579ab675bb72eb3", hex.EncodeToString(shardIndexes))
}

func TestEntriesSpreadUnlessTheyAreDuplicates(t *testing.T) {
	const shardCount, rowCount = 8, 64_000
	table, part := makeShardedTable(3, integerPart), makeTextPart(t, "utf8mb4_0900_ai_ci", PartFormat{Encoding: pb.CurrentKeyEncoding})
	for name, test := range map[string]struct {
		isUnique           bool
		values             [2][]byte
		expectedShardCount int
	}{
		"frequent value": {false, [2][]byte{[]byte("new"), []byte("new")}, shardCount},
		"unique NULL":    {true, [2][]byte{}, shardCount},
		"duplicates":     {true, [2][]byte{[]byte("Straße"), []byte("strasse")}, 1},
	} {
		index := NewKeyspace(KeyFormat{ShardCount: shardCount, IsUnique: test.isUnique, Parts: []*Part{part}, Table: table})
		entryCounts := map[byte]int{}
		for id := range uint64(rowCount) {
			rowKey := table.AppendKey(nil, [][]byte{encodeWord(id)}, nil)
			entry := index.AppendKey(nil, [][]byte{test.values[id%2], nil}, rowKey)
			entryCounts[entry[keys.PrefixLength]]++
			if decoded, err := index.AppendRowKey(nil, entry); err != nil || !slices.Equal(decoded, rowKey) {
				t.Fatalf("%s: row_key=%x err=%v, expected %x", name, decoded, err, rowKey)
			}
		}
		require.Len(t, entryCounts, test.expectedShardCount, name)
		for _, entryCount := range entryCounts {
			require.InEpsilon(t, rowCount/test.expectedShardCount, entryCount, 0.15, name)
		}
	}
}

func TestShardSpansContainExactlyTheKeysOfTheirSpan(t *testing.T) {
	words := rapid.Custom(func(t *rapid.T) []byte {
		return encodeWord(rapid.SampledFrom([]uint64{0, 1 << 16}).Draw(t, "base") + uint64(rapid.Int64Range(-40, 40).Draw(t, "offset")))
	})
	rapid.Check(t, func(t *rapid.T) {
		lastPart := &Part{format: PartFormat{Width: rapid.SampledFrom([]int{0, wordBytes}).Draw(t, "width"), IsNullable: rapid.Bool().Draw(t, "is_nullable")}}
		keyspace := makeShardedTable(rapid.SampledFrom([]uint32{1, 5, 256}).Draw(t, "shard_count"), integerPart, lastPart)
		leadingCount, isReverse := rapid.SampledFrom([]uint64{0, 20}).Draw(t, "leading_count"), rapid.Bool().Draw(t, "is_reverse")
		var storedKeys, unshardedKeys [][]byte
		bounds := [][]byte{keyspace.AppendPrefix(nil)}
		for range 6 {
			key := keyspace.AppendKey(nil, [][]byte{encodeWord(-rapid.Uint64Range(1, 2).Draw(t, "first")), words.Draw(t, "last")}, nil)
			unsharded := append(keyspace.AppendPrefix(nil), keyspace.TrimPrefix(key)...)
			storedKeys, unshardedKeys, bounds = append(storedKeys, key), append(unshardedKeys, unsharded), append(bounds, unsharded, keys.MakeSpanEnd(unsharded))
		}
		for _, startKey := range bounds {
			for _, endKey := range bounds {
				span := &pb.Span{StartKey: startKey, EndKey: endKey}
				if span.IsEmpty() {
					continue
				}
				var spans []*pb.Span
				for _, part := range keyspace.SplitLeadingValues(span, leadingCount, isReverse) {
					spans = keyspace.AppendShardSpans(spans, part)
				}
				for index, key := range storedKeys {
					isContained := slices.ContainsFunc(spans, func(shardSpan *pb.Span) bool { return shardSpan.ContainsKey(key) })
					require.Equal(t, span.ContainsKey(unshardedKeys[index]), isContained, "key=%x span=%v", key, span)
				}
			}
		}
	})
}

func TestNarrowSpanHasFewShards(t *testing.T) {
	keyspace := makeShardedTable(64, integerPart)
	for length, expectedCount := range map[uint64]int{1: 1, ShardBlockLength: 1, ShardBlockLength + 1: 2, 1 << 20: 64} {
		span := &pb.Span{StartKey: append(keyspace.AppendPrefix(nil), encodeWord(0)...), EndKey: append(keyspace.AppendPrefix(nil), encodeWord(length)...)}
		require.Len(t, keyspace.AppendShardSpans(nil, span), expectedCount, "length=%d", length)
	}
}
