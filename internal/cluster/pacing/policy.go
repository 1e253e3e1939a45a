package pacing

import (
	"math"
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	windowDuration = 50 * time.Millisecond

	// Before the first probe, all workers start to scan at once, and the index's ranges elect their leaders.
	// A build does not use its budget while it plans, so low latency then says nothing about a higher one.
	maxUnprobedBudget = 0.75 * InitialBudget

	// meanWindowCount is the length of the budget's moving average.
	meanWindowCount = 40
	// One window multiplies the share by at least minShareFactor, and the budget by at most maxGrowthFactor,
	// or by maxRecoveryFactor up to its moving average.
	minShareFactor    = 0.9
	maxGrowthFactor   = 1.05
	maxRecoveryFactor = 1.3
	// One window multiplies capacityShare by capacityDecay while the cluster is saturated, and otherwise by capacityGrowth.
	capacityDecay, capacityGrowth = 0.96, 1.002

	// failoverWindowCount is the time for which statements are presumed to have waited for a new meta leader.
	failoverWindowCount = 40
)

// policy derives the budget from a sequence of windows. It reads no clock.
//
// The baseline from before a build lacks the cost of maintaining the new index, and the load may
// change. So probes measure the baseline during the work.
type policy struct {
	classes [classCount]latencyControl
	backlog backlogControl
	probes  probeSchedule
	// budget applies outside probes and backlogs. It is at most unprobedBudget until the first probe.
	budget, unprobedBudget Budget
	// meanShare is the moving average of the budget's share, and capacityShare its upper bound.
	meanShare, capacityShare float64
}

func newPolicy() *policy {
	state := &policy{}
	state.resetWork()
	return state
}

func (state *policy) resetWork() {
	state.probes, state.budget, state.unprobedBudget = probeSchedule{}, InitialBudget, maxUnprobedBudget
	state.meanShare, state.capacityShare = maxUnprobedBudget.GetShare(), 1
}

// applyWindow returns the budget for the next window.
func (state *policy) applyWindow(latencies *[classCount]Histogram, hasWork bool) Budget {
	hadBacklog := state.backlog.isActive()
	for index := range state.classes {
		state.classes[index].advanceWindow(&latencies[index], hasWork, hadBacklog || hasWork && state.probes.startedCount == 0)
	}
	if state.backlog.addWindow(latencies); !state.hasTraffic() {
		state.backlog = backlogControl{}
	}
	switch {
	case state.backlog.isActive():
		state.probes.cancelProbe()
	case !hasWork:
		state.resetWork()
		state.observeWindow(latencies, 0)
	case !state.hasTraffic():
		state.resetWork()
	case state.probes.isRunning:
		state.continueProbe(latencies)
	default:
		state.controlWork(latencies)
	}
	if state.probes.isRunning {
		return Paused
	}
	return state.getBudget()
}

func (state *policy) hasTraffic() bool {
	return state.classes[ClassRead].isActive() || state.classes[ClassWrite].isActive()
}

func (state *policy) getBudget() Budget {
	switch {
	case state.backlog.isActive():
		return state.backlog.budget
	case !state.hasTraffic():
		return Unlimited
	}
	return state.budget
}

func (state *policy) observeWindow(latencies *[classCount]Histogram, share float64) {
	for index := range state.classes {
		state.classes[index].observeWindow(&latencies[index], share)
	}
}

func (state *policy) findLimitingClass() Class {
	if state.classes[ClassRead].getAllowedShare(state.budget) < state.classes[ClassWrite].getAllowedShare(state.budget) {
		return ClassRead
	}
	return ClassWrite
}

func (state *policy) controlWork(latencies *[classCount]Histogram) {
	if state.probes.advanceWindow() {
		state.observeWindow(latencies, state.budget.GetShare())
	}
	state.adjustCapacityShare()
	class := &state.classes[state.findLimitingClass()]
	share := min(max(class.getAllowedShare(state.budget), minShareFactor*state.budget.GetShare()), state.capacityShare)
	maxBudget := max(maxGrowthFactor*state.budget, min(maxRecoveryFactor*state.budget, convertShare(state.meanShare)))
	if state.probes.startedCount == 0 {
		maxBudget = state.unprobedBudget
	}
	state.budget = max(min(convertShare(share), maxBudget), MinBudget)
	share = state.budget.GetShare()
	state.meanShare += (share - state.meanShare) / meanWindowCount
	if state.probes.isProbeDue(share, math.Sqrt(class.percentiles[p90].getEstimate().baselineVariance)) {
		state.probes.startProbe(share, max(state.classes[ClassRead].predictSeconds(p99, share), state.classes[ClassWrite].predictSeconds(p99, share)))
	}
}

func (state *policy) continueProbe(latencies *[classCount]Histogram) {
	if !state.probes.advanceWindow() {
		return
	}
	state.observeWindow(latencies, 0)
	state.probes.addSamples(latencies[state.findLimitingClass()].countFrom(0))
}

// exportState returns nil without an estimate.
func (state *policy) exportState() *pb.PacingState {
	if !state.classes[ClassRead].hasEstimate && !state.classes[ClassWrite].hasEstimate {
		return nil
	}
	exported := &pb.PacingState{Budget: float64(convertShare(state.meanShare)), StatementsPerWindow: state.backlog.arrivalRate, Concurrency: state.backlog.usualConcurrency}
	for index := range state.classes {
		exported.BaselineP90Seconds = append(exported.BaselineP90Seconds, state.classes[index].predictSeconds(p90, 0))
		exported.BaselineP99Seconds = append(exported.BaselineP99Seconds, state.classes[index].predictSeconds(p99, 0))
	}
	return exported
}

// importState continues at the budget of an earlier meta leader. The fault may have changed the baseline, so a probe follows soon.
func (state *policy) importState(imported *pb.PacingState) {
	if len(imported.BaselineP90Seconds) != len(state.classes) || len(imported.BaselineP99Seconds) != len(state.classes) {
		return
	}
	budget := min(max(Budget(imported.Budget), MinBudget), Unlimited)
	state.probes, state.budget, state.unprobedBudget, state.meanShare = probeSchedule{}, budget, budget, budget.GetShare()
	for index := range state.classes {
		state.classes[index].importEstimate([...]float64{imported.BaselineP90Seconds[index], imported.BaselineP99Seconds[index]}, imported.StatementsPerWindow, budget)
	}
	state.backlog = backlogControl{
		arrivalRate: imported.StatementsPerWindow, usualConcurrency: imported.Concurrency, concurrency: imported.Concurrency,
		sampleCount: meanWindowCount, statementCount: failoverWindowCount * imported.StatementsPerWindow, hasStalled: true,
	}
}

// adjustCapacityShare covers queues that outlast a probe, which takes them for the baseline.
func (state *policy) adjustCapacityShare() {
	if state.backlog.isSaturated() {
		state.capacityShare = max(capacityDecay*min(state.capacityShare, max(state.meanShare, state.budget.GetShare())), minOverloadBudget.GetShare())
	} else {
		state.capacityShare = min(capacityGrowth*state.capacityShare, 1)
	}
}
