// Package pacing keeps bulk work (builds, imports and verification) within the latency guard: the p99
// of reads and of writes stays within guardRatio times its baseline, or within guardAllowance of it.
//
// Gateways report the latency of their statements to the meta leader. Its Controller derives one
// budget for the cluster, which stores and workers follow while they have bulk work.
//
// Invariants:
//   - Pacing affects only speed. No guarantee depends on it.
//   - The budget is Paused for at most maxProbeWindowCount windows at a time, and otherwise at least MinBudget.
//   - Without statements the budget is Unlimited.
package pacing

import (
	"math"
	"time"
)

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

const (
	windowDuration = 50 * time.Millisecond

	// The latency guard.
	tailShare      = 0.01
	guardRatio     = 1.5
	guardAllowance = 4 * time.Millisecond
	// Bulk work may use this share of the latency, and of the slow statements, that the guard allows
	// above the baseline. The rest covers the error of the baseline and the delay outside the gateways.
	usedMarginShare = 0.85

	// Without a slow statement, the logarithm of the budget grows by maxGrowth per window. One slow
	// statement lowers it by at most maxStatementPenalty, and one window by at most maxWindowPenalty.
	maxGrowth           = 0.06
	maxStatementPenalty = 0.2
	maxWindowPenalty    = 0.2
	// A class that does not limit the budget keeps its own at most maxClassLead times as high.
	maxClassLead = 1.5

	// A class is idle below minActiveCount statements per window, averaged with rateRetention.
	minActiveCount = 0.5
	rateRetention  = 0.9
	// Without bulk work, silence cannot be a stall that the work caused, so idleWindowCount windows of it suffice.
	idleWindowCount = 10

	// Without bulk work, the baseline covers about baselineWindowCount windows.
	baselineWindowCount = 40
	// A probe pauses the work until every active class has probeSampleCount samples. It discards its
	// first window, in which the work is still stopping.
	probeSampleCount    = 300
	maxProbeWindowCount = 9
	// Probes take 1/probeIntervalFactor of the time. The first one, and those at MinBudget, follow
	// after minProbeIntervalWindowCount windows.
	probeIntervalFactor         = 25
	minProbeIntervalWindowCount = 12
	// A probe may have met a stall, so it raises the baseline's p99 by at most this factor.
	maxBaselineGrowth = 2
)

// classState controls the budget for one class. It is an integral controller on the number of
// statements above the guard's limit, so that its mean share of them equals the target.
type classState struct {
	// meanCount is the number of statements per window.
	meanCount         float64
	silentWindowCount int
	baseline, probe   Histogram
	// baselineP99 is 0 while there is no baseline.
	baselineP99 time.Duration
	budget      Budget
	// period holds the statements since the work started or a probe ended, at which the budget was periodBudget.
	period       Histogram
	periodBudget Budget
}

func (class *classState) isActive() bool { return class.meanCount >= minActiveCount }

func (class *classState) updateRate(count float64, hasWork bool) {
	class.meanCount = rateRetention*class.meanCount + (1-rateRetention)*count
	if class.silentWindowCount++; count > 0 {
		class.silentWindowCount = 0
	}
	if class.silentWindowCount >= idleWindowCount && (!hasWork || !class.isActive()) {
		*class = classState{}
	}
}

// computeChange returns by how much samples change the logarithm of the budget.
func (class *classState) computeChange(samples *Histogram) float64 {
	allowance := max(float64(class.baselineP99)*(guardRatio-1), float64(guardAllowance))
	limit := class.baselineP99 + time.Duration(usedMarginShare*allowance)
	baselineShare := min(class.baseline.countFrom(limit)/class.baseline.countFrom(0), tailShare)
	targetShare := baselineShare + usedMarginShare*(tailShare-baselineShare)
	penalty := min(maxGrowth/(targetShare*class.meanCount), maxStatementPenalty)
	return penalty * (targetShare*samples.countFrom(0) - samples.countFrom(limit))
}

// adjustBudget reports whether it lowered the budget.
func (class *classState) adjustBudget(samples *Histogram) (isLowered bool) {
	class.period.addHistogram(samples)
	change := class.computeChange(samples)
	class.budget = max(class.budget*Budget(math.Exp(min(max(change, -maxWindowPenalty), 2*maxGrowth))), MinBudget)
	return change < 0
}

func (class *classState) finishProbe() {
	class.baseline.limitCount(max(class.probe.countFrom(0)/2, probeSampleCount))
	class.baseline.addHistogram(&class.probe)
	if class.probe = (Histogram{}); class.baselineP99 == 0 {
		class.baselineP99, class.budget = class.baseline.GetP99(), InitialBudget
	}
	class.baselineP99 = min(class.baseline.GetP99(), maxBaselineGrowth*class.baselineP99)
	if class.baselineP99 > 0 {
		// This undoes the reductions that only the outdated baseline caused.
		class.budget = max(class.budget, class.periodBudget*Budget(math.Exp(min(class.computeChange(&class.period), 0))))
	}
	class.period, class.periodBudget = Histogram{}, class.budget
}

// policy derives the budget from a sequence of windows. It reads no clock.
//
// The baseline from before a build lacks the cost of maintaining the new index, and the load may
// change. So once the guard limits the work, a probe measures the baseline again.
type policy struct {
	classes [classCount]classState
	// probeWindowCount is the number of the running probe's current window, or 0.
	probeWindowCount int
	// workWindowCount counts the windows since the work started or a probe ended. isLimited means that
	// one of them lowered the budget.
	workWindowCount, probeIntervalWindowCount int
	isLimited                                 bool
}

// applyWindow returns the budget for the next window.
func (state *policy) applyWindow(latencies *[classCount]Histogram, hasWork bool) Budget {
	for index := range state.classes {
		state.classes[index].updateRate(latencies[index].countFrom(0), hasWork)
	}
	switch {
	case !hasWork:
		state.learnBaseline(latencies)
	case state.probeWindowCount > 0:
		state.continueProbe(latencies)
	default:
		state.controlWork(latencies)
	}
	if state.probeWindowCount > 0 {
		return Paused
	}
	return state.getBudget()
}

func (state *policy) getBudget() Budget {
	budget := Unlimited
	for index := range state.classes {
		if class := &state.classes[index]; class.isActive() {
			budget = min(budget, max(class.budget, MinBudget))
		}
	}
	return budget
}

func (state *policy) learnBaseline(latencies *[classCount]Histogram) {
	state.probeWindowCount, state.workWindowCount, state.probeIntervalWindowCount, state.isLimited = 0, 0, 0, false
	for index := range state.classes {
		class := &state.classes[index]
		class.baseline.addHistogram(&latencies[index])
		class.baseline.limitCount(max(baselineWindowCount*class.meanCount, probeSampleCount))
		class.baselineP99, class.budget, class.probe = class.baseline.GetP99(), InitialBudget, Histogram{}
		class.period, class.periodBudget = Histogram{}, InitialBudget
	}
}

func (state *policy) controlWork(latencies *[classCount]Histogram) {
	lacksBaseline := false
	for index := range state.classes {
		switch class := &state.classes[index]; {
		case !class.isActive():
		case class.baselineP99 == 0:
			lacksBaseline = true
		case class.adjustBudget(&latencies[index]):
			state.isLimited = true
		}
	}
	budget := state.getBudget()
	for index := range state.classes {
		state.classes[index].budget = min(state.classes[index].budget, maxClassLead*budget)
	}
	state.workWindowCount++
	isDue := state.workWindowCount >= state.probeIntervalWindowCount || budget == MinBudget
	if (state.isLimited || lacksBaseline) && isDue && state.workWindowCount >= minProbeIntervalWindowCount {
		state.probeWindowCount = 1
	}
}

func (state *policy) continueProbe(latencies *[classCount]Histogram) {
	isComplete := true
	for index := range state.classes {
		class := &state.classes[index]
		if state.probeWindowCount > 1 {
			class.probe.addHistogram(&latencies[index])
		}
		isComplete = isComplete && (!class.isActive() || class.probe.countFrom(0) >= probeSampleCount)
	}
	if !isComplete && state.probeWindowCount < maxProbeWindowCount {
		state.probeWindowCount++
		return
	}
	for index := range state.classes {
		state.classes[index].finishProbe()
	}
	state.probeIntervalWindowCount = probeIntervalFactor * state.probeWindowCount
	state.probeWindowCount, state.workWindowCount, state.isLimited = 0, 0, false
}
