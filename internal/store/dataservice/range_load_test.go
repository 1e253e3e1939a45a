package dataservice

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestLoadTrackerProposesOnlyUsefulSplits(t *testing.T) {
	const requestCount = 100_000
	for name, test := range map[string]struct {
		drawKey func(requestIndex uint64) uint64
		// The split key must be within [minKey, maxKey]. maxKey is 0 if there must be none.
		minKey, maxKey uint64
	}{
		"uniform":           {func(uint64) uint64 { return rand.Uint64N(1000) }, 350, 650},
		"one key":           {func(uint64) uint64 { return 7 }, 0, 0},
		"one dominant key":  {func(index uint64) uint64 { return []uint64{3, 7, 7, 7, 7, 7, 7, 7, 7, 9}[index%10] }, 0, 0},
		"two keys":          {func(index uint64) uint64 { return 7 + index%2 }, 8, 8},
		"ascending":         {func(index uint64) uint64 { return index + rand.Uint64N(100) }, 0, 0},
		"descending":        {func(index uint64) uint64 { return requestCount - index }, 0, 0},
		"two append points": {func(index uint64) uint64 { return index + index%2<<32 }, 1 << 32, 1<<32 + requestCount/2},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker loadTracker
			startTime := time.Now()
			require.Empty(t, tracker.getLoads(startTime))
			for index := range uint64(requestCount) {
				get := &pb.KVRequest_Get{Get: &pb.GetRequest{Keys: [][]byte{binary.BigEndian.AppendUint64(nil, test.drawKey(index))}}}
				tracker.recordRequest(concurrency.System, &pb.KVRequest{Header: &pb.RangeHeader{RangeId: 1}, Request: get})
				if index%1000 == 0 {
					tracker.recordRequest(concurrency.System, &pb.KVRequest{Header: &pb.RangeHeader{RangeId: 2}, Request: get})
				}
			}
			loads := tracker.getLoads(startTime.Add(loadWindow))
			require.Len(t, loads, 1)
			require.InEpsilon(t, requestCount/loadWindow.Seconds(), loads[0].RequestsPerSecond, 0.2)
			if test.maxKey == 0 {
				require.Nil(t, loads[0].SplitKey)
			} else {
				require.GreaterOrEqual(t, binary.BigEndian.Uint64(loads[0].SplitKey), test.minKey)
				require.LessOrEqual(t, binary.BigEndian.Uint64(loads[0].SplitKey), test.maxKey)
			}
			require.True(t, tracker.isBusy.Load())
			require.Empty(t, tracker.getLoads(startTime.Add(2*loadWindow)))
			require.False(t, tracker.isBusy.Load())
		})
	}
}

func TestLoadTrackerCountsAutocommitLookups(t *testing.T) {
	var tracker loadTracker
	startTime := time.Now()
	tracker.getLoads(startTime)
	for index := range uint64(100_000) {
		lookup := &pb.KVRequest_GetCurrent{GetCurrent: binary.BigEndian.AppendUint64(nil, index%1000)}
		tracker.recordRequest(concurrency.System, &pb.KVRequest{Header: &pb.RangeHeader{RangeId: 1}, Request: lookup})
	}
	loads := tracker.getLoads(startTime.Add(loadWindow))
	require.Len(t, loads, 1)
	require.NotNil(t, loads[0].SplitKey)
}

func TestLoadTrackerReportsOnlyAppends(t *testing.T) {
	const requestCount, valueBytes = 100_000, 988
	for name, test := range map[string]struct {
		makeSuffix func(index uint64) uint64
		isAppend   bool
	}{
		"ascending":  {func(index uint64) uint64 { return index }, true},
		"descending": {func(index uint64) uint64 { return ^index }, true},
		"scattered":  {func(index uint64) uint64 { return index * 0x9e3779b97f4a7c15 }, false},
		"one row":    {func(uint64) uint64 { return 1 }, false},
	} {
		var tracker loadTracker
		startTime, value := time.Now(), make([]byte, valueBytes)
		tracker.getLoads(startTime)
		for index := range uint64(requestCount) {
			put := &pb.Mutation{Operation: pb.Operation_OPERATION_PUT, Key: binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, 9), test.makeSuffix(index)), Value: value}
			tracker.recordRequest(concurrency.System, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{Mutations: []*pb.Mutation{put}}}})
		}
		load := tracker.getLoads(startTime.Add(loadWindow))[0]
		if require.Equal(t, test.isAppend, load.AppendedKeyspaceId == 9, name); test.isAppend {
			require.InEpsilon(t, 1000*requestCount/loadWindow.Seconds(), load.AppendedBytesPerSecond, 0.2, name)
		}
	}
}
