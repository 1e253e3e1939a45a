// Package pacing keeps bulk work (builds, imports and verification) within the latency guard: the p99
// of reads and of writes stays within guardRatio times its baseline, or within guardAllowance of it.
//
// Gateways report the latency of their statements to the meta leader. Its Controller derives one
// budget for the cluster, which stores and workers follow while they have bulk work.
//
// Invariants:
//   - Pacing affects only speed. No guarantee depends on it.
//   - The budget is Paused for less than a second at a time, and otherwise at least MinBudget.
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
	guardTailShare = 0.01
	guardRatio     = 1.5
	guardAllowance = 4 * time.Millisecond

	// Without a slow statement, the logarithm of the budget grows by maxGrowth per window. One slow
	// statement lowers it by at most maxStatementPenalty, and one window by at most maxWindowPenalty.
	maxGrowth           = 0.06
	maxStatementPenalty = 0.2
	maxWindowPenalty    = 0.2
	// A control loop that does not limit the budget keeps its own at most maxLoopLead times as high.
	maxLoopLead = 1.5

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
	// Probes take 1/probeIntervalFactor of the time. Those at MinBudget follow after
	// minProbeIntervalWindowCount windows, and the first one after firstProbeWindowCount.
	firstProbeWindowCount       = 5
	probeIntervalFactor         = 25
	minProbeIntervalWindowCount = 12
	// A probe may have met a stall, so it raises the baseline's percentile by at most this factor.
	maxBaselineGrowth = 2
	// The effects of work at a higher budget than this may outlast a probe, which then only lowers the baseline.
	maxTrustedBudget = InitialBudget / 2
	// Slow statements show a change of the budget later. A probe therefore also discards the windows that
	// the baseline's p99 spans, up to maxDelayWindowCount, and the gain falls to as little as minGainShare.
	maxDelayWindowCount = 8
	minGainShare        = 0.25
	// A backlog that still grows after backlogWindowCount windows at MinBudget means that the load has changed.
	backlogWindowCount = 60
)

// percentileTarget bounds the latency that tailShare of the statements exceed.
type percentileTarget struct {
	tailShare float64
	// usedMarginShare is the share of the guard's relative increase that bulk work may cause. The rest
	// covers the error of the baseline and the delay outside the gateways.
	usedMarginShare float64
}

// Bulk work raises most percentiles by about the same factor, and the p90 has ten times the samples
// of the p99. So the p90 normally sets the budget, and the p99 covers rare stalls.
var percentileTargets = [...]percentileTarget{{tailShare: 0.1, usedMarginShare: 0.5}, {tailShare: guardTailShare, usedMarginShare: 0.85}}

// controlLoop controls the budget for one percentile of one class. It is an integral controller on the
// number of statements above the limit, so that their mean share equals tailShare.
type controlLoop struct {
	percentileTarget
	statementClass Class
	// meanCount is the number of statements per window.
	meanCount         float64
	silentWindowCount int
	baseline, probe   Histogram
	// baselineLatency is 0 while there is no baseline.
	baselineLatency time.Duration
	budget          Budget
	// period holds the statements since the work started or a probe ended, at which the budget was periodBudget.
	period       Histogram
	periodBudget Budget
	backlog      backlogEstimate
	// floorBacklogCount is the greatest backlog before the current window, since the budget fell to MinBudget.
	floorBacklogCount float64
}

func (loop *controlLoop) isActive() bool { return loop.meanCount >= minActiveCount }

func (loop *controlLoop) updateRate(count float64, hasWork bool) {
	loop.meanCount = rateRetention*loop.meanCount + (1-rateRetention)*count
	loop.backlog.addWindow(count, hasWork)
	if loop.silentWindowCount++; count > 0 {
		loop.silentWindowCount = 0
	}
	if loop.silentWindowCount >= idleWindowCount && (!hasWork || !loop.isActive()) {
		*loop = controlLoop{percentileTarget: loop.percentileTarget, statementClass: loop.statementClass}
	}
}

// computeChange returns by how much samples change the logarithm of the budget.
func (loop *controlLoop) computeChange(samples *Histogram) float64 {
	allowedIncrease := max(guardRatio-1, float64(guardAllowance)/float64(loop.baseline.GetP99()))
	limit := time.Duration(float64(loop.baselineLatency) * (1 + loop.usedMarginShare*allowedIncrease))
	gainShare := min(max(float64(2*windowDuration)/float64(loop.baseline.GetP99()), minGainShare), 1)
	penalty := min(gainShare*maxGrowth/(loop.tailShare*loop.meanCount), maxStatementPenalty)
	return penalty * (loop.tailShare*samples.countFrom(0) - samples.countFrom(limit))
}

// adjustBudget reports whether it lowered the budget.
func (loop *controlLoop) adjustBudget(samples *Histogram) (isLowered bool) {
	loop.period.addHistogram(samples)
	change := loop.computeChange(samples)
	loop.budget = max(loop.budget*Budget(math.Exp(min(max(change, -maxWindowPenalty), 2*maxGrowth))), MinBudget)
	return change < 0
}

func (loop *controlLoop) finishProbe(canRaiseBaseline bool) {
	if !canRaiseBaseline && loop.baselineLatency > 0 && loop.probe.getPercentile(loop.tailShare) > loop.baselineLatency {
		loop.probe = Histogram{}
	}
	if loop.backlog.isSignificant() {
		loop.backlog.acceptRate()
		loop.floorBacklogCount = 0
	}
	loop.baseline.limitCount(max(loop.probe.countFrom(0)/2, probeSampleCount))
	loop.baseline.addHistogram(&loop.probe)
	if loop.probe = (Histogram{}); loop.baselineLatency == 0 {
		loop.baselineLatency, loop.budget = loop.baseline.getPercentile(loop.tailShare), InitialBudget
	}
	loop.baselineLatency = min(loop.baseline.getPercentile(loop.tailShare), maxBaselineGrowth*loop.baselineLatency)
	if loop.baselineLatency > 0 {
		// This undoes the reductions that only the outdated baseline caused.
		loop.budget = max(loop.budget, loop.periodBudget*Budget(math.Exp(min(loop.computeChange(&loop.period), 0))))
	}
	loop.period, loop.periodBudget = Histogram{}, loop.budget
}

// policy derives the budget from a sequence of windows. It reads no clock.
//
// The baseline from before a build lacks the cost of maintaining the new index, and the load may
// change. So once the guard limits the work, a probe measures the baseline again.
type policy struct {
	loops []controlLoop
	// probeWindowCount is the number of the running probe's current window, or 0.
	probeWindowCount int
	// workWindowCount counts the windows since the work started or a probe ended. isLimited means that
	// one of them lowered the budget.
	workWindowCount, probeIntervalWindowCount int
	isLimited                                 bool
	// floorWindowCount counts the consecutive windows at MinBudget.
	floorWindowCount int
}

func newPolicy() *policy {
	state := &policy{probeIntervalWindowCount: firstProbeWindowCount}
	for statementClass := range classCount {
		for _, target := range percentileTargets {
			state.loops = append(state.loops, controlLoop{percentileTarget: target, statementClass: statementClass})
		}
	}
	return state
}

// applyWindow returns the budget for the next window.
func (state *policy) applyWindow(latencies *[classCount]Histogram, hasWork bool) Budget {
	for index := range state.loops {
		loop := &state.loops[index]
		loop.updateRate(latencies[loop.statementClass].countFrom(0), hasWork)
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
	for index := range state.loops {
		if loop := &state.loops[index]; loop.isActive() {
			budget = min(budget, max(loop.budget, MinBudget))
		}
	}
	return budget
}

func (state *policy) learnBaseline(latencies *[classCount]Histogram) {
	state.probeWindowCount, state.workWindowCount, state.probeIntervalWindowCount, state.isLimited = 0, 0, firstProbeWindowCount, false
	for index := range state.loops {
		loop := &state.loops[index]
		loop.baseline.addHistogram(&latencies[loop.statementClass])
		loop.baseline.limitCount(max(baselineWindowCount*loop.meanCount, probeSampleCount))
		loop.baselineLatency, loop.budget, loop.probe = loop.baseline.getPercentile(loop.tailShare), InitialBudget, Histogram{}
		loop.period, loop.periodBudget = Histogram{}, InitialBudget
	}
}

func (state *policy) controlWork(latencies *[classCount]Histogram) {
	lacksBaseline := false
	for index := range state.loops {
		switch loop := &state.loops[index]; {
		case !loop.isActive():
		case loop.baselineLatency == 0:
			lacksBaseline = true
		case loop.adjustBudget(&latencies[loop.statementClass]):
			state.isLimited = true
		}
	}
	budget := state.getBudget()
	for index := range state.loops {
		state.loops[index].budget = min(state.loops[index].budget, maxLoopLead*budget)
	}
	state.workWindowCount++
	isDue := state.workWindowCount >= state.probeIntervalWindowCount || budget == MinBudget && state.workWindowCount >= minProbeIntervalWindowCount
	if state.floorWindowCount++; budget > MinBudget {
		state.floorWindowCount = 0
	}
	// A probe would take a backlog that the work has caused for the baseline, and so permit a longer one.
	// It waits until the backlog has drained, or has failed to shrink at MinBudget.
	for index := range state.loops {
		loop := &state.loops[index]
		if loop.backlog.isSignificant() {
			isDue = isDue && state.floorWindowCount >= backlogWindowCount && loop.backlog.statementCount >= loop.floorBacklogCount
		}
		if loop.floorBacklogCount = max(loop.floorBacklogCount, loop.backlog.statementCount); budget > MinBudget {
			loop.floorBacklogCount = 0
		}
	}
	if (state.isLimited || lacksBaseline) && isDue {
		state.probeWindowCount = 1
	}
}

func (state *policy) continueProbe(latencies *[classCount]Histogram) {
	isComplete, delayWindowCount := true, 0
	for index := range state.loops {
		delayWindowCount = max(delayWindowCount, min(int(state.loops[index].baselineLatency/windowDuration), maxDelayWindowCount))
	}
	for index := range state.loops {
		loop := &state.loops[index]
		if state.probeWindowCount > 1+delayWindowCount {
			loop.probe.addHistogram(&latencies[loop.statementClass])
		}
		isComplete = isComplete && (!loop.isActive() || loop.probe.countFrom(0) >= probeSampleCount)
	}
	if !isComplete && state.probeWindowCount < maxProbeWindowCount+delayWindowCount {
		state.probeWindowCount++
		return
	}
	isFirstProbe := state.probeIntervalWindowCount == firstProbeWindowCount
	canRaiseBaseline := isFirstProbe && delayWindowCount == 0 || state.getBudget() <= maxTrustedBudget
	for index := range state.loops {
		state.loops[index].finishProbe(canRaiseBaseline)
	}
	state.probeIntervalWindowCount = probeIntervalFactor * state.probeWindowCount
	state.probeWindowCount, state.workWindowCount, state.isLimited = 0, 0, false
}
