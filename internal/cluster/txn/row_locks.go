package txn

// A transaction that is about to write a row first waits for its row lock at the row's leader, so that it reads
// the row after the previous writer's commit. No guarantee depends on that: the commit checks for conflicts.

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/rpc/pb"
)

// LockOptions describes the row locks of LockRows. The zero value waits for exclusive ones.
type LockOptions struct {
	IsShared bool
	// IsNonblocking returns ErrRowLocked instead of waiting for another holder.
	IsNonblocking bool
}

// rowLocks are the row locks that a transaction has requested. The members of a commit group pass them on.
type rowLocks struct {
	owner kvclient.RowOwner
	rows  map[string]*lockedRow
	// tableKeyspaceIDs are the tables that LockIfStarved has requested.
	tableKeyspaceIDs []uint32
	// isReleased is set if a one-phase commit has released all of them.
	isReleased bool
}

type lockedRow struct {
	isHeld bool
	mode   pb.LockMode
	// pairs is the row at readTimestamp, which is 0 until the row is cached.
	pairs         []*pb.KeyValue
	readTimestamp uint64
}

func (transaction *Transaction) getRowLocks(leaseDuration time.Duration) *rowLocks {
	if transaction.locks == nil {
		transaction.locks = &rowLocks{owner: kvclient.RowOwner{ID: transaction.client.runtime.Uint64() | 1}, rows: map[string]*lockedRow{}}
	}
	if transaction.locks.owner.LeaseDuration = leaseDuration; leaseDuration == rowLeaseDuration {
		transaction.renewedLocks.Store(transaction.locks)
	}
	return transaction.locks
}

func (locks *rowLocks) addRows(rowKeys [][]byte) []*lockedRow {
	rows := make([]*lockedRow, len(rowKeys))
	for index, key := range rowKeys {
		if rows[index] = locks.findRow(key); rows[index] == nil {
			rows[index] = new(lockedRow)
			locks.rows[string(key)] = rows[index]
		}
	}
	return rows
}

// findRow, holdsRow and getOwnerID accept a nil receiver.
func (locks *rowLocks) findRow(key []byte) *lockedRow {
	if locks == nil {
		return nil
	}
	return locks.rows[string(key)]
}

func (locks *rowLocks) holdsRow(key []byte, mode pb.LockMode) bool {
	row := locks.findRow(key)
	return row != nil && row.isHeld && row.mode.Includes(mode)
}

func (locks *rowLocks) getOwnerID() uint64 {
	if locks == nil {
		return 0
	}
	return locks.owner.ID
}

// LockRows waits for the row locks of rows or unique guards that the transaction will write or lock, best before it reads them. It is not
// called concurrently with another method. If one of them has changed, a statement that has not read gets a new timestamp, and
// any other ErrStatementOutdated. A serializable transaction first advances its snapshot if its reads stay valid, subject to checkSnapshot.
func (transaction *Transaction) LockRows(ctx context.Context, rowKeys [][]byte, options LockOptions, checkSnapshot func(timestamp uint64) error) error {
	if transaction.isRetryable && !options.IsNonblocking {
		return transaction.lockSpeculativeRow(ctx, rowKeys, options)
	}
	request := kvclient.LockRequest{IsNonblocking: options.IsNonblocking}
	if options.IsShared {
		request.Mode = pb.LockMode_LOCK_MODE_SHARED
	}
	for _, key := range rowKeys {
		if !transaction.locks.holdsRow(key, request.Mode) {
			request.Keys = append(request.Keys, bytes.Clone(key))
		}
	}
	if request.Keys = sortDistinctKeys(request.Keys); request.IsEmpty() {
		return transaction.passLockedTimestamp(ctx)
	}
	if transaction.interactive != nil {
		if err := transaction.lockStatementRows(ctx, request); err != nil {
			return err
		}
		return transaction.passLockedTimestamp(ctx)
	}
	if err := transaction.confirmSnapshot(ctx); err != nil {
		return err
	}
	switch result, err := transaction.acquireLocks(ctx, request); {
	case err != nil || result.conflictTimestamp <= transaction.identity.timestamp:
		return err
	case transaction.reads == nil:
		return ErrStatementOutdated
	default:
		return transaction.AdvanceSnapshot(ctx, checkSnapshot)
	}
}

// ListUnlockedRows returns those of rowKeys whose row lock the transaction does not hold.
func (transaction *Transaction) ListUnlockedRows(rowKeys [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(rowKeys), func(key []byte) bool { return transaction.locks.holdsRow(key, pb.LockMode_LOCK_MODE_SHARED) })
}

// WaitForWriters is LockRows in shared mode for rows or guards that the statement has already read. It also waits in the
// first attempt of a retryable transaction, whose retry then takes those locks before its snapshot.
func (transaction *Transaction) WaitForWriters(ctx context.Context, rowKeys [][]byte, checkSnapshot func(timestamp uint64) error) error {
	if !transaction.isRetryable {
		return transaction.LockRows(ctx, rowKeys, LockOptions{IsShared: true}, checkSnapshot)
	}
	// The holder of a hot row's queue has its turn.
	if len(rowKeys) == 0 || transaction.retry.IsGroupable && transaction.hasReadNoOtherKey(transaction.retry.RowKeys[0]) {
		return nil
	}
	if err := transaction.confirmSnapshot(ctx); err != nil {
		return err
	}
	rowKeys = sortDistinctKeys(rowKeys)
	result, err := transaction.acquireLocks(ctx, kvclient.LockRequest{Keys: rowKeys, Mode: pb.LockMode_LOCK_MODE_SHARED})
	if err != nil || result.conflictTimestamp <= transaction.identity.timestamp {
		return err
	}
	locks := transaction.retry.locks
	locks.sharedKeys, locks.lossCount = sortDistinctKeys(slices.Concat(locks.sharedKeys, rowKeys)), max(locks.lossCount, 1)
	transaction.nextRetry = RetryPlan{locks: locks}
	return ErrStatementOutdated
}

// lockSpeculativeRow locks and reads the only row of an autocommit write. Locks for several rows would cost
// further round trips, so only a retry takes them (retry_locks.go).
func (transaction *Transaction) lockSpeculativeRow(ctx context.Context, rowKeys [][]byte, options LockOptions) error {
	state := transaction.speculation
	if state == nil || state.key != nil || state.err != nil || len(rowKeys) != 1 || transaction.group != nil || options.IsShared {
		return nil
	}
	if err := transaction.checkHotRow(rowKeys[0]); err != nil {
		return err
	}
	requested := transaction.client.requestCommitTimestamp(ctx, rowKeys[0])
	result, err := transaction.acquireLocks(ctx, kvclient.LockRequest{Keys: rowKeys, ReadsRows: true})
	if err := state.recordRead(rowKeys[0], result.lastResponse, err); err != nil {
		return err
	}
	if transaction.retry.sequence == 0 {
		state.earlyTimestamp = requested
		return nil
	}
	var issued identity
	if issued, state.err = transaction.waitForIdentity(ctx, requested.waitForTimestamp); state.err == nil && issued.timestamp >= state.conflictTimestamp {
		state.earlyIdentity = issued
	}
	return state.err
}

// lockStatementRows requests the statement's timestamp, if it has none, together with the row locks.
func (transaction *Transaction) lockStatementRows(ctx context.Context, request kvclient.LockRequest) error {
	state := transaction.interactive
	var waitForTimestamp kvclient.TimestampWaiter
	if state.isTimestampExpired {
		waitForTimestamp = transaction.client.kv.RequestTimestamp(ctx)
	}
	result, err := transaction.acquireLocks(ctx, request)
	if err != nil {
		return err
	}
	if state.lockedTimestamp = max(state.lockedTimestamp, result.conflictTimestamp); state.isTimestampExpired {
		ctx, cancel := transaction.makeOperationContext(ctx)
		defer cancel()
		issued, err := transaction.client.receiveIdentity(ctx, waitForTimestamp)
		if err != nil || result.conflictTimestamp > issued.timestamp {
			return err
		}
		return transaction.setStatementTimestamp(issued)
	}
	if state.isTimestampExpired = result.conflictTimestamp > transaction.identity.timestamp; !state.isTimestampExpired || !state.hasStatementRead {
		return nil
	}
	transaction.latestReads.discardStatement()
	return ErrStatementOutdated
}

// passLockedTimestamp advances the identity past the share markers of the locked rows. The statement's reads may need no timestamp.
func (transaction *Transaction) passLockedTimestamp(ctx context.Context) error {
	if state := transaction.interactive; state == nil || state.hasStatementRead || state.lockedTimestamp <= transaction.identity.timestamp {
		return nil
	}
	return transaction.takeStatementTimestamp(ctx)
}

// UnlockUnusedRows releases the row locks of those rowKeys that the transaction has neither written nor locked in its buffer.
func (transaction *Transaction) UnlockUnusedRows(rowKeys [][]byte) {
	const maxReleasedKeyCount = 256
	var unusedKeys [][]byte
	transaction.mutex.Lock()
	for _, key := range rowKeys {
		if transaction.locks.findRow(key) != nil && (transaction.writes == nil || !transaction.writes.Has(write{key: key})) {
			delete(transaction.locks.rows, string(key))
			unusedKeys = append(unusedKeys, key)
		}
	}
	transaction.mutex.Unlock()
	for releasedKeys := range slices.Chunk(unusedKeys, maxReleasedKeyCount) {
		transaction.client.kv.ReleaseKeys(&transaction.locks.owner, releasedKeys)
	}
}

// DowngradeUnusedRows is UnlockUnusedRows for exclusive locks only, which the caller then requests in shared mode.
func (transaction *Transaction) DowngradeUnusedRows(rowKeys [][]byte) {
	transaction.UnlockUnusedRows(slices.DeleteFunc(slices.Clone(rowKeys), func(key []byte) bool { return !transaction.locks.holdsRow(key, pb.LockMode_LOCK_MODE_EXCLUSIVE) }))
}

func hasEqualPairs(left, right []*pb.KeyValue) bool {
	return slices.EqualFunc(left, right, (*pb.KeyValue).EqualVT)
}

// findLockedRow returns the row as it was read, if the transaction has since then buffered a lock of it.
func (transaction *Transaction) findLockedRow(key []byte) (pairs []*pb.KeyValue, isCached bool) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	row := transaction.locks.findRow(key)
	if row == nil || transaction.writes == nil {
		return nil, false
	}
	buffered, isPresent := transaction.writes.Get(write{key: key})
	return row.pairs, isPresent && row.readTimestamp != 0 && buffered.readTimestamp <= row.readTimestamp
}

// cacheLockedRows takes the pairs of those sortedKeys that exist at timestamp. It caches only the first rows of a transaction.
func (transaction *Transaction) cacheLockedRows(timestamp uint64, sortedKeys [][]byte, pairs []*pb.KeyValue) {
	const maxCachedRowCount = 32
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if transaction.locks == nil || len(transaction.locks.rows) > maxCachedRowCount {
		return
	}
	for _, key := range sortedKeys {
		row := transaction.locks.findRow(key)
		if row == nil {
			continue
		}
		row.pairs, row.readTimestamp = nil, timestamp
		if index, isFound := findPair(pairs, key); isFound {
			row.pairs = []*pb.KeyValue{pairs[index]}
		}
	}
}

// recordReleasedRows follows a prewrite that has committed or staged sortedKeys, and so released their row locks.
func (transaction *Transaction) recordReleasedRows(sortedKeys [][]byte) {
	locks, releasedCount := transaction.locks, 0
	if locks == nil || len(locks.owner.ListStores()) > 1 || len(locks.tableKeyspaceIDs) > 0 || !transaction.retry.IsGroupable && transaction.retry.locks.lossCount > 0 {
		return
	}
	for _, key := range sortedKeys {
		if locks.findRow(key) != nil {
			releasedCount++
		}
	}
	locks.isReleased = releasedCount == len(locks.rows)
}

func (transaction *Transaction) unlockRows() {
	locks := transaction.locks
	transaction.locks = nil
	if transaction.renewedLocks.Store(nil); locks == nil || locks.isReleased {
		return
	}
	if locks.owner.LeaseDuration == rowLeaseDuration {
		transaction.client.kv.ReleaseRowLocks(&locks.owner)
		return
	}
	// Delete with clusterversion.Oldest.
	var rowKeys [][]byte
	for _, key := range slices.Sorted(maps.Keys(locks.rows)) {
		rowKeys = append(rowKeys, []byte(key))
	}
	transaction.client.kv.ReleaseKeys(&locks.owner, rowKeys)
}
