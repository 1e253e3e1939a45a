//go:build !linux || !(amd64 || arm64)

package disklock

import (
	"errors"
	"time"
)

// Open always fails.
func Open(string) (*Lock, error) { return nil, errors.ErrUnsupported }

// Acquire always fails.
func (*Lock) Acquire(time.Duration) bool { return false }

// Release does nothing.
func (*Lock) Release() {}
