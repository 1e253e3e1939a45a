package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncRecordInsideDataDirectoryIsRejected(t *testing.T) {
	dataDirectory, otherDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(dataDirectory+"/records", 0o700))
	require.NoError(t, os.Symlink(dataDirectory+"/records", otherDirectory+"/link"))
	for _, recordDirectory := range []string{dataDirectory, dataDirectory + "/records/", otherDirectory + "/link"} {
		require.ErrorContains(t, checkSyncRecordDirectory(recordDirectory, dataDirectory), "is inside --data-dir")
	}
	require.ErrorContains(t, checkSyncRecordDirectory(otherDirectory+"/absent", dataDirectory), "not a writable directory")
	require.NoError(t, checkSyncRecordDirectory(otherDirectory, dataDirectory))
	require.NoError(t, checkSyncRecordDirectory(otherDirectory, dataDirectory+"/absent"))
}
