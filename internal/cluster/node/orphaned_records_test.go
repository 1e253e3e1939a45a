package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordsOfInvisibleDirectoriesAreKept(t *testing.T) {
	if _, err := os.Stat(bootIDPath); err != nil {
		t.Skip("requires Linux")
	}
	directory := t.TempDir()
	defer func(previous string) { recordPathPrefix = previous }(recordPathPrefix)
	recordPathPrefix = filepath.Join(directory, "record-")
	directories := map[string]string{"visible": directory, "stopped": directory + "/unmounted", "running": directory + "/unmounted"}
	// startProcess counts the starts that a record has seen.
	startProcess := func(name string, expectedCount uint64) (unmap func()) {
		counters, unmap, err := MapSharedCounters(directories[name], name)
		require.NoError(t, err)
		require.Equal(t, expectedCount, counters[0].Add(1), name)
		return unmap
	}
	startProcess("stopped", 1)()
	startProcess("visible", 1)()
	unmapRunning := startProcess("running", 1)
	for index := range maxRetainedRecordCount - len(directories) {
		require.NoError(t, os.WriteFile(fmt.Sprint(recordPathPrefix, index), append(make([]byte, recordBytes), directories["stopped"]...), 0o600))
	}
	startProcess("visible", 2)()
	startProcess("stopped", 2)()

	// This record is the first beyond maxRetainedRecordCount.
	startProcess("other", 1)()
	unmapRunning()
	startProcess("running", 2)()
	startProcess("visible", 3)()
	startProcess("stopped", 1)()
}

func TestRemoveDirectoryRemovesOnlyItsRecords(t *testing.T) {
	root, previousPrefix := t.TempDir(), recordPathPrefix
	recordPathPrefix = filepath.Join(root, "record-")
	t.Cleanup(func() { recordPathPrefix = previousPrefix })
	for _, name := range []string{"cluster/store-1", "cluster/store-2", "cluster-2/store-1"} {
		_, unmap, err := MapSharedCounters(filepath.Join(root, name), name)
		require.NoError(t, err)
		unmap()
	}
	require.NoError(t, RemoveDirectory(filepath.Join(root, "cluster")))
	paths, err := filepath.Glob(recordPathPrefix + "*")
	require.NoError(t, err)
	require.Len(t, paths, 1)
}

func TestRecordDirectoryLeavesNoOutdatedSharedCounters(t *testing.T) {
	if _, err := os.Stat(bootIDPath); err != nil {
		t.Skip("requires Linux")
	}
	directory := t.TempDir()
	defer func(previous string) { recordPathPrefix = previous }(recordPathPrefix)
	recordPathPrefix = filepath.Join(directory, "record-")
	for _, recordDirectory := range []string{"", t.TempDir(), ""} {
		counters, unmap, err := MapSyncCounters(recordDirectory, directory, "store")
		require.NoError(t, err)
		require.Zero(t, counters[0].Swap(1))
		unmap()
	}
}
