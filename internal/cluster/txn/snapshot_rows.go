package txn

// A client may compute a write from a row that it has read from the snapshot. Such a row conflicts with every
// version since that read, although the write itself reads the latest one. InnoDB would lose the other update.

import (
	"cmp"
	"maps"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// MaxSnapshotRowCount rows are recorded singly. A further one stands for all rows of its table.
	MaxSnapshotRowCount = 1 << 16
	snapshotRowBytes    = 48
)

// snapshotRows has the timestamps at which the client has last seen rows. It is not safe for concurrent use.
type snapshotRows struct {
	// byKey has 0 for a row that a locking read has returned since. It takes precedence over byKeyspaceID.
	byKey        map[string]uint64
	byKeyspaceID map[uint32]uint64
	// uniqueFields has the argument of SetUniqueFields by keyspace id.
	uniqueFields map[uint32][]int
	// unreadKeys has the arguments of recordUnreadWrite by keyspace id.
	unreadKeys map[uint32][][]byte
	// searches has the arguments of RecordSearch by keyspace id.
	searches  map[uint32][]rowSearch
	sizeBytes int
}

func (rows *snapshotRows) setTimestamp(rowKey []byte, timestamp uint64) {
	if _, isPresent := rows.byKey[string(rowKey)]; !isPresent {
		rows.sizeBytes += len(rowKey) + snapshotRowBytes
	}
	rows.byKey[string(rowKey)] = timestamp
}

// RecordSnapshotRow follows the read of a row, or of its absence, from the snapshot of an interactive transaction. It
// returns false if the statement need not record further rows of that table.
func (transaction *Transaction) RecordSnapshotRow(rowKey []byte) (needsFurtherRows bool) {
	state := transaction.interactive
	if state == nil || state.snapshotTimestamp == 0 || faults.IsDisabled(faults.SnapshotRowConflict) {
		return false
	}
	rows := &state.snapshotRows
	if rows.byKey == nil {
		rows.byKey, rows.byKeyspaceID = map[string]uint64{}, map[uint32]uint64{}
	}
	if len(rows.byKey) < MaxSnapshotRowCount {
		rows.setTimestamp(rowKey, state.snapshotTimestamp)
		return true
	}
	transaction.RecordSnapshotScan(keys.GetKeyspaceID(rowKey))
	return false
}

// RecordSnapshotScan counts all rows of a keyspace as read from the snapshot. It follows a RecordSnapshotRow that has returned true.
func (transaction *Transaction) RecordSnapshotScan(keyspaceID uint32) {
	if state := transaction.interactive; state.snapshotRows.byKeyspaceID[keyspaceID] == 0 {
		state.snapshotRows.byKeyspaceID[keyspaceID] = state.snapshotTimestamp
	}
}

// RecordSnapshotKeyspace counts all rows of a keyspace as read, because a rewrite has given the recorded rows other keys.
func (transaction *Transaction) RecordSnapshotKeyspace(keyspaceID uint32) {
	if transaction.interactive == nil {
		return
	}
	rows := &transaction.interactive.snapshotRows
	for _, timestamp := range slices.AppendSeq(slices.Collect(maps.Values(rows.byKey)), maps.Values(rows.byKeyspaceID)) {
		if timestamp != 0 {
			rows.byKeyspaceID[keyspaceID] = min(timestamp, cmp.Or(rows.byKeyspaceID[keyspaceID], timestamp))
		}
	}
}

// RecordLockedRow follows a locking read that has returned the latest version of a row to the client. Unless isUniqueLookup,
// that counts only for a row that the snapshot has not shown under this key.
func (transaction *Transaction) RecordLockedRow(rowKey []byte, isUniqueLookup bool) {
	if state := transaction.interactive; state != nil && state.snapshotRows.byKey != nil && (isUniqueLookup || state.findSnapshotRead(rowKey) == 0) {
		state.snapshotRows.setTimestamp(rowKey, 0)
	}
}

// ExpireLockedRows undoes the RecordLockedRow calls of a keyspace. It precedes a plain read of columns that those reads have not
// returned, which may show such a row under its earlier key.
func (transaction *Transaction) ExpireLockedRows(keyspaceID uint32) {
	if state := transaction.interactive; state != nil {
		maps.DeleteFunc(state.snapshotRows.byKey, func(rowKey string, timestamp uint64) bool {
			return timestamp == 0 && keys.GetKeyspaceID([]byte(rowKey)) == keyspaceID
		})
	}
}

// LockReadRow is Lock for a locking read, whose result depends on no earlier read of the snapshot.
func (transaction *Transaction) LockReadRow(key []byte) error {
	return transaction.addWrite(write{key: key, operation: pb.Operation_OPERATION_LOCK, isRow: true, readTimestamp: transaction.getStatementTimestamp()})
}

// getStatementTimestamp returns the timestamp of the current statement's writes and locking reads.
func (transaction *Transaction) getStatementTimestamp() uint64 {
	if state := transaction.interactive; state != nil && state.reusedTimestamp != 0 {
		return state.reusedTimestamp
	}
	return transaction.identity.timestamp
}

// findSnapshotRead returns 0 unless the client has last seen the row in a snapshot. state may be nil.
func (state *interactiveState) findSnapshotRead(rowKey []byte) (timestamp uint64) {
	if state == nil || state.snapshotRows.byKey == nil {
		return 0
	}
	if timestamp, isPresent := state.snapshotRows.byKey[string(rowKey)]; isPresent {
		return timestamp
	}
	return state.snapshotRows.byKeyspaceID[keys.GetKeyspaceID(rowKey)]
}

// getReadTimestamp returns the readTimestamp of added, which replaces previous. previous is the zero value for a new key.
func (transaction *Transaction) getReadTimestamp(added, previous write) uint64 {
	timestamp, state := transaction.identity.timestamp, transaction.interactive
	if previous.key != nil && (previous.operation != pb.Operation_OPERATION_LOCK || state == nil) {
		// The previous write may have preceded the plain read from which this one derives.
		if state != nil && added.isRow && added.readTimestamp == 0 && !previous.isNewRow && previous.readTimestamp > state.snapshotTimestamp &&
			!faults.IsDisabled(faults.MovedRowRepeatedWrite) {
			state.snapshotRows.recordUnreadWrite(added.key, true)
		}
		return cmp.Or(previous.readTimestamp, timestamp)
	}
	bounds := [4]uint64{previous.readTimestamp, added.readTimestamp}
	if state != nil && added.isRow && added.readTimestamp == 0 {
		bounds[2], bounds[3] = state.reusedTimestamp, state.findSnapshotRead(added.key)
		if !added.isNewRow {
			state.snapshotRows.recordUnreadWrite(added.key, false)
		}
	}
	for _, bound := range bounds {
		timestamp = min(timestamp, cmp.Or(bound, timestamp))
	}
	return timestamp
}
