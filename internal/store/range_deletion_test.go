package store

import (
	"crypto/rand"
	"log/slog"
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
	require.Eventually(t, func() bool { return db.Metrics().Total().TablesSize < 1<<20 }, 30*time.Second, 10*time.Millisecond)
}
