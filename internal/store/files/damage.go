package files

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/rpc/pb"
)

// IsDamageError reports whether opening or reading a file has failed for another reason than a lack of resources.
func IsDamageError(err error) bool {
	if number, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return !number.Temporary() && number != syscall.ENOMEM && number != syscall.ENOSPC && number != syscall.EDQUOT
	}
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

type bulkReader struct{ *diskReader }

func (reader bulkReader) ReadAt(destination []byte, offset int64) (int, error) {
	return reader.ReadBulkAt(destination, offset)
}

// IsIntactOnDisk reports whether a segment that is not inline could be read, and matches its checksum. It allocates no buffer.
func (store *Store) IsIntactOnDisk(reference *pb.FileReference) bool {
	source := &entry{id: ID{Name: reference.Name}, sizeBytes: reference.SizeBytes, checksum: reference.Checksum}
	path := store.makePath(source.formatFileName())
	file, err := store.fileSystem.Open(path)
	if err != nil {
		return false
	}
	reader, buffer := &diskReader{fileSystem: store.fileSystem, path: path, cachedFile: file, bulkDisk: store.Disk}, getBufferPool().acquireBuffer()
	defer reader.close()
	defer getBufferPool().releaseBuffer(buffer)
	checksum := crc32.New(castagnoliTable)
	sizeBytes, err := io.CopyBuffer(checksum, io.NewSectionReader(bulkReader{reader}, 0, int64(source.sizeBytes)), buffer[:writeBufferBytes])
	return err == nil && uint64(sizeBytes) == source.sizeBytes && checksum.Sum32() == source.checksum
}

// ReadStoredBytes returns a segment file without verifying or caching it. Missing and unreadable bytes are zero.
func (store *Store) ReadStoredBytes(reference *pb.FileReference) ([]byte, error) {
	source := &entry{id: ID{Name: reference.Name}, sizeBytes: reference.SizeBytes, checksum: reference.Checksum}
	data := make([]byte, reference.SizeBytes)
	if source.isInline() {
		value, closer, err := store.database.Get(source.makeInlineKey())
		if errors.Is(err, pebble.ErrNotFound) {
			return data, nil
		} else if err != nil {
			return nil, err
		}
		copy(data, value)
		return data, closer.Close()
	}
	path := store.makePath(source.formatFileName())
	file, err := store.fileSystem.Open(path)
	if IsDamageError(err) || errors.Is(err, fs.ErrNotExist) {
		return data, nil
	} else if err != nil {
		return nil, err
	}
	reader := &diskReader{fileSystem: store.fileSystem, path: path, cachedFile: file}
	defer reader.close()
	for offset := 0; offset < len(data); offset += writeBufferBytes {
		chunk := data[offset:min(offset+writeBufferBytes, len(data))]
		count, _ := reader.ReadAt(chunk, int64(offset))
		// A bad sector fails the whole read, but the other sectors may complete a peer's copy.
		for ; count < len(chunk); count += directAlignment {
			_, _ = reader.ReadAt(chunk[count:min(count+directAlignment, len(chunk))], int64(offset+count))
		}
	}
	return data, nil
}
