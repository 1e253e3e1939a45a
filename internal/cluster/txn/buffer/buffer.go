// Package buffer holds the uncommitted writes of one transaction. It performs no I/O and reads no clock.
//
// Invariants:
//   - A key has one Write, which is the net effect of all its writes and locks.
//   - Write.ReadTimestamp never increases, and only the first write of a key decides what the store must hold.
//   - A Savepoint does not change with its buffer.
package buffer

import (
	"bytes"
	"fmt"
	"slices"

	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// MaxSizeBytes limits the keys and values of a transaction, and writeOverheadBytes for each key.
	MaxSizeBytes = 1 << 30
	// commitBytesPerKey covers a pb.Mutation and the elements of a commit's slices.
	commitBytesPerKey = 192
)

// Buffer is not safe for concurrent use. The zero value is empty.
type Buffer struct {
	// Writes changes with the buffer.
	Writes
	// IsInteractive is set before the first write of a transaction whose statements read at different timestamps.
	IsInteractive bool

	sizeBytes int
	// replacedBytes is the total size of the writes that later ones have replaced.
	replacedBytes int
	// changedFieldBytes is the total size of the fields that updates have changed, which patches copy.
	changedFieldBytes int
	// existingRowKeys lists, in the order of their first write or lock, the rows that are not new. It repeats a row that ceases to be shared.
	existingRowKeys [][]byte
	overlays        indexOverlays
}

// Add merges added with an earlier write of its key. It keeps the value, and the key of an index entry.
func (buffer *Buffer) Add(added Write) error {
	if len(added.Key) > keys.MaxKeyBytes {
		return fmt.Errorf("%w: the key has %d bytes (limit %d)", operation.ErrTooLarge, len(added.Key), keys.MaxKeyBytes)
	}
	if len(added.Value) > keys.MaxRestoredValueBytes {
		return fmt.Errorf("%w: the row has %d bytes (limit %d)", operation.ErrTooLarge, len(added.Value), keys.MaxRestoredValueBytes)
	}
	previous, isPresent := buffer.Get(added.Key)
	added.IsReplacement = added.IsRow && (previous.IsReplacement || previous.Operation == pb.Operation_OPERATION_DELETE)
	sizeBytes := buffer.sizeBytes + added.getSizeBytes()
	if previous.ReadTimestamp != 0 && (previous.ReadTimestamp < added.ReadTimestamp || !previous.IsLock() || !buffer.IsInteractive) {
		added.ReadTimestamp = previous.ReadTimestamp
	}
	buffer.changedFieldBytes += added.changedBytes
	isFirstInMode := !isPresent || previous.IsShared && !added.IsShared
	if !isFirstInMode {
		switch added.ExclusiveTimestamp = previous.ExclusiveTimestamp; {
		case added.IsLock():
			if added.ReadTimestamp < previous.ReadTimestamp {
				previous.ReadTimestamp = added.ReadTimestamp
				buffer.setWrite(previous)
			}
			return nil
		case previous.IsNewEntry && added.Operation == pb.Operation_OPERATION_DELETE:
			// No snapshot has the entry, so it needs no tombstone. A hot row's group then writes two entries.
			buffer.tree.Delete(previous)
			buffer.sizeBytes -= previous.getSizeBytes()
			buffer.replacedBytes += previous.getSizeBytes()
			return nil
		case added.IsExpectedAbsent && previous.Operation == pb.Operation_OPERATION_PUT:
			return &operation.KeyExistsError{Key: added.Key}
		case !previous.IsLock():
			// The expectation concerns the store, so only the first write of a key decides it.
			added.IsExpectedAbsent, added.IsNewEntry, added.IsNewRow = previous.IsExpectedAbsent, previous.IsNewEntry, previous.IsNewRow
			added.changedIndexes = uniteChangedIndexes(previous.changedIndexes, added.changedIndexes)
		}
		sizeBytes -= previous.getSizeBytes()
	}
	if sizeBytes > MaxSizeBytes {
		return fmt.Errorf("%w: the transaction writes more than %d bytes; split it into smaller transactions", operation.ErrTooLarge, MaxSizeBytes)
	}
	if isPresent {
		added.Key = previous.Key
		buffer.replacedBytes += previous.getSizeBytes()
	} else if added.IsRow {
		// The key may be part of a page of a scan.
		added.Key = bytes.Clone(added.Key)
	}
	buffer.setWrite(added)
	if added.IsRow && isFirstInMode && !added.IsNewRow && !added.IsExpectedAbsent {
		buffer.existingRowKeys = append(buffer.existingRowKeys, added.Key)
	}
	if added.IsRow && !added.IsLock() && buffer.IsInteractive {
		buffer.overlays.changedRowKeys = append(buffer.overlays.changedRowKeys, added.Key)
	}
	buffer.sizeBytes = sizeBytes
	return nil
}

// GetSizeBytes returns the size of the writes.
func (buffer *Buffer) GetSizeBytes() int { return buffer.sizeBytes }

// GetMemoryBytes returns GetSizeBytes plus the memory that their commit will allocate.
func (buffer *Buffer) GetMemoryBytes() int {
	return buffer.sizeBytes + buffer.Len()*commitBytesPerKey + min(buffer.changedFieldBytes, buffer.sizeBytes/2)
}

// ListExistingRows returns the writes and locks of rows that are not new. If edgeCount is not 0, it returns only that many of the first and of the last.
func (buffer *Buffer) ListExistingRows(edgeCount int) (rows []Write) {
	rowKeys := buffer.existingRowKeys
	if edgeCount > 0 && len(rowKeys) > 2*edgeCount {
		rowKeys = slices.Concat(rowKeys[:edgeCount], rowKeys[len(rowKeys)-edgeCount:])
	}
	for _, key := range rowKeys {
		buffered, _ := buffer.Get(key)
		rows = append(rows, buffered)
	}
	return rows
}

// TakeWrites empties the buffer, which must accept no further write.
func (buffer *Buffer) TakeWrites() Savepoint {
	taken := Savepoint{Writes: buffer.Writes, sizeBytes: buffer.sizeBytes}
	buffer.Writes, buffer.sizeBytes = Writes{}, 0
	return taken
}
