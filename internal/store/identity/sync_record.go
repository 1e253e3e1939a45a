package identity

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"rangefill/internal/platform/faults"
	"rangefill/internal/store/raftlog"
)

const (
	recordPathPrefix = "/dev/shm/rangefill-sync-"
	bootIDPath       = "/proc/sys/kernel/random/boot_id"
	// A record's file holds the record, and then the path of the store's data directory.
	recordBytes  = int(unsafe.Sizeof(SyncRecord{}))
	maxPathBytes = 4096
)

// SyncRecord counts the syncs of a store's latest process, in memory that outlives the process but
// not the machine's boot, and so is in no copy of the disk. A count is raised before any vote or
// acknowledgement that depends on its sync is sent.
type SyncRecord struct {
	processID, frameCount, databaseSyncCount atomic.Uint64
	// previousProcessID is 0 once the disk names processID.
	previousProcessID atomic.Uint64
}

func (record *SyncRecord) load() (processID uint64, counts raftlog.SyncCounts) {
	return record.processID.Load(), raftlog.SyncCounts{FrameCount: record.frameCount.Load(), DatabaseSyncCount: record.databaseSyncCount.Load()}
}

func (record *SyncRecord) setCounts(counts raftlog.SyncCounts) {
	record.frameCount.Store(counts.FrameCount)
	record.databaseSyncCount.Store(counts.DatabaseSyncCount)
}

func (record *SyncRecord) matchesProcess(processID uint64) bool {
	return processID != 0 && (record.processID.Load() == processID || record.previousProcessID.Load() == processID)
}

// assignTo lowers the counts only after a start without proof, when meta already rejects the old names.
func (record *SyncRecord) assignTo(processID, previousProcessID uint64, counts raftlog.SyncCounts) {
	record.setCounts(counts)
	record.previousProcessID.Store(previousProcessID)
	record.processID.Store(processID)
}

// MapSyncRecord maps a store's record from shared memory for the life of the process. It fails while the
// record has another mapping, whose process may still raise the counts. It also removes the records of
// data directories that no longer exist.
func MapSyncRecord(dataDirectory, clusterID string, storeID uint64) (*SyncRecord, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	path := fmt.Sprintf("%s%.16x", recordPathPrefix, sha256.Sum256(fmt.Appendf(bootID, "%s %d", clusterID, storeID)))
	file, err := openOwnFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The mapping keeps the lock after the descriptor is closed.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, fmt.Errorf("lock %s, which another process of store_id=%d may be using: %w", path, storeID, err)
	}
	faults.RemoveAtPowerLoss(path)
	// The write also allocates the page, so that a full file system cannot fault the mapping.
	_, err = file.WriteAt([]byte(dataDirectory), int64(recordBytes))
	if err := errors.Join(err, file.Truncate(int64(recordBytes+len(dataDirectory)))); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, recordBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	removeOrphanedRecords()
	return (*SyncRecord)(unsafe.Pointer(&memory[0])), nil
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

func removeOrphanedRecords() {
	paths, _ := filepath.Glob(recordPathPrefix + "*")
	for _, path := range paths {
		file, err := openOwnFile(path, os.O_RDONLY)
		if err != nil {
			continue
		}
		dataDirectory, _ := io.ReadAll(io.NewSectionReader(file, int64(recordBytes), maxPathBytes))
		_ = file.Close()
		if _, err := os.Stat(string(dataDirectory)); len(dataDirectory) > 0 && errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}
