package emptyspans

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func makeKey(id int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(id)) }

func makeSpan(firstID, endID int) *pb.Span {
	return &pb.Span{StartKey: makeKey(firstID), EndKey: makeKey(endID)}
}

func (cache *Cache) writeKey(id int) {
	cache.RecordWrites(cache.index, cache.index+1, []*pb.PrewriteRequest{{Mutations: []*pb.Mutation{{Key: makeKey(id)}}}})
}

func (cache *Cache) isSkipped(viewIndex uint64, id int) bool {
	return cache.FindFirstPart(viewIndex, makeSpan(id, id+1), 10, false).IsEmpty()
}

func TestSpanOfAnOldViewLacksTheLaterWrites(t *testing.T) {
	var cache Cache
	cache.writeKey(5)
	cache.AddSpan(0, makeSpan(0, 10), 10)
	require.False(t, cache.isSkipped(1, 4), "expected no span, because the first write was not logged")

	cache.writeKey(6)
	cache.AddSpan(1, makeSpan(6, 10), 10)
	require.False(t, cache.isSkipped(2, 6))
	require.True(t, cache.isSkipped(2, 7))

	for range 3 * maxLogBytes / writeOverheadBytes {
		cache.writeKey(20)
	}
	require.Empty(t, cache.log)
	cache.AddSpan(2, makeSpan(20, 30), 10)
	require.False(t, cache.isSkipped(cache.index, 20))
	require.True(t, cache.isSkipped(cache.index, 7))
}

func TestGapInTheIndexesEmptiesTheCache(t *testing.T) {
	var cache Cache
	cache.AddSpan(3, makeSpan(0, 10), 10)
	require.True(t, cache.isSkipped(3, 4))
	require.False(t, cache.isSkipped(4, 4))
	cache.RecordWrites(4, 5, nil)
	require.False(t, cache.isSkipped(5, 4))
	cache.AddSpan(3, makeSpan(0, 10), 10)
	require.False(t, cache.isSkipped(5, 4))
}

func TestEvictionKeepsTheSpanInUse(t *testing.T) {
	var cache Cache
	for id := 0; id < 100_000; id += 10 {
		cache.AddSpan(0, makeSpan(id, id+5), 10)
		cache.isSkipped(0, 0)
		require.LessOrEqual(t, cache.spanBytes, maxSpanBytes)
	}
	require.True(t, cache.isSkipped(0, 0))
	require.False(t, cache.isSkipped(0, 10))
}
