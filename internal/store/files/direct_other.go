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
