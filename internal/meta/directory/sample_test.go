package directory

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestSampleRangesEstimatesTotalRowCount(t *testing.T) {
	const rangeCount, limit = 20_000, 1000
	getActualRowCount := func(index uint64) uint64 {
		if index%5000 == 7 {
			return 10_000_000
		}
		return index / 10
	}
	for name, testCase := range map[string]struct {
		getReportedRowCount func(index uint64) uint64
		isMissing           func(index uint64) bool
		isSampled           bool
	}{
		"current row counts": {getActualRowCount, func(uint64) bool { return false }, true},
		"unreported loads": {func(index uint64) uint64 {
			if index > rangeCount/2 && index%5000 != 7 {
				return 0
			}
			return getActualRowCount(index)
		}, func(uint64) bool { return false }, true},
		"one hole":             {getActualRowCount, func(index uint64) bool { return index == 100 }, true},
		"incomplete directory": {getActualRowCount, func(index uint64) bool { return index%3 == 0 }, false},
		"few ranges":           {getActualRowCount, func(index uint64) bool { return index >= limit }, false},
	} {
		t.Run(name, func(t *testing.T) {
			directory, expectedRowCount := New(), uint64(0)
			makeKey := func(index uint64) []byte { return binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, 1), index) }
			for index := range uint64(rangeCount) {
				if expectedRowCount += getActualRowCount(index); !testCase.isMissing(index) {
					directory.Update([]*pb.RangeReport{{RowCount: testCase.getReportedRowCount(index), Route: &pb.RangeRoute{
						Range: &pb.RangeDescriptor{RangeId: index, Epoch: 1, Span: &pb.Span{StartKey: makeKey(index), EndKey: makeKey(index + 1)}},
					}}}, time.Time{})
				}
			}
			reports, scales := directory.TakeSnapshot().SampleRanges(keys.MakeKeyspaceSpan(1), limit, 1)
			if !testCase.isSampled {
				require.Empty(t, reports)
				return
			}
			rowCount := 0.0
			for index, report := range reports {
				rowCount += scales[index] * float64(getActualRowCount(report.Route.Range.RangeId))
			}
			require.LessOrEqual(t, len(reports), limit)
			require.InEpsilon(t, expectedRowCount, rowCount, 0.02)
		})
	}
}
