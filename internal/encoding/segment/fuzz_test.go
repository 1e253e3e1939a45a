package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
)

// FuzzDamagedFile overwrites and truncates a file. Every read must fail as corrupt or be right.
func FuzzDamagedFile(f *testing.F) {
	const rowCount = 600
	currentFile, tuples := writeFile(f, rowCount, 130)
	files := map[bool][]byte{false: currentFile, true: readVersion2File(f, "wide")}
	for isVersion2, file := range files {
		f.Add(isVersion2, uint32(0), []byte{0}, uint32(0))
		f.Add(isVersion2, uint32(len(file)-20), make([]byte, 8), uint32(0))
		f.Add(isVersion2, uint32(0), []byte{}, uint32(9))
		// In version 2 this header parses, and puts an intact column in the position of the keys.
		f.Add(isVersion2, uint32(2), []byte{2, 0}, uint32(0))
	}
	f.Fuzz(func(t *testing.T, isVersion2 bool, offset uint32, damage []byte, missingBytes uint32) {
		file := files[isVersion2]
		damaged := slices.Clone(file)
		copy(damaged[int(offset)%len(file):], damage)
		reader, err := Open(bytes.NewReader(damaged[:len(file)-int(missingBytes)%len(file)]), int64(len(file)))
		if err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
			return
		}
		scanned, err := scanFields(reader, 0, 1, 2)
		require.True(t, slices.EqualFunc(tuples[:len(scanned)], scanned, bytes.Equal))
		if err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
		} else {
			require.Len(t, scanned, rowCount)
		}
		for _, row := range []int{0, rowCount - 1} {
			if tuple, err := getTuple(reader, makeKey(2*row)); err != nil {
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
			_, _ = getTuple(reader, makeKey(2))
			_, _ = scanFields(reader, 0, 2)
		}
	})
}
