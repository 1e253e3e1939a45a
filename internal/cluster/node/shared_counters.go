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
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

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
	mappingLockTimeout     = 5 * time.Second
	mappingLockInterval    = 10 * time.Millisecond
)

// SharedCounters is memory that outlives the process but not the machine's boot, and so is in no copy of the disk.
type SharedCounters [4]atomic.Uint64

// MapSharedCounters maps the counters with the name. It fails if they keep another mapping, whose
// process may still change them. It may also remove the counters of data directories that no longer exist.
func MapSharedCounters(dataDirectory, name string) (counters *SharedCounters, unmap func(), err error) {
	path, err := makeSharedPath(name)
	if err != nil {
		return nil, nil, err
	}
	if counters, unmap, err = mapCounters(path, dataDirectory, name); err == nil {
		faults.RemoveAtPowerLoss(path)
		removeOrphanedRecords("", maxRetainedRecordCount)
	}
	return counters, unmap, err
}

func makeSharedPath(name string) (string, error) {
	bootID, err := os.ReadFile(bootIDPath)
	return fmt.Sprintf("%s%.16x", recordPathPrefix, sha256.Sum256(append(bootID, name...))), err
}

// removeSharedCounters has the effect of a reboot on the counters with the name, unless they have a mapping.
func removeSharedCounters(name string) {
	path, err := makeSharedPath(name)
	if err != nil {
		return
	}
	if file, err := openOwnFile(path, os.O_RDONLY); err == nil {
		removeUnlessMapped(file)
		_ = file.Close()
	}
}

func removeUnlessMapped(file *os.File) {
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		_ = os.Remove(file.Name())
	}
}

// MapSyncCounters is MapSharedCounters if recordDirectory is empty. Otherwise the counters are in
// that directory, and outlive a power loss as of the last Flush.
func MapSyncCounters(recordDirectory, dataDirectory, name string) (counters *SharedCounters, unmap func(), err error) {
	if recordDirectory == "" {
		return MapSharedCounters(dataDirectory, name)
	}
	// A later start without recordDirectory would take outdated counters in shared memory for a sign of an old disk.
	removeSharedCounters(name)
	path := filepath.Join(recordDirectory, fmt.Sprintf("%.16x", sha256.Sum256([]byte(name))))
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		err = WriteFileAtomically(path, make([]byte, recordBytes))
	}
	if err != nil {
		return nil, nil, err
	}
	return mapCounters(path, dataDirectory, name)
}

// Flush makes mapped counters durable.
func (counters *SharedCounters) Flush() error {
	if err := unix.Msync(unsafe.Slice((*byte)(unsafe.Pointer(counters)), recordBytes), unix.MS_SYNC); err != nil {
		return fmt.Errorf("sync a record in --sync-record-dir: %w", err)
	}
	return nil
}

func mapCounters(path, dataDirectory, name string) (counters *SharedCounters, unmap func(), err error) {
	file, err := openOwnFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	// The mapping keeps the lock after the descriptor is closed.
	if err := waitForMappingLock(file); err != nil {
		return nil, nil, fmt.Errorf("lock %s, which another process of %q may be using: %w", path, name, err)
	}
	// The write also allocates the page, so that a full file system cannot fault the mapping.
	_, err = file.WriteAt([]byte(dataDirectory), int64(recordBytes))
	if err := errors.Join(err, file.Truncate(int64(recordBytes+len(dataDirectory)))); err != nil {
		return nil, nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, recordBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("map %s: %w", path, err)
	}
	return (*SharedCounters)(unsafe.Pointer(&memory[0])), func() { _ = syscall.Munmap(memory) }, nil
}

// waitForMappingLock retries, because the kernel may release the memory of a dead process well after its descriptors.
func waitForMappingLock(file *os.File) error {
	for deadline := time.Now().Add(mappingLockTimeout); ; time.Sleep(mappingLockInterval) {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) || time.Now().After(deadline) {
			return err
		}
	}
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
		if len(dataDirectory) > 0 && strings.HasPrefix(string(dataDirectory), pathPrefix) && errors.Is(err, fs.ErrNotExist) {
			removeUnlessMapped(file)
		}
		_ = file.Close()
	}
}
