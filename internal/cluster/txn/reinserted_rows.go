package txn

// No origin records two ways in which a written row can continue a read one: it has taken over a unique value of that row,
// or it was inserted and that row was removed. See journal/row-origins.md.

import (
	"context"
	"maps"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
)

var (
	errRowReinserted    = &ConflictError{Reason: "other transactions have removed a row that this one has read, and may have inserted it again as one that it writes"}
	errUniqueValueMoved = &ConflictError{Reason: "another transaction has moved a unique value from a row that this one has read to one that it writes"}
)

// RowHasher returns a hash for each of a row's values in a unique secondary index. The hash also depends on the index.
type RowHasher func(ctx context.Context, rowKey, tuple []byte) ([]uint64, error)

// AddRowHasher precedes the RecordSnapshotRow of a keyspace. A row has the hashes of all hashers of its keyspace.
func (transaction *Transaction) AddRowHasher(keyspaceID uint32, hasher RowHasher) {
	if state := transaction.interactive; state != nil {
		if state.snapshotRows.hashers == nil {
			state.snapshotRows.hashers = map[uint32][]RowHasher{}
		}
		state.snapshotRows.hashers[keyspaceID] = append(state.snapshotRows.hashers[keyspaceID], hasher)
	}
}

// keyChange has the results of a RowHasher in the snapshot and at the transaction's timestamp. Only an absent row has nil.
type keyChange struct{ before, after []uint64 }

// mayDeriveFrom reports whether a statement of read lies between the row's reread and its last write. A later one may show an untraced row twice.
func (written rowWrite) mayDeriveFrom(read snapshotRead) bool {
	return written.precedesRead(read) && (written.isUntraced || read.firstStatement <= written.lastStatement)
}

// successors are the written rows that may continue another row of the snapshot.
type successors struct {
	// insertedRows were inserted since the snapshot.
	insertedRows map[rowWrite]struct{}
	// byUniqueHash has the rows that have gained a unique value since the snapshot.
	byUniqueHash map[uint64][]rowWrite
	// statementBounds has the lowest rereadStatement, the highest lastStatement and any isUntraced of all, or is nil without a row.
	statementBounds *rowWrite
}

func makeSuccessors() *successors {
	return &successors{insertedRows: map[rowWrite]struct{}{}, byUniqueHash: map[uint64][]rowWrite{}}
}

// addRow ignores a row that is not inserted and has gained no unique value.
func (candidates *successors) addRow(written rowWrite, change keyChange, isInserted bool) {
	hasGainedValue := false
	for _, hash := range change.after {
		if !slices.Contains(change.before, hash) && !faults.IsDisabled(faults.MovedUniqueValue) {
			candidates.byUniqueHash[hash], hasGainedValue = append(candidates.byUniqueHash[hash], written), true
		}
	}
	if isInserted {
		candidates.insertedRows[written] = struct{}{}
	} else if !hasGainedValue {
		return
	}
	if candidates.statementBounds == nil {
		candidates.statementBounds = &written
	}
	bounds := candidates.statementBounds
	bounds.rereadStatement, bounds.lastStatement = min(bounds.rereadStatement, written.rereadStatement), max(bounds.lastStatement, written.lastStatement)
	bounds.isUntraced = bounds.isUntraced || written.isUntraced
}

// checkRead fails if one of candidates may continue a read row that had uniqueHashes in the snapshot.
func (candidates *successors) checkRead(read snapshotRead, uniqueHashes []uint64, isRemoved bool) error {
	for _, hash := range uniqueHashes {
		if slices.ContainsFunc(candidates.byUniqueHash[hash], func(written rowWrite) bool { return written.mayDeriveFrom(read) }) {
			return errUniqueValueMoved
		}
	}
	if !isRemoved {
		return nil
	}
	for written := range candidates.insertedRows {
		if written.mayDeriveFrom(read) {
			return errRowReinserted
		}
	}
	return nil
}

// checkSuccessors fails if one of candidates may continue a row that a plain read has shown at snapshotTimestamp.
func (transaction *Transaction) checkSuccessors(ctx context.Context, keyspaceID uint32, snapshotTimestamp uint64, candidates *successors) error {
	if candidates.statementBounds == nil {
		return nil
	}
	rows := &transaction.interactive.snapshotRows
	// A read of the whole table records no keys, so it counts as one of a removed row with every unique value.
	if err := candidates.checkRead(rows.byKeyspaceID[keyspaceID], slices.Collect(maps.Keys(candidates.byUniqueHash)), true); err != nil {
		return err
	}
	var readKeys [][]byte
	for key, read := range rows.byKey {
		if rowKey := []byte(key); read.timestamp == snapshotTimestamp && keys.GetKeyspaceID(rowKey) == keyspaceID && candidates.statementBounds.mayDeriveFrom(read) {
			readKeys = append(readKeys, rowKey)
		}
	}
	for page := range slices.Chunk(sortDistinctKeys(readKeys), tracedKeyCount) {
		replacements, err := transaction.findReplacements(ctx, snapshotTimestamp, transaction.identity.timestamp, page)
		if err != nil {
			return err
		}
		changes, err := transaction.readKeyChanges(ctx, rows.hashers[keyspaceID], snapshotTimestamp, page, page)
		if err != nil {
			return err
		}
		for index, change := range changes {
			isRemoved := change.before != nil && (change.after == nil || replacements[string(page[index])] != nil)
			if err := candidates.checkRead(rows.byKey[string(page[index])], change.before, isRemoved); err != nil {
				return err
			}
		}
	}
	return nil
}

// readKeyChanges reads each of earlierKeys at snapshotTimestamp, and the element of laterKeys with its index at the transaction's timestamp.
func (transaction *Transaction) readKeyChanges(ctx context.Context, hashers []RowHasher, snapshotTimestamp uint64, earlierKeys, laterKeys [][]byte) ([]keyChange, error) {
	earlier, err := transaction.hashStoredRows(ctx, hashers, snapshotTimestamp, earlierKeys)
	if err != nil {
		return nil, err
	}
	later, err := transaction.hashStoredRows(ctx, hashers, transaction.identity.timestamp, laterKeys)
	changes := make([]keyChange, len(laterKeys))
	for index := range changes {
		changes[index] = keyChange{earlier[string(earlierKeys[index])], later[string(laterKeys[index])]}
	}
	return changes, err
}

func (transaction *Transaction) hashStoredRows(ctx context.Context, hashers []RowHasher, timestamp uint64, rowKeys [][]byte) (hashesByKey map[string][]uint64, _ error) {
	hashesByKey = map[string][]uint64{}
	for page := range slices.Chunk(sortDistinctKeys(slices.Clone(rowKeys)), comparedKeyCount) {
		pairs, _, err := readComparison{transaction: transaction}.readRows(ctx, timestamp, page)
		if err != nil {
			return nil, convertError(err)
		}
		for _, pair := range pairs {
			rowHashes := []uint64{}
			for _, hasher := range hashers {
				hashes, err := hasher(ctx, pair.Key, pair.Value)
				if err != nil {
					return nil, err
				}
				rowHashes = append(rowHashes, hashes...)
			}
			hashesByKey[string(pair.Key)] = rowHashes
		}
	}
	return hashesByKey, nil
}
