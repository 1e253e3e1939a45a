package files

import (
	"errors"
	"io"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/bulklimit"
)

const (
	// directAlignment is the alignment of addresses, offsets and lengths under O_DIRECT.
	directAlignment = 4096
	// minDirectBytes is the size from which files are written, and extents read, past the page cache.
	minDirectBytes   = 128 << 10
	writeBufferBytes = 1 << 20
)

// DiskScheduler admits the reads and writes of bulk work. *bulklimit.DiskLimit implements it.
type DiskScheduler interface {
	IsLimited() bool
	GetRequestBytes(access bulklimit.DiskAccess) int
	RunRequest(access bulklimit.DiskAccess, sizeBytes int, request func() error) error
}

// unscheduledDisk serves the requests that a statement or a Raft log may be waiting for.
type unscheduledDisk struct{}

func (unscheduledDisk) IsLimited() bool { return false }

func (unscheduledDisk) GetRequestBytes(bulklimit.DiskAccess) int { return writeBufferBytes }

func (unscheduledDisk) RunRequest(_ bulklimit.DiskAccess, _ int, request func() error) error {
	return request()
}

func getRequestBytes(disk DiskScheduler, access bulklimit.DiskAccess) int {
	return min(AlignUp(disk.GetRequestBytes(access)), writeBufferBytes)
}

// AlignUp rounds length up to the unit of direct I/O.
func AlignUp(length int) int {
	return (length + directAlignment - 1) / directAlignment * directAlignment
}

// WritePadded writes data, and zeros up to AlignUp(len(data)), to a file that may use direct I/O.
func WritePadded(file io.Writer, data []byte) error {
	buffer := getBufferPool().acquireBuffer()
	defer getBufferPool().releaseBuffer(buffer)
	for len(data) > 0 {
		count := copy(buffer[:], data)
		clear(buffer[count:AlignUp(count)])
		if _, err := file.Write(buffer[:AlignUp(count)]); err != nil {
			return err
		}
		data = data[count:]
	}
	return nil
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// diskReader reads small extents through the page cache and large ones past it, so that a scan
// neither evicts the blocks of point reads nor pays for filling the cache.
type diskReader struct {
	fileSystem vfs.FS
	path       string
	cachedFile vfs.File
	bulkDisk   DiskScheduler
	openDirect sync.Once
	// directFile stays nil if the file system has no direct I/O.
	directFile vfs.File
}

func (reader *diskReader) openDirectFile() {
	file, err := reader.fileSystem.Open(reader.path)
	if err != nil {
		return
	}
	if EnableDirect(file) != nil {
		_ = file.Close()
		return
	}
	reader.directFile = file
}

// ReadAt implements io.ReaderAt.
func (reader *diskReader) ReadAt(destination []byte, offset int64) (int, error) {
	return reader.readThrough(unscheduledDisk{}, destination, offset)
}

// ReadCachedAt implements segment.DiskFile.
func (reader *diskReader) ReadCachedAt(destination []byte, offset int64) (int, error) {
	switch readCount, err := readWithoutBlocking(reader.cachedFile, destination, offset); {
	case readCount == len(destination):
		return readCount, nil
	case err == nil, errors.Is(err, syscall.EAGAIN):
		return 0, segment.ErrNotCached
	default:
		return reader.ReadAt(destination, offset)
	}
}

// ReadBulkAt implements segment.DiskFile.
func (reader *diskReader) ReadBulkAt(destination []byte, offset int64) (int, error) {
	return reader.readThrough(reader.bulkDisk, destination, offset)
}

func (reader *diskReader) readThrough(disk DiskScheduler, destination []byte, offset int64) (int, error) {
	if len(destination) >= minDirectBytes {
		if reader.openDirect.Do(reader.openDirectFile); reader.directFile != nil {
			return readDirect(disk, reader.directFile, destination, offset)
		}
	}
	return reader.readThroughCache(disk, destination, offset)
}

// readThroughCache passes only the bytes that are not cached through disk.
func (reader *diskReader) readThroughCache(disk DiskScheduler, destination []byte, offset int64) (readCount int, err error) {
	if !disk.IsLimited() {
		return reader.cachedFile.ReadAt(destination, offset)
	}
	readCount, err = readWithoutBlocking(reader.cachedFile, destination, offset)
	if err != nil && !errors.Is(err, syscall.EAGAIN) {
		return reader.cachedFile.ReadAt(destination, offset)
	}
	for readCount, err = max(readCount, 0), nil; readCount < len(destination) && err == nil; {
		part := destination[readCount:min(readCount+getRequestBytes(disk, bulklimit.Read), len(destination))]
		err = disk.RunRequest(bulklimit.Read, len(part), func() error {
			count, err := reader.cachedFile.ReadAt(part, offset+int64(readCount))
			readCount += count
			return err
		})
	}
	return readCount, err
}

// Prefetch starts to load an extent that ReadAt will read through the page cache.
func (reader *diskReader) Prefetch(offset, length int64) error {
	if length >= minDirectBytes {
		return nil
	}
	return reader.cachedFile.Prefetch(offset, length)
}

func readDirect(disk DiskScheduler, file io.ReaderAt, destination []byte, offset int64) (copiedCount int, err error) {
	buffer := getBufferPool().acquireBuffer()
	defer getBufferPool().releaseBuffer(buffer)
	for copiedCount < len(destination) {
		position := offset + int64(copiedCount)
		start := int(position % directAlignment)
		end := start + min(len(destination)-copiedCount, getRequestBytes(disk, bulklimit.Read))
		var readCount int
		err := disk.RunRequest(bulklimit.Read, end, func() (err error) {
			readCount, err = file.ReadAt(buffer[:AlignUp(end)], position-int64(start))
			return err
		})
		// The aligned read may pass the end of the file, so only a missing byte is an error.
		if readCount < end {
			return copiedCount, err
		}
		copiedCount += copy(destination[copiedCount:], buffer[start:end])
	}
	return copiedCount, nil
}

func (reader *diskReader) close() {
	_ = reader.cachedFile.Close()
	if reader.directFile != nil {
		_ = reader.directFile.Close()
	}
}
