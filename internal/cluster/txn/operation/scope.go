// Package operation has what all parts of a transaction share: its timeouts, its timestamps and its errors.
//
// Invariants:
//   - Only a response of the oracle creates a TransactionID.
//   - A transaction that holds locks waits only for older transactions, so they form no wait cycle.
package operation

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// Timeout bounds each read and each commit phase while ranges are unavailable.
	Timeout = time.Minute
	// MaintenanceInterval is the period of lock extensions, of renewals of row locks and of reader-hold updates.
	MaintenanceInterval = time.Second
	// PageKeyCount is the number of keys of a large transaction that one Timeout covers.
	PageKeyCount = 16384
	// MaxSmallKeyCount is the size up to which a transaction is cheap to repeat, and its locks are cheap to resolve.
	MaxSmallKeyCount = 16
	// hotRowOracleTimeout limits each wait for the oracle in the retry of a hot row. Its commit cannot be
	// interrupted, and the gateway that has forwarded the statement may be able to reach the oracle.
	hotRowOracleTimeout = 3 * time.Second
)

// Environment is shared by all transactions of a client.
type Environment struct {
	KV      *kvclient.Client
	Runtime concurrency.Runtime
	Oracle  *Oracle
}

// NewEnvironment returns the environment of a new client.
func NewEnvironment(kv *kvclient.Client) *Environment {
	return &Environment{KV: kv, Runtime: kv.GetRuntime(), Oracle: &Oracle{kv: kv, runtime: kv.GetRuntime()}}
}

// PrimaryLock names the lock that decides a running commit.
type PrimaryLock struct {
	Key            []byte
	StartTimestamp uint64
}

// Scope is shared by the parts of one transaction. It is safe for concurrent use once its flags are set.
type Scope struct {
	*Environment
	// HasRetryLocks marks a retry that has taken row locks before its snapshot, and IsHotRowRetry one that queues for a hot row.
	HasRetryLocks, IsHotRowRetry bool
	// ExtendedLock is set while the client must extend the locks of the commit, and RenewedOwner while it must renew the row locks.
	ExtendedLock atomic.Pointer[PrimaryLock]
	RenewedOwner atomic.Pointer[kvclient.RowOwner]
}

// MakeContext returns the context of a read or a commit phase. It includes WatchOutages if HasRetryLocks is set.
func (scope *Scope) MakeContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if scope.HasRetryLocks {
		ctx = scope.WatchOutages(ctx)
	}
	return scope.Runtime.WithTimeout(ctx, Timeout)
}

// WatchOutages keeps a transaction that waits for an unavailable range from blocking the other ranges. Its row locks end, and its locks are
// not extended until its next page of prewrites, so a transaction that needs one of their keys can roll it back.
func (scope *Scope) WatchOutages(ctx context.Context) context.Context {
	return kvclient.WithOutageHandler(ctx, func() {
		scope.ExtendedLock.Store(nil)
		if owner := scope.RenewedOwner.Swap(nil); owner != nil {
			scope.KV.ReleaseRowLocks(owner)
		}
	})
}

// WaitForID is Oracle.ReceiveID, with a timeout if IsHotRowRetry is set.
func (scope *Scope) WaitForID(ctx context.Context, waitForTimestamp kvclient.TimestampWaiter) (TransactionID, error) {
	if !scope.IsHotRowRetry {
		return scope.Oracle.ReceiveID(ctx, waitForTimestamp)
	}
	waitContext, cancel := scope.Runtime.WithTimeout(ctx, hotRowOracleTimeout)
	defer cancel()
	issued, err := scope.Oracle.ReceiveID(waitContext, waitForTimestamp)
	if err != nil && waitContext.Err() != nil && ctx.Err() == nil {
		err = &ConflictError{Reason: fmt.Sprintf("the oracle has issued no timestamp within timeout=%s", hotRowOracleTimeout)}
	}
	return issued, err
}

// WaitForSilentOracle precedes a request for row locks. A client that cannot reach the oracle cannot commit,
// so each of its row locks would block the other clients until its lease ends.
func (scope *Scope) WaitForSilentOracle(ctx context.Context) error {
	if !scope.Oracle.isSilent() {
		return nil
	}
	ctx, cancel := scope.MakeContext(ctx)
	defer cancel()
	if _, err := scope.WaitForID(ctx, scope.KV.GetTimestamp); err != nil {
		return fmt.Errorf("get a timestamp before a row lock: %w", err)
	}
	return nil
}

// WaitForOlderLocks serves a transaction with startTimestamp that may hold locks itself. It returns nil if the request that blockingLocks have
// blocked should be sent again. A running transaction that started later would commit after this one started, so waiting for it is pointless.
func (scope *Scope) WaitForOlderLocks(ctx context.Context, startTimestamp uint64, blockingLocks []*pb.Lock) error {
	pendingLocks, err := scope.KV.ResolveLocks(ctx, blockingLocks)
	if err != nil || len(pendingLocks) == 0 {
		return err
	}
	for _, lock := range pendingLocks {
		if lock.StartTimestamp > startTimestamp {
			return &ConflictError{Key: lock.Key, Reason: "a concurrent transaction is committing"}
		}
	}
	return scope.KV.PauseForLocks(ctx, pendingLocks)
}
