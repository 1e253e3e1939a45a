package mvcc

import (
	"crypto/rand"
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
