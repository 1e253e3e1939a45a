package store

import (
	"crypto/rand"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openWithFreeSpace returns a database whose disk always reports availableBytes.
func openWithFreeSpace(t *testing.T, availableBytes uint64) *pebble.DB {
	fileSystem, logger := &fixedSpaceFS{FS: vfs.NewMem()}, slog.New(slog.DiscardHandler)
	fileSystem.availableBytes.Store(availableBytes)
	db, err := pebble.Open("db", makePebbleOptions(newDiskSpaceGuard(fileSystem, "", logger, t.Context().Done()), nil, logger))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// flushLargeValues writes 2 incompressible MiB for each of keys.
func flushLargeValues(t *testing.T, db *pebble.DB, keys ...string) {
	value := make([]byte, 2<<20)
	_, _ = rand.Read(value)
	for _, key := range keys {
		require.NoError(t, db.Set([]byte(key), value, pebble.Sync))
	}
	require.NoError(t, db.Flush())
}

func TestRangeDeletionFreesSpaceWithoutFurtherWrites(t *testing.T) {
	t.Parallel()
	db := openWithFreeSpace(t, minAvailableBytes)
	flushLargeValues(t, db, "a", "b", "c")
	require.NoError(t, db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	require.NoError(t, db.DeleteRange([]byte("a"), []byte("z"), pebble.NoSync))
	var flusher deletionFlusher
	flusher.flushIfDue(db, 1, time.Second)
	flusher.flushIfDue(db, 1, time.Second+rangeDeletionFlushDelay)
	require.Eventually(t, func() bool { return db.Metrics().Total().TablesSize < 1<<20 }, 30*time.Second, 10*time.Millisecond)
}

// blockedFlushFS blocks the creation of tables until hasSpace is closed.
type blockedFlushFS struct {
	vfs.FS
	hasSpace chan struct{}
	logCount atomic.Int64
}

func (fileSystem *blockedFlushFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == logCategory {
		fileSystem.logCount.Add(1)
	} else if strings.HasSuffix(name, ".sst") {
		<-fileSystem.hasSpace
	}
	return fileSystem.FS.Create(name, category)
}

func TestRangeDeletionsStartNoLogWhileFlushWaits(t *testing.T) {
	t.Parallel()
	fileSystem := &blockedFlushFS{FS: vfs.NewMem(), hasSpace: make(chan struct{})}
	db, err := pebble.Open("db", makePebbleOptions(fileSystem, nil, slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	defer db.Close()
	freeSpace := sync.OnceFunc(func() { close(fileSystem.hasSpace) })
	defer freeSpace()
	var flusher deletionFlusher
	var uptime time.Duration
	const deletionCount = 8
	for deletionIndex := range uint64(deletionCount) {
		require.NoError(t, db.DeleteRange([]byte("a"), []byte("z"), pebble.Sync))
		uptime += rangeDeletionFlushDelay
		flusher.flushIfDue(db, deletionIndex+1, uptime)
	}
	require.EqualValues(t, 2, fileSystem.logCount.Load())

	freeSpace()
	require.Eventually(t, func() bool {
		uptime += rangeDeletionFlushDelay
		flusher.flushIfDue(db, deletionCount, uptime)
		return fileSystem.logCount.Load() == 3
	}, 30*time.Second, 10*time.Millisecond, "the later deletions are flushed once there is space")
}
