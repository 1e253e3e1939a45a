package files

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/threads"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// DiscardableCategory marks a file whose writer survives a lack of space, and then deletes it.
const DiscardableCategory vfs.DiskWriteCategory = "discardable"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Writer receives the bytes of one file. The caller must close it.
//
// Large files bypass the page cache. That costs less CPU, and leaves no dirty pages for the fsync
// of the write-ahead log to wait behind.
type Writer struct {
	store        *Store
	target       *entry
	writtenBytes uint64
	// unwrittenBytes is this file's part of Store.unwrittenBytes.
	unwrittenBytes uint64
	checksum       uint32
	buffer         []byte
	// The fields below are set only for a file that is not inline.
	pooledBuffer  *alignedBuffer
	temporaryPath string
	file          vfs.File
	// isDirectRequested holds until the first write, which sets isDirect if the file system allows it.
	isDirectRequested, isDirect bool
	disk                        DiskScheduler
}

// Create starts to write a file. If the file exists, the new copy replaces it on Commit.
func (store *Store) Create(jobID uint64, reference *pb.FileReference) (*Writer, error) {
	if rejection := CheckReference(reference); rejection != nil {
		return nil, rejection
	}
	target := &entry{id: ID{JobID: jobID, Name: reference.Name}, sizeBytes: reference.SizeBytes, checksum: reference.Checksum}
	if err := store.registerWriter(target.id, reference); err != nil {
		return nil, err
	}
	writer := &Writer{store: store, target: target, unwrittenBytes: target.sizeBytes, disk: unscheduledDisk{}}
	store.unwrittenBytes.Add(target.sizeBytes)
	if target.isInline() {
		writer.buffer = make([]byte, 0, target.sizeBytes)
		return writer, nil
	}
	path := store.makePath(temporaryPrefix + rand.Text())
	file, err := store.fileSystem.Create(path, DiscardableCategory)
	if err != nil {
		writer.Close()
		return nil, err
	}
	writer.file, writer.temporaryPath = file, path
	writer.pooledBuffer = getBufferPool().acquireBuffer()
	writer.resetBuffer()
	writer.isDirectRequested = target.sizeBytes >= minDirectBytes
	return writer, nil
}

// GetUnwrittenBytes returns the bytes that the open writers have yet to pass to the file system.
func (store *Store) GetUnwrittenBytes() uint64 { return store.unwrittenBytes.Load() }

func (writer *Writer) releaseUnwrittenBytes(byteCount uint64) {
	byteCount = min(byteCount, writer.unwrittenBytes)
	writer.unwrittenBytes -= byteCount
	writer.store.unwrittenBytes.Add(-byteCount)
}

// registerWriter waits for a deletion of the name to finish and prevents the next one.
func (store *Store) registerWriter(id ID, reference *pb.FileReference) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for store.deleting[id] != nil {
		deleted := store.deleting[id]
		store.mutex.Unlock()
		<-deleted
		store.mutex.Lock()
	}
	if existing := store.entries[id]; existing != nil && !existing.matchesReference(reference) {
		return makeConflictError(existing)
	}
	store.writerCounts[id]++
	return nil
}

func makeConflictError(existing *entry) error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "file name=%s exists with other contents: size_bytes=%d, checksum=%08x",
		existing.id.Name, existing.sizeBytes, existing.checksum)
}

// IsInline reports whether the file is small enough to be stored in Pebble.
func (writer *Writer) IsInline() bool { return writer.target.isInline() }

// UsePageCache writes the file through the page cache, whatever its size. Call it before Append.
func (writer *Writer) UsePageCache() {
	writer.isDirectRequested, writer.target.isReadSoon = false, true
}

// SkipSync leaves a run in the page cache, so that it reaches the disk only if it lives long. It has
// no effect on a segment. Call it before Append.
func (writer *Writer) SkipSync() {
	if writer.target.isInPageCache = writer.target.id.JobID != 0; writer.target.isInPageCache {
		writer.UsePageCache()
	}
}

// ScheduleAsBulk passes the writes through Store.Disk. Call it before Append.
func (writer *Writer) ScheduleAsBulk() {
	if writer.disk = writer.store.Disk; !writer.IsInline() {
		writer.resetBuffer()
	}
}

func (writer *Writer) resetBuffer() {
	writer.buffer = writer.pooledBuffer[:0:getRequestBytes(writer.disk, bulklimit.Write)]
}

// GetAvailableBuffer returns an empty slice. If the next Append gets bytes within its capacity, it does not copy them.
func (writer *Writer) GetAvailableBuffer() []byte { return writer.buffer[len(writer.buffer):] }

// Append adds the next bytes of the file. It does not retain data, but may overwrite that of a run.
func (writer *Writer) Append(data []byte) error {
	if writer.writtenBytes += uint64(len(data)); writer.writtenBytes > writer.target.sizeBytes {
		return writer.makeCorruptionError()
	}
	writer.checksum = crc32.Update(writer.checksum, castagnoliTable, data)
	if writer.target.isInPageCache && !writer.IsInline() {
		return writer.writeToPageCache(data)
	}
	for len(data) > 0 {
		count := min(len(data), cap(writer.buffer)-len(writer.buffer))
		writer.buffer, data = append(writer.buffer, data[:count]...), data[count:]
		if len(writer.buffer) == cap(writer.buffer) && !writer.IsInline() {
			if err := writer.flushBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (writer *Writer) writeToPageCache(data []byte) error {
	defer writer.releaseUnwrittenBytes(uint64(len(data)))
	for chunk := range slices.Chunk(data, threads.YieldIntervalBytes) {
		if _, err := writer.file.Write(chunk); err != nil {
			return err
		}
		threads.YieldCore()
	}
	return nil
}

// flushBuffer pads the last write of a direct file with zeros. Readers know the size from the name.
func (writer *Writer) flushBuffer() error {
	data := writer.buffer
	if len(data) == 0 {
		return nil
	}
	if writer.isDirectRequested {
		writer.isDirectRequested, writer.isDirect = false, EnableDirect(writer.file) == nil
	}
	if writer.isDirect {
		data = data[:AlignUp(len(data))]
		clear(data[len(writer.buffer):])
	}
	writer.resetBuffer()
	if !writer.isDirect {
		return writer.writeBuffered(data)
	}
	defer writer.releaseUnwrittenBytes(uint64(len(data)))
	return writer.disk.RunRequest(bulklimit.Write, len(data), func() error {
		startUptime := writer.store.runtime.GetUptime()
		_, err := writer.file.Write(data)
		if err == nil {
			writer.store.recordDirectWrite(len(data), writer.store.runtime.GetUptime()-startUptime)
		}
		return err
	})
}

// writeBuffered also starts the writeback, so that dirty pages do not accumulate.
func (writer *Writer) writeBuffered(data []byte) error {
	if err := writer.writeToPageCache(data); err != nil || len(data) < cap(data) && !writer.disk.IsLimited() {
		return err
	}
	return writer.disk.RunRequest(bulklimit.Write, len(data), func() error {
		_, err := writer.file.SyncTo(int64(writer.writtenBytes))
		if err == nil && writer.disk.IsLimited() {
			// A second call waits for the writeback, which is then the only request in flight.
			_, err = writer.file.SyncTo(int64(writer.writtenBytes))
		}
		return err
	})
}

func (writer *Writer) makeCorruptionError() error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, "file name=%s: received size_bytes=%d (expected %d), checksum=%08x (expected %08x)",
		writer.target.id.Name, writer.writtenBytes, writer.target.sizeBytes, writer.checksum, writer.target.checksum)
}

// Commit verifies the file, makes it durable and lists it.
func (writer *Writer) Commit() error {
	store, target := writer.store, writer.target
	if writer.writtenBytes != target.sizeBytes || writer.checksum != target.checksum {
		return writer.makeCorruptionError()
	}
	if err := writer.persistFile(); err != nil {
		return fmt.Errorf("write file name=%s: %w", target.id.Name, err)
	}
	store.mutex.Lock()
	existing := store.entries[target.id]
	if existing != nil && (existing.sizeBytes != target.sizeBytes || existing.checksum != target.checksum) {
		store.mutex.Unlock()
		return errors.Join(makeConflictError(existing), store.removeStorage(target))
	}
	store.setEntry(target.id, target)
	evicted := store.cache.evictEntry(existing)
	store.mutex.Unlock()
	closeHandles(evicted)
	return nil
}

func (writer *Writer) persistFile() error {
	store := writer.store
	isSyncRequired := !writer.target.isInPageCache && !faults.IsDisabled(faults.IngestSync)
	if writer.target.isInline() {
		return store.database.Set(writer.target.makeInlineKey(), writer.buffer, &pebble.WriteOptions{Sync: isSyncRequired})
	}
	if err := writer.flushBuffer(); err != nil {
		return err
	}
	if isSyncRequired {
		if err := writer.file.SyncData(); err != nil {
			return err
		}
	}
	if err := store.fileSystem.Rename(writer.temporaryPath, store.makePath(writer.target.formatFileName())); err != nil {
		return err
	}
	writer.temporaryPath = ""
	if !isSyncRequired {
		return nil
	}
	return store.directoryFile.Sync()
}

// Close releases the writer and discards an uncommitted file.
func (writer *Writer) Close() {
	store := writer.store
	writer.releaseUnwrittenBytes(writer.unwrittenBytes)
	if writer.file != nil {
		_ = writer.file.Close()
		getBufferPool().releaseBuffer(writer.pooledBuffer)
	}
	if writer.temporaryPath != "" {
		// If this fails, the next Open removes the file.
		_ = store.fileSystem.Remove(writer.temporaryPath)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.writerCounts[writer.target.id]--; store.writerCounts[writer.target.id] == 0 {
		delete(store.writerCounts, writer.target.id)
	}
}

// WriteSegment stores data as a segment file that is named after its contents.
func (store *Store) WriteSegment(data []byte) (*pb.FileReference, error) {
	reference := &pb.FileReference{
		Name:      fmt.Sprintf("%x", xxh3.Hash128(data).Bytes()),
		SizeBytes: uint64(len(data)),
		Checksum:  segment.Checksum(data),
	}
	err := store.WriteFile(reference, data)
	if IsDamageError(err) {
		// A file with a damaged inode cannot be replaced.
		reference.Name = fmt.Sprintf("%016x%016x", store.runtime.Uint64(), store.runtime.Uint64())
		err = store.WriteFile(reference, data)
	}
	return reference, err
}

// WriteFile stores data as the segment file that reference describes.
func (store *Store) WriteFile(reference *pb.FileReference, data []byte) error {
	writer, err := store.Create(0, reference)
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.ScheduleAsBulk()
	if err := writer.Append(data); err != nil {
		return err
	}
	return writer.Commit()
}
