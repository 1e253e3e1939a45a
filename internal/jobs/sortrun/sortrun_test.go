package sortrun

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/block"
	"rangefill/internal/platform/simd"
)

// makeKeys draws keys with long shared prefixes, trailing zeros, sparse varying bits and duplicates.
func makeKeys(random *rand.Rand, count int) [][]byte {
	masks := make([]byte, 1+random.IntN(90))
	for index := range masks {
		masks[index] = []byte{0, 0, 1, 0x55, 0xff}[random.IntN(5)]
	}
	isVariable, zeroPercent := random.IntN(2) == 0, []int{0, 80, 98}[random.IntN(3)]
	result := make([][]byte, count)
	for index := range result {
		key := make([]byte, len(masks))
		for offset := range key {
			if random.IntN(100) >= zeroPercent {
				key[offset] = byte(random.Uint32()) & masks[offset]
			}
		}
		if isVariable {
			key = key[:1+random.IntN(len(key))]
		}
		result[index] = key
	}
	return result
}

func mergeAll(sources []io.Reader) (merged [][]byte, digest Digest, err error) {
	var merger Merger
	merger.Reset(sources)
	var batch block.Vector
	for {
		if err := merger.Next(&batch, 777); errors.Is(err, io.EOF) {
			return merged, digest, nil
		} else if err != nil {
			return nil, digest, err
		}
		digest.AddKeys(&batch)
		for index := range batch.Len() {
			merged = append(merged, slices.Clone(batch.At(index)))
		}
	}
}

func TestMergedPartitionsEqualSortedInput(t *testing.T) {
	var builder RunBuilder
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		input := makeKeys(random, 10+random.IntN(1<<random.IntN(17)))
		boundaries := slices.SortedFunc(slices.Values(input[:random.IntN(10)]), bytes.Compare)
		var stripes []Stripe
		for keys := range slices.Chunk(input, 1+len(input)/(1+random.IntN(1<<random.IntN(6)))) {
			builder.KeepsRawBatches = random.IntN(2) == 0
			builder.Reset()
			for _, key := range keys {
				builder.GetKeys().Append(key)
				builder.SortFullBatch()
			}
			var rowCount uint64
			addStripe := func(stripe Stripe) { stripes, rowCount = append(stripes, stripe), rowCount+stripe.RowCount }
			last, _ := builder.EncodeStripes(nil, boundaries, 1+random.IntN(12), new(Merger), addStripe)
			addStripe(last)
			require.EqualValues(t, len(keys), rowCount)
		}
		var actual [][]byte
		for partition := range len(boundaries) + 1 {
			var sources []io.Reader
			var expectedDigest Digest
			for _, stripe := range stripes {
				if partition < stripe.FirstPartition || partition >= stripe.EndPartition {
					continue
				}
				run := stripe.Data
				offset, length := LocateManifest(partition-stripe.FirstPartition, partition-stripe.FirstPartition+1)
				manifest, err := DecodeManifest(run[offset : offset+length])
				require.NoError(t, err)
				expectedDigest.Add(manifest[0].Digest)
				sources = append(sources, bytes.NewReader(run[manifest[0].Offset:][:manifest[0].Length]))
			}
			merged, digest, err := mergeAll(sources)
			require.NoError(t, err)
			require.Equal(t, expectedDigest, digest)
			if len(merged) > 0 {
				require.True(t, partition == 0 || bytes.Compare(boundaries[partition-1], merged[0]) <= 0)
				require.True(t, partition == len(boundaries) || bytes.Compare(merged[len(merged)-1], boundaries[partition]) < 0)
			}
			actual = append(actual, merged...)
		}
		slices.SortFunc(input, bytes.Compare)
		require.True(t, slices.EqualFunc(input, actual, bytes.Equal))
	})
}

func TestBatchesWithDifferentSharedBytesAreMerged(t *testing.T) {
	builder, merger := RunBuilder{KeepsRawBatches: true}, new(Merger)
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var expected [][]byte
		builder.Reset()
		for batch, width := 0, 1+random.IntN(70); batch < 4; batch++ {
			if random.IntN(8) == 0 {
				width++
			}
			key, varyingOffsets := make([]byte, width), random.Perm(width)[:random.IntN(width)]
			key[random.IntN(width)] = byte(random.IntN(3))
			for range 1 + random.IntN(3*maxBlockRowCount) {
				for _, offset := range varyingOffsets {
					key[offset] = byte(random.IntN(3))
				}
				builder.GetKeys().Append(key)
				expected = append(expected, slices.Clone(key))
			}
			builder.finishBatch()
		}
		run, _ := builder.EncodeRun(nil, nil, merger)
		actual, _, err := mergeAll([]io.Reader{bytes.NewReader(run[manifestEntryBytes:][:builder.writer.finished[0].Length])})
		require.NoError(t, err)
		slices.SortFunc(expected, bytes.Compare)
		require.True(t, slices.EqualFunc(expected, actual, bytes.Equal))
	})
}

func TestRunOfManyBatchesIsSorted(t *testing.T) {
	for _, shape := range keyShapes {
		t.Run(shape, func(t *testing.T) {
			var builder RunBuilder
			keys := makeOrders(shape, 0, 60_000)
			run := encodeRun(&builder, new(Merger), nil, keys)
			require.Greater(t, len(builder.batches), 3)
			require.Less(t, len(slices.Concat(builder.batches...)), keys.GetSizeBytes()/2)
			rawBuilder := RunBuilder{KeepsRawBatches: true}
			rawRun := encodeRun(&rawBuilder, new(Merger), nil, keys)
			require.Greater(t, len(rawBuilder.rawBatches), 3)
			batchedBytes := 0
			for _, batch := range rawBuilder.rawBatches {
				batchedBytes += batch.keys.GetSizeBytes()
			}
			require.Equal(t, shape == "integer" && simd.IsShuffleFast(), batchedBytes < keys.GetSizeBytes()/2)
			require.InEpsilon(t, batchedBytes+len(rawRun), rawBuilder.GetMemoryBytes(), 0.25)
			expected := make([][]byte, keys.Len())
			for index := range expected {
				expected[index] = keys.At(index)
			}
			slices.SortFunc(expected, bytes.Compare)
			for _, run := range [][]byte{run, rawRun} {
				actual, _, err := mergeAll([]io.Reader{openSlice(run, getOnlySlice(t, run))})
				require.NoError(t, err)
				require.True(t, slices.EqualFunc(expected, actual, bytes.Equal))
			}
		})
	}
}

func TestMergerNamesCorruptSource(t *testing.T) {
	var builder RunBuilder
	for _, key := range makeKeys(rand.New(rand.NewPCG(1, 1)), 50) {
		builder.GetKeys().Append(key)
	}
	run, _ := builder.EncodeRun(nil, nil, new(Merger))
	slice := run[manifestEntryBytes:]
	for offset := 1; offset < len(slice); offset++ {
		flipped := slices.Clone(slice)
		flipped[offset] ^= 1
		for _, corrupted := range [][]byte{flipped, slice[:offset]} {
			_, _, err := mergeAll([]io.Reader{bytes.NewReader(slice), bytes.NewReader(corrupted)})
			var sourceError *SourceError
			require.ErrorAs(t, err, &sourceError)
			require.Equal(t, 1, sourceError.SourceIndex)
			require.ErrorIs(t, err, block.ErrCorrupt)
		}
	}
	run[3] ^= 1
	_, err := DecodeManifest(run[:manifestEntryBytes])
	require.ErrorIs(t, err, block.ErrCorrupt)
}
