package scheduler

import (
	"bytes"
	"maps"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/directory"
)

// defaultWindowLength takes about 20 ms to plan.
const defaultWindowLength = 16 << 10

// rangeSelector chooses the ranges of each pass, so that its duration does not depend on the size of the directory.
// Events supply the urgent ones. A window that cycles through the directory supplies all others.
type rangeSelector struct {
	windowLength int
	// windowStartKey is nil at the start of a cycle.
	windowStartKey []byte
	repairs        repairQueue
}

// selectRanges returns entries in key order, and the loads from all other entries.
func (selector *rangeSelector) selectRanges(ranges *directory.Directory, planner *planner) ([]*directory.Entry, directory.KeyspaceLoads) {
	selector.repairs.refillIfStoresChanged(ranges, planner)
	repairIDs := selector.repairs.getFirstRangeIDs(len(planner.pending) + selector.windowLength)
	selection := ranges.SelectRanges(slices.Concat(repairIDs, slices.Collect(maps.Keys(planner.pending)), slices.Collect(maps.Keys(planner.rangeLoads))))
	selector.repairs.removeRepairedRanges(len(repairIDs), selection.Entries, planner)

	entries := append(selector.advanceWindow(selection.Snapshot), selection.Entries...)
	for keyspaceID, shardCount := range planner.shardCounts {
		for shardIndex := range shardCount {
			entries = append(entries, selection.Snapshot.ListLastEntries(keys.MakeShardSpan(keyspaceID, shardIndex, shardCount), 1)...)
		}
	}
	slices.SortFunc(entries, func(left, right *directory.Entry) int {
		return bytes.Compare(left.GetRange().Span.StartKey, right.GetRange().Span.StartKey)
	})
	entries = slices.CompactFunc(entries, func(left, right *directory.Entry) bool { return left.GetRange().RangeId == right.GetRange().RangeId })
	for _, entry := range entries {
		selection.Loads.AddEntry(entry, -1)
	}
	return entries, selection.Loads
}

// advanceWindow lets consecutive windows share a range, so that every pair of neighbours can be merged.
func (selector *rangeSelector) advanceWindow(snapshot directory.Snapshot) []*directory.Entry {
	window := snapshot.ListEntries(selector.windowStartKey, nil, selector.windowLength)
	if selector.windowStartKey = nil; len(window) == selector.windowLength {
		selector.windowStartKey = window[len(window)-1].GetRange().Span.StartKey
	}
	return window
}

func (selector *rangeSelector) isAtStartOfCycle() bool {
	return selector.windowStartKey == nil
}
