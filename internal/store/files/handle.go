package files

import (
	"bytes"
	"container/list"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

const (
	cacheCapacityBytes = 128 << 20
	// descriptorCostBytes is charged for a file on disk, which limits them to 4,096 with up to two
	// descriptors each.
	descriptorCostBytes = 32 << 10
	handleCostBytes     = 512
)

// Handle is an open file. It is safe for concurrent use, and the caller must release it.
type Handle struct {
	store  *Store
	source *entry
	reader io.ReaderAt
	// disk is nil for an inline file.
	disk          *diskReader
	segmentReader *segment.Reader
	costBytes     int
	// referenceCount includes the cache's reference. Store.mutex guards it and element.
	referenceCount int
	element        *list.Element
}

// Acquire opens a file through the cache. A missing file is ERROR_CODE_FILE_NOT_FOUND, and a segment
// with an invalid index is ERROR_CODE_FILE_CORRUPT.
func (store *Store) Acquire(id ID) (*Handle, error) {
	store.mutex.Lock()
	source := store.entries[id]
	if source != nil && source.handle != nil {
		handle := source.handle
		handle.referenceCount++
		store.cache.handles.MoveToFront(handle.element)
		store.mutex.Unlock()
		return handle, nil
	}
	store.mutex.Unlock()

	handle, err := store.openHandle(source)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrNotFound) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, "job_id=%d, name=%.200s", id.JobID, id.Name)
	}
	if errors.Is(err, block.ErrCorrupt) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, "file name=%s: %v", id.Name, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open file name=%s: %w", id.Name, err)
	}
	var evicted []*Handle
	store.mutex.Lock()
	if store.entries[id] == source && source.handle == nil {
		evicted = store.cache.insertHandle(handle)
	}
	store.mutex.Unlock()
	closeHandles(evicted)
	return handle, nil
}

// PrefetchIndexes starts the disk reads that Acquire would wait for. The segment files may be nil or missing.
func (store *Store) PrefetchIndexes(references ...*pb.FileReference) {
	for _, reference := range references {
		store.mutex.Lock()
		source := store.entries[ID{Name: reference.GetName()}]
		isNeeded := source != nil && source.handle == nil && !source.isInline()
		store.mutex.Unlock()
		if !isNeeded {
			continue
		}
		if file, err := store.fileSystem.Open(store.makePath(source.formatFileName())); err == nil {
			segment.PrefetchIndex(file, int64(source.sizeBytes))
			_ = file.Close()
		}
	}
}

func (store *Store) openHandle(source *entry) (handle *Handle, err error) {
	if source == nil {
		return nil, fs.ErrNotExist
	}
	handle = &Handle{store: store, source: source, costBytes: handleCostBytes, referenceCount: 1}
	if source.isInline() {
		data, closer, err := store.database.Get(source.makeInlineKey())
		if err != nil {
			return nil, err
		}
		handle.reader = bytes.NewReader(bytes.Clone(data))
		handle.costBytes += len(data)
		_ = closer.Close()
	} else {
		var openOptions []vfs.OpenOption
		if source.id.JobID == 0 {
			// A segment's cursor reads ahead by itself. The kernel would read on into the regions that it skips.
			openOptions = append(openOptions, vfs.RandomReadsOption)
		}
		handle.disk = &diskReader{fileSystem: store.fileSystem, path: store.makePath(source.formatFileName()), bulkDisk: store.Disk}
		if handle.disk.cachedFile, err = store.fileSystem.Open(handle.disk.path, openOptions...); err != nil {
			return nil, err
		}
		handle.reader = handle.disk
		handle.costBytes += descriptorCostBytes
	}
	if source.id.JobID == 0 {
		if handle.segmentReader, err = segment.Open(handle.reader, int64(source.sizeBytes)); err != nil {
			closeHandles([]*Handle{handle})
			return nil, err
		}
		handle.costBytes += handle.segmentReader.GetMemoryBytes()
	}
	return handle, nil
}

// GetSegmentReader returns the reader of a segment file. It is valid until Release.
func (handle *Handle) GetSegmentReader() *segment.Reader { return handle.segmentReader }

// IsInMemory reports whether reads need no I/O.
func (handle *Handle) IsInMemory() bool { return handle.disk == nil }

// ReadExtent fills buffer from offset. It verifies no checksum.
func (handle *Handle) ReadExtent(buffer []byte, offset uint64) error {
	source := handle.source
	if offset > source.sizeBytes || uint64(len(buffer)) > source.sizeBytes-offset {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "file name=%s: offset=%d and length=%d exceed size_bytes=%d",
			source.id.Name, offset, len(buffer), source.sizeBytes)
	}
	readAt := handle.reader.ReadAt
	if handle.disk != nil && source.isInPageCache {
		readAt = handle.disk.cachedFile.ReadAt
	} else if handle.disk != nil && source.isReadSoon {
		readAt = func(buffer []byte, offset int64) (int, error) {
			return handle.disk.readThroughCache(handle.store.Disk, buffer, offset)
		}
	} else if handle.disk != nil {
		readAt = handle.disk.ReadBulkAt
	}
	if readCount, err := readAt(buffer, int64(offset)); readCount < len(buffer) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, "file name=%s: read at offset=%d: %v", source.id.Name, offset, err)
	}
	return nil
}

// Release ends the use of the handle.
func (handle *Handle) Release() {
	handle.store.mutex.Lock()
	handle.referenceCount--
	isUnused := handle.referenceCount == 0
	handle.store.mutex.Unlock()
	if isUnused {
		closeHandles([]*Handle{handle})
	}
}

func closeHandles(handles []*Handle) {
	for _, handle := range handles {
		if handle.disk != nil {
			handle.disk.close()
		}
	}
}

// handleCache keeps the most recently used handles. Store.mutex guards it. Its methods return the
// handles that the caller must close after it releases the mutex.
type handleCache struct {
	handles   list.List
	costBytes int
}

func (cache *handleCache) insertHandle(handle *Handle) (unused []*Handle) {
	handle.referenceCount++
	handle.source.handle, handle.element = handle, cache.handles.PushFront(handle)
	cache.costBytes += handle.costBytes
	return cache.evictToCapacity(cacheCapacityBytes)
}

func (cache *handleCache) evictToCapacity(capacityBytes int) (unused []*Handle) {
	for cache.costBytes > capacityBytes {
		unused = append(unused, cache.evictEntry(cache.handles.Back().Value.(*Handle).source)...)
	}
	return unused
}

// evictEntry accepts nil.
func (cache *handleCache) evictEntry(source *entry) (unused []*Handle) {
	if source == nil || source.handle == nil {
		return nil
	}
	handle := source.handle
	source.handle = nil
	cache.handles.Remove(handle.element)
	cache.costBytes -= handle.costBytes
	if handle.referenceCount--; handle.referenceCount > 0 {
		return nil
	}
	return []*Handle{handle}
}
