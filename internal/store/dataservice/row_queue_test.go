package dataservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/rpc/rpctest"
)

type manualClock struct {
	concurrency.Runtime
	uptime time.Duration
}

func (clock *manualClock) GetUptime() time.Duration { return clock.uptime }

type recordedRequest struct {
	name   string
	events *[]string
}

func (request recordedRequest) startRead() bool {
	*request.events = append(*request.events, "start "+request.name)
	return request.name != "disconnected"
}

func (request recordedRequest) reportQueued() {
	*request.events = append(*request.events, "queued "+request.name)
}

func (recordedRequest) getHoldDuration() time.Duration { return maxRowWaitDuration / 2 }

func TestRowQueueServesOwnersInOrder(t *testing.T) {
	clock, key := &manualClock{Runtime: concurrency.System}, []byte("row")
	queues, events := newRowQueues(clock), []string{}
	requireEvents := func(expected ...string) {
		t.Helper()
		require.Equal(t, expected, events)
		events = nil
	}
	names := []string{"first", "idle", "disconnected", "cancelled", "last"}
	for ownerID, name := range names {
		queues.acquireRow(key, uint64(ownerID), recordedRequest{name, &events})
	}
	requireEvents("start first", "queued disconnected", "queued cancelled", "queued last")
	// Repeated requests keep their positions.
	queues.acquireRow(key, 4, recordedRequest{"last", &events})
	queues.acquireRow(key, 2, recordedRequest{"disconnected", &events})
	queues.releaseRow(key, 3)
	queues.releaseRow(key, 0)
	requireEvents("start idle")

	clock.uptime += maxRowWaitDuration / 2
	require.False(t, queues.expireOwners())
	requireEvents("start disconnected", "start last")
	queues.releaseRow(key, 1)
	require.True(t, queues.isHeld(key), "an expired owner released its successor's row lock")
	queues.releaseRow(key, 4)
	require.True(t, queues.expireOwners())
}

func TestRowLockEndsBeforeItsHoldDuration(t *testing.T) {
	makeRequest := func(ownerID uint64) *pb.KVRequest {
		return &pb.KVRequest{
			Header: testHeader, RowLockOwner: ownerID, RowHoldMilliseconds: 3_600_000,
			Request: &pb.KVRequest_Get{Get: &pb.GetRequest{Timestamp: 1, Keys: [][]byte{makeRowKey(1)}}},
		}
	}
	for name, injectFault := range map[string]func(*testStore, *rpctest.Client){
		"deposed leader": func(store *testStore, _ *rpctest.Client) { store.ranges.(*singleRange).isDeposed.Store(true) },
		// The unread response blocks the holder's reader, which then answers no ping.
		"frozen holder": func(store *testStore, holder *rpctest.Client) { require.NoError(store.t, holder.Send(makeRequest(1))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := startStores(t)[0]
			store.runBackgroundWork()
			holder := store.kv.Connect(t)
			require.NoError(t, holder.Send(makeRequest(1)))
			require.NoError(t, holder.Receive(new(pb.KVResponse)))
			require.True(t, store.rows.isHeld(makeRowKey(1)))
			injectFault(store, holder)
			waitUntil(t, func() bool { return !store.rows.isHeld(makeRowKey(1)) })
		})
	}
}
