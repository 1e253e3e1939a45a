package mvcc

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

func TestDeletionOfFewLargeRowsFreesTheirSpace(t *testing.T) {
	const rowCount, largeRowInterval, largeRowBytes = 2000, 400, 1 << 20
	store, state := openTestStore(t, vfs.NewMem(), ""), rangestate.Seal(makeState())
	defer store.close()
	var insertions, deletions []*pb.Mutation
	for id := range rowCount {
		var field []byte
		if id%largeRowInterval == 1 {
			field = make([]byte, largeRowBytes)
			_, _ = rand.Read(field)
			deletions = append(deletions, &pb.Mutation{Key: makeRowKey(id), Operation: pb.Operation_OPERATION_DELETE})
		}
		insertions = append(insertions, &pb.Mutation{Key: makeRowKey(id), Value: keys.AppendField(nil, field), IsNewRow: true})
	}
	for index, mutations := range [][]*pb.Mutation{insertions, deletions} {
		store.commit(&state, uint64(100*index+10), mutations...)
		store.apply(&state, makeSafePointAdvance(uint64(100*index+50)))
		require.NoError(t, store.collectGarbage(&state, func() error { return nil }))
	}
	size, err := store.engine.EstimateSpan(state, state.Range.Span)
	require.NoError(t, err)
	require.EqualValues(t, rowCount-len(deletions), size.RowCount)
	require.Less(t, size.SizeBytes, uint64(largeRowBytes))
}

func TestOnlyShrinkageOfLargeRowsRewritesTheirFile(t *testing.T) {
	const rowCount, largeRowInterval, largeRowBytes = 2000, 400, 1 << 20
	for name, test := range map[string]struct {
		mutation *pb.Mutation
		isFreed  bool
	}{
		"patch of the large field": {makePatch(nil, makeTuple(7, 7), 1), true},
		"patch of the small field": {makePatch(nil, makeTuple(7, 7), 0), false},
		"whole row":                {&pb.Mutation{Value: makeTuple(7, 7)}, true},
		"deletion":                 {&pb.Mutation{Operation: pb.Operation_OPERATION_DELETE}, true},
	} {
		for _, isDiskFull := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, is_disk_full=%t", name, isDiskFull), func(t *testing.T) {
				store, state := openTestStore(t, vfs.NewMem(), ""), rangestate.Seal(makeState())
				defer store.close()
				var insertions, changes []*pb.Mutation
				for id := range rowCount {
					var field []byte
					if id%largeRowInterval == 1 {
						field = make([]byte, largeRowBytes)
						_, _ = rand.Read(field)
						changes = append(changes, &pb.Mutation{Key: makeRowKey(id), Operation: test.mutation.Operation, Value: test.mutation.Value})
					}
					insertions = append(insertions, &pb.Mutation{Key: makeRowKey(id), Value: keys.AppendField(makeTuple(1), field), IsNewRow: true})
				}
				var fileNames []string
				for index, mutations := range [][]*pb.Mutation{insertions, changes} {
					store.commit(&state, uint64(100*index+10), mutations...)
					store.apply(&state, makeSafePointAdvance(uint64(100*index+50)))
					require.NoError(t, store.collectGarbage(&state, func() error { return nil }))
					require.Len(t, state.Segments, 1)
					fileNames, store.isDiskFull = append(fileNames, state.Segments[0].File.Name), isDiskFull
				}
				require.Equal(t, test.isFreed, fileNames[0] != fileNames[1])
				require.Equal(t, test.isFreed, state.Segments[0].File.SizeBytes < largeRowBytes)
			})
		}
	}
}
