package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestPrefixMarkerLastsUntilTheSafePointPassesIt(t *testing.T) {
	store, state, prefix := openTestStore(t, vfs.NewMem(), t.TempDir()), makeState(), makeRowKey(1)
	defer store.close()
	state.IsSealed = true
	markPrefix := func(serialTimestamp, commitTimestamp uint64, isRead, isWritten bool) *pb.KVResponse {
		return store.apply(&state, makePrewrite(&pb.PrewriteRequest{
			StartTimestamp: serialTimestamp, PrefixMarking: &pb.PrefixMarking{SerialTimestamp: serialTimestamp, CommitTimestamp: commitTimestamp},
			Mutations: []*pb.Mutation{{Key: prefix, IsPrefixRead: isRead, IsPrefixWritten: isWritten}},
		}))
	}
	require.Zero(t, markPrefix(20, 20, true, false).SizeVT())
	require.Equal(t, prefix, markPrefix(19, 21, false, true).ConflictingKey, "a write was backdated past a read")
	store.apply(&state, makeSafePointAdvance(30))
	require.NoError(t, store.collectGarbage(&state, func() error {
		// The marker advances after the collection has opened its view, and the request is repeated.
		require.Zero(t, markPrefix(40, 60, true, true).SizeVT()+markPrefix(40, 60, true, true).SizeVT())
		return nil
	}))
	require.Zero(t, markPrefix(41, 59, false, true).SizeVT(), "two backdated writers conflict")
	require.Equal(t, prefix, markPrefix(50, 61, true, false).ConflictingKey, "a read has missed a backdated write")

	store.apply(&state, makeSafePointAdvance(62))
	require.True(t, IsCollectionDue(state))
	require.NoError(t, store.collectGarbage(&state, func() error { return nil }))
	_, _, err := store.database.Get(appendPhysicalKey(nil, markerPrefix, prefix, prefixMarkerTimestamp))
	require.ErrorIs(t, err, pebble.ErrNotFound)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, markPrefix(50, 63, true, false).Error.GetCode())
}
