//go:build amd64 || arm64

package disklock

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	writebackRequestBytes = 512 << 10
	// The holder of the lock may be paused.
	writebackLockTimeout = 100 * time.Millisecond
)

// WriteBack writes the dirty pages of the file's first sizeBytes in requests that each hold the lock of its device, so that
// a store's log waits for at most one. It does nothing unless a store has opened that lock. The caller must still sync the file.
func WriteBack(file *os.File, sizeBytes int64) error {
	lock, _ := openDeviceLock(file.Name(), 0)
	if lock == nil {
		return nil
	}
	return lock.runRequests(sizeBytes, func(offset int64) error {
		// The kernel reports a failed write only once, so the caller's sync would succeed after it.
		err := unix.SyncFileRange(int(file.Fd()), offset, writebackRequestBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		if err == nil || errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		return &os.PathError{Op: "sync_file_range", Path: file.Name(), Err: err}
	})
}

// runRequests skips the remaining requests after a timeout of the lock.
func (lock *Lock) runRequests(sizeBytes int64, runRequest func(offset int64) error) (err error) {
	for offset := int64(0); offset < sizeBytes && err == nil && lock.Acquire(writebackLockTimeout); offset += writebackRequestBytes {
		err = runRequest(offset)
		lock.Release()
	}
	return err
}
