//go:build faultinject

package faults

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// fileExtent is shared by all names and handles of one file.
type fileExtent struct {
	writtenBytes atomic.Int64
	syncedBytes  atomic.Int64
}

// directoryChange is a directory entry that is not yet durable.
type directoryChange struct {
	path string
	// previousPath is set for a rename.
	previousPath string
}

// unsyncedWrites records what a power loss discards: the bytes of a file past its last sync, and
// the entries added to a directory since its last sync. Changes to one directory persist in order,
// as under a journaling file system; removals persist at once, and so do the changes before them.
type unsyncedWrites struct {
	// powerMutex is held for reading by every change to the disk.
	powerMutex sync.RWMutex

	mutex   sync.Mutex
	extents map[string]*fileExtent
	changes []directoryChange
}

var unsynced = unsyncedWrites{extents: map[string]*fileExtent{}}

func (writes *unsyncedWrites) getExtent(path string) *fileExtent {
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	if extent := writes.extents[filepath.Clean(path)]; extent != nil {
		return extent
	}
	return new(fileExtent)
}

func (writes *unsyncedWrites) addEntry(change directoryChange, extent *fileExtent) {
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	delete(writes.extents, change.previousPath)
	writes.extents[change.path] = extent
	writes.changes = append(writes.changes, change)
}

func (writes *unsyncedWrites) recordCreate(path string) *fileExtent {
	extent := new(fileExtent)
	writes.addEntry(directoryChange{path: filepath.Clean(path)}, extent)
	return extent
}

func (writes *unsyncedWrites) recordLink(oldPath, newPath string) {
	writes.addEntry(directoryChange{path: filepath.Clean(newPath)}, writes.getExtent(oldPath))
}

func (writes *unsyncedWrites) recordRename(oldPath, newPath string, isOverwrite bool) {
	writes.addEntry(directoryChange{path: filepath.Clean(newPath), previousPath: filepath.Clean(oldPath)}, writes.getExtent(oldPath))
	if isOverwrite {
		writes.recordDirectorySync(filepath.Dir(newPath))
	}
}

func (writes *unsyncedWrites) recordRemove(path string) {
	writes.recordDirectorySync(filepath.Dir(path))
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	delete(writes.extents, filepath.Clean(path))
}

func (writes *unsyncedWrites) recordDirectorySync(directory string) {
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	writes.changes = slices.DeleteFunc(writes.changes, func(change directoryChange) bool { return filepath.Dir(change.path) == directory })
}

// discardAll reverts the unsynced writes. The caller holds powerMutex.
func (writes *unsyncedWrites) discardAll() (discardedBytes int64, revertedEntryCount int) {
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	for path, extent := range writes.extents {
		if count := extent.writtenBytes.Load() - extent.syncedBytes.Load(); count > 0 {
			discardedBytes += count
			_ = os.Truncate(path, extent.syncedBytes.Load())
		}
	}
	for _, change := range slices.Backward(writes.changes) {
		if change.previousPath == "" {
			_ = os.Remove(change.path)
		} else {
			_ = os.Rename(change.path, change.previousPath)
		}
	}
	revertedEntryCount = len(writes.changes)
	writes.extents, writes.changes = map[string]*fileExtent{}, nil
	return discardedBytes, revertedEntryCount
}

var volatilePaths sync.Map

// RemoveAtPowerLoss names a file in memory, which an injected power loss removes.
func RemoveAtPowerLoss(path string) { volatilePaths.Store(path, nil) }

// simulatePowerLoss discards the unsynced writes and kills the process.
func simulatePowerLoss() {
	unsynced.powerMutex.Lock()
	discardedBytes, revertedEntryCount := unsynced.discardAll()
	for path := range volatilePaths.Range {
		_ = os.Remove(path.(string))
	}
	slog.Info("injected power loss", "discarded_bytes", discardedBytes, "reverted_entry_count", revertedEntryCount)
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}
