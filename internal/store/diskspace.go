package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/store/dataservice"
	"rangefill/internal/store/files"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/replica"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Below minAvailableBytes the store refuses new writes but still resolves locks, seals and drops.
	minAvailableBytes = 64 << 20
	// Large files leave minDiscardableAvailableBytes, except as in getReserveBytes. Below exhaustedAvailableBytes
	// the store receives only the log entries that a quorum needs.
	minDiscardableAvailableBytes = 40 << 20
	exhaustedAvailableBytes      = 32 << 20
	// minReclamationAvailableBytes is below the space that log entries leave.
	minReclamationAvailableBytes = multiraft.MinAvailableBytes / 2
	// spaceCheckIntervalBytes of writes to a file separate two checks of the free space.
	spaceCheckIntervalBytes = 1 << 20
	// compactionRetryInterval is needed because Pebble repeats a failed compaction at once.
	compactionRetryInterval = time.Second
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
	// diskLimit paces the compactions. It may be nil.
	diskLimit *bulklimit.DiskLimit
	directory string
	logger    *slog.Logger
	// stopped ends the waits with their error.
	stopped             <-chan struct{}
	isFull              atomic.Bool
	hasCompactionFailed atomic.Bool
	spareLogMutex       sync.Mutex
	// lastUsage is nil until a measurement has succeeded.
	lastUsage atomic.Pointer[vfs.DiskUsage]
	// manager, once set, learns the result of every check.
	manager atomic.Pointer[replica.Manager]
	service atomic.Pointer[dataservice.Service]
}

func newDiskSpaceGuard(fileSystem vfs.FS, directory string, logger *slog.Logger, stopped <-chan struct{}) *diskSpaceGuard {
	return &diskSpaceGuard{FS: fileSystem, directory: directory, logger: logger, stopped: stopped}
}

// measureFreeSpace also updates the state of the disk.
func (guard *diskSpaceGuard) measureFreeSpace() (vfs.DiskUsage, error) {
	usage, err := guard.GetDiskUsage(guard.directory)
	if err == nil {
		guard.lastUsage.Store(&usage)
	}
	isFull := err == nil && usage.AvailBytes < minAvailableBytes
	guard.setFull(isFull)
	if manager := guard.manager.Load(); manager != nil {
		manager.SetDiskFull(isFull)
		manager.SetDiskExhausted(isFull && usage.AvailBytes < exhaustedAvailableBytes)
	}
	return usage, err
}

// checkFreeSpace updates the state of the disk, and restores the ballast and the spare logs if there is space.
func (guard *diskSpaceGuard) checkFreeSpace() {
	usage, _ := guard.measureFreeSpace()
	if usage.AvailBytes > 2*minAvailableBytes {
		guard.createReserve(guard.PathJoin(guard.directory, ballastFileName), ballastBytes)
	}
	guard.restoreSpareLogs()
}

// createReserve creates an empty file with sizeBytes of allocated space, unless path exists.
func (guard *diskSpaceGuard) createReserve(path string, sizeBytes int64) {
	if _, err := guard.Stat(path); err == nil {
		return
	}
	if file, err := guard.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		err = file.Preallocate(0, sizeBytes) // Without support for it, the store has no reserve.
		if _ = file.Close(); errors.Is(err, syscall.ENOSPC) {
			_ = guard.FS.Remove(path)
		}
	}
}

// flushIfExhausted keeps Pebble's log short. A flush needs as much space as that log before it frees it, and every deletion needs a flush.
func (guard *diskSpaceGuard) flushIfExhausted(db *pebble.DB) {
	// A flush also starts a new log, which must get a reserve.
	if usage := guard.lastUsage.Load(); usage == nil || usage.AvailBytes >= exhaustedAvailableBytes || usage.AvailBytes < logReserveBytes {
		return
	}
	if metrics := db.Metrics(); metrics.WAL.Size > spaceCheckIntervalBytes && metrics.MemTable.Count == 1 {
		_, _ = db.AsyncFlush() // Pebble logs a failure and retries.
	}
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

func (guard *diskSpaceGuard) openGuardedFile(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	file := &guardedFile{guard: guard, isLog: category == logCategory}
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
	if isCompaction := category == "pebble-compaction" || category == "pebble-blob-file-rewrite"; isCompaction || category == files.DiscardableCategory {
		return guard.createDiscardableFile(name, category, isCompaction)
	}
	if sparePath := guard.selectSpareLog(category); sparePath != "" {
		return guard.ReuseForWrite(sparePath, name, category)
	}
	return guard.openGuardedFile(category, func() (vfs.File, error) { return guard.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (guard *diskSpaceGuard) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return guard.openGuardedFile(category, func() (vfs.File, error) { return guard.FS.ReuseForWrite(oldName, newName, category) })
}

// OpenReadWrite implements vfs.FS.
func (guard *diskSpaceGuard) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return guard.openGuardedFile(category, func() (vfs.File, error) { return guard.FS.OpenReadWrite(name, category, options...) })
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
	guard          *diskSpaceGuard
	uncheckedBytes int
	isLog          bool
	// reservedBytes is the allocated space beyond the end of a log.
	writtenBytes, reservedBytes int64
}

// isSpaceCheckDue counts a write. The periodic check alone would let a fast writer use up the reserve.
func (file *guardedFile) isSpaceCheckDue(sizeBytes int) bool {
	if file.uncheckedBytes += sizeBytes; file.uncheckedBytes < spaceCheckIntervalBytes {
		return false
	}
	file.uncheckedBytes = 0
	return true
}

// Preallocate does nothing on a full disk, where each new log of Pebble would take more than memTableBytes at once.
func (file *guardedFile) Preallocate(offset, length int64) error {
	if file.guard.isFull.Load() {
		return nil
	}
	return file.File.Preallocate(offset, length)
}

// Write continues after the bytes that a failed attempt has written.
func (file *guardedFile) Write(data []byte) (writtenCount int, err error) {
	if file.isSpaceCheckDue(len(data)) {
		_, _ = file.guard.measureFreeSpace()
	}
	err = file.guard.retryUntilSpace(func() error {
		file.extendReserve(int64(len(data)))
		count, err := file.File.Write(data[writtenCount:])
		writtenCount += max(count, 0)
		return err
	})
	file.writtenBytes, file.reservedBytes = file.writtenBytes+int64(writtenCount), file.reservedBytes-int64(writtenCount)
	return writtenCount, err
}

// WriteAt implements vfs.File.
func (file *guardedFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = file.guard.retryUntilSpace(func() (err error) {
		writtenCount, err = file.File.WriteAt(data, offset)
		return err
	})
	return writtenCount, err
}

// discardableFile is the output of a compaction, a segment or a snapshot. Its writer deletes it after a failure. If it
// waited for space instead, it would hold the reserve without which the store cannot delete anything.
type discardableFile struct {
	guardedFile
	isCompaction bool
}

func (guard *diskSpaceGuard) createDiscardableFile(name string, category vfs.DiskWriteCategory, isCompaction bool) (vfs.File, error) {
	if isCompaction && guard.hasCompactionFailed.Swap(false) {
		select {
		case <-guard.stopped:
		case <-time.After(compactionRetryInterval):
		}
	}
	created, err := guard.FS.Create(name, category)
	file := &discardableFile{guardedFile{File: created, guard: guard}, isCompaction}
	if err != nil {
		return nil, file.recordFailure(err)
	}
	return file, nil
}

// recordFailure returns err, which may be nil.
func (file *discardableFile) recordFailure(err error) error {
	if err != nil && file.isCompaction {
		file.guard.hasCompactionFailed.Store(true)
	}
	return err
}

// getReserveBytes returns the free space that a write must leave.
func (file *discardableFile) getReserveBytes() uint64 {
	if service := file.guard.service.Load(); service != nil && service.IsReclaimingSpace() {
		return minReclamationAvailableBytes
	}
	if manager := file.guard.manager.Load(); manager != nil && manager.IsReceivingQuorumSnapshot() {
		return replica.MinReserveBytes
	}
	return minDiscardableAvailableBytes
}

// Write implements vfs.File.
func (file *discardableFile) Write(data []byte) (int, error) {
	if file.isSpaceCheckDue(len(data)) {
		requiredBytes := file.getReserveBytes() + uint64(len(data))
		if usage, err := file.guard.measureFreeSpace(); err == nil && usage.AvailBytes < requiredBytes {
			return 0, file.recordFailure(fmt.Errorf("available_bytes=%d (expected >= %d): %w", usage.AvailBytes, requiredBytes, syscall.ENOSPC))
		}
	}
	if file.isCompaction && file.guard.diskLimit != nil {
		file.guard.diskLimit.WaitForBufferedWrite(len(data))
	}
	count, err := file.File.Write(data)
	return count, file.recordFailure(err)
}
