package txn

// A client can also move a row by deleting it and inserting it again, which no origin records. A written row that was inserted
// since the snapshot is therefore compared with the read rows that were removed. See journal/row-origins.md.

import (
	"context"
	"slices"

	"rangefill/internal/encoding/keys"
)

// maxComparedPairCount limits the comparisons of one check. Beyond it, a row counts as reinserted.
const maxComparedPairCount = 1 << 22

var errRowReinserted = &ConflictError{Reason: "other transactions have removed a row that this one has read, and may have inserted it again as one that it writes"}

// RowHasher compares the rows of one table.
type RowHasher struct {
	// HashColumns returns a hash for each column, which is equal for the values that SQL compares as equal.
	HashColumns func(rowKey, tuple []byte) ([]uint64, error)
	// UniqueColumns are those of the unique secondary indexes. Two versions that differ in one count as different rows.
	UniqueColumns []int
}

// SetRowHasher precedes the RecordSnapshotRow of a keyspace.
func (transaction *Transaction) SetRowHasher(keyspaceID uint32, hasher RowHasher) {
	if state := transaction.interactive; state != nil {
		if state.snapshotRows.hashers == nil {
			state.snapshotRows.hashers = map[uint32]RowHasher{}
		}
		state.snapshotRows.hashers[keyspaceID] = hasher
	}
}

// keyChange has the results of HashColumns in the snapshot and at the transaction's timestamp, or nil for an absent row.
type keyChange struct{ before, after []uint64 }

// hasNewIdentity requires both rows.
func (hasher RowHasher) hasNewIdentity(change keyChange) bool {
	return slices.ContainsFunc(hasher.UniqueColumns, func(index int) bool { return change.before[index] != change.after[index] })
}

// insertion has, as after, a written row that the snapshot lacks.
type insertion struct {
	keyChange
	written rowWrite
}

// mayDeriveFrom reports whether a statement of read lies between the row's reread and its last write.
func (inserted insertion) mayDeriveFrom(read snapshotRead) bool {
	return inserted.written.precedesRead(read) && read.firstStatement <= inserted.written.lastStatement
}

// mayRestore is false if both keys have a row at both times, and no columns lead first to the removed row and then to the inserted one.
func (inserted insertion) mayRestore(removal keyChange) bool {
	if inserted.before == nil || removal.after == nil {
		return true
	}
	hasLeft, hasArrived := false, false
	for index, hash := range removal.before {
		if hash == inserted.after[index] {
			hasLeft, hasArrived = hasLeft || hash != removal.after[index], hasArrived || hash != inserted.before[index]
		}
	}
	return hasLeft && hasArrived
}

// checkInsertions returns errRowReinserted if one of insertions may be a row that a plain read has shown at snapshotTimestamp.
func (transaction *Transaction) checkInsertions(ctx context.Context, keyspaceID uint32, snapshotTimestamp uint64, insertions []insertion) error {
	if len(insertions) == 0 {
		return nil
	}
	rows := &transaction.interactive.snapshotRows
	if slices.ContainsFunc(insertions, func(inserted insertion) bool { return inserted.mayDeriveFrom(rows.byKeyspaceID[keyspaceID]) }) {
		return errRowReinserted
	}
	anyInsertion := insertions[0]
	for _, inserted := range insertions {
		anyInsertion.written.rereadStatement = min(anyInsertion.written.rereadStatement, inserted.written.rereadStatement)
		anyInsertion.written.lastStatement = max(anyInsertion.written.lastStatement, inserted.written.lastStatement)
	}
	var readKeys [][]byte
	for key, read := range rows.byKey {
		if rowKey := []byte(key); read.timestamp == snapshotTimestamp && keys.GetKeyspaceID(rowKey) == keyspaceID && anyInsertion.mayDeriveFrom(read) {
			readKeys = append(readKeys, rowKey)
		}
	}
	hasher, pairCount := rows.hashers[keyspaceID], 0
	for page := range slices.Chunk(sortDistinctKeys(readKeys), tracedKeyCount) {
		replacements, err := transaction.findReplacements(ctx, snapshotTimestamp, transaction.identity.timestamp, page)
		if err != nil {
			return err
		}
		changes, err := transaction.readKeyChanges(ctx, hasher, snapshotTimestamp, page, page)
		if err != nil {
			return err
		}
		for index, change := range changes {
			if change.before == nil || change.after != nil && replacements[string(page[index])] == nil && !hasher.hasNewIdentity(change) {
				continue
			}
			read := rows.byKey[string(page[index])]
			mayBeSameRow := func(inserted insertion) bool { return inserted.mayDeriveFrom(read) && inserted.mayRestore(change) }
			if pairCount += len(insertions); pairCount > maxComparedPairCount || slices.ContainsFunc(insertions, mayBeSameRow) {
				return errRowReinserted
			}
		}
	}
	return nil
}

// readKeyChanges reads each of earlierKeys at snapshotTimestamp, and the element of laterKeys with its index at the transaction's timestamp.
func (transaction *Transaction) readKeyChanges(ctx context.Context, hasher RowHasher, snapshotTimestamp uint64, earlierKeys, laterKeys [][]byte) ([]keyChange, error) {
	earlier, err := transaction.hashStoredRows(ctx, hasher, snapshotTimestamp, earlierKeys)
	if err != nil {
		return nil, err
	}
	later, err := transaction.hashStoredRows(ctx, hasher, transaction.identity.timestamp, laterKeys)
	changes := make([]keyChange, len(laterKeys))
	for index := range changes {
		changes[index] = keyChange{earlier[string(earlierKeys[index])], later[string(laterKeys[index])]}
	}
	return changes, err
}

func (transaction *Transaction) hashStoredRows(ctx context.Context, hasher RowHasher, timestamp uint64, rowKeys [][]byte) (hashesByKey map[string][]uint64, _ error) {
	hashesByKey = map[string][]uint64{}
	for page := range slices.Chunk(sortDistinctKeys(slices.Clone(rowKeys)), comparedKeyCount) {
		pairs, _, err := readComparison{transaction: transaction}.readRows(ctx, timestamp, page)
		for index := 0; index < len(pairs) && err == nil; index++ {
			hashesByKey[string(pairs[index].Key)], err = hasher.HashColumns(pairs[index].Key, pairs[index].Value)
		}
		if err != nil {
			return nil, convertError(err)
		}
	}
	return hashesByKey, nil
}
