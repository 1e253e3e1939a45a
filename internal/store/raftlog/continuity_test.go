package raftlog

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

func openDatabaseAndWAL(t *testing.T, fileSystem vfs.FS) (*pebble.DB, *WAL, error) {
	db, err := pebble.Open("db", &pebble.Options{
		FS: fileSystem, Logger: silentLogger{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatValueSeparation,
		MemTableSize: 16 << 20, DisableAutomaticCompactions: true, Cleaner: pebble.ArchiveCleaner{},
	})
	require.NoError(t, err)
	wal, err := OpenWAL(WALConfig{FS: fileSystem, Directory: "wal", DB: db, Random: concurrency.System})
	return db, wal, err
}

func TestLostPebbleWritesAreReported(t *testing.T) {
	rowKey := []byte("row")
	// The first memtables are small, and fill without a flush. Each has its own write-ahead log.
	fillMemtable := func(t *testing.T, wal *WAL, byteCount int) {
		for range byteCount >> 10 {
			require.NoError(t, errors.Join(wal.config.DB.Set([]byte("padding"), make([]byte, 1<<10), pebble.NoSync), wal.SyncDatabase()))
		}
	}
	flipLastRecord := func(contents []byte) []byte {
		contents[len(contents)-20] ^= 1
		return contents
	}
	for name, test := range map[string]struct {
		writeRow  func(*testing.T, *WAL)
		fileName  string
		fileIndex int
		edit      func([]byte) []byte
	}{
		"deleted first log": {func(t *testing.T, wal *WAL) {
			require.NoError(t, wal.config.DB.Set(rowKey, nil, pebble.NoSync))
			fillMemtable(t, wal, 300<<10)
		}, ".log", 0, func([]byte) []byte { return nil }},
		"empty second log": {func(t *testing.T, wal *WAL) {
			fillMemtable(t, wal, 300<<10)
			require.NoError(t, wal.config.DB.Set(rowKey, nil, pebble.NoSync))
			fillMemtable(t, wal, 600<<10)
		}, ".log", 1, func([]byte) []byte { return []byte{} }},
		"manifest record of a flush": {func(t *testing.T, wal *WAL) {
			require.NoError(t, errors.Join(wal.config.DB.Set(rowKey, nil, pebble.NoSync), wal.SyncDatabase(), wal.config.DB.Flush()))
		}, "MANIFEST", 0, flipLastRecord},
		"manifest record of an ingest": {func(t *testing.T, wal *WAL) {
			require.NoError(t, wal.RunIngest(testRangeID, func(key, value []byte) error {
				file, err := wal.config.FS.Create("table", vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: wal.config.DB.TableFormat()})
				return errors.Join(writer.Set(key, value), writer.Set(rowKey, nil), writer.Close(), wal.config.DB.Ingest(t.Context(), []string{"table"}))
			}))
		}, "MANIFEST", 0, flipLastRecord},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, intact := vfs.NewMem(), vfs.NewMem()
			db, wal, err := openDatabaseAndWAL(t, fileSystem)
			require.NoError(t, err)
			test.writeRow(t, wal)
			require.NoError(t, errors.Join(wal.SyncDatabase(), db.Close()))
			_, err = vfs.Clone(fileSystem, intact, "db", "db")
			require.NoError(t, err)
			db, _, err = openDatabaseAndWAL(t, intact)
			require.NoError(t, errors.Join(err, db.Close()))

			names, err := fileSystem.List("db")
			require.NoError(t, err)
			names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, test.fileName) })
			slices.Sort(names)
			editFile(t, fileSystem, "db/"+names[test.fileIndex], test.edit)
			db, _, err = openDatabaseAndWAL(t, fileSystem)
			require.ErrorIs(t, err, ErrDatabaseGap)
			_, _, err = db.Get(rowKey)
			require.ErrorIs(t, err, pebble.ErrNotFound, "Pebble has lost the row without an error")
			require.NoError(t, db.Close())
		})
	}
}
