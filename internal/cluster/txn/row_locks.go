package txn

import (
	"bytes"
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/rpc/pb"
)

// A transaction that is about to write a row first waits for its row lock at the row's leader, so that it reads
// the row after the previous writer's commit. No guarantee depends on that: the commit checks for conflicts.

const (
	// The row lock of an explicit transaction is short, because its client may be idle or in a deadlock.
	minHoldDuration    = 250 * time.Millisecond
	holdRoundTripCount = 100
	// An autocommit statement is neither. If its row lock expired under load, each commit would fail the next one.
	statementHoldDuration = 2 * time.Second
)

// rowLocks are the row locks that a transaction has requested. The members of a commit group pass them on.
type rowLocks struct {
	ownerID uint64
	// rows ascend.
	rows []*lockedRow
}

type lockedRow struct {
	key []byte
	// pairs is the row at readTimestamp, which is 0 until the row is read.
	pairs         []*pb.KeyValue
	readTimestamp uint64
}

func (locks *rowLocks) findRow(key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(locks.rows, key, func(row *lockedRow, key []byte) int { return bytes.Compare(row.key, key) })
}

// LockRows is called before a read of rows that the transaction will write or lock, and not concurrently
// with another method. If one of them has changed, an interactive transaction gets a new timestamp or ErrStatementOutdated.
// A serializable one advances its snapshot if its reads stay valid, subject to checkSnapshot.
func (transaction *Transaction) LockRows(ctx context.Context, rowKeys [][]byte, checkSnapshot func(timestamp uint64) error) error {
	if len(rowKeys) == 0 || len(transaction.locks.rows)+len(rowKeys) > maxRetryKeyCount || transaction.group != nil {
		return nil
	}
	if transaction.retry.reservation != nil {
		// The holder of a row lock may be waiting for the reservation.
		return nil
	}
	state := transaction.speculation
	if transaction.isRetryable && (state == nil || state.key != nil || state.err != nil || len(rowKeys) > 1) {
		// Locks for several rows would cost a round trip each, so only a retry takes them.
		return nil
	}
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	if state != nil {
		if err := transaction.checkHotRow(rowKeys[0]); err != nil || state.key != nil {
			return err
		}
		if transaction.retry.sequence == 0 {
			state.earlyTimestamp = transaction.client.requestCommitTimestamp(ctx, rowKeys[0])
		}
		responses, err := transaction.lockSortedRows(ctx, rowKeys[:1])
		return state.recordRead(rowKeys[0], responses[0], err)
	}
	newKeys := slices.DeleteFunc(slices.CompactFunc(slices.SortedFunc(slices.Values(rowKeys), bytes.Compare), bytes.Equal), func(key []byte) bool {
		_, isLocked := transaction.locks.findRow(key)
		return isLocked
	})
	if len(newKeys) == 0 {
		return nil
	}
	if transaction.interactive != nil {
		return transaction.lockStatementRows(ctx, newKeys)
	}
	responses, err := transaction.lockSortedRows(ctx, newKeys)
	if err != nil || transaction.reads == nil || !hasNewerRow(responses, transaction.identity) {
		return convertError(err)
	}
	return transaction.advanceSnapshot(ctx, checkSnapshot)
}

func hasNewerRow(responses []*pb.KVResponse, issued identity) bool {
	return slices.ContainsFunc(responses, func(response *pb.KVResponse) bool {
		return len(response.Locks) > 0 || response.ConflictTimestamp > issued.timestamp
	})
}

// lockStatementRows requests the statement's timestamp, if it has none, together with the row locks.
func (transaction *Transaction) lockStatementRows(ctx context.Context, sortedKeys [][]byte) error {
	state := transaction.interactive
	var waitForTimestamp kvclient.TimestampWaiter
	if state.isTimestampExpired {
		waitForTimestamp = transaction.client.kv.RequestTimestamp(ctx)
	}
	responses, err := transaction.lockSortedRows(ctx, sortedKeys)
	if err != nil {
		return convertError(err)
	}
	if state.isTimestampExpired {
		issued, err := transaction.client.receiveIdentity(ctx, waitForTimestamp)
		if err != nil || hasNewerRow(responses, issued) {
			return err
		}
		return transaction.setStatementTimestamp(issued)
	}
	if state.isTimestampExpired = hasNewerRow(responses, transaction.identity); !state.isTimestampExpired || !state.hasStatementRead {
		return nil
	}
	transaction.latestReads.discardStatement()
	return ErrStatementOutdated
}

// lockSortedRows returns one response per key, also with an error. It holds none of sortedKeys while it waits for
// a reservation, whose owner may be waiting for them. With the row locks of earlier calls, it waits only for an active one.
func (transaction *Transaction) lockSortedRows(ctx context.Context, sortedKeys [][]byte) ([]*pb.KVResponse, error) {
	responses, holdsRowLocks := make([]*pb.KVResponse, len(sortedKeys)), len(transaction.locks.rows) > 0
	return responses, transaction.client.pollReservations(ctx, func() (mustWait bool, err error) {
		for index, key := range sortedKeys {
			if responses[index], err = transaction.lockRow(ctx, key, holdsRowLocks); pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_ROW_RESERVED {
				transaction.client.kv.ReleaseRows(ctx, sortedKeys[:index], transaction.locks.ownerID)
				return true, nil
			} else if err != nil {
				return false, err
			}
		}
		return false, nil
	})
}

func (transaction *Transaction) lockRow(ctx context.Context, key []byte, holdsRowLocks bool) (*pb.KVResponse, error) {
	client, locks := transaction.client, &transaction.locks
	if locks.ownerID == 0 {
		locks.ownerID = client.runtime.Uint64() | 1
	}
	if index, isFound := locks.findRow(key); !isFound {
		locks.rows = slices.Insert(locks.rows, index, &lockedRow{key: bytes.Clone(key)})
	}
	// The first round trip of a process may include the election of the meta leader.
	holdDuration := min(max(minHoldDuration, holdRoundTripCount*client.GetMinRoundTrip()), statementHoldDuration)
	if transaction.isRetryable || transaction.identity.timestamp == 0 {
		holdDuration = statementHoldDuration
	}
	owner := kvclient.RowOwner{ID: locks.ownerID, PriorityTimestamp: transaction.getPriorityTimestamp(), HoldDuration: holdDuration, HoldsRowLocks: holdsRowLocks}
	for {
		response, err := client.kv.ReadLatest(ctx, key, owner)
		if !response.GetIsQueued() {
			return response, err
		}
		client.queues.hotRows.SetHot(key, true)
		if err := transaction.checkHotRow(key); err != nil {
			return nil, err
		}
	}
}

func hasEqualPairs(left, right []*pb.KeyValue) bool {
	return slices.EqualFunc(left, right, (*pb.KeyValue).EqualVT)
}

// findLockedRow returns the row as it was read, if the transaction has since then buffered a lock of it.
func (transaction *Transaction) findLockedRow(key []byte) (pairs []*pb.KeyValue, isCached bool) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	index, hasRowLock := transaction.locks.findRow(key)
	if !hasRowLock || transaction.writes == nil {
		return nil, false
	}
	row := transaction.locks.rows[index]
	buffered, isPresent := transaction.writes.Get(write{key: key})
	return row.pairs, isPresent && row.readTimestamp != 0 && buffered.readTimestamp <= row.readTimestamp
}

// cacheLockedRows takes the pairs of those sortedKeys that exist at timestamp.
func (transaction *Transaction) cacheLockedRows(timestamp uint64, sortedKeys [][]byte, pairs []*pb.KeyValue) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	for _, row := range transaction.locks.rows {
		if _, isRead := slices.BinarySearchFunc(sortedKeys, row.key, bytes.Compare); !isRead {
			continue
		}
		row.pairs, row.readTimestamp = nil, timestamp
		if index, isFound := findPair(pairs, row.key); isFound {
			row.pairs = []*pb.KeyValue{pairs[index]}
		}
	}
}

// forgetRows drops the locks that a one-phase commit of sortedKeys has released.
func (locks *rowLocks) forgetRows(sortedKeys [][]byte) {
	locks.rows = slices.DeleteFunc(locks.rows, func(row *lockedRow) bool {
		_, isCommitted := slices.BinarySearchFunc(sortedKeys, row.key, bytes.Compare)
		return isCommitted
	})
}

func (transaction *Transaction) unlockRows() {
	var rowKeys [][]byte
	for _, row := range transaction.locks.rows {
		rowKeys = append(rowKeys, row.key)
	}
	transaction.client.kv.ReleaseRows(context.Background(), rowKeys, transaction.locks.ownerID)
	transaction.locks = rowLocks{}
}
