package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestGetReturnsTheNewestReplacementAboveTheSafePoint(t *testing.T) {
	store, state, key := openTestStore(t, vfs.NewMem(), t.TempDir()), makeState(), makeRowKey(1)
	defer store.close()
	state.IsSealed = true
	listReplacements := func(historyTimestamp, timestamp uint64) ([]*pb.Replacement, error) {
		response, err := store.engine.Get(store.makeView(state), &pb.GetRequest{Timestamp: timestamp, HistoryTimestamp: historyTimestamp, Keys: [][]byte{key}, IsVersionsOnly: true})
		return response.GetReplacements(), err
	}
	requireReplacement := func(historyTimestamp, timestamp uint64, expected ...*pb.Replacement) {
		t.Helper()
		actual, err := listReplacements(historyTimestamp, timestamp)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	store.commit(&state, 10, &pb.Mutation{Operation: pb.Operation_OPERATION_DELETE, Key: key})
	store.commit(&state, 20, &pb.Mutation{Key: key, Value: makeTuple(1, 2)})
	requireReplacement(9, 20, &pb.Replacement{Key: key, CommitTimestamp: 10})
	requireReplacement(10, 20)

	// Some of these patches end a chain, and become whole rows.
	lastTimestamp := uint64(20)
	for index := range 2*store.engine.maxPatchChainLength + 2 {
		patch := makePatch(key, makeTuple(1, uint64(index)), 1)
		patch.Origin, lastTimestamp = &pb.RowOrigin{FormerKey: makeRowKey(2 + index)}, lastTimestamp+10
		store.commit(&state, lastTimestamp, patch)
		requireReplacement(9, lastTimestamp, &pb.Replacement{Key: key, CommitTimestamp: lastTimestamp, FormerKey: patch.Origin.FormerKey})
	}
	store.commit(&state, lastTimestamp+10, &pb.Mutation{Key: key, Value: makeTuple(3, 4), Origin: &pb.RowOrigin{}})
	store.commit(&state, lastTimestamp+20, &pb.Mutation{Key: key, Value: makeTuple(5, 6)})
	store.apply(&state, makeSafePointAdvance(lastTimestamp+9))
	require.NoError(t, store.collectGarbage(&state, func() error { return nil }))
	requireReplacement(lastTimestamp+9, lastTimestamp+20, &pb.Replacement{Key: key, CommitTimestamp: lastTimestamp + 10, FormerKey: []byte{}})
	_, err := listReplacements(lastTimestamp+8, lastTimestamp+20)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, pb.GetErrorCode(err))
}
