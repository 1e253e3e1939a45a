package scheduler

import "time"

// The bytes of a move pass the stores' limits of bulk work. These limits cover its elections and Raft entries.
const (
	maxRunningPerIdleStore, maxRunningPerBusyStore = 4, 2
	// maxPause bounds the time for which a balancing move delays a repair that is queued behind it.
	maxPause = 5 * time.Second
)

func getSlotCount(hasTraffic bool) int {
	if hasTraffic {
		return maxRunningPerBusyStore
	}
	return maxRunningPerIdleStore
}

// computePause returns for how long an operation keeps its slot after it ran for duration. Only moves that restore nothing pause.
func (operation *operation) computePause(duration time.Duration, hasTraffic bool) time.Duration {
	if operation.reason != reasonBalanceReplica || !hasTraffic {
		return 0
	}
	return min(duration, maxPause)
}
