package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	outcomeCacheSize  = 1024
	lockPauseInterval = time.Millisecond
	// resolveParallelism transactions are resolved at once. A crashed store leaves the locks of many.
	resolveParallelism = 64
	lockPollLimit      = 50 * time.Millisecond
)

type outcome struct {
	startTimestamp uint64
	// commitTimestamp is 0 after a rollback.
	commitTimestamp uint64
}

// outcomeCache is a direct-mapped cache of the outcomes of transactions, which never change.
type outcomeCache struct {
	mutex sync.Mutex
	slots [outcomeCacheSize]outcome
}

func getOutcomeSlot(startTimestamp uint64) uint64 {
	const goldenRatioMultiplier = 0x9e3779b97f4a7c15
	return (startTimestamp * goldenRatioMultiplier >> 32) % outcomeCacheSize
}

// RecordOutcome saves lock resolution a request. commitTimestamp is 0 if the transaction can never commit.
func (client *Client) RecordOutcome(startTimestamp, commitTimestamp uint64) {
	client.outcomes.mutex.Lock()
	defer client.outcomes.mutex.Unlock()
	client.outcomes.slots[getOutcomeSlot(startTimestamp)] = outcome{startTimestamp: startTimestamp, commitTimestamp: commitTimestamp}
}

func (cache *outcomeCache) findOutcome(startTimestamp uint64) (commitTimestamp uint64, isFound bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	slot := cache.slots[getOutcomeSlot(startTimestamp)]
	return slot.commitTimestamp, slot.startTimestamp == startTimestamp
}

// PauseForLocks sleeps briefly before a KV request that pendingLocks blocked is sent again. The
// request itself then waits in the store, which wakes it as soon as the lock is released.
func (client *Client) PauseForLocks(ctx context.Context, pendingLocks []*pb.Lock) error {
	if err := concurrency.Sleep(ctx, client.runtime, lockPauseInterval); err != nil {
		return makeLockWaitError(pendingLocks, err)
	}
	return nil
}

func makeLockWaitError(pendingLocks []*pb.Lock, err error) error {
	return fmt.Errorf("waiting for the transaction with start_timestamp=%d: %w", pendingLocks[0].StartTimestamp, err)
}

// PrepareLockedRetry handles the locks that a read has met. It returns the start timestamps of those that
// the read may ignore, because their transactions can commit only above a timestamp issued during the call.
func (client *Client) PrepareLockedRetry(ctx context.Context, locks []*pb.Lock) (laterTransactions []uint64, err error) {
	pending, err := client.resolveTransactions(ctx, locks)
	for _, transaction := range pending {
		if transaction.status.GetIsPrimaryUnlocked() {
			laterTransactions = append(laterTransactions, transaction.locks[0].StartTimestamp)
		}
	}
	if len(laterTransactions) < len(pending) {
		err = client.PauseForLocks(ctx, pending[0].locks)
	}
	return laterTransactions, err
}

// waitForLocks returns once all locks are committed or rolled back.
func (client *Client) waitForLocks(ctx context.Context, locks []*pb.Lock) error {
	backoff := concurrency.Backoff{Limit: lockPollLimit}
	for {
		var err error
		if locks, err = client.ResolveLocks(ctx, locks); err != nil || len(locks) == 0 {
			return err
		}
		if err := backoff.Wait(ctx, client.runtime); err != nil {
			return makeLockWaitError(locks, err)
		}
	}
}

// ResolveLocks commits or rolls back the locks of finished and expired transactions, as their
// primary keys dictate, and returns the locks of running transactions.
func (client *Client) ResolveLocks(ctx context.Context, locks []*pb.Lock) (pendingLocks []*pb.Lock, err error) {
	pending, err := client.resolveTransactions(ctx, locks)
	for _, transaction := range pending {
		pendingLocks = append(pendingLocks, transaction.locks...)
	}
	return pendingLocks, err
}

// lockingTransaction holds locks of one transaction, in key order.
type lockingTransaction struct {
	locks  []*pb.Lock
	status *pb.TransactionStatus
}

func (transaction lockingTransaction) isFinished() bool {
	return transaction.status.GetState() != pb.TransactionState_TRANSACTION_STATE_PENDING
}

func groupLocks(locks []*pb.Lock) (transactions []lockingTransaction) {
	locks = slices.SortedFunc(slices.Values(locks), func(left, right *pb.Lock) int {
		return cmp.Or(cmp.Compare(left.StartTimestamp, right.StartTimestamp), bytes.Compare(left.Key, right.Key))
	})
	for first, end := 0, 1; end <= len(locks); end++ {
		if end == len(locks) || locks[end].StartTimestamp != locks[first].StartTimestamp {
			transactions, first = append(transactions, lockingTransaction{locks: locks[first:end]}), end
		}
	}
	return transactions
}

func (client *Client) resolveTransactions(ctx context.Context, locks []*pb.Lock) (pending []lockingTransaction, err error) {
	transactions := groupLocks(locks)
	group, ctx := concurrency.NewGroup(ctx, client.runtime, resolveParallelism)
	for index := range transactions {
		group.Go(func() error { return client.resolveTransaction(ctx, &transactions[index]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(transactions, lockingTransaction.isFinished), nil
}

// resolveTransaction sets the transaction's status, and resolves its locks if it has finished.
func (client *Client) resolveTransaction(ctx context.Context, transaction *lockingTransaction) (err error) {
	if transaction.status, err = client.checkTransaction(ctx, transaction.locks[0]); err != nil || !transaction.isFinished() {
		return err
	}
	return client.applyOutcome(ctx, transaction)
}

// applyOutcome resolves the locks of a finished transaction.
func (client *Client) applyOutcome(ctx context.Context, transaction *lockingTransaction) error {
	locks := transaction.locks
	lockedKeys := make([][]byte, len(locks))
	for index, lock := range locks {
		lockedKeys[index] = lock.Key
	}
	return client.ResolveKeys(ctx, &pb.ResolveRequest{
		StartTimestamp: locks[0].StartTimestamp, CommitTimestamp: transaction.status.CommitTimestamp, MinReadTimestamp: transaction.status.MinReadTimestamp,
		PrimaryKey: locks[0].PrimaryKey, Keys: slices.CompactFunc(lockedKeys, bytes.Equal),
	})
}

func (client *Client) checkTransaction(ctx context.Context, lock *pb.Lock) (*pb.TransactionStatus, error) {
	if commitTimestamp, isFound := client.outcomes.findOutcome(lock.StartTimestamp); isFound {
		return pb.MakeFinalStatus(commitTimestamp), nil
	}
	currentTimestamp, err := client.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	isOwnerSuspected := client.isOwnerSuspected(lock)
	if isOwnerSuspected && faults.IsDisabled(faults.SuspectedOwnerRollback) {
		status, err := client.readStatus(ctx, &pb.CheckTransactionRequest{PrimaryKey: lock.PrimaryKey, StartTimestamp: lock.StartTimestamp, CurrentTimestamp: currentTimestamp})
		return pb.MakeFinalStatus(status.GetCommitTimestamp()), err
	}
	status, err := client.readStatus(ctx, &pb.CheckTransactionRequest{
		PrimaryKey: lock.PrimaryKey, StartTimestamp: lock.StartTimestamp, CurrentTimestamp: currentTimestamp,
		// Prewrites run in parallel, so the primary lock of a running transaction can be missing.
		IsRollbackIfMissing: currentTimestamp > lock.ExpiryTimestamp || isOwnerSuspected, IsOwnerSuspected: isOwnerSuspected,
	})
	if status.GetStagedTimestamp() != 0 {
		status, err = client.recoverTransaction(ctx, lock, status)
	}
	switch code := pb.GetErrorCode(err); {
	case code == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED || code == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT:
		// Garbage collection resolves the locks of committed transactions before it drops a table or
		// advances the safe point. A lock that is still present belongs to a failed transaction.
		return pb.MakeFinalStatus(0), nil
	case err != nil:
		return nil, err
	}
	if status.GetState() == pb.TransactionState_TRANSACTION_STATE_PENDING || status.MinReadTimestamp != 0 {
		return status, nil
	}
	client.RecordOutcome(lock.StartTimestamp, status.CommitTimestamp)
	return status, nil
}

func (client *Client) readStatus(ctx context.Context, request *pb.CheckTransactionRequest) (*pb.TransactionStatus, error) {
	response, err := client.SendForKey(ctx, request.PrimaryKey, &pb.KVRequest{Request: &pb.KVRequest_CheckTransaction{CheckTransaction: request}})
	return response.GetTransactionStatus(), err
}

// ResolveKeys applies a transaction's known outcome to request.Keys, which are ascending and
// distinct. It skips dropped keyspaces.
func (client *Client) ResolveKeys(ctx context.Context, request *pb.ResolveRequest) error {
	err := client.resolveKeyBatch(ctx, request, request.Keys)
	if pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED {
		return err
	}
	for remainingKeys := request.Keys; len(remainingKeys) > 0; {
		keyspaceEnd := keys.MakeKeyspaceSpan(keys.GetKeyspaceID(remainingKeys[0])).EndKey
		count, _ := slices.BinarySearchFunc(remainingKeys, keyspaceEnd, bytes.Compare)
		err := client.resolveKeyBatch(ctx, request, remainingKeys[:count])
		if err != nil && pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED {
			return err
		}
		remainingKeys = remainingKeys[count:]
	}
	return nil
}

// ResolveKeysLazily is ResolveKeys without waiting and without retries. A lock that it misses costs the
// next reader a request to the primary key. A following ReleaseRowLocks sends it at once.
func (client *Client) ResolveKeysLazily(ctx context.Context, request *pb.ResolveRequest) {
	client.sendLazily(ctx, request.Keys, func(sentKeys [][]byte) *pb.KVRequest { return makeResolveRequest(request, sentKeys) })
}

// sendLazily sends one request to the presumed leader of each cached range of sortedKeys.
func (client *Client) sendLazily(ctx context.Context, sortedKeys [][]byte, buildRequest func(sentKeys [][]byte) *pb.KVRequest) {
	operation := KeyOperation{Keys: sortedKeys}
	for first := 0; first < len(sortedKeys); {
		current, isFound := client.cache.findRoute(routingKey{key: sortedKeys[first]})
		if !isFound {
			first++
			continue
		}
		end := operation.findBatchEnd(current, first, len(sortedKeys))
		lazy := buildRequest(sortedKeys[first:end])
		lazy.Header, lazy.IsLazy, first = current.descriptor.MakeHeader(), true, end
		_, _ = client.transport.SendKV(ctx, client.health.selectLeader(current, new(retryState)), lazy)
	}
}

func makeResolveRequest(request *pb.ResolveRequest, sortedKeys [][]byte) *pb.KVRequest {
	return &pb.KVRequest{Request: &pb.KVRequest_Resolve{Resolve: &pb.ResolveRequest{
		StartTimestamp: request.StartTimestamp, CommitTimestamp: request.CommitTimestamp, PrimaryKey: request.PrimaryKey, Keys: sortedKeys,
		MinReadTimestamp: request.MinReadTimestamp,
	}}}
}

func (client *Client) resolveKeyBatch(ctx context.Context, request *pb.ResolveRequest, sortedKeys [][]byte) error {
	return client.SendForKeys(ctx, KeyOperation{
		Keys:         sortedKeys,
		BuildRequest: func(first, end int) *pb.KVRequest { return makeResolveRequest(request, sortedKeys[first:end]) },
	})
}
