package raftlog

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/store/files"
)

// FuzzDamagedJournal overwrites part of a recycled file. A replay must return the entries of the
// frames before the damage, and neither a changed entry nor one from the file's earlier use.
func FuzzDamagedJournal(f *testing.F) {
	const staleFrameCount, frameCount = 5, 3
	fileSystem := vfs.NewMem()
	var expected []JournalEntry
	var path string
	for term, count := range []uint64{staleFrameCount, frameCount} {
		journal, err := OpenJournal(fileSystem, "journal", 1<<20, func(JournalEntry) {})
		require.NoError(f, errors.Join(err, journal.Start()))
		expected, path = nil, journal.makePath(journal.active.sequence)
		for index := range count {
			entries := makeEntries(index+1, 1, uint64(term+1))
			journal.addEntries(testRangeID, 2, entries)
			_, err = journal.Sync()
			require.NoError(f, err)
			expected = append(expected, JournalEntry{testRangeID, 2, entries[0]})
		}
		journal.Close()
	}
	file, err := fileSystem.Open(path)
	require.NoError(f, err)
	intact, err := io.ReadAll(file)
	require.NoError(f, errors.Join(err, file.Close()))
	frameBytes := files.AlignUp(1)
	require.Len(f, intact, staleFrameCount*frameBytes)

	f.Add(uint32(0), []byte{})
	f.Add(uint32(frameBytes+8), []byte{0xff})
	f.Add(uint32(frameBytes+frameHeaderLength+5), []byte{0xff})
	// A torn write has replaced only the sequence number of a stale frame.
	f.Add(uint32(frameCount*frameBytes), intact[:8])
	f.Fuzz(func(t *testing.T, offset uint32, damage []byte) {
		damaged, damagedSystem := slices.Clone(intact), vfs.NewMem()
		offset %= uint32(len(intact))
		copy(damaged[offset:], damage)
		require.NoError(t, damagedSystem.MkdirAll("journal", 0o700))
		file, err := damagedSystem.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(damaged)
		require.NoError(t, errors.Join(err, file.Close()))
		replayed := []JournalEntry{}
		_, err = OpenJournal(damagedSystem, "journal", 1<<20, func(entry JournalEntry) { replayed = append(replayed, entry) })
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(replayed), min(int(offset)/frameBytes, frameCount))
		require.Equal(t, expected[:min(len(replayed), frameCount)], replayed)
	})
}

// FuzzDecodeEntries bypasses the checksum.
func FuzzDecodeEntries(f *testing.F) {
	var seed Journal
	seed.addEntries(testRangeID, 2, makeEntries(126, 3, 7))
	f.Add(seed.pendingFrame[frameHeaderLength:])
	f.Fuzz(func(t *testing.T, body []byte) {
		dataBytes := 0
		_ = decodeEntries(body, func(entry JournalEntry) { dataBytes += len(entry.Entry.Data) })
		require.LessOrEqual(t, dataBytes, len(body))
	})
}
