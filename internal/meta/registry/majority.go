package registry

// A change is acknowledged by at least half of the stores' votes, and a history is admitted by more than
// half, so the two sets intersect.

import (
	"maps"
	"slices"
	"strings"
)

// computeVoteMargin returns the votes of the voters for which isCounted holds, minus those of the other voters.
// Votes are equal, except that each of three or more zones has less than half of them. It requires condition.
func (registry *Registry) computeVoteMargin(isVoter func(record) bool, isCounted func(*storeState) bool) int {
	voterCounts, margins := map[string]int{}, map[string]int{}
	totalCount, totalMargin := 0, 0
	for _, state := range registry.stores {
		if !isVoter(state.record) {
			continue
		}
		vote := -1
		if isCounted(state) {
			vote = 1
		}
		voterCounts[state.record.Zone]++
		margins[state.record.Zone] += vote
		totalCount, totalMargin = totalCount+1, totalMargin+vote
	}
	for zone, voterCount := range voterCounts {
		if otherCount := totalCount - voterCount; len(voterCounts) >= 3 && zone != "" && voterCount >= otherCount {
			// The zone has otherCount-0.5 votes. The result is scaled by 2*voterCount.
			return margins[zone]*(2*otherCount-1) + (totalMargin-margins[zone])*2*voterCount
		}
	}
	return totalMargin
}

// isVoter includes a store that a minority has presumed lost, since an old copy of meta counts it.
func (record record) isVoter() bool {
	return !record.IsLossAccepted && !record.IsReplaced && (!record.IsPresumedLost || record.WasLostWithMajority)
}

// hasMajority reports whether the stores for which isCounted holds can acknowledge a change. A copy of
// meta from before an unconfirmed return lacks that voter, so they must also suffice without it. It requires condition.
func (registry *Registry) hasMajority(isCounted func(*storeState) bool) bool {
	isConfirmedVoter := func(stored record) bool { return stored.isVoter() && stored.ReturnRevision == 0 }
	return registry.computeVoteMargin(record.isVoter, isCounted) >= 0 && registry.computeVoteMargin(isConfirmedVoter, isCounted) >= 0
}

// canAdmitHistory reports whether the stores for which hasReported holds can admit a history. Changes were acknowledged
// without the stores whose return is unconfirmed, so a majority of the others, if any, is required too. It requires condition.
func (registry *Registry) canAdmitHistory(hasReported func(*storeState) bool) bool {
	isWitness := func(stored record) bool { return !stored.isLost() }
	isConfirmedWitness := func(stored record) bool { return isWitness(stored) && stored.ReturnRevision == 0 }
	confirmedCount, _ := registry.countWitnesses(func(state *storeState) bool { return isConfirmedWitness(state.record) })
	return registry.computeVoteMargin(isWitness, hasReported) > 0 &&
		(confirmedCount == 0 || registry.computeVoteMargin(isConfirmedWitness, hasReported) > 0)
}

// describeUnconfirmedReturns returns a message suffix that names the stores whose return is unconfirmed, or "". It requires condition.
func (registry *Registry) describeUnconfirmedReturns() string {
	var names []string
	for _, state := range registry.stores {
		if state.record.ReturnRevision != 0 && !state.record.isLost() {
			names = append(names, state.record.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return "; stores that were lost (" + strings.Join(names, ", ") + ") count only once the others have synced their return"
}

// listConfirmedReturns returns the next records of the stores whose return a majority has synced.
func (registry *Registry) listConfirmedReturns() (records []record) {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	for _, storeID := range slices.Sorted(maps.Keys(registry.stores)) {
		next := registry.stores[storeID].record
		hasSyncedReturn := func(state *storeState) bool { return state.durableRevision >= next.ReturnRevision }
		if next.ReturnRevision != 0 && len(records) < maxRecordsPerWrite && registry.hasMajority(hasSyncedReturn) {
			next.ReturnRevision = 0
			records = append(records, next)
		}
	}
	return records
}
