// Package txn implements snapshot-isolation transactions by one-phase and Percolator-style two-phase
// commit.
//
// Invariants:
//   - A transaction is committed if its primary key, always in a table, is committed. A parallel
//     commit is also committed once all its keys are staged (parallel_commit.go).
//   - Each key is locked before the commit timestamp is taken, or its leader confirms that no read has passed
//     that timestamp.
//   - A row or guard conflicts with every version since the timestamp at which it was read (interactive.go).
//   - A start timestamp names at most one commit, and no outcome is recorded without one (type identity).
//   - A prewrite waits only for older transactions, and a reader holds no locks, so they form no wait cycle.
//   - A transaction that has sent a prewrite waits for no row lock. A cycle of waits for row locks is detected.
//   - Commit returns an error other than ErrOutcomeUnknown only if the transaction can never commit.
package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	// operationTimeout bounds each read and each commit phase while ranges are unavailable.
	operationTimeout = time.Minute
	// maintenanceInterval is the period of lock extensions and of reader-hold updates.
	maintenanceInterval = time.Second
	holdLeaseTTL        = 30 * time.Second
	// shutdownTimeout bounds the wait for asynchronous commits and the removal of the reader hold.
	shutdownTimeout = 2 * time.Second
)

// Client starts transactions. It is safe for concurrent use; a process needs one.
type Client struct {
	kv       *kvclient.Client
	metadata metakv.Store
	runtime  concurrency.Runtime
	queues   *keyQueues
	spares   spareTimestamps
	starved  starvedReads
	swept    sweptKeyspaces
	links    *gc.LinkRecorder
	// cleanups counts the asynchronous commits and rollbacks of secondary keys.
	cleanups *taskCounter
	// newestTimestamp is one of the last timestamps that the oracle has issued to this client.
	newestTimestamp atomic.Uint64
	minRoundTrip    atomic.Int64
	stagingTimeout  stagingTimeout
	oracleSilence   oracleSilence

	mutex sync.Mutex
	// active maps each running transaction to its start timestamp, or to a lower bound until it has one.
	active map[*Transaction]uint64
	// minStartTimestamp was issued before any transaction that is not in active starts.
	minStartTimestamp uint64
}

// NewClient returns a client. Run must be running for long transactions to succeed.
func NewClient(kv *kvclient.Client, metadata metakv.Store) *Client {
	runtime := kv.GetRuntime()
	return &Client{
		kv: kv, metadata: metadata, runtime: runtime, active: map[*Transaction]uint64{},
		queues: newKeyQueues(runtime), links: gc.NewLinkRecorder(runtime, metadata), cleanups: &taskCounter{condition: concurrency.NewCondition(runtime)},
	}
}

// Begin starts a transaction at a new snapshot, which garbage collection keeps until Commit or Rollback.
func (client *Client) Begin(ctx context.Context) (*Transaction, error) {
	return client.beginAfterLocks(ctx, RetryPlan{})
}

func (client *Client) beginAfterLocks(ctx context.Context, plan RetryPlan) (*Transaction, error) {
	transaction := client.newTransaction()
	transaction.retry = plan
	if plan.locks.lossCount > 0 {
		if err := transaction.acquireRetryLocks(ctx); err != nil {
			transaction.Rollback()
			return nil, err
		}
	}
	ctx, cancel := client.runtime.WithTimeout(ctx, operationTimeout)
	defer cancel()
	transaction.beginTime = client.runtime.Now()
	if err := transaction.takeSnapshot(ctx); err != nil {
		transaction.Rollback()
		return nil, err
	}
	return transaction, nil
}

func (client *Client) newTransaction() *Transaction {
	transaction := &Transaction{client: client, beginTime: client.runtime.Now()}
	transaction.View = View{transaction: transaction}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.active[transaction] = client.minStartTimestamp
	return transaction
}

// Run renews row locks, extends the locks of slow commits and publishes the client's reader hold until ctx ends. It
// then waits briefly for asynchronous commits.
func (client *Client) Run(ctx context.Context) {
	group, _ := concurrency.NewGroup(ctx, client.runtime, 0)
	for _, maintainLocks := range []func(context.Context){client.extendLocks, client.renewRowLocks} {
		group.Go(func() error {
			for concurrency.Sleep(ctx, client.runtime, maintenanceInterval) == nil {
				maintainLocks(ctx)
			}
			return nil
		})
	}
	var lease metakv.LeaseID
	for {
		if err := client.publishHold(ctx, &lease); err != nil && ctx.Err() == nil {
			slog.Debug("failed to publish the reader hold", "error", err)
		}
		if concurrency.Sleep(ctx, client.runtime, maintenanceInterval) != nil {
			break
		}
	}
	_ = group.Wait()
	ctx, cancel := client.runtime.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	client.cleanups.waitUntilIdle(ctx)
	if lease != 0 {
		// If this fails, the lease expires.
		_ = client.metadata.RevokeLease(ctx, lease)
	}
}

// SetLockOwners is kvclient.Client.SetLockOwners.
func (client *Client) SetLockOwners(owners kvclient.LockOwners) { client.kv.SetLockOwners(owners) }

// GetMinRoundTrip returns the shortest time in which Run has obtained a timestamp, or 0.
func (client *Client) GetMinRoundTrip() time.Duration {
	return time.Duration(client.minRoundTrip.Load())
}

// publishHold writes a timestamp at or below the start of every running and future transaction.
func (client *Client) publishHold(ctx context.Context, lease *metakv.LeaseID) error {
	ctx, cancel := client.runtime.WithTimeout(ctx, holdLeaseTTL/6)
	defer cancel()
	startUptime := client.runtime.GetUptime()
	issued, err := client.issueIdentity(ctx)
	if err != nil {
		return err
	}
	if roundTrip := client.runtime.GetUptime() - startUptime; roundTrip < cmp.Or(client.GetMinRoundTrip(), math.MaxInt64) {
		client.minRoundTrip.Store(int64(roundTrip))
	}
	client.mutex.Lock()
	holdTimestamp := issued.timestamp
	client.minStartTimestamp = holdTimestamp
	for _, lowerBound := range client.active {
		holdTimestamp = min(holdTimestamp, lowerBound)
	}
	client.mutex.Unlock()
	if *lease == 0 {
		*lease, err = client.metadata.GrantLease(ctx, holdLeaseTTL)
	} else {
		err = client.metadata.RenewLease(ctx, *lease)
	}
	if err == nil {
		key := fmt.Sprintf("%s%016x", metakv.ReaderHoldPrefix, uint64(*lease))
		_, err = client.metadata.Commit(ctx, nil, metakv.PutWithLease(key, metakv.EncodeNumber(holdTimestamp), *lease))
	}
	if errors.Is(err, metakv.ErrLeaseNotFound) {
		*lease = 0
	}
	return err
}

// taskCounter tracks background tasks.
type taskCounter struct {
	condition *concurrency.Condition
	count     int
}

func (counter *taskCounter) addCount(delta int) {
	counter.condition.Lock()
	defer counter.condition.Unlock()
	if counter.count += delta; counter.count == 0 {
		counter.condition.Broadcast()
	}
}

func (counter *taskCounter) waitUntilIdle(ctx context.Context) {
	counter.condition.Lock()
	defer counter.condition.Unlock()
	_ = counter.condition.WaitUntil(ctx, func() bool { return counter.count == 0 })
}
