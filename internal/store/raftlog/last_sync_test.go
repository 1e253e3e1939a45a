package raftlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/store/files"
)

// No sync of the database has counted the frames, as after a power loss.
func TestDamageToAnyByteOrBlockOfLastFramesLosesNoEntry(t *testing.T) {
	config := WALConfig{FS: vfs.NewMem(), Directory: "wal", DB: openTemporaryDisk(t, vfs.NewCrashableMem()).db, Random: concurrency.System}
	wal, err := OpenWAL(config)
	require.NoError(t, errors.Join(err, wal.Start()))
	var expected [][]byte
	for index, dataLength := range []int{5000, 1, 4060, 100} {
		expected = append(expected, bytes.Repeat([]byte{byte(index + 1)}, dataLength))
		wal.addEntries(testRangeID, 1, []*raftpb.Entry{{Index: new(uint64(index + 1)), Data: expected[index]}})
		_, err := wal.BeginSync().WriteAndWait()
		require.NoError(t, err)
	}
	path := wal.makePath(wal.files[0].sequence)
	var intact []byte
	editFile(t, config.FS, path, func(contents []byte) []byte {
		intact = bytes.Clone(contents) // With the race detector, a MemFS overwrites the buffer of a write.
		return contents
	})
	require.EqualValues(t, bytes.Count(intact, intact[:8]), wal.GetSyncCounts().FrameCount, "23a1ea9f counts each valid header")
	checkDamage := func(offset int, replacement []byte) {
		editFile(t, config.FS, path, func(contents []byte) []byte {
			copy(contents, intact)
			copy(contents[offset:], replacement)
			return contents
		})
		reopened, err := OpenWAL(config)
		require.NoError(t, errors.Join(err, reopened.GetDamage()), "offset=%d", offset)
		var replayed [][]byte
		require.NoError(t, reopened.Replay(func(entry WALEntry) { replayed = append(replayed, entry.Entry.Data) }))
		require.True(t, slices.EqualFunc(expected, replayed, bytes.Equal), "offset=%d, length=%d", offset, len(replacement))
		require.Equal(t, wal.GetSyncCounts(), reopened.GetSyncCounts())
	}
	for offset, value := range intact {
		checkDamage(offset, []byte{value ^ 1<<(offset%8)})
		if offset == files.AlignUp(offset) {
			checkDamage(offset, make([]byte, files.AlignUp(1)))
			checkDamage(offset, bytes.Repeat([]byte{0xa5}, files.AlignUp(1)))
		}
	}
}

func TestFlippedBitInEachCopyOfLastFrameIsDamageAndTornWriteIsNot(t *testing.T) {
	const sequence = 0x1234_5678_9abc
	random := rand.New(rand.NewPCG(1, 1))
	encodeFrame := func(sequence uint64, dataLength int, precedingFrameCount uint64) []byte {
		data := make([]byte, dataLength)
		for index := range data {
			data[index] = byte(random.Uint32())
		}
		frame := appendToFrame(nil, testRangeID, 1, []*raftpb.Entry{{Data: data}})
		copies := reserveFrameCopy(appendToFrame(frame, linkRangeID, frameCopyCount, []*raftpb.Entry{{Index: &precedingFrameCount}}))
		writeFrameCopies(copies, sequence)
		return append(copies, make([]byte, files.AlignUp(len(copies))-len(copies))...)
	}
	first := encodeFrame(sequence, 100, 0)
	for _, dataLength := range []int{1, 480, 600, 5000} {
		last, old := encodeFrame(sequence, dataLength, frameCopyCount), encodeFrame(sequence-0x7654_3210, dataLength, frameCopyCount)
		frameBytes := frameHeaderLength + len(parseFrame(last, sequence))
		for offset := range frameBytes {
			for _, otherOffset := range []int{offset, frameBytes - 1 - offset} {
				damaged := bytes.Clone(last)
				damaged[offset] ^= 1 << (offset % 8)
				damaged[len(last)/2+otherOffset] ^= 1 << (offset % 8)
				require.Error(t, findDamagedTail(slices.Concat(first, damaged), sequence), "data_length=%d offset=%d other_offset=%d", dataLength, offset, otherOffset)
			}
		}
		for attempt := range 500 {
			torn := [][]byte{bytes.Clone(old), make([]byte, len(last))}[attempt%2]
			for offset := 0; offset < len(torn); offset += sectorBytes {
				if random.IntN(4) > 0 {
					copy(torn[offset:], last[offset:][:sectorBytes])
				}
			}
			require.NoError(t, findDamagedTail(slices.Concat(first, torn), sequence), "data_length=%d attempt=%d", dataLength, attempt)
		}
	}
}

func TestDamageToAnyByteOfDatabaseLogIsReportedOrLosesNothing(t *testing.T) {
	disk, voteKey := openDiskWithEntry(t), []byte("vote")
	require.NoError(t, errors.Join(disk.db.Set(voteKey, nil, pebble.NoSync), disk.wal.SyncDatabase()))
	names, err := disk.fileSystem.List("db")
	require.NoError(t, err)
	path := "db/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
	information, err := disk.fileSystem.Stat(path)
	require.NoError(t, err)
	lossCount := 0
	for offset := range information.Size() {
		damaged := disk.copyFiles()
		editFile(t, damaged, path, func(contents []byte) []byte {
			contents[offset] ^= 1 << (offset % 8)
			return contents
		})
		db, err := pebble.Open("db", &pebble.Options{FS: damaged, Logger: silentLogger{pebble.DefaultLogger}})
		if err != nil {
			require.True(t, pebble.IsCorruptionError(err), "offset=%d: %v", offset, err)
			continue
		}
		if _, closer, err := db.Get(voteKey); err == nil {
			require.NoError(t, closer.Close())
		} else {
			lossCount++
			// The registration syncs the database, and the process may end before its replicas are marked.
			for range 3 {
				wal, err := OpenWAL(WALConfig{FS: damaged, Directory: "wal", DB: db, Random: concurrency.System})
				require.NoError(t, errors.Join(err, wal.SyncDatabase()))
				require.Error(t, wal.GetDamage(), "offset=%d", offset)
			}
		}
		require.NoError(t, db.Close())
	}
	require.NotZero(t, lossCount)
}

func TestDatabaseSyncsAfterClose(t *testing.T) {
	wal, err := OpenWAL(WALConfig{FS: vfs.Default, Directory: t.TempDir(), DB: openTemporaryDisk(t, vfs.NewCrashableMem()).db, Random: concurrency.System})
	require.NoError(t, errors.Join(err, wal.Start()))
	wal.Close()
	require.NoError(t, wal.SyncDatabase())
}
