package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestRedoDependsOnlyOnItsCommitTimestamp(t *testing.T) {
	const startTimestamp, commitTimestamp, minReadTimestamp = 10, 20, 30
	for name, test := range map[string]struct {
		safePoint         uint64
		expectedPairCount int
	}{
		"safe point above the start":  {startTimestamp + 1, 1},
		"safe point above the commit": {commitTimestamp + 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			store, state, key := openTestStore(t, vfs.NewMem(), t.TempDir()), makeState(), makeRowKey(1)
			defer store.close()
			state.SafePoint = test.safePoint
			store.commit(&state, 50, &pb.Mutation{Operation: pb.Operation_OPERATION_DELETE, Key: key})
			store.apply(&state, makePrewrite(&pb.PrewriteRequest{
				StartTimestamp: startTimestamp, Mutations: []*pb.Mutation{{Key: key}},
				RedoneOutcome: &pb.TransactionStatus{CommitTimestamp: commitTimestamp, MinReadTimestamp: minReadTimestamp},
			}))
			for timestamp, expectedCount := range map[uint64]int{minReadTimestamp: test.expectedPairCount, 50: 0} {
				response, err := store.engine.Get(store.makeView(state), &pb.GetRequest{Timestamp: timestamp, Keys: [][]byte{key}})
				require.NoError(t, err)
				require.Len(t, response.Pairs, expectedCount, "timestamp=%d", timestamp)
			}
		})
	}
}
