package raftlog

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func (disk *testDisk) appendFrames(t *testing.T, frameCount int) {
	for range frameCount {
		disk.appendDurably(t, makeEntries(disk.log.Record.LastIndex+1, 1, 1))
	}
}

// openDiskWithEntry returns a disk whose further appends go to the WAL.
func openDiskWithEntry(t *testing.T) *testDisk {
	disk := openTemporaryDisk(t, vfs.NewCrashableMem())
	disk.appendFrames(t, 1)
	return disk
}

func openTemporaryDisk(t *testing.T, fileSystem *vfs.MemFS) *testDisk {
	disk := openDisk(t, fileSystem)
	t.Cleanup(func() { require.NoError(t, disk.db.Close()) })
	return disk
}

func (disk *testDisk) copyFiles() *vfs.MemFS {
	return disk.fileSystem.CrashClone(vfs.CrashCloneCfg{})
}

func editFile(t *testing.T, fileSystem vfs.FS, path string, edit func([]byte) []byte) {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close(), fileSystem.Remove(path)))
	if contents = edit(contents); contents == nil {
		return
	}
	file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(contents)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestDamageIsReported(t *testing.T) {
	const frameBytes = testFrameBytes
	// flipBit damages both copies.
	flipBit := func(offset int) func([]byte) []byte {
		return func(contents []byte) []byte {
			contents[offset] ^= 1
			contents[offset+frameBytes/2] ^= 1
			return contents
		}
	}
	truncateFile := func(contents []byte) []byte { return contents[:frameBytes] }
	for name, test := range map[string]struct {
		edit              func([]byte) []byte
		isDatabaseSynced  bool
		expectedDamage    string
		expectedLastIndex uint64
	}{
		"entry before a valid frame":           {flipBit(frameBytes + frameHeaderLength), false, "frame_count=2 (expected 4)", 2},
		"sequence number before a valid frame": {flipBit(7), false, "frame_count=0 (expected 2)", 1},
		"length before a valid frame":          {flipBit(frameBytes + 8), false, "frame_count=2 (expected 4)", 2},
		"last frame":                           {flipBit(2*frameBytes + frameHeaderLength), true, "frame_count=4 (expected at least 6)", 3},
		"truncated file":                       {truncateFile, true, "frame_count=2 (expected at least 6)", 2},
		"missing file":                         {func([]byte) []byte { return nil }, true, "is missing", 1},
		"unrecorded last frame":                {flipBit(2*frameBytes + frameHeaderLength), false, "the last frame has no valid copy", 3},
		"unrecorded truncation in a frame":     {func(contents []byte) []byte { return contents[:frameBytes+frameHeaderLength+1] }, false, "is truncated", 2},
		"unrecorded truncation in padding":     {func(contents []byte) []byte { return contents[:frameBytes-1] }, false, "is truncated", 2},
		// The disk alone cannot tell this from a power loss before the write.
		"unrecorded truncated file": {truncateFile, false, "", 2},
	} {
		t.Run(name, func(t *testing.T) {
			disk := openDiskWithEntry(t)
			disk.appendFrames(t, testFileFrameCount)
			if test.isDatabaseSynced {
				require.NoError(t, disk.wal.SyncDatabase())
			}
			damaged := disk.copyFiles()
			editFile(t, damaged, disk.wal.makePath(disk.wal.files[0].sequence), test.edit)
			restarted := openTemporaryDisk(t, damaged)
			if test.expectedDamage == "" {
				require.NoError(t, restarted.wal.GetDamage())
			} else {
				require.ErrorContains(t, restarted.wal.GetDamage(), test.expectedDamage)
			}
			require.Less(t, restarted.initialCounts.FrameCount, disk.wal.GetSyncCounts().FrameCount)
			require.Equal(t, test.expectedLastIndex, restarted.log.Record.LastIndex)
			require.NoError(t, openTemporaryDisk(t, restarted.copyFiles()).wal.GetDamage(), "after the next restart")
		})
	}
}

func TestDamageAtEndOfRetiredFileIsReported(t *testing.T) {
	disk := openDiskWithEntry(t)
	disk.appendFrames(t, testFileFrameCount)
	disk.wal.addEntries(testRangeID, 0, makeEntries(disk.log.Record.LastIndex+1, 1, 1))
	hasRetiredFile, err := disk.wal.BeginSync().WriteAndWait()
	require.True(t, hasRetiredFile && err == nil, "err=%v", err)
	damaged := disk.copyFiles()
	editFile(t, damaged, disk.wal.makePath(disk.wal.files[0].sequence), func(contents []byte) []byte { return contents[:len(contents)-testFrameBytes] })
	require.ErrorContains(t, openTemporaryDisk(t, damaged).wal.GetDamage(), "frame_count=4 (expected 6)")
}

// A file-by-file copy pairs the database of one moment with the WAL of another.
func TestFilesOfDifferentMomentsLoseNoEntryWithoutReport(t *testing.T) {
	disk := openDiskWithEntry(t)
	var copies []*vfs.MemFS
	for range 3 * testFileFrameCount {
		disk.appendFrames(t, 1)
		require.NoError(t, disk.wal.SyncDatabase())
		copies = append(copies, disk.copyFiles())
	}
	for databaseIndex, databaseCopy := range copies {
		for walIndex, walCopy := range copies {
			mixed := vfs.NewCrashableMem()
			_, databaseErr := vfs.Clone(databaseCopy, mixed, "db", "db")
			_, walErr := vfs.Clone(walCopy, mixed, "wal", "wal")
			require.NoError(t, errors.Join(databaseErr, walErr))
			restarted := openTemporaryDisk(t, mixed)
			hasLostEntry := restarted.log.Record.LastIndex < uint64(databaseIndex)+2
			require.True(t, !hasLostEntry || restarted.wal.GetDamage() != nil, "database_index=%d, wal_index=%d", databaseIndex, walIndex)
			require.True(t, databaseIndex != walIndex || restarted.wal.GetDamage() == nil, "index=%d", walIndex)
		}
	}
}

func TestPowerLossAtAnyFileOperationIsNotDamage(t *testing.T) {
	disk, random := openDiskWithEntry(t), rand.New(rand.NewPCG(1, 1))
	syncedIndex := disk.log.Record.LastIndex
	disk.wal.config.FS = errorfs.Wrap(disk.fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
		restarted := openTemporaryDisk(t, disk.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		require.NoError(t, restarted.wal.GetDamage())
		require.GreaterOrEqual(t, restarted.log.Record.LastIndex, syncedIndex)
		return nil
	}))
	for range 2 {
		disk.saveLog(t)
		disk.wal.Close()
		var err error
		disk.wal, err = OpenWAL(disk.wal.config)
		require.NoError(t, errors.Join(err, disk.wal.Start()))
		for range 3 * testFileFrameCount {
			disk.appendFrames(t, 1)
			syncedIndex++
		}
	}
}
