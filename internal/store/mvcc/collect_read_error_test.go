package mvcc

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// The store continues after a collection has met a damaged block, so no failed read may pass for an absent record.
func TestFailedReadDuringCollectionChangesNoRow(t *testing.T) {
	const rowCount, safePoint = 18, 100
	disk, initialState := vfs.NewCrashableMem(), rangestate.Seal(makeState())
	store := openTestStore(t, disk, "")
	for round := range uint64(4) {
		for id := range rowCount {
			key, tuple := makeRowKey(id), makeTuple(uint64(id), round, round)
			mutation := &pb.Mutation{Operation: pb.Operation_OPERATION_PUT, Key: key, Value: tuple}
			if round == 3 && id%3 == 0 {
				mutation = &pb.Mutation{Operation: pb.Operation_OPERATION_DELETE, Key: key}
			} else if round >= 2 {
				mutation = makePatch(key, tuple, 1)
			}
			store.commit(&initialState, 10*(round+1), mutation)
		}
		require.NoError(t, store.database.Flush())
	}
	store.apply(&initialState, makeSafePointAdvance(safePoint))
	readRows := func(state *pb.RangeState) []*pb.KeyValue {
		response, err := store.engine.Scan(store.makeView(state), &pb.ScanRequest{Span: state.Range.Span, Timestamp: safePoint})
		require.NoError(t, err)
		return response.Pairs
	}
	expectedRows := readRows(initialState)
	require.Len(t, expectedRows, rowCount*2/3)
	store.close()

	for _, minCompactedVersionCount := range []uint64{1, 1 << 30} {
		failureCount := 0
		var remainingReadCount atomic.Int64
		for failedRead := int64(1); ; failedRead++ {
			store = openTestStore(t, errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && remainingReadCount.Add(-1) == 0 {
					return errorfs.ErrInjected
				}
				return nil
			})), "")
			state := initialState
			store.engine.MinCompactedVersionCount = minCompactedVersionCount
			remainingReadCount.Store(failedRead)
			if err := store.collectGarbage(&state, func() error { return nil }); err != nil {
				require.ErrorIs(t, err, errorfs.ErrInjected)
				failureCount++
			}
			isInjected := remainingReadCount.Swap(0) <= 0
			require.Equal(t, expectedRows, readRows(state), "failed_read=%d", failedRead)
			if store.close(); !isInjected {
				break
			}
		}
		require.Greater(t, failureCount, 3)
	}
}
