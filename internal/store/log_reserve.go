package store

// A DROP TABLE returns once most stores have synced meta's position to Pebble's log. Another program may take every block
// that is free or is freed, so the log keeps allocated space beyond its end, and a new log can start in an allocated file.

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	logCategory     = "pebble-wal"
	logReserveBytes = 1 << 20
	spareLogCount   = 4
)

func (guard *diskSpaceGuard) makeSpareLogPath(index int) string {
	return guard.PathJoin(guard.directory, fmt.Sprint("spare-log-", index))
}

func (guard *diskSpaceGuard) restoreSpareLogs() {
	guard.spareLogMutex.Lock()
	defer guard.spareLogMutex.Unlock()
	for index := range spareLogCount {
		guard.createReserve(guard.makeSpareLogPath(index), logReserveBytes)
	}
}

// Remove implements vfs.FS. On a full disk, missing spares take the space of a log before another program is likely to.
func (guard *diskSpaceGuard) Remove(name string) error {
	err := guard.FS.Remove(name)
	if guard.isFull.Load() && strings.HasSuffix(name, ".log") {
		guard.restoreSpareLogs()
	}
	return err
}

// selectSpareLog returns the path of an empty spare if a new file is a log whose reserve does not fit, and otherwise "".
func (guard *diskSpaceGuard) selectSpareLog(category vfs.DiskWriteCategory) string {
	if category != logCategory {
		return ""
	}
	if usage, err := guard.GetDiskUsage(guard.directory); err != nil || usage.AvailBytes >= 2*logReserveBytes {
		return ""
	}
	for index := range spareLogCount {
		if information, err := guard.Stat(guard.makeSpareLogPath(index)); err == nil && information.Size() == 0 {
			return guard.makeSpareLogPath(index)
		}
	}
	return ""
}

// extendReserve precedes a write of sizeBytes. After a failure, the next write tries again.
func (file *guardedFile) extendReserve(sizeBytes int64) {
	if file.isLog && file.reservedBytes < sizeBytes+logReserveBytes/2 && file.File.Preallocate(file.writtenBytes, sizeBytes+logReserveBytes) == nil {
		file.reservedBytes = sizeBytes + logReserveBytes
	}
}
