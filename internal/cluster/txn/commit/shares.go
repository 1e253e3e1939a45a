package commit

// A transaction writes no lock on a row that it only shares. Once it has a commit timestamp, one command checks that the row is
// unchanged and advances the row's share marker to that timestamp, which fails concurrent writers. See journal/shared-locks.md.

import (
	"context"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// recordShares must succeed before any request that can commit the transaction at commitTimestamp.
func (attempt *attempt) recordShares(ctx context.Context, commitTimestamp uint64) error {
	if len(attempt.shares) == 0 || attempt.decidingSendCount > 0 && faults.IsDisabled(faults.RepeatedShare) {
		return nil
	}
	shares, sharedKeys := attempt.shares, make([][]byte, len(attempt.shares))
	for index, share := range shares {
		sharedKeys[index] = share.Key
	}
	return operation.ConvertError(attempt.Scope.KV.SendForKeys(attempt.Scope.WatchOutages(ctx), kvclient.KeyOperation{
		Keys: sharedKeys,
		BuildRequest: func(first, end int) *pb.KVRequest {
			prewrite := &pb.PrewriteRequest{StartTimestamp: attempt.getStartTimestamp(), ShareTimestamp: commitTimestamp, Mutations: shares[first:end]}
			return &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: prewrite}, ChecksRowLocks: true, RowLockOwner: attempt.RowLockOwner}
		},
		HandleResponse: func(ctx context.Context, _, _ int, response *pb.KVResponse) (bool, error) {
			if err := getPrewriteError(response); err != nil || len(response.Locks) == 0 {
				return true, err
			}
			return false, attempt.Scope.WaitForOlderLocks(ctx, attempt.getStartTimestamp(), response.Locks)
		},
	}))
}
