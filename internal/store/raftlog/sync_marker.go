package raftlog

// Pebble takes damage to the last synced records of its log for a torn write, and drops them. They may hold a vote or an
// acknowledged entry. So each sync of the database is followed by one of the sync marker: a file with the count of that sync
// and its CRC-32C, both big-endian. A marker that is missing, invalid or outdated only proves less.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// syncMarkerName is part of the format of the data directory.
	syncMarkerName   = "database-sync-count"
	syncMarkerLength = 8 + 4
)

type syncMarker struct {
	// path is empty until WAL.Start, before which nothing is acknowledged.
	path string
	// mutex orders the writes, and guards syncCount.
	mutex     sync.Mutex
	syncCount uint64
}

func encodeSyncMarker(syncCount uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, syncMarkerLength), syncCount)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

// readSyncMarker returns 0 unless directory has a valid marker.
func readSyncMarker(fileSystem vfs.FS, directory string) (syncCount uint64, err error) {
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, syncMarkerName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	data, err := io.ReadAll(io.LimitReader(file, syncMarkerLength))
	if len(data) == syncMarkerLength && slices.Equal(data, encodeSyncMarker(binary.BigEndian.Uint64(data))) {
		syncCount = binary.BigEndian.Uint64(data)
	}
	return syncCount, errors.Join(err, file.Close())
}

// writeCount durably records that the database holds the sync with syncCount. The first call creates the file, and needs
// a sync of its directory. No descriptor stays open, because a clean stop syncs the database after WAL.Close.
func (marker *syncMarker) writeCount(fileSystem vfs.FS, syncCount uint64) error {
	if marker.path == "" {
		return nil
	}
	file, err := fileSystem.OpenReadWrite(marker.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	marker.mutex.Lock()
	marker.syncCount = max(marker.syncCount, syncCount)
	_, err = file.WriteAt(encodeSyncMarker(marker.syncCount), 0)
	marker.mutex.Unlock()
	return errors.Join(err, file.SyncData(), file.Close())
}
