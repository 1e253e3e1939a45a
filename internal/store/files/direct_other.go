//go:build !linux

package files

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// enableDirect always fails: only Linux has O_DIRECT.
func enableDirect(vfs.File) error {
	return errors.ErrUnsupported
}
