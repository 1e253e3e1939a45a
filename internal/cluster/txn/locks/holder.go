// Package locks makes the writers of a row wait for each other: for its row lock at its leader, and in a queue of their client if the row is hot.
// A writer then reads the row after the previous one's commit.
//
// Invariants:
//   - No guarantee depends on a row lock or a queue, because every commit checks for conflicts.
//   - A wait in a cycle of row locks is detected, and every wait ends at its timeout.
package locks

import (
	"cmp"
	"context"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/rpc/pb"
)

// Holder has the row locks of one transaction. It is not safe for concurrent use.
type Holder struct {
	// Plan is that of the current attempt. NextPlan is set by a failure that another attempt can avoid by queueing.
	Plan, NextPlan RetryPlan
	// IsRetryable marks a transaction whose caller repeats it after a conflict, without its client's notice.
	IsRetryable bool

	scope  *operation.Scope
	queues *Queues
	// held is nil until the first request for a row lock.
	held *Set
}

// Set holds the row locks that a transaction has requested. The members of a commit group pass it on.
type Set struct {
	owner kvclient.RowOwner
	rows  map[string]*lockedRow
	// tableKeyspaceIDs are the arguments of LockTable.
	tableKeyspaceIDs []uint32
	// isReleased is set if a commit has released all of them.
	isReleased bool
}

type lockedRow struct {
	isHeld bool
	mode   pb.LockMode
	// pairs is the row at readTimestamp, which is 0 until the row is cached.
	pairs         []*pb.KeyValue
	readTimestamp uint64
}

// MakeHolder returns the holder of a first attempt.
func MakeHolder(scope *operation.Scope, queues *Queues) Holder {
	return Holder{scope: scope, queues: queues}
}

// SetPlan makes the transaction a retry, if plan is the result of Queues.StartRetry.
func (holder *Holder) SetPlan(plan RetryPlan) {
	holder.Plan, holder.scope.HasRetryLocks, holder.scope.IsHotRowRetry = plan, plan.HasRetryLocks(), plan.IsGroupable
}

// SetFirstTimestamp keeps the first value that is not 0. Of two equal transactions in a deadlock, the one with the later timestamp is the victim.
func (holder *Holder) SetFirstTimestamp(timestamp uint64) {
	holder.Plan.firstTimestamp = cmp.Or(holder.Plan.firstTimestamp, timestamp)
}

// GetRetryPlan follows the failure of the transaction.
func (holder *Holder) GetRetryPlan() *RetryPlan {
	plan, previous := holder.NextPlan, &holder.Plan
	plan.sequence, plan.firstTimestamp, plan.deadlockCount = previous.sequence, previous.firstTimestamp, previous.deadlockCount
	if !plan.HasRetryLocks() && !plan.IsGroupable {
		plan.locks = previous.locks
	}
	return &plan
}

// GetSet returns nil before the first request.
func (holder *Holder) GetSet() *Set { return holder.held }

// ReplaceSet releases nothing. It passes the row locks within a commit group.
func (holder *Holder) ReplaceSet(held *Set) { holder.held = held }

func (holder *Holder) startRenewals() *Set {
	if holder.held == nil {
		holder.held = &Set{owner: kvclient.RowOwner{ID: holder.scope.Runtime.Uint64() | 1, LeaseDuration: leaseDuration}, rows: map[string]*lockedRow{}}
	}
	holder.scope.RenewedOwner.Store(&holder.held.owner)
	return holder.held
}

func (held *Set) addRows(rowKeys [][]byte) []*lockedRow {
	rows := make([]*lockedRow, len(rowKeys))
	for index, key := range rowKeys {
		if rows[index] = held.rows[string(key)]; rows[index] == nil {
			rows[index] = new(lockedRow)
			held.rows[string(key)] = rows[index]
		}
	}
	return rows
}

func (holder *Holder) findRow(key []byte) *lockedRow {
	if holder.held == nil {
		return nil
	}
	return holder.held.rows[string(key)]
}

// HoldsRow reports whether the transaction has been granted the row lock of key in mode, or in a stronger one.
func (holder *Holder) HoldsRow(key []byte, mode pb.LockMode) bool {
	row := holder.findRow(key)
	return row != nil && row.isHeld && row.mode.Includes(mode)
}

// GetOwnerID returns 0 before the first request.
func (holder *Holder) GetOwnerID() uint64 {
	if holder.held == nil {
		return 0
	}
	return holder.held.owner.ID
}

// GetRowCount returns the number of requested keys.
func (holder *Holder) GetRowCount() int {
	if holder.held == nil {
		return 0
	}
	return len(holder.held.rows)
}

// GetCachedRow returns a readTimestamp of 0 unless CacheRows has kept the row.
func (holder *Holder) GetCachedRow(key []byte) (pairs []*pb.KeyValue, readTimestamp uint64) {
	if row := holder.findRow(key); row != nil {
		return row.pairs, row.readTimestamp
	}
	return nil, 0
}

// CacheRows takes the pairs of those sortedKeys that exist at timestamp. It keeps only the first locked rows of a transaction.
func (holder *Holder) CacheRows(timestamp uint64, sortedKeys [][]byte, pairs []*pb.KeyValue) {
	const maxCachedRowCount = 32
	if rowCount := holder.GetRowCount(); rowCount == 0 || rowCount > maxCachedRowCount {
		return
	}
	for _, key := range sortedKeys {
		row := holder.findRow(key)
		if row == nil {
			continue
		}
		row.pairs, row.readTimestamp = nil, timestamp
		if index, isFound := pb.FindPair(pairs, key); isFound {
			row.pairs = []*pb.KeyValue{pairs[index]}
		}
	}
}

// UnlockRows releases the row locks of those rowKeys that writes lacks.
func (holder *Holder) UnlockRows(rowKeys [][]byte, writes buffer.Writes) {
	const maxReleasedKeyCount = 256
	var unusedKeys [][]byte
	for _, key := range rowKeys {
		if holder.findRow(key) != nil && !writes.Has(key) {
			delete(holder.held.rows, string(key))
			unusedKeys = append(unusedKeys, key)
		}
	}
	for releasedKeys := range slices.Chunk(unusedKeys, maxReleasedKeyCount) {
		holder.scope.KV.ReleaseKeys(&holder.held.owner, releasedKeys)
	}
}

// RecordReleasedRows follows a commit whose first range has released the row locks of releasedKeys.
func (holder *Holder) RecordReleasedRows(releasedKeys [][]byte) {
	held, releasedCount := holder.held, 0
	if held == nil || len(releasedKeys) == 0 || len(held.owner.ListStores()) > 1 || len(held.tableKeyspaceIDs) > 0 || !holder.Plan.IsGroupable && holder.Plan.HasRetryLocks() {
		return
	}
	for _, key := range releasedKeys {
		if holder.findRow(key) != nil {
			releasedCount++
		}
	}
	held.isReleased = releasedCount == len(held.rows)
}

// UnlockAll lets the next writers of the transaction's rows run. row, unless nil, is the state of the row of a groupable plan.
func (holder *Holder) UnlockAll(row *KnownRow) {
	holder.releaseSet()
	holder.queues.ReleaseKeys(holder.Plan.RowKeys, row)
	holder.Plan.RowKeys = nil
}

func (holder *Holder) releaseSet() {
	held := holder.held
	holder.held = nil
	if holder.scope.RenewedOwner.Store(nil); held != nil && !held.isReleased {
		holder.scope.KV.ReleaseRowLocks(&held.owner)
	}
}

// RenewOwners first waits for a timestamp, so that the row locks of a client that cannot commit expire. It reorders owners.
func RenewOwners(ctx context.Context, kv *kvclient.Client, owners []*kvclient.RowOwner) {
	if len(owners) == 0 {
		return
	}
	slices.SortFunc(owners, func(left, right *kvclient.RowOwner) int { return cmp.Compare(left.ID, right.ID) })
	ctx, cancel := kv.GetRuntime().WithTimeout(ctx, leaseDuration)
	defer cancel()
	if _, err := kv.GetTimestamp(ctx); err == nil {
		kv.RenewRowLocks(ctx, owners)
	}
}
