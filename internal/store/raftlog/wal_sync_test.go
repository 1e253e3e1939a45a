package raftlog

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/poller"
)

// failingWriter writes, but reports a failure.
type failingWriter struct{ DurableWriter }

func (writer failingWriter) StartDurableWrite(descriptor uintptr, data []byte, offset, paddedLength int, finish func(bool)) bool {
	return writer.DurableWriter.StartDurableWrite(descriptor, data[:len(data)/2], offset, paddedLength, func(bool) { finish(false) })
}

func TestAsynchronousAndBlockingSyncsAlternateWithoutLoss(t *testing.T) {
	t.Run("short file", func(t *testing.T) { checkAlternatingSyncs(t, 40) })
	t.Run("zero-filled file", func(t *testing.T) { checkAlternatingSyncs(t, zeroFillStartBytes/testFrameBytes+20) })
}

func checkAlternatingSyncs(t *testing.T, frameCount uint64) {
	writer, err := poller.New(func() {})
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer writer.Close()
	config := WALConfig{FS: vfs.Default, Directory: t.TempDir(), DB: openTemporaryDisk(t, vfs.NewCrashableMem()).db, Random: rand.NewPCG(1, 1)}
	config.MaxFileBytes = 2 * zeroFillStartBytes
	var expectedIndexes []uint64
	asynchronousCount := 0
	// The first round allocates the file. Each later one overwrites it, and extends it.
	for round := range uint64(4) {
		wal, err := OpenWAL(config)
		require.NoError(t, err)
		require.NoError(t, wal.GetDamage())
		var indexes []uint64
		require.NoError(t, wal.Replay(func(entry WALEntry) { indexes = append(indexes, entry.Entry.GetIndex()) }))
		require.Equal(t, expectedIndexes, indexes)
		require.NoError(t, wal.Start())
		expectedIndexes = nil
		for position := range frameCount + 5*round {
			index := 1000*round + position
			wal.addEntries(1, 1, makeEntries(index, 1, 1))
			pending, results := wal.BeginSync(), make(chan bool, 1)
			chosen := []DurableWriter{writer, writer, nil, writer, failingWriter{writer}}[position%5]
			if chosen != nil && pending.StartWrite(chosen, func(isDurable bool) { results <- isDurable }) && <-results {
				asynchronousCount++
			} else {
				_, err := pending.WriteAndWait()
				require.NoError(t, err)
			}
			expectedIndexes = append(expectedIndexes, index)
		}
		if active := wal.files[0]; active.isDirect {
			information, err := active.Stat()
			require.NoError(t, err)
			require.Equal(t, active.writtenBytes > zeroFillStartBytes, information.Size() >= int64(config.MaxFileBytes))
		}
		wal.Close()
	}
	if asynchronousCount == 0 {
		t.Skip("direct or asynchronous I/O is unavailable")
	}
}
