package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// addShardedRange adds a range of keyspace 1. An empty endSuffix is the end of the keyspace.
func (model *model) addShardedRange(startSuffix, endSuffix []byte, storeIDs ...uint64) {
	model.rangeCount++
	span := keys.MakeKeyspaceSpan(1)
	if span.StartKey = append(span.StartKey, startSuffix...); len(endSuffix) > 0 {
		span.EndKey = append(keys.AppendPrefix(nil, 1), endSuffix...)
	}
	descriptor := &pb.RangeDescriptor{RangeId: model.rangeCount, Span: span, Replicas: makeReplicas(storeIDs)}
	model.directory.Update([]*pb.RangeReport{{Route: &pb.RangeRoute{LeaderStoreId: storeIDs[0], Range: descriptor}}}, model.now)
}

func TestShardBoundariesAreKeptAndRestored(t *testing.T) {
	model := newModel(3, 1)
	model.mergeLimit, model.shardCounts = 100, map[uint32]uint32{1: 4}
	model.addShardedRange(nil, []byte{1}, 1, 2, 3)
	model.addShardedRange([]byte{1}, []byte{1, 9}, 2, 3, 1)
	model.addShardedRange([]byte{1, 9}, []byte{2}, 2, 3, 1)
	model.addShardedRange([]byte{2}, nil, 3, 1, 2)
	model.now = model.now.Add(time.Hour)
	operations := model.planOperations()
	require.Len(t, operations, 2)
	require.Equal(t, append(keys.AppendPrefix(nil, 1), 3), operations[0].splitKey)
	require.Equal(t, []uint64{2, 3}, operations[1].listRangeIDs())
}

// All stores start with equally many replicas and leaders, but three of them have every last range.
func TestLastRangesOfShardsAreSpread(t *testing.T) {
	const shardCount = 12
	model := newModel(6, 3)
	model.shardCounts = map[uint32]uint32{1: shardCount}
	boundaries := append(append([][]byte{nil}, keys.AddShardBoundaries(nil, shardCount)...), nil)
	for index := range uint64(shardCount) {
		middle := []byte{byte(index), 9}
		model.addShardedRange(boundaries[index], middle, 4+index%3, 4+(index+1)%3, 4+(index+2)%3)
		model.addShardedRange(middle, boundaries[index+1], 1+index%3, 1+(index+1)%3, 1+(index+2)%3)
	}
	model.applyUntilConverged(t)
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	for entry := range model.directory.TakeSnapshot().IterateEntries() {
		if entry.GetRange().RangeId%2 == 0 {
			leaderCounts[entry.Report.Route.LeaderStoreId]++
			for _, replica := range entry.GetRange().Replicas {
				replicaCounts[replica.StoreId]++
			}
		}
	}
	for _, store := range model.stores {
		require.Equal(t, 6, replicaCounts[store.StoreId], "store_id=%d", store.StoreId)
		require.InDelta(t, 2, leaderCounts[store.StoreId], 1, "store_id=%d", store.StoreId)
	}
}
