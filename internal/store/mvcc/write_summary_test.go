package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func makeEntryPrewrite(startTimestamp uint64, ids ...int) *pb.DataCommand {
	request := &pb.PrewriteRequest{StartTimestamp: startTimestamp, PrimaryKey: makeRowKey(0)}
	for _, id := range ids {
		request.Mutations = append(request.Mutations, &pb.Mutation{Key: makeRowKey(id), Operation: pb.Operation_OPERATION_PUT})
	}
	return makePrewrite(request)
}

func makeEntryCommit(startTimestamp uint64, id int) *pb.DataCommand {
	return makeResolve(&pb.ResolveRequest{StartTimestamp: startTimestamp, CommitTimestamp: startTimestamp + 1, Keys: [][]byte{makeRowKey(id)}})
}

func openSummarizedStore(t *testing.T) (*testStore, *pb.RangeState) {
	store := openTestStore(t, vfs.NewMem(), "store")
	t.Cleanup(store.close)
	store.engine.minSummarizedCommandCount = 1
	return store, makeState()
}

func TestWriteSummaryAvoidsReads(t *testing.T) {
	store, state := openSummarizedStore(t)
	countFilterProbes := func(command *pb.DataCommand) int64 {
		require.NoError(t, store.database.Compact(t.Context(), []byte{markerPrefix}, []byte{endPrefix}, false))
		before := store.database.Metrics().Filter
		store.apply(&state, command)
		after := store.database.Metrics().Filter
		return after.Hits + after.Misses - before.Hits - before.Misses
	}
	for timestamp := uint64(10); timestamp <= 30; timestamp += 10 {
		require.Zero(t, countFilterProbes(makeEntryPrewrite(timestamp, 1)))
		require.Zero(t, countFilterProbes(makeEntryCommit(timestamp, 1)))
	}
	require.EqualValues(t, 3, state.DeltaStatistics.VersionCount)
	require.Positive(t, countFilterProbes(makeEntryPrewrite(31, 1)), "a conflict needs a seek")
}

func TestWriteSummaryEndsWithItsDescriptor(t *testing.T) {
	store, state := openSummarizedStore(t)
	store.apply(&state, makeEntryPrewrite(10, 1))
	// A snapshot removes a lock, and adds a version and another lock.
	engine := store.engine
	store.engine = NewEngine(nil)
	store.apply(&state, makeResolve(&pb.ResolveRequest{StartTimestamp: 10, Keys: [][]byte{makeRowKey(1)}}))
	store.apply(&state, makeEntryPrewrite(20, 2, 3))
	store.apply(&state, makeEntryCommit(20, 2))
	store.engine, state = engine, state.CloneVT()

	store.apply(&state, makeEntryCommit(10, 1))
	require.EqualValues(t, 1, state.DeltaStatistics.VersionCount)
	require.Equal(t, makeRowKey(2), store.apply(&state, makeEntryPrewrite(21, 2)).ConflictingKey)
	require.Len(t, store.apply(&state, makeEntryPrewrite(30, 3)).Locks, 1)
}

func TestLocksBeyondWriteSummaryLimitStillBlock(t *testing.T) {
	store, state := openSummarizedStore(t)
	ids := make([]int, 2*maxSummaryLockBytes/len(makeRowKey(0)))
	for index := range ids {
		ids[index] = index + 1
	}
	store.apply(&state, makeEntryPrewrite(10, ids...))
	// The summary tries to start again during these commands.
	for _, id := range ids[len(ids)-10:] {
		require.Len(t, store.apply(&state, makeEntryPrewrite(20, id)).Locks, 1, "id=%d", id)
	}
}

func TestWriteSummaryCommitsOnlyExistingLock(t *testing.T) {
	store, state := openSummarizedStore(t)
	store.apply(&state, makeEntryPrewrite(10, 1))
	store.apply(&state, makeEntryCommit(20, 1))
	store.apply(&state, makeResolve(&pb.ResolveRequest{StartTimestamp: 10, Keys: [][]byte{makeRowKey(1)}}))
	store.apply(&state, makeEntryCommit(10, 1))
	require.Zero(t, state.DeltaStatistics.VersionCount)
}

func TestWriteSummaryForgetsDiscardedBatch(t *testing.T) {
	store, state := openSummarizedStore(t)
	store.apply(&state, makeEntryPrewrite(10, 1))
	batch := store.database.NewIndexedBatch()
	_, _, err := store.engine.Apply(batch, state, &pb.DataCommand{Resolutions: []*pb.ResolveRequest{makeEntryCommit(10, 1).GetResolve()}})
	require.ErrorContains(t, err, "unknown command")
	require.NoError(t, batch.Close())
	require.Len(t, store.apply(&state, makeEntryPrewrite(20, 1)).Locks, 1)
}
