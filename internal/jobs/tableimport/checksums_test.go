package tableimport

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

// Each read returns a prefix of the surveyed bytes of its range, and all of them unless the file has changed.
func TestCheckedReadReturnsOnlySurveyedBytes(t *testing.T) {
	const sizeBytes = 7*checksumBlockBytes + 5
	random, original, path := rand.New(rand.NewPCG(1, 0)), make([]byte, sizeBytes), filepath.Join(t.TempDir(), "source")
	_, _ = rand.NewChaCha8([32]byte{}).Read(original)
	require.NoError(t, os.WriteFile(path, original, 0o600))
	source, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer source.Close()
	mapping, err := unix.Mmap(int(source.Fd()), 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()

	for round := range 300 {
		// The checksums alone must decide, so the version is listed after the change.
		listFile := func() objectFile {
			records, err := listFiles(t.Context(), concurrency.System, "worker", []*pb.ImportFile{{Url: objectstore.MakeFileURL(path)}})
			require.NoError(t, err)
			return objectFile{records[0]}
		}
		file := &checkedFile{objectFile: listFile(), extentBytes: int64(1+round%3) * checksumBlockBytes}
		for offset := int64(0); offset < sizeBytes; offset += file.extentBytes {
			checksums, err := extent{file.objectFile, offset, min(offset+file.extentBytes, sizeBytes)}.readChecksums(t.Context(), make([]byte, checksumBlockBytes))
			require.NoError(t, err)
			file.checksums = append(file.checksums, checksums[len(checksums)-1])
		}
		offset := random.Int64N(sizeBytes)
		expected := original[offset : offset+1+random.Int64N(sizeBytes-offset)]
		readRange := func() ([]byte, error) {
			body, err := file.openRange(t.Context(), offset, int64(len(expected)))
			require.NoError(t, err)
			defer body.Close()
			return io.ReadAll(body)
		}
		if round%2 == 0 {
			actual, err := readRange()
			require.NoError(t, err)
			require.Equal(t, expected, actual, "round=%d", round)
		}
		changedIndex := random.IntN(len(expected))
		mapping[offset+int64(changedIndex)]++
		file.objectFile = listFile()
		actual, err := readRange()
		require.ErrorContains(t, err, "the file has changed", "round=%d", round)
		require.LessOrEqual(t, len(actual), changedIndex, "round=%d", round)
		require.Equal(t, expected[:len(actual)], actual, "round=%d", round)
		mapping[offset+int64(changedIndex)]--
	}
}
