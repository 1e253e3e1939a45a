package store

import (
	"crypto/rand"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fixedSpaceFS reports availableBytes, whatever is written.
type fixedSpaceFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (fileSystem *fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fileSystem.availableBytes.Load()}, nil
}

func TestCompactionLeavesReserveToLogsAndFlushes(t *testing.T) {
	fileSystem, logger := &fixedSpaceFS{FS: vfs.NewMem()}, slog.New(slog.DiscardHandler)
	fileSystem.availableBytes.Store(ballastBytes)
	guard := newDiskSpaceGuard(fileSystem, "", logger, t.Context().Done())
	db, err := pebble.Open("db", makePebbleOptions(guard, nil, logger))
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	value := make([]byte, 2<<20)
	_, _ = rand.Read(value)
	for _, keys := range [][]string{{"a", "c"}, {"b", "d"}} {
		for _, key := range keys {
			require.NoError(t, db.Set([]byte(key), value, pebble.Sync))
		}
		require.NoError(t, db.Flush())
	}
	require.ErrorIs(t, db.Compact(t.Context(), []byte("a"), []byte("z"), false), syscall.ENOSPC)
	require.True(t, guard.isFull.Load())
	fileSystem.availableBytes.Store(minAvailableBytes)
	require.NoError(t, db.Compact(t.Context(), []byte("a"), []byte("z"), false))
}

func TestExhaustedDiskKeepsDatabaseLogShort(t *testing.T) {
	fileSystem, logger := &fixedSpaceFS{FS: vfs.NewMem()}, slog.New(slog.DiscardHandler)
	fileSystem.availableBytes.Store(ballastBytes)
	guard := newDiskSpaceGuard(fileSystem, "", logger, t.Context().Done())
	db, err := pebble.Open("db", makePebbleOptions(guard, nil, logger))
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	require.NoError(t, growMemTables(db))
	require.NoError(t, db.Set([]byte("key"), make([]byte, 2<<20), pebble.Sync))
	require.Eventually(t, func() bool {
		guard.flushIfExhausted(db)
		return db.Metrics().WAL.Size < 1<<20
	}, time.Minute, time.Millisecond)
}
