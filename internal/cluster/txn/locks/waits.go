package locks

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// leaseDuration ends the row locks whose release was lost, or whose gateway cannot reach the oracle.
	leaseDuration = 5 * time.Second
	// A statement on one row keeps its admission slot for minStalledWait, since a shorter wait results from load.
	minStalledWait = 400 * time.Millisecond
)

var (
	// ErrTimeout fails a statement, and leaves its transaction usable.
	ErrTimeout = errors.New("the wait for a row lock has timed out")
	// ErrRowLocked is the same for a request with IsNonblocking.
	ErrRowLocked = errors.New("another transaction holds the row lock")
	// ErrHotRow ends the first attempt of a retryable transaction, whose retry queues for the row.
	ErrHotRow = errors.New("other transactions are queued for the row")
	// ErrDeadlock means that the transaction must roll back, because others wait for it in a cycle.
	ErrDeadlock = &operation.ConflictError{Reason: "Deadlock found when trying to get lock"}
)

var lockWaitCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_txn_failed_lock_waits_total",
	Help: "Waits for a row lock that ended in a deadlock or a timeout.",
}, []string{"cause"})

// Result describes the locked keys as their leaders have read them under the locks.
type Result struct {
	// ConflictTimestamp is above their newest version, and for exclusive locks above their share markers.
	ConflictTimestamp uint64
	// LastResponse has the row of a request with ReadsRows.
	LastResponse *pb.KVResponse
}

// Acquire locks range by range in key order, so that two statements on the same rows cannot deadlock. It also waits for the
// running commits of those rows, which have released their row locks or have needed none.
func (holder *Holder) Acquire(ctx context.Context, request kvclient.LockRequest) (Result, error) {
	return holder.acquireLocks(ctx, request, waitOptions{})
}

// AcquireCurrentRow is Acquire for a request with a ConfirmedTimestamp. If the row's holder begins to commit, the
// result of refreshTimestamp replaces that.
func (holder *Holder) AcquireCurrentRow(ctx context.Context, request kvclient.LockRequest, refreshTimestamp func(context.Context) (uint64, error)) (Result, error) {
	return holder.acquireLocks(ctx, request, waitOptions{refreshTimestamp: refreshTimestamp})
}

// waitOptions says what a request does while it is queued.
type waitOptions struct {
	yieldsHotRow     bool
	refreshTimestamp func(context.Context) (uint64, error)
}

// LockAndRead is Acquire for the only row of a retryable transaction. hasNoOtherRead is as in CheckHotRow.
func (holder *Holder) LockAndRead(ctx context.Context, rowKeys [][]byte, hasNoOtherRead bool) (Result, error) {
	return holder.acquireLocks(ctx, kvclient.LockRequest{Keys: rowKeys, ReadsRows: true}, waitOptions{yieldsHotRow: hasNoOtherRead})
}

// CheckHotRow returns ErrHotRow in the first attempt of a retryable transaction, if key is hot and the transaction has read no other.
func (holder *Holder) CheckHotRow(key []byte, hasNoOtherRead bool) error {
	if holder.IsRetryable && hasNoOtherRead && !holder.Plan.IsRetry() && holder.queues.hotRows.IsHot(key) {
		holder.NextPlan = RetryPlan{RowKeys: [][]byte{bytes.Clone(key)}, IsGroupable: true}
		return ErrHotRow
	}
	return nil
}

func (holder *Holder) acquireLocks(ctx context.Context, request kvclient.LockRequest, options waitOptions) (result Result, err error) {
	if err := holder.scope.WaitForSilentOracle(ctx); err != nil {
		return result, err
	}
	if holder.held != nil || len(request.Keys) != 1 {
		request.Waiter = &pb.LockWaiter{Weight: holder.getDeadlockWeight(), FirstTimestamp: holder.Plan.firstTimestamp}
	}
	rows := holder.startRenewals().addRows(request.Keys)
	for !request.IsEmpty() {
		if request, err = holder.lockFirstRange(ctx, request, options, &result); err != nil {
			return result, err
		}
	}
	// After an error the caller has not seen result, so the next statement must request all keys again.
	for _, row := range rows {
		if !row.isHeld || !row.mode.Includes(request.Mode) {
			row.isHeld, row.mode = true, request.Mode
		}
	}
	return result, nil
}

// lockFirstRange returns the rest of request.
func (holder *Holder) lockFirstRange(ctx context.Context, request kvclient.LockRequest, options waitOptions, result *Result) (_ kvclient.LockRequest, err error) {
	owner := &holder.held.owner
	startUptime := holder.scope.Runtime.GetUptime() - holder.Plan.queuedDuration
	isSpeculative := request.ReadsRows && request.ConfirmedTimestamp == 0
	var endWait func()
	defer func() {
		if endWait != nil {
			endWait()
		}
		if err != nil && !errors.Is(err, ErrRowLocked) && !errors.Is(err, ErrHotRow) {
			holder.scope.KV.CancelLockWait(owner)
		}
	}()
	for hasWaited := false; ; hasWaited = true {
		response, rest, err := holder.sendLockRequest(ctx, request)
		if err == nil && holder.Plan.IsGroupable && (hasWaited || response.IsQueued) {
			holder.queues.hotRows.RecordProgress(holder.Plan.RowKeys[0])
		}
		switch {
		case err != nil:
			return rest, operation.ConvertError(err)
		case response.IsLockRefused && request.IsNonblocking:
			return rest, ErrRowLocked
		case response.IsLockRefused:
			lockWaitCounter.WithLabelValues("deadlock").Inc()
			return rest, ErrDeadlock
		case !response.IsQueued && len(response.Locks) == 0:
			result.ConflictTimestamp, result.LastResponse = max(result.ConflictTimestamp, response.ConflictTimestamp), response
			if hasWaited && holder.Plan.sequence != 0 {
				// A retry locks several keys for one row, so all its waits share one timeout.
				holder.Plan.queuedDuration = holder.scope.Runtime.GetUptime() - startUptime
			}
			return rest, nil
		case response.IsTimestampOutdated && options.refreshTimestamp != nil:
			if request.ConfirmedTimestamp, err = options.refreshTimestamp(ctx); err != nil {
				return rest, err
			}
		case response.IsQueued && isSpeculative:
			holder.queues.hotRows.SetHot(request.Keys[0], true)
			if err := holder.CheckHotRow(request.Keys[0], options.yieldsHotRow); err != nil {
				return rest, err
			}
			holder.queues.expireWaiters(request.Keys[0])
		}
		waitDuration := holder.scope.Runtime.GetUptime() - startUptime
		if waitDuration >= holder.Plan.getLockTimeout() {
			return rest, holder.Plan.makeTimeoutError()
		}
		if endWait == nil && (!isSpeculative || waitDuration >= minStalledWait) {
			endWait = concurrency.BeginWait(ctx)
		}
	}
}

// sendLockRequest also does what a request that is queued, or has met a running commit, needs before it is repeated.
func (holder *Holder) sendLockRequest(ctx context.Context, request kvclient.LockRequest) (*pb.KVResponse, kvclient.LockRequest, error) {
	kv, owner := holder.scope.KV, &holder.held.owner
	ctx, cancel := holder.scope.MakeContext(ctx)
	defer cancel()
	response, rest, err := kv.LockFirstRange(ctx, owner, request)
	if pendingLocks := response.GetLocks(); len(pendingLocks) > 0 {
		if pendingLocks, err = kv.ResolveLocks(ctx, pendingLocks); len(pendingLocks) > 0 {
			err = kv.PauseForLocks(ctx, pendingLocks)
		}
	}
	// One wait can close several cycles. A holder that commits is in none.
	for mayDeadlock := response.GetIsQueued() && !response.IsTimestampOutdated && request.Waiter != nil && !faults.IsDisabled(faults.DeadlockDetection); mayDeadlock; {
		mayDeadlock = kv.BreakDeadlock(ctx, owner)
	}
	return response, rest, err
}

// AcquireRetryLocks takes those of the plan, and starts again after a deadlock.
func (holder *Holder) AcquireRetryLocks(ctx context.Context) error {
	for plan := &holder.Plan; ; plan.deadlockCount++ {
		var err error
		for _, request := range plan.locks.listRequests(plan.deadlockCount) {
			if err == nil && !request.IsEmpty() {
				_, err = holder.Acquire(ctx, request)
			}
		}
		if !errors.Is(err, ErrDeadlock) {
			return err
		}
		holder.releaseSet()
	}
}

// getDeadlockWeight returns pb.LockWaiter.Weight. As in InnoDB, the smaller transaction is the victim.
func (holder *Holder) getDeadlockWeight() uint64 {
	switch {
	case holder.Plan.deadlockCount >= maxYieldCount, holder.held != nil && len(holder.held.tableKeyspaceIDs) > 0:
		return math.MaxUint64
	case holder.IsRetryable || holder.Plan.locks.lossCount > 0:
		return 0
	case holder.held == nil:
		return 1
	default:
		return 1 + uint64(len(holder.held.rows))
	}
}

// HasLockedTable reports whether LockTable was called with keyspaceID.
func (holder *Holder) HasLockedTable(keyspaceID uint32) bool {
	return holder.held != nil && slices.Contains(holder.held.tableKeyspaceIDs, keyspaceID)
}

// LockTable locks all keys of a keyspace. It also waits for the transactions that have already prewritten one, which wait for no row lock.
func (holder *Holder) LockTable(ctx context.Context, keyspaceID uint32, mode pb.LockMode) error {
	held, span := holder.startRenewals(), keys.MakeKeyspaceSpan(keyspaceID)
	held.tableKeyspaceIDs = append(held.tableKeyspaceIDs, keyspaceID)
	if _, err := holder.Acquire(ctx, kvclient.LockRequest{Span: span, Mode: mode}); err != nil {
		return err
	}
	ctx, cancel := holder.scope.MakeContext(ctx)
	defer cancel()
	kv := holder.scope.KV
	timestamp, err := kv.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return operation.ConvertError(kv.ScanLocks(ctx, span, timestamp, func(locks []*pb.Lock) (err error) {
		for backoff := (concurrency.Backoff{Limit: operation.MaintenanceInterval}); err == nil; {
			if locks, err = kv.ResolveLocks(ctx, locks); err != nil || len(locks) == 0 {
				break
			}
			err = backoff.Wait(ctx, holder.scope.Runtime)
		}
		return err
	}))
}
