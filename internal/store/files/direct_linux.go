package files

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EnableDirect makes the file's I/O bypass the page cache. It fails if the file system cannot.
func EnableDirect(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err
}

// mapHugePages returns memory outside the Go heap that takes huge pages where the kernel has them.
func mapHugePages(sizeBytes int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		// Small pages are only slower.
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	}
	return memory, err
}

// readWithoutBlocking returns only bytes of the page cache, or EAGAIN. Not every file system supports it.
func readWithoutBlocking(file vfs.File, destination []byte, offset int64) (int, error) {
	if file.Fd() == vfs.InvalidFd {
		return 0, errors.ErrUnsupported
	}
	return unix.Preadv2(int(file.Fd()), [][]byte{destination}, offset, unix.RWF_NOWAIT)
}
