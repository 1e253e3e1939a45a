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

func TestIngestAndBatchesOutOfStepAreReported(t *testing.T) {
	for fileName, edit := range map[string]func([]byte) []byte{
		".log": func([]byte) []byte { return nil },
		"MANIFEST": func(contents []byte) []byte {
			contents[len(contents)-20] ^= 1
			return contents
		},
	} {
		t.Run(fileName, func(t *testing.T) {
			fileSystem, intact := vfs.NewMem(), vfs.NewMem()
			db, wal, err := openDatabaseAndWAL(t, fileSystem)
			require.NoError(t, err)
			require.NoError(t, wal.RunIngest(testRangeID, func(key, value []byte) error {
				file, err := fileSystem.Create("table", vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: db.TableFormat()})
				return errors.Join(writer.Set(key, value), writer.Close(), db.Ingest(t.Context(), []string{"table"}))
			}))
			require.NoError(t, errors.Join(wal.SyncDatabase(), db.Close()))
			_, err = vfs.Clone(fileSystem, intact, "db", "db")
			require.NoError(t, err)
			db, _, err = openDatabaseAndWAL(t, intact)
			require.NoError(t, errors.Join(err, db.Close()))

			names, err := fileSystem.List("db")
			require.NoError(t, err)
			names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, fileName) })
			editFile(t, fileSystem, "db/"+slices.Min(names), edit)
			db, _, err = openDatabaseAndWAL(t, fileSystem)
			require.ErrorIs(t, err, ErrDatabaseGap)
			require.NoError(t, db.Close())
		})
	}
}
