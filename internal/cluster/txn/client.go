// Package txn runs transactions. It decides at which timestamp each read takes place, and composes four packages:
// buffer holds the writes, locks makes writers wait for each other, isolation validates the reads, and commit makes the writes durable.
// None of the four imports locks, isolation or commit. commit.go has the whole path from Commit to a commit.Request.
//
// Invariants:
//   - A row or guard conflicts with every version since the timestamp at which it was read (interactive.go).
//   - A transaction reveals a speculative read, or one of its group's writes, only after that is confirmed or committed.
//   - The client's reader hold is at or below the snapshot of each of its transactions.
//   - Commit returns an error other than ErrOutcomeUnknown only if the transaction can never commit.
package txn

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn/commit"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/cluster/txn/locks"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	holdLeaseTTL = 30 * time.Second
	// shutdownTimeout bounds the wait for asynchronous commits and the removal of the reader hold.
	shutdownTimeout = 2 * time.Second
)

// Client starts transactions. It is safe for concurrent use; a process needs one.
type Client struct {
	kv          *kvclient.Client
	metadata    metakv.Store
	runtime     concurrency.Runtime
	environment *operation.Environment
	committer   *commit.Committer
	queues      *locks.Queues
	starved     isolation.StarvedReads
	swept       sweptKeyspaces

	mutex sync.Mutex
	// active maps each running transaction to its start timestamp, or to a lower bound until it has one.
	active map[*Transaction]uint64
	// minStartTimestamp was issued before any transaction that is not in active starts.
	minStartTimestamp uint64
}

// NewClient returns a client. Run must be running for long transactions to succeed.
func NewClient(kv *kvclient.Client, metadata metakv.Store) *Client {
	environment := operation.NewEnvironment(kv)
	return &Client{
		kv: kv, metadata: metadata, runtime: environment.Runtime, active: map[*Transaction]uint64{},
		environment: environment, committer: commit.NewCommitter(environment, metadata), queues: locks.NewQueues(environment.Runtime),
	}
}

// Begin starts a transaction at a new snapshot, which garbage collection keeps until Commit or Rollback.
func (client *Client) Begin(ctx context.Context) (*Transaction, error) {
	return client.beginAfterLocks(ctx, RetryPlan{})
}

func (client *Client) beginAfterLocks(ctx context.Context, plan RetryPlan) (*Transaction, error) {
	transaction := client.newTransaction()
	if transaction.rowLocks.SetPlan(plan); plan.HasRetryLocks() {
		if err := transaction.rowLocks.AcquireRetryLocks(ctx); err != nil {
			transaction.Rollback()
			return nil, err
		}
	}
	ctx, cancel := client.runtime.WithTimeout(ctx, operation.Timeout)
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
	transaction.View, transaction.scope.Environment = View{transaction: transaction}, client.environment
	transaction.rowLocks = locks.MakeHolder(&transaction.scope, client.queues)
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
			for concurrency.Sleep(ctx, client.runtime, operation.MaintenanceInterval) == nil {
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
		if concurrency.Sleep(ctx, client.runtime, operation.MaintenanceInterval) != nil {
			break
		}
	}
	_ = group.Wait()
	ctx, cancel := client.runtime.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	client.committer.WaitForCleanups(ctx)
	if lease != 0 {
		// If this fails, the lease expires.
		_ = client.metadata.RevokeLease(ctx, lease)
	}
}

func (client *Client) extendLocks(ctx context.Context) {
	client.committer.ExtendLocks(ctx, collectPointers(client, func(scope *operation.Scope) *operation.PrimaryLock { return scope.ExtendedLock.Load() }))
}

func (client *Client) renewRowLocks(ctx context.Context) {
	locks.RenewOwners(ctx, client.kv, collectPointers(client, func(scope *operation.Scope) *kvclient.RowOwner { return scope.RenewedOwner.Load() }))
}

// collectPointers returns those results of loadPointer for the running transactions that are not nil, in any order.
func collectPointers[Value any](client *Client, loadPointer func(*operation.Scope) *Value) (pointers []*Value) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	for transaction := range client.active {
		if pointer := loadPointer(&transaction.scope); pointer != nil {
			pointers = append(pointers, pointer)
		}
	}
	return pointers
}

// GetHotRows returns the rows that the client knows to be contended.
func (client *Client) GetHotRows() *locks.HotRows { return client.queues.GetHotRows() }

// ResolveCommit is commit.Committer.ResolveCommit.
func (client *Client) ResolveCommit(ctx context.Context, id *pb.CommitID) (isCommitted bool, err error) {
	return client.committer.ResolveCommit(ctx, id)
}

// SetLockOwners is kvclient.Client.SetLockOwners.
func (client *Client) SetLockOwners(owners kvclient.LockOwners) { client.kv.SetLockOwners(owners) }

// GetMinRoundTrip returns the shortest time in which Run has obtained a timestamp, or 0.
func (client *Client) GetMinRoundTrip() time.Duration {
	return client.environment.Oracle.GetMinRoundTrip()
}

// publishHold writes a timestamp at or below the start of every running and future transaction.
func (client *Client) publishHold(ctx context.Context, lease *metakv.LeaseID) error {
	ctx, cancel := client.runtime.WithTimeout(ctx, holdLeaseTTL/6)
	defer cancel()
	issued, err := client.environment.Oracle.MeasureRoundTrip(ctx)
	if err != nil {
		return err
	}
	client.mutex.Lock()
	holdTimestamp := issued.GetTimestamp()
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
