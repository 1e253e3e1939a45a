package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	keyspaceID = 7
	// keyCount is the position that stands for the end of the keyspace.
	keyCount = 12
)

func makeSpan(start, end int) *pb.Span {
	makeKey := func(position int) []byte {
		if position == keyCount {
			return keys.AppendPrefix(nil, keyspaceID+1)
		}
		return append(keys.AppendPrefix(nil, keyspaceID), make([]byte, position)...)
	}
	return &pb.Span{StartKey: makeKey(start), EndKey: makeKey(end)}
}

func makeReport(rangeID, epoch uint64, span *pb.Span) *pb.RangeReport {
	return &pb.RangeReport{Route: &pb.RangeRoute{LeaderStoreId: 1, Range: &pb.RangeDescriptor{
		RangeId: rangeID, Epoch: epoch, Span: span, Replicas: []*pb.Replica{{StoreId: 1}, {StoreId: 2}},
	}}}
}

// Any order of the reports of a history of splits and merges ends in the final layout.
func TestReportsConvergeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		starts, live := []int{0, keyCount}, []*pb.RangeReport{makeReport(1, 1, makeSpan(0, keyCount))}
		history := slices.Clone(live)
		for step, position := range rapid.SliceOf(rapid.IntRange(1, keyCount-1)).Draw(t, "positions") {
			index, isBoundary := slices.BinarySearch(starts, position)
			left := live[index-1].Route.Range
			if isBoundary {
				merged := makeReport(left.RangeId, max(left.Epoch, live[index].Route.Range.Epoch)+1, makeSpan(starts[index-1], starts[index+1]))
				starts, live, history = slices.Delete(starts, index, index+1), slices.Replace(live, index-1, index+1, merged), append(history, merged)
				continue
			}
			parts := []*pb.RangeReport{
				makeReport(left.RangeId, left.Epoch+1, makeSpan(starts[index-1], position)),
				makeReport(uint64(step+2), left.Epoch+1, makeSpan(position, starts[index])),
			}
			starts, live, history = slices.Insert(starts, index, position), slices.Replace(live, index-1, index, parts...), append(history, parts...)
		}
		// The checks apply to a follower that copies the leader's changes at random times.
		leader, directory, version := New(), New(), uint64(0)
		for index, report := range rapid.Permutation(history).Draw(t, "order") {
			leader.Update([]*pb.RangeReport{report}, time.Time{})
			if index == len(history)-1 || rapid.Bool().Draw(t, "is_copied") {
				changes := leader.ListChanges(version)
				directory.ApplyChanges(changes, time.Time{})
				version = changes.Position.Version
			}
		}
		require.Equal(t, live, leader.Lookup(makeSpan(0, keyCount), 0, false))
		require.Equal(t, []uint32{keyspaceID}, directory.TakeSnapshot().ListKeyspaceIDs())
		require.Empty(t, directory.TakeSnapshot().ListHoles(keyspaceID))
		require.Equal(t, map[uint64]StoreLoad{1: {len(live), len(live)}, 2: {len(live), 0}}, directory.GetLoads())

		start := rapid.IntRange(0, keyCount-1).Draw(t, "start")
		span, limit := makeSpan(start, rapid.IntRange(start+1, keyCount).Draw(t, "end")), rapid.IntRange(1, keyCount).Draw(t, "limit")
		expected := slices.DeleteFunc(live, func(report *pb.RangeReport) bool { return !report.Route.Range.Span.Overlaps(span) })
		require.Equal(t, expected[:min(limit, len(expected))], directory.Lookup(span, limit, false))
		slices.Reverse(expected)
		require.Equal(t, expected[:min(limit, len(expected))], directory.Lookup(span, limit, true))

		leader.RemoveKeyspace(keyspaceID)
		directory.ApplyChanges(leader.ListChanges(version), time.Time{})
		require.Zero(t, directory.GetRangeCount())
	})
}

func TestHigherTermWinsWithinAnEpoch(t *testing.T) {
	directory, span := New(), makeSpan(0, keyCount)
	for _, step := range []struct{ term, leader, expectedLeader uint64 }{{5, 1, 1}, {4, 2, 1}, {5, 0, 1}, {6, 0, 0}, {6, 2, 2}} {
		report := makeReport(1, 1, span)
		report.Term, report.Route.LeaderStoreId = step.term, step.leader
		directory.Update([]*pb.RangeReport{report}, time.Time{})
		require.Equal(t, step.expectedLeader, directory.Lookup(span, 0, false)[0].Route.LeaderStoreId, "%+v", step)
	}
}

func TestHolesAndRemoval(t *testing.T) {
	directory := New()
	directory.Update([]*pb.RangeReport{
		makeReport(1, 1, makeSpan(0, 3)), makeReport(2, 1, makeSpan(5, keyCount)), makeReport(3, 1, keys.MakeKeyspaceSpan(keyspaceID+1)),
	}, time.Time{})
	require.Empty(t, directory.Lookup(makeSpan(3, 5), 0, false))
	require.Empty(t, directory.Lookup(makeSpan(3, 5), 0, true))
	snapshot := directory.TakeSnapshot()
	require.NotEmpty(t, snapshot.ListHoles(keyspaceID))
	directory.RemoveKeyspace(keyspaceID)
	require.Equal(t, 1, directory.GetRangeCount())
	require.Len(t, slices.Collect(snapshot.IterateEntries()), 3)
}
