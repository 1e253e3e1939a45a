package member

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// A private progress record stands for a power loss.
func TestConfirmedDiskWithDamageToAnyByteOfLogLosesNothingOrHasNoProof(t *testing.T) {
	member, err := New(Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), IsDiskConfirmed: true, Credentials: createCredentials(t)})
	require.NoError(t, err)
	require.NoError(t, member.identity.updateIdentity(func(next *identity) { next.IsInitialized, next.Sequence = true, 1 }))
	require.NoError(t, member.identity.markAsOriginal())
	directory := datadir.ToWALDir(member.getEtcdDirectory())
	require.NoError(t, os.MkdirAll(filepath.Dir(directory), 0o700))
	log, err := wal.Create(zap.NewNop(), directory, []byte("metadata"))
	require.NoError(t, err)
	const term, lastIndex = uint64(2), uint64(3)
	for index, dataLength := range []int{10, 1100, 10} {
		entry := &raftpb.Entry{Term: new(term), Index: new(uint64(index + 1)), Data: bytes.Repeat([]byte{7}, dataLength)}
		require.NoError(t, log.Save(&raftpb.HardState{Term: new(term), Vote: new(uint64(0x9e37_79b9_7f4a_7c15)), Commit: new(uint64(index))}, []*raftpb.Entry{entry}))
	}
	require.NoError(t, log.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
	require.NoError(t, errors.Join(err, os.Truncate(paths[0], 8192)))
	intact, err := os.ReadFile(paths[0])
	require.NoError(t, err)

	isProvedWith := func(offset int, replacement []byte) bool {
		damaged := bytes.Clone(intact)
		copy(damaged[offset:], replacement)
		require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
		local, err := member.loadLocalState(newPrivateProgressRecord())
		require.NoError(t, err)
		require.True(t, !local.IsProvedCurrent || local.LogEnd == logPosition{Term: term, Index: lastIndex}, "offset=%d log_end=%v", offset, local.LogEnd)
		return local.IsProvedCurrent
	}
	require.True(t, isProvedWith(0, nil))
	require.False(t, isProvedWith(512, make([]byte, 512)))
	for offset, value := range bytes.TrimRight(intact, "\x00") {
		// The entries' data is uniform, so one bit of each of those bytes suffices.
		for bitIndex := 0; bitIndex < 8 && (bitIndex == 0 || value != 7); bitIndex++ {
			isProvedWith(offset, []byte{value ^ 1<<bitIndex})
		}
	}
}

func TestTornLastRecordIsNotDamageAtAnyAlignment(t *testing.T) {
	const sectorBytes, fileBytes = 512, 4096
	for firstDataLength := 1; firstDataLength <= sectorBytes; firstDataLength += 8 {
		var buffer []byte
		directory := filepath.Join(t.TempDir(), "wal")
		log, err := wal.Create(zap.NewNop(), directory, nil)
		require.NoError(t, err)
		paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
		require.NoError(t, err)
		var endOffsets []int
		for index, dataLength := range []int{firstDataLength, 1600} {
			entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(index + 1)), Data: bytes.Repeat([]byte{7}, dataLength)}
			require.NoError(t, errors.Join(log.Save(&raftpb.HardState{}, []*raftpb.Entry{entry}), os.Truncate(paths[0], fileBytes)))
			buffer, err = os.ReadFile(paths[0])
			require.NoError(t, err)
			endOffsets = append(endOffsets, len(bytes.TrimRight(buffer, "\x00")))
		}
		require.NoError(t, log.Close())
		checkZeroedLog := func(start, end int) error {
			changed := bytes.Clone(buffer)
			clear(changed[start:end])
			require.NoError(t, os.WriteFile(paths[0], changed, 0o600))
			return checkLogTail(directory)
		}
		for start := (endOffsets[0]/sectorBytes + 1) * sectorBytes; start < endOffsets[1]; start += sectorBytes {
			require.NoError(t, checkZeroedLog(start, fileBytes), "first_data_length=%d start=%d", firstDataLength, start)
			require.NoError(t, os.WriteFile(paths[0], buffer[:start], 0o600))
			require.NoError(t, checkLogTail(directory), "first_data_length=%d file_bytes=%d", firstDataLength, start)
		}
		require.Error(t, checkZeroedLog(endOffsets[1]-100, endOffsets[1]-99), "first_data_length=%d", firstDataLength)
	}
}

func TestLogThatEndsInsideRecordAndSectorIsDamaged(t *testing.T) {
	const sectorBytes = 512
	directory := filepath.Join(t.TempDir(), "wal")
	log, err := wal.Create(zap.NewNop(), directory, nil)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
	require.NoError(t, errors.Join(err, os.Truncate(paths[0], 4096)))
	empty, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(1)), Data: bytes.Repeat([]byte{7}, 1600)}
	require.NoError(t, errors.Join(log.Save(&raftpb.HardState{}, []*raftpb.Entry{entry}), log.Close()))
	intact, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	// Records are aligned to 8 bytes.
	for length := (len(bytes.TrimRight(empty, "\x00"))+7)/8*8 + 9; length < len(bytes.TrimRight(intact, "\x00")); length++ {
		require.NoError(t, os.WriteFile(paths[0], intact[:length], 0o600))
		require.Equal(t, length%sectorBytes == 0, checkLogTail(directory) == nil, "length=%d", length)
	}
}
