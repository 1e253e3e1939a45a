package dataservice

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/replica"
)

func (store *testStore) corruptOnlyFileAt(offsets ...int64) {
	fileNames, err := store.fileSystem.List("files")
	require.NoError(store.t, err)
	store.visitSegmentFiles(func(_ *pb.RangeState, used *pb.FileReference) {
		fileNames = slices.DeleteFunc(fileNames, func(name string) bool { return !strings.Contains(name, used.Name) })
	})
	file, err := store.fileSystem.OpenReadWrite(store.fileSystem.PathJoin("files", fileNames[0]), vfs.WriteCategoryUnspecified)
	require.NoError(store.t, err)
	for _, offset := range offsets {
		_, err = file.WriteAt(make([]byte, 512), offset)
		require.NoError(store.t, err)
	}
	require.NoError(store.t, file.Close())
}

func (store *testStore) isFileIntact(file *pb.FileReference) bool {
	data, err := store.files.ReadStoredBytes(file)
	return err == nil && segment.Checksum(data) == file.Checksum
}

func TestScrubRepairsFileThatNoRequestReads(t *testing.T) {
	t.Parallel()
	stores := startStores(t)
	file := stores[0].loadTable(10_000)
	stores[1].loadTable(10_000)
	stores[0].corruptOnlyFile()
	require.False(t, stores[0].isFileIntact(file))
	stores[0].runBackgroundWork()
	waitUntil(t, func() bool { return stores[0].isFileIntact(file) })
}

func TestCopiesWithDisjointDamageAreCombined(t *testing.T) {
	for peerOffset, expectedRangeIDs := range map[int64][]uint64{9000: nil, 1000: {1}} {
		stores := startStores(t)
		file := stores[0].loadTable(10_000)
		stores[1].loadTable(10_000)
		stores[0].corruptOnlyFileAt(1000, 30_000)
		stores[1].corruptOnlyFileAt(peerOffset, 50_000)
		stores[0].scrubFiles(t.Context())
		require.Equal(t, expectedRangeIDs == nil, stores[0].isFileIntact(file))
		statistics := &pb.StoreStatistics{}
		stores[0].FillStatistics(statistics)
		require.Equal(t, expectedRangeIDs, statistics.DamagedRangeIds)
	}
}

func TestDamagedInodeIsReplacedUnderAnotherName(t *testing.T) {
	store := startStores(t)[0]
	var damagedName string
	fileStore, err := files.Open(store.runtime, store.config.DB, errorfs.Wrap(renameTargetFS{vfs.NewMem(), &damagedName}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if damagedName != "" && strings.Contains(operation.Path, damagedName) {
			return syscall.EBADMSG
		}
		return nil
	})), "files")
	require.NoError(t, err)
	store.engine = mvcc.NewEngine(fileStore)
	_, data := makeSegmentFile(t, 10_000)
	machine := store.GetStateMachine()
	file, err := machine.ImportSegment(data)
	require.NoError(t, err)
	damagedName = file.Name
	_, err = machine.ExportSegment(&pb.Segment{Span: testSpan, File: file})
	require.ErrorIs(t, err, replica.ErrDamaged)
	file, err = machine.ImportSegment(data)
	require.NoError(t, err)
	_, err = machine.ExportSegment(&pb.Segment{Span: testSpan, File: file})
	require.NoError(t, err)
}

// renameTargetFS fails a rename over the file with damagedName, as ext4 does for a damaged inode.
type renameTargetFS struct {
	vfs.FS
	damagedName *string
}

func (fileSystem renameTargetFS) Rename(oldName, newName string) error {
	if *fileSystem.damagedName != "" && strings.Contains(newName, *fileSystem.damagedName) {
		return syscall.EBADMSG
	}
	return fileSystem.FS.Rename(oldName, newName)
}

func TestDamageIsReportedAfterRestartUntilItIsRepaired(t *testing.T) {
	stores := startStores(t)
	listAfterRestart := func() []uint64 {
		restarted, err := New(stores[0].config)
		require.NoError(t, err)
		defer func() { require.NoError(t, restarted.Close()) }()
		restarted.SetRanges(stores[0].ranges)
		return restarted.listDamagedRangeIDs()
	}
	stores[0].loadTable(10_000)
	stores[0].corruptOnlyFile()
	stores[0].scrubFiles(t.Context())
	require.Equal(t, []uint64{1}, listAfterRestart())
	stores[1].loadTable(10_000)
	stores[0].scrubFiles(t.Context())
	require.Empty(t, listAfterRestart())
}

// rangesWithExtraState lists one more range, which serves no request.
type rangesWithExtraState struct {
	replica.Ranges
	extraState *pb.RangeState
}

func (ranges rangesWithExtraState) VisitStates(visit func(*pb.RangeState, bool)) {
	ranges.Ranges.VisitStates(visit)
	visit(ranges.extraState, false)
}

func TestScrubDoesNotRetryLostFileAfterEveryFile(t *testing.T) {
	store, extraState := startStores(t)[0], &pb.RangeState{Range: &pb.RangeDescriptor{RangeId: 2}}
	store.loadTable(10_000)
	store.sealRange()
	store.corruptOnlyFileAt(1000)
	store.EmptyFileCache()
	store.scrubFiles(t.Context())
	for index := range 50 {
		file, data := makeSegmentFile(t, 1)
		file.Name = fmt.Sprintf("intact%d", index)
		require.Zero(t, store.putFile(&pb.PutFileRequest{File: file}, data))
		extraState.Segments = append(extraState.Segments, &pb.Segment{File: file})
	}
	store.SetRanges(rangesWithExtraState{store.ranges, extraState})
	requestCount, getBulkClient, startTime := 0, store.config.GetBulkClient, time.Now()
	store.config.GetBulkClient = func(ctx context.Context, storeID uint64) (pb.BulkClient, error) {
		requestCount++
		return getBulkClient(ctx, storeID)
	}
	store.scrubFiles(t.Context())
	require.Positive(t, requestCount)
	require.Less(t, requestCount, 10+int(time.Since(startTime)/scrubPollInterval))
}
