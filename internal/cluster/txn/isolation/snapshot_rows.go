package isolation

// A client may compute a write from a row that it has read from the snapshot. Such a row conflicts with every
// version since that read, although the write itself reads the latest one. InnoDB would lose the other update.

import (
	"cmp"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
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

// SnapshotRows has the statements in which the client has seen rows. It is not safe for concurrent use. The zero value is empty.
type SnapshotRows struct {
	// Timestamp is that of the current snapshot, or 0 until it is read.
	Timestamp uint64

	byKey        map[string]snapshotRead
	byKeyspaceID map[uint32]snapshotRead
	// firstTimestamp is that of the first snapshot that has shown a row, or 0.
	firstTimestamp         uint64
	finishedStatementCount uint32
	// tables is indexed by keyspace id.
	tables    map[uint32]*tableRows
	sizeBytes int
}

func (rows *SnapshotRows) getStatementNumber() uint32 { return rows.finishedStatementCount + 1 }

// FinishStatement precedes each statement but the first.
func (rows *SnapshotRows) FinishStatement() { rows.finishedStatementCount++ }

// GetSizeBytes returns the memory of the recorded keys.
func (rows *SnapshotRows) GetSizeBytes() int { return rows.sizeBytes }

func (rows *SnapshotRows) setRead(rowKey []byte, read snapshotRead) {
	previousCount := len(rows.byKey)
	if rows.byKey[string(rowKey)] = read; len(rows.byKey) > previousCount {
		rows.sizeBytes += len(rowKey) + snapshotRowBytes
	}
}

// extendRead returns read with the current statement and with timestamp.
func (rows *SnapshotRows) extendRead(read snapshotRead, timestamp uint64) snapshotRead {
	read.timestamp, read.lastStatement = timestamp, rows.getStatementNumber()
	return read
}

// RecordRow follows the read of a row, or of its absence, from the snapshot. isOwnVersion means that the transaction has
// written it. RecordRow returns false if the statement need not record further rows of that table.
func (rows *SnapshotRows) RecordRow(rowKey []byte, isOwnVersion bool) (needsFurtherRows bool) {
	if rows.Timestamp == 0 || faults.IsDisabled(faults.SnapshotRowConflict) {
		return false
	}
	if rows.byKey == nil {
		rows.byKey, rows.byKeyspaceID, rows.firstTimestamp = map[string]snapshotRead{}, map[uint32]snapshotRead{}, rows.Timestamp
	}
	switch {
	case isOwnVersion:
	case len(rows.byKey) < MaxSnapshotRowCount:
		rows.setRead(rowKey, rows.extendRead(rows.byKey[string(rowKey)], rows.Timestamp))
		rows.getTable(keys.GetKeyspaceID(rowKey)).lastReadStatement = rows.getStatementNumber()
	default:
		rows.RecordScan(keys.GetKeyspaceID(rowKey))
		return false
	}
	return true
}

// RecordScan counts all rows of a keyspace as read from the snapshot. It follows a RecordRow that has returned true.
func (rows *SnapshotRows) RecordScan(keyspaceID uint32) {
	rows.recordTable(keyspaceID, cmp.Or(rows.byKeyspaceID[keyspaceID].timestamp, rows.Timestamp))
}

// RecordRewrite counts all rows of a keyspace as read by earlier statements, because a rewrite has given the recorded rows other keys.
func (rows *SnapshotRows) RecordRewrite(keyspaceID uint32) {
	if rows.firstTimestamp != 0 {
		rows.recordTable(keyspaceID, rows.firstTimestamp)
	}
}

func (rows *SnapshotRows) recordTable(keyspaceID uint32, timestamp uint64) {
	rows.byKeyspaceID[keyspaceID] = rows.extendRead(snapshotRead{}, timestamp)
	rows.getTable(keyspaceID).lastReadStatement = rows.getStatementNumber()
}

// RecordLockedRow follows a locking read that has returned the latest version of a row to the client. Unless isUniqueLookup,
// that counts only for a row that the snapshot has not shown under this key.
func (rows *SnapshotRows) RecordLockedRow(rowKey []byte, isUniqueLookup bool) {
	if rows.byKey != nil && (isUniqueLookup || rows.FindRead(rowKey) == 0) {
		read := rows.byKey[string(rowKey)]
		read.rereadStatement = rows.getStatementNumber()
		rows.setRead(rowKey, read)
	}
}

// FindRead returns 0 unless the client has last seen the row in a snapshot.
func (rows *SnapshotRows) FindRead(rowKey []byte) (timestamp uint64) {
	if rows.byKey == nil {
		return 0
	}
	read := rows.byKey[string(rowKey)]
	if read.lastStatement > read.rereadStatement {
		return read.timestamp
	}
	if scan := rows.byKeyspaceID[keys.GetKeyspaceID(rowKey)]; scan.lastStatement > read.rereadStatement {
		return scan.timestamp
	}
	return 0
}
