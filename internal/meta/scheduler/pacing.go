package scheduler

import (
	"math"
	"time"

	"rangefill/internal/cluster/pacing"
)

const (
	// maxRunningPerStore operations run without traffic, and otherwise the budget's share of that number.
	maxRunningPerStore = 4
	// maxPause bounds the time for which a balancing move delays a repair that is queued behind it.
	maxPause = 5 * time.Second
)

func getSlotCount(budget pacing.Budget) int {
	return max(int(math.Round(maxRunningPerStore*budget.GetShare())), 1)
}

// computePause returns for how long an operation keeps its slot after it ran for duration. Only moves
// that restore nothing pause, so that they also use the budget's share of the time.
func (operation *operation) computePause(duration time.Duration, budget pacing.Budget) time.Duration {
	if operation.reason != reasonBalanceReplica {
		return 0
	}
	return min(time.Duration(float64(duration)/budget.GetShare())-duration, maxPause)
}
