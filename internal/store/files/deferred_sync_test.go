package files

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

func TestDeferredRunsAreBoundedInBytesAndTime(t *testing.T) {
	const sizeBytes = 2*writeBufferBytes + 5
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, fileSystem, "")
	writeDeferred := func(jobID uint64, name string) {
		reference, data := makeFile(name, sizeBytes)
		writer, err := store.Create(jobID, reference)
		require.NoError(t, err)
		defer writer.Close()
		writer.DeferSync(sizeBytes)
		require.NoError(t, errors.Join(writer.Append(data), writer.Commit()))
	}
	survivesPowerLoss := func(jobID uint64, name string) bool {
		info, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat(store.makePath(store.entries[ID{jobID, name}].formatFileName()))
		return err == nil && info.Size() == sizeBytes
	}
	syncAfter := func(delay time.Duration) {
		require.NoError(t, store.SyncOldRuns(concurrency.GetMonotonicTime(concurrency.System).Add(delay)))
	}
	writeDeferred(0, "segment")
	writeDeferred(testJobID, "deferred")
	writeDeferred(testJobID, "above-limit")
	syncAfter(-time.Hour)
	require.True(t, survivesPowerLoss(0, "segment"))
	require.False(t, survivesPowerLoss(testJobID, "deferred"))
	require.True(t, survivesPowerLoss(testJobID, "above-limit"))
	syncAfter(runSyncDelay)
	require.True(t, survivesPowerLoss(testJobID, "deferred"))

	writeDeferred(testJobID, "deleted")
	require.EqualValues(t, sizeBytes, store.deferredBytes)
	require.NoError(t, store.DeleteRuns(testJobID, nil))
	syncAfter(-time.Hour)
	require.Zero(t, store.deferredBytes)
}
