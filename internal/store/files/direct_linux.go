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
