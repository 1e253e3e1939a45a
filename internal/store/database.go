package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rangefill/internal/store/mvcc"
)

const (
	defaultCacheBytes = 256 << 20
	memTableBytes     = 16 << 20
	// pebbleFormat is pinned, because Pebble converts a database for good when it opens it with a newer
	// format. Changing it requires a new format version of the data directory.
	pebbleFormat = pebble.FormatValueSeparation
)

func makePebbleOptions(fileSystem vfs.FS, blockCache *pebble.Cache, logger *slog.Logger) *pebble.Options {
	pebbleOptions := &pebble.Options{
		FS:                 readAheadFS{fileSystem},
		Logger:             pebbleLogger{logger},
		FormatMajorVersion: pebbleFormat,
		Cache:              blockCache,
		Cleaner:            nonRecyclingCleaner{},
		MemTableSize:       memTableBytes,
		// A write stall would block the event loop of every range, so both limits are generous.
		MemTableStopWritesThreshold: 12,
		L0StopWritesThreshold:       1000,
		// Pebble compacts at half this many sublevels, and then rewrites most of the next level.
		L0CompactionThreshold:      8,
		LBaseMaxBytes:              256 << 20,
		MaxOpenFiles:               4096,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), 3) },
	}
	// Only compactions use the read-ahead of the kernel. Iterators have that of readAheadFS.
	pebbleOptions.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	pebbleOptions.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.NoReadahead)
	mvcc.ConfigurePebble(pebbleOptions)
	pebbleOptions.EnsureDefaults()
	return pebbleOptions
}

// growMemTables makes Pebble allocate its active and its spare memtable at their full size. It would otherwise
// double them from 256 KiB under traffic, and block every commit while Go zeroes one. See journal/store-event-loop.md.
func growMemTables(db *pebble.DB) error {
	// No other key starts with 0. The batch needs a memtable of half the size, so the next one is full-sized.
	batch, paddingKey := db.NewBatch(), []byte{0}
	defer func() { _ = batch.Close() }()
	if err := errors.Join(batch.Set(paddingKey, make([]byte, memTableBytes/4), nil), batch.Delete(paddingKey, nil), batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	return errors.Join(db.Flush(), db.Flush())
}

// nonRecyclingCleaner deletes obsolete files. Pebble recycles no write-ahead logs for a cleaner that
// embeds ArchiveCleaner; it would otherwise keep 13 of them, about 400 MB, after a burst of writes.
// Recycling shortens a sync, but transactions sync the Raft WAL instead.
type nonRecyclingCleaner struct {
	pebble.DeleteCleaner
	// The nesting gives the methods of DeleteCleaner precedence.
	recyclingInhibitor
}

type recyclingInhibitor struct{ pebble.ArchiveCleaner }

type pebbleLogger struct{ logger *slog.Logger }

func (adapter pebbleLogger) Infof(format string, values ...any) {
	adapter.logger.Debug("pebble: " + fmt.Sprintf(format, values...))
}

func (adapter pebbleLogger) Errorf(format string, values ...any) {
	adapter.logger.Error("pebble: " + fmt.Sprintf(format, values...))
}

// Fatalf must not return: Pebble calls it when it can no longer guarantee durability.
func (adapter pebbleLogger) Fatalf(format string, values ...any) {
	adapter.Errorf(format, values...)
	os.Exit(1)
}
