package raftlog

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyFullDiskTrimsRecycledFile(t *testing.T) {
	const maxFileBytes, entryCount = 64 << 10, 10_000
	for _, isDiskFull := range []bool{false, true} {
		config := WALConfig{FS: vfs.Default, Directory: t.TempDir(), DB: openTemporaryDisk(t, vfs.NewCrashableMem()).db, Random: rand.NewPCG(1, 1)}
		config.MaxFileBytes, config.IsDiskFull = maxFileBytes, func() bool { return isDiskFull }
		wal, err := OpenWAL(config)
		require.NoError(t, err)
		require.NoError(t, wal.Start())
		// Each frame exceeds maxFileBytes, so each later sync retires a file, and the last ones overwrite a trimmed file.
		const frameCount = 4
		for frameIndex := range uint64(frameCount) {
			for index := range uint64(entryCount) {
				wal.addEntries(1, 1, makeEntries(frameIndex*entryCount+index, 1, 1))
			}
			hasRetiredFile, err := wal.BeginSync().WriteAndWait()
			require.NoError(t, err)
			if require.Equal(t, frameIndex > 0, hasRetiredFile); hasRetiredFile {
				require.NoError(t, wal.RecycleFile())
				information, err := os.Stat(wal.makePath(wal.spare.sequence))
				require.NoError(t, err)
				require.Equal(t, isDiskFull, information.Size() == maxFileBytes, "size_bytes=%d", information.Size())
				require.LessOrEqual(t, int64(wal.spare.overwritableBytes), information.Size())
			}
		}
		wal.Close()
		wal, err = OpenWAL(config)
		require.NoError(t, err)
		require.NoError(t, wal.GetDamage())
		nextIndex := uint64((frameCount - 1) * entryCount)
		require.NoError(t, wal.Replay(func(entry WALEntry) {
			require.Equal(t, nextIndex, entry.Entry.GetIndex())
			nextIndex++
		}))
		require.EqualValues(t, frameCount*entryCount, nextIndex)
	}
}
