package mvcc

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// A wide row has 32 numbers, 24 short fields and 4 long ones, in 3.3 KB.
const statusField, firstShortField, firstLongField = 3, 32, 56

func makeWideTuple(seed int) (tuple []byte) {
	random := rand.NewChaCha8([32]byte(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(seed))))
	for field := range firstLongField + 4 {
		value := binary.BigEndian.AppendUint64(nil, 1<<63|random.Uint64()%50_000)
		if field >= firstShortField {
			if value = make([]byte, 4+random.Uint64()%12); field >= firstLongField {
				value = make([]byte, 200+random.Uint64()%1000)
			}
			_, _ = random.Read(value)
		}
		tuple = keys.AppendField(tuple, value)
	}
	return tuple
}

// wideTable is a sealed range of wide rows, with its own clock.
type wideTable struct {
	*testStore
	state *pb.RangeState
	now   uint64
}

func insertWideRows(store *testStore, rowCount int) *wideTable {
	table := &wideTable{testStore: store, state: rangestate.Seal(makeState())}
	table.changeRows(0, rowCount, 1, func(id int) *pb.Mutation {
		return &pb.Mutation{Key: makeRowKey(id), Value: makeWideTuple(id), IsExpectedAbsent: true}
	})
	return table
}

func (table *wideTable) changeRows(first, end, step int, makeMutation func(id int) *pb.Mutation) {
	var mutations []*pb.Mutation
	for id := first; id < end; id += step {
		mutations = append(mutations, makeMutation(id))
	}
	for batch := range slices.Chunk(mutations, 500) {
		table.now += 10
		table.commit(&table.state, table.now-1, batch...)
	}
}

func makeFieldUpdate(fieldIndexes ...uint32) func(int) *pb.Mutation {
	tuple := makeWideTuple(-1)
	return func(id int) *pb.Mutation { return makePatch(makeRowKey(id), tuple, fieldIndexes...) }
}

func makeDeletion(id int) *pb.Mutation {
	return &pb.Mutation{Key: makeRowKey(id), Operation: pb.Operation_OPERATION_DELETE}
}

// collectAndCompare collects all versions, and checks that the rows stay the same.
func (table *wideTable) collectAndCompare() {
	expected := table.computeChecksum(table.state, table.now)
	table.collectAt(&table.state, table.now)
	require.Equal(table.t, expected, table.computeChecksum(table.state, table.now))
}

func TestCompactionWritesPatchesUntilATenthIsReplaced(t *testing.T) {
	table := insertWideRows(openMemoryStore(t), 2000)
	table.collectAndCompare()
	mainFile := table.state.Segments[0].File

	table.changeRows(0, 2000, 2, makeFieldUpdate(statusField))
	table.changeRows(1, 2000, 20, makeDeletion)
	table.collectAndCompare()
	require.Zero(t, table.countPebbleKeys(table.state))
	require.Equal(t, mainFile, table.state.Segments[0].File)
	require.Less(t, table.state.Segments[0].PatchFile.SizeBytes, uint64(10*1100))
	size, err := table.engine.EstimateSpan(table.state, table.state.Range.Span)
	require.NoError(t, err)
	require.EqualValues(t, 1900, size.RowCount)

	// These patches are tiny, but they make a long field of the main file dead.
	nullTuple := make([]byte, firstLongField+1)
	table.changeRows(0, 2000, 2, func(id int) *pb.Mutation { return makePatch(makeRowKey(id), nullTuple, firstLongField) })
	table.collectAndCompare()
	require.Nil(t, table.state.Segments[0].PatchFile)
	require.Less(t, table.state.Segments[0].File.SizeBytes, mainFile.SizeBytes*19/20)
}

func TestCompactionLeavesUnchangedSegmentsAlone(t *testing.T) {
	table := insertWideRows(openMemoryStore(t), 2000)
	table.engine.segmentBytes = 2 << 20
	table.collectAndCompare()
	previous := table.state.Segments
	table.changeRows(0, 300, 1, makeDeletion)
	table.collectAndCompare()
	require.NotEqual(t, previous[0].File, table.state.Segments[0].File)
	require.Greater(t, len(previous), 2)
	require.Equal(t, previous[1:], table.state.Segments[1:])
}

func TestDeletionOfAFewLargeRowsFreesTheirFile(t *testing.T) {
	table := insertWideRows(openMemoryStore(t), 0)
	table.changeRows(0, 2, 1, func(id int) *pb.Mutation {
		return &pb.Mutation{Key: makeRowKey(id), Value: keys.AppendField(nil, make([]byte, 2<<20))}
	})
	table.collectAndCompare()
	require.NotNil(t, table.state.Segments[0].File)
	table.changeRows(0, 2, 1, makeDeletion)
	table.collectAndCompare()
	require.Nil(t, table.state.Segments[0].File)
}

func TestCollectionOfScatteredChangesReadsNoBlocks(t *testing.T) {
	var readCount atomic.Int64
	store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "files") {
			readCount.Add(1)
		}
		return nil
	})), "store")
	defer store.close()
	table := insertWideRows(store, 2000)
	table.collectAndCompare()
	require.NotZero(t, readCount.Swap(0))
	table.changeRows(0, 2000, 100, makeFieldUpdate(statusField))
	table.changeRows(50, 2000, 100, makeDeletion)
	table.collectAt(&table.state, table.now)
	require.Zero(t, readCount.Load())
}

func TestCollectionDropsTheTombstonesOfAQueueInsideABlock(t *testing.T) {
	table := insertWideRows(openMemoryStore(t), 2000)
	table.collectAndCompare()
	table.changeRows(0, 200, 1, func(id int) *pb.Mutation {
		return &pb.Mutation{Key: append(makeRowKey(7), byte(id)), Operation: pb.Operation_OPERATION_DELETE}
	})
	table.collectAndCompare()
	require.LessOrEqual(t, table.countPebbleKeys(table.state), maxUnverifiedQueryCount)
}

// A crash can leave the insert in delta after the patch above it was deleted.
func TestPatchFileIgnoresVersionsThatAnInterruptedCollectionLeft(t *testing.T) {
	table := insertWideRows(openMemoryStore(t), 300)
	table.engine.MinCompactedVersionCount, table.engine.rewriteDivisor = 1, 2
	table.collectAndCompare()
	table.changeRows(0, 1, 1, func(int) *pb.Mutation { return &pb.Mutation{Key: makeRowKey(0), Value: makeWideTuple(9999)} })
	table.changeRows(0, 1, 1, makeFieldUpdate(statusField))
	table.changeRows(100, 300, 1, makeDeletion)
	table.apply(&table.state, makeSafePointAdvance(table.now))
	table.engine.maxDeletionCount = 1
	rewriteCount := 0
	require.ErrorIs(t, table.collectGarbage(&table.state, func() error {
		if rewriteCount++; rewriteCount > 2 {
			return errInterrupted
		}
		return nil
	}), errInterrupted)
	table.changeRows(0, 50, 1, makeFieldUpdate(statusField+1))
	table.collectAndCompare()
	require.NotNil(t, table.state.Segments[0].PatchFile)
}

func TestHotRowHasAShortChainOfPatches(t *testing.T) {
	table := insertWideRows(openMemoryStore(t), 1)
	for range 100 {
		table.changeRows(0, 1, 1, makeFieldUpdate(statusField))
	}
	cursor, err := openKeyCursor(table.database)
	require.NoError(t, err)
	chainLength := 0
	for isValid := cursor.seek(makeRowKey(0), table.now); isValid && cursor.record.operation == pb.Operation_OPERATION_PATCH; isValid = cursor.next() {
		chainLength++
	}
	require.NoError(t, cursor.close())
	require.Equal(t, 100%(table.engine.maxPatchChainLength+1), chainLength)
}

func TestScanOfDeltaOpensOnlyTheGroupsOfItsFields(t *testing.T) {
	table := insertWideRows(openMemoryStore(t), 100)
	// Some of the short fields are 8 random bytes, which resemble numbers.
	for field, expectedGroups := range map[uint32][]int{statusField: {numericGroup}, firstShortField: {numericGroup, firstShortGroup}, firstLongField: {longGroup}} {
		var scanner BlockScanner
		require.NoError(t, scanner.Start(table.engine, table.makeView(table.state), table.state.Range.Span, table.now, []uint32{field}))
		chunk, err := scanner.ReadChunk(1000)
		require.NoError(t, err)
		require.EqualValues(t, 100, chunk.RowCount)
		var actualGroups []int
		for group, iterator := range scanner.delta.merger.iterators {
			if iterator != nil {
				actualGroups = append(actualGroups, group)
			}
		}
		scanner.Finish()
		require.Equal(t, expectedGroups, actualGroups)
	}
}

func TestSampleSeesChangesInDeltaAndInPatchFiles(t *testing.T) {
	table := insertWideRows(openMemoryStore(t), 1000)
	table.collectAndCompare()
	table.changeRows(0, 1000, 2, makeFieldUpdate(statusField))
	table.changeRows(1, 1000, 100, makeDeletion)
	table.changeRows(1000, 1030, 1, func(id int) *pb.Mutation {
		return &pb.Mutation{Key: makeRowKey(id), Value: makeWideTuple(-1), IsExpectedAbsent: true}
	})
	for range 2 {
		sampler := &Sampler{FieldIndexes: []uint32{statusField}, Random: rand.New(rand.NewPCG(1, 2)), OnRow: func() {}}
		require.NoError(t, table.engine.SampleSpan(table.makeView(table.state), table.state.Range.Span, 1, sampler))
		changedCount, changedValue := 0, projectTuple(makeWideTuple(-1), sampler.FieldIndexes)
		for row := range sampler.Rows.Len() {
			if slices.Equal(changedValue, sampler.Rows.AppendTuple(nil, row)) {
				changedCount++
			}
		}
		require.Equal(t, [2]int{1020, 530}, [2]int{sampler.Rows.Len(), changedCount})
		table.collectAndCompare()
		require.NotNil(t, table.state.Segments[0].PatchFile)
	}
}

func TestMigrationKeepsRowsAndFence(t *testing.T) {
	store, state := openMemoryStore(t), makeState()
	data, err := os.ReadFile("../../encoding/segment/testdata/version2-wide.segment")
	require.NoError(t, err)
	part := &pb.Segment{Span: state.Range.Span, Timestamp: 5, FencingToken: 7, Sequence: 9}
	part.File, err = store.engine.ImportSegment(data)
	require.NoError(t, err)
	store.apply(&state, makeIngest(part))
	state = rangestate.Seal(state)
	expected := store.computeChecksum(state, 10)
	require.EqualValues(t, 600, expected.RowCount)
	for _, expectedCount := range []int{1, 0} {
		migratedCount, err := store.engine.RewriteFiles(store.makeView(state), store.makeCollectionOptions(&state, func() error { return nil }))
		require.NoError(t, err)
		require.Equal(t, expectedCount, migratedCount)
	}
	require.Equal(t, expected, store.computeChecksum(state, 10))
	part.File = state.Segments[0].File
	require.True(t, part.EqualVT(state.Segments[0]))
	require.NoError(t, store.engine.useFile(part.File, func(reader *segment.Reader) error {
		require.NotSame(t, reader, reader.SelectFields([]uint32{2}))
		return nil
	}))
}

func BenchmarkCompactWideRows(b *testing.B) {
	const rowCount = 20_000
	store := openTestStore(b, vfs.Default, b.TempDir())
	defer store.close()
	for b.Loop() {
		b.StopTimer()
		table := insertWideRows(store, rowCount)
		require.NoError(b, store.database.Compact(b.Context(), []byte{0}, []byte{endPrefix}, false))
		b.StartTimer()
		table.collectAt(&table.state, table.now)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}

// BenchmarkScanPatchedRows projects the fields 1 and 2 after updates of one field in every fifth row.
func BenchmarkScanPatchedRows(b *testing.B) {
	const rowCount = 20_000
	for _, field := range []uint32{statusField, 2} {
		b.Run(fmt.Sprintf("updated_field=%d", field), func(b *testing.B) {
			table := insertWideRows(openTestStore(b, vfs.Default, b.TempDir()), rowCount)
			defer table.close()
			table.collectAt(&table.state, table.now)
			table.changeRows(0, rowCount, 5, makeFieldUpdate(field))
			table.collectAt(&table.state, table.now)
			require.NoError(b, table.database.Compact(b.Context(), []byte{0}, []byte{endPrefix}, false))
			repeatBlockScan(b, table.testStore, table.state, rowCount)
		})
	}
}
