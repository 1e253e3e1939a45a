package store

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Below minAvailableBytes the store refuses new writes but still resolves locks, seals and drops.
	minAvailableBytes = 64 << 20
	// The ballast is deleted when a write fails for lack of space, so that those can finish.
	ballastBytes       = 16 << 20
	ballastFileName    = "ballast"
	spaceRetryInterval = 100 * time.Millisecond
)

// diskSpaceGuard is Pebble's file system. Pebble ends the process when it cannot write its log or
// manifest, and would again at every restart, so the guard makes such a write wait for space.
// Replication sees a stalled disk. A failed sync is never retried, because its pages may be gone.
type diskSpaceGuard struct {
	vfs.FS
	directory string
	logger    *slog.Logger
	// stopped ends the waits with their error.
	stopped <-chan struct{}
	isFull  atomic.Bool
}

func newDiskSpaceGuard(fileSystem vfs.FS, directory string, logger *slog.Logger, stopped <-chan struct{}) *diskSpaceGuard {
	return &diskSpaceGuard{FS: fileSystem, directory: directory, logger: logger, stopped: stopped}
}

// checkFreeSpace reports whether the disk is full, and restores the ballast if there is ample space.
func (guard *diskSpaceGuard) checkFreeSpace() (isFull bool) {
	usage, err := guard.GetDiskUsage(guard.directory)
	isFull = err == nil && usage.AvailBytes < minAvailableBytes
	guard.setFull(isFull)
	path := guard.PathJoin(guard.directory, ballastFileName)
	if _, err := guard.Stat(path); err != nil && usage.AvailBytes > 4*minAvailableBytes {
		if file, err := guard.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Preallocate(0, ballastBytes) // Without support for it, the store has no ballast.
			_ = file.Close()
		}
	}
	return isFull
}

func (guard *diskSpaceGuard) setFull(isFull bool) {
	if wasFull := guard.isFull.Swap(isFull); isFull && !wasFull {
		guard.logger.Warn("the disk is full; writes are refused until space is freed", slog.String("directory", guard.directory))
	} else if wasFull && !isFull {
		guard.logger.Info("the disk has space again")
	}
}

func (guard *diskSpaceGuard) retryUntilSpace(operation func() error) error {
	for {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		guard.setFull(true)
		if guard.Remove(guard.PathJoin(guard.directory, ballastFileName)) == nil {
			continue
		}
		select {
		case <-guard.stopped:
			return err
		case <-time.After(spaceRetryInterval):
		}
	}
}

func (guard *diskSpaceGuard) openGuardedFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &guardedFile{guard: guard}
	err := guard.retryUntilSpace(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Create implements vfs.FS.
func (guard *diskSpaceGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return guard.openGuardedFile(func() (vfs.File, error) { return guard.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (guard *diskSpaceGuard) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return guard.openGuardedFile(func() (vfs.File, error) { return guard.FS.ReuseForWrite(oldName, newName, category) })
}

// Link implements vfs.FS.
func (guard *diskSpaceGuard) Link(oldName, newName string) error {
	return guard.retryUntilSpace(func() error { return guard.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (guard *diskSpaceGuard) Rename(oldName, newName string) error {
	return guard.retryUntilSpace(func() error { return guard.FS.Rename(oldName, newName) })
}

// Unwrap implements vfs.FS.
func (guard *diskSpaceGuard) Unwrap() vfs.FS { return guard.FS }

type guardedFile struct {
	vfs.File
	guard *diskSpaceGuard
}

// Write continues after the bytes that a failed attempt has written.
func (file *guardedFile) Write(data []byte) (writtenCount int, err error) {
	err = file.guard.retryUntilSpace(func() error {
		count, err := file.File.Write(data[writtenCount:])
		writtenCount += max(count, 0)
		return err
	})
	return writtenCount, err
}
