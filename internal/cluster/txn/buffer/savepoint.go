package buffer

import (
	"iter"

	"rangefill/internal/rpc/pb"
)

// Savepoint is a state of a Buffer. Taking one costs O(1). The zero value is its beginning.
type Savepoint struct {
	Writes
	sizeBytes        int
	existingRowCount int
	replacedBytes    int
	rowChangeCount   int
}

// GetSizeBytes returns the size of the writes.
func (savepoint Savepoint) GetSizeBytes() int { return savepoint.sizeBytes }

// IsBeginning reports whether the savepoint precedes the first write.
func (savepoint Savepoint) IsBeginning() bool { return savepoint.tree == nil }

// CreateSavepoint returns the current state.
func (buffer *Buffer) CreateSavepoint() Savepoint {
	if buffer.tree == nil {
		return Savepoint{}
	}
	return Savepoint{
		Writes: buffer.cloneTree(), sizeBytes: buffer.sizeBytes,
		existingRowCount: len(buffer.existingRowKeys), replacedBytes: buffer.replacedBytes, rowChangeCount: len(buffer.overlays.changedRowKeys),
	}
}

// GetRetainedBytes bounds the size of the writes that only savepoints keep. They are given from the newest to the oldest.
func (buffer *Buffer) GetRetainedBytes(savepoints iter.Seq[Savepoint]) (sizeBytes int) {
	laterReplacedBytes := buffer.replacedBytes
	for savepoint := range savepoints {
		if !savepoint.IsBeginning() {
			sizeBytes += min(savepoint.sizeBytes, laterReplacedBytes-savepoint.replacedBytes)
			laterReplacedBytes = savepoint.replacedBytes
		}
	}
	return sizeBytes
}

// RollbackTo discards the writes since savepoint, which stays valid.
func (buffer *Buffer) RollbackTo(savepoint Savepoint) {
	buffer.Writes, buffer.sizeBytes = savepoint.cloneTree(), savepoint.sizeBytes
	if savepoint.IsBeginning() {
		buffer.overlays = indexOverlays{}
	} else {
		buffer.overlays.recordRollback(savepoint.rowChangeCount)
	}
	buffer.existingRowKeys = buffer.existingRowKeys[:savepoint.existingRowCount]
}

// ListLocksSince returns a lock for each existing row that was written or locked since savepoint.
func (buffer *Buffer) ListLocksSince(savepoint Savepoint) (rowLocks []Write) {
	for _, key := range buffer.existingRowKeys[savepoint.existingRowCount:] {
		previous, _ := buffer.Get(key)
		rowLocks = append(rowLocks, Write{
			Key: key, Operation: pb.Operation_OPERATION_LOCK, IsRow: true,
			IsShared: previous.IsShared, ReadTimestamp: previous.ReadTimestamp, ExclusiveTimestamp: previous.ExclusiveTimestamp,
		})
	}
	return rowLocks
}
