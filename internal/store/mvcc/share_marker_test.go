package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestShareMarkerLastsUntilTheSafePointPassesIt(t *testing.T) {
	store, state, key := openTestStore(t, vfs.NewMem(), t.TempDir()), makeState(), makeRowKey(1)
	defer store.close()
	state.IsSealed = true
	prewriteLock := func(startTimestamp, shareTimestamp uint64) *pb.KVResponse {
		return store.apply(&state, makePrewrite(&pb.PrewriteRequest{
			StartTimestamp: startTimestamp, ShareTimestamp: shareTimestamp, Mutations: []*pb.Mutation{{Operation: pb.Operation_OPERATION_LOCK, Key: key}},
		}))
	}
	prewriteLock(10, 20)
	store.apply(&state, makeSafePointAdvance(30))
	// The marker advances after the collection has opened its view, and a delayed request does not lower it.
	require.NoError(t, store.collectGarbage(&state, func() error {
		require.Zero(t, prewriteLock(40, 60).SizeVT()+prewriteLock(35, 45).SizeVT())
		return nil
	}))
	require.Equal(t, key, prewriteLock(60, 0).ConflictingKey)

	store.apply(&state, makeSafePointAdvance(61))
	require.True(t, IsCollectionDue(state))
	require.NoError(t, store.collectGarbage(&state, func() error { return nil }))
	_, _, err := store.database.Get(appendPhysicalKey(nil, markerPrefix, key, shareMarkerTimestamp))
	require.ErrorIs(t, err, pebble.ErrNotFound)
	require.Zero(t, prewriteLock(61, 0).SizeVT())
}
