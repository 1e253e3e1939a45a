package store

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A child process repeats the test with fatal reads, and must exit at the first damaged block.
func TestCompactionOfDamagedTableFailsWithoutExit(t *testing.T) {
	const keyCount, childVariable = 200, "STORE_TEST_FATAL_READS"
	fileSystem, logger := vfs.NewMem(), slog.New(slog.NewTextHandler(os.Stderr, nil))
	options, damage := makePebbleOptions(fileSystem, nil, logger), loadDatabaseDamage(fileSystem, "db", logger)
	options.DisableTableStats, options.DisableAutomaticCompactions = true, true
	damage.isFatal.Store(true)
	options.EventListener.DataCorruption = damage.handleCorruption
	db, err := pebble.Open("db", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	value := make([]byte, 1000)
	for index := range byte(keyCount) {
		_, _ = rand.Read(value)
		require.NoError(t, db.Set([]byte{1, index}, value, pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	scrub := databaseScrub{db, options, "db", damage}
	paths, err := scrub.listTablePaths()
	require.NoError(t, err)
	file, err := fileSystem.OpenReadWrite(paths[0], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), int64(keyCount/2*len(value)))
	require.NoError(t, errors.Join(err, file.Close(), db.Set([]byte{1, 0}, value, pebble.NoSync)))

	require.True(t, pebble.IsCorruptionError(db.Compact(t.Context(), []byte{1}, []byte{2}, false)))
	require.True(t, damage.isFound.Load())
	logger.Info("reading all keys")
	isChild, failedReadCount := os.Getenv(childVariable) != "", 0
	damage.isFatal.Store(isChild)
	for index := range byte(keyCount) {
		if _, closer, err := db.Get([]byte{1, index}); err == nil {
			require.NoError(t, closer.Close())
		} else {
			require.True(t, pebble.IsCorruptionError(err), "index=%d: %v", index, err)
			failedReadCount++
		}
	}
	if isChild {
		return
	}
	require.Positive(t, failedReadCount)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "exit status 1", "%s", output)
	require.Regexp(t, `msg="reading all keys"\n.*level=ERROR msg="pebble: .*checksum mismatch.*\n$`, string(output))

	require.NoError(t, db.Excise(t.Context(), pebble.KeyRange{Start: []byte{1, keyCount / 4}, End: []byte{2}}))
	require.NoError(t, errors.Join(db.Compact(t.Context(), []byte{1}, []byte{2}, false), scrub.verifyTables(t.Context())))
	require.False(t, damage.isFound.Load())
}
