// Package pacing keeps bulk work (builds, imports and verification) within the latency guard: the p99
// of reads and of writes stays within guardRatio times its baseline, or within guardAllowance of it.
//
// Gateways report the latency of their statements to the meta leader. Its Controller derives one
// budget for the cluster, which stores and workers follow while they have bulk work. The range scheduler
// follows it too.
//
// Invariants:
//   - Pacing affects only speed. No guarantee depends on it.
//   - The budget is Paused for less than a second at a time, and otherwise at least MinBudget.
//   - Without statements the budget is Unlimited.
package pacing

// Budget is the mean number of units of bulk work that a store may run at once.
type Budget float64

// The bounds of a budget.
const (
	// Paused stops bulk work, so that the baseline can be measured.
	Paused    Budget = 0
	MinBudget Budget = 0.04
	// InitialBudget is where work starts under traffic. A build may last only seconds, so a single
	// unlimited window could hold its slowest percent of statements.
	InitialBudget Budget = 0.4
	Unlimited     Budget = 16
)

// GetShare returns the share of its cores and slots that a worker may use, from 0 to 1.
func (budget Budget) GetShare() float64 {
	if budget >= Unlimited {
		return 1
	}
	return float64(budget / (1 + budget))
}

// Class groups the statements that share a p99.
type Class int

// The classes of statements.
const (
	ClassRead Class = iota
	ClassWrite
	classCount
)
