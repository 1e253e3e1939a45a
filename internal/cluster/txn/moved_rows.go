package txn

// snapshot_rows.go identifies a row by its key, which another transaction may change. A row that has arrived at its key
// since the snapshot therefore counts as read if a row that was read has left its own key, or if one commit has moved a value between the two.

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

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
	rows.unreadKeys = nil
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
	identity, hasArrived := ReadRecord{FieldIndexes: append([]int{}, uniqueFields...)}, false
	// keysByValue has the written rows that have gained a value.
	keysByValue := map[uint64][][]byte{}
	err := transaction.visitChangedRows(ctx, writtenKeys, lastTimestamp, timestamps[0], func(row *pb.KeyValue, earlier []byte) error {
		hasArrived = hasArrived || earlier == nil || !identity.hasEqualFields(row.Value, earlier)
		for _, hash := range hashDifferingFields(row.Value, earlier) {
			keysByValue[hash] = append(keysByValue[hash], row.Key)
		}
		return nil
	})
	commits := commitFinder{transaction: transaction, minTimestamp: timestamps[0], timestampsByKey: map[string][]uint64{}}
	for index := 0; index < len(timestamps) && err == nil; index++ {
		timestamp := timestamps[index]
		err = transaction.visitChangedRows(ctx, sortDistinctKeys(readKeys[timestamp]), timestamp, lastTimestamp, func(row *pb.KeyValue, later []byte) error {
			if hasArrived && (later == nil || !identity.hasEqualFields(row.Value, later)) {
				return errRowMoved
			}
			for _, hash := range hashDifferingFields(row.Value, later) {
				if err := commits.checkSeparateCommits(ctx, row.Key, keysByValue[hash]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return err
}

// hashDifferingFields returns a hash of the index and the value of each field of tuple that otherTuple, which may be nil, lacks.
func hashDifferingFields(tuple, otherTuple []byte) (hashes []uint64) {
	// The statements have decoded both.
	fields, _ := keys.SplitTuple(nil, tuple)
	otherFields, _ := keys.SplitTuple(nil, otherTuple)
	for index, field := range fields {
		if field != nil && !isEqualField(field, keys.GetField(otherFields, index)) {
			hashes = append(hashes, xxh3.HashSeed(field, uint64(index)))
		}
	}
	return hashes
}

// maxCommitSearchCount limits the requests and the comparisons of a commitFinder. Beyond it, a row counts as moved.
const maxCommitSearchCount = 1024

// commitFinder lists the commits of keys from minTimestamp to the transaction's identity.
type commitFinder struct {
	transaction     *Transaction
	minTimestamp    uint64
	timestampsByKey map[string][]uint64
	searchCount     int
}

// checkSeparateCommits returns errRowMoved if one commit has written readKey and one of writtenKeys. Otherwise a value that has
// left one row and appeared in the other is no evidence of a move: a job takes the state that an earlier one has left.
func (finder *commitFinder) checkSeparateCommits(ctx context.Context, readKey []byte, writtenKeys [][]byte) error {
	for _, writtenKey := range writtenKeys {
		readCommits, err := finder.listCommits(ctx, readKey)
		if err != nil {
			return err
		}
		writtenCommits, err := finder.listCommits(ctx, writtenKey)
		if err != nil {
			return err
		}
		isShared := func(timestamp uint64) bool { return slices.Contains(readCommits, timestamp) }
		if finder.searchCount++; finder.searchCount > maxCommitSearchCount || slices.ContainsFunc(writtenCommits, isShared) {
			return errRowMoved
		}
	}
	return nil
}

func (finder *commitFinder) listCommits(ctx context.Context, key []byte) ([]uint64, error) {
	timestamps, isListed := finder.timestampsByKey[string(key)]
	if isListed {
		return timestamps, nil
	}
	ctx, cancel := finder.transaction.makeOperationContext(ctx)
	defer cancel()
	for readTimestamp := finder.transaction.identity.timestamp; finder.searchCount <= maxCommitSearchCount; finder.searchCount++ {
		successor, err := finder.transaction.client.kv.ReadConflictTimestamp(ctx, readTimestamp, key)
		if err != nil || successor <= finder.minTimestamp+1 {
			finder.timestampsByKey[string(key)] = timestamps
			return timestamps, convertError(err)
		}
		timestamps, readTimestamp = append(timestamps, successor-1), successor-2
	}
	return nil, errRowMoved
}

// visitChangedRows calls visit for each of sortedKeys that has a row at timestamp, and another one or none, which is nil, at otherTimestamp.
func (transaction *Transaction) visitChangedRows(ctx context.Context, sortedKeys [][]byte, timestamp, otherTimestamp uint64, visit func(row *pb.KeyValue, otherTuple []byte) error) error {
	comparison := readComparison{transaction: transaction}
	for page := range slices.Chunk(sortedKeys, comparedKeyCount) {
		pairs, _, err := comparison.readRows(ctx, timestamp, page)
		if err != nil {
			return convertError(err)
		}
		otherPairs, _, err := comparison.readRows(ctx, otherTimestamp, page)
		for position := 0; position < len(pairs) && err == nil; position++ {
			if index, isFound := findPair(otherPairs, pairs[position].Key); !isFound {
				err = visit(pairs[position], nil)
			} else if !bytes.Equal(pairs[position].Value, otherPairs[index].Value) {
				err = visit(pairs[position], makeNonNil(otherPairs[index].Value))
			}
		}
		if err != nil {
			return convertError(err)
		}
	}
	return nil
}
