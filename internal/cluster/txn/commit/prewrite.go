package commit

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// lockTTL is how long the locks of a dead gateway block other transactions, unless those suspect it.
const lockTTL = 3 * time.Second

var errLocksExpired = &operation.ConflictError{Reason: "the transaction's locks expired and another transaction rolled it back"}

// getLockExpiry returns the expiry for locks that are written now.
func (attempt *attempt) getLockExpiry(ctx context.Context) (uint64, error) {
	if age := attempt.Scope.Runtime.Now().Sub(attempt.BeginTime); 0 <= age && age < operation.MaintenanceInterval {
		return attempt.committer.makeLockExpiry(keys.AddDuration(attempt.getStartTimestamp(), age)), nil
	}
	currentTimestamp, err := attempt.Scope.KV.GetTimestamp(ctx)
	return attempt.committer.makeLockExpiry(currentTimestamp), err
}

// makeLockExpiry returns an expiry that a suspicion of this gateway anticipates.
func (committer *Committer) makeLockExpiry(currentTimestamp uint64) uint64 {
	return committer.KV.TagExpiry(keys.AddDuration(currentTimestamp, lockTTL))
}

// prewritePage locks keys[pageFirst:pageEnd]. It stages them unless staged is nil.
func (attempt *attempt) prewritePage(ctx context.Context, pageFirst, pageEnd int, staged *staging) error {
	attempt.Scope.ExtendedLock.Store(&attempt.primaryLock)
	ctx = attempt.Scope.WatchOutages(ctx)
	expiryTimestamp, err := attempt.getLockExpiry(ctx)
	if err != nil {
		return err
	}
	mutations, sendCounts := attempt.mutations[pageFirst:pageEnd], attempt.sendCounts[pageFirst:pageEnd]
	addSendCount := func(first, end int, delta int32) {
		for index := first; index < end; index++ {
			sendCounts[index] += delta
		}
	}
	return attempt.Scope.KV.SendForKeys(ctx, kvclient.KeyOperation{
		Keys:          attempt.keys[pageFirst:pageEnd],
		GetValueBytes: func(index int) int { return len(mutations[index].Value) },
		BuildRequest: func(first, end int) *pb.KVRequest {
			addSendCount(first, end, 1)
			request := &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
				StartTimestamp: attempt.getStartTimestamp(), PrimaryKey: attempt.getPrimaryKey(),
				ExpiryTimestamp: expiryTimestamp, Mutations: mutations[first:end],
			}}}
			attempt.addRowLockCheck(request, pageFirst+first, pageFirst+end)
			if staged != nil {
				attempt.stageRequest(staged, request, first, end)
			}
			return request
		},
		HandleResponse: func(ctx context.Context, first, end int, response *pb.KVResponse) (bool, error) {
			err := getPrewriteError(response)
			if staged != nil {
				attempt.recordStaging(staged, response, first, end, err)
			}
			if err == nil && len(response.Locks) == 0 {
				return true, nil
			}
			addSendCount(first, end, -1)
			if err == nil {
				err = attempt.Scope.WaitForOlderLocks(ctx, attempt.getStartTimestamp(), response.Locks)
			}
			return false, err
		},
	})
}

// addRowLockCheck keeps the prewrite of keys[first:end] from failing a transaction that holds one of their row locks.
func (attempt *attempt) addRowLockCheck(request *pb.KVRequest, first, end int) {
	if slices.Contains(attempt.areLockable[first:end], true) {
		request.ChecksRowLocks, request.RowLockOwner = true, attempt.RowLockOwner
	}
}

func getPrewriteError(response *pb.KVResponse) error {
	switch {
	case len(response.ConflictingKey) > 0:
		return &operation.ConflictError{Key: response.ConflictingKey, Reason: "a concurrent transaction committed first"}
	case len(response.ExistingKey) > 0:
		return &operation.KeyExistsError{Key: response.ExistingKey}
	case response.TransactionStatus.GetState() == pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK:
		return errLocksExpired
	default:
		return nil
	}
}

// ExtendLocks postpones the expiry of the commits that are still running. It reorders primaryLocks.
func (committer *Committer) ExtendLocks(ctx context.Context, primaryLocks []*operation.PrimaryLock) {
	if len(primaryLocks) == 0 {
		return
	}
	slices.SortFunc(primaryLocks, func(left, right *operation.PrimaryLock) int {
		return cmp.Compare(left.StartTimestamp, right.StartTimestamp)
	})
	ctx, cancel := committer.Runtime.WithTimeout(ctx, operation.MaintenanceInterval)
	defer cancel()
	currentTimestamp, err := committer.KV.GetTimestamp(ctx)
	if err != nil {
		return
	}
	group, _ := concurrency.NewGroup(ctx, committer.Runtime, 0)
	for _, lock := range primaryLocks {
		if keys.AddDuration(lock.StartTimestamp, operation.MaintenanceInterval/2) > currentTimestamp {
			break
		}
		request := &pb.ExtendLockRequest{PrimaryKey: lock.Key, StartTimestamp: lock.StartTimestamp, ExpiryTimestamp: committer.makeLockExpiry(currentTimestamp)}
		group.Go(func() error {
			// After a failure the commit may be rolled back, which it then reports as a conflict.
			_, _ = committer.KV.SendForKey(ctx, request.PrimaryKey, &pb.KVRequest{Request: &pb.KVRequest_ExtendLock{ExtendLock: request}})
			return nil
		})
	}
	_ = group.Wait()
}
