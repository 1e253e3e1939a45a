package store

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFlushedWriteAheadLogsAreDeleted(t *testing.T) {
	fileSystem := vfs.NewMem()
	database, err := pebble.Open("pebble", makePebbleOptions(fileSystem, nil, slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	for range 3 {
		require.NoError(t, database.Set([]byte("key"), nil, pebble.Sync))
		require.NoError(t, database.Flush())
	}
	require.NoError(t, database.Close())
	names, err := fileSystem.List("pebble")
	require.NoError(t, err)
	require.NotContains(t, names, "archive")
	require.Len(t, slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }), 1)
}

func TestReadAheadFollowsOnlySequentialReaders(t *testing.T) {
	const blockBytes, blockCount = 4096, 1000
	var file readAheadFile
	var deviceReadCount, prefetchedEnd int64
	for index := range int64(blockCount) {
		offset := index * blockBytes
		if prefetchBytes := file.recordRead(offset, blockBytes); offset+blockBytes > prefetchedEnd {
			deviceReadCount, prefetchedEnd = deviceReadCount+1, offset+prefetchBytes
		}
		require.LessOrEqual(t, prefetchedEnd, offset+offset/readAheadDivisor)
		require.Zero(t, file.recordRead(1<<30+2*offset, blockBytes))
	}
	require.Less(t, deviceReadCount, int64(blockCount/10))
}

func TestGrownMemTablesHaveTheirFullSizeAndNoKey(t *testing.T) {
	blockCache := pebble.NewCache(1 << 20)
	defer blockCache.Unref()
	db, err := pebble.Open("db", makePebbleOptions(vfs.NewMem(), blockCache, slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, growMemTables(db))
	require.Eventually(t, func() bool {
		memTables := db.Metrics().MemTable
		return memTables.Size == memTableBytes && memTables.ZombieSize == memTableBytes
	}, time.Minute, time.Millisecond)
	iterator, err := db.NewIter(nil)
	require.NoError(t, err)
	require.False(t, iterator.First())
	require.NoError(t, iterator.Close())
}
