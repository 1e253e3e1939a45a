package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
)

// requireEvenSample checks the number of sampled rows in each quarter of the ids below rowCount.
func requireEvenSample(t *testing.T, sampler *Sampler, rowCount int, expectedCount float64) {
	var counts [4]int
	for row := range sampler.Rows.Len() {
		counts[int(binary.BigEndian.Uint64(sampler.Rows.Keys.At(row)[keys.PrefixLength:]))*len(counts)/rowCount]++
	}
	for _, count := range counts {
		require.InEpsilon(t, expectedCount/float64(len(counts)), count, 0.3, "counts=%v", counts)
	}
}

func TestSparseSampleOfWideSegmentsIsUnbiased(t *testing.T) {
	const rowCount, repeatCount, probability = 4000, 400, 0.001
	table := insertWideRows(openMemoryStore(t), rowCount)
	table.engine.segmentBytes = 2 << 20
	table.collectAt(&table.state, table.now)
	sampler := &Sampler{FieldIndexes: []uint32{1}, Random: rand.New(rand.NewPCG(1, 2)), OnRow: func() {}}
	for range repeatCount {
		require.NoError(t, table.engine.SampleSpan(table.makeView(table.state), table.state.Range.Span, probability, sampler))
	}
	requireEvenSample(t, sampler, rowCount, rowCount*repeatCount*probability)
}

func TestSparseSampleOfDeltaIsUnbiased(t *testing.T) {
	const rowCount, probability = 100_000, 0.015
	store := openMemoryStore(t)
	state := store.loadTable(0, rowCount)
	sampler := &Sampler{FieldIndexes: []uint32{1}, Random: rand.New(rand.NewPCG(1, 2)), OnRow: func() {}}
	require.NoError(t, store.engine.SampleSpan(store.makeView(state), state.Range.Span, probability, sampler))
	requireEvenSample(t, sampler, rowCount, rowCount*probability)
}
