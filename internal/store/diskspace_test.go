package store

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestDatabaseWaitsForSpaceInsteadOfFailing(t *testing.T) {
	var isFull atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) {
			return syscall.ENOSPC
		}
		return nil
	}))
	logger := slog.New(slog.DiscardHandler)
	guard := newDiskSpaceGuard(fileSystem, "", logger, t.Context().Done())
	db, err := pebble.Open("db", makePebbleOptions(guard, nil, logger))
	require.NoError(t, err)

	isFull.Store(true)
	written := make(chan error)
	go func() { written <- db.Set([]byte("key"), []byte("value"), pebble.Sync) }()
	require.Eventually(t, guard.isFull.Load, time.Minute, time.Millisecond)
	isFull.Store(false)
	require.NoError(t, <-written)
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())
}

// exhaustibleFS lets a file grow only into its preallocated space once isExhausted is set.
type exhaustibleFS struct {
	vfs.FS
	isExhausted atomic.Bool
}

type exhaustibleFile struct {
	vfs.File
	fileSystem                *exhaustibleFS
	sizeBytes, allocatedBytes int64
}

func (fileSystem *exhaustibleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fileSystem.FS.Create(name, category)
	return &exhaustibleFile{File: file, fileSystem: fileSystem}, err
}

func (file *exhaustibleFile) Preallocate(offset, length int64) error {
	if offset+length > file.allocatedBytes && file.fileSystem.isExhausted.Load() {
		return syscall.ENOSPC
	}
	file.allocatedBytes = max(file.allocatedBytes, offset+length)
	return nil
}

func (file *exhaustibleFile) Write(data []byte) (int, error) {
	if err := file.Preallocate(file.sizeBytes, int64(len(data))); err != nil {
		return 0, err
	}
	file.sizeBytes += int64(len(data))
	return file.File.Write(data)
}

func TestDatabaseSyncsSmallWritesWithoutFreeSpace(t *testing.T) {
	fileSystem, logger := &exhaustibleFS{FS: vfs.NewMem()}, slog.New(slog.DiscardHandler)
	guard := newDiskSpaceGuard(fileSystem, "", logger, t.Context().Done())
	guard.setFull(true)
	db, err := pebble.Open("db", makePebbleOptions(guard, nil, logger))
	require.NoError(t, err)
	require.NoError(t, db.Set([]byte("key"), nil, pebble.Sync))

	fileSystem.isExhausted.Store(true)
	timeout := time.AfterFunc(30*time.Second, func() { fileSystem.isExhausted.Store(false) })
	for range 1000 {
		require.NoError(t, db.Set([]byte("key"), make([]byte, 200), pebble.Sync))
	}
	require.True(t, timeout.Stop(), "a write waited for free space")
	fileSystem.isExhausted.Store(false)
	require.NoError(t, db.Close())
}
