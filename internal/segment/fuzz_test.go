package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/block"
)

// FuzzDamagedFile overwrites and truncates a file. Every read must fail as corrupt or be right.
func FuzzDamagedFile(f *testing.F) {
	const rowCount = 600
	file, tuples := writeFile(f, rowCount, 130)
	f.Add(uint32(0), []byte{0}, uint32(0))
	f.Add(uint32(len(file)-20), make([]byte, 8), uint32(0))
	f.Add(uint32(0), []byte{}, uint32(9))
	// This header parses, and puts the intact out-of-line column in the position of the keys.
	f.Add(uint32(2), []byte{2, 0}, uint32(0))
	f.Fuzz(func(t *testing.T, offset uint32, damage []byte, missingBytes uint32) {
		damaged := slices.Clone(file)
		copy(damaged[int(offset)%len(file):], damage)
		reader, err := Open(bytes.NewReader(damaged[:len(file)-int(missingBytes)%len(file)]), int64(len(file)))
		if err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
			return
		}
		var rows block.Rows
		readCount := 0
		err = reader.ReadBlocks(0, reader.GetBlockCount(), func(_ int, encoded []byte) error {
			require.NoError(t, block.Decode(&rows, encoded))
			for row := range rows.Len() {
				require.True(t, bytes.Equal(makeKey(2*readCount), rows.Keys.At(row)) && bytes.Equal(tuples[readCount], rows.AppendTuple(nil, row)))
				readCount++
			}
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
		} else {
			require.Equal(t, rowCount, readCount)
		}
		for _, row := range []int{0, rowCount - 1} {
			if tuple, _, err := reader.Get(makeKey(2 * row)); err != nil {
				require.ErrorIs(t, err, block.ErrCorrupt)
			} else {
				require.Equal(t, tuples[row], tuple)
			}
		}
	})
}

// FuzzOpen reads arbitrary bytes as a file.
func FuzzOpen(f *testing.F) {
	file, _ := writeFile(f, 2, 130)
	f.Add(file)
	f.Add(new(Writer).Finish())
	f.Fuzz(func(_ *testing.T, file []byte) {
		if reader, err := Open(bytes.NewReader(file), int64(len(file))); err == nil {
			_, _, _ = reader.Get(makeKey(2))
			_ = reader.ReadProjectedBlocks(0, reader.GetBlockCount(), []uint32{0, 2}, func(int, []byte) error { return nil })
		}
	})
}
