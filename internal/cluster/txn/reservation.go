package txn

// A retry for which row locks do not suffice reserves its rows instead. Their leaders then reject younger writers, so
// it can lose only to the older ones, whose number is finite. No guarantee depends on a reservation.
//
// A reservation is waiting or active, and in neither state part of a wait cycle. A waiting one blocks only younger
// reservations and writers without a row lock. An active one blocks all younger writers, and its owner waits for none.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A statement escalates from row locks to a reservation, and from that to whole ranges, after maxLossCount lost attempts each.
	maxLossCount = 3
	// The first whole-range attempt can lose to the holders of row locks outside its keys, for which it does not wait.
	maxWholeRangeAttemptCount  = 2
	maxReservationPollInterval = 25 * time.Millisecond
	// The holders of row locks pass a waiting reservation, so its wait for them needs a timeout.
	rowLockWaitTimeout = minHoldDuration
	// handoverTimeout is the least wait for row locks after an older reservation. The waits of a queue add up.
	handoverTimeout = maxReservationPollInterval
)

// reservation is immutable.
type reservation struct {
	owner kvclient.RowOwner
	rows  *pb.ReserveRowsRequest
	// rowLockDeadline is that of the previous attempt. If it is set, the reservation stays active.
	rowLockDeadline time.Duration
	// hasNewRows means that rows includes the rows that the statement inserts.
	hasNewRows bool
}

// getPriorityTimestamp returns a timestamp of the statement's first attempt.
func (transaction *Transaction) getPriorityTimestamp() uint64 {
	return cmp.Or(transaction.retry.priorityTimestamp, transaction.identity.timestamp, uint64(transaction.lowerBound))
}

// planReservation returns nil if row locks may still suffice for the retry that follows conflict.
func (transaction *Transaction) planReservation(plan RetryPlan, conflict *ConflictError, writes *btree.BTreeG[write]) *reservation {
	previous, runtime := transaction.retry.reservation, transaction.client.runtime
	hasOutlivedRowLocks := runtime.Now().Sub(transaction.beginTime) > statementHoldDuration && !conflict.isReserved
	isNeeded := previous != nil || len(plan.RowKeys) > maxRetryKeyCount || hasOutlivedRowLocks || plan.lossCount >= maxLossCount
	if plan.failedReservationCount > 0 && previous == nil && !conflict.isReserved {
		// Exponential backoff limits the time for which a statement that cannot commit blocks other writers.
		isNeeded = plan.lossCount>>plan.failedReservationCount >= maxLossCount
	}
	rowKeys := transaction.existingRowKeys
	if transaction.group != nil {
		// The member has inherited the first write of its row.
		rowKeys = plan.RowKeys
	}
	lost, _ := writes.Get(write{key: conflict.Key})
	hasNewRows := len(plan.RowKeys) > maxRetryKeyCount && (lost.isNewRow || previous != nil && previous.hasNewRows)
	if hasNewRows {
		rowKeys = nil
		writes.Ascend(func(buffered write) bool {
			if buffered.isRow {
				rowKeys = append(rowKeys, buffered.key)
			}
			return true
		})
	}
	if !isNeeded || len(rowKeys) == 0 {
		return nil
	}
	planned := &reservation{
		owner: kvclient.RowOwner{ID: runtime.Uint64() | 1, PriorityTimestamp: transaction.getPriorityTimestamp(), HoldDuration: lockTTL},
		rows:  &pb.ReserveRowsRequest{Keys: slices.SortedFunc(slices.Values(rowKeys), bytes.Compare)}, hasNewRows: hasNewRows,
	}
	if previous != nil {
		// Each attempt may match rows that the previous one did not. Whole ranges do not help against plain inserts.
		planned.owner, planned.rows.IsWholeRange = previous.owner, plan.lossCount >= maxLossCount && (!hasNewRows || lost.isRow && !lost.isNewRow)
		planned.rowLockDeadline = transaction.rowLockDeadline
	}
	return planned
}

// escalateRetry is planRetryAfter for the result of a commit. It may replace the row locks of plan with a reservation.
func (transaction *Transaction) escalateRetry(err error, plan RetryPlan, writes *btree.BTreeG[write]) error {
	if conflict := findWriteConflict(err); conflict != nil {
		// The row locks that remain after rowLockDeadline end without an escalation.
		isDraining := transaction.rowLockDeadline != 0 && transaction.client.runtime.GetUptime() < transaction.rowLockDeadline+statementHoldDuration
		if plan.lossCount = transaction.retry.lossCount; !conflict.isReserved && !isDraining {
			plan.lossCount++
		}
		plan.failedReservationCount = transaction.retry.failedReservationCount
		if previous := transaction.retry.reservation; previous != nil && plan.lossCount >= maxLossCount+maxWholeRangeAttemptCount {
			// No reservation prevents an insert without a row lock, or a write in a range that the statement only reads.
			plan.lossCount, plan.failedReservationCount = 0, plan.failedReservationCount+1
		} else if plan.reservation = transaction.planReservation(plan, conflict, writes); plan.reservation != nil {
			if plan.RowKeys, plan.IsGroupable = nil, false; previous == nil {
				plan.lossCount = 0
			}
		}
	}
	return transaction.planRetryAfter(err, plan)
}

// reserveRows returns once the reservation is active, and renews it until endReservation or cancelReservation.
func (transaction *Transaction) reserveRows(ctx context.Context, planned *reservation) error {
	client := transaction.client
	releaseRows := func() { client.kv.ReleaseRows(context.Background(), planned.rows.Keys, planned.owner.ID) }
	if err := transaction.activateReservation(ctx, planned); err != nil {
		releaseRows()
		return convertError(err)
	}
	renewalContext, stopRenewal := context.WithCancel(context.Background())
	renewals, _ := concurrency.NewGroup(context.Background(), client.runtime, 0)
	var isInherited atomic.Bool
	transaction.cancelReservation = stopRenewal
	transaction.endReservation = func() {
		// The next attempt takes the reservation over, so that no younger writer passes in between.
		isInherited.Store(transaction.nextRetry.reservation != nil)
		stopRenewal()
		_ = renewals.Wait()
	}
	renewals.Go(func() error {
		for concurrency.Sleep(renewalContext, client.runtime, maintenanceInterval) == nil {
			// After a failure the reservation expires, which at most costs another attempt.
			_, _ = client.sendReservation(renewalContext, planned, false)
		}
		if !isInherited.Load() {
			releaseRows()
		}
		return nil
	})
	return nil
}

// activateReservation waits for older reservations, and then up to rowLockWaitTimeout for row locks.
func (transaction *Transaction) activateReservation(ctx context.Context, planned *reservation) error {
	client, deadline, isWaiting := transaction.client, planned.rowLockDeadline, false
	return client.pollReservations(ctx, func() (bool, error) {
		for {
			status, err := client.sendReservation(ctx, planned, isWaiting)
			if err != nil {
				return false, err
			}
			now, wasWaiting := client.runtime.GetUptime(), isWaiting
			deadline = computeRowLockDeadline(deadline, now, status.HasOlderReservation)
			if transaction.rowLockDeadline = 0; status.HasRowLock {
				transaction.rowLockDeadline = deadline
			}
			// A change of state is sent without a delay.
			if isWaiting = status.HasOlderReservation || status.HasRowLock && now < deadline; isWaiting == wasWaiting {
				return isWaiting, nil
			}
		}
	})
}

// computeRowLockDeadline returns the end of a reservation's wait for row locks. deadline is its previous result, or 0.
func computeRowLockDeadline(deadline, now time.Duration, hasOlderReservation bool) time.Duration {
	switch {
	case deadline == 0:
		return now + rowLockWaitTimeout
	case hasOlderReservation:
		return max(deadline, now+handoverTimeout)
	}
	return deadline
}

// sendReservation first waits for a timestamp, so that the reservations of a client that cannot commit expire.
func (client *Client) sendReservation(ctx context.Context, planned *reservation, isWaiting bool) (kvclient.ReservationStatus, error) {
	if _, err := client.kv.GetTimestamp(ctx); err != nil {
		return kvclient.ReservationStatus{}, err
	}
	return client.kv.ReserveRows(ctx, planned.owner, &pb.ReserveRowsRequest{Keys: planned.rows.Keys, IsWholeRange: planned.rows.IsWholeRange, IsWaiting: isWaiting})
}

// makeOperationContext returns the context of a read or a commit phase. An outage of one of its ranges cancels the reservation.
func (transaction *Transaction) makeOperationContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if transaction.cancelReservation != nil {
		ctx = kvclient.WithOutageHandler(ctx, transaction.handleOutage)
	}
	return transaction.client.runtime.WithTimeout(ctx, operationTimeout)
}

// pollReservations repeats sendRequest until it fails or no longer has to wait.
func (client *Client) pollReservations(ctx context.Context, sendRequest func() (mustWait bool, err error)) error {
	mustWait, err := sendRequest()
	if !mustWait || err != nil {
		return err
	}
	defer concurrency.BeginWait(ctx)()
	for backoff := (concurrency.Backoff{Limit: maxReservationPollInterval}); mustWait && err == nil; mustWait, err = sendRequest() {
		if err := backoff.Wait(ctx, client.runtime); err != nil {
			return fmt.Errorf("wait for an older statement on the same rows: %w", err)
		}
	}
	return err
}
