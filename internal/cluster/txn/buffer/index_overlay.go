package buffer

// The buffered entries of an interactive transaction are the difference from the row versions that it has replaced. A scan
// at another timestamp can meet the entries of other versions. It therefore ignores the stored entries of every
// written row, and takes that row's entry from an overlay.

import (
	"bytes"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// Index relates the entries of a secondary index to their rows.
type Index struct {
	TableKeyspaceID uint32
	MakeEntry       func(rowKey, tuple []byte) ([]byte, error)
	AppendRowKey    func(destination, entry []byte) ([]byte, error)
}

// indexOverlays are built by the first scan that needs them.
type indexOverlays struct {
	// changedRowKeys has an element for each write of a row, and for each rollback of one.
	changedRowKeys [][]byte
	byKeyspaceID   map[uint32]*indexOverlay
	// visitedCounts has, by keyspace id, the number of changedRowKeys at the last MarkRowsVisited.
	visitedCounts map[uint32]int
	sizeBytes     int
}

// indexOverlay holds the entries of the written rows as of the first appliedCount of changedRowKeys.
type indexOverlay struct {
	entries       Writes
	entryByRowKey map[string][]byte
	appliedCount  int
}

// recordRollback follows the rollback of the changes after the first changeCount.
func (overlays *indexOverlays) recordRollback(changeCount int) {
	rowKeys := slices.SortedFunc(slices.Values(overlays.changedRowKeys[changeCount:]), bytes.Compare)
	overlays.changedRowKeys = append(overlays.changedRowKeys, slices.CompactFunc(rowKeys, bytes.Equal)...)
}

// GetWrittenEntries returns the entries that the written rows have in the index with keyspaceID.
func (buffer *Buffer) GetWrittenEntries(keyspaceID uint32, index *Index) (Writes, error) {
	overlays := &buffer.overlays
	overlay := overlays.byKeyspaceID[keyspaceID]
	if overlay == nil {
		if overlays.byKeyspaceID == nil {
			overlays.byKeyspaceID = map[uint32]*indexOverlay{}
		}
		overlay = &indexOverlay{entryByRowKey: map[string][]byte{}}
		overlays.byKeyspaceID[keyspaceID] = overlay
	}
	for ; overlay.appliedCount < len(overlays.changedRowKeys); overlay.appliedCount++ {
		rowKey := overlays.changedRowKeys[overlay.appliedCount]
		if keys.GetKeyspaceID(rowKey) != index.TableKeyspaceID {
			continue
		}
		if entry, isPresent := overlay.entryByRowKey[string(rowKey)]; isPresent {
			overlay.entries.tree.Delete(Write{Key: entry})
			delete(overlay.entryByRowKey, string(rowKey))
			overlays.sizeBytes -= len(entry) + len(rowKey) + writeOverheadBytes
		}
		if row, isPresent := buffer.Get(rowKey); isPresent && row.Operation == pb.Operation_OPERATION_PUT {
			entry, err := index.MakeEntry(rowKey, row.Value)
			if err != nil {
				return Writes{}, err
			}
			overlay.entries.setWrite(Write{Key: entry, Operation: pb.Operation_OPERATION_PUT})
			overlay.entryByRowKey[string(rowKey)] = entry
			overlays.sizeBytes += len(entry) + len(rowKey) + writeOverheadBytes
		}
	}
	return overlay.entries.cloneTree(), nil
}

// GetOverlayBytes returns the memory of the entries that GetWrittenEntries keeps.
func (buffer *Buffer) GetOverlayBytes() int { return buffer.overlays.sizeBytes }

// ListUnvisitedRows returns the puts and deletions of a table's rows since MarkRowsVisited. It may repeat a key.
func (buffer *Buffer) ListUnvisitedRows(keyspaceID uint32) (rows []Write) {
	for _, rowKey := range buffer.overlays.changedRowKeys[buffer.overlays.visitedCounts[keyspaceID]:] {
		if keys.GetKeyspaceID(rowKey) != keyspaceID {
			continue
		}
		if buffered, isPresent := buffer.FindChange(rowKey); isPresent {
			rows = append(rows, buffered)
		}
	}
	return rows
}

// MarkRowsVisited empties the result of ListUnvisitedRows.
func (buffer *Buffer) MarkRowsVisited(keyspaceID uint32) {
	if buffer.overlays.visitedCounts == nil {
		buffer.overlays.visitedCounts = map[uint32]int{}
	}
	buffer.overlays.visitedCounts[keyspaceID] = len(buffer.overlays.changedRowKeys)
}
