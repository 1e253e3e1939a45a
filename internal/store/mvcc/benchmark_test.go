package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

const benchmarkRowCount = 300_000

// runOnLayouts runs benchmark on a table in base, and on one in flushed delta.
func runOnLayouts(b *testing.B, benchmark func(*testing.B, *testStore, *pb.RangeState)) {
	for _, layout := range []struct {
		name         string
		baseRowCount int
	}{{"base", benchmarkRowCount}, {"delta", 0}} {
		b.Run(layout.name, func(b *testing.B) {
			store := openTestStore(b, vfs.Default, b.TempDir())
			defer store.close()
			state := store.loadTable(layout.baseRowCount, benchmarkRowCount-layout.baseRowCount)
			require.NoError(b, store.database.Flush())
			b.ReportAllocs()
			benchmark(b, store, state)
		})
	}
}

func (store *testStore) getRow(state *pb.RangeState, id int, timestamp uint64) {
	response, err := store.engine.Get(store.makeView(state), &pb.GetRequest{Timestamp: timestamp, Keys: [][]byte{makeRowKey(id)}})
	if err != nil || len(response.Pairs) != 1 {
		store.t.Errorf("id=%d: response=%v, err=%v", id, response, err)
	}
}

func BenchmarkGet(b *testing.B) {
	runOnLayouts(b, func(b *testing.B, store *testStore, state *pb.RangeState) {
		for b.Loop() {
			store.getRow(state, rand.IntN(benchmarkRowCount), 20)
		}
	})
}

func BenchmarkScanTwentyRows(b *testing.B) {
	runOnLayouts(b, func(b *testing.B, store *testStore, state *pb.RangeState) {
		for b.Loop() {
			span := &pb.Span{StartKey: makeRowKey(0), EndKey: makeRowKey(20 + rand.IntN(benchmarkRowCount-20))}
			_, err := store.engine.Scan(store.makeView(state), &pb.ScanRequest{Timestamp: 20, Span: span, RowLimit: 20, IsReverse: true})
			require.NoError(b, err)
		}
	})
}

func BenchmarkScanBlocks(b *testing.B) {
	runOnLayouts(b, func(b *testing.B, store *testStore, state *pb.RangeState) {
		repeatBlockScan(b, store, state, benchmarkRowCount)
	})
}

func repeatBlockScan(b *testing.B, store *testStore, state *pb.RangeState, rowCount int) {
	var scanner BlockScanner
	for b.Loop() {
		require.NoError(b, scanner.Start(store.engine, store.makeView(state), state.Range.Span, max(state.SafePoint, 20), []uint32{1, 2}))
		for ; !scanner.IsDone(); scanner.ResetOutput() {
			_, err := scanner.ReadChunk(uint64(rowCount))
			require.NoError(b, err)
		}
		scanner.Finish()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}

// BenchmarkScanWideRows projects two narrow fields of incompressible 3.3 KB rows in base. With
// -benchtime 1x the file is not in the page cache.
func BenchmarkScanWideRows(b *testing.B) {
	const rowCount, paddingBytes = 100_000, 3300
	for _, columnCount := range []int{60, 1} {
		b.Run(fmt.Sprintf("padding_columns=%d", columnCount), func(b *testing.B) {
			store := openTestStore(b, vfs.Default, b.TempDir())
			defer store.close()
			var writer segment.Writer
			random, padding := rand.NewChaCha8([32]byte{}), make([]byte, paddingBytes)
			for id := range rowCount {
				_, _ = random.Read(padding)
				row := makeRow(id)
				fields, err := keys.SplitTuple(nil, row.Value)
				require.NoError(b, errors.Join(err, writer.Add(row.Key, slices.AppendSeq(fields, slices.Chunk(padding, paddingBytes/columnCount)))))
			}
			file, err := store.engine.files.WriteSegment(writer.Finish())
			require.NoError(b, err)
			state := makeState()
			store.apply(&state, makeIngest(&pb.Segment{Span: state.Range.Span, File: file, Timestamp: 1}))
			repeatBlockScan(b, store, state, rowCount)
		})
	}
}

// BenchmarkUpdate applies a prewrite and a commit.
func BenchmarkUpdate(b *testing.B) {
	runOnLayouts(b, func(b *testing.B, store *testStore, state *pb.RangeState) {
		for timestamp := uint64(20); b.Loop(); timestamp += 2 {
			row := makeRow(rand.IntN(benchmarkRowCount))
			store.commit(&state, timestamp, &pb.Mutation{Key: row.Key, Value: row.Value})
		}
	})
}

// BenchmarkHotKey updates and reads one key, whose versions accumulate.
func BenchmarkHotKey(b *testing.B) {
	store := openTestStore(b, vfs.Default, b.TempDir())
	defer store.close()
	state, row := store.loadTable(1, 0), makeRow(0)
	for timestamp := uint64(20); b.Loop(); timestamp += 2 {
		store.commit(&state, timestamp, &pb.Mutation{Key: row.Key, Value: row.Value})
		store.getRow(state, 0, timestamp)
	}
}

func BenchmarkScanWholeRows(b *testing.B) {
	runOnLayouts(b, func(b *testing.B, store *testStore, state *pb.RangeState) {
		for b.Loop() {
			_, err := store.engine.Scan(store.makeView(state), &pb.ScanRequest{Timestamp: 20, Span: state.Range.Span})
			require.NoError(b, err)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*maxScanKeyCount), "ns/row")
	})
}
