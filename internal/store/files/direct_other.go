//go:build !linux

package files

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// EnableDirect always fails: only Linux has O_DIRECT.
func EnableDirect(vfs.File) error {
	return errors.ErrUnsupported
}

func mapHugePages(int) ([]byte, error) { return nil, errors.ErrUnsupported }

func readWithoutBlocking(vfs.File, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }
