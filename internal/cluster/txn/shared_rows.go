package txn

// Several transactions may hold a shared lock of one row. Each commits a lock record on it, which fails a writer that has read
// the row earlier. The holders must not fail each other by those records, so they commit in turn, each under a new
// start timestamp at which it has found the row unchanged. See journal/lock-table.md.

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/google/btree"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// sharedReadTimestamp is the readTimestamp of a row that has only a shared lock. Its conflicts begin at the start timestamp.
const sharedReadTimestamp = math.MaxUint64

// ShareRows follows the read of rowKeys from View. The commit then fails unless the existence and the fields fieldIndexes (nil
// for all) of those rows are unchanged. So does that of every writer that has read one of them before this commit.
// LockRows with IsShared should precede the read, so that such a writer waits instead.
func (transaction *Transaction) ShareRows(ctx context.Context, rowKeys [][]byte, fieldIndexes []int) (err error) {
	if len(rowKeys) == 0 {
		return nil
	}
	if err := transaction.confirmSnapshot(ctx); err != nil {
		return err
	}
	record := &ReadRecord{timestamp: transaction.getStatementTimestamp(), FieldIndexes: fieldIndexes}
	for _, key := range rowKeys {
		if faults.IsDisabled(faults.SharedRowRecord) {
			break
		}
		if err = transaction.addWrite(write{key: key, operation: pb.Operation_OPERATION_LOCK, isRow: true, readTimestamp: sharedReadTimestamp}); err != nil {
			break
		}
	}
	// After an error, the buffer may keep some of the locks.
	for _, key := range rowKeys {
		if transaction.sharedRows.addClaim(key, record) {
			record.rowKeys = append(record.rowKeys, bytes.Clone(key))
		}
	}
	if record.rowKeys = sortDistinctKeys(record.rowKeys); len(record.rowKeys) > 0 {
		transaction.sharedRows.records = append(transaction.sharedRows.records, record)
	}
	return err
}

// sharedRows are the reads of ShareRows. As in MySQL, a rollback to a savepoint keeps them.
type sharedRows struct {
	records         []*ReadRecord
	lastRecordByKey map[string]*ReadRecord
	sizeBytes       int
}

// addClaim returns false if a record already covers the same fields of the row at the same timestamp. A read at another
// timestamp needs its own: after a lost lock it may return another value, although the row has its first one again at the commit.
func (rows *sharedRows) addClaim(key []byte, record *ReadRecord) bool {
	if last := rows.lastRecordByKey[string(key)]; last != nil && last.timestamp == record.timestamp &&
		(last.FieldIndexes == nil || record.FieldIndexes != nil && slices.Equal(last.FieldIndexes, record.FieldIndexes)) {
		return false
	}
	if rows.lastRecordByKey == nil {
		rows.lastRecordByKey = map[string]*ReadRecord{}
	}
	rows.lastRecordByKey[string(key)], rows.sizeBytes = record, rows.sizeBytes+2*len(key)+readOverheadBytes
	return true
}

// confirmSharedRows precedes the first prewrite. It advances the start timestamp past the lock records of the rows' other holders.
func (transaction *Transaction) confirmSharedRows(ctx context.Context, writes *btree.BTreeG[write]) error {
	records := transaction.sharedRows.records
	if len(records) == 0 {
		return nil
	}
	request := kvclient.LockRequest{Mode: pb.LockMode_LOCK_MODE_COMMITTING}
	var undated []write
	writes.Ascend(func(buffered write) bool {
		if buffered.readTimestamp == sharedReadTimestamp && !transaction.locks.holdsRow(buffered.key, request.Mode) {
			request.Keys = append(request.Keys, buffered.key)
		} else if buffered.readTimestamp == 0 {
			undated = append(undated, buffered)
		}
		return true
	})
	for _, buffered := range undated {
		buffered.readTimestamp = transaction.identity.timestamp
		writes.ReplaceOrInsert(buffered)
	}
	if _, err := transaction.acquireLocks(ctx, request); errors.Is(err, ErrLockTimeout) && !transaction.isRetryable {
		// The transaction has ended, which only a conflict tells the client. An autocommit statement would retry that, and wait again.
		return &ConflictError{Reason: err.Error()}
	} else if err != nil {
		return err
	}
	oracleContext, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	issued, err := transaction.client.issueIdentity(oracleContext)
	if err != nil {
		return err
	}
	if transaction.advanceIdentity(issued); faults.IsDisabled(faults.SharedRowCheck) {
		return nil
	}
	if err = transaction.compareRecords(ctx, records, issued.timestamp); errors.Is(err, errReadChanged) {
		return &ConflictError{Reason: "another transaction has changed a row on which this one has a shared lock", needsRowLocks: true}
	}
	return err
}
