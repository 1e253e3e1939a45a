package txn

// snapshot_rows.go identifies a row by its key, which another transaction may change. A row that has arrived at its key
// since the snapshot therefore counts as read if a row that was read has left its own key.

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

var errRowMoved = &ConflictError{Reason: "another transaction may have changed the primary key of a row that this one has read and writes"}

// SetUniqueFields precedes the RecordSnapshotRow of a keyspace. Two versions of a key with different values in fieldIndexes count as different rows.
func (transaction *Transaction) SetUniqueFields(keyspaceID uint32, fieldIndexes []int) {
	if state := transaction.interactive; state != nil {
		if state.snapshotRows.uniqueFields == nil {
			state.snapshotRows.uniqueFields = map[uint32][]int{}
		}
		state.snapshotRows.uniqueFields[keyspaceID] = fieldIndexes
	}
}

// recordUnreadWrite follows a write of an existing row, even one that changes nothing.
func (rows *snapshotRows) recordUnreadWrite(rowKey []byte) {
	keyspaceID := keys.GetKeyspaceID(rowKey)
	_, isRead := rows.byKey[string(rowKey)]
	if _, isTableRead := rows.uniqueFields[keyspaceID]; isTableRead && !isRead {
		if rows.unreadKeys == nil {
			rows.unreadKeys = map[uint32][][]byte{}
		}
		rows.unreadKeys[keyspaceID] = append(rows.unreadKeys[keyspaceID], bytes.Clone(rowKey))
		rows.sizeBytes += len(rowKey) + snapshotRowBytes
	}
}

// checkMovedRows returns errRowMoved if a write may replace a row that the snapshot has shown under another key.
func (transaction *Transaction) checkMovedRows(ctx context.Context) error {
	state := transaction.interactive
	if state == nil || len(state.snapshotRows.unreadKeys) == 0 || faults.IsDisabled(faults.MovedRowCheck) {
		return nil
	}
	rows, unreadKeys := &state.snapshotRows, state.snapshotRows.unreadKeys
	for _, keyspaceID := range slices.Sorted(maps.Keys(unreadKeys)) {
		readKeys := map[uint64][][]byte{}
		for key, timestamp := range rows.byKey {
			if rowKey := []byte(key); timestamp != 0 && timestamp < transaction.identity.timestamp && keys.GetKeyspaceID(rowKey) == keyspaceID {
				readKeys[timestamp] = append(readKeys[timestamp], rowKey)
			}
		}
		if err := transaction.findMovedRow(ctx, sortDistinctKeys(unreadKeys[keyspaceID]), readKeys, rows.uniqueFields[keyspaceID]); err != nil {
			return err
		}
	}
	return nil
}

// findMovedRow takes the rows of one table: sorted writtenKeys, and readKeys by the timestamp of their snapshot.
func (transaction *Transaction) findMovedRow(ctx context.Context, writtenKeys [][]byte, readKeys map[uint64][][]byte, uniqueFields []int) error {
	timestamps, lastTimestamp := slices.Sorted(maps.Keys(readKeys)), transaction.identity.timestamp
	if len(timestamps) == 0 {
		return nil
	}
	if isUnchanged, err := transaction.hasNoCommitSince(ctx, timestamps[0], writtenKeys, false); isUnchanged || err != nil {
		return err
	}
	if hasArrived, err := transaction.hasMissingRow(ctx, writtenKeys, lastTimestamp, timestamps[0], uniqueFields); !hasArrived || err != nil {
		return err
	}
	for _, timestamp := range timestamps {
		if hasLeft, err := transaction.hasMissingRow(ctx, sortDistinctKeys(readKeys[timestamp]), timestamp, lastTimestamp, uniqueFields); err != nil {
			return err
		} else if hasLeft {
			return errRowMoved
		}
	}
	return nil
}

// hasMissingRow reports whether one of sortedKeys has a row at timestamp, and none with the same uniqueFields at otherTimestamp.
func (transaction *Transaction) hasMissingRow(ctx context.Context, sortedKeys [][]byte, timestamp, otherTimestamp uint64, uniqueFields []int) (bool, error) {
	readRows := func(page [][]byte, timestamp uint64) ([]*pb.KeyValue, error) {
		ctx, cancel := transaction.makeOperationContext(ctx)
		defer cancel()
		pairs, err := transaction.client.kv.Get(ctx, timestamp, page)
		return pairs, convertError(err)
	}
	record := ReadRecord{FieldIndexes: append([]int{}, uniqueFields...)}
	for page := range slices.Chunk(sortedKeys, comparedKeyCount) {
		pairs, err := readRows(page, timestamp)
		if err != nil {
			return false, err
		}
		otherPairs, err := readRows(page, otherTimestamp)
		if err != nil {
			return false, err
		}
		for _, pair := range pairs {
			if index, isFound := findPair(otherPairs, pair.Key); !isFound || !record.hasEqualFields(pair.Value, otherPairs[index].Value) {
				return true, nil
			}
		}
	}
	return false, nil
}
