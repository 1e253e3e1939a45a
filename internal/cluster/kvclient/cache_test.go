package kvclient

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func makeNumberedKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, fakeKeyspaceID), number)
}

func makeNumberedRoute(rangeID, epoch, firstNumber, endNumber uint64) *pb.RangeRoute {
	return &pb.RangeRoute{LeaderStoreId: 200, Range: &pb.RangeDescriptor{
		RangeId: rangeID, Epoch: epoch, Span: &pb.Span{StartKey: makeNumberedKey(firstNumber), EndKey: makeNumberedKey(endNumber)}, NextReplicaId: 4, CreationTimestamp: 1 << 58,
		Replicas: []*pb.Replica{{StoreId: 200, ReplicaId: 1}, {StoreId: 500, ReplicaId: 2}, {StoreId: 800, ReplicaId: 3}},
	}}
}

func BenchmarkFindRoute(b *testing.B) {
	for _, routeCount := range []uint64{1000, 1_000_000, 2_000_000} {
		b.Run(strconv.FormatUint(routeCount, 10), func(b *testing.B) {
			cache, startTime := newRangeCache(), time.Now()
			for number := range routeCount {
				cache.insertRoute(makeNumberedRoute(number, 1, number, number+1), 1, startTime)
			}
			fillDuration := time.Since(startTime)
			runtime.GC()
			startTime = time.Now()
			runtime.GC()
			collectionDuration, missCount, key := time.Since(startTime), 0, makeNumberedKey(0)
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			for b.Loop() {
				binary.BigEndian.PutUint64(key[keys.PrefixLength:], rand.N(routeCount))
				if _, isFound := cache.findRoute(routingKey{key: key}); !isFound {
					missCount++
				}
			}
			b.ReportMetric(float64(missCount)/float64(b.N), "misses/op")
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap_MiB")
			b.ReportMetric(collectionDuration.Seconds()*1000, "collection_ms")
			b.ReportMetric(float64(fillDuration)/float64(routeCount), "ns/insert")
		})
	}
}

func TestRoutesSurviveThePagesSplitsAndCompactions(t *testing.T) {
	const keyCount = 20 * maxPageRouteCount
	cache, random := newRangeCache(), rand.New(rand.NewPCG(1, 2))
	var expectedRanges [keyCount]*pb.RangeDescriptor
	for step := range uint64(20 * keyCount) {
		first, length := random.Uint64N(keyCount), 1+random.Uint64N(3)
		if step%5000 == 0 {
			length = keyCount / 4
		}
		end := min(first+length, keyCount)
		hint := makeNumberedRoute(step*decodedDescriptorCount/4, step+random.Uint64N(keyCount), first, end)
		cache.insertRoute(hint, 0, time.Time{})
		for number := first; number < end; number++ {
			if hint.Range.Epoch >= expectedRanges[number].GetEpoch() {
				expectedRanges[number] = hint.Range
			}
		}
		number := random.Uint64N(keyCount)
		for _, target := range []routingKey{{key: makeNumberedKey(number)}, {key: makeNumberedKey(number + 1), isEndKey: true}} {
			actual, _ := cache.findRoute(target)
			require.True(t, expectedRanges[number].EqualVT(actual.descriptor), "step=%d", step)
		}
	}
}

func TestFullCacheKeepsTheRoutesInUse(t *testing.T) {
	const routeCount = 20_000
	cache := newRangeCache()
	cache.capacityBytes = 256 << 10
	for number := range uint64(routeCount) {
		cache.insertRoute(makeNumberedRoute(number, 1, number, number+1), 0, time.Time{})
		_, isFound := cache.findRoute(routingKey{key: makeNumberedKey(0)})
		require.True(t, isFound, "number=%d", number)
	}
	sizeBytes := 0
	for _, page := range cache.routes.pages {
		sizeBytes += page.getSizeBytes()
	}
	require.InEpsilon(t, cache.capacityBytes, sizeBytes, 0.1)
}
