package txn

// A transaction writes no lock on a row that it only shares. Once it has a commit timestamp, one command checks that the row is
// unchanged and advances the row's share marker to that timestamp, which fails concurrent writers. See journal/shared-locks.md.

import (
	"context"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// ShareRows follows the current statement's read of rowKeys. The transaction then conflicts with every concurrent one that writes
// or locks one of those rows, but not with one that shares it. LockRows with IsShared should precede the read, so that one of them waits instead.
func (transaction *Transaction) ShareRows(ctx context.Context, rowKeys [][]byte) error {
	if len(rowKeys) == 0 {
		return nil
	}
	err := transaction.confirmSnapshot(ctx)
	for index := 0; index < len(rowKeys) && err == nil; index++ {
		err = transaction.addWrite(write{
			key: rowKeys[index], operation: pb.Operation_OPERATION_LOCK, isRow: true, isShared: true, readTimestamp: transaction.getStatementTimestamp(),
		})
	}
	return err
}

// hasShareMarkers is false while a shared row is committed as a locked one. Delete with clusterversion.Oldest.
func (client *Client) hasShareMarkers() bool {
	return client.kv.Gate.IsEnabled(clusterversion.ShareMarkers)
}

// commitShares is the commit of a transaction that has only shared rows.
func (commit *committer) commitShares(ctx context.Context, checkTimestamp func(uint64) error) error {
	_, err := commit.takeSerialTimestamp(ctx, checkTimestamp)
	return err
}

// recordShares must succeed before any request that can commit the transaction at commitTimestamp.
func (commit *committer) recordShares(ctx context.Context, commitTimestamp uint64) error {
	if len(commit.shares) == 0 || commit.decidingSendCount > 0 && faults.IsDisabled(faults.RepeatedShare) {
		return nil
	}
	transaction, shares, sharedKeys := commit.transaction, commit.shares, make([][]byte, len(commit.shares))
	for index, share := range shares {
		sharedKeys[index] = share.Key
	}
	return convertError(commit.kv.SendForKeys(kvclient.WithOutageHandler(ctx, transaction.handleOutage), kvclient.KeyOperation{
		Keys: sharedKeys,
		BuildRequest: func(first, end int) *pb.KVRequest {
			prewrite := &pb.PrewriteRequest{StartTimestamp: transaction.identity.timestamp, ShareTimestamp: commitTimestamp, Mutations: shares[first:end]}
			return &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: prewrite}, ChecksRowLocks: true, RowLockOwner: transaction.locks.getOwnerID()}
		},
		HandleResponse: func(ctx context.Context, _, _ int, response *pb.KVResponse) (bool, error) {
			if err := getPrewriteError(response); err != nil || len(response.Locks) == 0 {
				return true, err
			}
			return false, commit.handleLocks(ctx, response.Locks)
		},
	}))
}
