package sortrun

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
)

// FuzzDamagedRun overwrites part of a run. Each partition must fail as corrupt or have its own keys.
func FuzzDamagedRun(f *testing.F) {
	const keyCount = 3000
	var builder RunBuilder
	for number := range uint64(keyCount) {
		builder.GetKeys().Append(binary.BigEndian.AppendUint64(nil, number*number))
	}
	run, _ := builder.EncodeRun(nil, [][]byte{binary.BigEndian.AppendUint64(nil, 2500*2500)}, new(Merger))
	_, manifestBytes := LocateManifest(0, 2)
	intactSlices, err := DecodeManifest(run[:manifestBytes])
	require.NoError(f, err)
	f.Add(uint32(0), make([]byte, manifestEntryBytes))
	f.Add(uint32(manifestBytes), []byte{0, 0, 0, 0})
	f.Add(uint32(len(run)-1), []byte{0x55})
	f.Fuzz(func(t *testing.T, offset uint32, damage []byte) {
		damaged := slices.Clone(run)
		copy(damaged[int(offset)%len(run):], damage)
		runSlices, err := DecodeManifest(damaged[:manifestBytes])
		if err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
			return
		}
		require.Equal(t, intactSlices, runSlices)
		for _, slice := range runSlices {
			if _, digest, err := mergeAll([]io.Reader{bytes.NewReader(damaged[slice.Offset:][:slice.Length])}); err != nil {
				require.ErrorIs(t, err, block.ErrCorrupt)
			} else {
				require.Equal(t, slice.Digest, digest)
			}
		}
	})
}
