package store

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestScrubRecordsDamagedTableThatNoRequestReads(t *testing.T) {
	for name, distanceFromEnd := range map[string]int64{"data block": 30_000, "footer": 6} {
		t.Run(name, func(t *testing.T) {
			fileSystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
			options := makePebbleOptions(fileSystem, nil, logger)
			options.DisableTableStats = true
			db, err := pebble.Open("db", options)
			require.NoError(t, err)
			defer func() { require.NoError(t, db.Close()) }()
			value := make([]byte, 64<<10)
			_, _ = rand.Read(value)
			require.NoError(t, errors.Join(db.Set([]byte("key"), value, pebble.Sync), db.Flush()))
			scrub := databaseScrub{db, options, "db", loadDatabaseDamage(fileSystem, "db", logger)}
			require.NoError(t, scrub.verifyTables(t.Context()))
			require.False(t, scrub.damage.isFound.Load())
			paths, err := scrub.listTablePaths()
			require.NoError(t, err)
			file, err := fileSystem.OpenReadWrite(paths[0], vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			info, err := file.Stat()
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), info.Size()-distanceFromEnd)
			require.NoError(t, errors.Join(err, file.Close(), scrub.verifyTables(t.Context())))
			require.True(t, loadDatabaseDamage(fileSystem, "db", logger).isFound.Load())

			require.NoError(t, db.Excise(t.Context(), pebble.KeyRange{Start: []byte("a"), End: []byte("z")}))
			require.NoError(t, scrub.verifyTables(t.Context()))
			require.False(t, scrub.damage.isFound.Load())
			require.False(t, loadDatabaseDamage(fileSystem, "db", logger).isFound.Load())
		})
	}
}

func TestScrubKeepsDamageThatIsReportedDuringItsPass(t *testing.T) {
	fileSystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	db, err := pebble.Open("db", makePebbleOptions(fileSystem, nil, logger))
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	require.NoError(t, errors.Join(db.Set([]byte("key"), nil, pebble.Sync), db.Flush()))
	damage := loadDatabaseDamage(fileSystem, "db", logger)
	scrubOptions := makePebbleOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
		damage.recordDamage(pebble.ErrCorruption)
		return nil
	})), nil, logger)
	require.NoError(t, databaseScrub{db, scrubOptions, "db", damage}.verifyTables(t.Context()))
	require.True(t, damage.isFound.Load())
	require.Nil(t, damage.scrubStartTime.Load())
}
