//go:build faultinject

package faults

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskRequestBytes is the unit in which concurrent writes share a limited bandwidth.
const diskRequestBytes = 32 << 10

var availableDiskBytes atomic.Int64

// WrapFS adds injected disk faults to a store's file system. Loss of unsynced writes covers the
// files that are created through the result, and assumes that they are written sequentially.
func WrapFS(fileSystem vfs.FS) vfs.FS {
	if vfs.Root(fileSystem) != vfs.Default {
		return fileSystem
	}
	return &faultyFS{FS: fileSystem}
}

// admitWrite blocks while the disk is hung, then consumes sizeBytes of bandwidth and free space.
func admitWrite(path string, sizeBytes int) error {
	state := currentState.Load()
	for ; state.Disk.IsHung; state = currentState.Load() {
		<-state.replaced
	}
	for remainingBytes := sizeBytes; remainingBytes > 0 && state.Disk.WriteBytesPerSecond > 0; remainingBytes -= diskRequestBytes {
		time.Sleep(state.bandwidth.ReserveN(time.Now(), min(remainingBytes, diskRequestBytes)).Delay())
	}
	if sizeBytes > 0 && state.Disk.IsSpaceLimited && availableDiskBytes.Add(-int64(sizeBytes)) < 0 {
		availableDiskBytes.Add(int64(sizeBytes))
		return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// mutateDisk runs an operation that changes the disk. None runs during or after a power loss.
func mutateDisk(path string, sizeBytes int, operation func() error) error {
	if err := admitWrite(path, sizeBytes); err != nil {
		return err
	}
	unsynced.powerMutex.RLock()
	defer unsynced.powerMutex.RUnlock()
	return operation()
}

type faultyFS struct {
	vfs.FS
}

func (fileSystem *faultyFS) Unwrap() vfs.FS { return fileSystem.FS }

func (fileSystem *faultyFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = mutateDisk(name, 0, func() error {
		created, err := fileSystem.FS.Create(name, category)
		if err == nil {
			file = &faultyFile{File: created, path: name, extent: unsynced.recordCreate(name)}
		}
		return err
	})
	return file, err
}

func (fileSystem *faultyFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = mutateDisk(newName, 0, func() error {
		reused, err := fileSystem.FS.ReuseForWrite(oldName, newName, category)
		if err == nil {
			unsynced.recordRemove(oldName)
			file = &faultyFile{File: reused, path: newName, extent: unsynced.recordCreate(newName)}
		}
		return err
	})
	return file, err
}

func (fileSystem *faultyFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fileSystem.FS.Open(name, options...)
	return wrapExistingFile(name, file, err)
}

func (fileSystem *faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fileSystem.FS.OpenReadWrite(name, category, options...)
	return wrapExistingFile(name, file, err)
}

func (fileSystem *faultyFS) OpenDir(name string) (vfs.File, error) {
	file, err := fileSystem.FS.OpenDir(name)
	return wrapExistingFile(name, file, err)
}

func wrapExistingFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, path: name, extent: unsynced.getExtent(name)}, nil
}

func (fileSystem *faultyFS) Link(oldName, newName string) error {
	return mutateDisk(newName, 0, func() error {
		err := fileSystem.FS.Link(oldName, newName)
		if err == nil {
			unsynced.recordLink(oldName, newName)
		}
		return err
	})
}

func (fileSystem *faultyFS) Rename(oldName, newName string) error {
	return mutateDisk(newName, 0, func() error {
		_, statErr := fileSystem.Stat(newName)
		err := fileSystem.FS.Rename(oldName, newName)
		if err == nil {
			unsynced.recordRename(oldName, newName, statErr == nil)
		}
		return err
	})
}

func (fileSystem *faultyFS) Remove(name string) error {
	return mutateDisk(name, 0, func() error {
		unsynced.recordRemove(name)
		return fileSystem.FS.Remove(name)
	})
}

func (fileSystem *faultyFS) RemoveAll(name string) error {
	return mutateDisk(name, 0, func() error {
		unsynced.recordRemove(name)
		return fileSystem.FS.RemoveAll(name)
	})
}

func (fileSystem *faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fileSystem.FS.GetDiskUsage(path)
	if err == nil && currentState.Load().Disk.IsSpaceLimited {
		usage.AvailBytes = min(usage.AvailBytes, uint64(max(availableDiskBytes.Load(), 0)))
		usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	}
	return usage, err
}

type faultyFile struct {
	vfs.File
	path   string
	extent *fileExtent
}

func (file *faultyFile) Write(data []byte) (count int, err error) {
	err = mutateDisk(file.path, len(data), func() error {
		count, err = file.File.Write(data)
		file.extent.writtenBytes.Add(int64(count))
		return err
	})
	return count, err
}

func (file *faultyFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = mutateDisk(file.path, len(data), func() error {
		count, err = file.File.WriteAt(data, offset)
		raiseTo(&file.extent.writtenBytes, offset+int64(count))
		return err
	})
	return count, err
}

func (file *faultyFile) Sync() error     { return file.runSync(file.File.Sync) }
func (file *faultyFile) SyncData() error { return file.runSync(file.File.SyncData) }

// SyncTo promises no durability, so it does nothing.
func (file *faultyFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

func (file *faultyFile) runSync(sync func() error) error {
	time.Sleep(currentState.Load().Disk.SyncDelay)
	return mutateDisk(file.path, 0, func() error {
		writtenBytes := file.extent.writtenBytes.Load()
		unsynced.recordDirectorySync(filepath.Clean(file.path))
		err := sync()
		if err == nil {
			raiseTo(&file.extent.syncedBytes, writtenBytes)
		}
		return err
	})
}

func raiseTo(counter *atomic.Int64, value int64) {
	for current := counter.Load(); current < value && !counter.CompareAndSwap(current, value); {
		current = counter.Load()
	}
}

// AdmitAsynchronousWrite reports whether a durable write may bypass WrapFS's result.
func AdmitAsynchronousWrite() bool {
	return currentState.Load().Disk == DiskFault{}
}

// RecordAsynchronousWrite tells an injected power loss that such a write has made a file durable up to endOffset.
func RecordAsynchronousWrite(path string, endOffset int) {
	unsynced.powerMutex.RLock()
	defer unsynced.powerMutex.RUnlock()
	extent := unsynced.getExtent(path)
	raiseTo(&extent.writtenBytes, int64(endOffset))
	raiseTo(&extent.syncedBytes, int64(endOffset))
}
