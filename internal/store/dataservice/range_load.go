package dataservice

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// One in loadSampleInterval KV requests is sampled.
	loadSampleInterval = 64
	loadWindow         = 5 * time.Second
	// A range is reported from minReportedRate requests per second.
	minReportedRate = 500
	// A store is busy once a range has minBusyRate requests per second, and until none has half of that.
	minBusyRate = 10_000
	// maxLoadSampleCount bounds the memory of a window, at more than 200,000 requests per second.
	maxLoadSampleCount = 1 << 14
	// Each part of a split must receive at least 1/minPartDivisor of the requests.
	minPartDivisor = 4
)

// loadSample describes the sampled requests of one range.
type loadSample struct {
	// keys are in the order of their requests.
	keys [][]byte
	// putCount requests have written putBytes.
	putCount, putBytes int
}

// loadTracker finds the busy ranges that a store leads, and where to split them.
type loadTracker struct {
	isBusy atomic.Bool

	mutex       sync.Mutex
	windowStart time.Time
	// samples is indexed by range id.
	samples     map[uint64]loadSample
	sampleCount int
	// loads describes the previous window.
	loads []*pb.RangeLoad
}

func (tracker *loadTracker) recordRequest(random rand.Source, request *pb.KVRequest) {
	// A key prefix is unsuitable as a split key.
	if random.Uint64()%loadSampleInterval != 0 || request.GetPrewrite().GetPrefixMarking() != nil {
		return
	}
	// Commits follow their prewrites, and other requests are rare.
	var key []byte
	putBytes := 0
	if mutations := request.GetPrewrite().GetMutations(); len(mutations) > 0 {
		key = mutations[rand.New(random).IntN(len(mutations))].GetKey()
		for _, mutation := range mutations {
			if mutation.GetOperation() == pb.Operation_OPERATION_PUT {
				putBytes += len(mutation.GetKey()) + len(mutation.GetValue())
			}
		}
	} else if readKeys := request.GetGet().GetKeys(); len(readKeys) > 0 {
		key = readKeys[rand.New(random).IntN(len(readKeys))]
	} else if currentKey := request.GetGetCurrent(); currentKey != nil {
		key = currentKey
	} else if key = request.GetScan().GetSpan().GetStartKey(); key == nil {
		return
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if rangeID := request.Header.GetRangeId(); len(key) >= keys.PrefixLength && tracker.samples != nil && tracker.sampleCount < maxLoadSampleCount {
		sample := tracker.samples[rangeID]
		tracker.samples[rangeID] = loadSample{append(sample.keys, bytes.Clone(key)), sample.putCount + min(putBytes, 1), sample.putBytes + putBytes}
		tracker.sampleCount++
	}
}

// getLoads returns the loads of the last complete window, and starts the next one when it is due.
func (tracker *loadTracker) getLoads(now time.Time) []*pb.RangeLoad {
	tracker.mutex.Lock()
	duration, samples := now.Sub(tracker.windowStart), tracker.samples
	if duration < loadWindow {
		defer tracker.mutex.Unlock()
		return tracker.loads
	}
	tracker.windowStart, tracker.samples, tracker.sampleCount = now, map[uint64]loadSample{}, 0
	tracker.mutex.Unlock()

	var loads []*pb.RangeLoad
	computeRate := func(sampledCount int) uint64 {
		return uint64(float64(sampledCount*loadSampleInterval) / duration.Seconds())
	}
	for rangeID, sample := range samples {
		if rate := computeRate(len(sample.keys)); rate >= minReportedRate {
			load := &pb.RangeLoad{RangeId: rangeID, RequestsPerSecond: rate, SplitKey: chooseLoadSplitKey(sample.keys)}
			if loads = append(loads, load); load.SplitKey == nil && sample.hasMostlyDistinctPuts() {
				load.AppendedKeyspaceId, load.AppendedBytesPerSecond = keys.GetKeyspaceID(sample.keys[0]), computeRate(sample.putBytes)
			}
		}
	}
	slices.SortFunc(loads, func(left, right *pb.RangeLoad) int { return cmp.Compare(left.RangeId, right.RangeId) })
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.loads = loads
	tracker.isBusy.Store(slices.ContainsFunc(loads, func(load *pb.RangeLoad) bool {
		return load.RequestsPerSecond >= minBusyRate || tracker.isBusy.Load() && load.RequestsPerSecond >= minBusyRate/2
	}))
	return loads
}

// hasMostlyDistinctPuts distinguishes inserts from reads, and from the updates of a few rows.
func (sample loadSample) hasMostlyDistinctPuts() bool {
	distinctKeys := slices.CompactFunc(slices.SortedFunc(slices.Values(sample.keys), bytes.Compare), bytes.Equal)
	return 2*min(sample.putCount, len(distinctKeys)) > len(sample.keys)
}

// chooseLoadSplitKey returns the key that divides the earlier half of sampledKeys most evenly, if it
// also divides the later half. No key does that for one hot key, or for a position that ascends.
func chooseLoadSplitKey(sampledKeys [][]byte) []byte {
	earlier, later := sampledKeys[:len(sampledKeys)/2], sampledKeys[len(sampledKeys)/2:]
	slices.SortFunc(earlier, bytes.Compare)
	slices.SortFunc(later, bytes.Compare)
	countSmallerPart := func(sortedKeys [][]byte, splitKey []byte) int {
		leftCount, _ := slices.BinarySearchFunc(sortedKeys, splitKey, bytes.Compare)
		return min(leftCount, len(sortedKeys)-leftCount)
	}
	var bestKey []byte
	bestCount := len(earlier) / minPartDivisor
	for _, key := range earlier {
		if count := min(countSmallerPart(earlier, key), countSmallerPart(later, key)); count > bestCount {
			bestKey, bestCount = key, count
		}
	}
	return bestKey
}
