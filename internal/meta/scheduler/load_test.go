package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func (model *model) reportLoad(report *pb.RangeReport, rate uint64, splitKey []byte) {
	statistics := model.stores[report.Route.LeaderStoreId-1].Statistics
	statistics.RangeLoads = append(statistics.RangeLoads, &pb.RangeLoad{RangeId: report.Route.Range.RangeId, RequestsPerSecond: rate, SplitKey: splitKey})
}

func TestBusyRangeSplitsOnlyAtItsLeadersKey(t *testing.T) {
	model := newModel(3, 1)
	var splitKeys [][]byte
	for storeIndex, rate := range []uint64{minSplitRate, minSplitRate - 1, 10 * minSplitRate} {
		report := model.addRange(uint32(storeIndex+1), uint64(storeIndex+1), uint64((storeIndex+1)%3+1), uint64((storeIndex+2)%3+1))
		span := report.Route.Range.Span
		model.updateRange(report, func(*pb.RangeReport) { span.EndKey = append(span.StartKey[:len(span.StartKey):len(span.StartKey)], 9) })
		splitKeys = append(splitKeys, append(span.StartKey[:len(span.StartKey):len(span.StartKey)], 5))
		// The third range has one hot key.
		model.reportLoad(report, rate, [][]byte{splitKeys[storeIndex], splitKeys[storeIndex], nil}[storeIndex])
	}
	require.Empty(t, model.planOperations(), "the load may describe the ranges before their last change")
	model.now = model.now.Add(time.Minute)
	operations := model.planOperations()
	require.Len(t, operations, 1)
	require.Equal(t, reasonSplitLoad, operations[0].reason)
	require.Equal(t, splitKeys[0], operations[0].splitKey)
}

func TestBusyLeadersSpreadAndStay(t *testing.T) {
	model := newModel(3, 1)
	rates := map[uint64]uint64{}
	for _, rate := range []uint64{9000, 4000, 4000, 4000, 4000} {
		report := model.addRange(1, 1, 2, 3)
		model.reportLoad(report, rate, nil)
		rates[report.Route.Range.RangeId] = rate
	}
	for range 30 {
		model.addRange(1, 1, 2, 3)
	}
	require.Zero(t, model.applyUntilConverged(t))
	ratesByStore := map[uint64]uint64{}
	for entry := range model.directory.TakeSnapshot().IterateEntries() {
		ratesByStore[entry.Report.Route.LeaderStoreId] += rates[entry.GetRange().RangeId]
	}
	for storeID, rate := range ratesByStore {
		require.LessOrEqual(t, rate, uint64(9000), "store_id=%d", storeID)
	}
}
