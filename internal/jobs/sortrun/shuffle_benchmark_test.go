package sortrun

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
)

// shuffleLevel is the size of a run's partitions, in final partitions, and the number of runs that are merged next.
type shuffleLevel struct{ partitionWidth, mergeWidth int }

// BenchmarkShuffle encodes and merges 4 partitions of a large build, in one level or several. Its keys are sorted beforehand.
// The shapes are those of 12 billion rows, and of 100 billion with a narrow combine, a wide one, none, and with coarse partitions first.
func BenchmarkShuffle(b *testing.B) {
	const partitionCount, runRowCount, rowsPerCustomer = 4, 2_400_000, 100
	for _, shape := range []struct {
		runCount, sliceRowCount int
		levels                  []shuffleLevel
	}{
		{5000, 558, []shuffleLevel{{1, 5000}}},
		{41_700, 73, []shuffleLevel{{1, 5}, {1, 8340}}},
		{41_700, 73, []shuffleLevel{{1, 26}, {1, 1604}}},
		{41_700, 73, []shuffleLevel{{1, 41_700}}},
		{41_700, 73, []shuffleLevel{{partitionCount, 26}, {1, 1604}}},
	} {
		b.Run(fmt.Sprint(shape.levels), func(b *testing.B) {
			customerCount := shape.runCount * shape.sliceRowCount / rowsPerCustomer
			makeKey := func(customerID int) []byte {
				return binary.BigEndian.AppendUint64([]byte{0, 0, 0, 7}, uint64(customerID))
			}
			makeBoundaries := func(level shuffleLevel) (boundaries [][]byte) {
				for index := level.partitionWidth; index < partitionCount; index += level.partitionWidth {
					boundaries = append(boundaries, makeKey(index*customerCount))
				}
				return boundaries
			}
			sortedRuns, keys := make([]block.Vector, shape.runCount), make([][]byte, shape.sliceRowCount*partitionCount)
			for runIndex := range sortedRuns {
				for index := range keys {
					id := uint64(runIndex*runRowCount + rand.N(runRowCount))
					keys[index] = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(makeKey(rand.N(customerCount*partitionCount)), 1.7e15+id*10_000+rand.Uint64N(5_000_000)), 1<<63+id)
				}
				slices.SortFunc(keys, bytes.Compare)
				for _, key := range keys {
					sortedRuns[runIndex].Append(key)
				}
			}
			var writer RunWriter
			var merger Merger
			var batch block.Vector
			var runBytes int
			for b.Loop() {
				var runs [][]byte
				var digest Digest
				runBytes = 0
				boundaries := makeBoundaries(shape.levels[0])
				for index := range sortedRuns {
					writer.Reset(nil, boundaries)
					writer.AddKeys(&sortedRuns[index])
					run := writer.Finish().Data
					runs = append(runs, run)
				}
				for levelIndex, level := range shape.levels {
					inputs := runs
					runs = nil
					for group := range slices.Chunk(inputs, level.mergeWidth) {
						addKeys, isLast := digest.AddKeys, levelIndex == len(shape.levels)-1
						if !isLast {
							writer.Reset(nil, makeBoundaries(shape.levels[levelIndex+1]))
							addKeys = writer.AddKeys
						}
						for partition := range partitionCount / level.partitionWidth {
							var sources []io.Reader
							for _, run := range group {
								offset, length := LocateManifest(partition, partition+1)
								manifest, _ := DecodeManifest(run[offset : offset+length])
								sources, runBytes = append(sources, openSlice(run, manifest[0])), runBytes+int(length+manifest[0].Length)
							}
							for merger.Reset(sources); merger.Next(&batch, 4096) == nil; {
								addKeys(&batch)
							}
						}
						if !isLast {
							run := writer.Finish().Data
							runs = append(runs, run)
						}
					}
				}
				require.EqualValues(b, shape.runCount*len(keys), digest.RowCount)
			}
			reportPerKey(b, shape.runCount*len(keys), runBytes)
		})
	}
}
