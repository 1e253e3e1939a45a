package files

import (
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// directAlignment is the alignment of addresses, offsets and lengths under O_DIRECT.
	directAlignment = 4096
	// minDirectBytes is the size from which files are written, and extents read, past the page cache.
	minDirectBytes   = 128 << 10
	writeBufferBytes = 1 << 20
)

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
	if len(destination) >= minDirectBytes {
		if reader.openDirect.Do(reader.openDirectFile); reader.directFile != nil {
			return readDirect(reader.directFile, destination, offset)
		}
	}
	return reader.cachedFile.ReadAt(destination, offset)
}

// Prefetch starts to load an extent that ReadAt will read through the page cache.
func (reader *diskReader) Prefetch(offset, length int64) error {
	if length >= minDirectBytes {
		return nil
	}
	return reader.cachedFile.Prefetch(offset, length)
}

func readDirect(file io.ReaderAt, destination []byte, offset int64) (copiedCount int, err error) {
	buffer := getBufferPool().acquireBuffer()
	defer getBufferPool().releaseBuffer(buffer)
	for copiedCount < len(destination) {
		position := offset + int64(copiedCount)
		start := int(position % directAlignment)
		end := min(start+len(destination)-copiedCount, len(buffer))
		// The aligned read may pass the end of the file, so only a missing byte is an error.
		if readCount, err := file.ReadAt(buffer[:AlignUp(end)], position-int64(start)); readCount < end {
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
