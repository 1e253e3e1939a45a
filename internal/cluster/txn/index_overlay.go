package txn

// The buffered entries of an interactive transaction are the difference from the row versions that it has replaced. A scan
// at another timestamp can meet the entries of other versions. It therefore ignores the stored entries of every
// written row, and takes that row's entry from an overlay.

import (
	"bytes"
	"slices"

	"github.com/google/btree"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// Index relates the entries of a secondary index to their rows.
type Index struct {
	TableKeyspaceID uint32
	MakeEntry       func(rowKey, tuple []byte) ([]byte, error)
	AppendRowKey    func(destination, entry []byte) ([]byte, error)
}

// indexOverlays are built by the first scan that needs them. Transaction.mutex guards them.
type indexOverlays struct {
	// changedRowKeys has an element for each write of a row, and for each rollback of one.
	changedRowKeys [][]byte
	byKeyspaceID   map[uint32]*indexOverlay
	// visitedCounts has, by keyspace id, the number of changedRowKeys that VisitRowsAheadOfSnapshot has passed.
	visitedCounts map[uint32]int
	sizeBytes     int
}

// indexOverlay holds the entries of the written rows as of the first appliedCount of changedRowKeys.
type indexOverlay struct {
	entries       *btree.BTreeG[write]
	entryByRowKey map[string][]byte
	appliedCount  int
}

// recordRollback follows the rollback of the changes after the first changeCount.
func (overlays *indexOverlays) recordRollback(changeCount int) {
	rowKeys := slices.SortedFunc(slices.Values(overlays.changedRowKeys[changeCount:]), bytes.Compare)
	overlays.changedRowKeys = append(overlays.changedRowKeys, slices.CompactFunc(rowKeys, bytes.Equal)...)
}

// getWrittenEntries returns the entries that the written rows have in the index with keyspaceID.
func (transaction *Transaction) getWrittenEntries(keyspaceID uint32, index *Index) (*btree.BTreeG[write], error) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	overlays := &transaction.overlays
	overlay := overlays.byKeyspaceID[keyspaceID]
	if overlay == nil {
		if overlays.byKeyspaceID == nil {
			overlays.byKeyspaceID = map[uint32]*indexOverlay{}
		}
		overlay = &indexOverlay{entries: newWriteBuffer(), entryByRowKey: map[string][]byte{}}
		overlays.byKeyspaceID[keyspaceID] = overlay
	}
	for ; overlay.appliedCount < len(overlays.changedRowKeys); overlay.appliedCount++ {
		rowKey := overlays.changedRowKeys[overlay.appliedCount]
		if keys.GetKeyspaceID(rowKey) != index.TableKeyspaceID {
			continue
		}
		if entry, isPresent := overlay.entryByRowKey[string(rowKey)]; isPresent {
			overlay.entries.Delete(write{key: entry})
			delete(overlay.entryByRowKey, string(rowKey))
			overlays.sizeBytes -= len(entry) + len(rowKey) + writeOverheadBytes
		}
		if row, isPresent := transaction.writes.Get(write{key: rowKey}); isPresent && row.operation == pb.Operation_OPERATION_PUT {
			entry, err := index.MakeEntry(rowKey, row.value)
			if err != nil {
				return nil, err
			}
			overlay.entries.ReplaceOrInsert(write{key: entry, operation: pb.Operation_OPERATION_PUT})
			overlay.entryByRowKey[string(rowKey)] = entry
			overlays.sizeBytes += len(entry) + len(rowKey) + writeOverheadBytes
		}
	}
	return overlay.entries.Clone(), nil
}

// removeWrittenRows removes from page the entries of the rows that writes changes.
func (index *Index) removeWrittenRows(page []*pb.KeyValue, writes *btree.BTreeG[write], view View) (_ []*pb.KeyValue, err error) {
	var rowKey []byte
	kept := page[:0]
	for _, pair := range page {
		if rowKey, err = index.AppendRowKey(rowKey[:0], pair.Key); err != nil {
			return nil, err
		}
		if row, isPresent := writes.Get(write{key: rowKey}); !isPresent || row.operation == pb.Operation_OPERATION_LOCK {
			kept = append(kept, pair)
		} else {
			view.recordPassedRow(rowKey)
		}
	}
	return kept, nil
}
