package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/rpc/rpctest"
)

func TestWaitForRowLockEndsAfterFault(t *testing.T) {
	const longLeaseMilliseconds = 3_600_000
	makeRequest := func(ownerID uint64, leaseMilliseconds uint32) *pb.KVRequest {
		return &pb.KVRequest{
			Header: testHeader, RowLockOwner: ownerID, RowHoldMilliseconds: leaseMilliseconds,
			Request: &pb.KVRequest_Get{Get: &pb.GetRequest{Timestamp: 1, Keys: [][]byte{makeRowKey(1)}}},
		}
	}
	for name, injectFault := range map[string]func(*testStore, *rpctest.Client){
		"deposed leader": func(store *testStore, _ *rpctest.Client) { store.ranges.(*singleRange).isDeposed.Store(true) },
		// The unread response blocks the holder's reader, which then answers no ping.
		"frozen holder": func(store *testStore, holder *rpctest.Client) {
			require.NoError(store.t, holder.Send(makeRequest(1, longLeaseMilliseconds)))
		},
		"expired lease": func(store *testStore, holder *rpctest.Client) {
			require.NoError(store.t, holder.Send(makeRequest(1, 1)))
			require.NoError(store.t, holder.Receive(new(pb.KVResponse)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := startStores(t)[0]
			store.runBackgroundWork()
			holder, waiter := store.kv.Connect(t), store.kv.Connect(t)
			isQueued := func(client *rpctest.Client, ownerID uint64) bool {
				response := new(pb.KVResponse)
				require.NoError(t, client.Send(makeRequest(ownerID, longLeaseMilliseconds)))
				require.NoError(t, client.Receive(response))
				return response.IsQueued
			}
			require.False(t, isQueued(holder, 1))
			require.True(t, isQueued(waiter, 2))
			injectFault(store, holder)
			waitUntil(t, func() bool { return !isQueued(waiter, 2) })
		})
	}
}

func TestPrewriteOfExpiredOwnerIsSuspected(t *testing.T) {
	store, key := startStores(t)[0], makeRowKey(1)
	store.runBackgroundWork()
	client := store.kv.Connect(t)
	sendRequest := func(request *pb.KVRequest) *pb.KVResponse {
		response := new(pb.KVResponse)
		request.Header = testHeader
		require.NoError(t, client.Send(request))
		require.NoError(t, client.Receive(response))
		require.Nil(t, response.Error)
		return response
	}
	read := &pb.KVRequest_Get{Get: &pb.GetRequest{Timestamp: 1 << 62, Keys: [][]byte{key}}}
	sendRequest(&pb.KVRequest{Request: read, RowLockOwner: 1, RowHoldMilliseconds: 3_600_000})
	sendRequest(&pb.KVRequest{RowLockOwner: 1, ChecksRowLocks: true, Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
		StartTimestamp: 1 << 60, PrimaryKey: key, ExpiryTimestamp: 1 << 61, Mutations: []*pb.Mutation{{Key: key, Operation: pb.Operation_OPERATION_DELETE}},
	}}})
	require.False(t, sendRequest(&pb.KVRequest{Request: read}).Locks[0].IsOwnerSuspected)
	sendRequest(&pb.KVRequest{Request: read, RowLockOwner: 1, RowHoldMilliseconds: 1})
	waitUntil(t, func() bool { return sendRequest(&pb.KVRequest{Request: read}).Locks[0].IsOwnerSuspected })
}

func TestNextHolderLearnsOfCommit(t *testing.T) {
	const commitTimestamp, waiterRequestID = 1 << 60, 7
	store, key := startStores(t)[0], makeRowKey(1)
	client := store.kv.Connect(t)
	sendLockRequest := func(ownerID, timestamp uint64) {
		require.NoError(t, client.Send(&pb.KVRequest{
			Header: testHeader, RequestId: waiterRequestID, RowLockOwner: ownerID, RowHoldMilliseconds: 3_600_000,
			Request: &pb.KVRequest_Get{Get: &pb.GetRequest{Timestamp: 1 << 62, Keys: [][]byte{key}, IsUnconfirmed: true, ConfirmedTimestamp: timestamp}},
		}))
	}
	receiveLockResponse := func() *pb.KVResponse {
		for {
			response := new(pb.KVResponse)
			require.NoError(t, client.Receive(response))
			if require.Nil(t, response.Error); response.RequestId == waiterRequestID {
				return response
			}
		}
	}
	sendLockRequest(1, commitTimestamp-2)
	require.True(t, receiveLockResponse().IsCurrent)
	sendLockRequest(2, commitTimestamp-1)
	require.NoError(t, client.Send(&pb.KVRequest{Header: testHeader, RowLockOwner: 1, ChecksRowLocks: true, Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
		StartTimestamp: commitTimestamp - 2, CommitTimestamp: commitTimestamp, ExpiryTimestamp: 1 << 61, PrimaryKey: key,
		Mutations: []*pb.Mutation{{Key: key, Operation: pb.Operation_OPERATION_DELETE}},
	}}}))
	require.True(t, receiveLockResponse().IsTimestampOutdated)
	for _, timestamp := range []uint64{commitTimestamp + 1, commitTimestamp - 1} {
		sendLockRequest(2, timestamp)
		require.Equal(t, timestamp > commitTimestamp, receiveLockResponse().IsCurrent, "timestamp=%d", timestamp)
	}
}
