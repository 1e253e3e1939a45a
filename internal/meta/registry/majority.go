package registry

// A change is acknowledged by at least half of the votes of a voter set, and a history is admitted by more
// than half, so the two sets of stores intersect.

import (
	"maps"
	"slices"
	"strings"
)

// computeVoteMargin returns the votes of the voters for which isCounted holds, minus those of the other voters.
// Votes are equal, except that each of three or more zones has less than half of them. It requires condition.
func (registry *Registry) computeVoteMargin(voters voterSet, isCounted func(*storeState) bool) int {
	voterCounts, margins := map[string]int{}, map[string]int{}
	totalMargin := 0
	for storeID, zone := range voters {
		vote := -1
		if isCounted(registry.stores[storeID]) {
			vote = 1
		}
		voterCounts[zone]++
		margins[zone] += vote
		totalMargin += vote
	}
	for zone, voterCount := range voterCounts {
		if otherCount := len(voters) - voterCount; len(voterCounts) >= 3 && zone != "" && voterCount >= otherCount {
			// The zone has otherCount-0.5 votes. The result is scaled by 2*voterCount.
			return margins[zone]*(2*otherCount-1) + (totalMargin-margins[zone])*2*voterCount
		}
	}
	return totalMargin
}

// countRemainingVoters counts the voters that are not removed, and those of them for which isCounted holds. It requires condition.
func (registry *Registry) countRemainingVoters(voters voterSet, isCounted func(*storeState) bool) (count, totalCount int) {
	for storeID := range voters {
		state := registry.stores[storeID]
		if state.record.IsLossAccepted {
			continue
		}
		if totalCount++; isCounted(state) {
			count++
		}
	}
	return count, totalCount
}

// isAcknowledgementQuorum counts the removed voters too, since they admit no history. It requires condition.
func (registry *Registry) isAcknowledgementQuorum(voters voterSet, hasSynced func(*storeState) bool) bool {
	count, totalCount := registry.countRemainingVoters(voters, hasSynced)
	return count == totalCount ||
		count > 0 && registry.computeVoteMargin(voters, func(state *storeState) bool { return state.record.IsLossAccepted || hasSynced(state) }) >= 0
}

// isAdmissionQuorum does not accept a majority of the remaining voters, since a single one of them may have
// acknowledged a change together with the removed ones. It requires condition.
func (registry *Registry) isAdmissionQuorum(voters voterSet, hasReported func(*storeState) bool) bool {
	count, totalCount := registry.countRemainingVoters(voters, hasReported)
	return count == totalCount || registry.computeVoteMargin(voters, hasReported) > 0
}

// hasMajority reports whether the stores for which isCounted holds can acknowledge a change. It requires condition.
func (registry *Registry) hasMajority(isCounted func(*storeState) bool) bool {
	return registry.isAcknowledgementQuorum(registry.getCurrentVoters(), isCounted) && registry.isAcknowledgementQuorum(registry.voters.Next, isCounted)
}

// canAdmitHistory reports whether the stores for which hasReported holds can admit a history. It requires condition.
func (registry *Registry) canAdmitHistory(hasReported func(*storeState) bool) bool {
	return registry.isAdmissionQuorum(registry.getCurrentVoters(), hasReported) && registry.isAdmissionQuorum(registry.voters.Next, hasReported)
}

// describeAbsentVoters returns the remedy for a missing quorum of the stores for which isPresent holds. It requires condition.
func (registry *Registry) describeAbsentVoters(isPresent func(*storeState) bool) string {
	const maxNameCount = 10
	voters := maps.Clone(registry.getCurrentVoters())
	maps.Copy(voters, registry.voters.Next)
	var names []string
	areAllStopped := true
	for _, address := range registry.addresses {
		if _, isVoter := voters[address.StoreId]; isVoter && !address.IsLossAccepted && !isPresent(registry.stores[address.StoreId]) {
			names = append(names, Store{StoreAddress: address}.FormatName())
			areAllStopped = areAllStopped && registry.isStopped(address)
		}
	}
	if len(names) > maxNameCount {
		names = slices.Replace(names, maxNameCount, len(names), "...")
	}
	remedy := "start the others (" + strings.Join(names, ", ") + ")"
	if areAllStopped {
		return remedy
	}
	return remedy + ", or give them up with `rangefill cluster remove-node` or `rangefill range recover`"
}
