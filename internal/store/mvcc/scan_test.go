package mvcc

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/emptyspans"
	"rangefill/internal/store/rangestate"
)

// cachedRange is a range with the part of replication that maintains its empty spans.
type cachedRange struct {
	*testStore
	state      *pb.RangeState
	cache      emptyspans.Cache
	index, now uint64
}

func (table *cachedRange) applyEntry(command *pb.DataCommand) {
	var prewrites []*pb.PrewriteRequest
	if prewrite := command.GetPrewrite(); prewrite != nil {
		prewrites = append(prewrites, prewrite)
	}
	table.index++
	table.cache.RecordWrites(table.index-1, table.index, prewrites)
	table.apply(&table.state, command)
}

// lockRows returns the command that commits the locks.
func (table *cachedRange) lockRows(operation pb.Operation, firstID, endID int) *pb.ResolveRequest {
	table.now++
	prewrite := &pb.PrewriteRequest{StartTimestamp: table.now, PrimaryKey: makeRowKey(firstID)}
	resolve := &pb.ResolveRequest{StartTimestamp: table.now, PrimaryKey: prewrite.PrimaryKey}
	for id := firstID; id < endID; id++ {
		prewrite.Mutations, resolve.Keys = append(prewrite.Mutations, &pb.Mutation{Key: makeRowKey(id), Operation: operation}), append(resolve.Keys, makeRowKey(id))
	}
	table.applyEntry(makePrewrite(prewrite))
	return resolve
}

func (table *cachedRange) commitLocks(resolve *pb.ResolveRequest) {
	table.now++
	resolve.CommitTimestamp = table.now
	table.applyEntry(makeResolve(resolve))
}

func (table *cachedRange) makeCachedView(reader pebble.Reader) View {
	return View{State: table.state, Reader: reader, EmptySpans: &table.cache, Index: table.index}
}

func TestScanStartsAtTheFirstRowOfAQueue(t *testing.T) {
	const rowCount, poppedCount = 3000, 30
	for _, isReverse := range []bool{false, true} {
		table := &cachedRange{testStore: openMemoryStore(t), state: rangestate.Seal(makeState())}
		table.commitLocks(table.lockRows(pb.Operation_OPERATION_PUT, 0, rowCount))
		var timestamps []uint64
		for deletedCount := poppedCount; deletedCount < rowCount; deletedCount += poppedCount {
			firstID, headID := deletedCount-poppedCount, deletedCount
			if isReverse {
				firstID, headID = rowCount-deletedCount, rowCount-deletedCount-1
			}
			table.commitLocks(table.lockRows(pb.Operation_OPERATION_DELETE, firstID, firstID+poppedCount))
			timestamps = append(timestamps, table.now)
			request := &pb.ScanRequest{Span: table.state.Range.Span, Timestamp: table.now, RowLimit: 1, IsReverse: isReverse}
			response, err := table.engine.Scan(table.makeCachedView(table.database), request)
			require.NoError(t, err)
			require.Equal(t, makeRowKey(headID), response.Pairs[0].Key)
		}
		// A reader that is some rounds behind skips most of the dead keys too.
		for _, age := range []int{1, 4} {
			first := table.cache.FindFirstPart(table.index, table.state.Range.Span, timestamps[len(timestamps)-age], isReverse)
			skippedID := rowCount * 2 / 3
			if isReverse {
				skippedID = rowCount / 3
			}
			require.False(t, first.ContainsKey(makeRowKey(skippedID)), "is_reverse=%t age=%d", isReverse, age)
		}
	}
}

func TestScanOfCompactedRowsEndsItsSearchOfDeltaNearby(t *testing.T) {
	const rowCount = 5000
	table := &cachedRange{testStore: openMemoryStore(t), state: rangestate.Seal(makeState())}
	table.commitLocks(table.lockRows(pb.Operation_OPERATION_PUT, 0, rowCount))
	table.applyEntry(makeSafePointAdvance(table.now + 1))
	require.NoError(t, table.collectGarbage(&table.state, func() error { return nil }))
	for _, isReverse := range []bool{false, true} {
		request := &pb.ScanRequest{Span: table.state.Range.Span, Timestamp: table.now + 1, RowLimit: 1, IsReverse: isReverse}
		scan := &rowScan{engine: table.engine, view: table.makeView(table.state), request: request, rowLimit: 1}
		limited, err := scan.limitToExpectedRows(request.Span)
		require.NoError(t, err)
		require.False(t, limited.ContainsKey(makeRowKey(rowCount/2)))
		require.Equal(t, []bool{!isReverse, isReverse}, []bool{limited.ContainsKey(makeRowKey(1)), limited.ContainsKey(makeRowKey(rowCount - 2))})
	}
}

// The scans have old views, which writes, collections and ingests have overtaken.
func TestScansAreEqualWithAndWithoutEmptySpans(t *testing.T) {
	const idCount = 40
	rapid.Check(t, func(t *rapid.T) {
		table := &cachedRange{testStore: openTestStore(t, vfs.NewMem(), ""), state: makeState(), now: 1}
		defer table.close()
		table.engine.MinEmptySpanCost, table.engine.MinCompactedVersionCount = rapid.IntRange(0, 4).Draw(t, "min_cost"), 1
		var openTransactions []*pb.ResolveRequest
		var view View
		var viewTimestamp uint64
		openView := func(*rapid.T) {
			if view.Reader != nil {
				require.NoError(t, view.Reader.Close())
			}
			view, viewTimestamp = table.makeCachedView(table.database.NewSnapshot()), table.now
		}
		openView(t)
		defer func() { _ = view.Reader.Close() }()
		drawIDs := func(t *rapid.T, maxCount int) (firstID, endID int) {
			firstID = rapid.IntRange(0, idCount).Draw(t, "first_id")
			return firstID, firstID + rapid.IntRange(1, maxCount).Draw(t, "id_count")
		}
		compareScans := func(t *rapid.T) {
			firstID, endID := drawIDs(t, idCount)
			request := &pb.ScanRequest{
				Span: &pb.Span{StartKey: makeRowKey(firstID), EndKey: makeRowKey(endID)}, Timestamp: rapid.Uint64Range(view.State.SafePoint, viewTimestamp).Draw(t, "timestamp"),
				IsReverse: rapid.Bool().Draw(t, "is_reverse"), RowLimit: rapid.Uint32Range(0, 3).Draw(t, "row_limit"),
				PendingWrites: pb.PendingWrites(rapid.Int32Range(0, 2).Draw(t, "pending_writes")),
			}
			actual, err := table.engine.Scan(view, request)
			require.NoError(t, err)
			// The cache may know the outcome of a lock in an old view.
			if expected, err := table.engine.Scan(View{State: view.State, Reader: view.Reader}, request); view.Index == table.index {
				require.NoError(t, err)
				require.Equal(t, formatPairs(expected.Pairs), formatPairs(actual.Pairs))
				require.Equal(t, len(expected.Locks) > 0, len(actual.Locks) > 0)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"open view":         openView,
			"scan the old view": compareScans,
			"scan a new view":   func(t *rapid.T) { openView(t); compareScans(t); compareScans(t) },
			"lock": func(t *rapid.T) {
				firstID, endID := drawIDs(t, 6)
				operation := rapid.SampledFrom([]pb.Operation{pb.Operation_OPERATION_PUT, pb.Operation_OPERATION_DELETE, pb.Operation_OPERATION_LOCK}).Draw(t, "operation")
				openTransactions = append(openTransactions, table.lockRows(operation, firstID, endID))
			},
			"commit": func(*rapid.T) {
				if len(openTransactions) > 0 {
					table.commitLocks(openTransactions[0])
					openTransactions = slices.Delete(openTransactions, 0, 1)
				}
			},
			"ingest": func(t *rapid.T) {
				firstID, endID := drawIDs(t, 6)
				table.now++
				table.applyEntry(makeIngest(&pb.Segment{
					Span: &pb.Span{StartKey: makeRowKey(firstID), EndKey: makeRowKey(endID)}, Timestamp: table.now, FencingToken: int64(table.now),
					File: table.writeSegment([]*pb.KeyValue{{Key: makeRowKey(firstID)}}, 1),
				}))
			},
			"seal": func(*rapid.T) { table.applyEntry(&pb.DataCommand{Command: &pb.DataCommand_Seal{}}) },
			"collect": func(t *rapid.T) {
				if len(openTransactions) == 0 && table.state.IsSealed {
					table.applyEntry(makeSafePointAdvance(table.now))
					require.NoError(t, table.collectGarbage(&table.state, func() error { return nil }))
				}
			},
		})
	})
}
