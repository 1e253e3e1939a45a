package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

func TestInsertFindsCompactedRandomKeys(t *testing.T) {
	const rowCount = 300
	store, state, random := openTestStore(t, vfs.NewMem(), ""), rangestate.Seal(makeState()), rand.New(rand.NewPCG(1, 0))
	defer store.close()
	var inserts []*pb.Mutation
	for range 2 * rowCount {
		inserts = append(inserts, &pb.Mutation{Operation: pb.Operation_OPERATION_PUT, Key: makeRowKey(random.Int()), Value: makeTuple(1), IsExpectedAbsent: true})
	}
	store.commit(&state, 10, inserts[:rowCount]...)
	store.apply(&state, makeSafePointAdvance(20))
	require.NoError(t, store.collectGarbage(&state, func() error { return nil }))
	require.Zero(t, state.DeltaStatistics.GetVersionCount())
	for index, insert := range inserts {
		response := store.apply(&state, makePrewrite(&pb.PrewriteRequest{StartTimestamp: 30, PrimaryKey: insert.Key, Mutations: []*pb.Mutation{insert}}))
		require.Equal(t, index < rowCount, response.ExistingKey != nil, "index=%d", index)
	}
}
