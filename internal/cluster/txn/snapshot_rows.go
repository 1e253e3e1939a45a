package txn

// A client may compute a write from a row that it has read from the snapshot. Such a row conflicts with every
// version since that read, although the write itself reads the latest one. InnoDB would lose the other update.

import (
	"cmp"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// MaxSnapshotRowCount rows are recorded singly. A further one stands for all rows of its table.
	MaxSnapshotRowCount = 1 << 16
	snapshotRowBytes    = 64
)

// snapshotRead describes the reads of a row or of a whole table. Statements have numbers from 1, and 0 stands for none.
type snapshotRead struct {
	// timestamp is that of the snapshot, or 0 if only a locking read has returned the row.
	timestamp     uint64
	lastStatement uint32
	// rereadStatement is the last locking read that has returned the row.
	rereadStatement uint32
}

// snapshotRows has the statements in which the client has seen rows. It is not safe for concurrent use.
type snapshotRows struct {
	byKey        map[string]snapshotRead
	byKeyspaceID map[uint32]snapshotRead
	// timestamps are those of the snapshots that have shown a row. They ascend.
	timestamps             []uint64
	finishedStatementCount uint32
	// tables is indexed by keyspace id.
	tables    map[uint32]*tableRows
	sizeBytes int
}

func (rows *snapshotRows) getStatementNumber() uint32 { return rows.finishedStatementCount + 1 }

// listTimestamps returns timestamps and snapshotTimestamp, unless that is 0.
func (rows *snapshotRows) listTimestamps(snapshotTimestamp uint64) []uint64 {
	if count := len(rows.timestamps); snapshotTimestamp == 0 || count > 0 && rows.timestamps[count-1] == snapshotTimestamp {
		return rows.timestamps
	}
	return append(slices.Clip(rows.timestamps), snapshotTimestamp)
}

func (rows *snapshotRows) setRead(rowKey []byte, read snapshotRead) {
	previousCount := len(rows.byKey)
	if rows.byKey[string(rowKey)] = read; len(rows.byKey) > previousCount {
		rows.sizeBytes += len(rowKey) + snapshotRowBytes
	}
}

// extendRead returns read with the current statement and with timestamp.
func (rows *snapshotRows) extendRead(read snapshotRead, timestamp uint64) snapshotRead {
	read.timestamp, read.lastStatement = timestamp, rows.getStatementNumber()
	return read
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
		rows.byKey, rows.byKeyspaceID = map[string]snapshotRead{}, map[uint32]snapshotRead{}
	}
	switch rows.timestamps = rows.listTimestamps(state.snapshotTimestamp); {
	case transaction.HasWritten(rowKey):
		// The client has seen its own version.
	case len(rows.byKey) < MaxSnapshotRowCount:
		rows.setRead(rowKey, rows.extendRead(rows.byKey[string(rowKey)], state.snapshotTimestamp))
		rows.getTable(keys.GetKeyspaceID(rowKey)).lastReadStatement = rows.getStatementNumber()
	default:
		transaction.RecordSnapshotScan(keys.GetKeyspaceID(rowKey))
		return false
	}
	return true
}

// RecordSnapshotScan counts all rows of a keyspace as read from the snapshot. It follows a RecordSnapshotRow that has returned true.
func (transaction *Transaction) RecordSnapshotScan(keyspaceID uint32) {
	state := transaction.interactive
	read := state.snapshotRows.byKeyspaceID[keyspaceID]
	state.snapshotRows.getTable(keyspaceID).lastReadStatement = state.snapshotRows.getStatementNumber()
	state.snapshotRows.byKeyspaceID[keyspaceID] = state.snapshotRows.extendRead(read, cmp.Or(read.timestamp, state.snapshotTimestamp))
}

// RecordSnapshotKeyspace counts all rows of a keyspace as read by earlier statements, because a rewrite has given the recorded rows other keys.
func (transaction *Transaction) RecordSnapshotKeyspace(keyspaceID uint32) {
	if state := transaction.interactive; state != nil && len(state.snapshotRows.timestamps) > 0 {
		rows := &state.snapshotRows
		rows.byKeyspaceID[keyspaceID] = snapshotRead{timestamp: rows.timestamps[0], lastStatement: rows.getStatementNumber()}
		rows.getTable(keyspaceID).lastReadStatement = rows.getStatementNumber()
	}
}

// RecordLockedRow follows a locking read that has returned the latest version of a row to the client. Unless isUniqueLookup,
// that counts only for a row that the snapshot has not shown under this key.
func (transaction *Transaction) RecordLockedRow(rowKey []byte, isUniqueLookup bool) {
	if state := transaction.interactive; state != nil && state.snapshotRows.byKey != nil && (isUniqueLookup || state.findSnapshotRead(rowKey) == 0) {
		read := state.snapshotRows.byKey[string(rowKey)]
		read.rereadStatement = state.snapshotRows.getStatementNumber()
		state.snapshotRows.setRead(rowKey, read)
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
	read := state.snapshotRows.byKey[string(rowKey)]
	if read.lastStatement > read.rereadStatement {
		return read.timestamp
	}
	if scan := state.snapshotRows.byKeyspaceID[keys.GetKeyspaceID(rowKey)]; scan.lastStatement > read.rereadStatement {
		return scan.timestamp
	}
	return 0
}

// getReadTimestamp returns the readTimestamp of added, which replaces previous. previous is the zero value for a new key.
func (transaction *Transaction) getReadTimestamp(added, previous write) uint64 {
	timestamp, state := transaction.identity.timestamp, transaction.interactive
	if previous.key != nil && (previous.operation != pb.Operation_OPERATION_LOCK || state == nil) {
		return cmp.Or(previous.readTimestamp, timestamp)
	}
	bounds := [4]uint64{previous.readTimestamp, added.readTimestamp}
	if state != nil && added.isRow && added.readTimestamp == 0 {
		bounds[2], bounds[3] = state.reusedTimestamp, state.findSnapshotRead(added.key)
	}
	for _, bound := range bounds {
		timestamp = min(timestamp, cmp.Or(bound, timestamp))
	}
	return timestamp
}
