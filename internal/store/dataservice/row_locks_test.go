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
