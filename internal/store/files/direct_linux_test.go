package files

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/bulklimit"
)

type countingDisk struct{ requestCount int }

func (*countingDisk) IsLimited() bool { return true }

func (*countingDisk) GetRequestBytes(bulklimit.DiskAccess) int { return 100_000 }

func (disk *countingDisk) RunRequest(_ bulklimit.DiskAccess, _ int, request func() error) error {
	disk.requestCount++
	return request()
}

func TestOnlyBulkRequestsPassTheScheduler(t *testing.T) {
	store, disk := openStore(t, vfs.Default, t.TempDir()), &countingDisk{}
	store.Disk = disk
	reference, data := makeFile("run", 1_000_000)
	require.NoError(t, writeFile(store, testJobID, reference, data))
	require.Zero(t, disk.requestCount)

	writer, err := store.Create(testJobID, reference)
	require.NoError(t, err)
	defer writer.Close()
	writer.ScheduleAsBulk()
	require.NoError(t, errors.Join(writer.Append(data), writer.Commit()))
	require.Equal(t, 10, disk.requestCount)
	if !writer.isDirect {
		t.Skip("the file system has no direct I/O")
	}
	require.Equal(t, data, readRun(t, store, reference))
	require.InDelta(t, 20.5, disk.requestCount, 0.5, "the first bytes may be cached")
	disk.requestCount = 0
	require.NoError(t, store.WriteFile(reference, data))
	require.Equal(t, 10, disk.requestCount, "compaction")
	require.True(t, store.IsIntactOnDisk(reference))
	require.Equal(t, 20, disk.requestCount, "scrub")
}
