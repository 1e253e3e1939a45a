package txn

// snapshot_rows.go identifies a row by its key, which another transaction may change. A written row that has changed since the snapshot
// therefore counts as read if a row that was read has changed too, and one search matches both. It also does if it has arrived at its
// key and a row that was read has left its own, or if one commit has moved a value between the two.

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/google/btree"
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

// maxSearchCount conditions are kept for each table, and are the bits of a uint64. The last one matches every row.
const maxSearchCount = 64

// HasSnapshot reports whether an interactive transaction has taken the snapshot of its plain reads.
func (transaction *Transaction) HasSnapshot() bool {
	return transaction.interactive != nil && transaction.interactive.snapshotTimestamp != 0
}

// RecordSearch precedes a write or a locking read that can find a row of a keyspace without naming its primary key.
// mayMatch is as in ReadRecord, and isInSpans is false for a row that the statement's keys exclude. Either may be nil. It has no effect unless HasSnapshot.
func (transaction *Transaction) RecordSearch(keyspaceID uint32, mayMatch, isInSpans func(tuple []byte) bool) {
	if !transaction.HasSnapshot() || faults.IsDisabled(faults.MovedRowSearch) {
		return
	}
	rows := &transaction.interactive.snapshotRows
	searches := rows.searches[keyspaceID]
	if len(searches) == maxSearchCount {
		return
	}
	if len(searches) == maxSearchCount-1 {
		mayMatch, isInSpans = nil, nil
	}
	if rows.searches == nil {
		rows.searches = map[uint32][]rowSearch{}
	}
	rows.searches[keyspaceID] = append(searches, rowSearch{ReadRecord{MayMatch: mayMatch}, ReadRecord{MayMatch: isInSpans}})
}

// rowSearch has the arguments of RecordSearch. The spans come from the latest values, which may have followed a moved row.
// They therefore count only for a written row whose key the snapshot has too.
type rowSearch struct{ condition, spans ReadRecord }

// matchSearches returns the bits of the searches that match tuple, among those in mask.
func matchSearches(searches []rowSearch, mask uint64, tuple []byte, ignoresSpans bool) (matches uint64) {
	for index := range searches {
		if bit := uint64(1) << index; mask&bit != 0 && (ignoresSpans || searches[index].spans.isMatch(tuple)) && searches[index].condition.isMatch(tuple) {
			matches |= bit
		}
	}
	return matches
}

// recordUnreadWrite follows a write of an existing row, even one that changes nothing.
// isRepeated is set if the transaction has already changed the row, whose plain reads have then not shown the snapshot's version.
func (rows *snapshotRows) recordUnreadWrite(rowKey []byte, isRepeated bool) {
	keyspaceID := keys.GetKeyspaceID(rowKey)
	timestamp, isRead := rows.byKey[string(rowKey)]
	isRead = isRead && (!isRepeated || timestamp == 0)
	if _, isTableRead := rows.uniqueFields[keyspaceID]; isTableRead && !isRead {
		if rows.unreadKeys == nil {
			rows.unreadKeys = map[uint32][][]byte{}
		}
		rows.unreadKeys[keyspaceID] = append(rows.unreadKeys[keyspaceID], bytes.Clone(rowKey))
		rows.sizeBytes += len(rowKey) + snapshotRowBytes
	}
}

// checkMovedRows returns errRowMoved if a write may replace a row that the snapshot has shown under another key.
func (transaction *Transaction) checkMovedRows(ctx context.Context, writes *btree.BTreeG[write]) error {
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
		if err := transaction.findMovedRow(ctx, keyspaceID, readKeys, writes); err != nil {
			return err
		}
	}
	rows.unreadKeys = nil
	return nil
}

// findMovedRow takes the read rows of one table by the timestamp of their snapshot.
func (transaction *Transaction) findMovedRow(ctx context.Context, keyspaceID uint32, readKeys map[uint64][][]byte, writes *btree.BTreeG[write]) error {
	rows := &transaction.interactive.snapshotRows
	rows.unreadKeys[keyspaceID] = sortDistinctKeys(rows.unreadKeys[keyspaceID])
	writtenKeys, uniqueFields, searches := rows.unreadKeys[keyspaceID], rows.uniqueFields[keyspaceID], rows.searches[keyspaceID]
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
	// newRowSearches match a written row whose key the snapshot lacks, and matchedSearches any other.
	var matchedSearches, newRowSearches uint64
	err := transaction.visitChangedRows(ctx, writtenKeys, lastTimestamp, timestamps[0], func(row *pb.KeyValue, earlier []byte) error {
		hasArrived = hasArrived || earlier == nil || !identity.hasEqualFields(row.Value, earlier)
		if earlier == nil {
			newRowSearches |= matchSearches(searches, ^newRowSearches, row.Value, true)
		} else {
			matchedSearches |= matchSearches(searches, ^matchedSearches, row.Value, false)
		}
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
			// A read after a write has not shown the snapshot's version, and a write after a read conflicts by itself.
			if matchSearches(searches, matchedSearches, row.Value, false)|matchSearches(searches, newRowSearches, row.Value, true) != 0 && !isWritten(writes, row.Key) {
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

// isWritten accepts nil for writes.
func isWritten(writes *btree.BTreeG[write], key []byte) bool {
	if writes == nil {
		return false
	}
	buffered, isPresent := writes.Get(write{key: key})
	return isPresent && buffered.operation != pb.Operation_OPERATION_LOCK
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

// VisitRowsAheadOfSnapshot calls visit with the stored version of each row of a keyspace that the transaction
// has written since the last successful call, and of which its snapshot has another version or none.
func (transaction *Transaction) VisitRowsAheadOfSnapshot(ctx context.Context, keyspaceID uint32, visit func(rowKey, tuple []byte) error) error {
	state, overlays := transaction.interactive, &transaction.overlays
	if state == nil || state.snapshotTimestamp == 0 || len(overlays.changedRowKeys) == overlays.visitedCounts[keyspaceID] {
		return nil
	}
	var rowKeys [][]byte
	for _, rowKey := range overlays.changedRowKeys[overlays.visitedCounts[keyspaceID]:] {
		if keys.GetKeyspaceID(rowKey) != keyspaceID {
			continue
		}
		if buffered, isPresent := transaction.findWrite(rowKey); isPresent && !buffered.isNewRow && buffered.exclusiveTimestamp > state.snapshotTimestamp {
			rowKeys = append(rowKeys, rowKey)
		}
	}
	rowKeys = sortDistinctKeys(rowKeys)
	isUnchanged, err := transaction.hasNoCommitSince(ctx, state.snapshotTimestamp, rowKeys, false)
	if err == nil && !isUnchanged {
		err = transaction.visitChangedRows(ctx, rowKeys, transaction.identity.timestamp, state.snapshotTimestamp, func(row *pb.KeyValue, _ []byte) error {
			return visit(row.Key, row.Value)
		})
	}
	if err != nil {
		return err
	}
	if overlays.visitedCounts == nil {
		overlays.visitedCounts = map[uint32]int{}
	}
	overlays.visitedCounts[keyspaceID] = len(overlays.changedRowKeys)
	return nil
}

// HasWritten reports whether the transaction has put or deleted key.
func (transaction *Transaction) HasWritten(key []byte) bool {
	_, isPresent := transaction.findWrite(key)
	return isPresent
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
