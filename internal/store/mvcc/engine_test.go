package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const testBlockRowCount = 512

func makeRow(id int) *pb.KeyValue {
	return &pb.KeyValue{Key: makeRowKey(id), Value: makeTuple(uint64(id), rand.Uint64N(1<<20), uint64(id)*1000+rand.Uint64N(1<<16), rand.Uint64N(5), rand.Uint64N(1<<17))}
}

// loadTable returns a sealed range with the ids below baseRowCount in base at timestamp 1, and the
// next deltaRowCount ids in delta at timestamp 10.
func (store *testStore) loadTable(baseRowCount, deltaRowCount int) *pb.RangeState {
	state := makeState()
	var pairs []*pb.KeyValue
	for id := range baseRowCount {
		pairs = append(pairs, makeRow(id))
	}
	store.apply(&state, makeIngest(&pb.Segment{Span: state.Range.Span, File: store.writeSegment(pairs, testBlockRowCount), Timestamp: 1}))
	var mutations []*pb.Mutation
	for id := baseRowCount; id < baseRowCount+deltaRowCount; id++ {
		row := makeRow(id)
		if mutations = append(mutations, &pb.Mutation{Key: row.Key, Value: row.Value, IsExpectedAbsent: true}); len(mutations) == 1000 || id == baseRowCount+deltaRowCount-1 {
			store.commit(&state, 10, mutations...)
			mutations = nil
		}
	}
	return rangestate.Seal(state)
}

func openMemoryStore(t *testing.T) *testStore {
	store := openTestStore(t, vfs.NewMem(), "store")
	t.Cleanup(store.close)
	return store
}

func (store *testStore) collectAt(state **pb.RangeState, safePoint uint64) {
	store.apply(state, makeSafePointAdvance(safePoint))
	require.NoError(store.t, store.collectGarbage(state, func() error { return nil }))
}

func (store *testStore) countPebbleKeys(state *pb.RangeState) (count int) {
	for prefix := byte(markerPrefix); prefix < endPrefix; prefix++ {
		iterator, err := openIterator(store.database, prefix, state.Range.Span)
		require.NoError(store.t, err)
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			count++
		}
		require.NoError(store.t, iterator.Close())
	}
	return count
}

func (store *testStore) computeChecksum(state *pb.RangeState, timestamp uint64) *pb.RangeChecksum {
	checksum, err := store.engine.ComputeChecksum(store.makeView(state), state.Range.Span, timestamp, true, runUnitAtOnce)
	require.NoError(store.t, err)
	return checksum
}

func TestCompactionEmptiesDeltaAndReclaimsDeletedRows(t *testing.T) {
	store := openMemoryStore(t)
	state := store.loadTable(2000, 1000)
	for id := range 500 {
		store.commit(&state, 20, &pb.Mutation{Key: makeRowKey(id), Operation: pb.Operation_OPERATION_DELETE})
	}
	expected := store.computeChecksum(state, 30)
	require.EqualValues(t, 2500, expected.RowCount)
	require.Zero(t, EstimateGarbage(state, 5))
	require.EqualValues(t, 1500, EstimateGarbage(state, 30))

	store.collectAt(&state, 30)
	require.Equal(t, expected, store.computeChecksum(state, 30))
	require.Zero(t, store.countPebbleKeys(state))
	base, err := store.engine.measureBase(state, state.Range.Span)
	require.NoError(t, err)
	require.EqualValues(t, 2500, base.RowCount)
	require.Zero(t, EstimateGarbage(state, 1000), "an idle range must not be woken")
	require.False(t, IsCollectionDue(state))
}

func TestCollectionKeepsNewestVersionsAndTombstonesOverBase(t *testing.T) {
	store := openMemoryStore(t)
	state := store.loadTable(2000, 0)
	for timestamp := uint64(10); timestamp < 50; timestamp += 2 {
		store.commit(&state, timestamp, &pb.Mutation{Key: makeRowKey(1), Value: makeTuple(timestamp)})
	}
	for _, id := range []int{2, 5000} {
		store.commit(&state, 20, &pb.Mutation{Key: makeRowKey(id), Operation: pb.Operation_OPERATION_DELETE})
	}
	store.apply(&state, makeResolve(&pb.ResolveRequest{StartTimestamp: 30, Keys: [][]byte{makeRowKey(3)}}))
	expected := store.computeChecksum(state, 60)

	store.collectAt(&state, 60)
	require.Equal(t, expected, store.computeChecksum(state, 60))
	require.Equal(t, 2, store.countPebbleKeys(state))
	size, err := store.engine.EstimateSpan(state, state.Range.Span)
	require.NoError(t, err)
	require.EqualValues(t, 1999, size.RowCount)
	_, err = store.engine.Get(store.makeView(state), &pb.GetRequest{Timestamp: 59})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, pb.GetErrorCode(err))
}

func TestCollectionStopsWhenASnapshotReplacesTheReplica(t *testing.T) {
	store := openMemoryStore(t)
	state := store.loadTable(10, 1000)
	store.apply(&state, makeSafePointAdvance(30))
	err := store.collectGarbage(&state, func() error {
		state = state.CloneVT()
		state.DeltaStatistics.RewriteId++
		return nil
	})
	require.ErrorIs(t, err, ErrRangeChanged)
	require.Equal(t, 1000, store.countPebbleKeys(state))
}

func TestSampleCoversBaseAndDeltaEvenly(t *testing.T) {
	store := openMemoryStore(t)
	state := store.loadTable(30000, 10000)
	require.NoError(t, store.database.Flush())
	sampler := &Sampler{FieldIndexes: []uint32{0}, Random: rand.New(rand.NewPCG(1, 2)), OnRow: func() {}}
	require.NoError(t, store.engine.SampleSpan(store.makeView(state), state.Range.Span, 0.02, sampler))
	var counts [4]int
	for row := range sampler.Rows.Len() {
		counts[binary.BigEndian.Uint64(sampler.Rows.Fields[0].At(row))/10000]++
	}
	require.InDelta(t, 600, counts[0]+counts[1]+counts[2], 5)
	lowRankCount := 0
	for id := 30000; id < 40000; id++ {
		if computeRank(appendPhysicalKey(nil, versionPrefix, makeRowKey(id), 0)) < rankCount/50 {
			lowRankCount++
		}
	}
	require.Equal(t, lowRankCount, counts[3])
	// The count is binomial, with a standard deviation of 14.
	require.InDelta(t, 200, lowRankCount, 28)
	require.NotContains(t, counts, 0)
}

func TestSplitKeysDivideRowsEvenly(t *testing.T) {
	for name, rowCounts := range map[string][2]int{"base": {40000, 0}, "one block": {400, 0}, "delta": {0, 4000}} {
		t.Run(name, func(t *testing.T) {
			store := openMemoryStore(t)
			splitKeys, err := store.engine.ChooseSplitKeys(store.makeView(store.loadTable(rowCounts[0], rowCounts[1])), 3)
			require.NoError(t, err)
			require.Len(t, splitKeys, 3)
			for index, key := range splitKeys {
				require.InEpsilon(t, (index+1)*(rowCounts[0]+rowCounts[1])/4, binary.BigEndian.Uint64(key[4:]), 0.1)
			}
		})
	}
}

func TestBlockScanDividesLargeSpansIntoChunks(t *testing.T) {
	store := openMemoryStore(t)
	state := store.loadTable(maxChunkBaseRowCount+100, 2*maxChunkDeltaKeyCount)
	var scanner BlockScanner
	require.NoError(t, scanner.Start(store.engine, store.makeView(state), state.Range.Span, 20, []uint32{0}))
	defer scanner.Finish()
	nextID := 0
	for !scanner.IsDone() {
		chunk, err := scanner.ReadChunk(1 << 30)
		require.NoError(t, err)
		require.LessOrEqual(t, int(chunk.RowCount), maxChunkBaseRowCount+maxChunkDeltaKeyCount)
		for _, pair := range decodeChunk(t, chunk) {
			require.Equal(t, makeTuple(uint64(nextID)), pair.Value)
			nextID++
		}
	}
	require.Equal(t, maxChunkBaseRowCount+100+2*maxChunkDeltaKeyCount, nextID)
}
