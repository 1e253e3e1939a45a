package inventory

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rangefill/internal/store/files"
)

// tracker is Pebble's file system. It requires that Pebble recycles no logs.
type tracker struct {
	vfs.FS
	directory string

	mutex sync.Mutex
	// name is empty while the directory has no inventory.
	name       string
	closedLogs []digest
	// The digests cover what this process has synced. newManifest becomes manifest once Pebble's marker names it.
	activeLog, manifest, newManifest digest
}

// Unwrap implements vfs.FS.
func (tracker *tracker) Unwrap() vfs.FS { return tracker.FS }

// Create implements vfs.FS.
func (tracker *tracker) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	logNumber, isLog := parseLogName(tracker.PathBase(path))
	manifestNumber, isManifest := parseManifestName(tracker.PathBase(path))
	if isLog {
		if err := tracker.switchLog(logNumber); err != nil {
			return nil, err
		}
	}
	file, err := tracker.FS.Create(path, category)
	if err != nil || !isLog && !isManifest {
		return file, err
	}
	return &trackedFile{File: file, tracker: tracker, isLog: isLog, written: digest{number: max(logNumber, manifestNumber)}}, nil
}

// switchLog needs no sync. Pebble has synced and closed the previous log, and syncs the directory
// before it writes to the new one.
func (tracker *tracker) switchLog(number uint64) error {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.activeLog.sizeBytes > 0 {
		tracker.closedLogs = append(tracker.closedLogs, tracker.activeLog)
	} else {
		tracker.closedLogs = nil // Pebble flushes all logs of the previous process before it creates its first.
	}
	tracker.activeLog = digest{number: number}
	return tracker.writeInventory()
}

func (tracker *tracker) switchManifest(event pebble.ManifestCreateInfo) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if event.Err == nil {
		tracker.manifest = tracker.newManifest
	}
}

// Remove implements vfs.FS.
func (tracker *tracker) Remove(path string) error {
	logNumber, isLog := parseLogName(tracker.PathBase(path))
	if _, isManifest := parseManifestName(tracker.PathBase(path)); isLog || isManifest {
		tracker.mutex.Lock()
		tracker.closedLogs = slices.DeleteFunc(tracker.closedLogs, func(closed digest) bool { return closed.number <= logNumber })
		err := tracker.writeInventory()
		tracker.mutex.Unlock()
		if err != nil {
			return err
		}
		if err := files.SyncDirectory(tracker.FS, tracker.directory); err != nil {
			return err
		}
	}
	return tracker.FS.Remove(path)
}

// writeInventory requires mutex.
func (tracker *tracker) writeInventory() error {
	current := inventory{
		firstLogNumber: tracker.activeLog.number, activeLogNumber: tracker.activeLog.number,
		closedLogsChecksum: combineChecksums(tracker.closedLogs), manifest: tracker.manifest,
	}
	if len(tracker.closedLogs) > 0 {
		current.firstLogNumber = tracker.closedLogs[0].number
	}
	name := current.formatName()
	var err error
	switch path := tracker.PathJoin(tracker.directory, name); tracker.name {
	case name:
	case "":
		var file vfs.File
		if file, err = tracker.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	default:
		err = tracker.Rename(tracker.PathJoin(tracker.directory, tracker.name), path)
	}
	if err == nil {
		tracker.name = name
	}
	return err
}

func (tracker *tracker) recordSync(synced digest, isLog bool) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	switch {
	case isLog:
		tracker.activeLog = synced
	case synced.number == tracker.manifest.number:
		tracker.manifest = synced
	default:
		tracker.newManifest = synced
	}
}

// trackedFile is a log or a manifest.
type trackedFile struct {
	vfs.File
	tracker *tracker
	written digest
	isLog   bool
}

// Write implements vfs.File. It computes the checksum first, because a vfs.File may modify data.
// Pebble never syncs a file after a failed write.
func (file *trackedFile) Write(data []byte) (int, error) {
	_, _ = file.written.Write(data)
	return file.File.Write(data)
}

// Sync implements vfs.File.
func (file *trackedFile) Sync() error { return file.finishSync(file.File.Sync()) }

// SyncData implements vfs.File.
func (file *trackedFile) SyncData() error { return file.finishSync(file.File.SyncData()) }

func (file *trackedFile) finishSync(err error) error {
	if err == nil {
		file.tracker.recordSync(file.written, file.isLog)
	}
	return err
}
