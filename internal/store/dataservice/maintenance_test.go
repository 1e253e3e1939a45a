package dataservice

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/rangestate"
)

func (store *testStore) sealRange() {
	_, err := store.proposeCommand(store.t.Context(), testHeader, &pb.DataCommand{Command: &pb.DataCommand_Seal{Seal: &pb.Empty{}}})
	require.NoError(store.t, err)
}

func TestCompactedDeltaLeavesTheDisk(t *testing.T) {
	t.Parallel()
	store, field := startStores(t)[0], make([]byte, 2*toleratedDeadBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(field)
	store.sendBatch(makePrewrite(10, &pb.Mutation{Key: makeRowKey(1), Value: keys.AppendField(nil, field)}))
	store.sendBatch(makeCommit(10, 11, makeRowKey(1)))
	require.NoError(t, store.config.DB.Flush())
	isReclaimed := func() bool {
		usedBytes, err := store.config.DB.EstimateDiskUsage(mvcc.GetDeltaSpan().Start, mvcc.GetDeltaSpan().End)
		return err == nil && usedBytes < toleratedDeadBytes
	}
	require.False(t, isReclaimed())
	store.sealRange()
	store.SetSafePoint(100)
	store.runBackgroundWork()
	waitUntil(t, isReclaimed)
	require.Equal(t, keys.AppendField(nil, field), store.sendBatch(makeGet(100, makeRowKey(1)))[0].Pairs[0].Value)
}

type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
}

func TestPostponedCompactionNeedsNoFurtherWrites(t *testing.T) {
	store := startStores(t)[0]
	store.sendBatch(makePrewrite(10, &pb.Mutation{Key: makeRowKey(1), Value: keys.AppendField(nil, make([]byte, 2<<20))}))
	store.sendBatch(makeCommit(10, 11, makeRowKey(1)))
	store.sealRange()
	store.SetSafePoint(100)
	for index, fileSystem := range []vfs.FS{fullDisk{store.config.FS}, store.config.FS} {
		store.config.FS = fileSystem
		for range 3 {
			require.NoError(t, store.collectGarbage(t.Context()))
		}
		store.ranges.VisitStates(func(state *pb.RangeState, _ bool) {
			require.EqualValues(t, 1-index, state.DeltaStatistics.VersionCount)
			require.Equal(t, index == 0, state.DeltaStatistics.IsCompactionPostponed)
		})
	}
}

func TestMigrationWaitsForTheSealAndRecordsItsEnd(t *testing.T) {
	store := startStores(t)[0]
	data, err := os.ReadFile("../../encoding/segment/testdata/version2-wide.segment")
	require.NoError(t, err)
	file := &pb.FileReference{Name: "old", SizeBytes: uint64(len(data)), Checksum: segment.Checksum(data)}
	require.Zero(t, store.putFile(&pb.PutFileRequest{File: file}, data))
	require.Zero(t, store.ingestFile(store.createClaim(), testHeader, file))
	migration := &layoutMigration{Service: store.Service}
	for _, isSealed := range []bool{false, true} {
		for range 3 {
			require.NoError(t, migration.migrateRanges(t.Context()))
		}
		store.ranges.VisitStates(func(state *pb.RangeState, _ bool) {
			require.Equal(t, isSealed, state.Segments[0].File.Name != file.Name)
		})
		require.Equal(t, isSealed, migration.isFinished)
		store.sealRange()
	}
}

func TestFileIsTrimmedToItsRemainingRows(t *testing.T) {
	store := startStores(t)[0]
	var writer segment.Writer
	random, field := rand.NewChaCha8([32]byte{}), make([]byte, 2000)
	for id := range 1000 {
		_, _ = random.Read(field)
		require.NoError(t, writer.Add(makeRowKey(id), [][]byte{field}))
	}
	file, err := store.files.WriteSegment(writer.Finish())
	require.NoError(t, err)
	require.Zero(t, store.ingestFile(store.createClaim(), testHeader, file))
	store.sealRange()
	trimmer, ranges := &fileTrimmer{Service: store.Service}, store.ranges.(*singleRange)
	for _, test := range []struct{ rowCount, expectedFileRowCount int }{{900, 1000}, {400, 400}} {
		descriptor := ranges.state.Range.CloneVT()
		descriptor.Span.EndKey = makeRowKey(test.rowCount)
		ranges.state = rangestate.Split(ranges.state, []*pb.RangeDescriptor{descriptor})[0]
		require.NoError(t, trimmer.trimFiles(t.Context()))
		require.InEpsilon(t, int(file.SizeBytes)*test.expectedFileRowCount/1000, ranges.state.Segments[0].File.SizeBytes, 0.01)
		_, rowCount := store.scanBlocks(&pb.ScanBlocksRequest{Timestamp: 5, Spans: []*pb.RangeSpan{{Header: testHeader, Span: descriptor.Span}}})
		require.Equal(t, test.rowCount, rowCount)
	}
}
