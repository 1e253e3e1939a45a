package directory

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestDirectoryWithManyLeavesMatchesASortedList(t *testing.T) {
	const positionCount = 20 * maxLeafLength
	directory, random := New(), rand.New(rand.NewPCG(1, 2))
	drawSpan := func(maxLength uint64) *pb.Span {
		first, prefix := random.Uint64N(positionCount), slices.Clip(keys.AppendPrefix(nil, keyspaceID))
		return &pb.Span{StartKey: binary.BigEndian.AppendUint64(prefix, first), EndKey: binary.BigEndian.AppendUint64(prefix, first+1+random.Uint64N(maxLength))}
	}
	var live []*pb.RangeReport
	for step := range uint64(10_000) {
		added := makeReport(step, step, drawSpan(2))
		if step%500 == 0 {
			added.Route.Range.Span = drawSpan(positionCount)
		}
		previousSnapshot, previousCount := directory.TakeSnapshot(), len(live)
		directory.Update([]*pb.RangeReport{added}, time.Time{})
		live = slices.DeleteFunc(live, func(report *pb.RangeReport) bool { return report.Route.Range.Span.Overlaps(added.Route.Range.Span) })
		position, _ := slices.BinarySearchFunc(live, added, func(left, right *pb.RangeReport) int {
			return bytes.Compare(left.Route.Range.Span.StartKey, right.Route.Range.Span.StartKey)
		})
		live = slices.Insert(live, position, added)
		require.Equal(t, len(live), directory.GetRangeCount())
		require.Len(t, slices.Collect(previousSnapshot.records.iterateForward(nil, nil)), previousCount)

		selected := live[random.IntN(len(live))]
		require.True(t, selected.EqualVT(directory.SelectRanges([]uint64{selected.Route.Range.RangeId}).Entries[0].Report))
		span := drawSpan(2 * maxLeafLength)
		expected := slices.DeleteFunc(slices.Clone(live), func(report *pb.RangeReport) bool { return !report.Route.Range.Span.Overlaps(span) })
		for _, isReverse := range []bool{false, true} {
			require.True(t, slices.EqualFunc(expected, directory.Lookup(span, 0, isReverse), (*pb.RangeReport).EqualVT), "step=%d", step)
			slices.Reverse(expected)
		}
	}
	require.Len(t, directory.ListChanges(0).Reports, len(live))
	require.Less(t, len(directory.index.startKeys), 3*positionCount*len(drawSpan(1).StartKey))
}
