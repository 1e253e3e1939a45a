package importer

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Only the first write to a page of a shared mapping updates the file's times.
func TestUploadDetectsChangeThroughMapping(t *testing.T) {
	for _, isChanged := range []bool{false, true} {
		file, err := os.OpenFile(writeFiles(t, "1,a\n2,a\n")[0], os.O_RDWR, 0)
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		copy(mapping, "1,b\n2,b\n")
		err = readOneVersion(file, func(source io.Reader) error {
			_, err := io.CopyN(io.Discard, source, 4)
			require.NoError(t, err)
			if isChanged {
				copy(mapping, "1,c\n2,c\n")
			}
			_, err = io.Copy(io.Discard, source)
			return err
		})
		if isChanged {
			require.ErrorContains(t, err, "has changed during its upload")
		} else {
			require.NoError(t, err)
		}
		require.NoError(t, unix.Munmap(mapping))
		require.NoError(t, file.Close())
	}
}
