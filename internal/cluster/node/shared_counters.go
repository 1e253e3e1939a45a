package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"rangefill/internal/platform/faults"
)

// Only tests change recordPathPrefix.
var recordPathPrefix = "/dev/shm/rangefill-sync-"

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// A record's file holds the counters, and then the path of the node's data directory.
	recordBytes  = int(unsafe.Sizeof(SharedCounters{}))
	maxPathBytes = 4096
	// A data directory may only be unmounted or in another container, so none of this many records is removed.
	maxRetainedRecordCount = 1024
)

// SharedCounters is memory that outlives the process but not the machine's boot, and so is in no copy of the disk.
type SharedCounters [4]atomic.Uint64

// MapSharedCounters maps the counters with the name. It fails while they have another mapping, whose
// process may still change them. It may also remove the counters of data directories that no longer exist.
func MapSharedCounters(dataDirectory, name string) (counters *SharedCounters, unmap func(), err error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, nil, err
	}
	path := fmt.Sprintf("%s%.16x", recordPathPrefix, sha256.Sum256(append(bootID, name...)))
	file, err := openOwnFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	// The mapping keeps the lock after the descriptor is closed.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, nil, fmt.Errorf("lock %s, which another process of %q may be using: %w", path, name, err)
	}
	faults.RemoveAtPowerLoss(path)
	// The write also allocates the page, so that a full file system cannot fault the mapping.
	_, err = file.WriteAt([]byte(dataDirectory), int64(recordBytes))
	if err := errors.Join(err, file.Truncate(int64(recordBytes+len(dataDirectory)))); err != nil {
		return nil, nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, recordBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("map %s: %w", path, err)
	}
	removeOrphanedRecords("", maxRetainedRecordCount)
	return (*SharedCounters)(unsafe.Pointer(&memory[0])), func() { _ = syscall.Munmap(memory) }, nil
}

// openOwnFile refuses what another user has put into the shared directory.
func openOwnFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	var status syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &status); err != nil || int(status.Uid) != os.Geteuid() || status.Nlink != 1 {
		return nil, errors.Join(fmt.Errorf("%s has uid=%d and link_count=%d (expected %d and 1)", path, status.Uid, status.Nlink, os.Geteuid()), err, file.Close())
	}
	return file, nil
}

// RemoveDirectory removes directory, an absolute path, and the SharedCounters of the data directories in it.
func RemoveDirectory(directory string) error {
	defer removeOrphanedRecords(directory+string(filepath.Separator), 0)
	return os.RemoveAll(directory)
}

// removeOrphanedRecords considers the data directories that start with pathPrefix, if there are over retainedCount records.
func removeOrphanedRecords(pathPrefix string, retainedCount int) {
	paths, _ := filepath.Glob(recordPathPrefix + "*")
	if len(paths) <= retainedCount {
		return
	}
	for _, path := range paths {
		file, err := openOwnFile(path, os.O_RDONLY)
		if err != nil {
			continue
		}
		dataDirectory, _ := io.ReadAll(io.NewSectionReader(file, int64(recordBytes), maxPathBytes))
		_, err = os.Stat(string(dataDirectory))
		isOrphaned := len(dataDirectory) > 0 && strings.HasPrefix(string(dataDirectory), pathPrefix) && errors.Is(err, fs.ErrNotExist)
		if isOrphaned && syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
			_ = os.Remove(path)
		}
		_ = file.Close()
	}
}
