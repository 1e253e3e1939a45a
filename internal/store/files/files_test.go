package files

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const testJobID = 7

// testSizes cover inline, buffered and direct files, with and without a partial last buffer.
var testSizes = []int{0, 100, maxInlineBytes + 1, minDirectBytes + 100, writeBufferBytes, 2*writeBufferBytes + 5}

func openStore(t *testing.T, fileSystem vfs.FS, directory string) *Store {
	database, err := pebble.Open(fileSystem.PathJoin(directory, "pebble"), &pebble.Options{FS: fileSystem, FormatMajorVersion: pebble.FormatNewest})
	require.NoError(t, err)
	store, err := Open(concurrency.System, database, fileSystem, fileSystem.PathJoin(directory, "files"))
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, store.Close())
		require.NoError(t, database.Close())
	})
	return store
}

func makeFile(name string, sizeBytes int) (*pb.FileReference, []byte) {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(sizeBytes)}).Read(data)
	return &pb.FileReference{Name: name, SizeBytes: uint64(sizeBytes), Checksum: segment.Checksum(data)}, data
}

func writeFile(store *Store, jobID uint64, reference *pb.FileReference, data []byte) error {
	writer, err := store.Create(jobID, reference)
	if err != nil {
		return err
	}
	defer writer.Close()
	for part := range slices.Chunk(data, 70001) {
		if err := writer.Append(part); err != nil {
			return err
		}
	}
	return writer.Commit()
}

func readRun(t *testing.T, store *Store, reference *pb.FileReference) []byte {
	handle, err := store.Acquire(ID{JobID: testJobID, Name: reference.Name})
	require.NoError(t, err)
	defer handle.Release()
	data := make([]byte, reference.SizeBytes)
	// The second extent is unaligned.
	split := min(reference.SizeBytes, 7)
	require.NoError(t, handle.ReadExtent(data[:split], 0))
	require.NoError(t, handle.ReadExtent(data[split:], split))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, pb.GetErrorCode(handle.ReadExtent(make([]byte, 1), reference.SizeBytes)))
	return data
}

func TestCommittedFileSurvivesPowerLoss(t *testing.T) {
	for _, sizeBytes := range testSizes {
		fileSystem := vfs.NewCrashableMem()
		store := openStore(t, fileSystem, "")
		uncommitted, _ := makeFile("uncommitted", minDirectBytes)
		writer, err := store.Create(testJobID, uncommitted)
		require.NoError(t, err)
		reference, data := makeFile("committed", sizeBytes)
		require.NoError(t, writeFile(store, testJobID, reference, data))

		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		writer.Close()
		restarted := openStore(t, crashed, "")
		require.Equal(t, data, readRun(t, restarted, reference))
		require.False(t, restarted.HasFile(testJobID, uncommitted))
		fileNames, err := crashed.List("files")
		require.NoError(t, err)
		require.LessOrEqual(t, len(fileNames), 1)
	}
}

func TestFileOnRealDiskHasItsContents(t *testing.T) {
	store := openStore(t, vfs.Default, t.TempDir())
	for _, sizeBytes := range testSizes {
		reference, data := makeFile("run", sizeBytes)
		require.NoError(t, writeFile(store, testJobID, reference, data))
		require.NoError(t, writeFile(store, testJobID, reference, data))
		require.Equal(t, data, readRun(t, store, reference))
		require.NoError(t, store.DeleteRuns(testJobID, []string{"run"}))
	}
}

func TestInvalidFileIsNotStored(t *testing.T) {
	store := openStore(t, vfs.NewMem(), "")
	for _, sizeBytes := range testSizes[1:] {
		reference, data := makeFile("run", sizeBytes)
		for _, invalid := range [][]byte{data[1:], append(slices.Clone(data), 0), append([]byte{^data[0]}, data[1:]...)} {
			require.Equal(t, pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, pb.GetErrorCode(writeFile(store, testJobID, reference, invalid)))
			require.False(t, store.HasFile(testJobID, reference))
		}
	}
	for _, reference := range []*pb.FileReference{nil, {Name: "../run"}, {Name: "a.b"}, {Name: "run", SizeBytes: MaxFileBytes + 1}} {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, pb.GetErrorCode(writeFile(store, testJobID, reference, nil)))
	}
}

func TestNameKeepsItsFirstContents(t *testing.T) {
	store := openStore(t, vfs.NewMem(), "")
	first, firstData := makeFile("run", 10)
	second, secondData := makeFile("run", 11)
	concurrent, err := store.Create(testJobID, second)
	require.NoError(t, err)
	defer concurrent.Close()
	require.NoError(t, writeFile(store, testJobID, first, firstData))
	require.NoError(t, concurrent.Append(secondData))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, pb.GetErrorCode(concurrent.Commit()))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, pb.GetErrorCode(writeFile(store, testJobID, second, secondData)))
	require.Equal(t, firstData, readRun(t, store, first))
}

func TestSweepDeletesOnlyUnreferencedSegmentsAfterTheirGracePeriod(t *testing.T) {
	store := openStore(t, vfs.NewMem(), "")
	var touched *pb.FileReference
	for _, id := range []ID{{0, "dropped"}, {0, "referenced"}, {0, "staged"}, {testJobID, "run"}, {0, "touched"}} {
		reference, data := makeFile(id.Name, maxInlineBytes+1)
		require.NoError(t, writeFile(store, id.JobID, reference, data))
		touched = reference
	}
	sweep := func(elapsed time.Duration, referenced map[string]struct{}) (names []string) {
		require.NoError(t, store.SweepSegments(time.Now().Add(elapsed), func() (map[string]struct{}, error) {
			// A replica finds the file after the references were listed.
			store.HasFile(0, touched)
			return referenced, nil
		}))
		for id := range store.entries {
			names = append(names, id.Name)
		}
		return names
	}
	referenced := map[string]struct{}{"referenced": {}}
	require.Len(t, sweep(time.Hour, map[string]struct{}{"dropped": {}}), 5, "one long pause must not end a grace period")
	require.Len(t, sweep(0, referenced), 5)
	require.ElementsMatch(t, []string{"referenced", "staged", "run", "touched"}, sweep(referencedGracePeriod, referenced))
	require.ElementsMatch(t, []string{"referenced", "run", "touched"}, sweep(stagedGracePeriod, referenced))
	fileNames, err := store.fileSystem.List("files")
	require.NoError(t, err)
	require.Len(t, fileNames, 3)
}

func TestHandleOutlivesDeletionOfItsRun(t *testing.T) {
	store := openStore(t, vfs.NewMem(), "")
	reference, data := makeFile("run", maxInlineBytes+1)
	require.NoError(t, writeFile(store, testJobID, reference, data))
	require.NoError(t, writeFile(store, testJobID+1, reference, data))
	handle, err := store.Acquire(ID{testJobID, "run"})
	require.NoError(t, err)
	defer handle.Release()

	require.NoError(t, store.DeleteRuns(testJobID, nil))
	require.Equal(t, []uint64{testJobID + 1}, store.ListRunJobs())
	require.NoError(t, handle.ReadExtent(make([]byte, 10), 0))
	_, err = store.Acquire(ID{testJobID, "run"})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, pb.GetErrorCode(err))
}

func TestFileThatIsTouchedWhileItsDeletionWaitsIsKept(t *testing.T) {
	store := openStore(t, vfs.NewMem(), "")
	dropped, droppedData := makeFile("dropped", maxInlineBytes+1)
	touched, touchedData := makeFile("touched", maxInlineBytes+1)
	require.NoError(t, writeFile(store, 0, dropped, droppedData))
	require.NoError(t, writeFile(store, 0, touched, touchedData))
	pacedCount := 0
	store.RunDeletion = func(deleteFile func() error) error {
		pacedCount++
		require.True(t, store.HasFile(0, touched))
		return deleteFile()
	}
	for range minIdleSweepCount {
		require.NoError(t, store.SweepSegments(time.Now().Add(stagedGracePeriod), func() (map[string]struct{}, error) { return nil, nil }))
	}
	require.Equal(t, 2, pacedCount)
	require.False(t, store.HasFile(0, dropped))
	require.True(t, store.HasFile(0, touched))
}
