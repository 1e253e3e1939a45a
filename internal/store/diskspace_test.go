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
