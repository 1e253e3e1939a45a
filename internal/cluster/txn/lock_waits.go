package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// DefaultLockTimeout is MySQL's default of innodb_lock_wait_timeout.
	DefaultLockTimeout = 50 * time.Second
	// rowLeaseDuration ends the row locks whose release was lost, or whose gateway cannot reach the oracle.
	rowLeaseDuration = 5 * time.Second
	// A statement on one row keeps its admission slot for minStalledWait, since a shorter wait results from load.
	minStalledWait = 400 * time.Millisecond
)

var (
	// ErrLockTimeout fails a statement, and leaves its transaction usable.
	ErrLockTimeout = errors.New("the wait for a row lock has timed out")
	// ErrRowLocked is the same for LockOptions.IsNonblocking.
	ErrRowLocked = errors.New("another transaction holds the row lock")
	// ErrDeadlock means that the transaction must roll back, because others wait for it in a cycle.
	ErrDeadlock = &ConflictError{Reason: "Deadlock found when trying to get lock"}
)

var lockWaitCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_txn_failed_lock_waits_total",
	Help: "Waits for a row lock that ended in a deadlock or a timeout.",
}, []string{"cause"})

// SetLockTimeout limits each later wait for a row lock. 0 means DefaultLockTimeout.
func (transaction *Transaction) SetLockTimeout(timeout time.Duration) {
	transaction.retry.LockTimeout = timeout
}

func (plan *RetryPlan) getLockTimeout() time.Duration {
	return cmp.Or(plan.LockTimeout, DefaultLockTimeout)
}

func (plan *RetryPlan) makeTimeoutError() error {
	lockWaitCounter.WithLabelValues("timeout").Inc()
	return fmt.Errorf("%w after timeout=%s", ErrLockTimeout, plan.getLockTimeout())
}

// lockResult describes the locked keys as their leaders have read them under the locks.
type lockResult struct {
	// conflictTimestamp is above their newest version, and for exclusive locks above their share markers.
	conflictTimestamp uint64
	// lastResponse has the row of a request with ReadsRows.
	lastResponse *pb.KVResponse
}

// acquireLocks locks range by range in key order, so that two statements on the same rows cannot deadlock. It also waits for the
// running commits of those rows, which have released their row locks or have needed none.
func (transaction *Transaction) acquireLocks(ctx context.Context, request kvclient.LockRequest) (result lockResult, err error) {
	if err := transaction.waitForSilentOracle(ctx); err != nil {
		return result, err
	}
	if !transaction.client.kv.Gate.IsEnabled(clusterversion.LockTable) {
		return transaction.acquireExpiringLocks(ctx, request)
	}
	if locks := transaction.locks; locks != nil || len(request.Keys) != 1 {
		request.Waiter = &pb.LockWaiter{Weight: transaction.getDeadlockWeight(), FirstTimestamp: transaction.getFirstTimestamp()}
	}
	rows := transaction.getRowLocks(rowLeaseDuration).addRows(request.Keys)
	for !request.IsEmpty() {
		if request, err = transaction.lockFirstRange(ctx, request, &result); err != nil {
			return result, err
		}
	}
	// After an error the caller has not seen result, so the next statement must request all keys again.
	for _, row := range rows {
		row.isHeld, row.mode = true, request.Mode
	}
	return result, nil
}

// acquireExpiringLocks takes a few exclusive locks that are not renewed, since only their expiry ends a deadlock.
// Delete with clusterversion.Oldest.
func (transaction *Transaction) acquireExpiringLocks(ctx context.Context, request kvclient.LockRequest) (result lockResult, err error) {
	leaseDuration := 2 * time.Second
	if transaction.identity.timestamp != 0 {
		leaseDuration = 250 * time.Millisecond
	}
	locks := transaction.getRowLocks(leaseDuration)
	for index := 0; index < len(request.Keys) && len(locks.rows) < maxSmallKeyCount && err == nil; index++ {
		locks.addRows(request.Keys[index : index+1])
		_, err = transaction.lockFirstRange(ctx, kvclient.LockRequest{Keys: request.Keys[index : index+1], ReadsRows: request.ReadsRows}, &result)
		row := locks.rows[string(request.Keys[index])]
		row.isHeld = err == nil
	}
	return result, err
}

// lockFirstRange returns the rest of request.
func (transaction *Transaction) lockFirstRange(ctx context.Context, request kvclient.LockRequest, result *lockResult) (_ kvclient.LockRequest, err error) {
	client, owner := transaction.client, &transaction.locks.owner
	startUptime := client.runtime.GetUptime() - transaction.retry.queuedDuration
	var endWait func()
	defer func() {
		if endWait != nil {
			endWait()
		}
		if err != nil && !errors.Is(err, ErrRowLocked) && !errors.Is(err, ErrHotRow) {
			client.kv.CancelLockWait(owner)
		}
	}()
	for hasWaited := false; ; hasWaited = true {
		response, rest, err := transaction.sendLockRequest(ctx, request)
		if err == nil && transaction.retry.IsGroupable && (hasWaited || response.IsQueued) {
			client.queues.hotRows.recordProgress(transaction.retry.RowKeys[0])
		}
		switch {
		case err != nil:
			return rest, convertError(err)
		case response.IsLockRefused && request.IsNonblocking:
			return rest, ErrRowLocked
		case response.IsLockRefused:
			lockWaitCounter.WithLabelValues("deadlock").Inc()
			return rest, ErrDeadlock
		case !response.IsQueued && len(response.Locks) == 0:
			result.conflictTimestamp, result.lastResponse = max(result.conflictTimestamp, response.ConflictTimestamp), response
			if hasWaited && transaction.retry.sequence != 0 {
				// A retry locks several keys for one row, so all its waits share one timeout.
				transaction.retry.queuedDuration = client.runtime.GetUptime() - startUptime
			}
			return rest, nil
		case response.IsQueued && request.ReadsRows:
			client.queues.hotRows.SetHot(request.Keys[0], true)
			if err := transaction.checkHotRow(request.Keys[0]); err != nil {
				return rest, err
			}
			client.queues.expireWaiters(request.Keys[0])
		}
		waitDuration := client.runtime.GetUptime() - startUptime
		if waitDuration >= transaction.retry.getLockTimeout() {
			return rest, transaction.retry.makeTimeoutError()
		}
		if endWait == nil && (!request.ReadsRows || waitDuration >= minStalledWait) {
			endWait = concurrency.BeginWait(ctx)
		}
	}
}

// sendLockRequest also does what a request that is queued, or has met a running commit, needs before it is repeated.
func (transaction *Transaction) sendLockRequest(ctx context.Context, request kvclient.LockRequest) (*pb.KVResponse, kvclient.LockRequest, error) {
	kv, owner := transaction.client.kv, &transaction.locks.owner
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	response, rest, err := kv.LockFirstRange(ctx, owner, request)
	if pendingLocks := response.GetLocks(); len(pendingLocks) > 0 {
		if pendingLocks, err = kv.ResolveLocks(ctx, pendingLocks); len(pendingLocks) > 0 {
			err = kv.PauseForLocks(ctx, pendingLocks)
		}
	}
	// One wait can close several cycles.
	for mayDeadlock := response.GetIsQueued() && request.Waiter != nil && !faults.IsDisabled(faults.DeadlockDetection); mayDeadlock; {
		mayDeadlock = kv.BreakDeadlock(ctx, owner)
	}
	return response, rest, err
}

// renewRowLocks first waits for a timestamp, so that the row locks of a client that cannot commit expire.
func (client *Client) renewRowLocks(ctx context.Context) {
	var owners []*kvclient.RowOwner
	client.mutex.Lock()
	for transaction := range client.active {
		if locks := transaction.renewedLocks.Load(); locks != nil {
			owners = append(owners, &locks.owner)
		}
	}
	client.mutex.Unlock()
	if len(owners) == 0 {
		return
	}
	slices.SortFunc(owners, func(left, right *kvclient.RowOwner) int { return cmp.Compare(left.ID, right.ID) })
	ctx, cancel := client.runtime.WithTimeout(ctx, rowLeaseDuration)
	defer cancel()
	if _, err := client.kv.GetTimestamp(ctx); err == nil {
		client.kv.RenewRowLocks(ctx, owners)
	}
}

func sortDistinctKeys(unsortedKeys [][]byte) [][]byte {
	slices.SortFunc(unsortedKeys, bytes.Compare)
	return slices.CompactFunc(unsortedKeys, bytes.Equal)
}
